//! Reads a run from a checkpoint file as a lookup would: by its footer, index and filter.

use braidstream_replication::codec::Reader;

use super::filter::Filter;
use super::*;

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

fn blocks(footer: Footer, push: impl FnOnce(&mut RunWriter)) -> Vec<Vec<u8>> {
    let mut run = RunWriter::new(footer);
    push(&mut run);
    run.finish();
    std::iter::from_fn(|| run.take_block()).collect()
}

/// Checks a block against its line, and against the entries from `number` on.
fn check_block(run: &Run, index: usize, number: &mut u64, rows: &mut i64) {
    let block = run.read(index).unwrap();
    let entries = Vec::from_iter((0..block.len()).map(|at| block.entry(at)));
    let count = |is_live, existed| {
        let rows = entries.iter().filter(|it| it.subkey.is_some());
        rows.filter(|it| (it.kind != 0, it.existed) == (is_live, existed)).count() as u32
    };
    let previous = index.checked_sub(1).map(|it| run.line(it));
    let line = Line {
        key: entries[0].key,
        subkey: entries[0].subkey,
        stored_bytes: run.line(index).stored_bytes,
        is_lone_row: false,
        newest: entries.iter().map(|entry| entry.seqno).max().unwrap(),
        earliest_deadline: entries.iter().filter_map(|entry| entry.deadline).min(),
        rows_before: *rows,
        created_rows: count(true, false),
        removed_rows: count(false, true),
        counting_before: previous.map_or(0, |it| it.counting_before + u32::from(it.counts())),
    };
    assert_eq!(run.line(index), line);
    for (at, entry @ Entry { key, subkey, .. }) in entries.into_iter().enumerate() {
        with_entry(*number, |expected| assert_eq!(entry, expected));
        let hash = key_hash(key, SEED);
        assert_eq!(
            run.find(key, subkey, subkey.map_or(hash, |it| row_hash(it, hash))),
            Some(index)
        );
        assert_eq!(block.search(key, subkey), Ok(at));
        *rows += i64::from(subkey.is_some() && entry.kind == 1) - i64::from(entry.existed);
        *number += 1;
    }
}

#[test]
fn a_merge_that_skips_old_blocks_gives_no_row_without_its_head() {
    const SINCE: u64 = 5;
    let is_new = |number: u64| number % 10_000 == 1_000;
    let blocks = blocks(Footer { seqno: SINCE + 1, ..Footer::default() }, |run| {
        for number in 0..ENTRIES {
            let seqno = SINCE + u64::from(is_new(number));
            with_entry(number, |entry| match number % 10_000 {
                0 => run.push(&Entry { seqno, kind: 3, value: &[1, 1, 0], ..entry }),
                _ => run.push(&Entry { seqno, ..entry }),
            });
        }
    });
    let mut merge = Merge::new(Stack::default().with_run(blocks).runs(), SINCE);
    for number in (0..ENTRIES).filter(|&it| is_new(it)) {
        with_entry(number, |new| assert_eq!(merge.peek().unwrap().unwrap().name(), new.name()));
        merge.advance();
    }
    assert_eq!(merge.peek(), Ok(None));
}

#[test]
fn the_footer_index_and_filter_lead_to_every_entry() {
    let footer =
        Footer { since: 9, seqno: 50_000, purged: 3, key_count: 5, seed: SEED, table_id: 4 };
    let blocks =
        blocks(footer, |run| (0..ENTRIES).for_each(|it| with_entry(it, |entry| run.push(&entry))));
    let indexes = blocks.iter().filter(|block| matches!(split_header(block), Some((INDEX, ..))));
    assert_eq!(indexes.count(), 3);
    let data_blocks = blocks.iter().filter(|block| is_data(block)).count();
    let listed =
        (0..ENTRIES).filter(|&it| with_entry(it, |entry| entry.deadline.is_some())).count();
    let others = listed.div_ceil(MAX_LISTED_PER_BLOCK) + 2;
    assert_eq!(
        blocks.len(),
        data_blocks + 3 + others,
        "there are a list, its directory and a footer"
    );
    let run = Stack::default().with_run(blocks).runs()[0].clone();
    assert_eq!(run.block_count(), data_blocks);
    let (mut number, mut rows) = (0, 0);
    (0..run.block_count()).for_each(|index| check_block(&run, index, &mut number, &mut rows));
    assert_eq!((number, run.footer()), (ENTRIES, footer));

    let absent = (0..300_000).map(|number| format!("seat:{:08}:{number}", number % ENTRIES));
    let is_admitted = |key: &[u8]| run.find(key, None, key_hash(key, SEED)).is_some();
    let false_positives = absent.filter(|key| is_admitted(key.as_bytes())).count();
    assert!(false_positives < 20, "{false_positives}");
    assert!(run.stored_bytes() < ENTRIES * 40, "{} bytes", run.stored_bytes());
    assert!(run.memory_bytes() < ENTRIES as usize * 7 / 2, "{} bytes", run.memory_bytes());
}

/// If this fails, stored filters would hide keys that are there.
#[test]
fn a_stored_filter_keeps_its_meaning() {
    const STORED: &[u8] = b"\xc1\xb9\x89\xc8\xc8\xbd\x8b\x85\x91\x01\x08\x08\
        \0\0\0\0\xc2\x3b\0\0\0\0\0\0\0\0\0\0\0\0\xbe\xae\0\0\0\0\x5e\x55\0\0\0\0\0\0\
        \0\0\xa1\xaa\xd6\x13\x10\x3a\x5b\xc3\x50\x53\0\0\0\0";
    let hash = |number| row_hash(b"row", key_hash(format!("seat:{number}").as_bytes(), SEED));
    let filter = Filter::read(Reader(STORED)).unwrap();
    assert!((0..100).filter(|&number| filter.admits(hash(number))).eq(0..8));
}

#[test]
fn a_block_that_is_held_stays_cached_whatever_its_size() {
    let value = [7; 100_000];
    let push = |run: &mut RunWriter| {
        (1_001..1_005)
            .for_each(|it| with_entry(it, |entry| run.push(&Entry { value: &value, ..entry })))
    };
    let run = Stack::default().with_run(blocks(Footer::default(), push)).runs()[0].clone();
    assert!(run.cached(0).is_none());
    let held = [0, 1, 2, 3].map(|block| run.read(block).unwrap());
    assert!((0..held.len()).all(|block| run.cached(block).is_some()));
}

#[test]
fn a_compressed_block_gives_its_entries() {
    let (entries, mut buffer) = (b"\x01k\x01\x01\x00\x07\x01v", Vec::new());
    let body = zstd::bulk::compress(entries, 1).unwrap();
    let block = [MAGIC, &[COMPRESSED_DATA, 5], &body].concat();
    let read = Block::read(&block, &mut buffer);
    assert!(matches!(read, Ok(Block::Data(Entries(found))) if found == entries));
}

/// Writes a collection with these rows, and finds each again. Returns the run's memory and its size
/// on disk, as shares of its data.
fn cost_of_rows(key: &[u8], subkeys: impl Iterator<Item = Vec<u8>>) -> (f64, f64) {
    let subkeys = Vec::from_iter(subkeys);
    let head =
        Entry { key, subkey: None, seqno: 1, deadline: None, kind: 1, value: b"", existed: false };
    let rows = || subkeys.iter().map(|subkey| Entry { subkey: Some(subkey), ..head });
    let push = |run: &mut RunWriter| [head].into_iter().chain(rows()).for_each(|it| run.push(&it));
    let run = Stack::default().with_run(blocks(Footer::default(), push)).runs()[0].clone();
    let (hash, mut held) = (key_hash(key, 0), Vec::new());
    for subkey in &subkeys {
        let block = run.read(run.find(key, Some(subkey), row_hash(subkey, hash)).unwrap()).unwrap();
        assert!(block.search(key, Some(subkey)).is_ok());
        held.push(block);
    }
    let data_bytes = rows().map(|row| row.loaded_bytes()).sum::<usize>() as f64;
    (run.memory_bytes() as f64 / data_bytes, run.stored_bytes() as f64 / data_bytes)
}

fn member(prefix_bytes: usize, number: u64, suffix_bytes: usize) -> Vec<u8> {
    [vec![b'p'; prefix_bytes], number.to_be_bytes().into(), vec![b's'; suffix_bytes]].concat()
}

#[test]
fn a_long_key_is_not_stored_for_each_row() {
    let (memory, disk) = cost_of_rows(&[b'k'; 5_000], (0..10_000).map(|it| member(0, it, 40)));
    assert!(memory < 0.1 && disk < 1.1, "{memory} in memory and {disk} on disk");
}

#[test]
fn long_members_stay_out_of_the_index() {
    for (prefix, suffix, bound) in [(0, 500, 0.02), (0, 4_000, 0.013), (4_000, 0, 0.04)] {
        let (memory, _) = cost_of_rows(b"jobs", (0..1_000).map(|it| member(prefix, it, suffix)));
        assert!(memory < bound, "{memory}, with {prefix} bytes before and {suffix} after");
    }
}

#[test]
#[should_panic(expected = "known bug:")]
fn members_that_share_their_first_megabyte_stay_out_of_the_index() {
    let (memory, _) = cost_of_rows(b"jobs", (0..40).map(|it| member(1 << 20, it, 0)));
    assert!(memory < 0.04, "known bug: the index takes {memory} of the data");
}

fn hold(key: &[u8], deadline: u64) -> Entry<'_> {
    let (subkey, deadline) = (None, Some(deadline));
    Entry { key, subkey, seqno: 1, deadline, kind: 1, value: &[7; 300], existed: false }
}

/// The same run, as a start finds it and as its writer leaves it.
fn opened_both_ways(blocks: Vec<Vec<u8>>) -> [std::sync::Arc<Run>; 2] {
    let mut opener = RunOpener::default();
    blocks.iter().for_each(|block| opener.push(block));
    let read = Stack::default().with_run(blocks).runs()[0].clone();
    [opener.finish(&read.files, read.layer).unwrap(), read]
}

#[test]
fn the_list_has_every_deadline_once_and_few_blocks_are_partly_due() {
    const HOLDS: u64 = 150_000;
    let deadline = |number: u64| number * 7_919 % HOLDS;
    let push = |run: &mut RunWriter| {
        (0..HOLDS).for_each(|it| run.push(&hold(&it.to_be_bytes(), deadline(it))));
    };
    for run in opened_both_ways(blocks(Footer::default(), push)) {
        let (due_blocks, mut found) = (run.due_blocks(), Vec::new());
        for due in &due_blocks {
            let block = run.read(due.number).unwrap();
            for entry in (0..block.len()).map(|at| block.entry(at)) {
                let number = u64::from_be_bytes(entry.key.try_into().unwrap());
                assert_eq!(
                    (entry.deadline, run.value_bytes(&entry)),
                    (Some(deadline(number)), 300)
                );
                assert!((due.earliest..=due.latest).contains(&deadline(number)) && due.newest == 1);
                found.push(number);
            }
        }
        found.sort_unstable();
        assert!(found.into_iter().eq(0..HOLDS));
        let partly_due = due_blocks.iter().filter(|it| (it.earliest..it.latest).contains(&70_000));
        assert!((2..=3).contains(&partly_due.count()) && due_blocks.len() < 1_200);
    }
}

#[test]
fn the_filters_tell_a_replaced_hold_from_a_false_positive() {
    const HOLDS: u64 = 600_000;
    let keys = || (0..HOLDS).map(|number| (number % 10 == 0, number.to_be_bytes()));
    let holds = blocks(Footer { seqno: 1, ..Footer::default() }, |run| {
        keys().for_each(|(_, key)| run.push(&Entry { value: b"", ..hold(&key, 5) }));
    });
    let below = Stack::default().with_run(holds);
    let sales = blocks(Footer { since: 1, seqno: 2, ..Footer::default() }, |run| {
        run.lay_over(below.runs());
        for (_, key) in keys().filter(|&(is_sold, _)| is_sold) {
            run.push(&Entry { seqno: 2, deadline: None, value: b"", ..hold(&key, 0) });
        }
    });
    for run in opened_both_ways(sales) {
        let mut unsure = 0;
        for (is_sold, key) in keys() {
            match run.has_key(&key, key_hash(&key, 0)) {
                None if !is_sold => unsure += 1,
                answer => assert_eq!(answer, Some(is_sold)),
            }
        }
        assert!((1..30).contains(&unsure), "{unsure}");
    }
}

#[test]
fn only_the_newest_runs_state_counts() {
    let with_run = |stack: Stack, (seqno, state): (u64, Option<&[u8]>)| {
        let blocks = blocks(Footer { since: seqno - 1, seqno, ..Footer::default() }, |run| {
            state.inspect(|state| run.set_state(state));
        });
        let runs = opened_both_ways(blocks.clone());
        assert!(runs.iter().all(|run| run.read_state().unwrap().as_deref() == state));
        stack.with_run(blocks)
    };
    let is_in = |stack: &Stack, state: Option<&[u8]>| {
        let merged = stack.merged(0..stack.runs().len());
        [stack, &merged].iter().all(|it| it.read_state().unwrap().as_deref() == state)
    };
    let states = [Some(&b"old"[..]), Some(b"new")];
    let stack = (1..).zip(states).fold(Stack::default(), with_run);
    assert!(is_in(&stack, states[1]));
    assert!(is_in(&with_run(stack, (3, None)), None));
}

#[test]
fn a_runs_state_takes_no_memory() {
    let bytes = [1, 1 << 20].map(|length| {
        let blocks = blocks(Footer::default(), |run| run.set_state(&vec![7; length]));
        opened_both_ways(blocks).map(|run| run.memory_bytes())
    });
    assert_eq!(bytes[0], bytes[1]);
}
