//! What the control plane knows of the nodes' logs of data (rule F10).

use braidstream_replication::HeardMarks;

/// What the host knows of the nodes' logs of data when it starts.
#[derive(Clone, Default)]
pub struct LogMarks {
    pub heard: HeardMarks,
}
