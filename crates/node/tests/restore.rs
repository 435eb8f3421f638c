//! A durable table beside a journal that does not match it.

use std::cell::RefCell;
use std::io::{self, ErrorKind};

use braidstream_node::{Application, Call, Restored, Salvager, Spools, Table, TableSnapshot};
use braidstream_replication::journal::{Entry, Replay};
use braidstream_replication::wire::{Data, Record};
use braidstream_replication::{Branch, History, HistoryId, PartitionId, Salvaged, Seqno};

const BRANCH: HistoryId = HistoryId { epoch: 1, tag: 1 };

/// The seqno that the table has kept, or `None` if it cannot be opened.
struct Disk(Option<Seqno>);

struct Seqnos {
    opened_at: Seqno,
    applied: Vec<Seqno>,
}

impl Application for Disk {
    type Table = Seqnos;
    const NAME: &str = "seqnos";

    fn open(&self, _: PartitionId) -> io::Result<Seqnos> {
        Ok(Seqnos { opened_at: self.0.ok_or(ErrorKind::PermissionDenied)?, applied: Vec::new() })
    }
}

enum NoSnapshot {}

impl TableSnapshot for NoSnapshot {
    fn since(&self) -> Seqno {
        match *self {}
    }

    fn read_chunk(&mut self, _: &mut Vec<u8>) -> io::Result<bool> {
        match *self {}
    }
}

impl Table for Seqnos {
    type Snapshot = NoSnapshot;
    type Workspace = ();
    const IS_DURABLE: bool = true;

    fn is_valid_change(_: &[u8]) -> bool {
        true
    }

    fn evaluate<'w>(&self, _: Call, (): &'w mut (), _: &mut Vec<u8>) -> io::Result<&'w [u8]> {
        unreachable!()
    }

    fn stage(&mut self, _: Seqno, _: &[u8]) -> io::Result<()> {
        unreachable!()
    }

    fn discard_staged(&mut self) {}

    fn apply(&mut self, seqno: Seqno, _: &[u8]) -> io::Result<()> {
        self.applied.push(seqno);
        Ok(())
    }

    fn snapshot(&self, _: Seqno) -> io::Result<NoSnapshot> {
        unreachable!()
    }

    fn successor(&self, _: bool) -> io::Result<Self> {
        Disk(Some(0)).open(0)
    }

    fn absorb(&mut self, _: &[u8]) -> io::Result<()> {
        Ok(())
    }

    fn salvager(&self, _: &[Vec<u8>]) -> Option<Box<dyn Salvager>> {
        Some(Box::new(Chunks))
    }

    fn opened_at(&self) -> Seqno {
        self.opened_at
    }
}

thread_local!(static SALVAGED_CHUNKS: RefCell<Vec<u8>> = const { RefCell::new(Vec::new()) });

struct Chunks;

impl Salvager for Chunks {
    fn take(&mut self, next: Salvaged) {
        if let Salvaged::Chunk(_, chunk) = next {
            SALVAGED_CHUNKS.with_borrow_mut(|all| all.extend(chunk));
        }
    }

    fn finish(self: Box<Self>, _: Seqno) -> Vec<Vec<u8>> {
        Vec::new()
    }
}

/// The journal was trimmed at 10. It holds records up to 14, which are committed up to 12.
fn restore(kept: Option<Seqno>) -> Restored<Seqnos> {
    let mut records = Vec::new();
    (11..=14).for_each(|_| Record::Prepare(b"change").put(&mut records));
    let history = History(vec![Branch { id: BRANCH, first: 1 }]);
    let changes = Data::Changes { after: 10, commit: 12, records: &records };
    let mut restored = Restored::open(&Disk(kept), 0, &Spools::in_memory(0));
    for entry in [Entry::Durable(10, history), Entry::Data(changes)] {
        let mut bytes = Vec::new();
        entry.put(&mut bytes);
        restored.replay(&bytes).unwrap();
    }
    restored
}

#[test]
fn a_table_gets_only_the_commits_that_it_lacks() {
    for (kept, lacking) in [(10, vec![11, 12]), (11, vec![12]), (12, vec![])] {
        let restored = restore(Some(kept));
        assert!(restored.is_consistent());
        assert_eq!(restored.finish().unwrap().1.applied, lacking);
    }
}

#[test]
fn a_table_from_before_the_trim_does_not_match() {
    assert!(!restore(Some(9)).is_consistent());
}

/// The journal may be an old one, whose records 13 and 14 were later rolled back for others.
#[test]
fn a_table_past_the_commit_point_does_not_match() {
    assert!(!restore(Some(13)).is_consistent());
    assert!(!restore(Some(15)).is_consistent());
}

#[test]
fn a_table_that_cannot_be_opened_fails_the_load_and_spares_the_journal() {
    let restored = restore(None);
    assert!(restored.is_consistent());
    assert_eq!(restored.finish().err().unwrap().kind(), ErrorKind::PermissionDenied);
}

#[test]
#[should_panic(expected = "known bug:")]
fn a_gap_within_a_snapshot_costs_only_its_own_chunks() {
    let history = History(vec![Branch { id: BRANCH, first: 1 }]);
    let snapshot = [
        Data::SnapshotStart { since: 12, to: 20, history },
        Data::SnapshotChunk(b"a"),
        Data::SnapshotChunk(b"c"),
        Data::SnapshotEnd,
    ];
    let [start, first, last, end] = snapshot.map(|data| {
        let mut bytes = Vec::new();
        Entry::Data(data).put(&mut bytes);
        bytes
    });
    let mut restored = restore(Some(12));
    [start, first].iter().for_each(|entry| restored.replay(entry).unwrap());
    [None, Some(&last[..]), Some(&end)].into_iter().for_each(|entry| restored.salvage(entry));
    let chunks = SALVAGED_CHUNKS.take();
    assert!(chunks.ends_with(b"c"));
    assert_eq!(chunks, b"ac", "known bug: those before the gap went with their snapshot");
}
