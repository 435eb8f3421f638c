//! One connection's replies, put back in the order of its requests.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use braidstream_node::Reservation;
use braidstream_replication::prefetch::prefetch;

use crate::port::limits::KEPT_BUFFER_BYTES;
use crate::port::phpredis;

/// Replies that pile up are kept in buffers of this size. One that doubled would waste half.
const PILED_BYTES: usize = 256 << 10;

/// What is known of a reply that cannot be sent yet.
enum PendingReply {
    /// The node has a request of this many bytes.
    Awaited(usize),
    /// The reply waits in this part of `parked` for earlier ones.
    Parked(Range<usize>),
    /// It waits in the buffer that it came in.
    Whole(Vec<u8>),
}

/// With the length of its reply.
type Reserved = (Reservation, usize);

#[derive(Default)]
pub(crate) struct Output {
    /// The sequence number of the first of `places`, which is always awaited.
    first: u32,
    places: VecDeque<PendingReply>,
    /// The number and the size of the awaited requests.
    awaited: usize,
    awaited_bytes: usize,
    parked: Vec<u8>,
    /// How much of `parked` is still referred to.
    parked_bytes: usize,
    /// The size of the replies that wait whole.
    whole_bytes: usize,
    /// Replies in order: the buffers in `ahead`, which are full, and then `ordered`.
    /// The socket has taken `sent` bytes of the first.
    ahead: VecDeque<Vec<u8>>,
    ahead_bytes: usize,
    ordered: Vec<u8>,
    sent: usize,
    /// The size of the acknowledgements that have joined them since the last send.
    acknowledgement_bytes: usize,
    /// The reservations of large replies: of parked ones by sequence number, and of those in
    /// `ordered` by the count of sent bytes at which they have left.
    parked_reservations: BTreeMap<u32, Reserved>,
    ordered_reservations: VecDeque<(u64, Reserved)>,
    reserved_bytes: usize,
    total_sent: u64,
    /// Its refusals must be [ones at which that library throws](super::phpredis).
    pub is_for_phpredis: bool,
    /// The last reply is unfinished, so the connection must close behind it.
    pub is_cut_short: bool,
}

impl Output {
    pub fn next_sequence(&self) -> u32 {
        self.first.wrapping_add(self.places.len() as u32)
    }

    /// Starts to load this request's place, and where its reply goes if that is the next to leave.
    #[inline]
    pub fn prefetch_for(&self, sequence: u32) {
        let place = self.places.get(sequence.wrapping_sub(self.first) as usize);
        prefetch(place.map_or(self.places.as_slices().0.as_ptr(), std::ptr::from_ref));
        prefetch(self.ordered.as_ptr_range().end);
    }

    /// Keeps a place for a reply that comes later, and returns its sequence number.
    pub fn reserve(&mut self, request_bytes: usize) -> u32 {
        let sequence = self.next_sequence();
        self.places.push_back(PendingReply::Awaited(request_bytes));
        (self.awaited, self.awaited_bytes) = (self.awaited + 1, self.awaited_bytes + request_bytes);
        sequence
    }

    /// Takes what `encode` appends as the reply to the latest request.
    pub fn push_with(&mut self, encode: impl FnOnce(&mut Vec<u8>)) {
        if self.places.is_empty() {
            self.set_full_buffer_aside();
            return encode(&mut self.ordered);
        }
        let start = self.parked.len();
        encode(&mut self.parked);
        self.parked_bytes += self.parked.len() - start;
        self.places.push_back(PendingReply::Parked(start..self.parked.len()));
    }

    /// Takes what `encode` appends as a push, which passes the replies that cannot be sent yet.
    pub fn push_ahead(&mut self, encode: impl FnOnce(&mut Vec<u8>)) {
        self.set_full_buffer_aside();
        encode(&mut self.ordered);
    }

    /// Whether this request's reply is awaited, or waits behind one that is.
    pub fn is_open(&self, sequence: u32) -> bool {
        (sequence.wrapping_sub(self.first) as usize) < self.places.len()
    }

    /// Adds the reply to the latest request, which may be an error.
    pub fn push(&mut self, reply: &[u8]) {
        let substitute = self.substitute(reply);
        self.push_with(|out| out.extend_from_slice(substitute.as_deref().unwrap_or(reply)));
    }

    fn substitute(&self, reply: &[u8]) -> Option<Vec<u8>> {
        self.is_for_phpredis.then(|| phpredis::throwing_reply(reply))?
    }

    /// Adds the reply to `MULTI` or to a queued command. If `EXEC` starts before that has been
    /// sent, they leave together, which saves a packet.
    pub fn push_acknowledgement(&mut self, reply: &[u8]) {
        if self.places.is_empty() {
            self.acknowledgement_bytes += reply.len();
        }
        self.push_with(|out| out.extend_from_slice(reply));
    }

    /// Fills a reserved place and returns the size of its request. `None` if no such place waits.
    pub fn fill(&mut self, sequence: u32, reply: &[u8]) -> Option<usize> {
        let substitute = self.substitute(reply);
        let reply = substitute.as_deref().unwrap_or(reply);
        let offset = sequence.wrapping_sub(self.first) as usize;
        let place = self.places.get_mut(offset)?;
        let PendingReply::Awaited(request_bytes) = *place else { return None };
        (self.awaited, self.awaited_bytes) = (self.awaited - 1, self.awaited_bytes - request_bytes);
        if offset == 0 {
            self.set_full_buffer_aside();
            self.ordered.extend_from_slice(reply);
            self.advance();
            self.release_parked();
        } else {
            *place = PendingReply::Parked(self.parked.len()..self.parked.len() + reply.len());
            self.parked.extend_from_slice(reply);
            self.parked_bytes += reply.len();
        }
        Some(request_bytes)
    }

    /// Like [`Self::fill`], for a reply that is too long to copy on a shared thread.
    pub fn fill_whole(&mut self, sequence: u32, reply: Vec<u8>) -> Option<usize> {
        let place = self.places.get_mut(sequence.wrapping_sub(self.first) as usize)?;
        let PendingReply::Awaited(request_bytes) = *place else { return None };
        (self.awaited, self.awaited_bytes) = (self.awaited - 1, self.awaited_bytes - request_bytes);
        self.whole_bytes += reply.len();
        *place = PendingReply::Whole(reply);
        self.release_parked();
        Some(request_bytes)
    }

    /// Keeps the reservation of the reply that was just filled in, until that has been sent.
    pub fn keep(&mut self, sequence: u32, reservation: Reservation, length: usize) {
        self.reserved_bytes += length;
        self.file(sequence, (reservation, length));
    }

    fn file(&mut self, sequence: u32, reservation: Reserved) {
        if self.is_open(sequence) {
            self.parked_reservations.insert(sequence, reservation);
        } else {
            let end = self.total_sent + self.ordered_bytes() as u64;
            self.ordered_reservations.push_back((end, reservation));
        }
    }

    pub fn has_reservations(&self) -> bool {
        !self.ordered_reservations.is_empty()
    }

    /// The node's count of [shortages](Reservation::shortages), if a large reply is being sent.
    pub fn shortages(&self) -> Option<u64> {
        self.ordered_reservations.front().map(|(_, (reservation, _))| reservation.shortages())
    }

    /// Requests whose replies are awaited, or wait behind one that is.
    pub fn open_requests(&self) -> usize {
        self.places.len()
    }

    /// Those of them that the node has.
    pub fn awaited_requests(&self) -> usize {
        self.awaited
    }

    pub fn awaited_bytes(&self) -> usize {
        self.awaited_bytes
    }

    /// The part of that for these requests. The range may wrap around.
    pub fn awaited_bytes_of(&self, sequences: &Range<u32>) -> usize {
        let start = sequences.start.wrapping_sub(self.first);
        let offsets =
            (0..sequences.end.wrapping_sub(sequences.start)).map(|it| start.wrapping_add(it));
        let bytes = |offset| match self.places.get(offset as usize) {
            Some(PendingReply::Awaited(bytes)) => *bytes,
            _ => 0,
        };
        offsets.map(bytes).sum()
    }

    /// What to write next. There may be more once that has been sent.
    pub fn sendable(&self) -> &[u8] {
        if !self.places.is_empty() && self.ordered_bytes() == self.acknowledgement_bytes {
            return &[];
        }
        &self.ahead.front().unwrap_or(&self.ordered)[self.sent..]
    }

    /// Reply bytes that the socket has not taken, in order or not.
    pub fn unsent_bytes(&self) -> usize {
        self.ordered_bytes() + self.parked_bytes + self.whole_bytes
    }

    fn ordered_bytes(&self) -> usize {
        self.ahead_bytes + self.ordered.len() - self.sent
    }

    pub fn mark_sent(&mut self, count: usize) {
        if count > 0 {
            self.acknowledgement_bytes = 0;
        }
        self.sent += count;
        self.total_sent += count as u64;
        while let Some((_, (_, length))) =
            self.ordered_reservations.pop_front_if(|it| it.0 <= self.total_sent)
        {
            self.reserved_bytes -= length;
        }
        if self.ahead.pop_front_if(|first| first.len() == self.sent).is_some() {
            self.ahead_bytes -= std::mem::take(&mut self.sent);
        }
        // Moving the rest down only when it is the smaller half keeps the cost linear.
        if self.ahead.is_empty() && self.sent >= self.ordered.len() - self.sent {
            self.ordered.drain(..self.sent);
            self.sent = 0;
        }
    }

    /// Frees every reply's bytes and keeps the places, for a connection that has closed.
    pub fn discard(&mut self) {
        for place in &mut self.places {
            if !matches!(place, PendingReply::Awaited(_)) {
                *place = PendingReply::Parked(0..0);
            }
        }
        (self.ahead, self.ahead_bytes, self.whole_bytes) = Default::default();
        (self.parked, self.parked_bytes) = (Vec::new(), 0);
        (self.ordered, self.sent) = (Vec::new(), 0);
        (self.parked_reservations, self.ordered_reservations) = Default::default();
        self.reserved_bytes = 0;
    }

    pub fn allocated_bytes(&self) -> usize {
        let buffers = self.ordered.capacity() + self.parked.capacity();
        buffers
            + self.ahead_bytes
            + self.whole_bytes
            + self.places.capacity() * size_of::<PendingReply>()
    }

    /// The part of that which the node's budget for large replies covers.
    pub fn reserved_bytes(&self) -> usize {
        self.reserved_bytes
    }

    pub fn shrink(&mut self, kept_bytes: usize) {
        self.ordered.shrink_to(kept_bytes.max(2 * self.ordered.len()));
        self.parked.shrink_to(kept_bytes.max(2 * self.parked.len()));
        self.places.shrink_to((kept_bytes / size_of::<PendingReply>()).max(2 * self.places.len()));
    }

    fn set_full_buffer_aside(&mut self) {
        if self.ordered.len() >= PILED_BYTES {
            self.ordered.shrink_to_fit();
            self.ahead_bytes += self.ordered.len();
            self.ahead.push_back(std::mem::take(&mut self.ordered));
        }
    }

    fn advance(&mut self) {
        self.places.pop_front();
        self.first = self.first.wrapping_add(1);
    }

    fn release_parked(&mut self) {
        while let Some(place) = self.places.front_mut() {
            match place {
                PendingReply::Awaited(_) => break,
                PendingReply::Parked(range) => {
                    let range = range.clone();
                    self.parked_bytes -= range.len();
                    self.set_full_buffer_aside();
                    self.ordered.extend_from_slice(&self.parked[range]);
                }
                PendingReply::Whole(reply) => {
                    self.whole_bytes -= reply.len();
                    self.ahead_bytes += self.ordered.len() + reply.len();
                    let buffers = [&mut self.ordered, reply].map(std::mem::take);
                    self.ahead.extend(buffers.into_iter().filter(|buffer| !buffer.is_empty()));
                }
            }
            let sequence = self.first;
            self.advance();
            if let Some(reservation) = self.parked_reservations.remove(&sequence) {
                self.file(sequence, reservation);
            }
        }
        if self.places.is_empty() {
            self.parked.clear();
        } else if self.parked.len() > 4 * self.parked_bytes + KEPT_BUFFER_BYTES {
            self.compact_parked();
        }
    }

    /// A pipeline that never drains would otherwise grow `parked` without end.
    fn compact_parked(&mut self) {
        let mut compacted = Vec::with_capacity(self.parked.len());
        for place in &mut self.places {
            if let PendingReply::Parked(range) = place {
                let start = compacted.len();
                compacted.extend_from_slice(&self.parked[range.clone()]);
                *range = start..compacted.len();
            }
        }
        self.parked = compacted;
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn an_endless_shuffled_pipeline_comes_out_in_order_from_bounded_memory() {
        let mut random = ChaCha8Rng::seed_from_u64(1);
        let mut output = Output { first: u32::MAX - 1000, ..Output::default() };
        let (mut awaited, mut expected, mut received) = (Vec::new(), Vec::new(), Vec::new());
        for number in 0..100_000 {
            let reply = format!(":{number}\r\n").into_bytes();
            expected.extend_from_slice(&reply);
            if number % 7 == 0 {
                output.push_with(|out| out.extend_from_slice(&reply));
            } else {
                awaited.push((output.reserve(number), number, reply));
            }
            if awaited.len() > 20 {
                let (sequence, size, reply) = awaited.swap_remove(random.random_range(0..20));
                let filled = match size % 11 {
                    0 => output.fill_whole(sequence, reply),
                    _ => output.fill(sequence, &reply),
                };
                assert_eq!(filled, Some(size));
                assert_eq!(output.fill(sequence, b"again"), None);
            }
            let taken = output.sendable().len().min(random.random_range(0..40));
            received.extend_from_slice(&output.sendable()[..taken]);
            output.mark_sent(taken);
            assert!(output.allocated_bytes() < 200_000);
        }
        for (sequence, _, reply) in awaited {
            output.fill(sequence, &reply);
        }
        while output.unsent_bytes() > 0 {
            received.extend_from_slice(output.sendable());
            output.mark_sent(output.sendable().len());
        }
        assert!(received == expected);
    }
}
