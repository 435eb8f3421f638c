//! The table: committed items, with the active's pending changes on top.

use braidstream_log::run;
use braidstream_node::{ClusterVersion, Moment};
use braidstream_replication::{Malformed, PartitionId, Seqno, State};

use crate::blocking::WaitQueues;
use crate::pubsub::key_events::StagedEvents;
use crate::table::change::{change_time, is_valid};
use crate::table::eviction::EvictionHand;
use crate::table::expiry::Search;
use crate::table::hasher::KeyHasher;
use crate::table::image::{TableImage, absorb_block};
use crate::table::items::Items;
use crate::table::metadata::Metadata;
use crate::table::outcome::{Outcome, builds_on_old_value};
use crate::table::pending::Pending;
use crate::table::session_memory::Charge;
use crate::table::sessions::Sessions;
use crate::table::size::{Growth, Outline};
use crate::table::snapshot::{Chunk, read_chunk};
use crate::table::warming::Warming;
use crate::table::watch::Ancestry;
use crate::table::writer::Writer;
use crate::table::{
    ChunkItem, Effect, FIRST_VERSION_WITH_NOTES, Note, Scratch, TableSnapshot, Txn, notes,
    put_without_notes,
};

/// Pages that one call of [`Table::purge_tombstones`] sweeps.
const SWEEP_STEPS_PER_PURGE: usize = 16;

/// One partition's keys. Only [`construction`](super::construction) makes one.
pub struct Table {
    pub(crate) partition: PartitionId,
    pub(crate) hasher: KeyHasher,
    pub(crate) items: Items,
    pub(crate) pending: Pending,
    pub metadata: Metadata,
    pub(super) session_charge: Charge,
    pub(super) mark: Option<Box<Mark>>,
    pub(crate) events: StagedEvents,
    pub(crate) wait_queues: WaitQueues,
    pub(super) search: Search,
    pub(super) hand: EvictionHand,
    pub(crate) warming: Warming,
    pub(super) ancestry: Ancestry,
    pub(super) cluster_version: ClusterVersion,
}

/// The state at which a [`digest_mark`](crate::table::digest_mark) was applied.
pub struct Mark {
    pub token: u64,
    pub seqno: Seqno,
    pub snapshot: TableSnapshot,
}

impl Table {
    pub fn follow_cluster_version(&mut self, version: ClusterVersion) {
        self.cluster_version = version;
    }

    /// Whether its changes and snapshots are of version 3, which 0.7.0 refuses.
    #[inline]
    pub fn writes_notes(&self) -> bool {
        self.cluster_version.get() >= FIRST_VERSION_WITH_NOTES
    }

    /// Starts a transaction on the active. It sees the pending changes, and deletes the overdue
    /// keys that it touches (W7).
    #[inline]
    pub fn begin<'a>(&self, now: impl Into<Moment>, scratch: &'a mut Scratch) -> Txn<'_, 'a> {
        Txn::new(self, Some(&self.pending), now.into(), scratch)
    }

    /// Starts a read of committed state. A key is there until its deletion is committed.
    pub fn begin_stale<'a>(&self, now: impl Into<Moment>, scratch: &'a mut Scratch) -> Txn<'_, 'a> {
        Txn::new(self, None, now.into(), scratch)
    }

    /// Shows a proposed or inherited change to later transactions, until it is applied or
    /// discarded. Changes are staged in the order of their seqnos.
    pub fn stage(&mut self, seqno: Seqno, change: &[u8]) {
        self.pending.newest = seqno;
        for note in notes(change) {
            if let Note::Session(record) = note {
                let committed = || Box::new(self.metadata.sessions.clone());
                self.pending.sessions.get_or_insert_with(committed).apply_note(record);
                self.charge_sessions();
            } else if let Note::Site(record) = note {
                self.pending.site = super::standby::decode(record).ok();
                // Blocked clients must learn that the partition has stopped selling.
                self.wait_queues.wake_all();
            }
        }
        let outline = Outline::visiting(change, |effect| {
            let Some(key) = effect.key() else { return };
            if builds_on_old_value(effect) && self.pending.get(self.hasher.key(key)).is_none() {
                self.pending.is_loading = true;
                self.items.load(self.hasher.key(key));
                self.pending.is_loading = false;
            }
            let key = self.hasher.key(key);
            let outcome = Outcome { key, seqno };
            let slot = outcome.staged(effect, self.pending.supersede(key), &self.items);
            self.pending.push(seqno, slot);
        });
        self.pending.note_outline(seqno, outline);
    }

    /// Applies committed changes, whose cache misses then overlap. Any that were staged must come
    /// in that order.
    pub fn apply_all<'a>(&mut self, changes: impl Iterator<Item = (Seqno, &'a [u8])> + Clone) {
        changes.clone().for_each(|(_, change)| self.metadata.follow(change));
        if !self.metadata.sessions.is_empty() {
            self.charge_sessions();
        }
        if let Some(time) = changes.clone().next().and_then(|(_, change)| change_time(change)) {
            self.age_uses(time);
        }
        if self.is_cold() {
            return self.apply_over_runs(changes);
        }
        let Self { hasher, items, pending, mark, .. } = self;
        let mut writer = Writer::new(items);
        changes.for_each(|change| _ = apply_change(change, hasher, pending, mark, &mut writer));
    }

    /// As the staged changes leave them.
    pub fn sessions(&self) -> &Sessions {
        self.pending.sessions.as_deref().unwrap_or(&self.metadata.sessions)
    }

    /// Forgets every staged change, after an abort or a demotion.
    pub fn discard_pending(&mut self) {
        // This second panic fails the copy, which one in staging alone does not.
        assert!(!self.pending.is_loading, "a panic in staging may have harmed what is committed");
        self.pending = Pending::default();
        // Staging may have loaded keys, and has kept others from being evicted.
        self.hand.restart();
    }

    /// Gives up the tombstones up to a seqno: a snapshot since an earlier one is a full image.
    ///
    /// It frees a bounded number, and returns whether another call would free more. Later
    /// deletions free them too. Without any call, tombstones are purged when they outweigh the
    /// live items, and are [no longer young](Self::age_tombstones).
    pub fn purge_tombstones(&mut self, up_to: Seqno) -> bool {
        self.items.purge(up_to);
        self.items.allow_purge();
        (0..SWEEP_STEPS_PER_PURGE).all(|_| self.items.sweep_step())
    }

    /// Lets tombstones outweigh the live items several times over, for a copy that is away.
    pub fn spare_tombstones(&mut self, is_spared: bool) {
        self.items.spares_tombstones = is_spared;
    }

    /// Freezes what its runs lack as one more, or everything if it has none.
    pub fn sorted_run(&mut self, seed: u64) -> TableImage {
        let mut image = TableImage::new(&self.items, seed);
        image.lay_over(self.items.residency.runs());
        image.set_state(&self.state());
        self.items.note_size_at_image();
        self.items.count_as_imaged();
        self.items.residency.note_image(image.seqno());
        image
    }

    /// Its [metadata](super::metadata) and size.
    pub(super) fn state(&self) -> Vec<u8> {
        self.metadata.encode(self.items.size())
    }

    /// Whether [`Self::data_bytes`] rests on no guess.
    pub fn has_exact_size(&self) -> bool {
        !self.items.size().is_guess
    }

    /// The last digest mark applied. Take it soon: it keeps replaced items in memory.
    pub fn take_mark(&mut self) -> Option<Mark> {
        self.mark.take().map(|mark| *mark)
    }

    /// Committed keys, including overdue ones that are not deleted yet.
    pub fn len(&self) -> usize {
        self.items.total().count
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// An estimate of the memory that committed items and tombstones take, with the runs' indexes.
    pub fn memory_bytes(&self) -> usize {
        self.items.live.bytes
            + self.items.tombstones.bytes
            + self.items.fingerprints.memory_bytes()
            + self.index_bytes()
            + self.session_bytes()
    }

    /// The tombstones' part of that.
    pub fn tombstone_bytes(&self) -> usize {
        self.items.tombstones.bytes
    }

    /// The part that the runs' indexes and filters take.
    pub fn index_bytes(&self) -> usize {
        self.items.residency.index_bytes
    }

    /// The live keys' records and rows, plus a fixed amount for each key, in memory or not.
    pub fn data_bytes(&self) -> usize {
        self.items.total().bytes
    }

    /// About what checkpoints have yet to write of it. That can be far more than was logged.
    #[inline]
    pub fn unwritten_bytes(&self) -> usize {
        self.items.unwritten_bytes()
    }

    /// Moves some items to new allocations, and returns whether others are left. The allocator fills
    /// one of its pages after another, so the rest of them are empty once every table has done this.
    pub fn compact(&mut self) -> bool {
        self.items.compact_step()
    }
}

impl State for Table {
    type Snapshot = TableSnapshot;

    fn is_valid_change(change: &[u8]) -> bool {
        is_valid(change)
    }

    fn put_change_for_observer(change: &[u8], out: &mut Vec<u8>) {
        put_without_notes(change, out);
    }

    fn apply(&mut self, seqno: Seqno, change: &[u8]) {
        self.apply_all(std::iter::once((seqno, change)));
    }

    fn snapshot(&self, since: Seqno) -> TableSnapshot {
        TableSnapshot::new(&self.items, since).with_state(self.writes_notes().then(|| self.state()))
    }

    fn fork(&self) -> Self {
        self.forked()
    }

    fn absorb(&mut self, chunk: &[u8]) -> Result<(), Malformed> {
        if run::is_block(chunk) {
            return absorb_block(&mut self.items, &self.hasher, chunk);
        }
        let chunk = read_chunk(chunk)?;
        self.load_for_chunk(&chunk);
        let (Chunk { header, items, state, is_version_3, .. }, before) =
            (chunk, self.items.in_memory());
        self.items.seqno = self.items.seqno.max(header.seqno);
        self.items.purge(header.purged);
        let mut writer = Writer::new(&mut self.items);
        for ChunkItem { seqno, effect } in items {
            let key = self.hasher.key(effect.key().expect("an item has a key"));
            Outcome { key, seqno }.absorb(effect, &mut writer);
        }
        drop(writer);
        let (metadata, size) = state.unzip();
        self.metadata = metadata.unwrap_or_default();
        self.charge_sessions();
        let growth = Growth::from(self.items.in_memory()) - before.into();
        let residency = &mut self.items.residency;
        match size {
            // A table that has every key in memory counts for itself.
            _ if !residency.is_cold => {}
            Some(size) => residency.ledger.set(size, header.seqno),
            None if is_version_3 => {}
            None => residency.ledger.add(growth),
        }
        if residency.is_cold && size.map_or(!is_version_3, |it| it.is_guess) {
            residency.note_guess(header.seqno);
        }
        Ok(())
    }
}

/// A staged change is not decoded again, and any other only once.
#[inline(always)]
pub(super) fn apply_change(
    (seqno, change): (Seqno, &[u8]),
    hasher: &KeyHasher,
    pending: &mut Pending,
    mark: &mut Option<Box<Mark>>,
    writer: &mut Writer,
) -> Outline {
    writer.reach(seqno);
    if let Some(growth) = pending.growth_if_ready(seqno) {
        while let Some(slot) = pending.retire(seqno) {
            writer.push(seqno, slot);
        }
        return growth.into();
    }
    Outline::visiting(change, |effect| {
        if let Effect::DigestMark { token } = effect {
            let snapshot = TableSnapshot::new(writer.flush(), 0);
            *mark = Some(Box::new(Mark { token, seqno, snapshot }));
        }
        let Some(key) = effect.key() else { return };
        let outcome = Outcome { key: hasher.key(key), seqno };
        let slot = outcome.committed(effect, pending, writer);
        writer.push(seqno, slot);
    })
}
