//! Follows the committed changes of all of a cluster's partitions. docs/backup.md has the promises.
//!
//! ```no_run
//! use std::time::Duration;
//!
//! use braidstream_admin::Admin;
//! use braidstream_net::Transport;
//! use braidstream_tail::{Consumer, Event};
//!
//! let admin = Admin::new(["127.0.0.1:7000".to_owned()]);
//! let mut consumer = Consumer::start(admin, Transport::default(), None)?;
//! loop {
//!     let Some(batch) = consumer.next_batch(Duration::from_secs(1))? else { continue };
//!     batch.for_each(|event| {
//!         if let Event::Change { partition, seqno, change } = event {
//!             change.for_each(|effect| println!("{partition} {seqno} {effect:?}"));
//!         }
//!         Ok(())
//!     })?;
//!     // Save `consumer.position()` here, in one transaction with what the batch changed.
//! }
//! # Ok::<(), anyhow::Error>(())
//! ```

#![warn(missing_docs)]

mod batch;
mod commit_point;
mod consumer;
mod feed;
mod follower;
mod json;
mod json_stream;
mod lines;
mod output;
mod parcels;
mod position;
mod reach;

pub use batch::{Batch, Change, Event, Raw};
pub use braidstream_cluster::LineageId;
pub use braidstream_seats::table::{Effect, Entry, Value};
pub use commit_point::{CommitPoint, Progress};
pub use consumer::{Consumer, ensure_seat_store};
pub use lines::write_lines;
pub use output::Output;
pub use position::{ForeignPosition, Position};
