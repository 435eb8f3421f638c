use braidstream_node::ClusterVersion;
use braidstream_replication::{Seqno, Snapshot, State};
use braidstream_seats::table::{Scratch, Table, TableSnapshot, Txn};

pub const NOW: u64 = 1_800_000_000_000;

pub struct Active {
    pub table: Table,
    pub scratch: Scratch,
    pub seqno: Seqno,
}

impl Default for Active {
    fn default() -> Self {
        Self { table: Table::with_notes(), scratch: Scratch::default(), seqno: 0 }
    }
}

impl Active {
    pub fn at_version(version: u32) -> Self {
        let mut active = Self::default();
        active.table.follow_cluster_version(ClusterVersion::new(version));
        active
    }

    pub fn propose(&mut self, write: impl FnOnce(&mut Txn)) -> Vec<u8> {
        let mut txn = self.table.begin(NOW, &mut self.scratch);
        write(&mut txn);
        let change = txn.finish().unwrap().to_vec();
        assert!(Table::is_valid_change(&change));
        self.seqno += 1;
        self.table.stage(self.seqno, &change);
        change
    }

    pub fn commit(&mut self, write: impl FnOnce(&mut Txn)) -> Vec<u8> {
        let change = self.propose(write);
        self.table.apply(self.seqno, &change);
        change
    }

    pub fn digest(&self) -> u64 {
        self.table.snapshot(0).digest().unwrap()
    }
}

/// Returns the bytes that the snapshot took.
pub fn absorb_all(table: &mut Table, mut snapshot: TableSnapshot) -> usize {
    let (mut bytes, mut more) = (0, true);
    while more {
        let mut chunk = Vec::new();
        more = snapshot.next_chunk(&mut chunk);
        table.absorb(&chunk).unwrap();
        bytes += chunk.len();
    }
    bytes
}
