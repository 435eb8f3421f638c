//! Who is let in, on real nodes with passwords and TLS on every port.

mod audit;
mod certificates;
mod client_certificates;
#[path = "../gateway/support.rs"]
#[allow(dead_code, reason = "the gateway's tests use the rest")]
mod gateway;
mod gateway_files;
mod leaks;
mod passwords;
mod peers;
mod ports;
mod reloading;
mod rotation;
mod secrets;
mod secured;
mod seeds;
mod users;
#[path = "../import/valkey.rs"]
#[allow(dead_code, reason = "the import's tests use the rest")]
mod valkey;
