//! A whole copy without its bad blocks. Their keys come from other copies, or are left out (rule D5).
//!
//! Each name comes from the first copy that has the key's present version, and no bad block there. So
//! a collection may be put together from several. A key is left out whole, or not at all.

use super::excerpt::{Excerpt, Spares};
use super::holes::{Head, Hole, KeyRange, do_all_lack, judge};
use super::index::Name;
use super::{BadBlock, Entry, Merge, MergedRun, Run, Stack};

/// What takes the place of a copy's bad blocks.
pub struct Repair {
    pub holes: Vec<Hole>,
    pub excerpts: Vec<Excerpt>,
    /// A key that no copy can supply is then left out. Otherwise it fails the mending.
    pub accepts_loss: bool,
}

/// A copy that has a key's present version.
struct Source {
    /// Of its excerpt. `None` for this copy.
    index: Option<usize>,
    has_head: bool,
    /// The bad blocks that may have some of the key's rows.
    lacking: Vec<KeyRange>,
}

impl Source {
    fn has(&self, name: Name) -> bool {
        match name.1 {
            None => self.has_head,
            Some(_) => !self.lacking.iter().any(|it| it.spans(name)),
        }
    }
}

/// Decides which version of each key goes into the new run.
pub(super) struct Mending {
    stack: Stack,
    holes: Vec<Hole>,
    spares: Vec<Spares>,
    accepts_loss: bool,
    /// No change in memory was applied without a block that it needed.
    trusts_memory: bool,
    /// The key of the last name, and its sources, best first.
    key: Option<Vec<u8>>,
    sources: Vec<Source>,
}

impl Mending {
    /// `merge` has yet to start. Its first run is the memory, and the rest are `stack`.
    pub fn new(
        merge: &mut Merge,
        stack: &Stack,
        repair: Repair,
        trusts_memory: bool,
    ) -> Option<Self> {
        let Repair { holes, excerpts, accepts_loss } = repair;
        let is_hole = |run: &Run, block| holes.iter().any(|hole| hole.is(run, block));
        let are_all_known = (stack.runs().iter())
            .all(|run| run.failed_lookups().into_iter().all(|block| is_hole(run, block)));
        let is_allowed = accepts_loss || holes.iter().all(|hole| hole.is_covered_by(&excerpts));
        merge.skip_blocks(&is_hole);
        let (stack, spares) = (stack.clone(), excerpts.into_iter().map(Spares::new).collect());
        let (key, sources) = Default::default();
        let mending = Self { stack, holes, spares, accepts_loss, trusts_memory, key, sources };
        (are_all_known && is_allowed).then_some(mending)
    }

    /// Deals with one name. Returns whether any is left.
    pub fn step(
        &mut self,
        MergedRun { merge, writer, .. }: &mut MergedRun,
    ) -> Result<bool, BadBlock> {
        if !merge.approach()? {
            return Ok(true);
        }
        self.spares.iter_mut().try_for_each(Spares::fill)?;
        let (runs_used, own) = (merge.runs_used(), merge.peek()?);
        let spares = self.spares.iter().filter_map(Spares::entry);
        let Some(name) = own.into_iter().chain(spares).map(|it| it.name()).min() else {
            writer.finish();
            return Ok(false);
        };
        let is_new_key = self.key.as_deref() != Some(name.0);
        if is_new_key {
            let first = own.filter(|it| it.key == name.0).map(|it| (it, runs_used));
            let sources = self.sources_of(name.0, first);
            self.sources = sources.or(self.accepts_loss.then(Vec::new)).ok_or(BadBlock)?;
            name.0.clone_into(self.key.get_or_insert_default());
        }
        let entry_of = |index: Option<usize>| {
            index.map_or(own, |it| self.spares[it].entry()).filter(|it| it.name() == name)
        };
        // A page repeats its first key's head.
        let source =
            self.sources.iter().find(|it| it.has(name) && (is_new_key || name.1.is_some()));
        if let Some(entry) = source.and_then(|it| entry_of(it.index)).filter(|it| it.kind != 0) {
            writer.push(&Entry { existed: false, ..entry });
        }
        let is_own_done = entry_of(None).is_some();
        let done =
            Vec::from_iter((0..self.spares.len()).filter(|&it| entry_of(Some(it)).is_some()));
        done.into_iter().for_each(|index| self.spares[index].advance());
        if is_own_done {
            merge.advance();
        }
        Ok(true)
    }

    /// `first` is the key's first entry in this copy. Gives no sources for an absent key, and `None` if
    /// the key is lost.
    fn sources_of(&self, key: &[u8], first: Option<(Entry, usize)>) -> Option<Vec<Source>> {
        let (head, holes) = match first {
            Some(first) => judge((&self.stack, &self.holes), first, self.trusts_memory),
            None => (Head::LostWithRows, self.holes.iter().filter(|it| it.may_hold(key)).collect()),
        };
        let lacking = holes.iter().map(|hole| hole.range()).collect();
        let own = Source { index: None, has_head: head == Head::Known, lacking };
        if holes.is_empty() {
            return Some(Vec::from_iter(Some(own).filter(|it| it.has_head)));
        }
        // A copy that lacks the key's last change would have an old version.
        let unknown = holes.iter().filter(|_| !own.has_head).map(|hole| hole.newest());
        let last_change = unknown.chain(first.map(|it| it.0.seqno)).max()?;
        let mut value = first.map(|it| it.0).filter(|_| own.has_head);
        let mut sources = Vec::from_iter((head != Head::LostWithRows).then_some(own));
        for (index, spares) in self.spares.iter().enumerate() {
            let Excerpt { seqno, lacking, partial_keys, .. } = &spares.excerpt;
            match spares.entry().filter(|it| it.name() == (key, None)) {
                _ if *seqno < last_change => {}
                Some(entry) => {
                    let has_head = entry.kind != 0;
                    value = value.or(Some(entry).filter(|_| has_head));
                    let lacking = if partial_keys.iter().any(|it| it == key) {
                        lacking.clone()
                    } else {
                        Vec::new()
                    };
                    sources.push(Source { index: Some(index), has_head, lacking });
                }
                None if head == Head::Known || lacking.iter().any(|it| it.spans((key, None))) => {}
                None => return Some(Vec::new()),
            }
        }
        sources.sort_by_key(|it| !it.has_head);
        let lacking = Vec::from_iter(sources.iter().map(|it| &it.lacking[..]));
        if value?.split_head().is_none() {
            sources.truncate(1);
        } else if do_all_lack(&lacking, (key, Some(&[])), |name| name.0 == key) {
            return None;
        }
        Some(sources)
    }
}
