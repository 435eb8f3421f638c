//! A seat table's snapshot in chunks of one item. Otherwise a few keys would nearly always fit in one.

use braidstream_replication::codec::{Reader, put_bytes};
use braidstream_replication::{Seqno, Snapshot};
use braidstream_seats::table::TableSnapshot;

pub struct SplitSnapshot {
    inner: TableSnapshot,
    is_split: bool,
    has_more: bool,
    /// What is left of the last chunk of `inner`, last first.
    pieces: Vec<Vec<u8>>,
}

impl SplitSnapshot {
    pub fn new(inner: TableSnapshot, is_split: bool) -> Self {
        Self { inner, is_split, has_more: true, pieces: Vec::new() }
    }
}

fn split(chunk: &[u8]) -> Vec<Vec<u8>> {
    let mut reader = Reader(&chunk[1..]);
    (0..2).for_each(|_| _ = reader.varint());
    let header = &chunk[..chunk.len() - reader.0.len()];
    let mut pieces = vec![header.to_vec()];
    while let Ok(item) = reader.bytes() {
        // The table's state follows, and goes in the piece that is sent last.
        if item.is_empty() {
            pieces[0].extend([0].iter().chain(reader.rest()));
            break;
        }
        let mut piece = header.to_vec();
        put_bytes(&mut piece, item);
        pieces.push(piece);
    }
    pieces
}

impl Snapshot for SplitSnapshot {
    fn since(&self) -> Seqno {
        self.inner.since()
    }

    fn whole_bytes(&self) -> Option<u64> {
        self.inner.whole_bytes()
    }

    fn reads_disk(&self) -> bool {
        self.inner.reads_disk()
    }

    fn has_failed(&self) -> bool {
        self.inner.has_failed()
    }

    fn next_chunk(&mut self, out: &mut Vec<u8>) -> bool {
        if self.pieces.is_empty() {
            let mut chunk = Vec::new();
            self.has_more = self.inner.next_chunk(&mut chunk);
            self.pieces = if self.is_split { split(&chunk) } else { vec![chunk] };
        }
        out.extend(self.pieces.pop().expect("a chunk has a piece"));
        self.has_more || !self.pieces.is_empty()
    }
}
