//! What other threads send to the data thread.

use std::sync::Arc;

use braidstream_cluster::Map;
use braidstream_log::Store;
use braidstream_net::links::Connection;
use braidstream_net::mailbox;
use braidstream_node::CopyTable;
use braidstream_replication::{Incarnation, StoredCopy};
use mio::Waker;

use crate::data_thread::DataThread;

pub enum Message {
    /// The first one also starts the engine.
    Map(Map, Incarnation),
    Loaded(Vec<StoredCopy<CopyTable>>, Store),
    Synced(u64),
    /// The store wants an image, or a worker has results. Every turn looks for both.
    Wake,
    Connected(Connection),
    Call(Box<dyn FnOnce(&mut DataThread) + Send>),
    Exit,
}

/// The queue needs no bound of its own: each sender has one message, or one for each of its
/// connections or journal batches, outstanding.
pub fn channel(waker: Arc<Waker>) -> (Outbox, Inbox) {
    let (outbox, inbox) = mailbox::mailbox(waker);
    (Outbox(outbox), inbox)
}

pub type Inbox = mailbox::Inbox<Message>;

#[derive(Clone)]
pub struct Outbox(mailbox::Outbox<Message>);

impl Outbox {
    /// A message to a data thread that has exited is dropped.
    pub fn send(&self, message: Message) {
        self.0.send(message);
    }

    /// Runs `work` on the data thread. `None` if that has exited, or has no engine yet.
    pub async fn call<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut DataThread) -> T + Send + 'static,
    ) -> Option<T> {
        let (sender, receiver) = tokio::sync::oneshot::channel();
        self.send(Message::Call(Box::new(|data| drop(sender.send(work(data))))));
        receiver.await.ok()
    }
}
