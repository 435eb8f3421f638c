//! A data part that is too long to cross a link in one go, sent in pieces that others can pass.

use super::frame::MAX_FRAME_BYTES;
use super::message::{FRAGMENT, put_part};
use super::{Direction, Part, StreamId};
use crate::codec::{Body, Reader};
use crate::{Malformed, PartitionId};

/// A link has at most one part in pieces for each of these.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    Changes = 0,
    Snapshot = 1,
}

/// A piece of an encoded part, header included.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Fragment<'a> {
    pub lane: Lane,
    pub offset: usize,
    /// Of the whole part.
    pub length: usize,
    pub bytes: &'a [u8],
}

impl<'a> Fragment<'a> {
    pub fn put(self, out: &mut Vec<u8>, partition: PartitionId, stream: StreamId) {
        let numbers = [self.lane as u64, self.offset as u64, self.length as u64];
        put_part(out, FRAGMENT, partition, stream, Body(&numbers, self.bytes));
    }

    /// `None` if the part is another message.
    #[inline(always)]
    pub fn read(part: Part<'a>) -> Result<Option<Self>, Malformed> {
        if part.kind != FRAGMENT {
            return Ok(None);
        }
        let mut reader = Reader(part.body);
        let lane =
            *[Lane::Changes, Lane::Snapshot].get(reader.narrow::<usize>()?).ok_or(Malformed)?;
        let (offset, length, bytes): (usize, usize, _) =
            (reader.narrow()?, reader.narrow()?, reader.rest());
        let fits =
            length <= MAX_FRAME_BYTES && (1..=length.saturating_sub(offset)).contains(&bytes.len());
        fits.then_some(Some(Self { lane, offset, length, bytes })).ok_or(Malformed)
    }
}

/// An encoded data part, and the stream that it belongs to.
#[derive(Clone, Debug, Default)]
pub struct WholePart {
    name: (PartitionId, StreamId),
    length: usize,
    bytes: Vec<u8>,
}

impl WholePart {
    /// The part, and its cost in its stream's credit.
    pub fn read(&self) -> Result<(Part<'_>, u64), Malformed> {
        let mut reader = Reader(&self.bytes);
        let part = Part::read(&mut reader)?;
        let is_own = (part.partition, part.stream) == self.name;
        let is_sound = is_own && part.direction() == Direction::Data && reader.is_empty();
        is_sound.then_some((part, self.bytes.len() as u64)).ok_or(Malformed)
    }
}

/// Puts together the fragments that arrive on one link.
#[derive(Clone, Debug, Default)]
pub struct Reassembly([WholePart; 2]);

impl Reassembly {
    /// Takes a fragment of the named stream, and returns the part if that was its last.
    pub fn add(
        &mut self,
        name: (PartitionId, StreamId),
        fragment: Fragment,
    ) -> Result<Option<WholePart>, Malformed> {
        let Fragment { lane, offset, length, bytes } = fragment;
        let whole = &mut self.0[lane as usize];
        if offset == 0 {
            *whole = WholePart { name, length, bytes: Vec::with_capacity(length) };
        }
        if (whole.name, whole.length, whole.bytes.len()) != (name, length, offset) {
            return Err(Malformed);
        }
        whole.bytes.extend_from_slice(bytes);
        Ok((whole.bytes.len() == length).then(|| std::mem::take(whole)))
    }

    /// The stream has ended, so the rest will not come.
    pub fn forget(&mut self, name: (PartitionId, StreamId)) {
        self.0.iter_mut().filter(|it| it.name == name).for_each(|it| *it = WholePart::default());
    }

    pub fn capacity_bytes(&self) -> usize {
        self.0.iter().map(|whole| whole.bytes.capacity()).sum()
    }
}

/// The producer's side: a part of which some has been sent.
pub(crate) struct Fragmented {
    pub name: (PartitionId, StreamId),
    pub bytes: Vec<u8>,
    sent: usize,
}

impl Fragmented {
    pub fn new(name: (PartitionId, StreamId), bytes: Vec<u8>) -> Self {
        Self { name, bytes, sent: 0 }
    }

    /// Appends the next fragment, and returns its cost in the link's credit.
    pub fn put_next(&mut self, out: &mut Vec<u8>, lane: Lane, max_bytes: usize) -> u64 {
        let (start, offset, length) = (out.len(), self.sent, self.bytes.len());
        self.sent = length.min(offset + max_bytes);
        let bytes = &self.bytes[offset..self.sent];
        Fragment { lane, offset, length, bytes }.put(out, self.name.0, self.name.1);
        (out.len() - start) as u64
    }

    pub fn is_sent(&self) -> bool {
        self.sent == self.bytes.len()
    }
}
