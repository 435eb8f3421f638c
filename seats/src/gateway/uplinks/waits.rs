//! A gateway's blocked clients. Each holds a place at the node that got its last attempt, which
//! says when to send the next (rule W8).

use braidstream_node::{Answer, RequestBatch, Ticket};
use braidstream_replication::{Millis, NodeId, PartitionId};
use foldhash::HashMap;

use super::Links;
use crate::Tag;
use crate::blocking::{Cancellation, GONE, Purpose, READY, STILL_WAITING, Terms, Waiter};
use crate::commands::{encode, renumber_attempt, waiter_of};
use crate::gateway::{Call, Router, wire};

#[derive(Default)]
pub struct Waits {
    /// Those that the router has.
    attempts: HashMap<Ticket, Attempt>,
    /// By the waiters' numbers.
    places: HashMap<u64, Place>,
}

struct Attempt {
    waiter: u64,
    program: Vec<u8>,
    arrived_at: Millis,
}

struct Place {
    node: NodeId,
    partition: Option<PartitionId>,
    /// Since its last attempt, the node has said that there is something for it.
    may_take: bool,
}

fn purpose(number: u64) -> Purpose {
    Waiter::find(number).map_or(Purpose::Cancel(Cancellation::WithError(GONE)), |it| it.purpose())
}

fn try_again(number: u64) {
    Waiter::find(number).inspect(|waiter| waiter.try_again());
}

impl Waits {
    #[inline]
    pub fn note_requests(&mut self, batch: &RequestBatch) {
        for (request, program) in batch.iter() {
            if let Some(waiter) = waiter_of(program) {
                let attempt =
                    Attempt { waiter, program: program.to_vec(), arrived_at: batch.arrived_at };
                self.attempts.insert(request.ticket, attempt);
            }
        }
    }

    /// Returns the program to send in place of the call's, if its client has gone meanwhile.
    #[inline]
    pub fn note_call(
        &mut self,
        node: NodeId,
        call: Call,
        links: &mut Links,
    ) -> (Option<Vec<u8>>, Terms) {
        let Some(number) = waiter_of(call.program) else { return Default::default() };
        let purpose = purpose(number);
        if let Purpose::Cancel(how) = purpose {
            let (mut reply, mut program) = (Vec::new(), Vec::new());
            how.write_reply(&mut reply, Tag::from(call.tag).protocol);
            encode::reply(&reply, &mut program);
            return (Some(program), Terms::default());
        }
        if self.places.get(&number).is_some_and(|place| place.node != node) {
            self.leave(number, links);
        }
        let last = self
            .places
            .insert(number, Place { node, partition: call.id.partition, may_take: false });
        let only_looks = !last.is_some_and(|it| it.may_take);
        (None, Terms { is_last: purpose == Purpose::TakeOrGiveUp, only_looks })
    }

    pub fn wake(&mut self, wire::Wake { waiter, may_take }: wire::Wake, node: NodeId) {
        if let Some(place) = self.places.get_mut(&waiter) {
            place.may_take |= may_take && place.node == node;
        }
        try_again(waiter);
    }

    /// Gives the router again each attempt that has only looked, and found something. Returns whether
    /// there was one.
    pub fn note_answers(
        &mut self,
        answers: &mut Vec<Answer>,
        router: &mut Router,
        links: &mut Links,
    ) -> bool {
        if self.attempts.is_empty() {
            return false;
        }
        let count = answers.len();
        answers.retain_mut(|Answer { request, outcome }| {
            let Some(attempt) = self.attempts.remove(&request.ticket) else { return true };
            let number = attempt.waiter;
            match outcome {
                Ok(reply) if *reply.bytes == *READY => {
                    self.places.entry(number).and_modify(|place| place.may_take = true);
                    router.submit_at(*request, &attempt.program, attempt.arrived_at);
                    self.attempts.insert(request.ticket, attempt);
                    return false;
                }
                Ok(reply) if reply.bytes.first() == Some(&STILL_WAITING) => {
                    let program = renumber_attempt(&reply.bytes[1..], number);
                    *reply = [&[STILL_WAITING][..], &program].concat().into();
                    if !self.places.contains_key(&number) {
                        try_again(number);
                    }
                }
                _ => self.leave(number, links),
            }
            true
        });
        answers.len() < count
    }

    fn leave(&mut self, number: u64, links: &mut Links) {
        if let Some(link) = self.places.remove(&number).and_then(|it| links.get_mut(&it.node)) {
            wire::put_leave(&mut link.output, number);
        }
    }

    pub fn handle_link_down(&mut self, node: NodeId) {
        self.places
            .extract_if(|_, place| place.node == node)
            .for_each(|(number, _)| try_again(number));
    }

    /// A node that hangs wakes nobody when it loses a partition.
    pub fn follow_moves(&self, active_of: impl Fn(PartitionId) -> Option<NodeId>) {
        for (&number, &Place { node, partition, .. }) in &self.places {
            if partition.and_then(&active_of).is_some_and(|active| active != node) {
                try_again(number);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The node also checks what it has shown, so no test of both sides can see this one fail.
    #[test]
    fn only_a_wake_with_a_supply_from_its_own_node_lets_a_waiter_take() {
        for (may_take, node, expected) in [(true, 1, true), (false, 1, false), (true, 2, false)] {
            let (mut waits, waiter) = (Waits::default(), Waiter::next_number());
            waits.places.insert(waiter, Place { node: 1, partition: None, may_take: false });
            waits.wake(wire::Wake { waiter, may_take }, node);
            assert_eq!(waits.places[&waiter].may_take, expected);
        }
    }
}
