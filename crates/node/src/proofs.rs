//! Records which copies are proven, that is, known to have forgotten nothing, so that they stay so
//! through a restart without a reboot (rule F9).

use braidstream_replication::PartitionId;

/// A node's proven copies, and what that rests on.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Proofs {
    /// See [`braidstream_log::SyncMark::origin`]. It changes if the log may have lost something.
    pub log_origin: u64,
    /// See [`braidstream_cluster::Succession::origin`]. It changes if another process has run as
    /// this node.
    pub succession_origin: u64,
    /// One bit for each partition, from the lowest.
    pub bitmap: Vec<u8>,
    /// A bitmap of the copies that have neither led nor followed in this process. The next process does
    /// not get it. It serves to narrow a [`SetAside`](crate::SetAside).
    pub idle: Vec<u8>,
}

impl Proofs {
    /// Drops the proofs unless they were made by a process of this succession.
    pub fn inherited_by(self, succession_origin: u64) -> Self {
        let is_heir = self.succession_origin == succession_origin;
        if is_heir { self } else { Self { succession_origin, bitmap: Vec::new(), ..self } }
    }

    /// Drops the proofs unless they were made for a log with this origin.
    pub(crate) fn keep_for_log(&mut self, log_origin: u64) {
        if std::mem::replace(&mut self.log_origin, log_origin) != log_origin {
            self.bitmap.clear();
        }
    }

    pub(crate) fn contains(&self, partition: PartitionId) -> bool {
        has_bit(&self.bitmap, partition)
    }
}

pub(crate) fn has_bit(bitmap: &[u8], partition: PartitionId) -> bool {
    let byte = bitmap.get(usize::from(partition / 8));
    byte.is_some_and(|byte| byte >> (partition % 8) & 1 == 1)
}

/// `partitions` must rise.
pub(crate) fn bitmap_of(partitions: impl Iterator<Item = PartitionId>) -> Vec<u8> {
    let mut bitmap = Vec::new();
    for partition in partitions {
        let index = usize::from(partition / 8);
        bitmap.resize(index + 1, 0);
        bitmap[index] |= 1 << (partition % 8);
    }
    bitmap
}
