//! Tells a starting voter that its machine was reverted with its boot record (rule F10).
//!
//! Its Raft file and its record then agree. But the record also has the length of the node's log
//! of data, and the peers have heard of a longer one.

use braidstream_replication::wire::LogMark;
use braidstream_replication::{HeardMarks, Incarnation};

/// What the host knows of the nodes' logs of data when it starts.
#[derive(Clone, Default)]
pub struct LogMarks {
    /// How much of this node's had been synced, if the boot record says.
    pub recorded_position: Option<u64>,
    pub heard: HeardMarks,
}

impl LogMarks {
    /// Whether a boot record whose last process had this incarnation is older than `mark`.
    pub(crate) fn is_record_behind(&self, incarnation: Incarnation, mark: LogMark) -> bool {
        (incarnation, self.recorded_position.unwrap_or(u64::MAX))
            < (mark.incarnation, mark.position)
    }
}
