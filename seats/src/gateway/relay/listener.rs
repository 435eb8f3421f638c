//! What one gateway's clients have subscribed to, as one subscriber of this node.

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::pubsub::mailbox::Mailbox;
use crate::pubsub::{Kind, board};

pub struct Listener {
    mailbox: Arc<Mailbox>,
    topics: BTreeSet<(Kind, Vec<u8>)>,
}

impl Listener {
    pub fn new(wake: impl Fn() + Send + Sync + 'static) -> Self {
        Self { mailbox: Arc::new(Mailbox::of_gateway(wake)), topics: BTreeSet::new() }
    }

    /// Takes how many of the gateway's clients have the topic now. Returns false if it is refused.
    pub fn set(&mut self, kind: Kind, name: &[u8], clients: usize) -> bool {
        let topic = (kind, name.to_vec());
        if clients == 0 {
            self.topics.take(&topic).inspect(|_| board::unsubscribe(kind, name, &self.mailbox));
            return true;
        }
        if !self.topics.contains(&topic) {
            if board::subscribe(kind, name, &self.mailbox).is_err() {
                return false;
            }
            self.topics.insert(topic);
        }
        board::set_clients(kind, name, &self.mailbox, clients);
        true
    }

    /// `None` if some of it was lost.
    pub fn take_mail(&self) -> Option<Vec<u8>> {
        self.mailbox.take()
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        self.mailbox.close();
        self.topics.iter().for_each(|(kind, name)| board::unsubscribe(*kind, name, &self.mailbox));
    }
}
