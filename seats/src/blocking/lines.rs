//! One partition's waiters, in a line for each need, and the choice of whom to wake.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use foldhash::HashMap;

use super::attempts::{Attempts, Stage};
use super::stock::Stock;
use super::{Need, Want};
use crate::table::stream::Id;

/// How many of a line's first waiters are woken at once. Each that leaves lets in the next, so this
/// only bounds the work of one evaluation.
const WAKE_WINDOW: usize = 128;
/// After so many [misses](Attempts::misses) a gateway's waiter takes what there is. Its list turns over
/// faster than a round trip, so it would never find what it was shown.
const MAX_MISSES: u8 = 2;

#[derive(Default)]
pub struct Lines {
    /// By number, from arrival to end. Nothing happens to a waiter that is not here.
    waiters: BTreeMap<u64, (Attempts, Arc<[Need]>)>,
    by_key: HashMap<Arc<[u8]>, KeyLines>,
    /// The waiters that need another attempt.
    due: BTreeSet<u64>,
}

/// One key's lines, in order. Most keys have one, for which a tree would take ten times the memory.
#[derive(Default)]
struct KeyLines(Vec<Line>);

struct Line {
    want: Want,
    numbers: BTreeSet<u64>,
    stock: Option<Box<Stock>>,
}

impl KeyLines {
    fn find(&self, want: &Want) -> Result<usize, usize> {
        self.0.binary_search_by(|line| line.want.cmp(want))
    }

    fn get(&self, want: &Want) -> Option<&BTreeSet<u64>> {
        self.find(want).ok().map(|at| &self.0[at].numbers)
    }

    fn join(&mut self, want: &Want, number: u64) {
        let new = || Line { want: want.clone(), numbers: [number].into(), stock: None };
        match self.find(want) {
            Ok(at) => _ = self.0[at].numbers.insert(number),
            Err(_) if self.0.is_empty() => self.0 = vec![new()],
            Err(at) => self.0.insert(at, new()),
        }
    }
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
        let reached = lines.0.iter().take_while(|line| line.want < Want::EntryAfter(last_id));
        reached.map(|line| Need { key: key.clone(), want: line.want.clone() }).collect()
    }

    pub(super) fn arrive(&mut self, number: u64, attempts: Attempts, needs: Arc<[Need]>) {
        needs.iter().for_each(|need| self.join(need, number));
        self.waiters.insert(number, (attempts, needs));
    }

    /// The waiter stands in the lines for `needs`, which are in order, and in no others.
    pub(super) fn note_evaluated(&mut self, number: u64, needs: &Arc<[Need]>) {
        let Some((attempts, known)) = self.waiters.get_mut(&number) else { return };
        (attempts.stage, attempts.is_due, attempts.has_supply) = (Stage::Evaluated, false, false);
        self.due.remove(&number);
        // An id such as `+` means another entry each time.
        let old = std::mem::replace(known, needs.clone());
        for need in old.iter().filter(|need| needs.binary_search(need).is_err()) {
            self.pass_turn(need, number);
            self.edit(need, |line| Stock::forget(&mut line.stock, number));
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
        self.due.remove(&number);
        for need in needs.iter().filter(|_| attempts.has_looked) {
            self.edit(need, |line| Stock::forget(&mut line.stock, number));
        }
        if is_error || attempts.stage != Stage::Leaving {
            needs.iter().for_each(|need| self.pass_turn(need, number));
        }
    }

    /// Wakes as many of a line as `supply` can serve.
    pub(super) fn wake(&mut self, need: &Need, supply: usize) {
        let mut told = Vec::new();
        self.visit(need, supply, |number, attempts| {
            // A wake that has gone out speaks only of what was there then.
            if attempts.has_looked && attempts.stage != Stage::Sent {
                told.push(number);
            }
            (attempts.is_due, attempts.has_supply) = (true, true);
            true
        });
        told.into_iter().for_each(|number| self.show(need, number, supply));
        self.send_due(need);
    }

    /// A gateway is about to be told that there is this much for its waiter.
    pub(super) fn show(&mut self, need: &Need, number: u64, supply: usize) {
        self.edit(need, |line| line.stock.get_or_insert_default().show(number, supply));
    }

    /// Call it whenever the supply may have changed.
    pub(super) fn restock(&mut self, need: &Need, supply: usize) {
        self.edit(need, |line| line.stock.iter_mut().for_each(|it| it.set_supply(supply)));
    }

    /// Whether this attempt must take nothing from `needs`, which all have some supply.
    pub(super) fn only_looks(&mut self, number: u64, needs: &[&Need]) -> bool {
        let is_left = |need: &&Need| {
            let line =
                self.by_key.get(&need.key).and_then(|it| it.0.get(it.find(&need.want).ok()?));
            line.and_then(|it| it.stock.as_ref()).is_some_and(|it| it.has_any_for(number))
        };
        let Some((attempts, _)) = self.waiters.get_mut(&number) else { return false };
        if needs.is_empty() {
            attempts.misses = 0;
            return false;
        }
        // It stays so, or an evaluation that is repeated would take what the first has shown.
        if !attempts.only_looks && attempts.misses < MAX_MISSES && !needs.iter().all(is_left) {
            (attempts.only_looks, attempts.misses) = (true, attempts.misses + 1);
        }
        attempts.only_looks
    }

    /// Has some of a line look again, though there may be nothing for them.
    pub(super) fn prompt(&mut self, need: &Need, count: usize) {
        self.visit(need, count, |_, attempts| {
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
        self.by_key.entry(need.key.clone()).or_default().join(&need.want, number);
    }

    fn leave(&mut self, need: &Need, number: u64) {
        self.edit(need, |line| _ = line.numbers.remove(&number));
    }

    /// A line lasts while anybody stands in it, or has been shown its stock.
    fn edit(&mut self, need: &Need, edit: impl FnOnce(&mut Line)) {
        let Some(lines) = self.by_key.get_mut(&need.key) else { return };
        let Ok(at) = lines.find(&need.want) else { return };
        edit(&mut lines.0[at]);
        if lines.0[at].numbers.is_empty() && lines.0[at].stock.is_none() {
            lines.0.remove(at);
        }
        if lines.0.is_empty() {
            self.by_key.remove(&need.key);
        }
    }

    /// Leaves a line whose supply is unknown, and has one more waiter look.
    fn pass_turn(&mut self, need: &Need, number: u64) {
        self.leave(need, number);
        self.visit(need, WAKE_WINDOW, |_, attempts| std::mem::replace(&mut attempts.is_due, true));
        self.send_due(need);
    }

    /// They are sent in order, since one that is evaluated before its turn has to try again.
    fn send_due(&mut self, need: &Need) {
        // Every attempt comes here for each of its keys, mostly with nobody to send.
        let can_be_sent = |it| self.waiters.get(it).is_some_and(|it| it.0.stage == Stage::Waiting);
        if self.due.len() > WAKE_WINDOW || self.due.iter().any(can_be_sent) {
            self.visit(need, WAKE_WINDOW, |_, attempts| attempts.send_if_due());
        }
    }

    /// Goes through a line's first waiters, for as long as `goes_on` says.
    fn visit(
        &mut self,
        need: &Need,
        most: usize,
        mut goes_on: impl FnMut(u64, &mut Attempts) -> bool,
    ) {
        let line = self.by_key.get(&need.key).and_then(|lines| lines.get(&need.want));
        let mut first = line.into_iter().flatten().take(most.min(WAKE_WINDOW));
        first.all(|number| {
            let Some((attempts, _)) = self.waiters.get_mut(number) else { return true };
            let (was_due, goes_on) = (attempts.is_due, goes_on(*number, attempts));
            self.due.extend((attempts.is_due && !was_due).then_some(number));
            goes_on
        });
    }
}
