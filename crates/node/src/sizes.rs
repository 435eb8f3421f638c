//! What each of a node's tables takes, or will once it has caught up (rule D2).

use braidstream_replication::PartitionId;

use crate::Settings;

/// Copies may pass the limit by this fraction, since writes on their way do so on any full node.
const LIMIT_PER_EXCESS: u64 = 16;
/// Two copies of the same data can differ by this fraction.
const SIZE_PER_DIFFERENCE: u64 = 32;
/// The snapshots that arrive at once may take this fraction of the memory limit, or the minimum.
const LIMIT_PER_ARRIVING: u64 = 4;
const MIN_ARRIVING_BYTES: u64 = 64 << 20;

pub(crate) struct Sizes {
    /// The most data that the node takes.
    pub capacity: u64,
    backlog_bytes: u64,
    max_arriving_bytes: u64,
    tables: Vec<Size>,
    total: u64,
    /// The sums of the sizes that catch-ups will end with, and of the snapshots that they bring.
    pub reserved: u64,
    pub arriving: u64,
}

#[derive(Clone, Copy, Default)]
struct Size {
    present: u64,
    reserved: u64,
    /// At most half the room, so that a snapshot which never ends does not keep out the rest.
    arriving: u64,
}

impl Size {
    fn bytes(self) -> u64 {
        self.present.max(self.reserved)
    }
}

impl Sizes {
    pub fn new(partitions: usize, settings: &Settings) -> Self {
        let (capacity, backlog_bytes) = (settings.data_limit_bytes, settings.table_backlog_bytes);
        let tables = vec![Size::default(); partitions];
        let max_arriving_bytes =
            MIN_ARRIVING_BYTES.max(settings.memory_limit_bytes / LIMIT_PER_ARRIVING);
        Self {
            capacity,
            backlog_bytes,
            max_arriving_bytes,
            tables,
            total: 0,
            reserved: 0,
            arriving: 0,
        }
    }

    pub fn present(&self, partition: PartitionId) -> u64 {
        self.tables[usize::from(partition)].present
    }

    pub fn awaits_snapshot(&self, partition: PartitionId) -> bool {
        self.tables[usize::from(partition)].reserved > 0
    }

    /// Whether the other tables' snapshots leave no room for this one, since no checkpoint can free
    /// what half a snapshot takes.
    pub fn is_crowded_out(&self, partition: PartitionId, bytes: u64) -> bool {
        let others = self.arriving - self.tables[usize::from(partition)].arriving;
        others + bytes.min(self.max_arriving_bytes / 2) > self.max_arriving_bytes
    }

    pub fn set_present(&mut self, partition: PartitionId, bytes: u64) {
        self.change(partition, |size| size.present = bytes);
    }

    /// Replaces the table's reservation, unless there is no room for that.
    pub fn reserve(&mut self, partition: PartitionId, bytes: u64, is_forced: bool) -> bool {
        // The number is a peer's.
        let bytes = bytes.min(u64::MAX >> PartitionId::BITS >> 1);
        let held = self.tables[usize::from(partition)].bytes();
        let growth = bytes.saturating_sub(held);
        let limit =
            self.capacity.saturating_add(self.capacity / LIMIT_PER_EXCESS + self.backlog_bytes);
        let fits = growth <= held / SIZE_PER_DIFFERENCE || self.total + growth <= limit;
        if fits || is_forced {
            self.change(partition, |size| size.reserved = bytes);
            self.expect(partition, bytes);
        }
        fits || is_forced
    }

    /// Says how large the table's snapshot is, which may be far less than the table.
    pub fn expect(&mut self, partition: PartitionId, bytes: u64) {
        let counted = bytes.min(self.max_arriving_bytes / 2);
        self.change(partition, |size| size.arriving = counted);
    }

    /// The size that was expected is only the producer's guess.
    pub fn note_arrived(&mut self, partition: PartitionId, bytes: u64) {
        if self.awaits_snapshot(partition) {
            self.expect(partition, bytes.max(self.tables[usize::from(partition)].arriving));
        }
    }

    /// The reservation stands for the table until its shard next tells its size.
    pub fn note_installed(&mut self, partition: PartitionId) {
        self.change(partition, |size| *size = Size { present: size.bytes(), ..Size::default() });
    }

    fn change(&mut self, partition: PartitionId, change: impl FnOnce(&mut Size)) {
        let size = &mut self.tables[usize::from(partition)];
        self.total -= size.bytes();
        self.reserved -= size.reserved;
        self.arriving -= size.arriving;
        change(size);
        self.arriving += size.arriving;
        self.reserved += size.reserved;
        self.total += size.bytes();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn snapshots_that_arrive_at_once_take_a_quarter_of_the_limit() {
        let settings = Settings { memory_limit_bytes: 400 << 20, ..Settings::default() };
        let (mut sizes, bytes) = (Sizes::new(128, &settings), 10 << 20);
        let admit = |&it: &_| !sizes.is_crowded_out(it, bytes) && sizes.reserve(it, bytes, true);
        assert_eq!((0..128).filter(admit).count(), 10);
        assert!(!sizes.is_crowded_out(0, bytes), "a repeated offer keeps its place");
        sizes.note_installed(0);
        assert!(!sizes.is_crowded_out(10, bytes));

        (1..10).for_each(|it| sizes.note_installed(it));
        sizes.reserve(0, 1 << 40, true);
        assert!(!sizes.is_crowded_out(1, 1 << 40), "one alone keeps out no other");
    }

    #[test]
    fn a_partial_snapshot_counts_as_what_was_expected_or_has_come() {
        let settings = Settings { memory_limit_bytes: 400 << 20, ..Settings::default() };
        let mut sizes = Sizes::new(128, &settings);
        for partition in 0..100 {
            assert!(!sizes.is_crowded_out(partition, 1 << 20));
            sizes.reserve(partition, 1 << 30, true);
            sizes.expect(partition, 1 << 20);
        }
        assert!(sizes.is_crowded_out(100, 1 << 20));
        (1..10).for_each(|it| sizes.note_installed(it));
        assert!(!sizes.is_crowded_out(100, 1 << 20));
        sizes.note_arrived(0, 10 << 20);
        assert!(sizes.is_crowded_out(100, 1 << 20));
    }

    #[test]
    fn snapshots_share_the_room_and_one_that_adds_nothing_needs_none() {
        let settings =
            Settings { data_limit_bytes: 1600, table_backlog_bytes: 0, ..Settings::default() };
        let mut sizes = Sizes::new(3, &settings);
        sizes.set_present(0, 400);
        assert!(sizes.reserve(0, 1000, false));
        assert!(!sizes.reserve(1, 1000, false) && sizes.reserve(1, 700, false));
        sizes.note_installed(1);
        assert!(!sizes.reserve(2, 1, false));
        assert!(sizes.reserve(0, 0, false) && sizes.reserve(2, 600, false), "its stream has ended");
        assert!(sizes.reserve(0, 5000, true));
        assert!(sizes.reserve(1, 710, false) && !sizes.reserve(1, 800, false));
    }
}
