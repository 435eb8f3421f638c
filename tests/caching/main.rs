//! Client-side caching, at real nodes and through gateways (rules C1 to C3).

mod client;
mod differential;
mod faults;
#[path = "../gateway/support.rs"]
#[allow(dead_code, reason = "the gateway's tests use the rest")]
mod gateway;
#[path = "../../seats/tests/differential/generator.rs"]
#[allow(dead_code, reason = "the comparison of replies uses the rest")]
mod generator;
mod pushes;
#[path = "../import/valkey.rs"]
#[allow(dead_code, reason = "the import's tests use the rest")]
mod valkey;
