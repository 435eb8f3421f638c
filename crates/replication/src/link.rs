//! One connection's queues and credit.

use std::collections::VecDeque;

use crate::credit::{ReceiveWindow, SendWindow};
use crate::wire::{Hello, StreamId, TimeAnswer, TimeMessage, TimeQuestion};
use crate::{FIRST_OBSERVER_ID, Fullness, Incarnation, Millis, NodeId, PartitionId};

/// Control messages that may wait for a peer that asks but does not read.
pub(crate) const MAX_CONTROL_BYTES: usize = 16 << 20;

/// A peer that leaves more pings than this unanswered is timed by the oldest ones.
const MAX_TIMED_PINGS: usize = 4096;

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

    /// Encoded messages, which go before any data, in this order (rules S7 and W6).
    pub control: Vec<u8>,
    /// Streams with records to send, taking turns.
    pub live: VecDeque<QueuedStream>,
    /// Streams that need a snapshot, served one after another.
    pub catching_up: VecDeque<QueuedStream>,
    /// Streams that owe a commit notice, to be sent at `notices_due`.
    pub notices: Vec<QueuedStream>,
    pub notices_due: Millis,

    pub send: SendWindow,
    /// Snapshot messages that the peer has not freed: where each ends in `send`, and its size.
    catch_up_in_flight: VecDeque<(u64, u64)>,
    pub receive: ReceiveWindow,
    /// The credit limit that the peer was last told.
    pub announced_limit: u64,
    /// Data has arrived with no credit left on the link.
    pub was_overspent: bool,
    /// It is an observer's, for which no records are kept until it returns credit again.
    pub is_left_behind: bool,
    /// What the peer was last told of this node's memory, and what it last said of its own.
    pub announced_fullness: Fullness,
    pub peer_fullness: Fullness,
    /// These have yet to leave.
    pub time_question: Option<TimeQuestion>,
    pub time_answer: Option<TimeAnswer>,
    /// The peer's last question and its last answer, until the host takes them.
    pub heard_times: [Option<TimeMessage>; 2],

    pub last_opened: StreamId,
    pub outbound_streams: usize,
    pub inbound_streams: usize,

    pub pinged_round: u64,
    pub confirmed_round: u64,
    pub pinged_at: Millis,
    /// When each unanswered ping was sent, and how long the last answer took.
    pings: VecDeque<Millis>,
    last_round_trip: Millis,
    pub heard_at: Millis,
    pub bytes_sent: u64,
    pub bytes_received: u64,
}

impl Link {
    pub fn new(own_hello: Hello, now: Millis) -> Self {
        Self {
            own_hello,
            is_hello_sent: false,
            peer: None,
            control: Vec::new(),
            live: VecDeque::new(),
            catching_up: VecDeque::new(),
            notices: Vec::new(),
            notices_due: 0,
            send: SendWindow::default(),
            catch_up_in_flight: VecDeque::new(),
            receive: ReceiveWindow::new(own_hello.credit),
            announced_limit: own_hello.credit,
            was_overspent: false,
            is_left_behind: false,
            announced_fullness: Fullness::HasRoom,
            peer_fullness: Fullness::HasRoom,
            time_question: None,
            time_answer: None,
            heard_times: [None; 2],
            last_opened: 0,
            outbound_streams: 0,
            inbound_streams: 0,
            pinged_round: 0,
            confirmed_round: 0,
            pinged_at: now,
            pings: VecDeque::new(),
            last_round_trip: 0,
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

    pub fn note_ping(&mut self, round: u64, now: Millis) {
        (self.pinged_round, self.pinged_at) = (round, now);
        if self.pings.len() < MAX_TIMED_PINGS {
            self.pings.push_back(now);
        }
    }

    pub fn note_pong(&mut self, now: Millis) {
        self.last_round_trip = self.pings.pop_front().map_or(0, |sent_at| now - sent_at);
    }

    pub fn round_trip(&self, now: Millis) -> Millis {
        self.last_round_trip.max(self.pings.front().map_or(0, |sent_at| now - sent_at))
    }

    /// Counts a data message. No one stream is to blame if the link has no credit for it.
    pub fn charge_received(&mut self, bytes: u64) {
        self.was_overspent = !self.receive.charge(bytes);
    }

    pub fn is_overspent(&self) -> bool {
        self.was_overspent && self.receive.received >= self.receive.limit()
    }

    fn peer_window(&self) -> u64 {
        self.peer.map_or(0, |hello| hello.credit)
    }

    /// While a snapshot waits, live changes leave it an eighth of the window (rule S7).
    pub fn has_credit_for_live(&self) -> bool {
        let reserved = if self.catching_up.is_empty() { 0 } else { self.peer_window() / 8 };
        self.send.available() > reserved
    }

    pub fn has_credit_for_catch_up(&self, window_bytes: u64) -> bool {
        let in_flight: u64 = self.catch_up_in_flight.iter().map(|&(_, bytes)| bytes).sum();
        self.send.available() > 0 && in_flight < window_bytes
    }

    pub fn charge_catch_up(&mut self, bytes: u64) {
        self.send.sent += bytes;
        self.catch_up_in_flight.push_back((self.send.sent, bytes));
    }

    pub fn raise_credit(&mut self, limit: u64) {
        self.is_left_behind &= limit <= self.send.limit;
        self.send.raise(limit);
        let freed = self.send.limit - self.peer_window();
        while self.catch_up_in_flight.pop_front_if(|&mut (end, _)| end <= freed).is_some() {}
    }
}
