//! Sends a connection's messages in the order of its requests, which are answered in any order.
//! Slows a connection that publishes faster than the other nodes take its messages.

use std::collections::VecDeque;

use crate::port::limits::EXCESS_PUBLISHED_BYTES;
use crate::port::output::Output;
use crate::port::shared::Shared;

#[derive(Default)]
pub(crate) struct Publications {
    /// The messages that wait for earlier requests, by their own requests' sequence numbers.
    waiting: VecDeque<(u32, Vec<u8>)>,
    /// What it has broadcast since it last saw the other nodes keep up.
    excess_bytes: usize,
}

impl Publications {
    #[cold]
    pub fn add(&mut self, sequence: u32, messages: &[u8]) {
        let at = self.waiting.partition_point(|(other, _)| is_before(*other, sequence));
        self.waiting.insert(at, (sequence, messages.to_vec()));
    }

    #[inline]
    pub fn send_due(&mut self, output: &Output, shared: &Shared) {
        let first_open = || output.next_sequence().wrapping_sub(output.open_requests() as u32);
        while let Some((_, due)) = self.waiting.pop_front_if(|it| is_before(it.0, first_open())) {
            self.send(&due, shared);
        }
    }

    /// Whether its connection must start no request until the other nodes have caught up.
    #[inline]
    pub fn is_throttled(&self) -> bool {
        self.excess_bytes > EXCESS_PUBLISHED_BYTES
    }

    pub fn note_caught_up(&mut self) {
        self.excess_bytes = 0;
    }

    fn send(&mut self, due: &[u8], shared: &Shared) {
        if let bytes @ 1.. = shared.send_messages(due) {
            self.excess_bytes += bytes;
            if !shared.gateway.are_broadcasts_behind() {
                self.note_caught_up();
            }
        }
    }
}

fn is_before(sequence: u32, other: u32) -> bool {
    sequence.wrapping_sub(other).cast_signed() < 0
}
