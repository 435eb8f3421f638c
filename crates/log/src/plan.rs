//! Which images a round writes, and which of those must be whole.
//!
//! A delta is the cheapest to write, but leaves what it supersedes in the older layers. That waste
//! takes space, and time at a restart. A whole image ends it.

use std::collections::BTreeMap;

use braidstream_replication::PartitionId;

use crate::layer::Layer;
use crate::manifest::{Manifest, Slot};
use crate::{Options, Wanted};

/// A partition has up to twice this many layers, which bounds the manifest.
const MAX_LAYERS: usize = 64;
/// Finding a layer takes about as long as loading this many more blocks.
const LAYER_COST_BLOCKS: u64 = 2;
/// Layers that keep this many times their size alive are cheap to move for what that frees.
const STRANDED_RATIO: u64 = 4;

/// The partitions that `has_changed`, and those that waste too much. They go in file order, and then
/// by age, so that old files and the log are freed as the round proceeds. Idle ones that were stranded
/// in dead files go last and together, or the busy ones beside them would soon strand them again.
pub(crate) fn plan_round(
    manifest: &Manifest,
    files: &BTreeMap<u64, u64>,
    options: &Options,
    has_changed: impl Fn(usize) -> bool,
) -> Vec<Wanted> {
    let slots = &manifest.slots;
    let taken = space_by_partition(manifest, files);
    let waste = |index: usize| match slots[index].runs.is_empty() {
        true => taken[index].saturating_sub(slots[index].whole_bytes),
        false => 0,
    };
    let is_stranded = |index: usize| {
        let own: u64 = slots[index].layers.iter().map(|layer| layer.raw_bytes).sum();
        !has_changed(index) && taken[index] > STRANDED_RATIO * own
    };
    let tolerated = manifest.loaded_bytes() / 2 + options.checkpoint_file_bytes;
    let mut excess = (0..slots.len()).map(waste).sum::<u64>().saturating_sub(tolerated);
    let mut order: Vec<_> = (0..slots.len()).collect();
    order.sort_by_cached_key(|&index| {
        let first = slots[index].layers.first().filter(|_| slots[index].runs.is_empty());
        let file = first.map(|layer| layer.file);
        (first.is_some() && is_stranded(index), file, slots[index].position)
    });
    let wanted = order.into_iter().filter_map(|index| {
        let slot = &slots[index];
        if !slot.runs.is_empty() {
            let is_wanted = has_changed(index) || slot.is_damaged() || !slot.replayed().is_empty();
            let is_whole = has_outgrown_first(slot.replayed());
            return is_wanted.then_some(Wanted { partition: index as PartitionId, is_whole });
        }
        let frees_space = excess > 0 && waste(index) > slot.whole_bytes / 4;
        let is_old_format = slot.layers.iter().any(|layer| layer.records.is_none());
        let is_merged = frees_space
            || is_old_format
            || is_stranded(index)
            || is_slow_to_load(slot, index, options);
        if is_merged {
            excess = excess.saturating_sub(waste(index));
        }
        let is_whole = is_merged || slot.layers.is_empty();
        (is_merged || has_changed(index))
            .then_some(Wanted { partition: index as PartitionId, is_whole })
    });
    wanted.collect()
}

/// Whether the entries that were carried above a stack of runs should become one layer.
fn has_outgrown_first(carried: &[Layer]) -> bool {
    let Some((first, rest)) = carried.split_first() else { return false };
    rest.len() >= MAX_LAYERS || rest.iter().map(|it| it.raw_bytes).sum::<u64>() >= first.raw_bytes
}

/// What each partition takes on disk. A file's dead space is shared out among the layers that
/// keep it alive. Layers count as uncompressed, which is what loading them costs.
fn space_by_partition(manifest: &Manifest, files: &BTreeMap<u64, u64>) -> Vec<u64> {
    let mut live_bytes = BTreeMap::<u64, u64>::new();
    for layer in manifest.layers() {
        *live_bytes.entry(layer.file).or_default() += layer.length;
    }
    let space = |slot: &Slot| {
        let taken = slot.layers.iter().map(|layer| {
            layer.raw_bytes as f64 * files[&layer.file] as f64 / live_bytes[&layer.file] as f64
        });
        taken.sum::<f64>() as u64
    };
    manifest.slots.iter().map(space).collect()
}

/// One thread loads all of a partition's layers. The limits differ from one partition to the next,
/// so that those under the same load are not all rewritten in one round.
fn is_slow_to_load(slot: &Slot, index: usize, options: &Options) -> bool {
    let (stagger, layer_cost) =
        (index % MAX_LAYERS, LAYER_COST_BLOCKS * options.block_bytes as u64);
    let cost: u64 = slot.layers.iter().map(|layer| layer.raw_bytes + layer_cost).sum();
    let limit = (slot.whole_bytes + layer_cost) * (2 * MAX_LAYERS + stagger) as u64;
    slot.layers.len() >= MAX_LAYERS + stagger || cost > limit / MAX_LAYERS as u64
}
