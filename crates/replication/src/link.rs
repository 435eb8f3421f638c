//! One connection's queues and credit.

use std::collections::VecDeque;

use crate::credit::{ReceiveWindow, SendWindow};
use crate::pacer::{Mark, Pacer};
use crate::wire::{
    CollectedAnswer, Fragmented, Hello, LinkMessage, Reassembly, StreamId, TimeAnswer, TimeGuess,
    TimeMessage, TimeQuestion,
};
use crate::{FIRST_OBSERVER_ID, Fullness, Incarnation, Millis, NodeId, PartitionId, Settings};

/// Control messages that may wait for a peer that asks but does not read.
pub(crate) const MAX_CONTROL_BYTES: usize = 16 << 20;

/// More than a majority of any cluster. It bounds what a host that keeps no time is left with.
const MAX_COLLECTED_TIMES: usize = 1 << 10;
/// Smaller fragments would be mostly headers.
const MIN_FRAGMENT_BYTES: usize = 1 << 10;
/// While both wait, live bulk is sent this many bytes for each byte of a snapshot.
const BULK_PER_SNAPSHOT_BYTE: i64 = 3;

/// Orders the links to one peer: its incarnation, then the dialer's attempt (rule S8).
pub(crate) type LinkName = (Incarnation, u64);

/// A stream's place in a queue, which is void if the stream has ended since.
pub(crate) type QueuedStream = (PartitionId, StreamId);

pub(crate) struct Link {
    /// The hello that this side sent.
    pub own_hello: Hello,
    pub is_hello_sent: bool,
    /// The peer's hello, once it is accepted.
    pub peer: Option<Hello>,

    /// What the host keeps of a frame that has not all arrived.
    pub unfinished_bytes: usize,

    /// Encoded messages, which go before any data, in this order (rules S7 and W6).
    pub control: Vec<u8>,
    /// Streams with news. Those with little to send do so at once, and the others move to `bulk`.
    pub live: VecDeque<QueuedStream>,
    /// Streams that take turns in the pacer's bursts.
    pub bulk: VecDeque<QueuedStream>,
    /// Bulk streams whose next record must wait for `fragmented_changes` to be sent.
    pub oversized: VecDeque<QueuedStream>,
    /// Since when `bulk` has waited for nothing but the line.
    pub backlogged_since: Option<Millis>,
    /// Streams that are behind and wait for their offers, and those that have had theirs.
    pub unoffered: VecDeque<QueuedStream>,
    pub offered: Vec<QueuedStream>,
    pub peer_queues_offers: bool,
    /// Bulk streams whose missed records wait for the catch-up window.
    pub paced: Vec<QueuedStream>,
    /// Streams that need a snapshot, served one after another.
    pub catching_up: VecDeque<QueuedStream>,
    /// Streams that owe a commit notice, to be sent at `notices_due`.
    pub notices: Vec<QueuedStream>,
    pub notices_due: Millis,
    /// The peer has yet to be sent the last mark of this node's log.
    pub owes_mark: bool,

    pub pacer: Pacer,
    /// By how much live bulk is ahead of its share of the bursts.
    bulk_lead: i64,
    pub peer_takes_fragments: bool,
    /// Their streams stay in `bulk` and in `catching_up`, and send nothing else meanwhile.
    pub fragmented_changes: Option<Fragmented>,
    pub fragmented_snapshot: Option<Fragmented>,
    pub reassembly: Reassembly,

    pub send: SendWindow,
    /// The size of the peer's window, and how much of `send` it has synced or dropped.
    peer_window: u64,
    peer_freed: u64,
    /// Catch-up messages that the peer has not freed: where each ends in `send`, and its size.
    catch_up_in_flight: VecDeque<(u64, u64)>,
    pub receive: ReceiveWindow,
    /// The credit limit that the peer was last told.
    pub announced_limit: u64,
    /// Where the last fragment ends in `receive`. No acknowledgement takes its credit along.
    pub fragments_end: u64,
    /// Data has arrived with no credit left on the link.
    pub was_overspent: bool,
    /// It is an observer's, for which no records are kept until it returns credit again.
    pub is_left_behind: bool,
    /// When an observer, at either end, last said that it is getting through its data.
    pub read_at: Millis,
    /// What the peer was last told of this node's memory, and what it last said of its own.
    pub announced_fullness: Fullness,
    pub peer_fullness: Fullness,
    /// The map version that the peer was last told, and the one that it last said it has.
    pub announced_map_version: Option<u64>,
    pub peer_map_version: Option<u64>,
    /// These have yet to leave.
    pub time_question: Option<TimeQuestion>,
    pub time_answer: Option<TimeAnswer>,
    /// The peer's last message of each kind, and the answers that it has passed on, until the host
    /// takes them.
    pub heard_times: [Option<TimeMessage>; 5],
    pub collected_times: VecDeque<CollectedAnswer>,
    /// It spares every turn a look at all of those.
    pub has_heard_times: bool,
    pub next_time_guess: Option<TimeGuess>,
    /// The last round of questions that the peer was asked on this link, and the last that it answered.
    pub time_asked: u64,
    pub time_answered: u64,
    /// Since when it has owed an answer and given none.
    pub time_owed_since: Millis,

    pub last_opened: StreamId,
    pub outbound_streams: usize,
    pub inbound_streams: usize,

    /// The last round of pings that a read needs of this peer.
    pub wanted_round: u64,
    pub pinged_round: u64,
    pub confirmed_round: u64,
    pub pinged_at: Millis,
    pub heard_at: Millis,
    pub bytes_sent: u64,
    pub bytes_received: u64,
}

impl Link {
    pub fn new(own_hello: Hello, settings: &Settings, now: Millis) -> Self {
        Self {
            own_hello,
            is_hello_sent: false,
            peer: None,
            unfinished_bytes: 0,
            control: Vec::new(),
            live: VecDeque::new(),
            bulk: VecDeque::new(),
            oversized: VecDeque::new(),
            backlogged_since: None,
            unoffered: VecDeque::new(),
            offered: Vec::new(),
            peer_queues_offers: false,
            paced: Vec::new(),
            catching_up: VecDeque::new(),
            notices: Vec::new(),
            notices_due: 0,
            owes_mark: false,
            pacer: Pacer::new(settings),
            bulk_lead: 0,
            peer_takes_fragments: false,
            fragmented_changes: None,
            fragmented_snapshot: None,
            reassembly: Reassembly::default(),
            send: SendWindow::default(),
            peer_window: 0,
            peer_freed: 0,
            catch_up_in_flight: VecDeque::new(),
            receive: ReceiveWindow::new(own_hello.credit),
            announced_limit: own_hello.credit,
            fragments_end: 0,
            was_overspent: false,
            is_left_behind: false,
            read_at: 0,
            announced_fullness: Fullness::HasRoom,
            peer_fullness: Fullness::HasRoom,
            announced_map_version: None,
            peer_map_version: None,
            time_question: None,
            time_answer: None,
            heard_times: [None; 5],
            collected_times: VecDeque::new(),
            has_heard_times: false,
            next_time_guess: None,
            time_asked: 0,
            time_answered: 0,
            time_owed_since: now,
            last_opened: 0,
            outbound_streams: 0,
            inbound_streams: 0,
            wanted_round: 0,
            pinged_round: 0,
            confirmed_round: 0,
            pinged_at: now,
            heard_at: now,
            bytes_sent: 0,
            bytes_received: 0,
        }
    }

    pub fn peer_node(&self) -> Option<NodeId> {
        self.peer.map(|hello| hello.node)
    }

    pub fn is_observer(&self) -> bool {
        self.peer_node().is_some_and(|node| node >= FIRST_OBSERVER_ID)
    }

    pub fn put_ping(&mut self, out: &mut Vec<u8>, round: u64, mark: Mark, now: Millis) {
        LinkMessage::Ping(round).put(out);
        self.pinged_round = round;
        if mark == Mark::Nothing {
            self.pinged_at = now;
        }
        self.pacer.note_ping(mark, now);
    }

    pub fn ask_time(&mut self, question: TimeQuestion, now: Millis) {
        if self.time_answered == self.time_asked {
            self.time_owed_since = now;
        }
        (self.time_question, self.time_asked) = (Some(question), question.round);
    }

    pub fn hear_time(&mut self, mut message: TimeMessage, now: Millis) {
        self.has_heard_times = true;
        let kind = match &mut message {
            TimeMessage::Question(_) => 0,
            TimeMessage::Answer(answer) => {
                answer.guess = self.next_time_guess.take();
                if answer.question.round <= self.time_asked {
                    self.time_answered = self.time_answered.max(answer.question.round);
                    self.time_owed_since = now;
                }
                1
            }
            TimeMessage::Bound(_) => 2,
            TimeMessage::Passed(_) => 3,
            TimeMessage::Collect(_) => 4,
            TimeMessage::Collected(answer) => {
                if self.collected_times.len() == MAX_COLLECTED_TIMES {
                    self.collected_times.pop_front();
                }
                return self.collected_times.push_back(*answer);
            }
        };
        self.heard_times[kind] = Some(message);
    }

    /// How long the peer has owed an answer about the time.
    pub fn time_owed_for(&self, now: Millis) -> Millis {
        if self.time_answered < self.time_asked { now - self.time_owed_since } else { 0 }
    }

    /// Counts a data message. No one stream is to blame if the link has no credit for it.
    pub fn charge_received(&mut self, bytes: u64) {
        self.was_overspent = !self.receive.charge(bytes);
    }

    /// Whether there is credit to return that should not wait for another message.
    pub fn is_credit_due(&self) -> bool {
        let owed = self.receive.limit() - self.announced_limit;
        let is_for_fragments = owed > 0 && self.receive.freed - owed < self.fragments_end;
        is_for_fragments || self.receive.is_worth_returning(owed)
    }

    pub fn is_overspent(&self) -> bool {
        self.was_overspent && self.receive.is_used_up()
    }

    /// An observer's windows stay as they are, since a node holds what it has sent to a stuck one.
    pub fn stretch(&self) -> u64 {
        let has_observer = self.is_observer() || self.own_hello.node >= FIRST_OBSERVER_ID;
        if has_observer { 1 } else { self.pacer.stretch() }
    }

    /// Fits this side's window to the link's distance, and tells the peer if that changes it.
    pub fn fit_window(&mut self) {
        let (before, size) = (self.receive.size(), self.stretch() * self.own_hello.credit);
        if size != before {
            self.receive.resize(size);
            self.announced_limit = self.announced_limit - before + size;
            LinkMessage::Window(size).put(&mut self.control);
        }
    }

    pub fn set_peer_window(&mut self, size: u64) {
        self.peer_window = size;
        self.send.raise(self.peer_freed.saturating_add(size));
    }

    /// What has been sent, and is not known to be synced or dropped.
    pub fn unreturned_credit(&self) -> u64 {
        self.peer_window.min(self.send.sent.saturating_sub(self.peer_freed))
    }

    /// While a snapshot waits, live changes leave it an eighth of the window (rule S7).
    pub fn has_credit_for_live(&self) -> bool {
        let reserved = if self.catching_up.is_empty() { 0 } else { self.peer_window / 8 };
        self.send.available() > reserved
    }

    /// Bulk leaves another eighth to the small writes that commits wait for.
    pub fn has_credit_for_bulk(&self) -> bool {
        let eighths = u64::from(!self.catching_up.is_empty()) + u64::from(!self.is_observer());
        self.send.available() > eighths * (self.peer_window / 8)
    }

    /// Whether messages or small writes are about to leave.
    pub fn has_urgent_frame(&self) -> bool {
        !self.control.is_empty()
            || self.time_question.is_some()
            || self.time_answer.is_some()
            || (!self.live.is_empty() && self.has_credit_for_live())
    }

    pub fn has_bulk_to_send(&self) -> bool {
        !self.bulk.is_empty() && self.has_credit_for_bulk()
    }

    /// A longer data part is sent in fragments.
    pub fn longest_part(&self, settings: &Settings) -> usize {
        match self.peer_takes_fragments {
            true => {
                let frame_bytes = settings.frame_bytes.max(MIN_FRAGMENT_BYTES);
                frame_bytes.min(self.pacer.burst_bytes() as usize / 2)
            }
            false => usize::MAX,
        }
    }

    pub fn owes_snapshots_a_turn(&self) -> bool {
        self.bulk_lead > 0
    }

    pub fn charge_bulk(&mut self, bytes: u64) {
        self.charge_burst(bytes, 1);
    }

    fn charge_burst(&mut self, bytes: u64, weight: i64) {
        self.send.sent += bytes;
        self.pacer.charge(bytes);
        let most = BULK_PER_SNAPSHOT_BYTE * self.pacer.burst_bytes() as i64;
        self.bulk_lead = (self.bulk_lead + weight * bytes as i64).clamp(-most, most);
    }

    pub fn has_credit_for_catch_up(&self, window_bytes: u64) -> bool {
        let in_flight: u64 = self.catch_up_in_flight.iter().map(|&(_, bytes)| bytes).sum();
        self.send.available() > 0 && in_flight < window_bytes
    }

    pub fn charge_catch_up(&mut self, bytes: u64) {
        self.charge_burst(bytes, -BULK_PER_SNAPSHOT_BYTE);
        self.catch_up_in_flight.push_back((self.send.sent, bytes));
    }

    /// Missed records go among the bulk, and share the snapshots' window.
    pub fn charge_paced(&mut self, bytes: u64) {
        self.charge_bulk(bytes);
        self.catch_up_in_flight.push_back((self.send.sent, bytes));
    }

    pub fn resume_paced(&mut self) {
        self.bulk.extend(self.paced.drain(..));
    }

    pub fn has_streams_behind(&self) -> bool {
        self.unoffered.len() + self.offered.len() + self.paced.len() + self.catching_up.len() > 0
    }

    pub fn capacity_bytes(&self) -> usize {
        let fragmented = self.fragmented_changes.iter().chain(&self.fragmented_snapshot);
        let outgoing: usize = fragmented.map(|part| part.bytes.capacity()).sum();
        self.control.capacity() + outgoing + self.reassembly.capacity_bytes()
    }

    pub fn raise_credit(&mut self, limit: u64) {
        self.is_left_behind &= limit <= self.send.limit;
        self.send.raise(limit);
        self.peer_freed = self.peer_freed.max(limit.saturating_sub(self.peer_window));
        let freed = self.peer_freed;
        while self.catch_up_in_flight.pop_front_if(|&mut (end, _)| end <= freed).is_some() {}
        self.resume_paced();
    }
}
