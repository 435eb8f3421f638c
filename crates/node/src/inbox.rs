//! What other threads send to the data thread.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use braidstream_controller::Map;
use braidstream_engine::CopyTable;
use braidstream_net::links::Connection;
use braidstream_replication::{Incarnation, StoredCopy};
use braidstream_store::Store;
use crossbeam_channel::{Receiver, Sender};
use mio::Waker;

use crate::data_thread::DataThread;

/// The log's reader, and the way to the thread that uses it.
pub type Replay = (braidstream_store::LogReader, Sender<Vec<braidstream_replication::ReplayJob>>);

pub enum Message {
    /// The first one also starts the engine.
    Map(Map, Incarnation),
    Loaded(Vec<StoredCopy<CopyTable>>, Store, Replay),
    Synced(u64),
    /// The store wants an image, which every turn looks for.
    Wake,
    Connected(Connection),
    Call(Box<dyn FnOnce(&mut DataThread) + Send>),
    Exit,
}

/// The queue needs no bound of its own: each sender has one message, or one for each of its
/// connections or journal batches, outstanding.
pub fn channel(waker: Arc<Waker>) -> (Outbox, Inbox) {
    let (sender, receiver) = crossbeam_channel::unbounded();
    let is_asleep = Arc::new(AtomicBool::new(false));
    (Outbox { sender, waker, is_asleep: Arc::clone(&is_asleep) }, Inbox { receiver, is_asleep })
}

#[derive(Clone)]
pub struct Outbox {
    sender: Sender<Message>,
    waker: Arc<Waker>,
    is_asleep: Arc<AtomicBool>,
}

impl Outbox {
    /// A message to a data thread that has exited is dropped.
    pub fn send(&self, message: Message) {
        if self.sender.send(message).is_ok() && self.is_asleep.swap(false, SeqCst) {
            self.waker.wake().expect("an event counter can be written");
        }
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

pub struct Inbox {
    pub receiver: Receiver<Message>,
    is_asleep: Arc<AtomicBool>,
}

impl Inbox {
    /// Asks senders to use the waker. False if a message is waiting already.
    pub fn try_sleep(&self) -> bool {
        self.is_asleep.store(true, SeqCst);
        self.receiver.is_empty()
    }

    pub fn mark_awake(&self) {
        self.is_asleep.store(false, SeqCst);
    }
}
