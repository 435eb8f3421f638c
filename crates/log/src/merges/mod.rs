//! Merges runs on disk, a bounded step at a time.
//!
//! A merge changes nothing until its file is synced and a new manifest names it. A restart forgets
//! the merges that were under way.

mod memory;
mod plan;

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use braidstream_replication::journal::{Replay, put_entry};
use braidstream_replication::{Malformed, PartitionId, Seqno};
use parking_lot::Mutex;

use crate::catalog::Catalog;
use crate::files::Files;
use crate::frame::Scanner;
use crate::image_file::ImageWriter;
use crate::layer::{Layer, LayerReader};
use crate::manifest::Slot;
use crate::rounds::Rounds;
use crate::run::{BadBlock, MergedRun, Run};
use crate::space::{Space, Supply};
use crate::store::Shared;
use crate::upkeep::QUIET_STEPS;
use crate::{Debt, Options};

/// A step passes at most one entry for each this many bytes of a transfer, even if it writes none...
const BYTES_PER_ENTRY: usize = 32;
/// ...and at most this many, which take about as long as a round's step.
const MAX_ENTRIES_PER_STEP: usize = 1_024;

pub(crate) struct Merger {
    pub shared: Arc<Shared>,
    /// They have the catalog. It is locked only to plan, begin and publish.
    rounds: Arc<Mutex<Rounds>>,
    /// One for small merges and one for large. A large one can take minutes, in which stacks would
    /// grow deep. Its result also lives far longer, and so should not keep small ones' files alive.
    lanes: [Lane; 2],
    turn: usize,
    /// The catalog's version at the last plan, how full the disk was, and whether the node was quiet.
    planned_for: (u64, Supply, bool),
    /// How many rounds had ended at the last look, and how many steps have found no work since the last.
    idle: (u64, u32),
    /// As of the last plan.
    index_debt: Debt,
    /// That plan found the files far larger than the data, and yet little waste in them.
    is_excess_live: bool,
}

/// Writes a batch of merges to one file.
struct Lane {
    writer: ImageWriter,
    waiting: VecDeque<Task>,
    current: Option<(Task, Layer, MergedRun)>,
    done: Vec<Replacement>,
    /// The ids of all the batch's input runs.
    inputs: BTreeSet<u64>,
}

struct Task {
    partition: PartitionId,
    /// Newest first.
    runs: Vec<Arc<Run>>,
    purged: Seqno,
}

/// A finished merge.
pub(crate) struct Replacement {
    pub partition: PartitionId,
    /// Oldest first.
    replaced: Vec<u64>,
    run: Arc<Run>,
}

impl Replacement {
    /// It does nothing if a whole image has replaced the runs meanwhile.
    pub fn apply(&self, slot: &mut Slot) {
        let is_input = |runs: &[Arc<Run>]| runs.iter().map(|it| it.id()).eq(self.replaced.clone());
        let Some(first) = slot.runs.windows(self.replaced.len()).position(is_input) else { return };
        let inputs = first..first + self.replaced.len();
        slot.layers.splice(inputs.clone(), [self.run.layer]);
        slot.runs.splice(inputs, [Arc::clone(&self.run)]);
        slot.hidden_bytes.take();
    }
}

impl Merger {
    pub fn new(shared: &Arc<Shared>, rounds: &Arc<Mutex<Rounds>>) -> Self {
        let lanes = [(); 2].map(|()| {
            let (waiting, current, done, inputs) = Default::default();
            Lane { writer: ImageWriter::new(&shared.files), waiting, current, done, inputs }
        });
        let (shared, rounds) = (Arc::clone(shared), Arc::clone(rounds));
        Self {
            shared,
            rounds,
            lanes,
            turn: 0,
            planned_for: (0, Supply::Plentiful, false),
            idle: (0, 0),
            index_debt: Debt::default(),
            is_excess_live: false,
        }
    }

    /// Does a bounded piece of work. Returns `false` if no merge is due, or none fits.
    pub fn step(&mut self) -> io::Result<bool> {
        let (space, options) = (self.shared.measure_space()?, self.shared.files.options);
        let unwritten: usize = self.lanes.iter().map(|lane| lane.writer.unwritten_bytes()).sum();
        if space.spendable_to_free(&options) > unwritten as u64 {
            self.plan(&options, space);
        } else if self.is_running() {
            self.abandon()?;
        }
        let has_work = self.is_running();
        self.shared.state.lock().backlog.merges_free_waste = has_work && !self.is_excess_live;
        if has_work {
            self.step_lane()?;
        }
        let mut state = self.shared.state.lock();
        state.merge_file_bytes = self.lanes.iter().map(|lane| lane.writer.written_bytes()).sum();
        // Writers are slowed only while merges run, since nothing else would end that.
        state.stats.index_debt = if has_work { self.index_debt } else { Debt::default() };
        let (rounds, steps) = self.idle;
        let steps = if rounds == state.stats.checkpoints_done { steps } else { 0 };
        self.idle = (state.stats.checkpoints_done, steps.saturating_add((!has_work).into()));
        state.owed_to_merges = self.is_running().then(|| self.owed_bytes());
        Ok(has_work)
    }

    fn is_running(&self) -> bool {
        self.lanes.iter().any(|lane| !lane.inputs.is_empty())
    }

    fn owed_bytes(&self) -> u64 {
        self.lanes
            .iter()
            .map(|lane| lane.writer.expected_bytes.saturating_sub(lane.writer.written_bytes()))
            .sum()
    }

    /// Gives each idle lane about a file's worth of merges, if the disk has room for them.
    fn plan(&mut self, options: &Options, space: Space) {
        let (supply, is_quiet) = (self.shared.supply(), self.idle.1 >= QUIET_STEPS);
        let now = (self.shared.state.lock().catalog_version, supply, is_quiet);
        // Requests can come all the time, and the end of a batch brings a plan anyway.
        let is_asked =
            !self.is_running() && self.shared.files.has_new_requests.swap(false, Relaxed);
        if self.lanes.iter().all(|lane| !lane.inputs.is_empty())
            || (std::mem::replace(&mut self.planned_for, now) == now && !is_asked)
        {
            return;
        }
        let rounds = Arc::clone(&self.rounds);
        let catalog = &rounds.lock().catalog;
        let slots = &catalog.manifest.slots;
        let excess_bytes = self.shared.state.lock().backlog.excess_bytes(supply, options);
        self.is_excess_live =
            excess_bytes > 0 && plan::for_space(slots, &catalog.files, options, supply).is_empty();
        let for_depth = plan::for_depth(slots, |run| self.is_busy(run));
        let is_shallow = for_depth.len() <= slots.len() / 16;
        let limit = self.shared.memory_limit.load(Relaxed);
        let (mut planned, debt) = memory::plan(slots, limit, is_quiet, is_shallow);
        self.index_debt = debt;
        planned.extend(for_depth);
        // Those merges free files too, which would otherwise be emptied run by run.
        if is_shallow || supply != Supply::Plentiful {
            planned.extend(plan::for_space(slots, &catalog.files, options, supply));
        }
        if planned.is_empty() && supply == Supply::Plentiful {
            planned = plan::for_parity(slots, options);
        }
        let spendable = space.spendable(options);
        let is_any_due = !planned.is_empty();
        if !is_any_due {
            planned = plan::for_census(slots);
        }
        self.admit(planned, slots, options, space, spendable);
        if is_any_due && !self.is_running() {
            let moves = plan::for_space(slots, &catalog.files, options, Supply::Exhausted);
            self.admit(moves, slots, options, space, space.spendable_to_free(options));
        }
    }

    fn admit(
        &mut self,
        planned: Vec<plan::Planned>,
        slots: &[Slot],
        options: &Options,
        space: Space,
        spendable: u64,
    ) {
        let file_bytes = space.file_bytes(options);
        let mut rooms =
            self.lanes.each_ref().map(|lane| if lane.inputs.is_empty() { file_bytes } else { 0 });
        for (index, places) in planned {
            let (slot, runs) = (&slots[index], &slots[index].runs[places]);
            let mut bytes: u64 = runs.iter().map(|run| run.stored_bytes()).sum();
            let lane = usize::from(bytes > options.checkpoint_file_bytes / 32);
            if rooms[lane] == 0 || slot.is_damaged() || runs.iter().any(|run| self.is_busy(run)) {
                continue;
            }
            if runs.len() == slot.runs.len() {
                bytes -= plan::garbage_bytes(slot);
            }
            // The log may have to wait for one merge, but not for several.
            let for_log = if self.is_running() { spendable / 2 } else { 0 };
            if self.owed_bytes() + bytes + for_log > spendable {
                continue;
            }
            rooms[lane] = rooms[lane].saturating_sub(bytes);
            self.lanes[lane].writer.expected_bytes += bytes;
            self.lanes[lane].inputs.extend(runs.iter().map(|run| run.id()));
            let runs = runs.iter().rev().cloned().collect();
            let task = Task { partition: index as PartitionId, runs, purged: slot.purged() };
            self.lanes[lane].waiting.push_back(task);
        }
    }

    fn is_busy(&self, run: &Run) -> bool {
        self.lanes.iter().any(|lane| lane.inputs.contains(&run.id()))
    }

    fn step_lane(&mut self) -> io::Result<()> {
        self.turn ^= usize::from(!self.lanes[self.turn ^ 1].inputs.is_empty());
        let (lane, shared) = (&mut self.lanes[self.turn], &self.shared);
        if lane.writer.unwritten_bytes() >= shared.files.options.transfer_bytes {
            lane.write(shared)
        } else if lane.current.is_some() {
            lane.merge_some(&shared.files)
        } else if let Some(task) = lane.waiting.pop_front() {
            let below = task.runs_below(&self.rounds.lock().catalog);
            below.map_or(Ok(()), |below| lane.begin(task, &below, &shared.files))
        } else {
            self.planned_for.0 = 0;
            lane.publish(shared, &self.rounds)
        }
    }

    /// Gives back the space of all unpublished merges.
    fn abandon(&mut self) -> io::Result<()> {
        self.lanes.iter_mut().try_for_each(|lane| {
            (lane.waiting, lane.current, lane.done, lane.inputs) = Default::default();
            lane.writer.abandon()
        })
    }
}

impl Lane {
    /// The new layer has the entries of the newest one, which say where the copy stood.
    fn begin(&mut self, task: Task, below: &[Arc<Run>], files: &Files) -> io::Result<()> {
        let [before, _] = LayerReader::around_run(task.partition, task.runs[0].layer);
        let Ok(batch) = task.read_entries(before, files) else { return Ok(()) };
        let (mut layer, merged) =
            (self.writer.end(), MergedRun::new(&task.runs, below, task.purged));
        layer.level = plan::merged_level(task.runs.iter().map(|run| run.layer.level));
        self.writer.put_entries(&mut layer, &batch)?;
        self.current = Some((task, layer, merged));
        Ok(())
    }

    fn merge_some(&mut self, files: &Files) -> io::Result<()> {
        let (_, layer, merged) = self.current.as_mut().expect("there is a merge");
        let (transfer_bytes, mut has_more) = (files.options.transfer_bytes, Ok(true));
        for _ in 0..(transfer_bytes / BYTES_PER_ENTRY).min(MAX_ENTRIES_PER_STEP) {
            has_more = merged.step();
            while let Some(block) = merged.writer.take_block() {
                self.writer.put_run_block(layer, &block);
            }
            if has_more != Ok(true) || self.writer.unwritten_bytes() >= transfer_bytes {
                break;
            }
        }
        let Some((task, mut layer, _)) = self.current.take_if(|_| has_more != Ok(true)) else {
            return Ok(());
        };
        let [_, after] = LayerReader::around_run(task.partition, task.runs[0].layer);
        let batch = has_more.and_then(|_| task.read_entries(after, files));
        self.writer.put_entries(&mut layer, batch.as_deref().unwrap_or_default())?;
        if let (Some(run), Ok(_)) = (self.writer.end_layer(&mut layer), batch) {
            let replaced = task.runs.iter().rev().map(|run| run.id()).collect();
            self.done.push(Replacement { partition: task.partition, replaced, run });
        }
        Ok(())
    }

    fn write(&mut self, shared: &Shared) -> io::Result<()> {
        let length = self.writer.write()?;
        let stats = &mut shared.state.lock().stats;
        stats.checkpoint_written_bytes += length;
        stats.merge_written_bytes += length;
        Ok(())
    }

    fn publish(&mut self, shared: &Shared, rounds: &Mutex<Rounds>) -> io::Result<()> {
        self.write(shared)?;
        let (file, done) = (self.writer.close()?, std::mem::take(&mut self.done));
        let mut rounds = rounds.lock();
        rounds.catalog.files.extend(file);
        for merge in &done {
            merge.apply(&mut rounds.catalog.manifest.slots[usize::from(merge.partition)]);
        }
        rounds.catalog.publish(&Vec::from_iter(done.iter().map(|merge| merge.partition)))?;
        done.iter().for_each(|merge| rounds.note_merged(merge));
        shared.state.lock().stats.merges_done += done.len() as u64;
        (self.inputs, self.writer.expected_bytes) = Default::default();
        Ok(())
    }
}

impl Task {
    /// `None` if a whole image has replaced its runs.
    fn runs_below(&self, catalog: &Catalog) -> Option<Vec<Arc<Run>>> {
        let stack = &catalog.manifest.slots[usize::from(self.partition)].runs;
        let oldest = self.runs.last().expect("a merge has runs").id();
        Some(stack[..stack.iter().position(|run| run.id() == oldest)?].to_vec())
    }

    /// The entries on one side of the newest run, as a batch.
    fn read_entries(&self, mut reader: LayerReader, files: &Files) -> Result<Vec<u8>, BadBlock> {
        let mut copy = Batch(self.partition, Vec::new());
        let file = files.open(reader.layer.file);
        let scanner = &mut Scanner::new(&files.options);
        match file.and_then(|file| reader.replay(&mut copy, (&*file, scanner), |_| true)) {
            Ok(true) => Ok(copy.1),
            Ok(false) => Err(self.runs[0].fail(io::ErrorKind::InvalidData.into())),
            Err(error) => Err(self.runs[0].fail(error)),
        }
    }
}

#[derive(Default)]
struct Batch(PartitionId, Vec<u8>);

impl Replay for Batch {
    fn replay(&mut self, entry: &[u8]) -> Result<(), Malformed> {
        put_entry(&mut self.1, self.0, entry);
        Ok(())
    }

    fn mark_damaged(&mut self) {
        unreachable!("only carried entries have marks of damage")
    }
}
