//! A copy's branch records, and where two copies' logs part.

use serde::{Deserialize, Serialize};

use crate::codec::{Reader, put_varint};
use crate::{Epoch, Malformed, Seqno};

/// How many committed branches a copy remembers. A consumer from before them gets a full image.
pub const REMEMBERED_BRANCHES: usize = 64;

/// Names one epoch's run of records. The random tag tells apart clusters that reused an epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryId {
    /// The epoch whose active wrote the records.
    pub epoch: Epoch,
    /// From [`Identity::random`](crate::Identity::random).
    pub tag: u64,
}

impl HistoryId {
    pub(crate) fn put(self, out: &mut Vec<u8>) {
        put_varint(out, self.epoch);
        put_varint(out, self.tag);
    }

    pub(crate) fn read(reader: &mut Reader) -> Result<Self, Malformed> {
        Ok(Self { epoch: reader.varint()?, tag: reader.varint()? })
    }
}

/// A branch record and its seqno.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Branch {
    /// The history that it starts.
    pub id: HistoryId,
    /// The seqno of the branch record itself.
    pub first: Seqno,
}

/// The branch records in a log, oldest first. Epochs and seqnos both rise.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History(pub Vec<Branch>);

impl History {
    /// The epoch of the newest branch, or 0 for an empty log.
    pub fn last_epoch(&self) -> Epoch {
        self.0.last().map_or(0, |branch| branch.id.epoch)
    }

    /// The epoch in which the record at `seqno` was written, if that is remembered.
    pub fn epoch_at(&self, seqno: Seqno) -> Option<Epoch> {
        self.0.iter().rev().find(|branch| branch.first <= seqno).map(|branch| branch.id.epoch)
    }

    /// The history of the log's first `seqno` records.
    pub fn up_to(&self, seqno: Seqno) -> Self {
        Self(self.0.iter().copied().take_while(|branch| branch.first <= seqno).collect())
    }

    /// The last seqno that this log, which ends at `last`, shares with another (rule S1).
    /// `None` if they have no branch in common.
    pub fn shared_seqno(&self, last: Seqno, other: &Self, other_last: Seqno) -> Option<Seqno> {
        self.0.iter().enumerate().rev().find_map(|(index, branch)| {
            let other_index =
                other.0.binary_search_by_key(&branch.id.epoch, |theirs| theirs.id.epoch).ok()?;
            (other.0[other_index] == *branch)
                .then(|| self.end_of(index, last).min(other.end_of(other_index, other_last)))
        })
    }

    fn end_of(&self, index: usize, last: Seqno) -> Seqno {
        self.0.get(index + 1).map_or(last, |next| next.first - 1)
    }

    /// Whether every remembered branch is from a later epoch.
    pub(crate) fn starts_after(&self, epoch: Epoch) -> bool {
        self.0.first().is_some_and(|branch| branch.id.epoch > epoch)
    }

    /// The last seqno whose branch is forgotten, or 0.
    pub(crate) fn forgotten_up_to(&self) -> Seqno {
        self.0.first().map_or(0, |branch| branch.first - 1)
    }

    pub(crate) fn push(&mut self, branch: Branch, commit: Seqno) {
        let committed = self.0.partition_point(|branch| branch.first <= commit);
        self.0.drain(..committed.saturating_sub(REMEMBERED_BRANCHES));
        self.0.push(branch);
    }

    /// Whether this can be the history of a log that ends at `last`.
    pub(crate) fn fits(&self, last: Seqno) -> bool {
        self.0.last().map_or(last == 0, |branch| branch.first <= last)
    }

    pub(crate) fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        put_varint(&mut bytes, self.0.len() as u64);
        for branch in &self.0 {
            branch.id.put(&mut bytes);
            put_varint(&mut bytes, branch.first);
        }
        bytes
    }

    pub(crate) fn read(reader: &mut Reader) -> Result<Self, Malformed> {
        let mut branches = Vec::new();
        let (mut epoch, mut first) = (0, 0);
        for _ in 0..reader.varint()? {
            let branch = Branch { id: HistoryId::read(reader)?, first: reader.varint()? };
            if branch.id.epoch <= epoch || branch.first <= first {
                return Err(Malformed);
            }
            (epoch, first) = (branch.id.epoch, branch.first);
            branches.push(branch);
        }
        Ok(Self(branches))
    }
}
