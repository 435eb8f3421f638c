//! One of the load's connections: it sends batches, and enters the answers in the ledger.

use std::collections::VecDeque;
use std::io;

use braidstream_seats::resp::{OwnedReply, Value, write};

use crate::client::{Answer, Arrival, NodeIndex, Pipeline};
use crate::figures::Fault;
use crate::ledger::{Ledger, Request, millis};
use crate::plan::Plan;
use crate::workload::{Loss, Workload};

const MAX_BATCH_BYTES: usize = 256 << 10;

pub(crate) struct Connection<Op> {
    /// Bounded by the plan's `pipeline`. `None` stands for a `WAITAOF`.
    pipeline: Pipeline<Option<Request<Op>>>,
    node: NodeIndex,
    /// Answers that count only once the `WAITAOF` behind them returns.
    unsynced: Vec<(Request<Op>, OwnedReply)>,
    /// When the node last sent something, or was given work while it had none.
    heard_us: u64,
}

impl<Op: Copy> Connection<Op> {
    pub fn new(pipeline: Pipeline<Option<Request<Op>>>, node: NodeIndex, now_us: u64) -> Self {
        Self { pipeline, node, unsynced: Vec::new(), heard_us: now_us }
    }

    pub fn is_greeted(&self) -> bool {
        self.pipeline.is_greeted()
    }

    pub fn has_room(&self, plan: &Plan) -> bool {
        // Whatever is sent behind a WAITAOF only waits for it, while another connection could act.
        let limit = if plan.options.waitaof { 1 } else { plan.pipeline };
        self.is_greeted() && self.pipeline.buffered() == 0 && self.in_flight() < limit
    }

    /// How long the node has owed a reply without sending any.
    pub fn silence_us(&self, now_us: u64) -> u64 {
        let is_idle = self.is_greeted() && self.in_flight() == 0;
        if is_idle { 0 } else { now_us.saturating_sub(self.heard_us) }
    }

    /// Sends one batch from the front of `queue`.
    pub fn send<W: Workload<Op = Op>>(
        &mut self,
        queue: &mut VecDeque<Request<Op>>,
        workload: &mut W,
        plan: &Plan,
        now_us: u64,
    ) -> io::Result<()> {
        if self.in_flight() == 0 {
            self.heard_us = now_us;
        }
        let mut has_writes = false;
        while self.in_flight() < plan.pipeline && self.pipeline.buffered() < MAX_BATCH_BYTES {
            let Some(mut request) = queue.pop_front() else { break };
            request.sent_us = now_us;
            let op = request.op;
            has_writes |= !W::is_read(&op);
            self.pipeline.push(Some(request), |out| workload.encode(&op, millis(now_us), out));
        }
        if plan.options.waitaof && has_writes {
            self.pipeline.push(None, |out| {
                write::request(out, &["WAITAOF", "1", "1", "0"]);
                1
            });
        }
        self.flush()
    }

    pub fn flush(&mut self) -> io::Result<()> {
        self.pipeline.flush()
    }

    /// Reads and settles all that has arrived.
    pub fn receive<W: Workload<Op = Op>>(
        &mut self,
        ledger: &mut Ledger<W>,
        plan: &Plan,
    ) -> io::Result<()> {
        loop {
            let arrival = self.pipeline.read()?;
            if arrival != Arrival::Nothing {
                self.heard_us = plan.now_us();
                self.settle(ledger, plan)?;
            }
            // A short read has emptied the socket, which saves the call that would say so.
            if arrival != Arrival::Full {
                return Ok(());
            }
        }
    }

    /// Ends the connection. Everything in flight on it may or may not have been applied.
    pub fn abandon<W: Workload<Op = Op>>(self, ledger: &mut Ledger<W>, fault: Fault, now_us: u64) {
        let unsynced = self.unsynced.into_iter().map(|(request, _)| request);
        for request in unsynced.chain(self.pipeline.abandon().flatten()) {
            ledger.failed(request, fault, Loss::Unknown, now_us);
        }
    }

    fn in_flight(&self) -> usize {
        self.pipeline.awaited().len()
    }

    fn settle<W: Workload<Op = Op>>(
        &mut self,
        ledger: &mut Ledger<W>,
        plan: &Plan,
    ) -> io::Result<()> {
        let (node, now_us, unsynced) = (self.node, self.heard_us, &mut self.unsynced);
        self.pipeline.settle(|Answer { request, reply, queueing_error }| {
            let Some(request) = request else {
                let is_synced =
                    matches!(reply.as_array(), Some([Value::Integer(1..), Value::Integer(1..)]));
                return unsynced.drain(..).for_each(|(request, answer)| match is_synced {
                    true => ledger.answered(request, &answer, now_us),
                    false => ledger.failed(request, Fault::Ambiguous, Loss::Unknown, now_us),
                });
            };
            let unchanged =
                W::is_read(&request.op) || matches!(reply, Value::Null | Value::Integer(0));
            if let Value::Error(text) = reply {
                let cause = queueing_error.as_deref().filter(|_| text.starts_with(b"EXECABORT"));
                ledger.refused(request, cause.unwrap_or(text), node, now_us);
            } else if plan.options.waitaof && !unchanged {
                unsynced.push((request, reply.to_owned_reply()));
            } else {
                ledger.answered(request, &reply, now_us);
            }
        })
    }
}
