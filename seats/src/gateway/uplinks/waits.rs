//! A gateway's blocked clients. Each holds a place at the node that got its last attempt, which
//! says when to send the next (rule W8).

use braidstream_node::{Answer, Request, Ticket};
use braidstream_replication::{NodeId, PartitionId};
use foldhash::HashMap;

use super::Links;
use crate::Tag;
use crate::blocking::{Cancellation, GONE, Purpose, STILL_WAITING, Waiter};
use crate::commands::{encode, renumber_attempt, waiter_of};
use crate::gateway::{Call, wire};
use crate::resp::write;

#[derive(Default)]
pub struct Waits {
    /// The waiters' numbers, for the attempts that the router has.
    attempts: HashMap<Ticket, u64>,
    /// By the waiters' numbers.
    places: HashMap<u64, (NodeId, Option<PartitionId>)>,
}

fn purpose(number: u64) -> Purpose {
    Waiter::find(number).map_or(Purpose::Cancel(Cancellation::WithError(GONE)), |it| it.purpose())
}

pub fn try_again(number: u64) {
    Waiter::find(number).inspect(|waiter| waiter.try_again());
}

impl Waits {
    #[inline]
    pub fn note_request(&mut self, request: Request, program: &[u8]) {
        self.attempts.extend(waiter_of(program).map(|number| (request.ticket, number)));
    }

    /// Returns the program to send in place of the call's, if its client has gone meanwhile.
    #[inline]
    pub fn note_call(&mut self, node: NodeId, call: Call, links: &mut Links) -> Option<Vec<u8>> {
        let number = waiter_of(call.program)?;
        let (mut reply, mut program) = (Vec::new(), Vec::new());
        match purpose(number) {
            Purpose::Cancel(how) => how.write_reply(&mut reply, Tag::from(call.tag).protocol),
            _ => {
                if self.places.get(&number).is_some_and(|place| place.0 != node) {
                    self.leave(number, links);
                }
                self.places.insert(number, (node, call.id.partition));
                return None;
            }
        }
        encode::reply(&reply, &mut program);
        Some(program)
    }

    pub fn note_answers(&mut self, answers: &mut [Answer], links: &mut Links) {
        if self.attempts.is_empty() {
            return;
        }
        for Answer { request, outcome } in answers {
            let Some(number) = self.attempts.remove(&request.ticket) else { continue };
            let waiting =
                outcome.as_mut().ok().filter(|it| it.bytes.first() == Some(&STILL_WAITING));
            let Some(reply) = waiting else {
                self.leave(number, links);
                continue;
            };
            let mut bytes = Vec::new();
            if purpose(number) == Purpose::TakeOrGiveUp {
                write::null_array(&mut bytes, Tag::from(request.tag).protocol);
                self.leave(number, links);
            } else {
                bytes =
                    [&[STILL_WAITING][..], &renumber_attempt(&reply.bytes[1..], number)].concat();
                if !self.places.contains_key(&number) {
                    try_again(number);
                }
            }
            *reply = bytes.into();
        }
    }

    fn leave(&mut self, number: u64, links: &mut Links) {
        if let Some(link) = self.places.remove(&number).and_then(|it| links.get_mut(&it.0)) {
            wire::put_leave(&mut link.output, number);
        }
    }

    pub fn handle_link_down(&mut self, node: NodeId) {
        self.places
            .extract_if(|_, place| place.0 == node)
            .for_each(|(number, _)| try_again(number));
    }

    /// A node that hangs wakes nobody when it loses a partition.
    pub fn follow_moves(&self, active_of: impl Fn(PartitionId) -> Option<NodeId>) {
        for (&number, &(node, partition)) in &self.places {
            if partition.and_then(&active_of).is_some_and(|active| active != node) {
                try_again(number);
            }
        }
    }
}
