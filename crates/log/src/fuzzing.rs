//! Frames as the fuzzers see them.

use std::io;

use crate::frame::{Blocks, Scanner};
use crate::{Disk, FakeDisk, FileName, Options};

/// The position and payload of each intact frame with tag 0, in 32-byte blocks.
pub fn parse_segment(bytes: &[u8]) -> io::Result<Vec<(u64, Vec<u8>)>> {
    let file = FakeDisk::new().create(FileName::Segment(0))?;
    file.write_at(bytes, 0)?;
    let mut frames = Vec::new();
    Scanner::new(&Options::tiny(0, 0)).scan(&*file, 0..bytes.len() as u64, 0, |frame, _| {
        frames.push((frame.position, frame.payload.to_vec()));
    })?;
    Ok(frames)
}

/// A frame that [`parse_segment`] accepts.
pub fn encode_frame(position: u64, payload: &[u8]) -> Vec<u8> {
    let mut blocks = Blocks::new(Options::tiny(0, 0).block_bytes);
    blocks.put_frame(0, position, &[payload]);
    blocks.bytes().to_vec()
}
