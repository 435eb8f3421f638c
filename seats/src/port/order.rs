//! Keeps a library from reordering a connection's requests by sending one of them again (rule W9).

use std::time::Instant;

use braidstream_node::{Chain, Chains, Code, Refusal, Request};
use braidstream_replication::PartitionId;

use crate::port::limits::LONGEST_PAUSE;

pub(crate) struct Order {
    chains: Chains,
    /// Where the request that is being started begins in the connection's input.
    position: u64,
    /// It has sent a request before it had the reply to the one before.
    has_pipelined: bool,
    /// When it last sent what may be a piece of a pipeline.
    piece_at: Option<Instant>,
    /// Its latest request was such a one.
    is_behind_others: bool,
    /// How much of its input had been read when it was last sent a reply.
    read_before_reply: u64,
    /// A write may have applied since it last had all its replies.
    has_written: bool,
    is_sent_away: bool,
    /// The request that is being started has waited too long in the port.
    pub is_late: bool,
}

/// How a connection that is sent away ends.
pub(crate) enum Parting {
    /// As if the node had died, which is what makes libraries look for another.
    Silent,
    /// After its replies, since a library would resend the writes among them.
    AfterReplies,
}

impl Order {
    pub fn new(connection: u64) -> Self {
        let (position, has_pipelined, has_written, is_sent_away, is_late) = Default::default();
        let chains = Chains::new(connection);
        let is_behind_others = false;
        Self {
            chains,
            position,
            has_pipelined,
            piece_at: None,
            is_behind_others,
            read_before_reply: 0,
            has_written,
            is_sent_away,
            is_late,
        }
    }

    #[inline]
    pub fn note_request(&mut self, position: u64, follows_unanswered: bool, has_unsent: bool) {
        self.position = position;
        // Behind a command that makes the session wait, a request starts only once all is answered.
        self.is_behind_others =
            follows_unanswered || has_unsent || position < self.read_before_reply;
    }

    #[inline]
    pub fn note_pipelined(&mut self, at: Instant) {
        self.has_pipelined = true;
        self.note_piece(at);
    }

    #[inline]
    pub fn note_piece(&mut self, at: Instant) {
        self.piece_at = Some(at);
    }

    #[inline]
    pub fn note_reply_sent(&mut self, read_bytes: u64) {
        self.read_before_reply = read_bytes;
    }

    #[inline]
    pub fn chain(&self, partition: PartitionId) -> Chain {
        self.chains.current(partition)
    }

    /// What the request that is being started gets, if it arrived behind one that was refused.
    #[inline]
    pub fn inherited_refusal(&self, request: Request) -> Option<Refusal> {
        request.chain.and(self.chains.refusal_at(request, self.position))
    }

    #[inline]
    pub fn note_answer(&mut self, request: Request, refusal: Option<Refusal>) {
        self.has_written |= request.may_write && refusal.is_none_or(|it| it == Refusal::Ambiguous);
        if let Some(refusal) = refusal {
            self.chains.note_refusal(request, refusal);
        }
    }

    /// See [`Chains::note_arrived`].
    #[inline]
    pub fn note_arrived(&mut self, position: u64) {
        self.chains.note_arrived(position);
    }

    pub fn has_pipelined(&self) -> bool {
        self.has_pipelined
    }

    /// Whether a request that comes at this time may be the rest of a pipeline whose sender has paused.
    pub fn may_continue_pipeline(&self, at: Instant) -> bool {
        self.piece_at.is_some_and(|it| at - it < LONGEST_PAUSE)
    }

    pub fn is_behind_others(&self) -> bool {
        self.is_behind_others
    }

    /// It ends once all that has arrived is answered.
    pub fn send_away(&mut self) {
        self.is_sent_away = true;
    }

    /// All that has arrived is answered. Returns whether the connection must now end.
    #[inline]
    pub fn note_idle(&mut self) -> Option<Parting> {
        self.chains.note_idle();
        let has_written = std::mem::take(&mut self.has_written);
        let parting = if has_written { Parting::AfterReplies } else { Parting::Silent };
        std::mem::take(&mut self.is_sent_away).then_some(parting)
    }

    /// What to send in place of `reply`, if libraries would resend its request by itself, some to a
    /// random node. After `MOVED` they resend in order, to the one node that it names.
    #[inline]
    pub fn safer_reply(&self, reply: &[u8]) -> Option<Vec<u8>> {
        let (code, reason) = Code::split(reply).filter(|_| self.has_pipelined)?;
        (code.is_resent() && code != Code::Moved)
            .then(|| [b"-", Code::Unavailable.word().as_bytes(), b" ", reason].concat())
    }

    pub fn allocated_bytes(&self) -> usize {
        self.chains.allocated_bytes()
    }
}
