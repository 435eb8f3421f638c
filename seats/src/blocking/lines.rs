//! One partition's waiters, in a line for each need, and the choice of whom to wake.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use foldhash::HashMap;

use super::attempts::{Attempts, Stage};
use super::{Need, Want};
use crate::table::stream::Id;

/// How many of a line's first waiters are woken at once. Each that leaves lets in the next, so this
/// only bounds the work of one evaluation.
const WAKE_WINDOW: usize = 128;

#[derive(Default)]
pub struct Lines {
    /// By number, from arrival to end. Nothing happens to a waiter that is not here.
    waiters: BTreeMap<u64, (Attempts, Arc<[Need]>)>,
    by_key: HashMap<Arc<[u8]>, BTreeMap<Want, BTreeSet<u64>>>,
}

impl Lines {
    pub(super) fn attempts(&mut self, number: u64) -> Option<&mut Attempts> {
        self.waiters.get_mut(&number).map(|(attempts, _)| attempts)
    }

    pub(super) fn first(&self, need: &Need) -> Option<u64> {
        self.by_key.get(&need.key)?.get(&need.want)?.first().copied()
    }

    /// The key, if anybody waits for it.
    pub(super) fn awaited(&self, key: &[u8]) -> Option<Arc<[u8]>> {
        self.by_key.get_key_value(key).map(|(key, _)| key.clone())
    }

    /// What is wanted of a key, apart from the entries after `last_id`, which do not exist yet.
    pub(super) fn needs_for(&self, key: &[u8], last_id: Id) -> Vec<Need> {
        let Some((key, lines)) = self.by_key.get_key_value(key) else { return Vec::new() };
        let wants = lines.range(..Want::EntryAfter(last_id)).map(|(want, _)| want.clone());
        wants.map(|want| Need { key: key.clone(), want }).collect()
    }

    pub(super) fn arrive(&mut self, number: u64, attempts: Attempts, needs: Arc<[Need]>) {
        needs.iter().for_each(|need| self.join(need, number));
        self.waiters.insert(number, (attempts, needs));
    }

    /// The waiter stands in the lines for `needs`, which are in order, and in no others.
    pub(super) fn note_evaluated(&mut self, number: u64, needs: &Arc<[Need]>) {
        let Some((attempts, known)) = self.waiters.get_mut(&number) else { return };
        (attempts.stage, attempts.is_due) = (Stage::Evaluated, false);
        // An id such as `+` means another entry each time.
        let old = std::mem::replace(known, needs.clone());
        for need in old.iter().filter(|need| needs.binary_search(need).is_err()) {
            self.pass_turn(need, number);
        }
        needs.iter().for_each(|need| self.join(need, number));
    }

    /// Its last reply stands, so it leaves its lines.
    pub(super) fn note_leaving(&mut self, number: u64) {
        let Some((attempts, needs)) = self.waiters.get_mut(&number) else { return };
        attempts.stage = Stage::Leaving;
        needs.clone().iter().for_each(|need| self.leave(need, number));
    }

    pub(super) fn keep_waiting(&mut self, number: u64, new_program: &[u8]) {
        let Some((attempts, needs)) = self.waiters.get_mut(&number) else { return };
        attempts.keep_waiting(new_program);
        // It may have held up those behind it.
        if attempts.is_due {
            needs.clone().iter().for_each(|need| self.send_due(need));
        }
    }

    /// Unless it left with its reply, what it was woken for may still be there.
    pub(super) fn end(&mut self, number: u64, is_error: bool) {
        let Some((attempts, needs)) = self.waiters.remove(&number) else { return };
        if is_error || attempts.stage != Stage::Leaving {
            needs.iter().for_each(|need| self.pass_turn(need, number));
        }
    }

    /// Wakes as many of a line as `supply` can serve.
    pub(super) fn wake(&mut self, need: &Need, supply: usize) {
        self.visit(need, supply, |attempts| {
            attempts.is_due = true;
            true
        });
        self.send_due(need);
    }

    /// Pops that were not committed may be undone, so their waiters get their places back.
    pub(super) fn wake_all(&mut self) {
        for number in Vec::from_iter(self.waiters.keys().copied()) {
            let Some((attempts, needs)) = self.waiters.get_mut(&number) else { continue };
            attempts.send_soon();
            if attempts.stage == Stage::Leaving {
                attempts.stage = Stage::Evaluated;
                needs.clone().iter().for_each(|need| self.join(need, number));
            }
        }
    }

    fn join(&mut self, need: &Need, number: u64) {
        let lines = self.by_key.entry(need.key.clone()).or_default();
        lines.entry(need.want.clone()).or_default().insert(number);
    }

    fn leave(&mut self, need: &Need, number: u64) {
        let Some(lines) = self.by_key.get_mut(&need.key) else { return };
        let Some(line) = lines.get_mut(&need.want) else { return };
        line.remove(&number);
        if line.is_empty() {
            lines.remove(&need.want);
        }
        if lines.is_empty() {
            self.by_key.remove(&need.key);
        }
    }

    /// Leaves a line whose supply is unknown, and has one more waiter look.
    fn pass_turn(&mut self, need: &Need, number: u64) {
        self.leave(need, number);
        self.visit(need, WAKE_WINDOW, |attempts| std::mem::replace(&mut attempts.is_due, true));
        self.send_due(need);
    }

    /// They are sent in order, since one that is evaluated before its turn has to try again.
    fn send_due(&mut self, need: &Need) {
        self.visit(need, WAKE_WINDOW, Attempts::send_if_due);
    }

    /// Goes through a line's first waiters, for as long as `goes_on` says.
    fn visit(&mut self, need: &Need, most: usize, mut goes_on: impl FnMut(&mut Attempts) -> bool) {
        let line = self.by_key.get(&need.key).and_then(|lines| lines.get(&need.want));
        let mut first = line.into_iter().flatten().take(most.min(WAKE_WINDOW));
        first.all(|number| self.waiters.get_mut(number).is_none_or(|(it, _)| goes_on(it)));
    }
}
