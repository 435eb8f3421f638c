//! Building a frame: control messages, small writes, and then bulk and snapshots in bursts (rule S7).

use super::catch_up_queue::MAX_OFFERED;
use super::{PREFETCHED, Replicator};
use crate::copy::{Copy, Role};
use crate::link::{Link, QueuedStream};
use crate::log::Log;
use crate::outbound::Outbound;
use crate::pacer::Mark;
use crate::tail::USUAL_RECORD_BYTES;
use crate::wire::{
    FRAME_HEADER_BYTES, Fragmented, Lane, LinkMessage, TimeMessage, begin_frame, finish_frame,
};
use crate::{Event, LinkId, Millis, PartitionId, Settings, State, Urgency};

/// How many times faster than its partition's writes a snapshot may be sent.
const SNAPSHOT_LEAD: u64 = 4;
/// Up to this round trip, an eighth of the catch-up window carries over 60 MB a second.
const NEAR_ROUND_TRIP: Millis = 8;
/// A snapshot whose state is busy for this long lets the next one go first.
const BUSY_SNAPSHOT_TIMEOUT: Millis = 100;
/// A snapshot that commits wait for counts as small if its copy lacks at most this many records.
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
            if link.has_urgent_frame() {
                self.take_along_what_is_soon_due(id);
            }
            let link = self.link(id);
            out.append(&mut link.control);
            if let Some(guess) = link.time_answer.and_then(|it| it.guess) {
                LinkMessage::TimeGuess(guess).put(out);
            }
            let question = link.time_question.take().map(TimeMessage::Question);
            for message in
                link.time_answer.take().map(TimeMessage::Answer).into_iter().chain(question)
            {
                LinkMessage::Time(message).put(out);
            }
            if self.is_ping_due(&self.links[&id]) {
                self.put_ping(id, out, Mark::Nothing);
            }
            // The largest record must still fit, so a flood of control messages travels alone.
            let full = start + self.settings.frame_bytes;
            self.put_live(id, out, full);
            self.put_burst(id, out, full);
            self.put_offers(id, out);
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
                || link.has_urgent_frame()
                || (link.has_bulk_to_send() && (link.pacer.room() > 0 || link.pacer.may_start()))
                || link.pacer.due_end().is_some()
                || !link.catching_up.is_empty()
                || !link.unoffered.is_empty()
                || self.is_ping_due(link)
                || link.is_credit_due()
        })
    }

    fn is_ping_due(&self, link: &Link) -> bool {
        let can_confirm = link.outbound_streams > 0 && !link.is_observer();
        let has_reads_to_confirm = link.pinged_round < link.wanted_round && can_confirm;
        has_reads_to_confirm || self.now >= link.pinged_at + self.settings.heartbeat_interval
    }

    fn put_ping(&mut self, id: LinkId, out: &mut Vec<u8>, mark: Mark) {
        let (round, now) = (self.round, self.now);
        self.link(id).put_ping(out, round, mark, now);
        self.is_round_sent = true;
    }

    /// Credit travels with other messages, unless the peer may be running short.
    fn put_link_credit(&mut self, id: LinkId, out: &mut Vec<u8>, start: usize) {
        let link = self.link(id);
        let owed = link.receive.limit() - link.announced_limit;
        if owed > 0 && (out.len() > start || link.is_credit_due()) {
            link.announced_limit = link.receive.limit();
            LinkMessage::Credit(link.announced_limit).put(out);
        }
    }

    /// Sends what the streams with little news have, until `out` is `full` bytes long.
    fn put_live(&mut self, id: LinkId, out: &mut Vec<u8>, full: usize) {
        let mut link = self.links.get_mut(&id).expect("it is being served");
        for done in 0.. {
            if out.len() >= full || !link.has_credit_for_live() {
                break;
            }
            if done % PREFETCHED == 0 {
                let next = self.links[&id].live.iter().take(PREFETCHED);
                self.prefetch_records(next.map(|it| it.0), USUAL_RECORD_BYTES);
                link = self.links.get_mut(&id).expect("it is being served");
            }
            let Some(queued @ (partition, _)) = link.live.pop_front() else { break };
            let Some((stream, log)) = find_stream(&mut self.copies, id, queued) else { continue };
            if !stream.may_send_records(log.tail.base()) {
                self.queue_catch_up(id, queued, out);
                link = self.links.get_mut(&id).expect("it is being served");
                continue;
            }
            let is_small = !stream.is_replaying()
                && !log.tail.has_more_after(stream.sent, self.settings.small_write_bytes());
            if !(is_small && link.pacer.has_room_for_small()) {
                link.bulk.push_back(queued);
                continue;
            }
            stream.is_queued = false;
            if stream.has_news(log) {
                let bytes = stream.put_changes(out, partition, log, self.settings.batch_bytes);
                link.send.sent += bytes;
                link.pacer.charge_small(bytes);
            }
        }
    }

    /// A frame is read only when all of it has arrived, so a burst's first ping ends its frame.
    fn put_burst(&mut self, id: LinkId, out: &mut Vec<u8>, full: usize) {
        let (link, start) = (&self.links[&id], out.len());
        if link.pacer.may_start() {
            if link.has_bulk_to_send() || !link.catching_up.is_empty() {
                self.put_ping(id, out, Mark::Start);
            }
        } else {
            let snapshots_full = full + 2 * self.settings.batch_bytes;
            if link.owes_snapshots_a_turn() {
                self.put_catch_up(id, out, snapshots_full);
            }
            if out.len() == start {
                self.put_bulk(id, out, full);
                self.put_catch_up(id, out, snapshots_full);
            }
            if let Some(end) = self.links[&id].pacer.due_end() {
                self.put_ping(id, out, end);
            }
        }
        let (now, link) = (self.now, self.link(id));
        link.backlogged_since =
            link.has_bulk_to_send().then(|| link.backlogged_since.unwrap_or(now));
    }

    /// Gives the streams with much to send a batch or a fragment each, in turn.
    fn put_bulk(&mut self, id: LinkId, out: &mut Vec<u8>, full: usize) {
        let mut link = self.links.get_mut(&id).expect("it is being served");
        while out.len() < full && link.has_credit_for_bulk() && link.pacer.room() > 0 {
            let Some(queued @ (partition, _)) = link.bulk.pop_front() else { break };
            let (found, longest) =
                (find_stream(&mut self.copies, id, queued), link.longest_part(&self.settings));
            let room = longest.min(link.pacer.room() as usize);
            if let Some(mut part) = link.fragmented_changes.take_if(|part| part.name == queued) {
                if found.is_some() {
                    link.charge_bulk(part.put_next(out, Lane::Changes, room));
                    if !part.is_sent() {
                        link.fragmented_changes = Some(part);
                        link.bulk.push_back(queued);
                        continue;
                    }
                }
                link.oversized.drain(..).rev().for_each(|next| link.bulk.push_front(next));
                found.into_iter().for_each(|(stream, log)| end_turn(partition, stream, log, link));
                continue;
            }
            let Some((stream, log)) = found else { continue };
            if !stream.may_send_records(log.tail.base()) {
                self.queue_catch_up(id, queued, out);
                link = self.links.get_mut(&id).expect("it is being served");
                continue;
            }
            let is_paced = stream.is_paced();
            if is_paced && !has_credit_for_catch_up(&self.settings, stream, log, link) {
                link.paced.push(queued);
                continue;
            }
            let turn_bytes = self.settings.batch_bytes.min(room);
            let Some(batch_bytes) = stream.next_batch_bytes(log, turn_bytes) else {
                stream.is_queued = false;
                continue;
            };
            self.counters.replay_turns += u64::from(stream.is_replaying());
            if batch_bytes <= longest {
                if stream.has_news(log) {
                    let bytes = stream.put_changes(out, partition, log, turn_bytes);
                    if is_paced { link.charge_paced(bytes) } else { link.charge_bulk(bytes) }
                }
                end_turn(partition, stream, log, link);
            } else if link.fragmented_changes.is_some() {
                link.oversized.push_back(queued);
            } else {
                let mut part = Vec::new();
                stream.put_changes(&mut part, partition, log, turn_bytes);
                link.fragmented_changes = Some(Fragmented::new(queued, part));
                link.bulk.push_front(queued);
            }
        }
    }

    /// Each would otherwise wait for its state's thread in turn, and a thousand may be queued. Only
    /// small ones are frozen early, since they pin old values and are read ahead into memory.
    fn freeze_small_snapshots(&mut self, id: LinkId) {
        for &(partition, stream_id) in self.links[&id].catching_up.iter().take(MAX_OFFERED) {
            let copy = &mut self.copies[usize::from(partition)];
            let urgency = copy.urgency(self.identity.node, id, stream_id);
            let (Role::Active(active), log) = (&mut copy.role, &mut copy.stored.log) else {
                continue;
            };
            let Some(stream) = active.stream(id, stream_id) else { continue };
            let lacks_few =
                stream.told_commit > 0 && stream.told_commit + FEW_RECORDS >= log.commit();
            let is_small =
                (1..=self.settings.catch_up_window_bytes).contains(&stream.offered_bytes);
            if is_small || (urgency == Urgency::Highest && lacks_few) {
                log.apply();
                stream.prepare_snapshot(log, urgency, self.now);
            }
        }
    }

    /// Sends snapshots, one at a time, so that few are pinned and each is soon of use.
    fn put_catch_up(&mut self, id: LinkId, out: &mut Vec<u8>, full: usize) {
        let link = self.links.get_mut(&id).expect("it is being served");
        while let Some(&first) = link.catching_up.front()
            && out.len() < full
            && self.snapshot_steps_left > 0
            && link.pacer.room() > 0
        {
            let queued @ (partition, stream_id) =
                link.fragmented_snapshot.as_ref().map_or(first, |part| part.name);
            let copy = &mut self.copies[usize::from(partition)];
            let urgency = copy.urgency(self.identity.node, id, stream_id);
            let stream = match &mut copy.role {
                Role::Active(active) => active.stream(id, stream_id),
                _ => None,
            };
            let Some(stream) = stream else {
                if link.fragmented_snapshot.take().is_none() {
                    link.catching_up.pop_front();
                }
                continue;
            };
            copy.stored.log.apply();
            let log = &copy.stored.log;
            if !has_credit_for_catch_up(&self.settings, stream, log, link) {
                break;
            }
            if let Some(mut part) = link.fragmented_snapshot.take() {
                let room = link.longest_part(&self.settings).min(link.pacer.room() as usize);
                link.charge_catch_up(part.put_next(out, Lane::Snapshot, room));
                link.fragmented_snapshot = (!part.is_sent()).then_some(part);
                stream.sending.iter_mut().for_each(|sending| sending.advanced_at = self.now);
                continue;
            }
            if stream.window.available() == 0 {
                link.catching_up.pop_front();
                stream.is_queued = false;
                continue;
            }
            if !stream.prepare_snapshot(log, urgency, self.now) {
                let since = stream.sending.as_ref().map_or(self.now, |sending| sending.advanced_at);
                if self.now - since >= BUSY_SNAPSHOT_TIMEOUT {
                    link.catching_up.rotate_left(1);
                }
                return self.freeze_small_snapshots(id);
            }
            let reads = stream.sending.as_ref().is_some_and(|sending| sending.reads_next());
            self.snapshot_steps_left -= u32::from(reads);
            let (kept, start) = (link.stretch() * self.settings.stream_window_bytes, out.len());
            let (bytes, finished) = stream.put_snapshot_step(out, partition, log, kept, self.now);
            self.events.extend(finished.map(|snapshot| Event::Retired(Box::new(snapshot))));
            self.counters.catch_up_bytes_sent += bytes;
            if stream.sending.is_some() && bytes as usize > link.longest_part(&self.settings) {
                link.fragmented_snapshot = Some(Fragmented::new(queued, out.split_off(start)));
            } else if bytes > 0 {
                link.charge_catch_up(bytes);
            }
            if stream.sending.is_none() {
                link.catching_up.pop_front();
                stream.is_queued = false;
                stream.wake(partition, link);
            }
        }
    }
}

/// `None` if it has ended since it was queued.
#[inline]
fn find_stream<S: State>(
    copies: &mut [Copy<S>],
    link: LinkId,
    (partition, id): QueuedStream,
) -> Option<(&mut Outbound<S::Snapshot>, &Log<S>)> {
    let copy = &mut copies[usize::from(partition)];
    let Role::Active(active) = &mut copy.role else { return None };
    Some((active.stream(link, id)?, &copy.stored.log))
}

/// A wake-up that came while the stream was sending fragments has found it queued, so look again.
fn end_turn<S: State>(
    partition: PartitionId,
    stream: &mut Outbound<S::Snapshot>,
    log: &Log<S>,
    link: &mut Link,
) {
    stream.is_queued = stream.has_news(log) && stream.window.available() > 0;
    if stream.is_queued {
        link.bulk.push_back((partition, stream.id));
    }
}

fn has_credit_for_catch_up<S: State>(
    settings: &Settings,
    stream: &Outbound<S::Snapshot>,
    log: &Log<S>,
    link: &Link,
) -> bool {
    let window = match stream.needs_whole_window(settings) {
        true => settings.catch_up_window_bytes,
        false => catch_up_window(settings, log, link.pacer.distance().unwrap_or(0)),
    };
    link.has_credit_for_catch_up(link.stretch() * window)
}

/// The uncommitted records are about one round trip of the partition's writes. A snapshot that has
/// less in flight than that falls behind faster than it catches up.
fn catch_up_window<S: State>(settings: &Settings, log: &Log<S>, distance: Millis) -> u64 {
    let uncommitted = log.tail.range(log.commit(), log.last()).len() as u64;
    let limit = settings.catch_up_window_bytes;
    // A window gives one windowful each round trip, so a far link needs more for the same rate.
    let eighths = 1 + distance / NEAR_ROUND_TRIP;
    limit.min(eighths * limit.div_ceil(8) + SNAPSHOT_LEAD * uncommitted)
}
