//! `backup` and `restore`, against real node processes.

mod clocks;
mod fixture;
mod moments;
mod outages;
mod refusals;
mod rig;
mod s3;
mod upkeep;
