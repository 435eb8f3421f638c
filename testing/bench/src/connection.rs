//! One pipelined, non-blocking connection.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};

use braidstream_seats::resp::{OwnedReply, Reply, Value, parse_reply, write};
use mio::net::TcpStream;

use crate::figures::Fault;
use crate::ledger::{Ledger, Request, millis};
use crate::plan::Plan;
use crate::slot_map::NodeIndex;
use crate::workload::{Loss, Workload};

const MAX_BATCH_BYTES: usize = 256 << 10;
const MIN_INPUT_BYTES: usize = 4 << 10;
const MAX_INPUT_BYTES: usize = 16 << 20;

/// What the next replies belong to.
enum Awaited<Op> {
    Greeting,
    Request { request: Request<Op>, replies: u8 },
    Sync,
}

pub(crate) struct Connection<Op> {
    stream: TcpStream,
    node: NodeIndex,
    output: Vec<u8>,
    written: usize,
    input: Vec<u8>,
    filled: usize,
    /// Bounded by the plan's `pipeline`.
    awaited: VecDeque<Awaited<Op>>,
    /// Answers that count only once the `WAITAOF` behind them returns.
    unsynced: Vec<(Request<Op>, OwnedReply)>,
    /// Why a command could not be queued, which says more than the `EXECABORT` that follows.
    queueing_error: Option<Vec<u8>>,
    /// When the node last sent something, or was given work while it had none.
    heard_us: u64,
}

impl<Op: Copy> Connection<Op> {
    /// The `greetings` are sent once the socket is writable, and must succeed before any request.
    pub fn new(stream: TcpStream, node: NodeIndex, greetings: &[Vec<u8>], now_us: u64) -> Self {
        Self {
            stream,
            node,
            output: greetings.concat(),
            written: 0,
            input: vec![0; MIN_INPUT_BYTES],
            filled: 0,
            awaited: greetings.iter().map(|_| Awaited::Greeting).collect(),
            unsynced: Vec::new(),
            queueing_error: None,
            heard_us: now_us,
        }
    }

    pub fn is_greeted(&self) -> bool {
        !matches!(self.awaited.front(), Some(Awaited::Greeting))
    }

    pub fn has_room(&self, plan: &Plan) -> bool {
        // Whatever is sent behind a WAITAOF only waits for it, while another connection could act.
        let limit = if plan.options.waitaof { 1 } else { plan.pipeline };
        self.is_greeted() && self.output.is_empty() && self.awaited.len() < limit
    }

    /// How long the node has owed a reply without sending any.
    pub fn silence_us(&self, now_us: u64) -> u64 {
        if self.awaited.is_empty() { 0 } else { now_us.saturating_sub(self.heard_us) }
    }

    /// Sends one batch from the front of `queue`.
    pub fn send<W: Workload<Op = Op>>(
        &mut self,
        queue: &mut VecDeque<Request<Op>>,
        workload: &mut W,
        plan: &Plan,
        now_us: u64,
    ) -> io::Result<()> {
        if self.awaited.is_empty() {
            self.heard_us = now_us;
        }
        let mut has_writes = false;
        while self.awaited.len() < plan.pipeline && self.output.len() < MAX_BATCH_BYTES {
            let Some(mut request) = queue.pop_front() else { break };
            request.sent_us = now_us;
            has_writes |= !W::is_read(&request.op);
            let replies = workload.encode(&request.op, millis(now_us), &mut self.output);
            self.awaited.push_back(Awaited::Request { request, replies });
        }
        if plan.options.waitaof && has_writes {
            write::request(&mut self.output, &["WAITAOF", "1", "1", "0"]);
            self.awaited.push_back(Awaited::Sync);
        }
        self.flush()
    }

    pub fn flush(&mut self) -> io::Result<()> {
        while self.written < self.output.len() {
            match self.stream.write(&self.output[self.written..]) {
                Ok(count) => self.written += count,
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        self.output.clear();
        self.written = 0;
        Ok(())
    }

    /// Reads and settles all that has arrived.
    pub fn receive<W: Workload<Op = Op>>(
        &mut self,
        ledger: &mut Ledger<W>,
        plan: &Plan,
    ) -> io::Result<()> {
        loop {
            let room = self.input.len() - self.filled;
            let count = match self.stream.read(&mut self.input[self.filled..]) {
                Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
                Ok(count) => count,
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                Err(error) if error.kind() == ErrorKind::Interrupted => continue,
                Err(error) => return Err(error),
            };
            self.filled += count;
            self.heard_us = plan.now_us();
            self.settle_input(ledger, plan)?;
            // A short read has emptied the socket, which saves the call that would say so.
            if count < room {
                return Ok(());
            }
            self.input.resize((self.input.len() * 2).min(MAX_INPUT_BYTES), 0);
        }
    }

    /// Ends the connection. Everything in flight on it may or may not have been applied.
    pub fn abandon<W: Workload<Op = Op>>(self, ledger: &mut Ledger<W>, fault: Fault, now_us: u64) {
        let unanswered = self.awaited.into_iter().filter_map(|awaited| match awaited {
            Awaited::Request { request, .. } => Some(request),
            Awaited::Greeting | Awaited::Sync => None,
        });
        for request in self.unsynced.into_iter().map(|(request, _)| request).chain(unanswered) {
            ledger.failed(request, fault, Loss::Unknown, now_us);
        }
    }

    fn settle_input<W: Workload<Op = Op>>(
        &mut self,
        ledger: &mut Ledger<W>,
        plan: &Plan,
    ) -> io::Result<()> {
        let mut input = std::mem::take(&mut self.input);
        let mut start = 0;
        while let Some((reply, length)) =
            parse_reply(&input[start..self.filled]).map_err(io::Error::other)?
        {
            start += length;
            self.settle(&reply, ledger, plan)?;
        }
        input.copy_within(start..self.filled, 0);
        self.filled -= start;
        self.input = input;
        Ok(())
    }

    fn settle<W: Workload<Op = Op>>(
        &mut self,
        reply: &Reply,
        ledger: &mut Ledger<W>,
        plan: &Plan,
    ) -> io::Result<()> {
        if let Some(Awaited::Request { replies: replies @ 2.., .. }) = self.awaited.front_mut() {
            *replies -= 1;
            if let Value::Error(text) = reply {
                self.queueing_error.get_or_insert_with(|| text.to_vec());
            }
            return Ok(());
        }
        match (self.awaited.pop_front(), reply) {
            (None, _) => return Err(io::Error::other("a reply came that nothing asked for")),
            (Some(Awaited::Greeting), Value::Error(text)) => {
                return Err(io::Error::other(format!("it answered \"{}\"", text.escape_ascii())));
            }
            (Some(Awaited::Greeting), _) => {}
            (Some(Awaited::Sync), _) => self.settle_unsynced(reply, ledger),
            (Some(Awaited::Request { request, .. }), _) => {
                self.settle_request(request, reply, ledger, plan);
            }
        }
        Ok(())
    }

    fn settle_request<W: Workload<Op = Op>>(
        &mut self,
        request: Request<Op>,
        reply: &Reply,
        ledger: &mut Ledger<W>,
        plan: &Plan,
    ) {
        let queueing_error = self.queueing_error.take();
        let unchanged = W::is_read(&request.op) || matches!(reply, Value::Null | Value::Integer(0));
        if let Value::Error(text) = reply {
            let cause = queueing_error.as_deref().filter(|_| text.starts_with(b"EXECABORT"));
            ledger.refused(request, cause.unwrap_or(text), self.node, self.heard_us);
        } else if plan.options.waitaof && !unchanged {
            self.unsynced.push((request, reply.to_owned_reply()));
        } else {
            ledger.answered(request, reply, self.heard_us);
        }
    }

    fn settle_unsynced<W: Workload<Op = Op>>(&mut self, reply: &Reply, ledger: &mut Ledger<W>) {
        let synced = matches!(reply.as_array(), Some([Value::Integer(1..), Value::Integer(1..)]));
        for (request, answer) in self.unsynced.drain(..) {
            if synced {
                ledger.answered(request, &answer, self.heard_us);
            } else {
                ledger.failed(request, Fault::Ambiguous, Loss::Unknown, self.heard_us);
            }
        }
    }
}
