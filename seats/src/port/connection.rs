//! One client's socket: when to read it, what to write to it, and how to close it.

use std::net::Shutdown;
use std::sync::Arc;
use std::time::{Duration, Instant};

use crate::pubsub::messages;
use crate::resp::{MAX_REQUEST_BYTES, RequestParser};
use braidstream_net::{Holdback, LastSend, Stream};
use braidstream_node::panics::{Panicked, contain};
use braidstream_node::{Answer, Refusal, Reply, Request, Ticket};
use braidstream_replication::prefetch::{prefetch, prefetch_at};
use mio::Registry;
use mio::event::Event;
use smallvec::SmallVec;

use crate::gateway::relay;
use crate::port::acceptor::Admission;
use crate::port::arrivals::Arrivals;
use crate::port::dispatch::{Dispatch, Sink, index_of};
use crate::port::limits::*;
use crate::port::long_requests::{LongRequests, QueuePosition};
use crate::port::order::Parting;
use crate::port::output::Output;
use crate::port::parting::{Regular, UnreadReplies};
use crate::port::publications::Publications;
use crate::port::refusal::{self, Dismissal};
use crate::port::session::{Buffers, Flow, Progress, Session};
use crate::port::shared::Shared;
use crate::port::socket::Socket;
use crate::port::stopwatch::Stopwatch;

/// Each reply moves the estimate of a reply's size this fraction of the way to its own.
const ESTIMATE_STEP: usize = 16;
/// A longer reply is sent from the buffer that it came in, by a write of its own.
const MAX_COPIED_REPLY_BYTES: usize = 128 << 10;
/// On a ration, the input's buffer grows by this fraction.
const RATIONED_GROWTH: usize = 8;
/// Reading the clock costs a fifth of what a plain request does.
const REQUESTS_PER_CLOCK_READ: usize = 8;
/// A longer request can use up a turn by itself, as when a user's rules are matched against it.
const PLAIN_REQUEST_BYTES: usize = 1024;
/// A hold's length.
const SHORT_REQUEST_BYTES: usize = 192;
/// For a blocked client that has ended its input.
const CLOSING: &[u8] = b"-TRYAGAIN the connection is closing; nothing was applied\r\n";

/// redis-py takes this code for a lost connection.
const STOPPING: &[u8] = b"-LOADING the gateway is stopping; nothing more was applied\r\n";

/// For the rest of a pipeline that a stop has given up on. No library resends at this code.
const CUT_SHORT: &[u8] = b"-UNAVAILABLE the server is stopping; this was not applied\r\n";

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Serving,
    /// No more requests start. The replies that are owed still go out, and input is discarded.
    Closing,
    /// The last reply went out at this time. See [`LINGER`].
    Lingering(Instant),
}

pub(crate) struct Connection {
    /// `None` once closed. The rest stays until the node has answered, to receive the answers.
    socket: Option<Socket>,
    phase: Phase,
    /// When it learned that its port is stopping.
    stopping_since: Option<Instant>,
    /// It needs no error ahead of its next request, or has had one.
    has_notice: bool,
    /// The rest of its pipeline gets [`CUT_SHORT`].
    is_cut_short: bool,
    input: Vec<u8>,
    /// How much of `input` has been acted on.
    consumed: usize,
    /// The length of the next request, if that has been put off until its rules are confirmed.
    postponed_bytes: usize,
    /// The rest of `input` holds no whole request.
    needs_input: bool,
    /// Where the long request that it is reading stands in line, once it has had to wait for room.
    long_place: Option<QueuePosition>,
    parser: RequestParser,
    pub session: Session,
    output: Output,
    reply_estimate: usize,
    /// What [`Output::shortages`] was at the last check of a stall.
    shortages: Option<u64>,
    /// How many requests it may have at the node.
    window: usize,
    /// How many bytes it may have outstanding, while the port is short of memory.
    ration: Option<usize>,
    arrivals: Arrivals,
    last_send: LastSend,
    stopwatch: Stopwatch,
    publications: Publications,
    unread: UnreadReplies,
    regular: Regular,
}

impl Connection {
    pub fn new(stream: Stream, admission: Admission, session: Session) -> Self {
        Self {
            socket: Some(Socket::new(stream, admission)),
            phase: Phase::Serving,
            stopping_since: None,
            has_notice: false,
            is_cut_short: false,
            input: Vec::new(),
            consumed: 0,
            postponed_bytes: 0,
            needs_input: true,
            long_place: None,
            parser: RequestParser::default(),
            session,
            output: Output::default(),
            reply_estimate: FIRST_REPLY_ESTIMATE,
            shortages: None,
            window: CONNECTION_REQUESTS,
            ration: None,
            arrivals: Arrivals::default(),
            last_send: LastSend::default(),
            stopwatch: Stopwatch::default(),
            publications: Publications::default(),
            unread: UnreadReplies::default(),
            regular: Regular::default(),
        }
    }

    /// Does some work for this connection, and closes it if that panics. A broken connection tells
    /// the client the truth: its unanswered requests may or may not apply.
    #[inline]
    pub fn guarded(
        &mut self,
        dispatch: &mut Dispatch,
        work: impl FnOnce(&mut Self, &mut Dispatch),
    ) -> Result<(), Panicked> {
        contain(|| work(self, dispatch)).inspect_err(|Panicked| {
            // Half a program would be taken for the start of another client's.
            dispatch.program.clear();
            self.evict("serving it caused a panic", dispatch);
        })
    }

    /// Starts to load what a short request and its reply reach through its pointers.
    #[inline]
    pub fn prefetch_buffers(&self) {
        self.socket.iter().for_each(|it| prefetch(Arc::as_ptr(it.stream.socket())));
        prefetch_at(self.input.as_ptr().cast::<[u8; SHORT_REQUEST_BYTES]>());
        self.parser.prefetch();
        self.session.prefetch();
        self.output.prefetch_for(self.output.next_sequence());
        self.arrivals.prefetch();
        self.stopwatch.prefetch();
    }

    pub fn handle_event(&mut self, event: &Event) {
        let Some(socket) = &mut self.socket else { return };
        socket.hung_up |= event.is_read_closed() || event.is_error();
        socket.readable |= (event.is_readable() || socket.hung_up) && !socket.ended;
        if event.is_writable() || event.is_error() {
            socket.full_since = None;
        }
        self.end_wait_if_gone();
    }

    /// A client that has gone must take nothing more, by its blocking command or by those behind it.
    #[inline]
    fn end_wait_if_gone(&mut self) {
        let has_gone = |socket: &Socket| socket.hung_up || socket.ended;
        if self.session.has_wait() && self.socket.as_ref().is_some_and(has_gone) {
            self.stop_serving();
        }
    }

    /// Libraries cannot carry a transaction over to a new connection, so a stop lets it end. A gateway
    /// also waits until its client awaits a reply: a close at any other moment can cross a request,
    /// and job workers exit at that. A node's clients have been redirected by now.
    #[inline]
    fn follow_stop(&mut self, dispatch: &Dispatch) {
        let Some(since) = self.stopping_since else { return };
        let has_input = self.consumed < self.input.len() || self.is_readable();
        let has_reply_due = !self.is_idle() || !self.output.sendable().is_empty();
        let is_waiting = self.session.has_wait() || (has_reply_due && !has_input);
        let is_good_moment =
            !self.session.has_transaction() && (is_waiting || !dispatch.shared.is_gateway());
        let now = dispatch.now;
        let is_in_pipeline = self.may_be_in_pipeline(has_input, has_reply_due, now);
        if !is_good_moment && now - since < PARTING_TIME
            || is_in_pipeline && now - since < PIPELINE_TIME
        {
            return;
        }
        // If any reply were missing, redis-py would repeat the requests that have applied.
        let Session { order, usage, .. } = &self.session;
        let may_be_cut = match self.session.has_wait() {
            true => order.is_behind_others() || order.may_continue_pipeline(usage.last_request),
            false => order.may_continue_pipeline(now),
        };
        if (is_in_pipeline || may_be_cut)
            && self.session.is_redis_py()
            && !self.session.has_transaction()
            && !self.session.is_subscriber()
        {
            self.is_cut_short = true;
        } else if !self.session.has_wait() {
            self.stop_serving();
        }
        // It may have taken an element just now, so only its answer says whether a close is harmless.
        self.session.cancel_wait();
    }

    /// A stop lets a pipeline end, since redis-py sends all of it again if any reply is missing.
    fn may_be_in_pipeline(&self, has_input: bool, has_reply_due: bool, now: Instant) -> bool {
        // A client that awaits no reply loses nothing by a longer wait.
        let is_recent = now - self.session.usage.last_request < PIPELINE_GAP
            || !has_reply_due && self.session.order.may_continue_pipeline(now);
        !self.session.is_blocked()
            && match self.session.order.has_pipelined() || self.session.is_redis_py() {
                true => has_input || is_recent,
                false => has_input && !self.is_idle(),
            }
    }

    /// While a stop waits to see whether a pipeline has ended, it keeps back the last replies.
    /// With those, the client would begin its next pipeline.
    #[inline]
    fn keeps_last_replies(&self) -> bool {
        self.stopping_since.is_some()
            && self.phase == Phase::Serving
            && !self.is_cut_short
            && self.is_idle()
            && self.consumed == self.input.len()
            && !self.session.has_transaction()
            && self.session.gateway_login.is_none()
            && self.socket.as_ref().is_some_and(|it| !it.ended)
    }

    /// It starts nothing more, and closes behind the replies that it owes (rule W10).
    fn stop_serving(&mut self) {
        self.session.cancel_wait();
        if self.phase == Phase::Serving {
            self.phase = Phase::Closing;
        }
    }

    /// Learns what it can from the node's answer, and returns the reply for [`Self::handle_reply`].
    #[inline]
    pub fn take_outcome(
        &mut self,
        request: Request,
        outcome: Result<Reply, Refusal>,
        dispatch: &Dispatch,
    ) -> Reply {
        let shared = &*dispatch.shared;
        self.arrivals.note_answer(outcome.as_ref().err().copied(), dispatch.now);
        self.adapt_window(matches!(outcome, Err(Refusal::Overloaded)));
        let Some(outcome) = self.session.unless_withdrawn(request.ticket.sequence, outcome) else {
            if self.is_cut_short {
                return CUT_SHORT.to_vec().into();
            }
            self.stop_serving();
            self.has_notice = true;
            // Job workers take an error for the end, and a closed connection for a reason to reconnect.
            return if self.stopping_since.is_some() {
                Reply::default()
            } else {
                CLOSING.to_vec().into()
            };
        };
        // Of the requests with no key, `PUBLISH` must not be repeated either. Those that are gathered
        // are the port's own questions.
        let is_question = || self.session.is_gathering(request.ticket.sequence);
        if request.may_write || request.is_keyless && !is_question() {
            self.unread.note_write();
        }
        match outcome {
            Ok(_)
                if !request.is_keyless && !request.allows_stale && self.session.names_library() =>
            {
                self.regular.note_served(self.session.usage.last_request, &shared.regulars);
            }
            Err(Refusal::Moved(_)) => self.regular.leave(),
            _ => {}
        }
        self.reply_for(request, outcome, shared)
    }

    #[inline]
    fn reply_for(
        &mut self,
        request: Request,
        outcome: Result<Reply, Refusal>,
        shared: &Shared,
    ) -> Reply {
        // A confirmation of the rules is the port's own request, and many logins have input behind them.
        let is_confirmation = self.postponed_bytes > 0 && outcome.is_ok();
        let has_input = !is_confirmation && self.consumed + self.postponed_bytes < self.input.len();
        if has_input {
            self.session.order.note_pipelined(self.session.usage.last_request);
        }
        self.session.order.note_answer(request, outcome.as_ref().err().copied());
        outcome.unwrap_or_else(|refusal| {
            // A library fetches the map after `CLUSTERDOWN` at best, and never after `UNAVAILABLE`.
            let hides_fence = refusal == Refusal::Fenced && self.session.order.has_pipelined();
            let is_unwelcome = hides_fence || refusal::is_for_cut(refusal, shared);
            let dismissal =
                self.session.dismissal(request.ticket.sequence).filter(|_| is_unwelcome);
            if dismissal == Some(Dismissal::Close) {
                self.session.order.send_away();
            }
            refusal::encode(refusal, request, dismissal, shared).into()
        })
    }

    /// Requests that only wait to be refused would take the places of other connections' requests.
    /// So each one whose turn did not come narrows the window, and any other widens it.
    fn adapt_window(&mut self, was_crowded_out: bool) {
        let window = match was_crowded_out {
            true => self.window.min(self.output.awaited_requests()).saturating_sub(1),
            false => self.window + 1,
        };
        self.window = window.clamp(MIN_WINDOW, CONNECTION_REQUESTS);
    }

    pub fn handle_reply(&mut self, ticket: Ticket, reply: Reply, dispatch: &mut Dispatch) {
        let taken =
            self.guarded(dispatch, |this, dispatch| this.take_reply(ticket, reply, dispatch));
        // A closed connection is freed only once all its requests are answered.
        if taken.is_err()
            && let Some(request_bytes) = self.output.fill(ticket.sequence, &[])
        {
            dispatch.mark_answered(request_bytes);
        }
    }

    fn take_reply(&mut self, ticket: Ticket, mut reply: Reply, dispatch: &mut Dispatch) {
        let (connection, mut sequence) = (index_of(ticket), ticket.sequence);
        match self.session.note_reply(sequence, &reply.bytes, dispatch) {
            Progress::Answered => {}
            Progress::Blocked => {
                reply.bytes.clear();
                return self.pass_on(connection, sequence, reply, dispatch);
            }
            Progress::StillBlocked => return,
            Progress::Unblocked => {
                self.arrivals.note_unblocked(dispatch.now);
                sequence =
                    Sink { dispatch, output: &mut self.output, connection }.reserve(0).sequence;
                self.session.renumber_pipelined(ticket.sequence, sequence);
            }
        }
        if let Some(reply) = self.session.hold_pipelined(sequence, reply) {
            self.pass_on(connection, sequence, reply, dispatch);
        }
    }

    fn pass_on(&mut self, connection: usize, sequence: u32, reply: Reply, dispatch: &mut Dispatch) {
        let Reply { bytes: mut reply, reservation } = reply;
        let is_open = self.socket.is_some();
        let (is_part, length) = (self.session.is_gathering(sequence), reply.len());
        if let Some((messages, rest)) = messages::detach(&reply) {
            self.publications.add(sequence, messages);
            reply = rest.into();
        }
        if let Some(safer) = self.session.safer_reply(sequence, &reply) {
            reply = safer.into();
        }
        if let Some(safer) = self.session.order.safer_reply(&reply) {
            reply = safer.into();
        }
        let passed_on = if is_open && !is_part { &reply[..] } else { &[] };
        dispatch.counters.errors.count_reply(passed_on);
        let reservation = reservation.filter(|_| !passed_on.is_empty());
        let filled = match passed_on.len() > MAX_COPIED_REPLY_BYTES {
            true => self.output.fill_whole(sequence, std::mem::take(&mut reply).into_vec()),
            false => self.output.fill(sequence, passed_on),
        };
        let Some(request_bytes) = filled else {
            return tracing::error!("the node answered a request twice");
        };
        dispatch.mark_answered(request_bytes);
        if let Some(reservation) = reservation {
            self.output.keep(sequence, *reservation, length);
        }
        self.publications.send_due(&self.output, &dispatch.shared);
        self.reply_estimate -= self.reply_estimate / ESTIMATE_STEP;
        self.reply_estimate += length / ESTIMATE_STEP;
        if is_open && is_part {
            if self.socket.as_ref().is_some_and(|socket| socket.hung_up || socket.ended) {
                self.session.abandon_sweep();
            }
            if (self.session.is_sweeping() || self.session.is_editing()) && !reply.starts_with(b"-")
            {
                self.arrivals.note_unblocked(dispatch.now);
            }
            let mut sink = Sink { dispatch, output: &mut self.output, connection };
            self.session.gather(sequence, &reply, &mut sink);
            if self.output.is_cut_short {
                self.phase = Phase::Closing;
            }
        }
    }

    pub fn collect_mail(&mut self, dispatch: &mut Dispatch) {
        // A client goes on using its cache until it sees the connection end.
        if !matches!(self.phase, Phase::Lingering(_)) {
            self.session.collect_invalidations(&mut self.output);
        }
        if self.phase != Phase::Serving {
            self.session.unsubscribe_all();
        } else if self.session.is_subscriber() && self.is_output_full() {
            self.evict("it does not read its messages", dispatch);
        } else if !self.session.collect_mail(&mut self.output) {
            self.evict("some of its messages were lost", dispatch);
        }
    }

    pub fn is_throttled(&self) -> bool {
        self.publications.is_throttled()
    }

    /// The time limit of the requests that it has sent meanwhile starts now.
    pub fn end_throttle(&mut self, now: Instant) {
        self.publications.note_caught_up();
        self.arrivals.note_unblocked(now);
    }

    /// Whether a turn would get anything done.
    pub fn wants_turn(&self) -> bool {
        let Some(socket) = &self.socket else { return false };
        match self.phase {
            Phase::Serving => (socket.readable || !self.needs_input) && self.may_start_request(),
            Phase::Closing | Phase::Lingering(_) => socket.readable,
        }
    }

    /// Whether more requests have come than it has started, after a turn that began at this
    /// [`Self::position`]. The rest of a lone request is no backlog, however many reads it takes.
    /// Nor are a few that only wait for the answer to their `WATCH`.
    pub fn has_backlog(&self, turn_position: u64) -> bool {
        let is_in_lone_request = || self.is_idle() && self.position() == turn_position;
        let is_little = || self.input.len() - self.consumed <= PLAIN_REQUEST_BYTES;
        match self.needs_input {
            true => self.is_readable() && !is_in_lone_request(),
            false => self.is_readable() || !(self.session.is_waiting() && is_little()),
        }
    }

    /// Whether its next request has waited for so long that a busy node refuses it.
    pub fn is_overdue(&self, now: Instant) -> bool {
        self.arrivals.is_overdue(self.position() + 1, now)
    }

    /// How much of all its input has been acted on.
    pub fn position(&self) -> u64 {
        self.arrivals.read_bytes() - (self.input.len() - self.consumed) as u64
    }

    /// Whether its thread lets it have one more request open.
    pub fn has_share(&self, dispatch: &Dispatch) -> bool {
        dispatch.has_room()
            || dispatch.has_reserve(self.output.open_requests(), self.output.awaited_bytes())
            || (self.output.open_requests() == 0
                && self.input.len() - self.consumed < LONG_REQUEST_BYTES
                && dispatch.has_room_for_short_request())
    }

    /// Whether it is in the middle of a long request, and has no memory to go on with it.
    pub fn awaits_long_turn(&self, dispatch: &Dispatch) -> bool {
        self.phase == Phase::Serving
            && self.needs_input
            && self.input.len() - self.consumed >= LONG_REQUEST_BYTES
            && !dispatch.shared.budget.has_plenty()
    }

    pub fn join_long_requests(&mut self, index: usize, line: &mut LongRequests) {
        let missing_bytes = self.parser.missing_bytes(&self.input[self.consumed..]);
        line.add(*self.long_place.get_or_insert(line.new_place(index, missing_bytes)));
    }

    pub fn output(&self) -> &Output {
        &self.output
    }

    /// Reads at most once, and starts requests up to [`TURN_REQUESTS`] or [`TURN_TIME`].
    pub fn take_turn(
        &mut self,
        index: usize,
        started: Instant,
        scratch: &mut [u8],
        dispatch: &mut Dispatch,
    ) {
        self.arrivals.note_turn(dispatch.now);
        if self.is_readable() && (self.needs_input || self.phase != Phase::Serving) {
            self.read(scratch, dispatch);
        }
        // More has come, so the replies that a stop has kept back were not the last.
        if self.stopping_since.is_some() && self.is_idle() && !self.needs_input {
            self.review_order();
            self.send(dispatch);
        }
        for count in 1..=TURN_REQUESTS {
            if self.phase != Phase::Serving || self.needs_input || !self.may_start_request() {
                break;
            }
            let unread = self.input.len() - self.consumed;
            self.start_request(index, dispatch);
            self.follow_stop(dispatch);
            let reads_clock = count % REQUESTS_PER_CLOCK_READ == 0
                || unread > self.input.len() - self.consumed + PLAIN_REQUEST_BYTES;
            let may_go_on = match dispatch.is_shedding {
                true => self.is_overdue(dispatch.now),
                false => self.has_share(dispatch),
            };
            if !may_go_on || (reads_clock && started.elapsed() > TURN_TIME) {
                break;
            }
        }
        self.end_wait_if_gone();
        self.stopwatch.start(std::mem::take(&mut self.session.untimed), &self.output, dispatch.now);
    }

    fn is_readable(&self) -> bool {
        self.socket.as_ref().is_some_and(|socket| socket.readable)
    }

    fn read(&mut self, scratch: &mut [u8], dispatch: &mut Dispatch) {
        let Some(socket) = &mut self.socket else { return };
        let Ok(count) = socket.read(scratch) else { return self.close() };
        dispatch.counters.bytes_read += count as u64;
        self.session.usage.buffers.bytes_read += count as u64;
        if self.phase != Phase::Serving && count > 0 {
            self.unread.note_late_input(dispatch.now);
        } else if count > 0 {
            self.arrivals.note_read(count, self.needs_input, !socket.readable, dispatch.now);
            // Moving what is left costs no more than reading what has gone.
            if self.consumed >= self.input.len() / 2 {
                self.input.drain(..std::mem::take(&mut self.consumed));
            }
            // Doubling would be charged as twice the request.
            let length = self.input.len() + count;
            if self.ration.is_some() && length > self.input.capacity() {
                self.input.reserve_exact(count + length / RATIONED_GROWTH);
            } else if length > self.input.capacity().max(MAX_REQUEST_BYTES / 2) {
                let longest = self.consumed + MAX_REQUEST_BYTES + READ_BYTES;
                self.input.reserve_exact(longest.saturating_sub(self.input.len()));
            }
            self.input.extend_from_slice(&scratch[..count]);
            self.needs_input = false;
        }
    }

    /// Takes in what its turn has left in the socket, to know [when that arrived](Arrivals).
    pub fn read_ahead(&mut self, scratch: &mut [u8], dispatch: &mut Dispatch) {
        while self.is_readable()
            && self.phase == Phase::Serving
            && self.input.len() - self.consumed < PIPELINE_BYTES
        {
            if !self.session.is_authenticated() || !dispatch.shared.budget.has_plenty() {
                let unread = self.socket.as_ref().map_or(0, Socket::unread_bytes);
                return self.arrivals.note_left_unread(unread, dispatch.now);
            }
            self.read(scratch, dispatch);
        }
        if self.needs_input && !self.is_readable() {
            self.arrivals.note_caught_up();
        }
    }

    /// Whether its replies should wait for more, which are on their way, to leave in one write.
    pub fn hold_back(&mut self, holdback: &mut Holdback) -> bool {
        (1..HELD_BYTES).contains(&self.output.sendable().len())
            && !self.is_idle()
            && !holdback.admit(&mut self.last_send)
    }

    /// Writes what it can, and moves on towards closing if the time has come.
    pub fn settle(&mut self, index: usize, is_stopping: bool, dispatch: &mut Dispatch) {
        if is_stopping {
            self.stopping_since.get_or_insert(dispatch.now);
            self.follow_stop(dispatch);
        }
        self.end_wait_if_gone();
        let is_input_full = self.input.len() - self.consumed >= PIPELINE_BYTES;
        if self.is_readable() && (is_input_full || !dispatch.shared.budget.has_plenty()) {
            self.session.note_unread_input();
        }
        if self.consumed == self.input.len() && !self.is_readable() {
            self.session.note_input_drained();
        }
        let wants_turn = self.wants_turn();
        self.arrivals.note_ready(wants_turn, dispatch.now);
        let can_start_more = wants_turn && self.has_share(dispatch);
        for (sequence, reply) in self.session.release_pipelined(can_start_more) {
            self.pass_on(index, sequence, reply, dispatch);
        }
        self.stopwatch.stop(&self.output, &mut dispatch.counters.request_times, dispatch.now);
        self.review_order();
        if is_stopping && self.is_idle() {
            self.give_notice(&dispatch.shared);
        }
        if !self.keeps_last_replies() {
            self.send(dispatch);
        }
        let is_idle = self.is_idle();
        let Some(socket) = &mut self.socket else { return };
        if self.phase == Phase::Serving && self.needs_input && socket.ended {
            self.phase = Phase::Closing;
        }
        let is_flushed = is_idle && socket.full_since.is_none();
        if self.phase == Phase::Closing && is_flushed {
            self.phase = Phase::Lingering(dispatch.now);
            let _ = socket.stream.socket().shutdown(Shutdown::Write);
        }
        if socket.ended && matches!(self.phase, Phase::Lingering(_)) {
            self.close();
        }
    }

    /// Tells a library to reconnect before its next request. redis-py does if it finds unread bytes.
    fn give_notice(&mut self, shared: &Shared) {
        if self.phase == Phase::Closing {
            // A library looks for a close before each request, and must find it behind this reply.
            self.socket.iter().for_each(Socket::cork);
        }
        let notice = match self.phase {
            // If its pipeline has only paused, this is the reply to its next request. So all the later
            // ones are one ahead too, and it reconnects once it has read as many as it expects.
            Phase::Serving if self.is_cut_short => CUT_SHORT,
            // A balancer may pass the close on late.
            Phase::Closing
                if shared.is_gateway()
                    && self.session.is_redis_py()
                    && !self.session.is_subscriber() =>
            {
                STOPPING
            }
            _ => return,
        };
        if !std::mem::replace(&mut self.has_notice, true) {
            self.output.push(notice);
        }
    }

    /// Gives its socket to the relay, if it has asked to be a gateway's link and is owed no reply.
    #[inline]
    pub fn hand_over_if_gateway(&mut self, registry: &Registry, shared: &Shared) {
        if self.session.gateway_login.is_some()
            && self.is_idle()
            && let Some(mut socket) = self.socket.take_if(|it| it.full_since.is_none())
        {
            if let Ok(()) = registry.deregister(&mut socket.stream)
                && let Some((relay, login)) = shared.relay().zip(self.session.gateway_login.take())
            {
                // As a guest it would be the oldest, and the first to be closed for a newcomer.
                socket.admission.place.become_client();
                relay.send(relay::Message::Link(socket.stream, socket.admission, login));
            }
            self.close();
        }
    }

    /// Call it before replies are sent: no input so far can then be the client's answer to them.
    #[inline]
    fn review_order(&mut self) {
        self.session.order.note_arrived(self.arrivals.read_bytes());
        if self.is_idle() && self.consumed == self.input.len() && !self.is_readable() {
            let has_old_replies = self.socket.as_ref().is_some_and(|it| it.full_since.is_some());
            match self.session.order.note_idle() {
                Some(Parting::Silent) if !has_old_replies => self.close(),
                Some(_) if self.phase == Phase::Serving => self.phase = Phase::Closing,
                _ => {}
            }
        }
    }

    /// Returns how much the socket took.
    fn send(&mut self, dispatch: &mut Dispatch) -> usize {
        let Some(socket) = &mut self.socket else { return 0 };
        self.session.invalidate_passed_replies(&mut self.output);
        let Ok(count) = socket.send(&mut self.output, dispatch.now) else {
            self.close();
            return 0;
        };
        if count > 0 {
            self.session.order.note_reply_sent(self.arrivals.read_bytes());
        }
        dispatch.counters.bytes_written += count as u64;
        self.session.usage.buffers.bytes_written += count as u64;
        self.arrivals.note_moved(count, dispatch.now);
        self.unread.note_sent(
            socket.full_since.is_none() && self.output.open_requests() == 0,
            dispatch.now,
        );
        count
    }

    /// Whether memory for large replies waits behind its full socket.
    pub fn is_stalled_on_large_reply(&self) -> bool {
        self.output.has_reservations()
            && self.socket.as_ref().is_some_and(|it| it.full_since.is_some())
    }

    /// Closes it, if it has stopped reading large replies whose memory another client waits for.
    pub fn check_stall(&mut self, dispatch: &mut Dispatch) {
        let shortages = self.output.shortages();
        let before = std::mem::replace(&mut self.shortages, shortages);
        // An event comes only when a third of the socket is free. A write finds any progress.
        let Some(since) = self.socket.as_mut().and_then(|it| it.full_since.take()) else { return };
        if self.send(dispatch) > 0 {
            return;
        }
        let Some(socket) = &mut self.socket else { return };
        socket.full_since = socket.full_since.map(|_| since);
        let is_wanted = before.is_some_and(|before| shortages > Some(before));
        if is_wanted && dispatch.now - since >= SHORTAGE_STALL_TIMEOUT {
            self.evict("it does not read its replies, and others wait for their memory", dispatch);
        }
    }

    /// Applies the timeouts, and frees memory that a large request or reply left behind.
    pub fn sweep(&mut self, linger: Duration, dispatch: &mut Dispatch) {
        self.show();
        self.regular.leave_if_quiet(dispatch.now);
        if self.phase == Phase::Serving {
            self.session.leave_moved_channels(&dispatch.shared, &mut self.output);
            self.session.wake_if_moved(&dispatch.shared);
        }
        let Some(socket) = &mut self.socket else { return };
        // A blocked client whose machine has vanished would still take an element.
        if socket.probe_often(self.session.is_blocked()).is_err() {
            return self.close();
        }
        let Some(socket) = &self.socket else { return };
        let is_stalled = socket.full_since.is_some_and(|at| dispatch.now - at > STALL_TIMEOUT);
        let is_unused = self.is_idle()
            && !self.session.is_subscriber()
            && dispatch.now - self.session.usage.last_request > IDLE_WHEN_FULL;
        let is_quiet = dispatch.now - self.session.usage.last_request > SWEEP_INTERVAL;
        match self.phase {
            Phase::Lingering(since)
                if dispatch.now - since >= linger && !self.unread.may_remain(dispatch.now) =>
            {
                self.close()
            }
            _ if self.session.has_lost_access() => self.close(),
            _ if is_stalled
                && (self.phase == Phase::Closing
                    || self.is_output_full()
                    || self.output.has_reservations()) =>
            {
                self.evict("it does not read its replies", dispatch);
            }
            _ if is_unused && socket.admission.place.is_wanted() => {
                self.evict("it is idle, and other clients are being refused", dispatch);
            }
            // Spare room counts against the budget, and would have other clients refused.
            _ if is_quiet || !dispatch.shared.budget.has_plenty() => self.shrink(0),
            _ => self.shrink(KEPT_BUFFER_BYTES),
        }
    }

    pub fn evict(&mut self, reason: &str, dispatch: &mut Dispatch) {
        tracing::warn!(client = %self.session.address, reason, "closing a client's connection");
        dispatch.counters.connections_evicted += 1;
        self.close();
    }

    pub fn is_idle(&self) -> bool {
        self.output.open_requests() == 0 && !self.session.has_wait()
    }

    pub fn is_closed(&self) -> bool {
        self.socket.is_none()
    }

    /// Closed, with no reply to come.
    pub fn is_finished(&self) -> bool {
        self.socket.is_none() && self.is_idle()
    }

    /// A connection on a ration also keeps no spare room.
    pub fn set_ration(&mut self, ration: Option<usize>) {
        self.ration = ration;
        if ration.is_some() {
            self.shrink(0);
        }
    }

    /// What it holds of the port's budget. Large replies have a budget of their own.
    pub fn held_bytes(&self) -> usize {
        let held = self.allocated_bytes().saturating_sub(self.output.reserved_bytes());
        if self.socket.is_some() { held } else { 0 }
    }

    /// Its open requests, and the replies that they are likely to bring.
    pub fn expected_bytes(&self) -> usize {
        let reply_bytes = self.reply_estimate.min(UNRESERVED_REPLY_BYTES);
        self.output.awaited_bytes() + self.output.open_requests() * reply_bytes
    }

    fn allocated_bytes(&self) -> usize {
        self.input.capacity() + self.output.allocated_bytes() + self.session.allocated_bytes()
    }

    fn show(&mut self) {
        self.session.usage.buffers = Buffers {
            input_bytes: self.input.len() - self.consumed,
            free_input_bytes: self.input.capacity() - self.input.len(),
            open_requests: self.output.open_requests(),
            unsent_bytes: self.output.unsent_bytes(),
            allocated_bytes: self.allocated_bytes(),
            ..self.session.usage.buffers
        };
        self.session.show();
    }

    fn may_start_request(&self) -> bool {
        let open = self.output.open_requests();
        open < CONNECTION_REQUESTS
            && self.output.awaited_requests() < self.window
            && open * self.reply_estimate + self.output.awaited_bytes() < CONNECTION_FLIGHT_BYTES
            && !self.is_output_full()
            && !self.session.is_waiting()
            && !self.is_throttled()
    }

    fn is_output_full(&self) -> bool {
        let trusted = self.session.is_authenticated();
        let limit = if trusted { CONNECTION_UNSENT_BYTES } else { UNAUTHENTICATED_BYTES };
        let unsent = self.output.unsent_bytes();
        unsent >= limit || self.ration.is_some_and(|it| unsent + self.expected_bytes() >= it)
    }

    fn start_request(&mut self, index: usize, dispatch: &mut Dispatch) {
        let trusted = self.session.is_authenticated();
        self.parser.set_max_request_bytes(if trusted { usize::MAX } else { UNAUTHENTICATED_BYTES });
        let position = self.position();
        let request = match self.parser.parse(&self.input[self.consumed..]) {
            Ok(Some(request)) => request,
            Ok(None) => return self.needs_input = true,
            Err(error) => {
                dispatch.counters.protocol_errors += 1;
                Sink { dispatch, output: &mut self.output, connection: index }
                    .fail(error.to_string());
                return self.phase = Phase::Closing;
            }
        };
        let has_unsent = self.output.unsent_bytes() > 0;
        let follows_unanswered = self.output.open_requests() > 0;
        self.session.order.note_request(position, follows_unanswered, has_unsent);
        if follows_unanswered {
            self.session.order.note_pipelined(dispatch.now);
        } else if request.consumed > PIECE_BYTES {
            self.session.order.note_piece(dispatch.now);
        }
        let is_long = request.consumed >= LONG_REQUEST_BYTES;
        self.consumed += request.consumed;
        self.needs_input = self.consumed == self.input.len();
        if self.is_cut_short && !request.args.is_empty() {
            self.session.usage.last_request = dispatch.now;
            self.output.push(CUT_SHORT);
        } else if !request.args.is_empty()
            && let Some(socket) = &mut self.socket
        {
            if std::mem::take(&mut self.postponed_bytes) == 0 {
                self.arrivals.note_moved(request.consumed, dispatch.now);
                dispatch.counters.requests += 1;
                self.session.usage.requests += 1;
            }
            let date = self.arrivals.date(self.input.len() - self.consumed);
            dispatch.set_arrival(date);
            let end = position + request.consumed as u64;
            self.session.confirmation.request_end = end;
            self.session.usage.last_request = dispatch.now;
            self.session.order.is_late = self.arrivals.is_late(date)
                || (dispatch.is_shedding && self.arrivals.is_overdue(end, dispatch.now));
            let earlier_refusals = dispatch.refused.len();
            let mut sink = Sink { dispatch, output: &mut self.output, connection: index };
            self.session.look_ahead(request.args, &self.input[self.consumed..]);
            let place = &mut socket.admission.place;
            match self.session.handle(request.args, place, &mut sink) {
                Flow::Continue => {}
                Flow::CloseIfPipelined if self.needs_input => {}
                Flow::Close | Flow::CloseIfPipelined => self.phase = Phase::Closing,
                Flow::Postpone => {
                    (self.postponed_bytes, self.needs_input) = (request.consumed, false);
                    self.consumed -= request.consumed;
                    self.session.confirm_rules(self.arrivals.read_bytes(), &mut sink);
                }
            }
            self.session.order.is_late = false;
            if dispatch.refused.len() > earlier_refusals {
                self.take_refusals(earlier_refusals, dispatch);
            }
        }
        if is_long {
            self.long_place = None;
            self.shrink_input(KEPT_BUFFER_BYTES);
        }
    }

    /// Answers at once what the port has refused of the request that was just started. If those took
    /// their turn in the window, a narrow one would keep a deep pipeline's requests late for ever.
    #[inline(never)]
    fn take_refusals(&mut self, from: usize, dispatch: &mut Dispatch) {
        let refused = SmallVec::<[_; 1]>::from_iter(dispatch.refused.drain(from..));
        for Answer { request, outcome } in refused {
            let reply = self.reply_for(request, outcome, &dispatch.shared);
            self.handle_reply(request.ticket, reply, dispatch);
        }
    }

    fn shrink(&mut self, kept_bytes: usize) {
        self.shrink_input(kept_bytes);
        self.output.shrink(kept_bytes);
    }

    fn shrink_input(&mut self, kept_bytes: usize) {
        if self.input.capacity() > kept_bytes.max(4 * (self.input.len() - self.consumed)) {
            self.input = self.input[std::mem::take(&mut self.consumed)..].to_vec();
            if self.input.is_empty() {
                self.forget_input();
            }
        }
    }

    fn forget_input(&mut self) {
        (self.input, self.consumed, self.parser) = (Vec::new(), 0, RequestParser::default());
        self.needs_input = true;
    }

    fn close(&mut self) {
        self.socket = None;
        self.regular.leave();
        self.forget_input();
        self.output.discard();
        self.session.close();
    }
}
