//! The checksummed, block-aligned frames that the log and the manifest are made of.

use std::io;
use std::ops::Range;

use crc_fast::crc32_iscsi as crc32c;
use rustix::mm::{Advice, madvise};

use crate::compression::{unpack, unpacked_length};
use crate::disk::is_media_error;
use crate::{File, Options, Position};

/// Ends with the version of the frame layout.
const MAGIC: [u8; 4] = *b"BSF\x01";
const COMPRESSED_MAGIC: [u8; 4] = *b"BSZ\x01";
const HEADER_BYTES: usize = 32;
const HUGE_PAGE_BYTES: usize = 2 << 20;

/// How much of a file a frame with this payload takes.
pub(crate) fn frame_bytes(payload_bytes: usize, block_bytes: usize) -> usize {
    (HEADER_BYTES + payload_bytes).next_multiple_of(block_bytes)
}

struct Header {
    is_compressed: bool,
    /// Of the payload as it is stored, as is the checksum.
    length: u32,
    /// Says which file the frame was written for, so that leftovers of a file's earlier use, and
    /// client values that look like frames, are never taken for frames.
    tag: u64,
    position: Position,
    checksum: u32,
}

impl Header {
    fn encode(&self) -> [u8; HEADER_BYTES] {
        let mut bytes = [0; HEADER_BYTES];
        bytes[..4].copy_from_slice(if self.is_compressed { &COMPRESSED_MAGIC } else { &MAGIC });
        bytes[4..8].copy_from_slice(&self.length.to_le_bytes());
        bytes[8..16].copy_from_slice(&self.tag.to_le_bytes());
        bytes[16..24].copy_from_slice(&self.position.to_le_bytes());
        bytes[24..28].copy_from_slice(&self.checksum.to_le_bytes());
        let own_checksum = crc32c(&bytes[..28]);
        bytes[28..].copy_from_slice(&own_checksum.to_le_bytes());
        bytes
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let bytes: &[u8; HEADER_BYTES] = bytes.first_chunk()?;
        let is_compressed = bytes.starts_with(&COMPRESSED_MAGIC);
        if !is_compressed && !bytes.starts_with(&MAGIC) {
            return None;
        }
        let header = Self {
            is_compressed,
            length: u32::from_le_bytes(*bytes[4..].first_chunk()?),
            tag: u64::from_le_bytes(*bytes[8..].first_chunk()?),
            position: u64::from_le_bytes(*bytes[16..].first_chunk()?),
            checksum: u32::from_le_bytes(*bytes[24..].first_chunk()?),
        };
        let fits = header.position.checked_add(u32::MAX.into()).is_some();
        (fits && header.encode() == *bytes).then_some(header)
    }
}

/// What [`Blocks`] reserve for a checkpoint's largest usual write, with their alignment.
const MAX_KEPT_CAPACITY: usize = 12 << 20;

/// Bytes at a block-aligned address, as direct I/O requires.
pub(crate) struct Blocks {
    storage: Vec<u8>,
    start: usize,
    block_bytes: usize,
}

impl Blocks {
    pub fn new(block_bytes: usize) -> Self {
        Self { storage: Vec::new(), start: 0, block_bytes }
    }

    pub fn bytes(&self) -> &[u8] {
        &self.storage[self.start..]
    }

    pub fn clear(&mut self) {
        self.storage.truncate(self.start);
    }

    pub fn extend(&mut self, bytes: &[u8]) {
        self.reserve(self.bytes().len() + bytes.len());
        self.storage.extend_from_slice(bytes);
    }

    /// Drops the first bytes.
    pub fn consume(&mut self, length: usize) {
        self.storage.drain(self.start..self.start + length);
    }

    pub fn capacity(&self) -> usize {
        self.storage.capacity()
    }

    /// Gives up a buffer that a very large record has grown.
    pub fn shrink(&mut self) {
        if self.capacity() > MAX_KEPT_CAPACITY {
            let grown = std::mem::replace(self, Self::new(self.block_bytes));
            self.extend(grown.bytes());
        }
    }

    /// Appends one frame, whose payload is the parts laid end to end.
    pub fn put_frame(&mut self, tag: u64, position: Position, parts: &[impl AsRef<[u8]>]) {
        self.put(tag, position, parts, false);
    }

    /// Appends one frame, whose payload came from a [`Compressor`](crate::compression::Compressor).
    pub fn put_compressed_frame(&mut self, tag: u64, position: Position, compressed: &[u8]) {
        self.put(tag, position, &[compressed], true);
    }

    fn put(
        &mut self,
        tag: u64,
        position: Position,
        parts: &[impl AsRef<[u8]>],
        is_compressed: bool,
    ) {
        let length = parts.iter().map(|part| part.as_ref().len()).sum();
        let at = self.bytes().len();
        let end = at + frame_bytes(length, self.block_bytes);
        self.reserve(end);
        self.storage.extend_from_slice(&[0; HEADER_BYTES]);
        parts.iter().for_each(|part| self.storage.extend_from_slice(part.as_ref()));
        let (header, payload) = self.storage[self.start + at..].split_at_mut(HEADER_BYTES);
        let length = u32::try_from(length).expect("no batch or image entry reaches 4 GiB");
        let checksum = crc32c(payload);
        header.copy_from_slice(&Header { is_compressed, length, tag, position, checksum }.encode());
        self.resize(end);
    }

    /// Cuts the bytes short, or pads them with zeros.
    pub fn resize(&mut self, length: usize) {
        self.reserve(length);
        self.storage.resize(self.start + length, 0);
    }

    fn reserve(&mut self, length: usize) {
        if self.start + length <= self.storage.capacity() {
            return;
        }
        let is_large = length >= HUGE_PAGE_BYTES / 64;
        let alignment = if is_large { HUGE_PAGE_BYTES } else { self.block_bytes };
        let capacity = (2 * length).next_multiple_of(alignment);
        let mut storage = Vec::<u8>::with_capacity(capacity + alignment);
        let start = storage.as_ptr().addr().wrapping_neg() % alignment;
        if is_large {
            // Only a hint. Contiguous memory reaches the device as one piece, not one per page.
            // SAFETY: the range lies inside `storage`, and this advice changes no contents.
            _ = unsafe {
                madvise(storage.as_mut_ptr().add(start).cast(), capacity, Advice::LinuxHugepage)
            };
        }
        storage.resize(start, 0);
        storage.extend_from_slice(self.bytes());
        (self.storage, self.start) = (storage, start);
    }
}

/// An intact frame.
pub(crate) struct Frame<'a> {
    pub position: Position,
    pub payload: &'a [u8],
}

/// An intact frame, before it is decompressed.
pub(crate) struct Stored<B> {
    pub position: Position,
    /// Of the payload once it is decompressed.
    pub length: usize,
    pub is_compressed: bool,
    pub bytes: B,
}

impl<B: AsRef<[u8]>> Stored<B> {
    pub fn unpack<'a>(&'a self, buffer: &'a mut Vec<u8>) -> Option<Frame<'a>> {
        let payload = unpack(self.bytes.as_ref(), self.is_compressed, buffer)?;
        (payload.len() == self.length).then_some(Frame { position: self.position, payload })
    }
}

/// With how much of the file it takes.
type Found<'a> = (Stored<&'a [u8]>, u64);

/// Finds frames in files. It keeps its buffer from one file to the next.
pub(crate) struct Scanner {
    window: Blocks,
    /// The part of the file that the front of the window holds.
    held: Range<u64>,
    transfer_bytes: usize,
    /// Whether the last scan passed over blocks that the device could not read.
    pub hit_media_error: bool,
}

impl Scanner {
    pub fn new(options: &Options) -> Self {
        let (window, transfer_bytes) = (Blocks::new(options.block_bytes), options.transfer_bytes);
        Self { window, held: 0..0, transfer_bytes, hit_media_error: false }
    }

    /// Visits every intact frame with this tag in part of a file, passing over anything else.
    /// With each comes how much of the file it takes.
    pub fn scan(
        &mut self,
        file: &dyn File,
        part: Range<u64>,
        tag: u64,
        mut visit: impl FnMut(Frame<'_>, u64),
    ) -> io::Result<()> {
        let mut buffer = Vec::new();
        self.scan_stored(file, part, tag, |stored, length| {
            stored.unpack(&mut buffer).into_iter().for_each(|frame| visit(frame, length));
        })
    }

    /// Like [`Self::scan`], but does not decompress the frames.
    pub fn scan_stored(
        &mut self,
        file: &dyn File,
        Range { start: mut offset, end }: Range<u64>,
        tag: u64,
        mut visit: impl FnMut(Stored<&[u8]>, u64),
    ) -> io::Result<()> {
        (self.held, self.hit_media_error) = (offset..offset, false);
        let block_bytes = self.window.block_bytes as u64;
        while offset < end {
            let found = self.frame_at(file, offset..end, tag)?;
            offset += found.as_ref().map_or(block_bytes, |(_, length)| *length);
            found.into_iter().for_each(|(stored, length)| visit(stored, length));
        }
        Ok(())
    }

    /// Call it before a pause, and [seek](Self::seek) after that.
    pub fn rest(&mut self) {
        self.held = 0..0;
        self.window.clear();
        self.window.shrink();
    }

    /// Turns to another file, or to an earlier place. Later reads must not go backwards.
    pub fn seek(&mut self, offset: u64) {
        let start = offset - offset % self.window.block_bytes as u64;
        self.held = start..start;
    }

    /// The first bytes of a part of a file, which may start anywhere. `None` if it is too short.
    pub fn read(
        &mut self,
        file: &dyn File,
        Range { start, end }: Range<u64>,
        length: usize,
    ) -> io::Result<Option<&[u8]>> {
        if start + length as u64 > end {
            return Ok(None);
        }
        let skipped = start as usize % self.window.block_bytes;
        let view = self.view(file, start - skipped as u64, skipped + length, end)?;
        Ok(Some(&view[skipped..skipped + length]))
    }

    /// The frame at the start of a part of a file, if it is intact.
    pub fn frame_at(
        &mut self,
        file: &dyn File,
        Range { start, end }: Range<u64>,
        tag: u64,
    ) -> io::Result<Option<Found<'_>>> {
        let header = Header::decode(self.view(file, start, HEADER_BYTES, end)?);
        let Some(header) = header.filter(|header| header.tag == tag) else { return Ok(None) };
        let Header { is_compressed, position, checksum, .. } = header;
        let stored_bytes = header.length as usize;
        let taken = frame_bytes(stored_bytes, self.window.block_bytes) as u64;
        let view = self.view(file, start, HEADER_BYTES + stored_bytes, end)?;
        let bytes = view.get(HEADER_BYTES..HEADER_BYTES + stored_bytes);
        Ok(bytes.filter(|bytes| crc32c(bytes) == checksum).and_then(|bytes| {
            let length = if is_compressed { unpacked_length(bytes)? } else { stored_bytes };
            Some((Stored { position, length, is_compressed, bytes }, taken))
        }))
    }

    /// The file from `offset` on: at least `length` bytes, unless that would pass `end`.
    fn view(&mut self, file: &dyn File, offset: u64, length: usize, end: u64) -> io::Result<&[u8]> {
        let needed_end = end.min(offset + length as u64);
        if needed_end > self.held.end {
            let block_bytes = self.window.block_bytes;
            let kept = self.held.end.saturating_sub(offset) as usize;
            let read_at = offset + kept as u64;
            let read_end = end.min(needed_end.max(read_at + self.transfer_bytes as u64));
            let total = ((read_end - offset) as usize).next_multiple_of(block_bytes);
            self.window.resize(total.max(self.window.bytes().len()));
            let window = &mut self.window.storage[self.window.start..];
            let held_bytes = (self.held.end - self.held.start) as usize;
            window.copy_within(held_bytes - kept..held_bytes, 0);
            let fresh = &mut window[kept..total];
            if !read_or_zero(file, fresh, read_at)? {
                // The blocks beside a bad one may hold the manifest's other copy, or whole frames.
                for (index, block) in fresh.chunks_mut(block_bytes).enumerate() {
                    let at = read_at + (index * block_bytes) as u64;
                    self.hit_media_error |= !read_or_zero(file, block, at)?;
                }
            }
            self.held = offset..offset + total as u64;
        }
        let (from, to) = (offset - self.held.start, self.held.end - self.held.start);
        Ok(&self.window.bytes()[from as usize..to as usize])
    }
}

/// Reads, with zeros for what is past the end or unreadable. Returns whether it was readable.
fn read_or_zero(file: &dyn File, buffer: &mut [u8], offset: u64) -> io::Result<bool> {
    let filled = match file.read_at(buffer, offset) {
        Err(error) if is_media_error(&error) => None,
        result => Some(result?),
    };
    buffer[filled.unwrap_or(0)..].fill(0);
    Ok(filled.is_some())
}
