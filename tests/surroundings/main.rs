//! Real nodes, with trouble around them: clocks, files, sectors and pipes.

mod bad_checkpoints;
mod bad_logs;
mod bad_sectors;
mod clocks;
mod lost_files;
mod members;
mod pipes;
mod support;
mod syncs;
mod text_files;
