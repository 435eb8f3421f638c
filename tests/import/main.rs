//! `braidstream import`, from real Valkey servers.

mod copying;
mod cut_off;
mod doubts;
#[path = "../support/line.rs"]
mod line;
mod refusals;
#[path = "../support/samples.rs"]
mod samples;
mod target;
mod valkey;
