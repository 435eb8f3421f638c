//! A connection's side of a [blocking command](crate::blocking).

use std::sync::Arc;
use std::time::{Duration, Instant};

use braidstream_node::{Refusal, Reply, RequestBatch, shard_of};
use mio::net::TcpStream;
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use super::{Failure, Session};
use crate::blocking::{Attempts, Cancellation, Guard, STILL_WAITING, WITHDRAWN, Waiter};
use crate::commands::{Spec, encode};
use crate::port::dispatch::{Dispatch, Sink};
use crate::port::shared::Shared;
use crate::resp::{Args, ArgsBuf};

/// About what a place in one key's queue takes, if nobody else waits there.
const BYTES_PER_KEY: usize = 384;
const NO_LONGER_ALLOWED: &str = "NOPERM the user may no longer run this command";
/// It joins the lines of any further keys at its first attempt, where that holds up no port thread.
const KEYS_CLAIMED_ON_ARRIVAL: usize = 1024;

/// No later request of the connection starts while it has this.
pub(super) struct Wait {
    waiter: Arc<Waiter>,
    /// Of every attempt.
    sequence: u32,
    slot: Option<u16>,
    deadline: Option<Instant>,
    /// Its first attempt has found nothing.
    is_blocked: bool,
    /// Why it was withdrawn. With neither, its client has gone.
    is_backlogged: bool,
    is_closing: bool,
    pub bytes: usize,
}

/// What a reply means for the connection's output. A blocked command keeps no place there, so it
/// counts against no limit on requests, and holds up no subscriber's messages.
pub(crate) enum Progress {
    /// It fills its request's place as usual.
    Answered,
    /// The place is to be filled with nothing.
    Blocked,
    StillBlocked,
    /// It needs a new place.
    Unblocked,
}

impl Session {
    pub(super) fn start_wait(
        &mut self,
        spec: &'static Spec,
        args: Args,
        timeout: Duration,
        sink: &mut Sink,
    ) -> Result<(), Failure> {
        let (number, keys) = (Waiter::next_number(), spec.info.keys(args)?);
        let route =
            encode::attempt((number, self.database), spec, args, &mut sink.dispatch.program)?;
        if self.user.is_some() {
            self.stamp(&mut sink.dispatch.program, &sink.dispatch.shared);
        }
        self.note_pipelined(sink.output.next_sequence(), route, Some(spec));
        // Only the active sees a write as it is evaluated, so this is never a stale read.
        let request = self.chained(sink.request(route, (self.protocol, self.database), false));
        let Dispatch { shared, program, .. } = &*sink.dispatch;
        let gateway = shared.gateway.clone();
        let is_gateway = shared.is_gateway();
        let submit = move |program: &[u8], due_at, _| {
            // A gateway that was paused past the timeout has yet to ask its nodes, which may be well.
            let arrival = if is_gateway { std::time::Instant::now() } else { due_at };
            let mut batch = RequestBatch::default();
            (batch.arrived_at, batch.repeats_tickets) = (gateway.millis(arrival), true);
            batch.push(request, program);
            gateway.submit(shard_of(request.partition, gateway.shards()), batch);
        };
        let deadline = sink.dispatch.arrival().checked_add(timeout).filter(|_| !timeout.is_zero());
        let attempts = Attempts::new(program.clone(), deadline, Box::new(submit));
        let guard = self.guard(spec, args);
        let bytes =
            (2 + usize::from(self.user.is_some())) * program.len() + keys.len() * BYTES_PER_KEY;
        let keys = keys.take(KEYS_CLAIMED_ON_ARRIVAL);
        // A gateway's waiters stand in the nodes' lines. Nothing would ever serve a line of its own.
        let blocking = spec.blocking.filter(|_| !is_gateway);
        let needs = blocking.map(|it| it.claims(keys, args.skip(1))).unwrap_or_default();
        let lines = shared.lines(request.partition);
        self.wait = Some(Box::new(Wait {
            waiter: Waiter::arrive(number, lines, needs, attempts, Some(guard)),
            sequence: request.ticket.sequence,
            slot: route.slot,
            deadline,
            is_blocked: false,
            is_backlogged: false,
            is_closing: false,
            bytes,
        }));
        self.send(request, sink.dispatch);
        Ok(())
    }

    /// The port may be thousands of events behind, so each attempt asks the socket itself.
    fn guard(&self, spec: &'static Spec, args: Args) -> Guard {
        let (socket, is_allowed) = (self.socket(), self.rights_check(spec, args));
        Box::new(move || match &is_allowed {
            _ if socket.upgrade().is_none_or(|it| has_hung_up(&it)) => {
                Some(Cancellation::Withdrawn)
            }
            Some(is_allowed) if !is_allowed() => Some(Cancellation::WithError(NO_LONGER_ALLOWED)),
            _ => None,
        })
    }

    fn rights_check(&self, spec: &'static Spec, args: Args) -> Option<impl Fn() -> bool + use<>> {
        let (account, checked) = (self.account()?.clone(), self.grant()?);
        let (words, database) = (ArgsBuf::from_iter(args.iter()), self.database);
        Some(move || {
            !checked.is_outdated()
                || account.may(|it| it.check(&spec.info, words.args(), database).is_ok())
        })
    }

    /// What its client gets of the node's answer. `None` if the connection is closing, and its blocking
    /// command has taken nothing.
    #[inline]
    pub fn unless_withdrawn(
        &self,
        sequence: u32,
        outcome: Result<Reply, Refusal>,
    ) -> Option<Result<Reply, Refusal>> {
        let Some(wait) = self.wait.as_ref().filter(|it| it.sequence == sequence) else {
            return Some(outcome);
        };
        match outcome {
            Ok(reply) if *reply.bytes == *WITHDRAWN => {
                wait.is_backlogged.then_some(Err(Refusal::Backlogged))
            }
            Err(refusal) if wait.is_closing && refusal.invites_resend() => None,
            outcome => Some(outcome),
        }
    }

    #[inline]
    pub fn note_reply(&mut self, sequence: u32, reply: &[u8], dispatch: &mut Dispatch) -> Progress {
        match self.wait.take_if(|wait| wait.sequence == sequence) {
            None => Progress::Answered,
            Some(wait) => match reply {
                [STILL_WAITING, program @ ..] => self.keep_waiting(wait, program, dispatch),
                _ => self.end_wait(&wait, reply, dispatch),
            },
        }
    }

    fn keep_waiting(
        &mut self,
        wait: Box<Wait>,
        program: &[u8],
        dispatch: &mut Dispatch,
    ) -> Progress {
        let mut program = program.to_vec();
        if self.user.is_some() && !program.is_empty() {
            self.stamp(&mut program, &dispatch.shared);
        }
        let Wait { waiter, deadline, is_blocked, .. } = &mut **self.wait.insert(wait);
        waiter.keep_waiting(&program);
        if std::mem::replace(is_blocked, true) {
            return Progress::StillBlocked;
        }
        dispatch.timeouts.extend(deadline.map(|at| ((at, waiter.number), waiter.clone())));
        dispatch.counters.blocked += 1;
        self.show();
        Progress::Blocked
    }

    fn end_wait(&self, wait: &Wait, reply: &[u8], dispatch: &mut Dispatch) -> Progress {
        wait.waiter.end(matches!(reply, [] | [b'-', ..]));
        if !wait.is_blocked {
            return Progress::Answered;
        }
        if let Some(at) = wait.deadline {
            dispatch.timeouts.remove(&(at, wait.waiter.number));
        }
        dispatch.counters.blocked -= 1;
        self.show();
        Progress::Unblocked
    }

    pub fn has_wait(&self) -> bool {
        self.wait.is_some()
    }

    /// The node still answers, with the element if that was taken just before.
    pub fn cancel_wait(&mut self) {
        if let Some(wait) = self.wait.as_mut().filter(|it| !it.is_closing) {
            wait.is_closing = true;
            wait.waiter.cancel(Cancellation::Withdrawn);
        }
    }

    /// A table wakes its waiters when its slots leave, but not while it waits for a disk that hangs.
    pub fn wake_if_moved(&self, shared: &Shared) {
        if let Some(wait) = self.wait.as_ref().filter(|wait| wait.is_blocked)
            && wait.slot.is_some_and(|slot| shared.view().myself_if_serving(slot).is_none())
        {
            wait.waiter.try_again();
        }
    }

    pub fn is_blocked(&self) -> bool {
        self.wait.as_ref().is_some_and(|wait| wait.is_blocked)
    }

    /// A client's close arrives behind all that it has sent. So while input is left unread, the client
    /// may have gone, and must not wait for an element.
    pub fn note_unread_input(&mut self) {
        if let Some(wait) = self.wait.as_mut().filter(|it| it.is_blocked && !it.is_closing) {
            wait.is_backlogged = true;
            wait.waiter.cancel(Cancellation::Withdrawn);
        }
    }

    pub(super) fn blocked_waiter(&self) -> Option<Arc<Waiter>> {
        self.wait.as_ref().filter(|wait| wait.is_blocked).map(|wait| wait.waiter.clone())
    }
}

pub(super) fn has_hung_up(socket: &TcpStream) -> bool {
    let mut polled = [PollFd::new(socket, PollFlags::RDHUP)];
    poll(&mut polled, Some(&Timespec::default())).is_ok_and(|ready| ready > 0)
}
