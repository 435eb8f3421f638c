//! Finds the copies that may lack acknowledged writes, when a node starts on a data folder other than
//! the one that it last synced (rule F9).

use braidstream_log::{Loaded, SyncMark};
use braidstream_replication::PartitionId;

use crate::proofs::{Proofs, has_bit};

/// The folder that a node had before it started on another. That may have been a mistake, such as
/// a missing mount, so the folder can be put back.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SetAside {
    pub last_sync: SyncMark,
    /// One bit for each partition, set if that folder still has every write that the node has
    /// acknowledged.
    pub current: Vec<u8>,
}

impl SetAside {
    /// Clears the partitions that this process has led or followed, since that folder is now behind in
    /// them. `None` if no partition is left.
    pub fn narrowed(mut self, proofs: &Proofs) -> Option<Self> {
        self.current.truncate(proofs.idle.len());
        self.current.iter_mut().zip(&proofs.idle).for_each(|(current, idle)| *current &= idle);
        self.current.iter().any(|&bits| bits != 0).then_some(self)
    }
}

/// The copies in `loaded` that may lack what the node has acknowledged.
///
/// The host must then save `set_aside`. If there are none, it must also save the new log's mark,
/// since a folder forgets its oldest runs. Otherwise the old mark stays until the first sync,
/// which journals that they have gone back.
pub fn copies_gone_back<R>(
    loaded: &mut Loaded<R>,
    partitions: usize,
    last_sync: SyncMark,
    set_aside: &mut Option<SetAside>,
) -> Vec<usize> {
    if loaded.continue_from(last_sync) {
        return Vec::new();
    }
    let current = vec![u8::MAX; partitions.div_ceil(8)];
    let earlier = set_aside.get_or_insert(SetAside { last_sync, current });
    let is_back = loaded.reaches(earlier.last_sync);
    (0..partitions)
        .filter(|&it| !(is_back && has_bit(&earlier.current, it as PartitionId)))
        .collect()
}
