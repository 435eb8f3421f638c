//! Messages that wait to go to named users, until the port's rules are known to be current (rule U2).
//!
//! An edit may have been confirmed before a message came, and not have reached this process yet. One
//! question covers all the messages that came before it. Other subscribers do not wait.

use std::sync::Arc;
use std::time::{Duration, Instant};

use foldhash::HashSet;
use parking_lot::Mutex;
use smallvec::SmallVec;

use super::board::Topic;
use super::courier::{self, close_subscribers};
use super::mailbox::Subscriber;
use super::messages::{self, Message};

/// Past either, the messages are lost, and their subscribers are closed (rule E1).
const MAX_BYTES: usize = 32 << 20;
const PATIENCE: Duration = Duration::from_secs(10);

/// The courier's way to ask one port whether most members have its rules.
pub struct RulesCheck {
    ask: Box<dyn Fn() + Send + Sync>,
    /// It does not queue behind messages, since those pile up here until it is seen.
    verdict: Mutex<Option<bool>>,
}

impl RulesCheck {
    /// `ask` must lead to one call of [`Self::answer`].
    pub fn new(ask: impl Fn() + Send + Sync + 'static) -> Self {
        Self { ask: Box::new(ask), verdict: Mutex::default() }
    }

    pub fn answer(&self, are_current: bool) {
        *self.verdict.lock() = Some(are_current);
        courier::send_nudge();
    }
}

/// Messages of one port, each with the topic as it was when the message came.
pub(super) struct Batch {
    check: Arc<RulesCheck>,
    since: Instant,
    messages: Vec<u8>,
    /// Each with where its message starts. One that matches many patterns is kept once.
    topics: Vec<(usize, Arc<Topic>)>,
    /// The addresses of `topics`. Each new subscriber makes a new copy of its topic.
    versions: HashSet<usize>,
    topic_bytes: usize,
}

impl Batch {
    fn new(check: &Arc<RulesCheck>) -> Self {
        let (messages, topics, versions, topic_bytes) = Default::default();
        Self {
            check: check.clone(),
            since: Instant::now(),
            messages,
            topics,
            versions,
            topic_bytes,
        }
    }

    fn push(&mut self, message: Message, topic: &Arc<Topic>) {
        if self.topics.is_empty() {
            self.since = Instant::now();
        }
        let (last, mut start) = (self.topics.last().map_or(0, |it| it.0), self.messages.len());
        message.put(&mut self.messages);
        if self.messages[last..start] == self.messages[start..] {
            self.messages.truncate(std::mem::replace(&mut start, last));
        }
        self.topics.push((start, topic.clone()));
        if self.versions.insert(Arc::as_ptr(topic).addr()) {
            self.topic_bytes += topic.name.len() + size_of_val(&topic.subscribers[..]);
        }
    }

    fn bytes(&self) -> usize {
        self.messages.len() + size_of_val(&self.topics[..]) + self.topic_bytes
    }

    pub fn deliveries(&self) -> impl Iterator<Item = (Message<'_>, &Topic, &Subscriber)> {
        self.topics.iter().flat_map(|(start, topic)| {
            let message =
                messages::read(&self.messages[*start..]).next().expect("it was put there");
            self.readers(topic).map(move |subscriber| (message, &**topic, subscriber))
        })
    }

    fn readers<'a>(&'a self, topic: &'a Topic) -> impl Iterator<Item = &'a Subscriber> {
        let is_ours = |check| Arc::ptr_eq(check, &self.check);
        let subscribers = topic.subscribers.iter().map(|it| &**it);
        subscribers.filter(move |it| it.mailbox.rules_check().is_some_and(is_ours))
    }

    fn give_up(&mut self, reason: &str) {
        let mut lost = std::mem::replace(self, Self::new(&self.check));
        lost.topics.retain(|(_, it)| lost.versions.remove(&Arc::as_ptr(it).addr()));
        let readers = lost.topics.iter().flat_map(|(_, topic)| lost.readers(topic));
        close_subscribers(readers.map(|it| &*it.mailbox), reason);
    }
}

/// One port's messages.
struct Line {
    /// Those that came before the open question.
    asked: Option<Batch>,
    later: Batch,
}

#[derive(Default)]
pub(super) struct Unconfirmed(Vec<Line>);

impl Unconfirmed {
    /// Keeps the message for the named users among the topic's subscribers.
    pub fn hold(&mut self, message: Message, topic: &Arc<Topic>) {
        let mut served = SmallVec::<[_; 1]>::new();
        for check in topic.subscribers.iter().filter_map(|it| it.mailbox.rules_check()) {
            if served.contains(&Arc::as_ptr(check)) {
                continue;
            }
            served.push(Arc::as_ptr(check));
            let at = self.0.iter().position(|it| Arc::ptr_eq(&it.later.check, check));
            let at = at.unwrap_or_else(|| {
                self.0.push(Line { asked: None, later: Batch::new(check) });
                self.0.len() - 1
            });
            let Line { asked, later } = &mut self.0[at];
            later.push(message, topic);
            if later.bytes() + asked.as_ref().map_or(0, Batch::bytes) > MAX_BYTES {
                later.give_up("too many messages wait for the users' rules to be confirmed");
            }
        }
    }

    /// Asks what has to be asked, and returns the messages that may now go by their ports' rules.
    pub fn step(&mut self) -> Vec<Batch> {
        let mut confirmed = Vec::new();
        self.0.retain_mut(|Line { asked, later }| {
            if let Some(batch) = asked {
                match later.check.verdict.lock().take() {
                    None => return true,
                    Some(true) => confirmed.extend(asked.take()),
                    Some(false) if batch.since.elapsed() < PATIENCE => {}
                    Some(false) => {
                        batch.give_up("the users' rules could not be confirmed");
                        *asked = None;
                    }
                }
            }
            if asked.is_none() && !later.topics.is_empty() {
                *asked = Some(std::mem::replace(later, Batch::new(&later.check)));
            }
            asked.as_ref().inspect(|it| (it.check.ask)()).is_some()
        });
        confirmed
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use super::*;
    use crate::acl::Accounts;
    use crate::pubsub::Kind;
    use crate::pubsub::mailbox::Mailbox;
    use crate::resp::Protocol;

    /// A named user's topic, and how often its port has been asked.
    fn topic() -> (Arc<Topic>, Arc<RulesCheck>, Arc<AtomicUsize>) {
        let record = braidstream_cluster::UserRecord { created: 1, rules: Vec::new() };
        let accounts = Accounts::default();
        let by_name = [("shop".into(), record)].into();
        accounts.follow(&braidstream_cluster::Users { revision: 1, by_name });
        let questions = Arc::<AtomicUsize>::default();
        let count = questions.clone();
        let check = Arc::new(RulesCheck::new(move || _ = count.fetch_add(1, Relaxed)));
        let user = accounts.find(b"shop").map(|account| (account, check.clone()));
        let subscribers = vec![Subscriber::new(&Mailbox::new(Protocol::Resp2, user, || {}).into())];
        (Topic { kind: Kind::Channel, name: b"news".into(), subscribers }.into(), check, questions)
    }

    fn message(payload: &[u8]) -> Message<'_> {
        Message { is_sharded: false, channel: b"news", payload, stamp: None }
    }

    fn released(unconfirmed: &mut Unconfirmed) -> Vec<u8> {
        let batches = unconfirmed.step();
        batches.iter().flat_map(Batch::deliveries).flat_map(|it| it.0.payload.to_vec()).collect()
    }

    #[test]
    fn an_answer_frees_only_the_messages_that_came_before_its_question() {
        let ((topic, check, questions), mut unconfirmed) = (topic(), Unconfirmed::default());
        [b"a", b"b"].iter().for_each(|&it| unconfirmed.hold(message(it), &topic));
        assert_eq!(released(&mut unconfirmed), b"");
        unconfirmed.hold(message(b"c"), &topic);
        assert_eq!((released(&mut unconfirmed), questions.load(Relaxed)), (vec![], 1));
        for (verdict, freed) in [(false, &b""[..]), (true, b"ab"), (true, b"c")] {
            check.answer(verdict);
            assert_eq!(released(&mut unconfirmed), freed);
        }
        assert_eq!(questions.load(Relaxed), 3);
    }

    #[test]
    fn a_subscriber_whose_messages_outgrow_their_room_is_closed() {
        let ((topic, ..), mut unconfirmed) = (topic(), Unconfirmed::default());
        // The same message for another topic takes no more room.
        for (byte, is_open) in [(0, true), (0, true), (1, false)] {
            unconfirmed.hold(message(&vec![byte; MAX_BYTES / 2]), &topic);
            assert_eq!(topic.subscribers[0].mailbox.take().is_some(), is_open);
        }
    }
}
