//! Who has subscribed to what, on this node.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, LazyLock};

use foldhash::HashMap;
use parking_lot::RwLock;

use super::mailbox::{Mailbox, Subscriber};
use super::messages::Message;
use super::{Kind, key_events};

/// Different patterns on one node.
pub const MAX_PATTERNS: usize = 4096;
pub const MAX_PATTERN_BYTES: usize = 256;

/// It is held only to look things up. Patterns are matched and mailboxes filled without it.
static BOARD: LazyLock<RwLock<Board>> = LazyLock::new(RwLock::default);
static TOPICS: AtomicUsize = AtomicUsize::new(0);
/// How many of the topics keyspace events can reach.
static KEY_TOPICS: AtomicUsize = AtomicUsize::new(0);

/// A channel or a pattern, with its subscribers.
#[derive(Clone)]
pub struct Topic {
    pub kind: Kind,
    pub name: Vec<u8>,
    pub subscribers: Vec<Arc<Subscriber>>,
}

impl Topic {
    /// With those behind gateways.
    pub fn clients(&self) -> usize {
        self.subscribers.iter().map(|it| it.clients.load(Relaxed)).sum()
    }

    pub fn can_hear_events(&self) -> bool {
        can_hear_events(self.kind, fixed_start(self.kind, &self.name))
    }
}

#[derive(Default)]
struct Board {
    /// For each kind, by [`fixed_start`]. So a message meets only the patterns that begin as it does.
    topics: [HashMap<Vec<u8>, Vec<Arc<Topic>>>; 3],
    /// How many patterns have a fixed start of each length.
    start_lengths: BTreeMap<usize, usize>,
    changes: Option<BTreeSet<(Kind, Vec<u8>)>>,
}

#[derive(Debug, thiserror::Error)]
#[error("a node takes {MAX_PATTERNS} different patterns, of up to {MAX_PATTERN_BYTES} bytes")]
pub struct PatternRefused;

#[inline]
pub fn has_subscribers() -> bool {
    TOPICS.load(Relaxed) > 0
}

#[inline]
pub fn wants_key_events() -> bool {
    KEY_TOPICS.load(Relaxed) > 0
}

/// The mailbox must not have this subscription yet.
pub fn subscribe(kind: Kind, name: &[u8], mailbox: &Arc<Mailbox>) -> Result<(), PatternRefused> {
    let Board { topics, start_lengths, changes } = &mut *BOARD.write();
    changes.iter_mut().for_each(|it| _ = it.insert((kind, name.to_vec())));
    let (topics, start) = (&mut topics[kind as usize], fixed_start(kind, name));
    if let Some(topic) = topics.get_mut(start).into_iter().flatten().find(|it| it.name == name) {
        Arc::make_mut(topic).subscribers.push(Subscriber::new(mailbox));
        return Ok(());
    }
    if kind == Kind::Pattern {
        if name.len() > MAX_PATTERN_BYTES || start_lengths.values().sum::<usize>() >= MAX_PATTERNS {
            return Err(PatternRefused);
        }
        *start_lengths.entry(start.len()).or_default() += 1;
    }
    let topic = Topic { kind, name: name.to_vec(), subscribers: vec![Subscriber::new(mailbox)] };
    topics.entry(start.to_vec()).or_default().push(Arc::new(topic));
    counters(kind, start).for_each(|count| _ = count.fetch_add(1, Relaxed));
    Ok(())
}

/// No message of the topic enters the mailbox after its next [`Mailbox::take`].
pub fn unsubscribe(kind: Kind, name: &[u8], mailbox: &Arc<Mailbox>) {
    let Board { topics, start_lengths, changes } = &mut *BOARD.write();
    changes.iter_mut().for_each(|it| _ = it.insert((kind, name.to_vec())));
    let (topics, start) = (&mut topics[kind as usize], fixed_start(kind, name));
    let Some(alike) = topics.get_mut(start) else { return };
    let Some(at) = alike.iter().position(|topic| topic.name == name) else { return };
    let subscribers = &mut Arc::make_mut(&mut alike[at]).subscribers;
    subscribers.extract_if(.., |it| Arc::ptr_eq(&it.mailbox, mailbox)).for_each(|it| it.leave());
    if !subscribers.is_empty() {
        return;
    }
    alike.swap_remove(at);
    if alike.is_empty() {
        topics.remove(start);
    }
    if kind == Kind::Pattern {
        start_lengths.entry(start.len()).and_modify(|patterns| *patterns -= 1);
        start_lengths.retain(|_, patterns| *patterns > 0);
    }
    counters(kind, start).for_each(|count| _ = count.fetch_sub(1, Relaxed));
}

/// Replaces `found` with the message's topics. `matches` judges a pattern.
pub fn find(message: Message, found: &mut Vec<Arc<Topic>>, mut matches: impl FnMut(&[u8]) -> bool) {
    found.clear();
    let board = BOARD.read();
    let mut add = |kind: Kind, start: &[u8]| {
        found.extend(board.topics[kind as usize].get(start).into_iter().flatten().cloned());
    };
    if message.is_sharded {
        return add(Kind::Shard, message.channel);
    }
    add(Kind::Channel, message.channel);
    for (length, _) in board.start_lengths.range(..=message.channel.len()) {
        add(Kind::Pattern, &message.channel[..*length]);
    }
    drop(board);
    found.retain(|topic| topic.kind != Kind::Pattern || matches(&topic.name));
}

pub fn all_topics() -> Vec<Arc<Topic>> {
    Kind::ALL.map(topics_of).concat()
}

pub fn topics_of(kind: Kind) -> Vec<Arc<Topic>> {
    BOARD.read().topics[kind as usize].values().flatten().cloned().collect()
}

pub fn find_topic(kind: Kind, name: &[u8]) -> Option<Arc<Topic>> {
    let board = BOARD.read();
    let mut alike = board.topics[kind as usize].get(fixed_start(kind, name))?.iter();
    alike.find(|topic| topic.name == name).cloned()
}

/// Says for how many of a gateway's clients its mailbox has this subscription.
pub fn set_clients(kind: Kind, name: &[u8], mailbox: &Arc<Mailbox>, clients: usize) {
    let Some(topic) = find_topic(kind, name) else { return };
    let subscribers = topic.subscribers.iter().filter(|it| Arc::ptr_eq(&it.mailbox, mailbox));
    subscribers.for_each(|it| it.clients.store(clients, Relaxed));
}

/// The topics whose subscribers have changed since the last call. They are noted only after the first.
pub fn take_changes() -> BTreeSet<(Kind, Vec<u8>)> {
    BOARD.write().changes.replace(BTreeSet::new()).unwrap_or_default()
}

/// What every channel of a topic starts with.
fn fixed_start(kind: Kind, name: &[u8]) -> &[u8] {
    let is_special = |byte| kind == Kind::Pattern && b"*?[\\".contains(byte);
    &name[..name.iter().position(is_special).unwrap_or(name.len())]
}

fn can_hear_events(kind: Kind, start: &[u8]) -> bool {
    kind != Kind::Shard && key_events::may_start_with(start)
}

fn counters(kind: Kind, start: &[u8]) -> impl Iterator<Item = &'static AtomicUsize> {
    [&TOPICS].into_iter().chain(can_hear_events(kind, start).then_some(&KEY_TOPICS))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::resp::Protocol;

    #[test]
    fn a_message_that_is_on_its_way_does_not_reach_a_mailbox_that_has_left() {
        let [stays, leaves] =
            [(); 2].map(|()| Arc::new(Mailbox::new(Protocol::Resp2, None, || {})));
        let message =
            Message { is_sharded: false, channel: b"on-its-way", payload: b"sold", stamp: None };
        let mut topics = Vec::new();
        for mailbox in [&stays, &leaves] {
            subscribe(Kind::Channel, message.channel, mailbox).unwrap();
        }
        find(message, &mut topics, |_| false);
        unsubscribe(Kind::Channel, message.channel, &leaves);
        let reached = topics[0].subscribers.iter().filter(|it| it.put(&topics[0], message)).count();
        unsubscribe(Kind::Channel, message.channel, &stays);
        assert!([1, 2].contains(&reached));
        assert_eq!(reached, 1, "a message follows its UNSUBSCRIBE");
    }
}
