//! Keeps this process's notes until each live peer has taken them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use braidstream_replication::NodeId;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, timeout};

use super::Batch;
use crate::Control;
use crate::guard::RunId;
use crate::wire::{Reply, Request};

/// With this much waiting for one peer, the application should send less.
const BEHIND_BYTES: usize = 4 << 20;
/// Past this, the peer's notes are dropped. It leaves room for requests that were already under way.
const MAX_QUEUED_BYTES: usize = 40 << 20;
/// A peer whose calls have all failed for this long slows nobody.
const PATIENCE: Duration = Duration::from_secs(3);
/// Heartbeats share the connection. So one small call is open at a time, with a pause after it.
const CALL_BYTES: usize = 128 << 10;
const PAUSE: Duration = Duration::from_millis(2);
const RETRY_PAUSE: Duration = Duration::from_millis(50);
const TIMEOUT: Duration = Duration::from_millis(1500);
/// How often a process that is stopping shows that it has not crashed.
const STOPPING_PERIOD: Duration = Duration::from_secs(1);
/// How long calls go through another member before the direct way is tried again.
const DETOUR_TIME: Duration = Duration::from_secs(10);

/// A peer's process. The next process of the same node gets a new queue.
type Peer = (NodeId, RunId);

#[derive(Default)]
pub struct Outgoing(Mutex<State>);

#[derive(Default)]
struct State {
    /// How many notes this process has sent.
    count: u64,
    /// The map shows this node as stopped.
    is_stopping: bool,
    has_ended: bool,
    queues: BTreeMap<Peer, Queue>,
}

#[derive(Default)]
struct Queue {
    /// The latest notes.
    notes: VecDeque<Bytes>,
    bytes: usize,
    /// The count that the peer has confirmed. It falls short of the notes after a gap.
    confirmed: u64,
    has_confirmed_end: bool,
    failing_since: Option<Instant>,
    wake: Arc<Notify>,
}

impl Outgoing {
    pub fn send(&self, note: &Bytes) {
        let mut state = self.0.lock();
        state.count += 1;
        for (&(peer, _), queue) in &mut state.queues {
            if queue.bytes > MAX_QUEUED_BYTES {
                let dropped = std::mem::take(&mut queue.notes).len();
                tracing::warn!(peer, dropped, "a node did not take its broadcasts in time");
                queue.bytes = 0;
            }
            queue.bytes += weight(note);
            queue.notes.push_back(note.clone());
            queue.wake.notify_one();
        }
    }

    pub fn is_behind(&self) -> bool {
        let is_awaited = |it: &Queue| it.failing_since.is_none_or(|at| at.elapsed() < PATIENCE);
        self.0.lock().queues.values().any(|it| it.bytes > BEHIND_BYTES && is_awaited(it))
    }

    /// Tells the peers that no more notes follow, and waits for those that answer, within a limit.
    pub async fn end(&self) {
        let deadline = Instant::now() + TIMEOUT;
        {
            let mut state = self.0.lock();
            state.has_ended = true;
            state.queues.values().for_each(|queue| queue.wake.notify_one());
        }
        let is_done = |queue: &Queue| queue.has_confirmed_end || queue.failing_since.is_some();
        while Instant::now() < deadline && !self.0.lock().queues.values().all(is_done) {
            sleep(PAUSE).await;
        }
    }

    pub(super) fn follow(&self, control: &Control, peers: Vec<Peer>, is_stopping: bool) {
        let mut state = self.0.lock();
        if std::mem::replace(&mut state.is_stopping, is_stopping) != is_stopping {
            state.queues.values().for_each(|queue| queue.wake.notify_one());
        }
        let queues = &mut state.queues;
        for (_, gone) in queues.extract_if(.., |peer, _| !peers.contains(peer)) {
            gone.wake.notify_one();
        }
        for peer in peers {
            queues.entry(peer).or_insert_with(|| {
                let queue = Queue::default();
                control.spawn(drain(control.clone(), peer, queue.wake.clone()));
                queue
            });
        }
    }

    /// The member to call after `via` has failed. Each gets its turn, and so does the direct way.
    fn next_way(&self, via: NodeId, peer: NodeId) -> NodeId {
        let members = Vec::from_iter(self.0.lock().queues.keys().map(|&(id, _)| id));
        members.iter().find(|&&id| id > via).or(members.first()).copied().unwrap_or(peer)
    }
}

impl State {
    /// A peer that was declared dead and came back has a new queue, with a task of its own.
    fn queue(&mut self, peer: Peer, wake: &Arc<Notify>) -> Option<&mut Queue> {
        self.queues.get_mut(&peer).filter(|queue| Arc::ptr_eq(&queue.wake, wake))
    }
}

impl Queue {
    /// The next call's notes and the first one's number, if the peer has anything to learn.
    fn next(&self, count: u64, has_ended: bool, must_call: bool) -> Option<(u64, Vec<Bytes>)> {
        let mut bytes = 0;
        let notes = self.notes.iter().take_while(|note| {
            let has_room = bytes < CALL_BYTES;
            bytes += weight(note);
            has_room
        });
        let is_due = must_call || self.confirmed < count || has_ended != self.has_confirmed_end;
        is_due.then(|| (count - self.notes.len() as u64, notes.cloned().collect()))
    }

    fn confirm(&mut self, confirmed: u64, count: u64) {
        let taken = self.notes.len().saturating_sub((count - confirmed) as usize);
        self.bytes -= self.notes.drain(..taken).map(|note| weight(&note)).sum::<usize>();
        (self.confirmed, self.failing_since) = (confirmed, None);
    }
}

async fn drain(control: Control, peer @ (receiver, _): Peer, wake: Arc<Notify>) {
    let (process, outgoing) = (&control.process, &control.process.outgoing);
    let (mut via, mut chosen_at, mut is_idle) = (receiver, Instant::now(), false);
    loop {
        let (next, count, is_stopping, has_ended) = {
            let mut state = outgoing.0.lock();
            let State { count, is_stopping, has_ended, .. } = *state;
            let Some(queue) = state.queue(peer, &wake) else { return };
            let must_call = is_stopping && !has_ended && std::mem::take(&mut is_idle);
            (queue.next(count, has_ended, must_call), count, is_stopping, has_ended)
        };
        let Some((first, notes)) = next else {
            match is_stopping {
                true => is_idle = timeout(STOPPING_PERIOD, wake.notified()).await.is_err(),
                false => wake.notified().await,
            }
            continue;
        };
        if chosen_at.elapsed() > DETOUR_TIME {
            via = receiver;
        }
        let end = first + notes.len() as u64;
        let (sender, is_last) = (process.config.node_id, has_ended && end == count);
        let (run, has_gateways) = (process.run, process.map.borrow().has_gateways());
        let batch = Batch { sender, run, receiver, first, notes, is_last, has_gateways };
        let is_done = call(&control, via, batch).await;
        {
            let mut state = outgoing.0.lock();
            let count = state.count;
            let Some(queue) = state.queue(peer, &wake) else { return };
            if is_done {
                queue.confirm(end, count);
                queue.has_confirmed_end = is_last;
            } else {
                queue.failing_since.get_or_insert_with(Instant::now);
            }
        }
        if !is_done {
            (via, chosen_at) = (outgoing.next_way(via, receiver), Instant::now());
        }
        sleep(if is_done { PAUSE } else { RETRY_PAUSE }).await;
    }
}

/// Returns false if the batch must be sent again.
async fn call(control: &Control, via: NodeId, batch: Batch) -> bool {
    let peers = &control.node().peers;
    matches!(peers.call(via, Request::Notes(batch), TIMEOUT).await, Ok(Reply::Nothing))
}

fn weight(note: &Bytes) -> usize {
    size_of::<Bytes>() + note.len()
}
