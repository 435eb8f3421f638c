//! The numbers that name things.

/// A node of the cluster, or an observer from [`FIRST_OBSERVER_ID`] up.
pub type NodeId = u32;
/// A slice of the keys with its own ordered log.
pub type PartitionId = u16;
/// A record's place in its partition's log. The first record is 1, so 0 means "nothing".
pub type Seqno = u64;
/// A partition's generation. It only grows, and has at most one active. The first is 1.
pub type Epoch = u64;
/// One run of a node's process. Each run has a higher one than the last.
pub type Incarnation = u64;
/// A reading of a monotonic clock. It paces retries and timeouts; safety never depends on it.
pub type Millis = u64;

/// Ids from here up name observers, which follow streams but hold no copy and count for nothing.
pub const FIRST_OBSERVER_ID: NodeId = 1 << 31;
