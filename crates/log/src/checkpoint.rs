//! Shares one thread among rounds, merges and the scrubber, and keeps account of the disk's space.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use braidstream_replication::PartitionId;
use rand::RngExt;
use rand::rngs::Xoshiro256PlusPlus;

use crate::catalog::Catalog;
use crate::manifest::Manifest;
use crate::merges::Merges;
use crate::rounds::Rounds;
use crate::scrubber::Scrubber;
use crate::space::Supply;
use crate::store::Shared;
use crate::{Error, Intake};

/// Merges get one step in two, or in this many while memory or the log waits for a round.
const HURRIED_STEPS_PER_MERGE: u64 = 4;

/// Writes images, merges runs and reclaims what they supersede. Its failures stop the log too.
pub struct Checkpointer {
    pub(crate) shared: Arc<Shared>,
    rounds: Rounds,
    merges: Merges,
    scrubber: Scrubber,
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
        let scrubber = Scrubber::new(&shared, random.clone().random_range(0..manifest.slots.len()));
        let rounds = Rounds::new(&shared.files, random, Catalog::open(&shared, manifest, files)?);
        let merges = Merges::new(&shared.files);
        let this = Self { shared, rounds, merges, scrubber, damaged: BTreeSet::new(), steps: 0 };
        this.measure_space().map(|_| this)
    }

    /// Does a bounded piece of work. Returns `false` if it must wait for the log to grow or sync,
    /// or for an image. Any step may change [`crate::Store::wanted_image`], or give a new stack.
    pub fn step(&mut self) -> Result<bool, Error> {
        let shared = Arc::clone(&self.shared);
        shared.unless_failed(|| self.try_step(&shared))
    }

    /// Checks up to one transfer of the runs on disk. The next step reports what it has found.
    pub fn scrub(&mut self) {
        self.scrubber.step(&self.shared, &self.rounds.catalog.manifest);
    }

    /// Call it once.
    pub fn intake(&self) -> Intake {
        Intake::new(&self.shared)
    }

    fn try_step(&mut self, shared: &Shared) -> io::Result<bool> {
        if shared.files.take_damage()? {
            self.announce_damage();
        }
        self.rounds.catalog.retire_unpinned()?;
        let (supply, options) = (self.measure_space()?, &shared.files.options);
        let space = shared.state.lock().space;
        if supply != Supply::Plentiful {
            shared.files.remove_spares()?;
        }
        if space.spendable_to_free(options) > self.merges.unwritten_bytes() {
            self.merges.plan(&self.rounds.catalog, options, space, supply);
        } else if self.merges.is_running() {
            self.merges.abandon()?;
        }

        self.steps += 1;
        let period = if shared.is_hurried() { HURRIED_STEPS_PER_MERGE } else { 2 };
        let is_merging = self.merges.is_running();
        // New expiries log little and rewrite whole values, so a round can outgrow what is kept for it.
        let needed = self.merges.owed_bytes() + self.rounds.catalog.largest_stack_bytes;
        let has_room = space.lets_log_grow(needed + space.file_bytes(options), options);
        let is_rounds_turn = !is_merging || (has_room && !self.steps.is_multiple_of(period));
        if is_rounds_turn && self.rounds.step(shared, space)? {
            return Ok(true);
        }
        if is_merging {
            let published = self.merges.step(shared, &mut self.rounds.catalog)?;
            published.iter().for_each(|merge| self.rounds.note_merged(merge));
        }
        Ok(is_merging)
    }

    fn measure_space(&self) -> io::Result<Supply> {
        let shared = &self.shared;
        let mut state = shared.state.lock();
        state.open_file_bytes = self.rounds.written_bytes() + self.merges.written_bytes();
        state.owed_to_merges = self.merges.owed_bytes();
        drop(state);
        let (space, used) = (shared.measure_space()?, shared.state.lock().stats.checkpoint_bytes);
        let room = space.room(used, self.rounds.catalog.largest_stack_bytes, &shared.files.options);
        shared.disk_room.store(room, Relaxed);
        Ok(Supply::of(room, used))
    }

    fn announce_damage(&mut self) {
        let catalog = &self.rounds.catalog;
        let mut is_new = false;
        for (partition, slot) in (0..=PartitionId::MAX).zip(&catalog.manifest.slots) {
            for run in slot.runs.iter().filter(|it| it.is_damaged() && self.damaged.insert(it.id()))
            {
                catalog.announce(partition);
                let mut state = self.shared.state.lock();
                state.stats.damaged_runs += 1;
                state.damage.push((partition, run.layer.file));
                is_new = true;
            }
        }
        self.rounds.is_owed |= is_new;
    }
}
