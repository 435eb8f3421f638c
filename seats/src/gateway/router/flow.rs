//! One client's requests to one partition. They go in *flights*: all that has come is sent at once,
//! and what comes meanwhile waits until the fate of that is known.

use std::collections::VecDeque;
use std::ops::Range;

use braidstream_node::{Refusal, Reply, Request, Reservation};
use braidstream_replication::prefetch::prefetch_at;
use braidstream_replication::{Millis, NodeId};

use smallvec::SmallVec;

use super::Context;
use crate::commands::waiter_of;
use crate::gateway::header::{Logged, ReplyLimit, Role};
use crate::table::sessions::Number;

pub const FLIGHT_REQUESTS: usize = 1024;
/// A flow that has ended keeps room for this many requests.
const KEPT_ENTRIES: usize = 4;
const BURDEN_BYTES: usize = 64 << 10;

pub struct Entry {
    pub request: Request,
    /// A hold's takes no allocation.
    pub program: SmallVec<[u8; 96]>,
    /// The length of its reply, if that was once too long.
    reply_bytes: u32,
    pub reply_limit: ReplyLimit,
    reservation: Option<Box<Reservation>>,
    arrived_at: Millis,
    /// It may be logged, so only the partition can tell whether it has run.
    pub may_log: bool,
    /// The node that it went to has yet to answer, and still can.
    is_answer_due: bool,
    fate: Fate,
}

/// Why a flight's answers are no longer simply awaited.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Doubt {
    /// Its partition has another active. They may be on their way all the same.
    Moved,
    Lost,
}

pub enum Fate {
    /// It is to be sent, or sent again. The refusal is what its client gets if time runs out.
    NotApplied(Refusal),
    /// It was undone, since its reply of this many bytes was past its limit.
    TooLong(u32),
    Awaited,
    /// A fence must tell.
    InDoubt,
    /// A fence has ended it, but has not its reply. Only its own answer can tell.
    Fenced,
    Settled(Result<Reply, Refusal>),
}

impl Fate {
    fn is_known(&self) -> bool {
        matches!(self, Self::NotApplied(_) | Self::Settled(_))
    }
}

impl Entry {
    /// `None` if it must wait for room.
    #[inline]
    fn reserve(&mut self, context: &Context) -> Option<()> {
        // A blocked client that was undone would lose its place in line, perhaps each time. It has only
        // this one request, so the port's own budget bounds those replies.
        if waiter_of(&self.program).is_none() {
            (self.reply_limit, self.reservation) =
                context.replies.reserve(self.request, self.reply_bytes)?;
        }
        Some(())
    }
}

#[derive(Default)]
pub struct Flow {
    entries: VecDeque<Entry>,
    pub flight: Option<Flight>,
    /// Set after a flight that was refused in part. Sending all the rest each time would be quadratic.
    next_length: Option<usize>,
}

/// It is the flow's first entries.
pub struct Flight {
    first: Number,
    pub node: NodeId,
    pub sent_at: Millis,
    /// Whether it has a write, and so names a fence.
    pub is_in_session: bool,
    /// The numbers of its entries that the client has yet to be told about.
    numbers: Range<Number>,
    /// How many of those have no known fate.
    unknown: usize,
}

impl Flow {
    pub fn push(&mut self, request: Request, program: &[u8], arrived_at: Millis) {
        // Most flows never have a second.
        if self.entries.capacity() == 0 {
            self.entries.reserve_exact(1);
        }
        self.entries.push_back(Entry {
            request,
            program: SmallVec::from_slice(program),
            reply_bytes: 0,
            reply_limit: ReplyLimit::NONE,
            reservation: None,
            arrived_at,
            may_log: false,
            is_answer_due: false,
            fate: Fate::NotApplied(Refusal::Unavailable),
        });
    }

    /// Loads its first request, or the place for one.
    #[inline]
    pub fn prefetch_first(&self) {
        prefetch_at(self.entries.as_slices().0.as_ptr());
    }

    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    /// Whether it has a flight that [is so](Flight::is_in_session).
    #[inline]
    pub fn is_in_session(&self) -> bool {
        self.flight.as_ref().is_some_and(|it| it.is_in_session)
    }

    pub fn starts_with_write(&self) -> bool {
        self.entries.front().is_some_and(|it| it.request.may_write)
    }

    pub fn is_pointless(&self, context: &Context) -> bool {
        self.entries.front().is_some_and(|it| context.replies.is_pointless(it.request))
    }

    /// Starts a flight, whose numbers begin at `first`, and returns its length. It ends before a
    /// request whose reply has no room, and unless it `may_write`, before a write. So there may be none.
    ///
    /// A request that has a write behind it is logged even if it only reads, and its successor runs
    /// only after that. So it is never run again once that write has applied (rule G3).
    pub fn launch(
        &mut self,
        (node, first): (NodeId, Number),
        may_write: bool,
        context: &Context,
        mut send: impl FnMut(Number, &Entry, Option<Role>),
    ) -> usize {
        let sendable = self.entries.iter_mut().take(self.next_length.unwrap_or(FLIGHT_REQUESTS));
        let allowed = sendable.take_while(|it| may_write || !it.request.may_write);
        let length = allowed.map_while(|it| it.reserve(context)).count();
        if length == 0 {
            return 0;
        }
        let last_write = self.entries.range(..length).rposition(|it| it.request.may_write);
        let mut after = 0;
        for (index, entry) in self.entries.range_mut(..length).enumerate() {
            let number = first + index as Number;
            (entry.may_log, entry.fate) = (Some(index) <= last_write, Fate::Awaited);
            entry.is_answer_due = true;
            let is_awaited = entry.may_log && index + 1 < length;
            let role = Role::Request { after, is_awaited, is_repeatable: !entry.may_log };
            send(number, entry, last_write.map(|_| role));
            if entry.may_log {
                after = number;
            }
        }
        let (numbers, is_in_session) = (first..first + length as Number, last_write.is_some());
        self.flight = Some(Flight {
            first,
            node,
            sent_at: context.now,
            is_in_session,
            numbers,
            unknown: length,
        });
        length
    }

    /// Takes a node's word on a request. Returns whether that leaves it in doubt.
    pub fn take_answer(&mut self, number: Number, fate: Fate) -> bool {
        let index = (number - self.numbers().start) as usize;
        self.entries[index].is_answer_due = false;
        self.learn(number, fate)
    }

    fn learn(&mut self, number: Number, fate: Fate) -> bool {
        let Some(flight) = self.flight.as_mut().filter(|it| it.numbers.contains(&number)) else {
            return false;
        };
        let entry = &mut self.entries[(number - flight.numbers.start) as usize];
        if entry.fate.is_known() {
            return false;
        }
        entry.fate = match fate {
            Fate::InDoubt if !entry.may_log => Fate::NotApplied(Refusal::Unavailable),
            Fate::InDoubt | Fate::Fenced
                if matches!(entry.fate, Fate::Fenced) || matches!(fate, Fate::Fenced) =>
            {
                match entry.is_answer_due {
                    true => Fate::Fenced,
                    false => Fate::Settled(Err(Refusal::Ambiguous)),
                }
            }
            Fate::TooLong(bytes) => {
                (entry.reply_bytes, entry.reservation) = (bytes, None);
                Fate::NotApplied(Refusal::Overloaded)
            }
            fate => fate,
        };
        flight.unknown -= usize::from(entry.fate.is_known());
        matches!(entry.fate, Fate::InDoubt)
    }

    /// The request and where it went, if it is in flight.
    pub fn find(&self, number: Number) -> Option<(Request, NodeId)> {
        let flight = self.flight.as_ref().filter(|it| it.numbers.contains(&number))?;
        Some((self.entries[(number - flight.numbers.start) as usize].request, flight.node))
    }

    fn numbers(&self) -> Range<Number> {
        self.flight.as_ref().map_or(0..0, |it| it.numbers.clone())
    }

    /// Returns whether that leaves a request for a fence to tell about.
    pub fn give_up(&mut self, doubt: Doubt) -> bool {
        let length = if doubt == Doubt::Lost { self.numbers().count() } else { 0 };
        self.entries.range_mut(..length).for_each(|it| it.is_answer_due = false);
        self.numbers().filter(|&number| self.learn(number, Fate::InDoubt)).count() > 0
    }

    /// Takes a fence's list of what is logged, or `None` if the partition cannot tell.
    pub fn take_account(&mut self, logged: Option<&[Logged]>) {
        for (index, number) in self.numbers().enumerate() {
            let find = |list: &[(Number, _)]| list.binary_search_by_key(&number, |it| it.0).ok();
            let fate = match logged.map(|list| find(list).map(|at| list[at].1)) {
                Some(Some(Some(reply))) => Fate::Settled(Ok(reply.to_vec().into())),
                Some(Some(None)) | None if self.entries[index].may_log => Fate::Fenced,
                _ if matches!(self.entries[index].fate, Fate::Fenced) => continue,
                _ => Fate::NotApplied(Refusal::Unavailable),
            };
            self.learn(number, fate);
        }
    }

    /// Answers what it can, in order, and returns the flight's first number if that has ended. What is left
    /// of it is then sent again: the first has not applied, so the others have changed nothing.
    pub fn settle(&mut self, context: &mut Context) -> Option<Number> {
        let flight = self.flight.as_mut()?;
        while let Some(Entry {
            request,
            program,
            fate: Fate::Settled(mut outcome),
            reservation,
            ..
        }) = self.entries.pop_front_if(|it| matches!(it.fate, Fate::Settled(_)))
        {
            flight.numbers.start += 1;
            if let Ok(reply) = &mut outcome {
                reply.reservation =
                    reservation.filter(|_| reply.bytes.len() > ReplyLimit::UNRESERVED.bytes());
            }
            context.answer(request, &program, outcome);
        }
        let flight = self.flight.take_if(|it| it.unknown == 0)?;
        let answered = (flight.numbers.start - flight.first) as usize;
        if !flight.numbers.is_empty() || self.next_length.is_some() {
            self.next_length = Some(2 * answered + 2).filter(|&it| it < FLIGHT_REQUESTS);
        }
        for entry in self.entries.iter_mut().take(flight.numbers.count()) {
            entry.reservation = None;
            if let Fate::Settled(_) = entry.fate {
                entry.fate = Fate::NotApplied(Refusal::Unavailable);
            }
        }
        if let Some(&Entry { fate: Fate::NotApplied(refusal), .. }) = self.entries.front()
            && refusal.is_lasting()
        {
            self.refuse(refusal, context);
        }
        Some(flight.first)
    }

    /// Whether its client has waited long enough, and no answer is on its way.
    pub fn is_overdue(&self, context: &Context) -> bool {
        self.entries
            .front()
            .is_some_and(|it| it.arrived_at + context.timeouts.patience <= context.now)
            && !self.awaits_answer()
    }

    /// Whether it is large enough to give up early, when a stuck partition takes the others' room.
    pub fn is_burden(&self) -> bool {
        self.entries.iter().map(|it| it.program.len()).sum::<usize>() >= BURDEN_BYTES
            && !self.awaits_answer()
    }

    fn awaits_answer(&self) -> bool {
        self.entries.iter().any(|it| it.is_answer_due && !it.fate.is_known())
    }

    /// Answers all its requests, and is then as new. Those behind a refusal share it (rule W9).
    pub fn fail(&mut self, context: &mut Context) {
        let mut shared = None;
        while let Some(Entry { request, program, fate, .. }) = self.entries.pop_front() {
            let outcome = match (fate, shared) {
                (_, Some(refusal)) => Err(refusal),
                (Fate::NotApplied(refusal), _) => Err(*shared.insert(refusal)),
                (Fate::Settled(outcome), _) => outcome,
                (Fate::Awaited | Fate::InDoubt | Fate::Fenced | Fate::TooLong(_), _) => {
                    Err(Refusal::Ambiguous)
                }
            };
            context.answer(request, &program, outcome);
        }
        self.entries.shrink_to(KEPT_ENTRIES);
        (self.flight, self.next_length) = (None, None);
    }

    /// Refuses its first request, and those that this covers (rule W9). None may be in flight.
    pub fn refuse(&mut self, refusal: Refusal, context: &mut Context) {
        let mut is_first = true;
        self.entries.retain(|entry| {
            let is_refused = std::mem::take(&mut is_first) || refusal.covers(entry.request);
            if is_refused {
                context.answer(entry.request, &entry.program, Err(refusal));
            }
            !is_refused
        });
    }
}
