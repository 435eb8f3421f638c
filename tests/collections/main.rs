//! Collections on real nodes.

mod every_type;
mod large_hashes;
#[path = "../support/samples.rs"]
mod samples;
