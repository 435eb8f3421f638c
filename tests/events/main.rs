//! Publish/subscribe, keyspace events and cluster scans, on real node processes.

mod differential;
#[path = "../../seats/tests/differential/events.rs"]
mod events;
#[path = "../gateway/support.rs"]
#[allow(dead_code, reason = "the gateway's tests use the rest")]
mod gateway;
mod gateways;
#[path = "../../seats/tests/differential/generator.rs"]
#[allow(dead_code, reason = "the comparison of replies uses the rest")]
mod generator;
mod key_events;
mod locks;
mod losses;
mod messages;
mod scans;
mod support;
#[path = "../import/valkey.rs"]
#[allow(dead_code, reason = "the import's tests use the rest")]
mod valkey;
