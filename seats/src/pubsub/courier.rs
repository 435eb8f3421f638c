//! The thread that takes messages and changes to their subscribers. Nobody waits for it.

use std::fmt::Display;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, LazyLock, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use braidstream_node::panics::contain;

use super::Kind;
use super::board::{self, Topic};
use super::handovers::Handovers;
use super::key_events::{self, KeyEvents};
use super::mailbox::{Mailbox, read_mail, waiting_bytes};
use super::messages::{self, Message};
use super::stamps::NewestStamps;
use super::unconfirmed::Unconfirmed;
use crate::commands::glob;

/// Past this much work in its queue, messages are lost, and every subscriber is dropped.
const MAX_QUEUED_BYTES: usize = 64 << 20;
/// With this much in mailboxes, it waits for the port's threads.
const MAX_WAITING_BYTES: usize = 4 << 20;
/// Each subscriber that is woken costs a packet, and waking this thread costs a table's a system
/// call. So the more were woken in a round, the longer the next messages gather.
const ROUND_PER_WAKING: Duration = Duration::from_micros(500);
/// A round that still has work ends then too, and the next follows at once.
const LONGEST_ROUND: Duration = Duration::from_millis(50);

enum Parcel {
    Messages(Vec<u8>),
    /// Another node's messages.
    Heard(Vec<u8>),
    Events(KeyEvents),
    /// At a gateway: what a node has put in its mailbox there.
    Mail(Vec<u8>),
    /// At a gateway: every node has answered this round, behind its mail.
    Flushed(u64),
    /// It only starts a round.
    Nudge,
    Receipt(#[expect(dead_code, reason = "it acts when it is dropped")] Receipt),
}

/// Runs its function when it is dropped, so that nobody waits for one that was given up.
pub struct Receipt(pub Box<dyn Fn() + Send>);

impl Drop for Receipt {
    fn drop(&mut self) {
        (self.0)();
    }
}

/// Which of a message's subscribers get it.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Reach<'a> {
    All,
    NoGateways,
    Topic(Kind, &'a [u8]),
}

static QUEUE: LazyLock<mpsc::Sender<Parcel>> = LazyLock::new(|| {
    let (queue, parcels) = mpsc::channel();
    let thread = braidstream_runtime::spawn_thread("courier", move || run(&parcels));
    thread.expect("cannot start a thread");
    queue
});
static QUEUED_BYTES: AtomicUsize = AtomicUsize::new(0);
static HAS_OVERFLOWED: AtomicBool = AtomicBool::new(false);
static FORGETS_EPOCHS: AtomicBool = AtomicBool::new(false);

pub fn send_messages(messages: &[u8]) {
    if board::has_subscribers() {
        send(Parcel::Messages(messages.to_vec()));
    }
}

pub fn send_heard(messages: &[u8]) {
    if board::has_subscribers() {
        send(Parcel::Heard(messages.to_vec()));
    }
}

pub fn send_mail(mail: &[u8]) {
    send(Parcel::Mail(mail.to_vec()));
}

/// It is given once all that was sent before it is in the mailboxes.
pub fn send_receipt(receipt: Receipt) {
    send(Parcel::Receipt(receipt));
}

pub fn send_flushed(round: u64) {
    send(Parcel::Flushed(round));
}

pub(super) fn send_nudge() {
    send(Parcel::Nudge);
}

/// Call it when a gateway has no link left. The cluster may return from old data folders, with
/// earlier epochs.
pub fn forget_epochs() {
    FORGETS_EPOCHS.store(true, Relaxed);
}

/// Tells of committed changes.
pub fn send_events(mut events: KeyEvents) {
    let _until_queued = events.deadline.take();
    if events.has_overflowed() {
        HAS_OVERFLOWED.store(true, Relaxed);
    }
    send(Parcel::Events(events));
}

fn send(parcel: Parcel) {
    if QUEUED_BYTES.load(Relaxed) > MAX_QUEUED_BYTES {
        return HAS_OVERFLOWED.store(true, Relaxed);
    }
    QUEUED_BYTES.fetch_add(parcel.bytes(), Relaxed);
    QUEUE.send(parcel).expect("the courier never ends");
}

impl Parcel {
    fn bytes(&self) -> usize {
        let contents = match self {
            Self::Messages(bytes) | Self::Heard(bytes) | Self::Mail(bytes) => bytes.capacity(),
            Self::Events(events) => events.memory_bytes(),
            Self::Flushed(_) | Self::Nudge | Self::Receipt(_) => 0,
        };
        size_of::<Self>() + contents
    }
}

fn run(parcels: &mpsc::Receiver<Parcel>) {
    let (mut round, mut channel) = (Round::default(), Vec::new());
    while let Ok(first) = parcels.recv() {
        let started = Instant::now();
        if FORGETS_EPOCHS.swap(false, Relaxed) {
            round.stamps.forget_epochs();
        }
        for parcel in [first].into_iter().chain(parcels.try_iter()) {
            if HAS_OVERFLOWED.load(Relaxed) {
                QUEUED_BYTES.fetch_sub(parcel.bytes(), Relaxed);
                give_up(parcels);
                round.handovers.clear();
                break;
            }
            guarded(|| round.open(&parcel, &mut channel));
            QUEUED_BYTES.fetch_sub(parcel.bytes(), Relaxed);
            if started.elapsed() > LONGEST_ROUND {
                break;
            }
        }
        guarded(|| round.deliver_confirmed());
        let length = LONGEST_ROUND.min(ROUND_PER_WAKING * (1 + round.filled.len() as u32));
        round.topics.clear();
        round.handovers.ask();
        wake(&mut round.filled);
        thread::sleep(length.saturating_sub(started.elapsed()));
    }
}

fn guarded(work: impl FnOnce()) {
    if contain(work).is_err() {
        drop_subscribers(Audience::All, "delivering a message caused a panic");
    }
}

fn give_up(parcels: &mpsc::Receiver<Parcel>) {
    parcels.try_iter().for_each(|parcel| _ = QUEUED_BYTES.fetch_sub(parcel.bytes(), Relaxed));
    HAS_OVERFLOWED.store(false, Relaxed);
    drop_subscribers(Audience::All, "messages come faster than they can be delivered");
}

/// Those who could have heard what was lost.
#[derive(Clone, Copy)]
pub enum Audience {
    All,
    /// Of another node's `PUBLISH`, and perhaps of a gateway's `SPUBLISH` through that node.
    Broadcasts {
        with_sharded: bool,
    },
    /// Of this node's `PUBLISH` or `SPUBLISH`.
    Messages,
    Events,
}

impl Audience {
    fn includes(self, topic: &Topic) -> bool {
        match self {
            Self::All => true,
            Self::Broadcasts { with_sharded } if topic.kind == Kind::Shard => with_sharded,
            Self::Broadcasts { .. } => !key_events::is_only_for_events(&topic.name),
            Self::Messages => Self::Broadcasts { with_sharded: true }.includes(topic),
            Self::Events => topic.can_hear_events(),
        }
    }
}

/// A closed connection tells a subscriber that it may have missed something.
pub fn drop_subscribers(audience: Audience, reason: impl Display) {
    let topics = board::all_topics();
    let subscribers =
        topics.iter().filter(|it| audience.includes(it)).flat_map(|it| &it.subscribers);
    let reached = (subscribers.map(|it| &*it.mailbox))
        .filter(|it| !(it.is_gateway && matches!(audience, Audience::Broadcasts { .. })));
    close_subscribers(reached, reason);
}

pub(super) fn close_subscribers<'a>(
    mailboxes: impl Iterator<Item = &'a Mailbox>,
    reason: impl Display,
) {
    let closed = mailboxes.filter(|it| it.close()).inspect(|it| it.wake()).count();
    if closed > 0 {
        tracing::warn!(closed, %reason, "closing subscribers, who may have missed messages");
    }
}

#[derive(Default)]
struct Round {
    topics: Vec<Arc<Topic>>,
    /// Those whose owners have yet to be woken.
    filled: Vec<Arc<Mailbox>>,
    stamps: NewestStamps,
    handovers: Handovers,
    unconfirmed: Unconfirmed,
}

impl Round {
    /// `channel` is a buffer to reuse.
    fn open(&mut self, parcel: &Parcel, channel: &mut Vec<u8>) {
        match parcel {
            Parcel::Messages(bytes) => {
                messages::read(bytes).for_each(|it| self.deliver(it, Reach::All));
            }
            Parcel::Heard(bytes) => {
                messages::read(bytes).for_each(|it| self.deliver(it, Reach::NoGateways));
            }
            Parcel::Events(events) => {
                events.for_each_message(channel, |it| self.deliver(it, Reach::All));
            }
            Parcel::Mail(mail) => read_mail(mail, |message, (kind, name), bytes| {
                match message.stamp.filter(|&it| self.stamps.is_new_tenure(it)) {
                    None => self.deliver(message, Reach::Topic(kind, name)),
                    Some(tenure) if self.handovers.hold(tenure, bytes) => {}
                    Some(_) => {
                        drop_subscribers(Audience::Events, "too many wait for an old active")
                    }
                }
            }),
            Parcel::Flushed(round) => {
                let mail = self.handovers.release(*round);
                read_mail(&mail, |it, (kind, name), _| self.deliver(it, Reach::Topic(kind, name)));
            }
            Parcel::Nudge | Parcel::Receipt(_) => {}
        }
    }

    fn deliver(&mut self, message: Message, reach: Reach) {
        if let Reach::Topic(kind, name) = reach {
            self.topics.clear();
            self.topics.extend(board::find_topic(kind, name));
        } else {
            board::find(message, &mut self.topics, |it| glob::is_match(it, message.channel));
        }
        // Nobody may hear a message that later ones have passed, so it is lost (rule E1).
        let is_late = message.stamp.is_some_and(|it| self.stamps.note(it));
        for topic in &self.topics {
            let mut has_named_users = false;
            for subscriber in &topic.subscribers {
                if !is_late && subscriber.mailbox.rules_check().is_some() {
                    has_named_users = true;
                    continue;
                }
                wait_for_room(&mut self.filled);
                let is_reached = reach != Reach::NoGateways || !subscriber.mailbox.is_gateway;
                let tell = || {
                    if is_late {
                        subscriber.mailbox.close()
                    } else {
                        subscriber.put(topic, message)
                    }
                };
                if is_reached && tell() {
                    self.filled.push(subscriber.mailbox.clone());
                }
            }
            if has_named_users {
                self.unconfirmed.hold(message, topic);
            }
        }
    }

    fn deliver_confirmed(&mut self) {
        for batch in self.unconfirmed.step() {
            for (message, topic, subscriber) in batch.deliveries() {
                wait_for_room(&mut self.filled);
                if subscriber.put(topic, message) {
                    self.filled.push(subscriber.mailbox.clone());
                }
            }
        }
    }
}

fn wait_for_room(filled: &mut Vec<Arc<Mailbox>>) {
    while waiting_bytes() > MAX_WAITING_BYTES {
        wake(filled);
        thread::sleep(Duration::from_millis(1));
    }
}

fn wake(filled: &mut Vec<Arc<Mailbox>>) {
    filled.drain(..).for_each(|mailbox| mailbox.wake());
}
