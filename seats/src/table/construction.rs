//! Every way to make a table. None has a default to fall back on, so whoever adds a field must say
//! what becomes of it in each.

use braidstream_log::run::Stack;
use braidstream_node::ClusterVersion;
use braidstream_replication::PartitionId;

use crate::table::expiry::Search;
use crate::table::hasher::KeyHasher;
use crate::table::items::Items;
use crate::table::metadata::Metadata;
use crate::table::residency::Residency;
use crate::table::session_memory::Charge;
use crate::table::warming::Warming;
use crate::table::watch::Youth;
use crate::table::{FIRST_VERSION_WITH_NOTES, Table};

/// What all of a partition's tables on one node have in common.
struct Identity {
    partition: PartitionId,
    cluster_version: ClusterVersion,
    session_charge: Charge,
    youth: Youth,
    warming: Warming,
}

/// What a table has committed. These parts describe each other, so they are only taken together.
struct Contents {
    hasher: KeyHasher,
    items: Items,
    metadata: Metadata,
    search: Search,
}

impl Contents {
    /// Of a table that shares nothing with any other.
    fn new(items: Items, metadata: Metadata) -> Self {
        let (hasher, search) = (KeyHasher::default(), Search::over(&items));
        Self { hasher, items, metadata, search }
    }

    fn empty(residency: Residency) -> Self {
        Self::new(Items::new(residency), Metadata::default())
    }
}

/// An empty table of partition 0.
impl Default for Table {
    fn default() -> Self {
        let (cluster_version, session_charge, youth, warming) = Default::default();
        let identity = Identity { partition: 0, cluster_version, session_charge, youth, warming };
        Self::new(identity, Contents::empty(Residency::default()))
    }
}

impl Table {
    /// It has staged nothing, and nobody waits on it.
    fn new(identity: Identity, contents: Contents) -> Self {
        let Identity { partition, cluster_version, session_charge, youth, warming } = identity;
        let Contents { hasher, mut items, metadata, search } = contents;
        items.youth = youth;
        let (pending, mark, events, wait_queues, hand, ancestry) = Default::default();
        Self {
            partition,
            cluster_version,
            session_charge,
            hasher,
            items,
            metadata,
            search,
            ancestry,
            pending,
            mark,
            events,
            wait_queues,
            hand,
            warming,
        }
    }

    fn identity(&self) -> Identity {
        Identity {
            partition: self.partition,
            cluster_version: self.cluster_version.clone(),
            session_charge: self.session_charge.sibling(),
            youth: self.items.youth.of_replacement(),
            warming: Warming::by(self.warming.warmer.clone()),
        }
    }

    /// An empty table of a cluster whose members all read notes.
    pub fn with_notes() -> Self {
        let mut table = Self::default();
        table.follow_cluster_version(ClusterVersion::new(FIRST_VERSION_WITH_NOTES));
        table
    }

    /// An empty table to take this one's place.
    pub fn replacement(&self) -> Self {
        Self::new(self.identity(), Contents::empty(self.items.residency.of_replacement()))
    }

    /// A copy of what is committed.
    pub(super) fn forked(&self) -> Self {
        let mut items = self.items.clone();
        if items.residency.imaged.is_some() {
            items.count_as_imaged();
        }
        items.residency = self.items.residency.of_fork(items.seqno);
        let (hasher, metadata) = (self.hasher.clone(), self.metadata.clone());
        let search = self.search.clone();
        let contents = Contents { hasher, items, metadata, search };
        Self { ancestry: self.ancestry.clone(), ..Self::new(self.identity(), contents) }
    }

    /// The default table, [reopened](Self::reopen).
    pub fn open(stack: Stack) -> Self {
        let mut table = Self::default();
        table.reopen(stack);
        table
    }

    /// Becomes a table that has all its keys in these runs.
    pub fn reopen(&mut self, stack: Stack) {
        if stack.runs().is_empty() {
            return *self = self.replacement();
        }
        // If the read fails the stack is damaged, and so the copy fails.
        let state =
            stack.read_state().ok().flatten().and_then(|it| Metadata::decode_stored(&it).ok());
        let (metadata, size) = state.unwrap_or_default();
        let has_lost_state =
            size.is_none() && !stack.runs()[0].has_old_layout() && !stack.is_damaged();
        let items = Items::in_runs(&stack, size);
        *self = Self::new(self.identity(), Contents::new(items, metadata));
        self.charge_sessions();
        // It does not know yet whether a copy is away and needs its tombstones.
        self.lie_on(stack);
        if has_lost_state {
            self.count_keys_of_databases();
            self.note_stray_parcel();
        }
    }
}

#[cfg(test)]
mod tests {
    use braidstream_replication::{Snapshot, State};

    use super::*;

    /// A successor invalidates what clients have cached of its partition, as after `mend`.
    #[test]
    fn every_table_that_follows_another_has_its_partition_and_version() {
        let mut table = Table::with_notes();
        table.partition = 7;
        let (mut image, mut blocks) = (table.sorted_run(1), Vec::new());
        while image.next_chunk(blocks.push_mut(Vec::new())) {}
        table.reopen(Stack::default().with_run(blocks));
        for next in [table.fork(), table.replacement(), table] {
            assert_eq!((next.partition, next.writes_notes()), (7, true));
        }
    }
}
