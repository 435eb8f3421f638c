//! The ends of the port that other threads hold: the engine's, and an admin request's.

use std::mem;
use std::sync::Arc;

use crate::resp::write;
use braidstream_net::mailbox::{Inbox, Outbox};
use crossbeam_channel::{Receiver, Sender};
use mio::net::TcpStream;

use crate::port::acceptor::Admission;
use crate::port::batch::{Replies, ReplyBatch, RequestBatch, Ticket};
use crate::port::shared::Shared;

/// Emptied batches kept for reuse, in each direction. More than this are freed.
const SPARE_BATCHES: usize = 64;

/// What a port thread can be sent.
pub(crate) enum Message {
    Accepted(Arc<TcpStream>, Admission),
    Replies(ReplyBatch),
    AdminReply(Ticket, Vec<u8>),
    Stop,
}

/// Emptied batches on their way back to the threads that fill them.
pub(crate) struct Pool<T>(Sender<T>, Receiver<T>);

impl<T: Default> Pool<T> {
    pub fn new() -> Self {
        let (sender, receiver) = crossbeam_channel::bounded(SPARE_BATCHES);
        Self(sender, receiver)
    }

    pub fn take(&self) -> T {
        self.1.try_recv().unwrap_or_default()
    }

    pub fn give(&self, emptied: T) {
        let _ = self.0.try_send(emptied);
    }
}

/// The data thread's end of the port. Each turn of its loop goes:
///
/// 1. [`try_sleep`](Self::try_sleep), and poll with a zero timeout if that says no;
/// 2. [`mark_awake`](Self::mark_awake);
/// 3. [`receive`](Self::receive) and [`recycle`](Self::recycle), for as many batches as it likes;
/// 4. [`send`](Self::send).
pub struct EngineEnd {
    pub(crate) requests: Inbox<RequestBatch>,
    pub(crate) shared: Arc<Shared>,
}

impl EngineEnd {
    /// Asks the port to use the waker for the next batch. False if one is waiting already.
    #[must_use]
    pub fn try_sleep(&self) -> bool {
        self.requests.try_sleep()
    }

    /// Spares the port the cost of waking this thread, until the next `try_sleep`.
    pub fn mark_awake(&self) {
        self.requests.mark_awake();
    }

    pub fn receive(&self) -> Option<RequestBatch> {
        self.requests.receive()
    }

    /// Returns a batch's buffers to the port.
    pub fn recycle(&self, mut batch: RequestBatch) {
        batch.clear();
        self.shared.spare_requests.give(batch);
    }

    /// Hands the replies to their port threads, and leaves `replies` empty.
    pub fn send(&self, replies: &mut Replies) {
        for (batch, thread) in replies.by_thread.iter_mut().zip(&self.shared.threads) {
            if !batch.is_empty() {
                let full = mem::replace(batch, self.shared.spare_replies.take());
                thread.outbox.send(Message::Replies(full));
            }
        }
    }
}

/// Answers one `BRAID` command, from any thread. Dropping it answers with an error.
pub struct AdminReply {
    ticket: Ticket,
    thread: Option<Outbox<Message>>,
}

impl AdminReply {
    pub(crate) fn new(ticket: Ticket, thread: Outbox<Message>) -> Self {
        Self { ticket, thread: Some(thread) }
    }

    /// Answers with a bulk string.
    pub fn ok(mut self, json: &[u8]) {
        self.answer(|out| write::bulk(out, json));
    }

    /// Answers with `ERR` and the message.
    pub fn error(mut self, message: &str) {
        self.answer(|out| write::error(out, format!("ERR {message}")));
    }

    fn answer(&mut self, encode: impl FnOnce(&mut Vec<u8>)) {
        if let Some(thread) = self.thread.take() {
            let mut reply = Vec::new();
            encode(&mut reply);
            thread.send(Message::AdminReply(self.ticket, reply));
        }
    }
}

impl Drop for AdminReply {
    fn drop(&mut self) {
        self.answer(|out| write::error(out, "ERR the node dropped the admin request"));
    }
}
