//! A file of checksummed frames, each written and synced in one piece.
//!
//! ```text
//! file:  "BRAIDRFT"  frame holding the version: u32  frame...  zeros
//! frame: length: u32  body checksum: u32  checksum of those eight bytes: u32  body
//! ```
//! Numbers are little-endian, and checksums are CRC-32C.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use braidstream_config::open_private;
use braidstream_log::FileStamp;

const MAGIC: &[u8; 8] = b"BRAIDRFT";
const FORMAT_VERSION: u32 = 2;
pub const FRAME_HEADER_BYTES: usize = 12;
/// Overwriting zeros leaves the file's size alone, so a sync needs no file system journal commit.
const ZEROED_AHEAD_BYTES: usize = 256 << 10;

pub enum Contents<'a> {
    Frames(Vec<&'a [u8]>),
    /// The frames of an [earlier release](super::format1).
    Format1(Vec<&'a [u8]>),
    Corrupt,
    OtherVersion(u32),
}

/// Splits a file into frames. A bad last frame was never synced, and is left out.
pub fn parse(file: &[u8]) -> Contents<'_> {
    let Some(mut rest) = file.strip_prefix(MAGIC) else { return Contents::Corrupt };
    let mut frames = Vec::new();
    while let Some(body) = frame_at(rest) {
        frames.push(body);
        rest = &rest[FRAME_HEADER_BYTES + body.len()..];
    }
    let contents =
        match frames.first().and_then(|body| body.first_chunk()).copied().map(u32::from_le_bytes) {
            Some(FORMAT_VERSION) => Contents::Frames,
            Some(1) => Contents::Format1,
            Some(other) => return Contents::OtherVersion(other),
            None => return Contents::Corrupt,
        };
    frames.remove(0);
    // The next frame was synced before the file got its name.
    if frames.is_empty() || (1..rest.len()).any(|start| frame_at(&rest[start..]).is_some()) {
        return Contents::Corrupt;
    }
    contents(frames)
}

pub fn frame_at(bytes: &[u8]) -> Option<&[u8]> {
    let (header, rest) = bytes.split_first_chunk::<FRAME_HEADER_BYTES>()?;
    let (words, _) = header.as_chunks::<4>();
    let [length, body_sum, header_sum] = [0, 1, 2].map(|word| u32::from_le_bytes(words[word]));
    if length == 0 || checksum(&header[..8]) != header_sum {
        return None;
    }
    rest.get(..length as usize).filter(|body| checksum(body) == body_sum)
}

pub fn put_frame(out: &mut Vec<u8>, body: &[u8]) {
    let start = out.len();
    out.extend((body.len() as u32).to_le_bytes());
    out.extend(checksum(body).to_le_bytes());
    out.extend(checksum(&out[start..]).to_le_bytes());
    out.extend(body);
}

fn checksum(bytes: &[u8]) -> u32 {
    crc_fast::checksum(crc_fast::CrcAlgorithm::Crc32Iscsi, bytes) as u32
}

pub struct FrameFile {
    file: File,
    end: u64,
    zeroed_to: u64,
    stamp: FileStamp,
}

impl FrameFile {
    /// Atomically replaces whatever is at `path` with a file of one frame.
    pub fn create(path: &Path, body: &[u8]) -> io::Result<Self> {
        let draft = path.with_extension("draft");
        let file = open_private(File::options().write(true).truncate(true), &draft)?;
        let mut file = Self { stamp: FileStamp::of(&file.metadata()?), file, end: 0, zeroed_to: 0 };
        let mut bytes = MAGIC.to_vec();
        put_frame(&mut bytes, &FORMAT_VERSION.to_le_bytes());
        put_frame(&mut bytes, body);
        file.write(bytes)?;
        fs::rename(&draft, path)?;
        sync_parent(path)?;
        Ok(file)
    }

    pub fn append(&mut self, body: &[u8]) -> io::Result<()> {
        let mut bytes = Vec::new();
        put_frame(&mut bytes, body);
        self.write(bytes)
    }

    /// Fails if another program has removed or changed the file since the last write.
    pub fn check(&self, path: &Path) -> io::Result<()> {
        self.stamp.check(path).map_err(io::Error::other)
    }

    fn write(&mut self, mut bytes: Vec<u8>) -> io::Result<()> {
        let start = self.end;
        self.end += bytes.len() as u64;
        if self.end > self.zeroed_to {
            bytes.resize(bytes.len() + ZEROED_AHEAD_BYTES, 0);
            self.zeroed_to = start + bytes.len() as u64;
        }
        self.file.write_all_at(&bytes, start)?;
        self.file.sync_data()?;
        self.stamp = FileStamp::of(&self.file.metadata()?);
        Ok(())
    }
}

pub fn sync_parent(path: &Path) -> io::Result<()> {
    File::open(std::path::absolute(path)?.parent().unwrap_or(path))?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn three_frames() -> Vec<u8> {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("log");
        let mut file = FrameFile::create(&path, b"one").unwrap();
        file.append(b"two").unwrap();
        file.append(b"three").unwrap();
        fs::read(path).unwrap()[..file.end as usize + 20].to_vec()
    }

    #[test]
    fn a_torn_last_frame_is_dropped_and_damage_before_it_is_corruption() {
        let whole = three_frames();
        assert!(matches!(parse(&whole), Contents::Frames(frames) if frames.len() == 3));
        let last_frame = whole.len() - 20 - FRAME_HEADER_BYTES - 5;
        for position in 0..whole.len() - 20 {
            let mut damaged = whole.clone();
            damaged[position] ^= 0x10;
            match parse(&damaged) {
                Contents::Frames(frames) => {
                    assert!(position >= last_frame);
                    assert_eq!(frames, [b"one", b"two"]);
                }
                Contents::Corrupt => assert!(position < last_frame),
                Contents::Format1(_) | Contents::OtherVersion(_) => {
                    panic!("damage at {position} passed for a version")
                }
            }
        }
    }
}
