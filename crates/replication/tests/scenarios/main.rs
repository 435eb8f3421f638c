//! Scripted failures, mostly ones that production systems have had, in one file for each promise.
//! journal/known-failures.md says where they come from.

mod credit;
mod durability;
mod ending;
mod expansion;
mod fragments;
mod harness;
mod isolation;
mod log_marks;
mod observers;
mod offers;
mod order;
mod reads;
mod rebuilds;
mod resuming;
mod returning;
mod rollback;
mod salvage;
mod sharing;
mod slow_lines;
mod throttling;
