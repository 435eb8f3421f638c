//! The state that an observer replicates: no keys, only a queue of what is still to be delivered.

use std::cell::Cell;
use std::io::{self, BufReader, Read, Seek, Write};
use std::sync::{Arc, Mutex, MutexGuard};

use braidstream_replication::codec::{put_bytes, put_varint};
use braidstream_replication::{Malformed, Seqno, Snapshot, State};
use braidstream_seats::table::{ChunkItem, Table, decode_chunk};
use tempfile::SpooledTempFile;

use crate::parcels::leaves_parcel;

/// A larger snapshot waits for its end in a temporary file.
const SNAPSHOT_MEMORY_BYTES: usize = 4 << 20;

/// The credit that the observer grants bounds the queue, a snapshot's temporary file aside.
#[derive(Default)]
pub struct Feed {
    /// Shared with a fork, so that each piece is delivered once, whether the fork is installed or not.
    queue: Queue,
    is_fork: bool,
    /// It joins the queue when this feed is next used, which means that it has been installed.
    absorbed: Cell<Option<Box<Spool>>>,
}

/// What one partition has still to deliver.
#[derive(Clone, Default)]
pub struct Queue(Arc<Mutex<Vec<Piece>>>);

pub enum Piece {
    /// Changes laid end to end, each after its seqno and length.
    Changes(Vec<u8>),
    Snapshot(Box<Spool>),
}

/// A snapshot's chunks.
pub struct Spool {
    pub is_full: bool,
    pub seqno: Seqno,
    /// `None` if it does not name a standby's parcel.
    pub has_parcel: Option<bool>,
    has_items: bool,
    chunk_lengths: Vec<usize>,
    /// A failed write is reported to the reader.
    chunks: io::Result<SpooledTempFile>,
}

impl Piece {
    pub fn bytes(&self) -> usize {
        match self {
            Self::Changes(changes) => changes.len(),
            Self::Snapshot(spool) => spool.chunk_lengths.iter().sum(),
        }
    }
}

impl Spool {
    fn new(is_full: bool) -> Box<Self> {
        let chunks = Ok(SpooledTempFile::new(SNAPSHOT_MEMORY_BYTES));
        Box::new(Self {
            is_full,
            seqno: 0,
            has_parcel: None,
            has_items: false,
            chunk_lengths: Vec::new(),
            chunks,
        })
    }

    /// An empty snapshot says something only if it is a full image of a partition that had keys.
    fn has_news(&self) -> bool {
        self.has_items || (self.is_full && self.seqno > 0)
    }

    pub fn for_each_chunk(self, mut visit: impl FnMut(&[u8]) -> io::Result<()>) -> io::Result<()> {
        let mut file = self.chunks?;
        file.rewind()?;
        let (mut reader, mut chunk) = (BufReader::new(file), Vec::new());
        self.chunk_lengths.into_iter().try_for_each(|length| {
            chunk.resize(length, 0);
            reader.read_exact(&mut chunk)?;
            visit(&chunk)
        })
    }
}

impl Feed {
    fn queue(&self) -> MutexGuard<'_, Vec<Piece>> {
        let mut queue = self.queue.0.lock().expect("no holder panics");
        queue.extend(self.absorbed.take().filter(|spool| spool.has_news()).map(Piece::Snapshot));
        queue
    }

    pub fn take(&self) -> Vec<Piece> {
        std::mem::take(&mut self.queue())
    }

    /// Continues `queue`. A full image arrives in a new feed, and what its predecessor had not
    /// delivered must still come first.
    pub fn attach(&mut self, queue: &Queue) {
        let pieces = self.take();
        self.queue = queue.clone();
        self.queue().extend(pieces);
    }

    /// Queues an empty full image, after which the partition's seqnos start again.
    pub fn reset(&self) {
        self.queue().push(Piece::Snapshot(Spool::new(true)));
    }
}

impl State for Feed {
    type Snapshot = NoSnapshot;

    fn is_valid_change(change: &[u8]) -> bool {
        Table::is_valid_change(change)
    }

    fn apply(&mut self, seqno: Seqno, change: &[u8]) {
        let mut queue = self.queue();
        if !matches!(queue.last(), Some(Piece::Changes(_))) {
            queue.push(Piece::Changes(Vec::new()));
        }
        if let Some(Piece::Changes(changes)) = queue.last_mut() {
            put_varint(changes, seqno);
            put_bytes(changes, change);
        }
    }

    fn snapshot(&self, _since: Seqno) -> NoSnapshot {
        unreachable!("an observer is never an active, and takes no checkpoints")
    }

    fn fork(&self) -> Self {
        drop(self.queue());
        Self { queue: self.queue.clone(), is_fork: true, absorbed: Cell::new(None) }
    }

    fn absorb(&mut self, chunk: &[u8]) -> Result<(), Malformed> {
        let spool = self.absorbed.get_mut().get_or_insert_with(|| Spool::new(!self.is_fork));
        let note = |item: ChunkItem| {
            spool.has_items = true;
            spool.has_parcel = leaves_parcel(&item.effect).or(spool.has_parcel);
        };
        spool.seqno = decode_chunk(chunk, note)?.seqno;
        spool.chunk_lengths.push(chunk.len());
        if let Ok(file) = &mut spool.chunks
            && let Err(error) = file.write_all(chunk)
        {
            let message = format!("cannot keep a snapshot in a temporary file: {error}");
            spool.chunks = Err(io::Error::new(error.kind(), message));
        }
        Ok(())
    }
}

pub enum NoSnapshot {}

impl Snapshot for NoSnapshot {
    fn since(&self) -> Seqno {
        match *self {}
    }

    fn next_chunk(&mut self, _out: &mut Vec<u8>) -> bool {
        match *self {}
    }
}

#[cfg(test)]
mod tests {
    use braidstream_seats::table::Scratch;

    use super::*;
    use crate::{Batch, Event};

    fn set(table: &mut Table, seqno: Seqno, value: &[u8]) -> Vec<u8> {
        let mut scratch = Scratch::default();
        let mut txn = table.begin(0, &mut scratch);
        txn.set(seqno.to_string().as_bytes(), value, None).unwrap();
        let change = txn.finish().unwrap().to_vec();
        table.apply(seqno, &change);
        change
    }

    fn absorb(feed: &mut Feed, table: &Table, since: Seqno) {
        let (mut snapshot, mut has_more) = (table.snapshot(since), true);
        while has_more {
            let mut chunk = Vec::new();
            has_more = snapshot.next_chunk(&mut chunk);
            feed.absorb(&chunk).unwrap();
        }
    }

    fn deliver(feed: &Feed) -> String {
        let mut words = Vec::new();
        let describe = |event: Event| match event {
            Event::Change { seqno, .. } => seqno.to_string(),
            Event::SnapshotStart { full, .. } => if full { "full" } else { "partial" }.to_owned(),
            Event::SnapshotItem { .. } => "item".to_owned(),
            Event::SnapshotEnd { seqno, .. } => format!("end@{seqno}"),
        };
        let batch = Batch::new(vec![(0, feed.take())], 0);
        let record = |event: Event| {
            words.push(describe(event));
            Ok(())
        };
        batch.for_each(record).unwrap();
        words.join(" ")
    }

    #[test]
    fn changes_before_a_snapshot_are_delivered_once_and_first() {
        for is_delivered_meanwhile in [false, true] {
            let (mut table, mut feed) = (Table::default(), Feed::default());
            feed.apply(1, &set(&mut table, 1, b"a"));
            set(&mut table, 2, b"b");
            let mut fork = feed.fork();
            absorb(&mut fork, &table, 1);
            let early = if is_delivered_meanwhile { deliver(&feed) + " " } else { String::new() };
            fork.apply(3, &set(&mut table, 3, b"c"));
            assert_eq!(early + &deliver(&fork), "1 partial item end@2 3");
        }
    }

    #[test]
    fn a_full_image_does_not_swallow_what_was_undelivered_before_it() {
        let (mut table, queue) = (Table::default(), Queue::default());
        let (mut old, mut new) = (Feed::default(), Feed::default());
        old.attach(&queue);
        old.reset();
        old.apply(1, &set(&mut table, 1, b"a"));
        absorb(&mut new, &table, 0);
        new.attach(&queue);
        assert_eq!(deliver(&new), "full end@0 1 full item end@1");
    }

    #[test]
    fn lines_have_unix_times_expiries_and_only_the_wanted_keys() {
        let (mut table, mut feed, mut scratch) =
            (Table::default(), Feed::default(), Scratch::default());
        let mut hold = |seqno, now, keys: &[&[u8]]| {
            let mut txn = table.begin(now, &mut scratch);
            for key in keys {
                txn.get(key);
                txn.set(key, b"v", Some(now + 5)).unwrap();
            }
            let change = txn.finish().unwrap();
            table.apply(seqno, change);
            feed.apply(seqno, change);
        };
        hold(1, 10, &[b"seat", b"cart"]);
        hold(2, 11, &[b"cart"]);
        hold(3, 20, &[b"seat"]);
        absorb(&mut feed, &table, 0);
        let (batch, mut lines) = (Batch::new(vec![(0, feed.take())], 1_000), Vec::new());
        let print = |event: Event| {
            lines.push(serde_json::to_string(&event)?);
            Ok(())
        };
        batch.with_prefixes(&["se", "x"]).for_each(print).unwrap();
        let set = r#""op":"set","key":"seat","value":"v","expires_at""#;
        let expected = [
            r#"{"type":"change","partition":0,"seqno":1,"time":1010,"effects":[{SET:1015}]}"#,
            r#"{"type":"change","partition":0,"seqno":3,"time":1020,"effects":[{SET:1025,"expired":true}]}"#,
            r#"{"type":"snapshot_start","partition":0,"seqno":3,"full":true}"#,
            r#"{"type":"snapshot_item","partition":0,"seqno":3,"effect":{SET:1025}}"#,
            r#"{"type":"snapshot_end","partition":0,"seqno":3}"#,
        ];
        assert_eq!(lines, expected.map(|line| line.replace("SET", set)));
    }

    #[test]
    fn an_abandoned_snapshot_is_never_delivered() {
        let (mut table, mut feed) = (Table::default(), Feed::default());
        feed.apply(1, &set(&mut table, 1, b"a"));
        set(&mut table, 2, b"b");
        absorb(&mut feed.fork(), &table, 1);
        assert_eq!(deliver(&feed), "1");
    }

    #[test]
    fn a_large_snapshot_waits_in_a_file() {
        let (mut table, mut feed) = (Table::default(), Feed::default());
        (1..=3).for_each(|seqno| drop(set(&mut table, seqno, &vec![7; SNAPSHOT_MEMORY_BYTES])));
        absorb(&mut feed, &table, 0);
        assert!(feed.absorbed.get_mut().as_ref().unwrap().chunks.as_ref().unwrap().is_rolled());
        assert_eq!(deliver(&feed), "full item item item end@3");
    }
}
