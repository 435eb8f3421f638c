//! Reads a run from a checkpoint file as a lookup would: by its footer, index and filter.

use std::collections::VecDeque;

use braidstream_replication::journal::{Entry as JournalEntry, Image};
use braidstream_replication::wire::Data;
use xorf::{BinaryFuse16, Descriptor, Filter};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::*;
use crate::image_file::ImageWriter;
use crate::layer::RUN_BLOCK_OVERHEAD_BYTES;
use crate::{Disk, FakeDisk, FileName, Options};

const SEED: u64 = 7;
const ENTRIES: u64 = 80_000;

/// Four seats share a value, and every 10,000th key is followed by 999 rows.
fn with_entry<T>(number: u64, visit: impl FnOnce(Entry) -> T) -> T {
    let row = Some(number % 10_000).filter(|row| (1..1_000).contains(row));
    let key = format!("seat:{:08}", number - row.unwrap_or(0));
    let (subkey, kind) = (row.map(u64::to_be_bytes), u8::from(!number.is_multiple_of(5)));
    let value = format!("buyer {:040}", number / 4).repeat(kind.into());
    visit(Entry {
        key: key.as_bytes(),
        subkey: subkey.as_ref().map(|it| &it[..]),
        seqno: 1 + number / 4 * 7_919 % 50_000,
        deadline: (row.is_none() && number % 900 < 8).then_some(1_000_000 - number / 4),
        kind,
        value: value.as_bytes(),
        existed: row.is_some() && number.is_multiple_of(3),
    })
}

struct Prepared(VecDeque<Vec<u8>>);

impl Image for Prepared {
    fn next_entry(&mut self, out: &mut Vec<u8>) -> bool {
        out.extend(self.0.pop_front().unwrap());
        !self.0.is_empty()
    }
}

/// The run's bytes in its file, and where in them its footer starts.
fn store(footer: Footer) -> (Vec<u8>, usize) {
    let (mut run, mut image) = (RunWriter::new(footer), Prepared([b"before".to_vec()].into()));
    (0..ENTRIES).for_each(|number| with_entry(number, |entry| run.push(&entry)));
    run.finish();
    while let Some(block) = run.take_block() {
        JournalEntry::Data(Data::SnapshotChunk(&block)).put(image.0.push_back_mut(Vec::new()));
    }
    image.0.push_back(b"after".to_vec());

    let disk = FakeDisk::new();
    let mut writer = ImageWriter::new(&crate::files::Files::new(
        std::sync::Arc::new(disk.clone()),
        Options::new(1, 0),
        true,
        0,
    ));
    let mut layer = writer.end();
    while writer.put_some(&mut layer, 0, &mut image).unwrap() {
        writer.write().unwrap();
    }
    writer.end_layer(&mut layer);
    writer.write().unwrap();
    let (mut bytes, records) = (vec![0; layer.length as usize], layer.records.unwrap());
    disk.open_to_read(FileName::Checkpoint(0)).unwrap().read_at(&mut bytes, 0).unwrap();
    let run = bytes[records.run_start as usize..records.run_end as usize].to_vec();
    (run, (records.run_footer - records.run_start) as usize)
}

fn read_filter(mut reader: Reader) -> BinaryFuse16 {
    let (seed, segment_length) = (reader.varint().unwrap(), reader.narrow().unwrap());
    let descriptor = Descriptor {
        seed,
        segment_length,
        segment_length_mask: segment_length - 1,
        segment_count_length: reader.narrow().unwrap(),
    };
    let fingerprints = reader.0.as_chunks().0.iter().copied().map(u16::from_le_bytes).collect();
    BinaryFuse16 { descriptor, fingerprints }
}

/// Checks the data block at the start of `rest` against the next line of its index, and against the
/// entries from `number` on. Returns the block's length.
fn check_block(rest: &[u8], index: &mut Reader, filter: &BinaryFuse16, number: &mut u64) -> usize {
    let (key, subkey_len) = (index.bytes().unwrap(), index.narrow::<usize>().unwrap());
    let first = (key, subkey_len.checked_sub(1).map(|length| index.take(length).unwrap()));
    with_entry(*number, |expected| assert_eq!(first, (expected.key, expected.subkey)));
    let [length, stated @ ..] = [(); 5].map(|()| index.varint().unwrap());

    let (block, mut buffer) = (&rest[RUN_BLOCK_OVERHEAD_BYTES..length as usize], Vec::new());
    let Ok(Block::Data(entries)) = Block::read(block, &mut buffer) else { panic!("no data block") };
    let (mut newest, mut deadlines, mut created, mut removed) = (0, Vec::new(), 0, 0);
    let visited = entries.try_for_each(|entry| {
        with_entry(*number, |expected| assert_eq!(entry, expected));
        let hash = xxh3_64_with_seed(entry.key, SEED);
        assert!(filter.contains(&entry.subkey.map_or(hash, |it| xxh3_64_with_seed(it, hash))));
        (*number, newest) = (*number + 1, entry.seqno.max(newest));
        deadlines.extend(entry.deadline);
        created += u64::from(entry.subkey.is_some() && entry.kind == 1 && !entry.existed);
        removed += u64::from(entry.kind == 0 && entry.existed);
        Ok(())
    });
    visited.unwrap();
    assert_eq!(stated, [newest, deadlines.iter().min().map_or(0, |it| it + 1), created, removed]);
    length as usize
}

#[test]
fn the_footer_index_and_filter_lead_to_every_entry() {
    let footer =
        Footer { since: 9, seqno: 50_000, purged: 3, key_count: 5, seed: SEED, table_id: 0 };
    let (run, footer_at) = store(footer);
    let last = &run[footer_at + RUN_BLOCK_OVERHEAD_BYTES..];
    assert!(matches!(Block::read(last, &mut vec![]), Ok(Block::Footer(it)) if it == footer));

    let mut places = split_header(last).unwrap().2;
    let places = Vec::from_iter(std::iter::from_fn(|| places.narrow::<usize>().ok()).skip(5));
    let (mut at, mut number, mut false_positives) = (0, 0, 0);
    for &[offset, length] in places.as_chunks().0 {
        let block = &run[offset + RUN_BLOCK_OVERHEAD_BYTES..offset + length];
        let (INDEX, _, mut body) = split_header(block).unwrap() else { panic!("no index") };
        let (mut index, filter) = (Reader(body.bytes().unwrap()), read_filter(body));
        while !index.is_empty() {
            at += check_block(&run[at..], &mut index, &filter, &mut number);
        }
        assert_eq!(std::mem::replace(&mut at, offset + length), offset);
        false_positives += (0..100_000).filter(|hash| filter.contains(hash)).count();
    }
    assert_eq!((at, number, places.len() / 2), (footer_at, ENTRIES, 3));
    assert!(false_positives < 20, "{false_positives}");
    assert!(run.len() < ENTRIES as usize * 40, "{} bytes", run.len());
}

#[test]
fn a_compressed_block_gives_its_entries() {
    let (entries, mut buffer) = (b"\x01k\x01\x01\x00\x07\x01v", Vec::new());
    let body = zstd::bulk::compress(entries, 1).unwrap();
    let block = [MAGIC, &[COMPRESSED_DATA, 5], &body].concat();
    let read = Block::read(&block, &mut buffer);
    assert!(matches!(read, Ok(Block::Data(Entries(found))) if found == entries));
}
