//! Building a frame: control messages, then live changes, then catch-up data (rule S7).

use super::Replicator;
use crate::copy::Role;
use crate::link::Link;
use crate::log::Log;
use crate::wire::{FRAME_HEADER_BYTES, LinkMessage, TimeMessage, begin_frame, finish_frame};
use crate::{Event, LinkId, Millis, Settings, State};

/// How many times faster than its partition's writes a snapshot may be sent.
const SNAPSHOT_LEAD: u64 = 4;
/// A snapshot whose state is busy for this long lets the next one go first.
const SNAPSHOT_PATIENCE: Millis = 100;
/// How many snapshots that commits wait for are frozen at a time...
const FROZEN_AHEAD: usize = 16;
/// ...if their copies lack at most this many records. A state may read each ahead into memory.
const FEW_RECORDS: u64 = 256;

impl<S: State> Replicator<S> {
    /// Appends one frame for the link, and returns whether there was anything to send.
    ///
    /// Call it only while the socket takes what it is given: what is not asked for stays in the
    /// copies' logs, and costs no memory per link.
    pub fn poll_transmit(&mut self, id: LinkId, out: &mut Vec<u8>) -> bool {
        self.flush_proposals();
        let Some(link) = self.links.get_mut(&id) else { return false };
        let start = begin_frame(out);
        if !std::mem::replace(&mut link.is_hello_sent, true) {
            LinkMessage::Hello(link.own_hello).put(out);
        } else if link.peer.is_some() {
            out.append(&mut link.control);
            let question = link.time_question.take().map(TimeMessage::Question);
            for message in
                link.time_answer.take().map(TimeMessage::Answer).into_iter().chain(question)
            {
                LinkMessage::Time(message).put(out);
            }
            self.put_ping(id, out);
            // The largest record must still fit, so a flood of control messages travels alone.
            let full = start + self.settings.frame_bytes;
            self.put_live(id, out, full);
            self.put_catch_up(id, out, full + 2 * self.settings.batch_bytes);
            self.put_link_credit(id, out, start);
        }
        if out.len() == start {
            out.truncate(start - FRAME_HEADER_BYTES);
            return false;
        }
        finish_frame(out, start);
        let frame_bytes = (FRAME_HEADER_BYTES + out.len() - start) as u64;
        self.link(id).bytes_sent += frame_bytes;
        self.counters.wire_bytes_sent += frame_bytes;
        true
    }

    /// Whether [`poll_transmit`](Self::poll_transmit) may have a frame for the link. Call it after
    /// `poll_journal`. A host that holds sends back needs a timer only while this is so.
    pub fn wants_transmit(&self, id: LinkId) -> bool {
        self.links.get(&id).is_some_and(|link| {
            !link.is_hello_sent
                || !link.control.is_empty()
                || link.time_question.is_some()
                || link.time_answer.is_some()
                || (!link.live.is_empty() && link.has_credit_for_live())
                || !link.catching_up.is_empty()
                || self.is_ping_due(link)
                || link.receive.is_worth_returning(link.receive.limit() - link.announced_limit)
        })
    }

    fn is_ping_due(&self, link: &Link) -> bool {
        let can_confirm = link.outbound_streams > 0 && !link.is_observer();
        let has_reads_to_confirm = link.pinged_round < self.round && can_confirm;
        has_reads_to_confirm || self.now >= link.pinged_at + self.settings.heartbeat_interval
    }

    fn put_ping(&mut self, id: LinkId, out: &mut Vec<u8>) {
        if self.is_ping_due(&self.links[&id]) {
            let link = self.links.get_mut(&id).expect("it is being served");
            LinkMessage::Ping(self.round).put(out);
            link.note_ping(self.round, self.now);
            self.is_round_sent = true;
        }
    }

    /// Credit travels with other messages, unless the peer may be running short.
    fn put_link_credit(&mut self, id: LinkId, out: &mut Vec<u8>, start: usize) {
        let link = self.link(id);
        let owed = link.receive.limit() - link.announced_limit;
        if owed > 0 && (out.len() > start || link.receive.is_worth_returning(owed)) {
            link.announced_limit = link.receive.limit();
            LinkMessage::Credit(link.announced_limit).put(out);
        }
    }

    /// Gives waiting streams a batch each, in turn, until `out` is `full` bytes long.
    fn put_live(&mut self, id: LinkId, out: &mut Vec<u8>, full: usize) {
        let link = self.links.get_mut(&id).expect("it is being served");
        while out.len() < full && link.has_credit_for_live() {
            let Some((partition, stream_id)) = link.live.pop_front() else { break };
            let copy = &mut self.copies[usize::from(partition)];
            let (Role::Active(active), log) = (&mut copy.role, &copy.stored.log) else { continue };
            let Some(stream) = active.stream(id, stream_id) else { continue };
            if stream.has_lost_its_place(log.tail.base()) {
                if stream.fall_out_of_step() {
                    self.unreported.insert(partition);
                }
                // One that is under way pins memory, and would be given up if it waited for long.
                match stream.sending {
                    Some(_) => link.catching_up.push_front((partition, stream_id)),
                    None => link.catching_up.push_back((partition, stream_id)),
                }
                continue;
            }
            stream.is_queued = false;
            if stream.has_news(log) {
                link.send.sent +=
                    stream.put_changes(out, partition, log, self.settings.batch_bytes);
            }
            if stream.sent < log.last() {
                stream.wake(partition, link);
            }
        }
    }

    /// A snapshot that commits wait for goes before all others, even one that is under way (rule S7).
    pub(super) fn put_awaited_snapshots_first(&mut self) {
        for (&id, link) in &mut self.links {
            link.catching_up.make_contiguous().sort_by_cached_key(|&(partition, stream)| {
                !self.copies[usize::from(partition)].awaits_snapshot(self.identity.node, id, stream)
            });
        }
    }

    /// After a failover a thousand may be needed, and each would wait for its state's thread in turn.
    /// Their partitions commit nothing meanwhile, so they pin no old values.
    fn freeze_awaited_snapshots(&mut self, id: LinkId) {
        for &(partition, stream_id) in self.links[&id].catching_up.iter().take(FROZEN_AHEAD) {
            let copy = &mut self.copies[usize::from(partition)];
            if copy.awaits_snapshot(self.identity.node, id, stream_id)
                && let Role::Active(active) = &mut copy.role
                && let Some(stream) = active.stream(id, stream_id)
                && stream.told_commit > 0
                && stream.told_commit + FEW_RECORDS >= copy.stored.log.commit()
            {
                copy.stored.log.apply();
                stream.prepare_snapshot(&copy.stored.log, self.now);
            }
        }
    }

    /// Sends snapshots, one at a time, so that few are pinned and each is soon of use.
    fn put_catch_up(&mut self, id: LinkId, out: &mut Vec<u8>, full: usize) {
        let link = self.links.get_mut(&id).expect("it is being served");
        while let Some(&(partition, stream_id)) = link.catching_up.front()
            && out.len() < full
            && self.snapshot_steps_left > 0
        {
            let copy = &mut self.copies[usize::from(partition)];
            let stream = match &mut copy.role {
                Role::Active(active) => active.stream(id, stream_id),
                _ => None,
            };
            let Some(stream) = stream else {
                link.catching_up.pop_front();
                continue;
            };
            copy.stored.log.apply();
            let log = &copy.stored.log;
            let window = match stream.is_outrun() {
                true => self.settings.catch_up_window_bytes,
                false => catch_up_window(&self.settings, log),
            };
            if !link.has_credit_for_catch_up(window) {
                break;
            }
            if !stream.prepare_snapshot(log, self.now) {
                let since = stream.sending.as_ref().map_or(self.now, |sending| sending.advanced_at);
                if self.now - since >= SNAPSHOT_PATIENCE {
                    link.catching_up.rotate_left(1);
                }
                return self.freeze_awaited_snapshots(id);
            }
            let reads = stream.sending.as_ref().is_some_and(|sending| sending.reads_next());
            self.snapshot_steps_left -= u32::from(reads);
            let kept = self.settings.stream_window_bytes;
            let (bytes, finished) = stream.put_snapshot_step(out, partition, log, kept, self.now);
            self.events.extend(finished.map(|snapshot| Event::Retired(Box::new(snapshot))));
            self.counters.catch_up_bytes_sent += bytes;
            if bytes > 0 {
                link.charge_catch_up(bytes);
            }
            if stream.sending.is_none() || stream.window.available() == 0 {
                link.catching_up.pop_front();
                stream.is_queued = false;
                stream.wake(partition, link);
            }
        }
    }
}

/// The uncommitted records are about one round trip of the partition's writes. A snapshot that has
/// less in flight than that falls behind faster than it catches up.
fn catch_up_window<S: State>(settings: &Settings, log: &Log<S>) -> u64 {
    let uncommitted = log.tail.range(log.commit(), log.last()).len() as u64;
    let limit = settings.catch_up_window_bytes;
    limit.min(limit.div_ceil(8) + SNAPSHOT_LEAD * uncommitted)
}
