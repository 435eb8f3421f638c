//! Which partitions a round leaves for a later one, if only memory has asked for it (rule D2).
//!
//! A run costs memory, time and two blocks of the disk, however little it has. Where many partitions
//! share little memory, a run for each in every round would cost more than the keys in them.

use braidstream_replication::PartitionId;

/// A partition that has logged this much since its last image is worth a run.
const WORTHWHILE_BYTES: u64 = 64 << 10;
/// A round leaves nothing out unless this fraction of the memory limit is unwritten. So the round that
/// shows a node to be full, by freeing too little, is a whole one.
const LIMIT_PER_UNWRITTEN: u64 = 16;
/// Nor does it if the changes take this many times more in memory than in the log, which is all that it sees.
const MAX_EXPANSION: u64 = 2;

/// Takes what each partition that may wait has logged, and what all have. Returns those that have logged
/// least, with up to half of it all.
pub(crate) fn left_for_later(
    mut may_wait: Vec<(u64, PartitionId)>,
    logged_bytes: u64,
    unwritten_bytes: u64,
    memory_limit: u64,
) -> impl Iterator<Item = PartitionId> {
    let usual = memory_limit / LIMIT_PER_UNWRITTEN..=MAX_EXPANSION * logged_bytes;
    let mut room = usual.contains(&unwritten_bytes).then_some(logged_bytes / 2);
    may_wait.sort_unstable();
    may_wait.into_iter().map_while(move |(bytes, partition)| {
        room = room?.checked_sub(bytes).filter(|_| bytes < WORTHWHILE_BYTES);
        room.map(|_| partition)
    })
}
