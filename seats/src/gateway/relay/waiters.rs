//! The places that a gateway's blocked clients hold in this node's [lines](crate::blocking).
//!
//! The gateway sends each attempt, as a request like any other. So where a direct client's waiter
//! would send the next, this one tells the gateway to.

use std::sync::Arc;

use braidstream_node::Refusal;
use foldhash::HashMap;

use super::Message;
use crate::blocking::{Attempts, READY, STILL_WAITING, Terms, Waiter};
use crate::commands::{renumber_attempt, waiter_of};
use crate::gateway::CallId;
use crate::gateway::wire::Wake;
use crate::port::Shared;

/// By the gateway's numbers for them, each with its latest attempt.
#[derive(Default)]
pub struct Waiters(HashMap<u64, (Arc<Waiter>, CallId)>);

impl Waiters {
    /// If the program is an attempt, returns the gateway's number for its waiter, and the program
    /// with this node's.
    #[inline]
    pub fn take_call(
        &mut self,
        (peer, id): (usize, CallId),
        program: &[u8],
        terms: Terms,
        shared: &Shared,
    ) -> Option<(u64, Vec<u8>)> {
        let (number, partition) = (waiter_of(program)?, id.partition?);
        let (waiter, latest) = self.0.entry(number).or_insert_with(|| {
            let relay = shared.relay().cloned();
            let wake = move |_: &[u8], _, may_take| {
                let wake = Wake { waiter: number, may_take };
                _ = relay.as_ref().map(|it| it.send(Message::Wake(peer, wake)))
            };
            let (attempts, lines) =
                (Attempts::new(Vec::new(), None, Box::new(wake)), shared.lines(partition));
            (Waiter::arrive(Waiter::next_number(), lines, Vec::new(), attempts, None), id)
        });
        *latest = id;
        waiter.set_terms(terms);
        Some((number, renumber_attempt(program, waiter.number)))
    }

    /// Returns whether the gateway must be told that the waiter has lost its place.
    pub fn take_answer(&mut self, number: u64, id: CallId, reply: Result<&[u8], Refusal>) -> bool {
        let Some((waiter, _)) = self.0.get(&number).filter(|it| it.1 == id) else { return false };
        match reply {
            Ok([STILL_WAITING, ..]) => waiter.keep_waiting(&[]),
            // Its next attempt may take only what this one has seen.
            Ok(READY) => {}
            _ => {
                waiter.end(!reply.is_ok_and(|it| !it.starts_with(b"-")));
                self.leave(number);
            }
        }
        // A fence may yet give the gateway this attempt's reply, after which it would wait.
        reply == Err(Refusal::Ambiguous)
    }

    pub fn leave(&mut self, number: u64) {
        self.0.remove(&number);
    }
}
