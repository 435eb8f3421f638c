//! One table's waiters, in a queue for each need, and the choice of whom to wake.

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::Mutex;

use super::{Need, Waiter, Want};
use crate::table::Txn;

/// How many of a queue's first waiters are woken at once. Each that leaves lets in the next, so this
/// only bounds the work of one evaluation.
const WAKE_WINDOW: usize = 128;

/// It holds nothing until somebody waits, so other tables' writes pay one test.
#[derive(Default)]
pub struct WaitQueues(OnceCell<Arc<Queues>>);

#[derive(Default)]
pub(super) struct Queues(Mutex<Contents>);

/// By number.
type Queue = BTreeMap<u64, Arc<Waiter>>;

#[derive(Default)]
struct Contents {
    by_key: HashMap<Arc<[u8]>, BTreeMap<Want, Queue>>,
    /// By waiter. They are kept until its last answer, since its pop may yet be refused.
    needs: HashMap<u64, Vec<Need>>,
}

impl WaitQueues {
    /// Whether an earlier waiter is owed something that this one could take.
    pub fn has_rival(&self, waiter: &Waiter, needs: &[Need], txn: &mut Txn) -> bool {
        let Some(queues) = self.0.get() else { return false };
        let is_behind = |need| {
            queues.0.lock().queue(need).next().is_some_and(|first| first.number < waiter.number)
        };
        let mut contested = needs.iter().filter(|need| !matches!(need.want, Want::EntryAfter(_)));
        contested.any(|need| is_behind(need) && need.supply(txn) > 0)
    }

    /// Ends the evaluation of an attempt.
    pub fn note_attempt(&self, waiter: &Arc<Waiter>, needs: Vec<Need>, waits: bool, txn: &mut Txn) {
        if !waits && self.0.get().is_none() {
            return;
        }
        let Some(supplies) = supplies(&needs, txn) else { return };
        let queues = self.0.get_or_init(Arc::default);
        let mut contents = queues.0.lock();
        waiter.note_evaluated(Arc::downgrade(queues));
        // An id such as `+` means another entry each time.
        if let Some(old) = contents.needs.remove(&waiter.number).filter(|old| *old != needs) {
            old.iter().for_each(|need| contents.pass_turn(need, waiter.number));
        }
        for (need, supply) in needs.iter().zip(supplies) {
            match waits {
                true => contents.join(need, waiter),
                false => contents.leave(need, waiter.number),
            }
            contents.wake(need, supply);
        }
        contents.needs.insert(waiter.number, needs);
    }

    /// Wakes those for whom a transaction has brought something. If its change is then dropped, they
    /// find nothing, and keep their places.
    #[inline]
    pub fn note_writes(&self, txn: &mut Txn) {
        if let Some(queues) = self.0.get() {
            queues.note_writes(txn);
        }
    }

    /// A group ends with its stream, which its consumers must be told.
    pub fn note_expired(&self, key: &[u8]) {
        if let Some(contents) = self.0.get().map(|queues| queues.0.lock()) {
            contents.needs_for(key).for_each(|need| contents.wake(&need, 1));
        }
    }

    /// For the end of a tenure. Each waiter is then redirected, or finds what an aborted pop has left.
    pub fn wake_all(&self) {
        let Some(contents) = self.0.get().map(|queues| queues.0.lock()) else { return };
        let queues = contents.by_key.values().flat_map(BTreeMap::values);
        queues.flat_map(Queue::values).for_each(|waiter| waiter.retry());
    }
}

impl Drop for WaitQueues {
    fn drop(&mut self) {
        self.wake_all();
    }
}

impl Queues {
    #[inline(never)]
    fn note_writes(&self, txn: &mut Txn) {
        let contents = self.0.lock();
        let needs = Vec::from_iter(txn.written_keys().flat_map(|key| contents.needs_for(key)));
        drop(contents);
        for (need, supply) in needs.iter().zip(supplies(&needs, txn).unwrap_or_default()) {
            self.0.lock().wake(need, supply);
        }
    }

    /// Sends a waiter that has become free to go, and those that it held up.
    pub fn resume_at(&self, number: u64) {
        let contents = self.0.lock();
        contents.needs.get(&number).into_iter().flatten().for_each(|need| contents.send_due(need));
    }

    /// After an error, what the waiter was woken for may still be there.
    pub fn forget(&self, number: u64, is_error: bool) {
        let mut contents = self.0.lock();
        for need in contents.needs.remove(&number).filter(|_| is_error).unwrap_or_default() {
            contents.pass_turn(&need, number);
        }
    }
}

impl Contents {
    fn needs_for(&self, key: &[u8]) -> impl Iterator<Item = Need> + use<'_> {
        self.by_key.get_key_value(key).into_iter().flat_map(|(key, queues)| {
            queues.keys().map(|want| Need { key: key.clone(), want: want.clone() })
        })
    }

    fn queue(&self, need: &Need) -> impl Iterator<Item = &Arc<Waiter>> + use<'_> {
        let queue = self.by_key.get(&need.key).and_then(|queues| queues.get(&need.want));
        queue.into_iter().flat_map(Queue::values)
    }

    fn join(&mut self, need: &Need, waiter: &Arc<Waiter>) {
        let queues = self.by_key.entry(need.key.clone()).or_default();
        queues.entry(need.want.clone()).or_default().insert(waiter.number, waiter.clone());
    }

    fn leave(&mut self, need: &Need, number: u64) {
        let Some(queues) = self.by_key.get_mut(&need.key) else { return };
        let Some(queue) = queues.get_mut(&need.want) else { return };
        queue.remove(&number);
        if queue.is_empty() {
            queues.remove(&need.want);
        }
        if queues.is_empty() {
            self.by_key.remove(&need.key);
        }
    }

    /// Leaves a queue whose supply is unknown, and has one more waiter look.
    fn pass_turn(&mut self, need: &Need, number: u64) {
        self.leave(need, number);
        self.queue(need).take(WAKE_WINDOW).any(|waiter| waiter.make_due());
        self.send_due(need);
    }

    fn wake(&self, need: &Need, supply: usize) {
        self.queue(need).take(supply.min(WAKE_WINDOW)).for_each(|waiter| _ = waiter.make_due());
        self.send_due(need);
    }

    /// They are sent in order, since one that is evaluated before its turn has to try again.
    fn send_due(&self, need: &Need) {
        self.queue(need).take(WAKE_WINDOW).all(|waiter| waiter.send_if_due());
    }
}

/// `None` if the evaluation lacks blocks, and so will be repeated (rule D4).
fn supplies(needs: &[Need], txn: &mut Txn) -> Option<Vec<usize>> {
    let supplies = Vec::from_iter(needs.iter().map(|need| need.supply(txn)));
    (!txn.lacks_blocks()).then_some(supplies)
}
