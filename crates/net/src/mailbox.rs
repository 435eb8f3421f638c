//! A queue into a thread that sleeps in `poll`.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering, fence};

use crossbeam_channel::{Receiver, Sender};
use mio::Waker;

/// A waker that costs no system call while its thread is known to be awake.
struct Doorbell {
    waker: Arc<Waker>,
    asleep: AtomicBool,
}

/// The queue has no bound of its own: each sender bounds what it has outstanding.
pub(crate) fn mailbox<T>(waker: Arc<Waker>) -> (Outbox<T>, Inbox<T>) {
    let (sender, receiver) = crossbeam_channel::unbounded();
    let doorbell = Arc::new(Doorbell { waker, asleep: AtomicBool::new(false) });
    (Outbox { sender, doorbell: doorbell.clone() }, Inbox { receiver, doorbell })
}

pub struct Outbox<T> {
    sender: Sender<T>,
    doorbell: Arc<Doorbell>,
}

impl<T> Clone for Outbox<T> {
    fn clone(&self) -> Self {
        Self { sender: self.sender.clone(), doorbell: self.doorbell.clone() }
    }
}

impl<T> Outbox<T> {
    /// Drops the message if the receiving thread has ended.
    pub fn send(&self, message: T) {
        if self.sender.send(message).is_err() {
            return;
        }
        // Pairs with the fence in `try_sleep`: it sees this message, or we see it asleep.
        fence(Ordering::SeqCst);
        if self.doorbell.asleep.swap(false, Ordering::Relaxed)
            && let Err(error) = self.doorbell.waker.wake()
        {
            tracing::error!(%error, "cannot wake a thread");
        }
    }
}

pub struct Inbox<T> {
    receiver: Receiver<T>,
    doorbell: Arc<Doorbell>,
}

impl<T> Inbox<T> {
    pub fn receive(&self) -> Option<T> {
        self.receiver.try_recv().ok()
    }

    pub fn is_empty(&self) -> bool {
        self.receiver.is_empty()
    }

    /// Asks senders to wake the thread. False if a message is waiting already.
    pub fn try_sleep(&self) -> bool {
        self.doorbell.asleep.store(true, Ordering::Relaxed);
        fence(Ordering::SeqCst);
        self.receiver.is_empty()
    }

    pub fn mark_awake(&self) {
        self.doorbell.asleep.store(false, Ordering::Relaxed);
    }
}
