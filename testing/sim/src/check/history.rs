//! Checks that what the clients saw is linearizable.
//!
//! The ledger supplies the order, so no search is needed. Each reply must be what the model gives
//! at some committed state between the request and the reply. A request that changed anything must
//! have made the very next state, and no other request may claim that one. At the end, every change
//! must be claimed, or be an expiry, or be due to one request whose outcome was unknown.

use std::collections::BTreeMap;

use anyhow::{Context, Result, bail, ensure};
use braidstream_replication::{Millis, NodeId, PartitionId, Seqno};
use braidstream_seats::port::Ticket;
use braidstream_seats::table::UnixMillis;

use super::Ledger;
use super::ledger::Committed;
use super::model::{self, Command, State};
use crate::coverage::{Coverage, Reached};

/// How long a node that was paused has to answer what is overdue.
const CATCH_UP_TIME: Millis = 250;

#[derive(Debug)]
pub struct Operation {
    pub node: NodeId,
    pub partition: PartitionId,
    pub commands: Vec<Command>,
    pub is_stale: bool,
    /// The oldest state that it may see.
    pub floor: Seqno,
    pub sent_at: Millis,
    pub deadline: Millis,
    /// The least and the most by which the node's wall clock has been ahead since.
    pub clock_offsets: (UnixMillis, UnixMillis),
}

impl Operation {
    /// Whether, at some time before `ended_at`, running it on `before` passes `test`.
    fn can(
        &self,
        [before, after]: [&State; 2],
        ended_at: Millis,
        test: impl Fn(State, Vec<u8>) -> bool,
    ) -> bool {
        let times = self.sent_at + self.clock_offsets.0..=ended_at + self.clock_offsets.1;
        let later = model::turning_points(&self.commands, before, after);
        std::iter::once(*times.start()).chain(later).filter(|now| times.contains(now)).any(|now| {
            let (state, reply) = model::run(&self.commands, before, now);
            test(state, reply)
        })
    }
}

#[derive(Default)]
pub struct History {
    in_flight: BTreeMap<Ticket, Operation>,
    /// Requests whose outcome is unknown, each with when it ended.
    unknown: BTreeMap<Ticket, (Operation, Millis)>,
    last_serial: u64,
    latest_wall_clock: UnixMillis,
    writes_answered: u64,
}

impl History {
    /// A number for a ticket or a value.
    pub fn next_serial(&mut self) -> u64 {
        self.last_serial += 1;
        self.last_serial
    }

    pub fn note_wall_clock(&mut self, now: UnixMillis) {
        self.latest_wall_clock = self.latest_wall_clock.max(now);
    }

    pub fn latest_wall_clock(&self) -> UnixMillis {
        self.latest_wall_clock
    }

    pub fn writes_answered(&self) -> u64 {
        self.writes_answered
    }

    pub fn is_idle(&self) -> bool {
        self.in_flight.is_empty()
    }

    pub fn begin(&mut self, ticket: Ticket, operation: Operation) {
        self.in_flight.insert(ticket, operation);
    }

    fn in_flight_at(&mut self, node: NodeId) -> impl Iterator<Item = &mut Operation> {
        self.in_flight.values_mut().filter(move |operation| operation.node == node)
    }

    pub fn note_clock_jump(&mut self, node: NodeId, offset: UnixMillis) {
        for Operation { clock_offsets: (least, most), .. } in self.in_flight_at(node) {
            (*least, *most) = (offset.min(*least), offset.max(*most));
        }
    }

    pub fn extend_deadlines(&mut self, node: NodeId, paused_until: Millis) {
        for operation in self.in_flight_at(node) {
            operation.deadline = operation.deadline.max(paused_until + CATCH_UP_TIME);
        }
    }

    pub fn check_deadlines(&mut self, node: NodeId, now: Millis) -> Result<()> {
        match self.in_flight_at(node).find(|operation| operation.deadline < now) {
            Some(operation) => bail!("no reply came in time to {operation:?}"),
            None => Ok(()),
        }
    }

    pub fn abandon_requests_to(&mut self, node: NodeId, now: Millis) {
        let abandoned = self.in_flight.extract_if(.., |_, operation| operation.node == node);
        self.unknown.extend(abandoned.map(|(ticket, operation)| (ticket, (operation, now))));
    }

    pub fn end(
        &mut self,
        ticket: Ticket,
        reply: &[u8],
        now: Millis,
        ledgers: &mut [Ledger],
        coverage: &mut Coverage,
    ) -> Result<()> {
        let operation = self.in_flight.remove(&ticket).context("a request got two replies")?;
        ensure!(now <= operation.deadline, "the reply came too late to {operation:?}");
        let ledger = &mut ledgers[usize::from(operation.partition)];
        match reply.split(|&byte| byte == b' ').next().unwrap_or_default() {
            b"-MOVED" => coverage.count(Reached::Redirections),
            b"-TRYAGAIN" => coverage.count(Reached::TryAgainReplies),
            b"-LOADING" => coverage.count(Reached::LoadingReplies),
            b"-AMBIGUOUS" => drop(self.unknown.insert(ticket, (operation, now))),
            _ => {
                let kind =
                    self.place(ticket, &operation, reply, now, ledger).with_context(|| {
                        let reply = reply[..reply.len().min(120)].escape_ascii();
                        format!("no committed state explains {reply} for {ticket}: {operation:?}")
                    })?;
                coverage.count(kind);
            }
        }
        Ok(())
    }

    /// Finds the operation its place in the ledger, and says what it turned out to be.
    fn place(
        &mut self,
        ticket: Ticket,
        operation: &Operation,
        reply: &[u8],
        now: Millis,
        ledger: &mut Ledger,
    ) -> Option<Reached> {
        let committed = &mut ledger.committed;
        let mut candidates = operation.floor as usize..committed.len();
        let read_at = candidates.clone().find(|&seqno| {
            let seen = &committed[seqno].state;
            // A stale read hides an overdue key, where any other would have to delete it (W7).
            operation.can([seen, seen], now, |state, expected| {
                expected == reply && (operation.is_stale || state == *seen)
            })
        });
        if let Some(seqno) = read_at {
            let shown = &mut ledger.shown[operation.node as usize];
            *shown = (*shown).max(seqno as Seqno);
            return Some(if operation.is_stale {
                Reached::StaleReads
            } else {
                Reached::AnsweredReads
            });
        }
        candidates.next();
        let seqno = candidates.find(|&seqno| {
            let (before, after) = (&committed[seqno - 1].state, &committed[seqno].state);
            !committed[seqno].is_claimed
                && operation.can([before, after], now, |state, expected| {
                    expected == reply && state == *after
                })
        })?;
        committed[seqno].is_claimed = true;
        self.writes_answered += 1;
        // What was sent after it to the same node takes effect after it.
        for (_, later) in self.in_flight.range_mut(ticket..) {
            if (later.node, later.partition) == (operation.node, operation.partition) {
                later.floor = later.floor.max(seqno as Seqno);
            }
        }
        Some(Reached::AnsweredWrites)
    }

    /// A change that nothing explains was refused and applied, or applied twice.
    pub fn finish(&mut self, ledgers: &[Ledger], coverage: &mut Coverage) -> Result<()> {
        for (partition, ledger) in (0..).zip(ledgers) {
            for (seqno, [before, after]) in (1..).zip(ledger.committed.array_windows()) {
                if after.is_claimed || before.state == after.state {
                    continue;
                }
                if is_expiry(before, after) {
                    coverage.count(Reached::Expiries);
                    continue;
                }
                let states = [&before.state, &after.state];
                let mut causes = self.unknown.extract_if(.., |_, (operation, ended_at)| {
                    operation.partition == partition
                        && operation.floor < seqno
                        && operation.can(states, *ended_at, |state, _| state == after.state)
                });
                causes.next().with_context(|| {
                    format!(
                        "no request explains seqno {seqno} of partition {partition}: {states:?}"
                    )
                })?;
                coverage.count(Reached::AmbiguousApplied);
            }
        }
        coverage.add(Reached::AmbiguousNotApplied, self.unknown.len() as u64);
        Ok(())
    }
}

fn is_expiry(before: &Committed, after: &Committed) -> bool {
    before.state.iter().zip(&after.state).all(|pair| match pair {
        (Some(old), None) => old.is_overdue(after.wall_clock),
        (old, new) => old == new,
    })
}
