//! Turns a batch into JSON lines, on several threads.

use std::io::{self, Write};
use std::sync::Mutex;

use crate::batch::Reading;
use crate::{Batch, Event};

/// What a thread takes at a time, and formats well within the time between two batches. Smaller
/// parts would take more cores at once, from whatever else runs on the machine.
const PART_BYTES: usize = 2 << 20;
const BUFFER_BYTES: usize = 1 << 20;
/// A reader that takes this much in the time that a snapshot may stall does not count as stuck.
const WRITE_BYTES: usize = 64 << 10;

/// Notes each write that gets through.
struct Watched<W>(W, Reading);

impl<W: Write> Write for Watched<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.write(&bytes[..bytes.len().min(WRITE_BYTES)]).inspect(|_| self.1.note())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.0.flush()
    }
}

/// Partitions come out in no order with each other.
pub fn write_lines(batch: Batch, out: impl Write + Send) -> io::Result<()> {
    let out = Watched(out, batch.reading.clone());
    let parts = batch.split(PART_BYTES);
    let threads = parts.len().min(braidstream_config::cores());
    let (parts, out) = (Mutex::new(parts), &Mutex::new(out));
    let work = || {
        let (mut lines, next) = (Vec::new(), || parts.lock().expect("no holder panics").pop());
        std::iter::from_fn(next).try_for_each(|part| write_part(part, &mut lines, out))
    };
    std::thread::scope(|scope| {
        let others = Vec::from_iter((1..threads).map(|_| scope.spawn(work)));
        others.into_iter().fold(work(), |all, it| all.and(it.join().expect("it does not panic")))
    })?;
    out.lock().expect("no holder panics").flush()
}

fn write_part(part: Batch, lines: &mut Vec<u8>, out: &Mutex<impl Write>) -> io::Result<()> {
    // Once any of a snapshot is written, the output stays locked until its end.
    let mut held = None;
    let lock = || out.lock().expect("no holder panics");
    part.for_each(|event| {
        serde_json::to_writer(&mut *lines, &event)?;
        lines.push(b'\n');
        let is_in_snapshot =
            matches!(event, Event::SnapshotStart { .. } | Event::SnapshotItem { .. });
        if lines.len() >= BUFFER_BYTES || (held.is_some() && !is_in_snapshot) {
            let mut out = held.take().unwrap_or_else(lock);
            out.write_all(lines)?;
            lines.clear();
            held = is_in_snapshot.then_some(out);
        }
        Ok(())
    })?;
    lock().write_all(lines)?;
    lines.clear();
    Ok(())
}

#[cfg(test)]
mod tests {
    use braidstream_replication::{Snapshot, State};
    use braidstream_seats::table::{Scratch, Table};
    use serde_json::Value;

    use super::*;
    use crate::feed::Feed;

    const KEYS: u64 = 300;

    /// A change for each key, and then a snapshot of them that no buffer holds.
    fn feed() -> Feed {
        let (mut table, mut feed) = (Table::default(), Feed::default());
        for seqno in 1..=KEYS {
            let mut scratch = Scratch::default();
            let mut txn = table.begin(0, &mut scratch);
            txn.set(seqno.to_string().as_bytes(), &[b'v'; BUFFER_BYTES / 100], None).unwrap();
            let change = txn.finish().unwrap();
            table.apply(seqno, change);
            feed.apply(seqno, change);
        }
        let (mut snapshot, mut has_more) = (table.snapshot(0), true);
        while has_more {
            let mut chunk = Vec::new();
            has_more = snapshot.next_chunk(&mut chunk);
            feed.absorb(&chunk).unwrap();
        }
        feed
    }

    #[test]
    fn threads_keep_each_partitions_order_and_never_split_a_snapshot() {
        let pieces = Vec::from_iter((0..4).map(|partition| (partition, feed().take())));
        let mut out = Vec::new();
        write_lines(Batch::new(pieces, 0), &mut out).unwrap();
        let (mut changes, mut snapshot, mut ends) = ([0; 4], None, 0);
        for line in str::from_utf8(&out).unwrap().lines() {
            let line: Value = serde_json::from_str(line).unwrap();
            let partition = line["partition"].as_u64().unwrap() as usize;
            assert!(snapshot.is_none_or(|it| it == partition));
            match line["type"].as_str().unwrap() {
                "change" => {
                    changes[partition] += 1;
                    assert_eq!(line["seqno"], changes[partition]);
                }
                "snapshot_end" => (snapshot, ends) = (None, ends + 1),
                _ => snapshot = Some(partition),
            }
        }
        assert_eq!((changes, ends), ([KEYS; 4], 4));
    }
}
