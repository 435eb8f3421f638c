//! Keeps what follows a gap in a copy's journal (rule D8).
//!
//! The copy stays as it was before the gap, so that peers can repair it. If it is elected by force
//! instead, it logs the later writes anew, and its epoch is established only together with them.

use std::collections::VecDeque;

use crate::codec::Reader;
use crate::entry::Entry;
use crate::record::Record;
use crate::wire::Data;
use crate::{Epoch, Seqno, State, StoredCopy};

/// The changes that bring a copy up to the end of its journal, but for the gaps' own writes.
pub(crate) struct Remade {
    /// The copy's last record. They fit no other log.
    after: (Epoch, Seqno),
    /// How many of the changes that they stand for are known to have been committed.
    pub committed: u64,
    pub changes: Vec<Vec<u8>>,
}

impl<S: State> StoredCopy<S> {
    /// The changes that its log has beyond the state, which an election would commit.
    pub fn pending_changes(&self) -> impl Iterator<Item = Vec<u8>> + use<S> {
        let (mut salvage, commit) = (Salvage::default(), self.log.commit());
        salvage.read_records(commit, self.log.tail.range(commit, self.log.last()));
        salvage.finish()
    }

    /// Takes changes that apply after the pending ones. See [`Salvage::committed`].
    pub fn keep_salvaged(&mut self, changes: Vec<Vec<u8>>, committed: u64) {
        let salvaged = Remade { after: self.end(), committed, changes };
        self.salvaged = Some(Box::new(salvaged)).filter(|it| !it.changes.is_empty());
    }

    pub(crate) fn salvaged(&self) -> Option<&Remade> {
        self.salvaged.as_deref().filter(|it| it.after == self.end())
    }

    /// For a copy that has been elected. It can lack a committed change only by an operator's word.
    /// Without that word, the changes were never acknowledged, and must not pass those in the gap.
    pub(crate) fn take_salvaged(&mut self, forced_epoch: Epoch) -> Vec<Vec<u8>> {
        let is_due =
            self.salvaged().is_some_and(|it| it.committed > 0 || it.after.0 < forced_epoch);
        self.salvaged.take().filter(|_| is_due).map_or_else(Vec::new, |it| it.changes)
    }
}

/// What a journal has after a gap.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Salvaged<'a> {
    /// It may build on what was lost in a gap.
    Change(&'a [u8]),
    /// Of a snapshot that has what changed after this seqno, unless its start was lost too.
    Chunk(Option<Seqno>, &'a [u8]),
    /// The chunks since the last of these count, or else their snapshot was given up.
    #[allow(missing_docs, reason = "the line above says it")]
    SnapshotEnd { counts: bool },
}

/// Takes a journal from any entry on, and leaves out what was aborted or rolled back.
#[derive(Default)]
pub struct Salvage {
    /// The prepares whose fate is not known yet.
    pending: VecDeque<(Seqno, Vec<u8>)>,
    committed: u64,
    last_commit: Seqno,
    /// The range of the last snapshot that began, until it ends.
    snapshot: Option<(Seqno, Seqno)>,
    has_chunks: bool,
}

impl Salvage {
    /// Gives `take` what this entry settles. `None` stands for a gap.
    pub fn read(&mut self, entry: Option<&[u8]>, mut take: impl FnMut(Salvaged)) {
        match entry.and_then(|it| Entry::read(it).ok()) {
            Some(Entry::Data(Data::Changes { after, commit, records })) => {
                self.end_snapshot(false, &mut take);
                self.read_records(after, records);
                self.last_commit = commit;
                while let Some((_, change)) = self.pending.pop_front_if(|it| it.0 <= commit) {
                    self.committed += 1;
                    take(Salvaged::Change(&change));
                }
            }
            Some(Entry::Data(Data::SnapshotStart { since, to, .. })) => {
                self.end_snapshot(false, &mut take);
                self.snapshot = Some((since, to));
            }
            Some(Entry::Data(Data::SnapshotChunk(chunk))) => {
                self.has_chunks = true;
                take(Salvaged::Chunk(self.snapshot.map(|(since, _)| since), chunk));
            }
            Some(Entry::Rollback(last)) => self.keep_up_to(last),
            // The snapshot has every pending change that was committed. Its end may be in the gap.
            None | Some(Entry::Data(Data::SnapshotEnd)) if self.has_chunks => {
                let range = self.snapshot.filter(|_| entry.is_some());
                self.committed +=
                    range.map_or(0, |(since, to)| to.saturating_sub(since.max(self.last_commit)));
                self.pending.clear();
                self.end_snapshot(true, &mut take);
            }
            // Their commit may be in the gap. No client was told that they had failed.
            None | Some(Entry::Delete | Entry::Data(Data::SnapshotEnd)) => {
                self.end_snapshot(false, &mut take);
                self.pending.drain(..).for_each(|(_, change)| take(Salvaged::Change(&change)));
            }
            Some(_) => {}
        }
    }

    fn end_snapshot(&mut self, counts: bool, take: &mut impl FnMut(Salvaged)) {
        self.snapshot = None;
        if std::mem::take(&mut self.has_chunks) {
            take(Salvaged::SnapshotEnd { counts });
        }
    }

    fn read_records(&mut self, after: Seqno, records: &[u8]) {
        self.keep_up_to(after);
        let (mut reader, mut seqno) = (Reader(records), after);
        while let Ok(record) = Record::read(&mut reader) {
            seqno += 1;
            match record {
                Record::Prepare(change) => self.pending.push_back((seqno, change.into())),
                Record::Abort { first } => self.keep_up_to(first.saturating_sub(1)),
                Record::Branch(_) => {}
            }
        }
    }

    /// How many of the changes so far the journal shows to be committed.
    pub fn committed(&self) -> u64 {
        self.committed
    }

    /// The changes at the journal's end, which an election would have committed (rule W3). A snapshot
    /// that has not ended does not count.
    pub fn finish(self) -> impl Iterator<Item = Vec<u8>> {
        self.pending.into_iter().map(|it| it.1)
    }

    fn keep_up_to(&mut self, last: Seqno) {
        while self.pending.pop_back_if(|it| it.0 > last).is_some() {}
    }
}

#[test]
fn it_gives_all_that_may_have_been_acknowledged_and_nothing_that_was_aborted_or_rolled_back() {
    let encode = |entry: Entry| {
        let mut bytes = Vec::new();
        entry.put(&mut bytes);
        Some(bytes)
    };
    let changes = |after, commit, list: &[Record]| {
        let mut records = Vec::new();
        list.iter().for_each(|it| it.put(&mut records));
        encode(Entry::Data(Data::Changes { after, commit, records: &records }))
    };
    let prepare = |text: &'static str| Record::Prepare(text.as_bytes());
    let journal = [
        changes(10, 8, &[prepare("aborted with an unseen one"), Record::Abort { first: 9 }]),
        changes(12, 12, &[prepare("a"), prepare("rolled back")]),
        encode(Entry::Rollback(13)),
        changes(13, 14, &[prepare("b"), prepare("?")]),
        None,
        changes(20, 21, &[prepare("c"), prepare("d")]),
    ];
    let (mut salvage, mut found) = (Salvage::default(), Vec::new());
    for entry in &journal {
        salvage.read(entry.as_deref(), |it| match it {
            Salvaged::Change(change) => found.push(change.to_vec()),
            _ => panic!("there is no snapshot"),
        });
    }
    assert_eq!(salvage.committed(), 3);
    found.extend(salvage.finish());
    assert_eq!(found, [b"a", b"b", b"?", b"c", b"d"]);
}
