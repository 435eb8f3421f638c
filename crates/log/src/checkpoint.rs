//! The checkpoint thread's work: it advances checkpoint rounds, and tracks disk space.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use braidstream_replication::PartitionId;
use parking_lot::Mutex;
use rand::RngExt;
use rand::rngs::Xoshiro256PlusPlus;

use crate::catalog::Catalog;
use crate::manifest::Manifest;
use crate::merges::Merger;
use crate::rounds::Rounds;
use crate::scrubber::Scrubber;
use crate::space::{Space, Supply};
use crate::store::Shared;
use crate::{Cause, Damage, Error, FileName, Intake, fallback};

/// Writes images, merges runs and reclaims what they supersede. Its failures stop the log too.
pub struct Checkpointer {
    pub(crate) shared: Arc<Shared>,
    rounds: Arc<Mutex<Rounds>>,
    /// It gets every other step, until it is taken to a thread of its own.
    pub(crate) merger: Option<Merger>,
    pub(crate) scrubber: Option<Scrubber>,
    /// The ids of the damaged runs whose tables have been told.
    damaged: BTreeSet<u64>,
    steps: u64,
}

impl Checkpointer {
    pub(crate) fn open(
        shared: Arc<Shared>,
        random: Xoshiro256PlusPlus,
        manifest: Manifest,
        files: BTreeMap<u64, u64>,
    ) -> io::Result<Self> {
        let first_scrubbed = random.clone().random_range(0..manifest.slots.len());
        let rounds = Rounds::new(&shared.files, random, Catalog::open(&shared, manifest, files)?);
        measure_room(&shared, &rounds)?;
        let rounds = Arc::new(Mutex::new(rounds));
        let merger = Some(Merger::new(&shared, &rounds));
        let scrubber = Some(Scrubber::new(&shared, &rounds, first_scrubbed));
        Ok(Self { shared, rounds, merger, scrubber, damaged: BTreeSet::new(), steps: 0 })
    }

    /// Does a bounded piece of work. Returns `false` if it must wait for the log to grow or sync,
    /// or for an image. Any step may change [`crate::Store::wanted_image`], or give a new stack.
    pub fn step(&mut self) -> Result<bool, Error> {
        let shared = Arc::clone(&self.shared);
        shared.unless_failed(|| self.try_step(&shared))
    }

    /// Checks up to one transfer of the runs on disk. The next step reports what it has found.
    pub fn scrub(&mut self) {
        self.scrubber.iter_mut().for_each(Scrubber::step);
    }

    /// Whether a run in which a bad block was found has yet to be replaced.
    pub fn has_damaged_run(&self) -> bool {
        self.rounds.lock().catalog.manifest.slots.iter().any(|slot| slot.is_damaged())
    }

    /// Call it once.
    pub fn intake(&self) -> Intake {
        Intake::new(&self.shared)
    }

    fn try_step(&mut self, shared: &Shared) -> io::Result<bool> {
        if shared.files.take_damage()? {
            self.announce_damage();
        }
        self.steps += 1;
        let is_merging = shared.state.lock().owed_to_merges.is_some();
        let is_mergers_turn = is_merging && self.merger.is_some() && self.steps.is_multiple_of(2);
        if !is_mergers_turn && self.step_round(shared)? {
            return Ok(true);
        }
        self.merger.as_mut().map_or(Ok(false), Merger::step)
    }

    fn step_round(&self, shared: &Shared) -> io::Result<bool> {
        let (mut rounds, options) = (self.rounds.lock(), &shared.files.options);
        fallback::drop_if_released(shared, &mut rounds.catalog)?;
        rounds.catalog.retire_unpinned()?;
        let space = measure_room(shared, &rounds)?;
        if shared.supply() != Supply::Plentiful {
            shared.files.remove_spares()?;
        }
        // New expiries log little and rewrite whole values, so a round can outgrow what is kept for it.
        let needed = rounds.catalog.largest_stack_bytes + space.file_bytes(options);
        let owed_to_merges = shared.state.lock().owed_to_merges;
        let has_room =
            owed_to_merges.is_none_or(|owed| space.lets_log_grow(owed + needed, options));
        Ok(has_room && rounds.step(shared, space)?)
    }

    fn announce_damage(&mut self) {
        let mut rounds = self.rounds.lock();
        let catalog = &rounds.catalog;
        let mut is_new = false;
        for (partition, slot) in (0..=PartitionId::MAX).zip(&catalog.manifest.slots) {
            for run in slot.runs.iter().filter(|it| it.is_damaged() && self.damaged.insert(it.id()))
            {
                catalog.announce(partition);
                let mut state = self.shared.state.lock();
                state.stats.damaged_runs += 1;
                let cause = Cause::Run(FileName::Checkpoint(run.layer.file));
                state.damage.push(Damage { cause, partitions: vec![partition] });
                is_new = true;
            }
        }
        rounds.is_owed |= is_new;
    }
}

fn measure_room(shared: &Shared, rounds: &Rounds) -> io::Result<Space> {
    shared.state.lock().round_file_bytes = rounds.written_bytes();
    let (space, used) = (shared.measure_space()?, shared.state.lock().stats.checkpoint_bytes);
    let room = space.room(used, rounds.catalog.largest_stack_bytes, &shared.files.options);
    shared.disk_room.store(room, Relaxed);
    let mut state = shared.state.lock();
    let for_merges = state.owed_to_merges.unwrap_or(0) + rounds.catalog.largest_stack_bytes;
    state.stats.slack_bytes = space.spendable(&shared.files.options).saturating_sub(for_merges);
    Ok(space)
}
