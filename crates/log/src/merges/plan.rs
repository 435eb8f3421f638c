//! Which runs are merged next.
//!
//! Each run costs a lookup one probe of a filter, and each merge writes its data once more. Runs of
//! one level are merged several at a time, so both costs grow with the logarithm of the data. Other
//! merges free space.
//!
//! Levels count merges, and not bytes. All partitions then leave a round's file at about the same
//! time. By size, the run of a partition that was hot for a while would stay, and keep the file alive.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use crate::Options;
use crate::manifest::Slot;
use crate::run::{Line, Run, key_hash, row_hash};
use crate::space::Supply;

/// How many runs of one level make a merge. See `journal/merges.md`.
const FAN_IN: usize = 6;
/// A run with no level goes with those above it, if it is at most this many times their mean size.
const MAX_SIZE_RATIO: u64 = 2;
/// A stack that has this many runs is shortened, whatever their levels.
const MAX_RUNS: usize = 24;
/// Space is freed once the waste is this fraction of the rest plus a file, or at once if the disk is tight.
const LIVE_PER_WASTE: u64 = 2;
/// Less waste than this fraction of a file or a stack is worth a merge only on a full disk.
const FILE_PER_WASTE: u64 = 8;
/// How many entries of a stack its garbage is estimated from.
const SAMPLES: u64 = 32;

/// Consecutive runs of a partition, by their places in its slot.
pub(super) type Planned = (usize, Range<usize>);

/// The merges that keep stacks shallow, the deepest first.
pub(super) fn for_depth(slots: &[Slot], is_busy: impl Fn(&Run) -> bool) -> Vec<Planned> {
    let due = slots.iter().enumerate().filter_map(|(index, slot)| {
        let free = slot.runs.iter().rposition(|run| is_busy(run)).map_or(0, |busy| busy + 1);
        let runs = slot.runs[free..].iter().map(|run| (run.layer.level, run.stored_bytes()));
        Some((index, free + oldest_to_merge(&Vec::from_iter(runs))?..slot.runs.len()))
    });
    let mut due = Vec::from_iter(due);
    due.sort_by_key(|(_, runs)| Reverse(runs.end));
    due
}

/// Of runs with these levels and sizes, oldest first, the one that is merged with all those above it.
/// A merge whose result would complete the next level takes that level too.
fn oldest_to_merge(runs: &[(Option<u8>, u64)]) -> Option<usize> {
    let (mut first, mut due) = (runs.len(), None);
    let (mut level, mut count, mut bytes) = (0, 0, 0);
    loop {
        for &(own_level, own_bytes) in runs[..first].iter().rev() {
            let is_alike = own_bytes * count as u64 <= MAX_SIZE_RATIO * bytes;
            if !own_level.map_or(is_alike, |own| own <= level) {
                break;
            }
            (first, count, bytes) = (first - 1, count + 1, bytes + own_bytes);
        }
        if count < FAN_IN {
            return due.or((runs.len() >= MAX_RUNS).then_some(MAX_RUNS / 2));
        }
        (due, level, count) = (Some(first), level + 1, 1);
    }
}

/// The level of the merge of runs with these levels, newest first. One that is only moved keeps its own.
pub(super) fn merged_level(mut levels: impl Iterator<Item = Option<u8>>) -> Option<u8> {
    let newest = levels.next()??;
    let highest = levels.map(|level| level.unwrap_or(0).max(newest)).max();
    Some(highest.map_or(newest, |level| level.saturating_add(1)))
}

/// The merges that free the most wasteful files. A stack with much garbage is merged whole. Other
/// runs are only moved out, as merges of one.
pub(super) fn for_space(
    slots: &[Slot],
    files: &BTreeMap<u64, u64>,
    options: &Options,
    supply: Supply,
) -> Vec<Planned> {
    let negligible = |bytes: u64| if supply >= Supply::Full { 0 } else { bytes / FILE_PER_WASTE };
    let mut waste = files.clone();
    let mut tenants = BTreeMap::<u64, Vec<Planned>>::new();
    for (index, slot) in slots.iter().enumerate() {
        let (stack_bytes, depth) = (slot.stack_bytes(), slot.runs.len());
        // An estimate can miss garbage, and on a full disk there is soon no room left to merge it
        // away. So there, newer runs as large as one sample are taken to hide one.
        let newer_bytes = slot.runs.iter().skip(1).map(|run| run.stored_bytes()).sum::<u64>();
        let is_presumed = supply == Supply::Full && newer_bytes > stack_bytes / SAMPLES;
        let presumed = if is_presumed { stack_bytes / SAMPLES } else { 0 };
        let garbage = Some(garbage_bytes(slot).max(presumed))
            .filter(|&it| it > negligible(stack_bytes) && supply != Supply::Exhausted);
        let garbage_share = garbage.map(|bytes| bytes as f64 / stack_bytes as f64);
        for (place, layer) in slot.layers.iter().enumerate() {
            let share = garbage_share.filter(|_| place < depth).unwrap_or(0.0);
            let live = (layer.length as f64 * (1.0 - share)) as u64;
            waste.entry(layer.file).and_modify(|waste| *waste = waste.saturating_sub(live));
            let runs = if garbage.is_some() { 0..depth } else { place..place + 1 };
            tenants.entry(layer.file).or_default().extend((place < depth).then_some((index, runs)));
        }
    }
    let (total, wasted) = (files.values().sum::<u64>(), waste.values().sum::<u64>());
    let tolerated = if supply != Supply::Plentiful {
        0
    } else {
        (total - wasted) / LIVE_PER_WASTE + options.checkpoint_file_bytes
    };
    let mut worst = Vec::from_iter(waste);
    worst.retain(|(file, waste)| *waste > negligible(files[file]));
    worst.sort_by_key(|(file, waste)| Reverse(waste * 100 / files[file]));
    let mut excess = wasted.saturating_sub(tolerated);
    let chosen = worst.into_iter().take_while(|&(_, waste)| {
        let left = excess.saturating_sub(waste);
        std::mem::replace(&mut excess, left) > 0
    });
    chosen.filter_map(|(file, _)| tenants.remove(&file)).flatten().collect()
}

/// Runs from before format 5 are written again, so that one bad sector cannot cost their copies. They go
/// file by file, which frees the old files as the new ones fill.
pub(super) fn for_parity(slots: &[Slot], options: &Options) -> Vec<Planned> {
    let mut due = Vec::from_iter(slots.iter().enumerate().flat_map(|(index, slot)| {
        let places = (0..slot.runs.len()).filter(|&it| !slot.runs[it].layer.has_parity(options));
        places.map(move |place| (index, place..place + 1))
    }));
    due.sort_by_key(|(index, places)| slots[*index].runs[places.start].layer.file);
    due
}

/// The whole merges that tables have [asked for](crate::run::Stack::ask_for_census).
pub(super) fn for_census(slots: &[Slot]) -> Vec<Planned> {
    let is_asked =
        |(_, slot): &(usize, &Slot)| slot.runs.last().is_some_and(|it| it.wants_census());
    slots.iter().enumerate().filter(is_asked).map(|(index, it)| (index, 0..it.runs.len())).collect()
}

/// About how much a merge of all the slot's runs would drop.
pub(super) fn garbage_bytes(slot: &Slot) -> u64 {
    hidden_bytes(slot);
    known_garbage_bytes(slot)
}

/// The same, with no new sample.
pub(super) fn known_garbage_bytes(slot: &Slot) -> u64 {
    let (purged, hidden) = (slot.purged(), slot.hidden_bytes.get().unwrap_or(&0));
    let in_run = |run: &Arc<Run>| run.tombstone_bytes_after(0) - run.tombstone_bytes_after(purged);
    (hidden + slot.runs.iter().map(in_run).sum::<u64>()).min(slot.stack_bytes())
}

/// The samples are blocks' first entries, which the index has, so only a collection's rows need a read.
fn hidden_bytes(slot: &Slot) -> u64 {
    *slot.hidden_bytes.get_or_init(|| {
        let stride = slot.stack_bytes().div_ceil(SAMPLES);
        let (mut offset, mut hidden) = (stride / 2, 0);
        for (place, run) in slot.runs.iter().enumerate() {
            while offset < run.stored_bytes() {
                let newer = &slot.runs[place + 1..];
                let is_dead =
                    run.block_at(offset).is_some_and(|block| starts_hidden(run, block, newer));
                (offset, hidden) = (offset + stride, hidden + stride * u64::from(is_dead));
            }
            offset -= run.stored_bytes();
        }
        hidden
    })
}

/// Whether a block's first entry is hidden. It reads the block only if the index has cut that name short.
fn starts_hidden(run: &Run, block: usize, newer: &[Arc<Run>]) -> bool {
    let Line { key, subkey, .. } = run.line(block);
    let hash = key_hash(key, run.footer().seed);
    match run.find(key, subkey, subkey.map_or(hash, |subkey| row_hash(subkey, hash))) {
        Some(_) => is_hidden((key, subkey), newer),
        None if newer.is_empty() => false,
        None => run.read(block).is_ok_and(|block| is_hidden(block.entry(0).name(), newer)),
    }
}

fn is_hidden((key, subkey): (&[u8], Option<&[u8]>), newer: &[Arc<Run>]) -> bool {
    newer.iter().any(|run| {
        let hash = key_hash(key, run.footer().seed);
        let Some(block) = run.find(key, None, hash) else { return false };
        let Some(subkey) = subkey else { return true };
        run.find(key, Some(subkey), row_hash(subkey, hash)).is_some()
            || run.read(block).is_ok_and(|block| {
                block.search(key, None).is_ok_and(|at| block.entry(at).generation().is_some())
            })
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The deepest stack, and how often merges have written each byte. The node restarts after each
    /// `life` rounds.
    fn grow(base: &[u64], rounds: impl Iterator<Item = u64>, life: usize) -> (usize, f64) {
        let mut runs = Vec::from_iter(base.iter().map(|&bytes| (None, bytes)));
        let (mut deepest, mut added, mut written) = (0, 0, 0);
        for (number, bytes) in rounds.enumerate() {
            runs.push((Some(0), bytes));
            added += bytes;
            while let Some(first) = oldest_to_merge(&runs) {
                let level = merged_level(runs[first..].iter().rev().map(|run| run.0));
                let bytes = runs.drain(first..).map(|run| run.1).sum();
                runs.push((level, bytes));
                written += bytes;
            }
            deepest = deepest.max(runs.len());
            if (number + 1) % life == 0 {
                runs.iter_mut().for_each(|run| run.0 = None);
            }
        }
        (deepest, written as f64 / added as f64)
    }

    #[test]
    fn depth_and_rewriting_grow_with_the_logarithm_of_the_data() {
        for (life, most) in [(usize::MAX, 3.0), (50, 3.5), (7, 3.5), (1, 3.5)] {
            let (deepest, rewrites) = grow(&[], std::iter::repeat_n(100, 1_000), life);
            assert!(deepest <= 20 && rewrites <= most, "{life}: {deepest}, {rewrites}");
            let shrinking = (0..200).map(|step| (1e12 * 0.8f64.powi(step)) as u64 + 1);
            let (deepest, rewrites) = grow(&[], shrinking, life);
            assert!(deepest < MAX_RUNS && rewrites <= most, "{life}: {deepest}, {rewrites}");
        }
    }

    #[test]
    fn a_large_run_that_a_start_found_is_left_alone() {
        let (_, rewrites) = grow(&[1 << 30], std::iter::repeat_n(100, 1_000), 50);
        assert!(rewrites <= 3.5, "{rewrites}");
    }

    #[test]
    fn the_run_of_a_hot_round_leaves_its_file_with_the_others() {
        assert_eq!(oldest_to_merge(&[9_000, 1, 1, 1, 1, 1].map(|it| (Some(0), it))), Some(0));
    }
}
