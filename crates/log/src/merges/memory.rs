//! The merges that free memory (rule D2).
//!
//! Each run takes some hundred bytes, and each entry a few in the index and filters, live or dead. No
//! eviction frees those, and a node that they have filled takes no write that would make a merge due.

use std::sync::Arc;

use super::plan::{Planned, garbage_bytes, known_garbage_bytes};
use crate::Debt;
use crate::manifest::Slot;
use crate::run::Run;

/// A merge must free this fraction of its runs' memory, which bounds how often an entry is rewritten.
const HELD_PER_FREED: u64 = 8;
/// Unless memory is crowded, it may write this many bytes for each that it frees.
const WRITTEN_PER_FREED: u64 = 256;
/// In sixteenths of the memory limit: how much a busy node leaves unfreed, and from where that is urgent.
const FREEABLE_AT: [u64; 2] = [1, 2];
/// The same, for all that runs take: where memory is crowded, and where writers are slowest.
const CROWDED_AT: [u64; 2] = [10, 14];
/// Runs are many if their fixed cost is this fraction of the limit. They then leave rounds less memory,
/// which makes the next runs smaller still...
const LIMIT_PER_MANY_RUNS: u64 = 32;
/// ...so merges begin once all that runs take reaches the first of these, and are urgent at the second...
const MANY_RUNS_AT: [u64; 2] = [6, 7];
/// ...but only those that write this little. Dearer ones would never end, and slow the writers for it.
const WRITTEN_PER_FREED_AMONG_MANY: u64 = 48;

/// Those that free most for what they write come first. A node that `is_quiet` leaves nothing unfreed.
/// Samples can take reads, so until memory is crowded none is taken unless the stacks are shallow.
pub(super) fn plan(
    slots: &[Slot],
    limit: u64,
    is_quiet: bool,
    is_shallow: bool,
) -> (Vec<Planned>, Debt) {
    let [freeable_at, many_runs_at, crowded_at] =
        [FREEABLE_AT, MANY_RUNS_AT, CROWDED_AT].map(|at| at.map(|it| limit / 16 * it));
    let held_bytes: u64 = slots.iter().map(|slot| memory_bytes(&slot.runs)).sum();
    if held_bytes < freeable_at[0] && !is_quiet {
        return Default::default();
    }
    let is_crowded = held_bytes >= crowded_at[0];
    let garbage = if is_shallow || is_crowded { garbage_bytes } else { known_garbage_bytes };
    let offers_within = |written_per_freed| {
        let sound = slots.iter().enumerate().filter(|(_, slot)| !slot.is_damaged());
        let mut offers = Vec::from_iter(sound.filter_map(|(index, slot)| {
            Some((index, offer(slot, garbage(slot), is_crowded, written_per_freed)?))
        }));
        offers.sort_by_key(|(_, it)| it.written_bytes / it.freed_bytes);
        let freeable_bytes: u64 = offers.iter().map(|(_, it)| it.freed_bytes).sum();
        let places = |(index, it): (usize, Offer)| (index, it.first..slots[index].runs.len());
        (Vec::from_iter(offers.into_iter().map(places)), freeable_bytes)
    };
    let runs: u64 = slots.iter().map(|slot| slot.runs.len() as u64).sum();
    let has_many = held_bytes >= many_runs_at[0] && runs * RUN_BYTES >= limit / LIMIT_PER_MANY_RUNS;
    if has_many && !is_crowded {
        let (planned, _) = offers_within(WRITTEN_PER_FREED_AMONG_MANY);
        if !planned.is_empty() {
            return (planned, Debt::of(held_bytes, &many_runs_at));
        }
    }
    let (planned, freeable_bytes) = offers_within(WRITTEN_PER_FREED);
    if freeable_bytes < freeable_at[0] && !is_quiet && !is_crowded {
        return Default::default();
    }
    let debt = Debt::of(freeable_bytes, &freeable_at);
    let debt =
        if debt < Debt::URGENT { debt } else { debt.plus(Debt::of(held_bytes, &crowded_at)) };
    (planned, debt)
}

/// A merge of a stack's runs from the place `first` up.
struct Offer {
    first: usize,
    freed_bytes: u64,
    written_bytes: u64,
}

/// The cheapest merge that frees nearly as much as any. It leaves fewer runs, or no purged tombstone, so
/// merges end.
fn offer(slot: &Slot, garbage: u64, is_crowded: bool, written_per_freed: u64) -> Option<Offer> {
    let (mut offers, mut held_bytes, mut written_bytes) = (Vec::new(), 0, 0);
    for (above, (first, run)) in (0..).zip(slot.runs.iter().enumerate().rev()) {
        let (newer_bytes, mut freed_bytes) = (held_bytes, above * RUN_BYTES);
        held_bytes += run.memory_bytes() as u64;
        written_bytes += run.stored_bytes();
        if first == 0 {
            let entry_bytes = held_bytes - freed_bytes - RUN_BYTES;
            freed_bytes += (entry_bytes as f64 * garbage as f64 / written_bytes as f64) as u64;
            written_bytes -= garbage;
        }
        // Garbage is estimated by its bytes, so dead holds among large values hardly show. Each newer
        // entry may hide one, and a tombstone takes about a quarter as much in memory as on disk.
        if first == 0 && is_crowded {
            let purged = run.tombstone_bytes_after(0) - run.tombstone_bytes_after(slot.purged());
            freed_bytes = freed_bytes.max(newer_bytes + purged.min(held_bytes) / 4);
        }
        let is_cheap = is_crowded || written_bytes <= written_per_freed * freed_bytes;
        if is_cheap && freed_bytes * HELD_PER_FREED >= held_bytes {
            offers.push(Offer { first, freed_bytes, written_bytes });
        }
    }
    let most = offers.iter().map(|it| it.freed_bytes).max()?;
    offers.into_iter().filter(|it| it.freed_bytes >= most / 4 * 3).min_by_key(|it| it.written_bytes)
}

/// What a run takes, whatever its entries.
const RUN_BYTES: u64 = size_of::<Run>() as u64;

fn memory_bytes(runs: &[Arc<Run>]) -> u64 {
    runs.iter().map(|run| run.memory_bytes() as u64).sum()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::run::{Entry, Footer, RunWriter, Stack};

    /// Each run has so many keys of its own.
    fn slot(runs: u64, keys: u64, value: &[u8]) -> Slot {
        let add_run = |stack: Stack, since| {
            let seqno = since + 1;
            let mut run = RunWriter::new(Footer { since, seqno, ..Footer::default() });
            for key in (since * keys..seqno * keys).map(u64::to_be_bytes) {
                let (subkey, deadline, existed) = Default::default();
                let value = &[&key, value].concat();
                run.push(&Entry { key: &key, seqno, kind: 1, subkey, deadline, value, existed });
            }
            run.finish();
            stack.with_run(std::iter::from_fn(|| run.take_block()).collect())
        };
        let stack = (0..runs).fold(Stack::default(), add_run);
        Slot { runs: stack.runs().iter().rev().cloned().collect(), ..Slot::default() }
    }

    #[test]
    fn cheap_merges_of_many_runs_are_urgent_before_indexes_take_half_of_the_memory() {
        let mut slots = Vec::from_iter((0..10).map(|_| slot(3, 1, b"")));
        slots.extend([slot(2, 1, &[7; 20_000]), slot(1, 50_000, b"")]);
        let held_bytes: u64 = slots.iter().map(|it| memory_bytes(&it.runs)).sum();
        let (planned, debt) = plan(&slots, held_bytes / 15 * 32, false, true);
        assert_eq!((planned.len(), debt), (10, Debt::URGENT));
        assert!(planned.iter().all(|(index, places)| *index < 10 && places.len() == 3));
        assert_eq!(plan(&slots, held_bytes * 3, false, true).0, []);
    }
}
