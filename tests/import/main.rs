//! `braidstream import`, from real Valkey servers.

mod copying;
mod cut_off;
mod doubts;
mod every_type;
#[path = "../support/line.rs"]
mod line;
mod newer_servers;
mod refusals;
mod round_trip;
#[path = "../support/samples.rs"]
mod samples;
mod target;
mod valkey;
