use braidstream_replication::{Snapshot, State};
use braidstream_seats::table::{Table, TableSnapshot};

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
