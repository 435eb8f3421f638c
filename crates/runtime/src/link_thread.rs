//! The thread that carries the links. It encrypts and passes the shards' frames, and reads none.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, Instant};

use braidstream_net::Poller;
use braidstream_net::lanes::Carrier;
use braidstream_net::links::Connection;
use braidstream_net::mailbox::Outbox;
use braidstream_node::Table;

use crate::shard_thread::{Message, Shards};
use crate::timing::Timing;

const IDLE_WAIT: Duration = Duration::from_secs(1);

/// How other threads reach the link thread.
pub struct Links {
    /// `None` only wakes it.
    outbox: Outbox<Option<Connection>>,
    /// It will look at the lanes when this period ends, so it needs no wake-up.
    is_holding: AtomicBool,
}

impl Links {
    pub fn new(outbox: Outbox<Option<Connection>>) -> Arc<Self> {
        Arc::new(Self { outbox, is_holding: AtomicBool::new(false) })
    }

    pub fn add(&self, connection: Connection) {
        self.outbox.send(Some(connection));
    }

    /// A lane has bytes to send, or has ended.
    pub fn notify(&self) {
        if !self.is_holding.load(SeqCst) {
            self.outbox.send(None);
        }
    }

    /// A quiet node sends at once, and a busy one once in a period.
    pub fn run<T: Table>(
        &self,
        mut poller: Poller<Option<Connection>>,
        shards: &Shards<T>,
        timing: &Timing,
    ) -> io::Result<()> {
        let (mut carrier, mut release) = (Carrier::new(shards.count()), None);
        loop {
            let wait = if carrier.has_work() { Duration::ZERO } else { IDLE_WAIT };
            poller.wait(Instant::now() + wait, release)?;
            poller.events().for_each(|event| carrier.handle_event(event));
            while let Some(message) = poller.inbox().receive() {
                if let Some(wire) = message.and_then(|it| carrier.add(it, poller.registry())) {
                    shards.send_all(|| Message::Connected(Arc::clone(&wire)));
                }
            }
            let is_due = release.is_none_or(|release| Instant::now() >= release);
            if is_due {
                self.is_holding.store(true, SeqCst);
            }
            let mut has_sent = carrier.transmit(is_due);
            if is_due && !has_sent {
                // What came during that look has sent no wake-up.
                self.is_holding.store(false, SeqCst);
                has_sent = carrier.transmit(true);
                self.is_holding.store(has_sent, SeqCst);
            }
            if is_due {
                release = has_sent.then(|| timing.next_send());
            }
            carrier.receive();
            carrier.take_news().for_each(|lane| shards.ring(lane));
        }
    }
}
