//! One client's or one partition's trouble, as the other partitions' clients see it.
//!
//! Each check has a short form, whose bounds are the generous ones that the documents promise, and
//! an ignored one at full size:
//!
//! ```sh
//! cargo test --release --test isolation -- --ignored --nocapture
//! ```
//!
//! `PROGRAM` names another build to run.
//! Set `PRIVATE_DISKS` where other programs saturate the disk, which `status` rightly reports.

mod bystanders;
mod client;
mod complaints;
mod crowd;
mod dead_nodes;
mod noise;
mod noisy_clients;
mod on_sale;
mod overload;
mod unread_replies;
