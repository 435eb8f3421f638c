//! Lets `vouch` see an old disk before it takes the operator's word (rule F9).
//!
//! A node checks its peers' marks only once it has registered. By then a Raft leader has been elected,
//! perhaps with the vote of that old disk, and a change of the map is lost.

use serde::{Deserialize, Serialize};

use super::Remains;

/// What a process knows of its own disk before it has registered.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DiskEvidence {
    /// Where its log ended when it was loaded. The host sets it once it has loaded.
    pub log_at_start: Option<u64>,
    /// A boot record has shown that its Raft file has lost something.
    pub(crate) has_gone_back: bool,
}

impl Remains {
    pub fn is_loading(&self) -> bool {
        self.disk_evidence.as_ref().is_some_and(|it| it.log_at_start.is_none())
    }

    /// Whether its boot record, or a mark that one of `all` has, shows that its disk has forgotten.
    pub fn is_known_to_be_old(&self, all: &[Self]) -> bool {
        let (id, Some(own)) = (self.info.id, &self.disk_evidence) else { return false };
        let peers = || all.iter().filter(|it| it.lineage == self.lineage);
        // An earlier process's mark may be of a disk that has been replaced and refilled since.
        let last = peers().filter_map(|it| Some(it.newest.map.member(id)?.incarnation)).max();
        let mut marks = peers().filter_map(|it| it.marks.get(&id));
        own.has_gone_back
            || marks.any(|mark| {
                Some(mark.incarnation) == last
                    && own.log_at_start.is_some_and(|length| length < mark.position)
            })
    }
}
