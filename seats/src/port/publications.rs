//! Sends a connection's messages in the order of its requests, which are answered in any order.

use std::collections::VecDeque;

use crate::port::output::Output;
use crate::port::shared::Shared;
use crate::pubsub::{courier, messages};

/// The messages that wait for earlier requests, by their own requests' sequence numbers.
#[derive(Default)]
pub(crate) struct Publications(VecDeque<(u32, Vec<u8>)>);

impl Publications {
    #[cold]
    pub fn add(&mut self, sequence: u32, messages: &[u8]) {
        let at = self.0.partition_point(|(other, _)| is_before(*other, sequence));
        self.0.insert(at, (sequence, messages.to_vec()));
    }

    #[inline]
    pub fn send_due(&mut self, output: &Output, shared: &Shared) {
        let first_open = || output.next_sequence().wrapping_sub(output.open_requests() as u32);
        while let Some((_, due)) = self.0.pop_front_if(|it| is_before(it.0, first_open())) {
            send(&due, shared);
        }
    }
}

fn send(due: &[u8], shared: &Shared) {
    courier::send_messages(due);
    let mut for_all = Vec::new();
    messages::read(due).filter(|it| !it.is_sharded).for_each(|it| it.put(&mut for_all));
    if !for_all.is_empty() {
        shared.gateway.broadcast(for_all);
    }
}

fn is_before(sequence: u32, other: u32) -> bool {
    sequence.wrapping_sub(other).cast_signed() < 0
}
