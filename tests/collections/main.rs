//! Collections on real nodes.

mod blocking;
mod every_type;
mod large_hashes;
#[path = "../support/samples.rs"]
mod samples;
