//! `backup` and `restore`, against real node processes.

mod bucket;
mod clocks;
mod fixture;
mod histories;
mod large_values;
mod late_writes;
#[path = "../support/line.rs"]
mod line;
mod moments;
mod outages;
mod pace;
mod parts;
mod refusals;
mod reruns;
mod rig;
mod s3;
mod signals;
mod upkeep;
