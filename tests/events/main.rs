//! Publish/subscribe, keyspace events and cluster scans, on real node processes.

mod differential;
mod key_events;
mod locks;
mod messages;
mod rig;
mod scans;
#[path = "../import/valkey.rs"]
#[allow(dead_code, reason = "the import's tests use the rest")]
mod valkey;
