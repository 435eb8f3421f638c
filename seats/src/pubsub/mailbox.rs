//! One subscriber's messages, encoded, until its port thread takes them.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;

use super::Kind;
use super::board::Topic;
use super::key_events::key_in;
use super::messages::Message;
use super::stamps::Stamp;
use super::unconfirmed::RulesCheck;
use crate::acl::{Account, Permissions};
use crate::resp::{Protocol, Value, parse_reply, write};

/// In all the mailboxes.
static WAITING_BYTES: AtomicUsize = AtomicUsize::new(0);

/// What a message is called, for each kind.
const PUSHES: [&str; 3] = ["message", "pmessage", "smessage"];

/// Visits the messages that were taken from a mailbox, each with its topic's kind and name, and its bytes.
pub fn read_mail(mut mail: &[u8], mut visit: impl FnMut(Message, (Kind, &[u8]), &[u8])) {
    while let Ok(Some((Value::Array(words), length))) = parse_reply(mail) {
        let bytes = mail.split_off(..length).expect("it was parsed");
        let stamp = match words[..] {
            [.., Value::Integer(source), Value::Integer(way)] => {
                Some(Stamp { source: source as u64, way: way as u64 })
            }
            _ => None,
        };
        let words = Vec::from_iter(words.iter().filter_map(Value::as_bytes));
        if let ([push, name, ..], [.., channel, payload]) = (&words[..], &words[..])
            && let Some(kind) =
                Kind::ALL.into_iter().find(|&it| PUSHES[it as usize].as_bytes() == *push)
        {
            visit(
                Message { is_sharded: kind == Kind::Shard, channel, payload, stamp },
                (kind, name),
                bytes,
            );
        }
    }
}

pub fn waiting_bytes() -> usize {
    WAITING_BYTES.load(Relaxed)
}

pub struct Mailbox {
    /// A gateway listens at every node, so it is given only what begins at this one.
    pub is_gateway: bool,
    protocol: Protocol,
    /// Set if its owner is a named user.
    user: Option<(Arc<Account>, Arc<RulesCheck>)>,
    /// `None` once it is closed.
    mail: Mutex<Option<Mail>>,
    wake: Box<dyn Fn() + Send + Sync>,
}

#[derive(Default)]
struct Mail {
    bytes: Vec<u8>,
    /// Its part of `WAITING_BYTES`. After a panic in writing a message, `bytes` is longer.
    counted: usize,
}

impl Drop for Mail {
    fn drop(&mut self) {
        WAITING_BYTES.fetch_sub(self.counted, Relaxed);
    }
}

impl Mailbox {
    /// `wake` must lead to a call of [`Self::take`].
    pub fn new(
        protocol: Protocol,
        user: Option<(Arc<Account>, Arc<RulesCheck>)>,
        wake: impl Fn() + Send + Sync + 'static,
    ) -> Self {
        let mail = Mutex::new(Some(Mail::default()));
        Self { is_gateway: false, protocol, user, mail, wake: Box::new(wake) }
    }

    pub fn of_gateway(wake: impl Fn() + Send + Sync + 'static) -> Self {
        Self { is_gateway: true, ..Self::new(Protocol::Resp3, None, wake) }
    }

    /// Set if its messages must wait for that.
    pub fn rules_check(&self) -> Option<&Arc<RulesCheck>> {
        self.user.as_ref().map(|(_, check)| check)
    }

    pub fn wake(&self) {
        (self.wake)();
    }

    /// `None` if it is closed.
    pub fn take(&self) -> Option<Vec<u8>> {
        let mut mail = std::mem::take(self.mail.lock().as_mut()?);
        Some(std::mem::take(&mut mail.bytes))
    }

    /// Returns whether it was open.
    pub fn close(&self) -> bool {
        self.mail.lock().take().is_some()
    }
}

/// A mailbox's subscription to one topic. The courier may still hold it after it has ended.
pub struct Subscriber {
    pub mailbox: Arc<Mailbox>,
    /// How many it stands for.
    pub(super) clients: AtomicUsize,
    has_left: AtomicBool,
}

impl Subscriber {
    pub(super) fn new(mailbox: &Arc<Mailbox>) -> Arc<Self> {
        Arc::new(Self {
            mailbox: mailbox.clone(),
            clients: 1.into(),
            has_left: AtomicBool::new(false),
        })
    }

    pub(super) fn leave(&self) {
        self.has_left.store(true, Relaxed);
    }

    /// Returns whether the mailbox was empty, so that its owner has to be woken.
    pub fn put(&self, topic: &Topic, message: Message) -> bool {
        let may_hear = |it: Permissions| {
            it.name_checks().may_subscribe(topic.kind, &topic.name)
                && key_in(message.channel, Some(message.payload))
                    .is_none_or(|(database, key)| it.may_read(database, key))
        };
        if self.mailbox.user.as_ref().is_some_and(|(account, _)| !account.may(may_hear)) {
            return false;
        }
        let Some(Mail { bytes: mail, counted }) = &mut *self.mailbox.mail.lock() else {
            return false;
        };
        // Under the lock, so that it is ordered with the owner's last collection.
        if self.has_left.load(Relaxed) {
            return false;
        }
        let (before, is_pattern) = (mail.len(), topic.kind == Kind::Pattern);
        let stamp = message.stamp.filter(|_| self.mailbox.is_gateway);
        let words = 3 + usize::from(is_pattern) + stamp.map_or(0, |_| 2);
        write::push(mail, self.mailbox.protocol, words);
        write::bulk(mail, PUSHES[topic.kind as usize]);
        if is_pattern {
            write::bulk(mail, &topic.name);
        }
        write::bulk(mail, message.channel);
        write::bulk(mail, message.payload);
        if let Some(Stamp { source, way }) = stamp {
            write::integer(mail, source as i64);
            write::integer(mail, way as i64);
        }
        WAITING_BYTES.fetch_add(mail.len() - before, Relaxed);
        *counted += mail.len() - before;
        before == 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// If the count wrapped, the courier would wait for room for ever.
    #[test]
    fn a_half_written_message_is_not_taken_off_the_waiting_bytes() {
        let mailbox = Mailbox::new(Protocol::Resp2, None, || {});
        mailbox.mail.lock().as_mut().unwrap().bytes.resize(1 << 20, 0);
        mailbox.close();
        assert!(waiting_bytes() < usize::MAX / 2);
    }
}
