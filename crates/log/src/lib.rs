//! The shared log, checkpoints and loading. `docs/storage.md` describes the files.
//!
//! [`load`] reads a [`Disk`] and returns the copies and three parts that use no thread or clock:
//!
//! - a [`Store`], which takes batches and images from the link thread and never waits for the disk;
//! - a [`Log`], which writes and syncs the batches;
//! - a [`Checkpointer`], which writes the images, merges runs and reclaims what they supersede. Its
//!   [`Intake`] writes the runs that peers send.
//!
//! A node hands the last two to [`Threads`]. A simulator steps them itself, over the `FakeDisk` of the `testing` feature.

mod aio;
mod catalog;
mod checkpoint;
mod compression;
mod direct_file;
mod disk;
mod duplicate;
mod error;
mod fake;
mod fallback;
mod files;
mod folder;
mod frame;
mod fuzzing;
mod image_file;
mod intake;
mod inventory;
pub mod kept_core;
mod kept_files;
mod layer;
mod load;
mod log;
mod log_scrubber;
mod manifest;
mod merges;
mod options;
mod outline;
mod parity;
mod pending_reads;
mod plan;
mod priority;
mod progress;
mod read_ahead;
mod rounds;
pub mod run;
mod scrubber;
mod small_changes;
mod space;
mod store;
mod sync_mark;
mod threads;
mod upkeep;
mod zeros;

pub use checkpoint::Checkpointer;
pub use direct_file::DirectFile;
pub use disk::{Disk, File, FileName, ReadDelay, is_media_error};
pub use error::Error;
pub use fake::FakeDisk;
pub use folder::{Folder, Identity};
pub use fuzzing::{encode_frame, parse_segment};
pub use intake::{Incoming, Inlet, Intake};
pub use inventory::{FileStamp, Watch};
pub use load::{Cause, Damage, LoadProgress, Loaded, Restore, load, load_with};
pub use log::Log;
pub use options::Options;
pub use priority::Priority;
pub use progress::UpkeepProgress;
pub use store::{IsStart, Monitor, Offer, Stats, Store, Wanted};
pub use sync_mark::SyncMark;
pub use threads::{Event, Threads};
pub use upkeep::{Debt, Debts, Pacer, Yielding};

/// How many bytes of batches were ever appended before some point in the log.
type Position = u64;
