//! Rule D1 on real nodes: disk use and restart time follow the live data, and catch-up ends.
//!
//! The ignored tests are the full-size measurements. See docs/storage.md.

mod checkpoints;
mod hot_partition;
mod power_loss;
mod short_memory;
mod writers;
