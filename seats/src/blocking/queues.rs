//! A table's side of its partition's [lines](super::lines): it tells them what there is to take.

use std::cell::{Cell, OnceCell};
use std::sync::Arc;

use xxhash_rust::xxh3::xxh3_64;

use super::{Need, READY, STILL_WAITING, SharedLines, Waiter, Want};
use crate::table::Txn;
use crate::table::stream::Id;

/// It holds nothing until a blocking command comes, so other tables' writes pay one test.
#[derive(Default)]
pub struct WaitQueues {
    lines: OnceCell<SharedLines>,
    /// Of the last evaluation, if that gave a waiter its last reply.
    departure: Cell<Option<Box<Departure>>>,
}

/// A waiter leaves only once its pop is staged, since the node may drop the pop before that.
struct Departure {
    number: u64,
    needs: Arc<[Need]>,
    /// What it leaves for the others.
    supplies: Vec<usize>,
    /// `None` until the evaluation ends.
    change_hash: Option<u64>,
}

impl WaitQueues {
    /// Whether an earlier waiter is owed something that this one could take.
    pub fn has_rival(waiter: &Waiter, needs: &[Need], txn: &mut Txn) -> bool {
        let is_behind =
            |need| waiter.lines.lock().first(need).is_some_and(|first| first < waiter.number);
        let mut contested = needs.iter().filter(|need| need.takes());
        contested.any(|need| is_behind(need) && need.supply(txn) > 0)
    }

    /// Whether there is something to take, which the waiter's gateway must first be shown. `needs` are
    /// in the command's order.
    pub fn has_news(waiter: &Waiter, needs: &[Need], txn: &mut Txn) -> bool {
        if !waiter.has_looked() {
            return false;
        }
        let mut supplied =
            Vec::from_iter(needs.iter().filter(|it| it.takes() && it.supply(txn) > 0));
        // A pop takes only from the first of them.
        if supplied.first().is_some_and(|it| matches!(it.want, Want::Element(_))) {
            supplied.truncate(1);
        }
        waiter.lines.lock().only_looks(waiter.number, &supplied)
    }

    /// Ends the evaluation of an attempt.
    pub fn note_attempt(&self, waiter: &Waiter, needs: Arc<[Need]>, reply: &[u8], txn: &mut Txn) {
        let Some(supplies) = supplies(&needs, txn) else { return };
        let mut lines = self.lines.get_or_init(|| waiter.lines.clone()).lock();
        lines.note_evaluated(waiter.number, &needs);
        if reply == READY {
            needs.iter().zip(&supplies).for_each(|(need, &it)| lines.show(need, waiter.number, it));
        }
        if reply.first() == Some(&STILL_WAITING) {
            needs.iter().zip(supplies).for_each(|(need, supply)| lines.wake(need, supply));
        } else {
            let departure = Departure { number: waiter.number, needs, supplies, change_hash: None };
            self.departure.set(Some(Box::new(departure)));
        }
    }

    /// Wakes those for whom a transaction has brought something. If its change is then dropped, they
    /// find nothing, and keep their places.
    #[inline]
    pub fn note_writes(&self, txn: &mut Txn) {
        if let Some(lines) = self.lines.get() {
            let departure = self.departure.take();
            let own = departure.as_ref().filter(|it| it.change_hash.is_none());
            wake_for_writes(lines, own.map_or(&[], |it| &it.needs), txn);
            self.departure.set(departure);
        }
    }

    /// Ends every evaluation.
    #[inline]
    pub fn note_evaluated(&self, change: &[u8]) {
        match self.departure.take().filter(|it| it.change_hash.is_none()) {
            Some(departure) if change.is_empty() => self.depart(&departure),
            Some(mut departure) => {
                departure.change_hash = Some(xxh3_64(change));
                self.departure.set(Some(departure));
            }
            None => {}
        }
    }

    #[inline]
    pub fn note_staged(&self, change: &[u8]) {
        let departure = self.departure.take();
        if let Some(departure) = departure.filter(|it| it.change_hash == Some(xxh3_64(change))) {
            self.depart(&departure);
        }
    }

    fn depart(&self, Departure { number, needs, supplies, .. }: &Departure) {
        let Some(mut lines) = self.lines.get().map(|lines| lines.lock()) else { return };
        lines.note_leaving(*number);
        for (need, &supply) in needs.iter().zip(supplies) {
            lines.restock(need, supply);
            lines.wake(need, supply);
        }
    }

    /// A group ends with its stream, which its consumers must be told.
    pub fn note_expired(&self, key: &[u8]) {
        if let Some(mut lines) = self.lines.get().map(|lines| lines.lock()) {
            for need in lines.needs_for(key, Id::default()) {
                lines.restock(&need, 0);
                lines.prompt(&need, 1);
            }
        }
    }

    /// For the end of a tenure. Each waiter is then redirected, or finds what an aborted pop has left.
    pub fn wake_all(&self) {
        if let Some(lines) = self.lines.get() {
            lines.lock().wake_all();
        }
    }
}

impl Drop for WaitQueues {
    fn drop(&mut self) {
        self.wake_all();
    }
}

/// A waiter's pop from `departing` counts only once it is staged, or a repeat would find its stock gone.
#[inline(never)]
fn wake_for_writes(lines: &SharedLines, departing: &[Need], txn: &mut Txn) {
    let keys = Vec::from_iter(txn.written_keys().filter_map(|key| lines.lock().awaited(key)));
    let mut needs = Vec::new();
    for key in keys {
        let last_id = super::last_id(&key, txn);
        needs.extend(lines.lock().needs_for(&key, last_id));
    }
    for (need, supply) in needs.iter().zip(supplies(&needs, txn).unwrap_or_default()) {
        if departing.contains(need) {
            continue;
        }
        lines.lock().restock(need, supply);
        lines.lock().wake(need, supply);
        // A group that has been made anew lacks the consumers that wait. Each joins it by its attempt.
        if txn.has_created_group && matches!(need.want, Want::Undelivered(_)) {
            lines.lock().prompt(need, usize::MAX);
        }
    }
}

/// `None` if the evaluation lacks blocks, and so will be repeated (rule D4).
fn supplies(needs: &[Need], txn: &mut Txn) -> Option<Vec<usize>> {
    let supplies = Vec::from_iter(needs.iter().map(|need| need.supply(txn)));
    (!txn.lacks_blocks()).then_some(supplies)
}
