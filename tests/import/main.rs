//! `braidstream import`, from real Valkey servers.

mod copying;
mod cut_off;
mod doubts;
mod every_type;
mod export;
mod flush;
mod functions;
#[expect(dead_code, reason = "the gateway's own tests use the rest")]
#[path = "../gateway/support.rs"]
mod gateway;
#[path = "../support/line.rs"]
mod line;
mod newer_servers;
mod refusals;
mod round_trip;
#[path = "../support/samples.rs"]
mod samples;
mod stalls;
mod target;
mod valkey;
