//! Follows each request to its reply, and has the [checker](braidstream_check) place it in the ledger.

use std::collections::BTreeMap;

use anyhow::{Context, Result, anyhow, bail, ensure};
use braidstream_check::logged::{self, Causes, Place, Request, Window};
use braidstream_check::replies::{Exchange, Outcome, Overtaking, check_pipelines};
use braidstream_node::{Refusal, Ticket};
use braidstream_replication::{Millis, NodeId, PartitionId, Seqno};

use super::holds::Holds;
use super::ledger::{Committed, Stamp};
use super::time_bounds::TimeBounds;
use super::{Command, Ledger};
use crate::coverage::{Coverage, Reached};
use crate::gateway::GATEWAY;

/// How long a node that was paused has to answer what is overdue.
const CATCH_UP_TIME: Millis = 250;

/// What a refusal "at once" may take. That is a few queues, and a slow job's takeover.
const REFUSAL_TIME: Millis = 50;

/// A connection to a node: its port thread, and its number there.
pub type Client = (u8, u32);
/// Counts the requests of all connections.
type Serial = u32;
/// One connection's requests to one partition.
type Flow = (NodeId, Client, PartitionId);

#[derive(Debug)]
pub struct Operation {
    pub node: NodeId,
    pub client: Client,
    pub partition: PartitionId,
    pub commands: Vec<Command>,
    pub is_stale: bool,
    /// The oldest state that it may see, and the newest that it may see or make.
    pub floor: Seqno,
    pub ceiling: Seqno,
    pub sent_at: Millis,
    pub deadline: Millis,
    pub was_evaluated: bool,
    /// How many refusals its connection had had from its partition, when it was sent. `OOM` does
    /// not count.
    pub pipeline: u64,
}

impl Operation {
    fn flow(&self) -> Flow {
        (self.node, self.client, self.partition)
    }

    fn exchange(&self, outcome: Outcome, ended_at: Millis) -> Exchange {
        let &Self { node, client: (thread, number), partition, pipeline, sent_at, .. } = self;
        let connection = u64::from(node) << 40 | u64::from(thread) << 32 | u64::from(number);
        let is_write = self.commands.iter().any(Command::is_write);
        Exchange { connection, partition, pipeline, is_write, sent_at, ended_at, outcome }
    }

    fn request<'a>(&'a self, window: &'a Window) -> Request<'a> {
        let &Self { is_stale, floor, ceiling, .. } = self;
        Request { commands: &self.commands, is_stale, floor, ceiling, window }
    }
}

#[derive(Default)]
pub struct History {
    pub times: TimeBounds,
    pub holds: Holds,
    in_flight: BTreeMap<Serial, Operation>,
    /// Requests whose outcome is unknown, each with the times that it may have gone by.
    unknown: BTreeMap<Serial, (Operation, Window)>,
    ended: BTreeMap<Serial, Exchange>,
    refusals: BTreeMap<Flow, u64>,
    /// How many refusals each flow has had, with `OOM`, and how many it had as each request was sent.
    rounds: BTreeMap<Flow, u64>,
    round_of: BTreeMap<Serial, u64>,
    first_sequence: u32,
    last_serial: Serial,
    writes_answered: BTreeMap<PartitionId, u64>,
}

impl History {
    pub fn new(first_sequence: u32) -> Self {
        Self { first_sequence, ..Self::default() }
    }

    fn serial_of(&self, ticket: Ticket) -> Serial {
        ticket.sequence.wrapping_sub(self.first_sequence)
    }

    /// A number for a request or a value.
    pub fn next_serial(&mut self) -> Serial {
        self.last_serial += 1;
        self.last_serial
    }

    pub fn stamp(&self, now: Millis) -> Stamp {
        Stamp { at: now, latest_time: self.times.latest(now) }
    }

    pub fn writes_answered(&self, partition: PartitionId) -> u64 {
        self.writes_answered.get(&partition).copied().unwrap_or(0)
    }

    pub fn is_idle(&self) -> bool {
        self.in_flight.is_empty()
    }

    pub fn is_waiting(&self, client: Client) -> bool {
        self.in_flight.values().any(|operation| operation.client == client)
    }

    pub fn begin(&mut self, mut operation: Operation) -> Ticket {
        operation.pipeline = self.refusals.get(&operation.flow()).copied().unwrap_or(0);
        let (serial, (thread, connection)) = (self.next_serial(), operation.client);
        self.round_of.insert(serial, self.rounds.get(&operation.flow()).copied().unwrap_or(0));
        self.in_flight.insert(serial, operation);
        Ticket { thread, connection, sequence: serial.wrapping_add(self.first_sequence) }
    }

    pub fn operation(&self, ticket: Ticket) -> &Operation {
        &self.in_flight[&self.serial_of(ticket)]
    }

    /// Returns whether the request was evaluated before.
    pub fn note_evaluation(&mut self, ticket: Ticket) -> Result<bool> {
        let operation = self.in_flight.get_mut(&self.serial_of(ticket));
        let operation = operation.context("a request began to be evaluated after its answer")?;
        Ok(std::mem::replace(&mut operation.was_evaluated, true))
    }

    fn in_flight_at(&mut self, node: NodeId) -> impl Iterator<Item = &mut Operation> {
        self.in_flight.values_mut().filter(move |operation| operation.node == node)
    }

    /// The node's clocks stand still for `duration`, and so do its timeouts.
    pub fn postpone_deadlines(&mut self, node: NodeId, duration: Millis) {
        self.in_flight_at(node).for_each(|operation| operation.deadline += duration);
    }

    pub fn extend_deadlines(
        &mut self,
        node: NodeId,
        stopped_until: Millis,
        is_stopped: impl Fn(PartitionId) -> bool,
    ) {
        for operation in self.in_flight_at(node).filter(|it| is_stopped(it.partition)) {
            operation.deadline = operation.deadline.max(stopped_until + CATCH_UP_TIME);
        }
    }

    pub fn check_deadlines(&mut self, node: NodeId, now: Millis) -> Result<()> {
        match self.in_flight_at(node).find(|it| it.deadline < now) {
            Some(operation) => bail!("no reply came in time to {operation:?}"),
            None => Ok(()),
        }
    }

    /// No request that was sent to the partition after `since` may be kept waiting.
    pub fn check_refused(
        &mut self,
        node: NodeId,
        partition: PartitionId,
        since: Millis,
        now: Millis,
    ) -> Result<()> {
        let is_kept = |it: &&mut Operation| {
            it.partition == partition
                && !it.is_stale
                && (since + REFUSAL_TIME..now.saturating_sub(REFUSAL_TIME)).contains(&it.sent_at)
        };
        match self.in_flight_at(node).find(is_kept) {
            Some(operation) => bail!("with no majority, {operation:?} is held (H3)"),
            None => Ok(()),
        }
    }

    pub fn abandon_requests_to(&mut self, node: NodeId, now: Millis) {
        let abandoned = self.in_flight.extract_if(.., |_, operation| operation.node == node);
        for (serial, operation) in abandoned.collect::<Vec<_>>() {
            self.ended.insert(serial, operation.exchange(Outcome::Lost, now));
            self.give_up(serial, operation, now);
        }
    }

    fn give_up(&mut self, serial: Serial, operation: Operation, now: Millis) {
        self.holds.note_unknown(&operation);
        let window = self.times.window(operation.sent_at, now);
        self.unknown.insert(serial, (operation, window));
    }

    pub fn end(
        &mut self,
        ticket: Ticket,
        reply: Result<&[u8], Refusal>,
        now: Millis,
        ledgers: &mut [Ledger],
        coverage: &mut Coverage,
    ) -> Result<()> {
        let serial = self.serial_of(ticket);
        let operation = self.in_flight.remove(&serial).context("a request got two replies")?;
        ensure!(now <= operation.deadline, "the reply came too late to {operation:?}");
        let ledger = &mut ledgers[usize::from(operation.partition)];
        let outcome = match reply {
            Ok(_) => Outcome::Answered,
            Err(Refusal::Full) => Outcome::OutOfMemory,
            Err(Refusal::Ambiguous) => Outcome::Ambiguous,
            Err(_) => Outcome::Refused,
        };
        self.ended.insert(serial, operation.exchange(outcome, now));
        if matches!(outcome, Outcome::Refused | Outcome::OutOfMemory) {
            *self.rounds.entry(operation.flow()).or_default() += 1;
        }
        if outcome == Outcome::Refused {
            *self.refusals.entry(operation.flow()).or_default() += 1;
        }
        match reply {
            Err(Refusal::CopyFailed) => {}
            Err(Refusal::Panicked) => unreachable!("a panic ends the run"),
            Err(Refusal::Moved(_)) => coverage.count(Reached::Redirections),
            Err(Refusal::Unavailable) => coverage.count(Reached::UnavailableReplies),
            Err(Refusal::TimeInDoubt) => coverage.count(Reached::TimeInDoubtReplies),
            Err(Refusal::Overloaded) => coverage.count(Reached::OverloadedReplies),
            Err(Refusal::Loading) => coverage.count(Reached::LoadingReplies),
            Err(Refusal::Fenced) => bail!("only the runtime fences a node"),
            Err(Refusal::Standby | Refusal::Torn | Refusal::Backlogged) => {
                bail!("it has no standby, and no client waits")
            }
            Err(Refusal::TooLarge | Refusal::ReadsTooMuch) => {
                bail!("a small request was refused as too large")
            }
            Err(Refusal::Ambiguous) => self.give_up(serial, operation, now),
            // Like any refusal it explains no change, so `finish` notices if it made one.
            Err(Refusal::Full) => coverage.count(Reached::OutOfMemoryReplies),
            Ok(reply) => {
                let window = self.times.window(operation.sent_at, now);
                let place = operation.request(&window).place(reply, &ledger.committed);
                let place = place.with_context(|| {
                    let reply = reply[..reply.len().min(120)].escape_ascii();
                    let sequence = ticket.sequence;
                    format!("no committed state explains {reply} for {sequence}: {operation:?}, {window:?}")
                })?;
                ledger.committed[place.floor as usize].is_claimed |= place.is_change;
                // A gateway serves no stale reads.
                if let Some(shown) = ledger.shown.get_mut(operation.node as usize) {
                    *shown = (*shown).max(place.floor);
                }
                *self.writes_answered.entry(operation.partition).or_default() +=
                    u64::from(place.is_change);
                self.holds.note_reply(&operation, reply, place.floor, now);
                self.check_times(&operation, &place, now, ledger, coverage)?;
                coverage.count(match (place.is_change, operation.is_stale) {
                    (true, _) => Reached::AnsweredWrites,
                    (false, true) => Reached::StaleReads,
                    (false, false) => Reached::AnsweredReads,
                });
                self.keep_order(serial, &operation, &place);
            }
        }
        Ok(())
    }

    /// Checks the time of the request's change, and notes the holds that it found and left alone.
    fn check_times(
        &mut self,
        operation: &Operation,
        place: &Place,
        now: Millis,
        ledger: &mut Ledger,
        coverage: &mut Coverage,
    ) -> Result<()> {
        let [one, other] = [place.floor, place.ceiling].map(|it| &ledger.committed[it as usize]);
        for key in operation.commands.iter().flat_map(Command::keys).filter(|_| !operation.is_stale)
        {
            if let Some(item) = one.state[key].as_ref().filter(|it| it.expires_at.is_some())
                && one.state[key] == other.state[key]
            {
                // It cannot have happened before a write that it follows was sent.
                let earlier = ledger.committed[..=place.floor as usize].iter().map(|it| it.sent_at);
                let found_at = earlier.fold(operation.sent_at, Millis::max);
                self.holds.note_found(&item.value, operation.sent_at..now, found_at);
            }
        }
        // A request that only found a key overdue can be put down to the search's deletion of it.
        if place.is_change && !is_expiry(other, one) {
            coverage.count_if(one.time.is_none(), Reached::UnvouchedChanges);
            (self.times.check_change(one.time, operation.sent_at, one.stamp.at))
                .with_context(|| format!("the change of {operation:?}"))?;
            ledger.committed[place.floor as usize].sent_at = operation.sent_at;
        }
        Ok(())
    }

    /// One connection's requests to one partition take effect in order, however they are answered.
    fn keep_order(&mut self, serial: Serial, placed: &Operation, place: &Place) {
        for (&other_serial, other) in &mut self.in_flight {
            if other.flow() == placed.flow() && other_serial > serial {
                other.floor = other.floor.max(place.floor);
            } else if other.flow() == placed.flow() {
                other.ceiling = other.ceiling.min(place.ceiling);
            }
        }
    }

    fn check_refusals(&mut self) -> Result<()> {
        let (serials, exchanges): (Vec<Serial>, Vec<Exchange>) = self.ended.iter().unzip();
        let show =
            |index: usize| (serials[index].wrapping_add(self.first_sequence), exchanges[index]);
        let check = |exchanges: &[Exchange]| {
            check_pipelines(exchanges).map_err(|Overtaking { refused, behind }| {
                anyhow!(
                    "{:?} has passed the refused request {:?} (W9)",
                    show(behind),
                    show(refused)
                )
            })
        };
        // `OOM` stops only the writes that were sent before it came.
        let in_round =
            |(serial, it): (_, &Exchange)| Exchange { pipeline: self.round_of[serial], ..*it };
        check(&Vec::from_iter(self.ended.iter().map(in_round)))?;
        // Other refusals stop their whole pipeline, whether or not it has had an `OOM`.
        let without_oom = |it: &Exchange| match it.outcome {
            Outcome::OutOfMemory => Exchange { outcome: Outcome::NotSent, ..*it },
            _ => *it,
        };
        let barred = check(&Vec::from_iter(exchanges.iter().map(without_oom)))?;
        // They may explain no change.
        barred.into_iter().for_each(|index| drop(self.unknown.remove(&serials[index])));
        for (index, read) in exchanges.iter().enumerate().filter(|it| it.1.is_ambiguous_read()) {
            let has_write = exchanges[index..].iter().any(|other| read.may_share_fate_of(other));
            ensure!(has_write, "no write was behind {:?}", show(index));
        }
        Ok(())
    }

    /// A change that nothing explains was refused and applied, or applied twice.
    pub fn finish(
        &mut self,
        ledgers: &[Ledger],
        coverage: &mut Coverage,
        now: Millis,
    ) -> Result<()> {
        // A node evaluates nothing that it has given up. A gateway's call may still be on its way.
        for (operation, window) in self.unknown.values_mut().filter(|it| it.0.node == GATEWAY) {
            *window = self.times.window(operation.sent_at, now);
        }
        self.check_refusals()?;
        self.holds.finish(ledgers, coverage)?;
        let mut causes = Causes::default();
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
                let candidates = self.unknown.iter().filter(|(_, (operation, window))| {
                    operation.partition == partition
                        && operation.request(window).may_have_made(seqno, &ledger.committed)
                });
                ensure!(
                    causes.add(candidates.map(|(&serial, _)| serial).collect()),
                    "no request explains seqno {seqno} of partition {partition}: {states:?}"
                );
            }
        }
        coverage.add(Reached::AmbiguousApplied, causes.count() as u64);
        coverage.add(Reached::AmbiguousNotApplied, (self.unknown.len() - causes.count()) as u64);
        Ok(())
    }
}

fn is_expiry(before: &Committed, after: &Committed) -> bool {
    logged::is_expiry([&before.state, &after.state], after.stamp.latest_time)
}
