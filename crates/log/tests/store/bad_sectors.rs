//! Any number of bad sectors, anywhere in a stack of runs: each key is right, or refused (rule D5).

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use braidstream_log::run::{
    BadBlock, Block, Entry, Excerpt, Footer, Hole, Outgoing, OwnedName, Repair, RunWriter, Stack,
    key_hash, row_hash,
};
use braidstream_log::{Disk, FakeDisk, FileName, LoadProgress, Loaded, Options, load};
use braidstream_replication::codec::Reader;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::bad_layers::{AROUND, Opened, SECTOR_BYTES, add_image, image_of, options};

const SEED: u64 = 5;
const SPOILT_DISKS: u64 = 200;
const KEYS: u32 = 1_200;
/// The kinds of entries.
const TOMBSTONE: u8 = 0;
const LIVE: u8 = 1;
const HEAD: u8 = 3;

/// A key's own value is under `None`, and its rows under their subkeys.
type Item = BTreeMap<Option<Vec<u8>>, Vec<u8>>;
type Items = BTreeMap<Vec<u8>, Item>;

/// Some are so long that the index has only their start.
fn key(number: u32) -> Vec<u8> {
    let filler = if number % 400 < 100 { 70 } else { 0 };
    format!("{:02}{}{number:04}", number / 100, "-".repeat(filler)).into_bytes()
}

struct Stored {
    disk: FakeDisk,
    items: Items,
    /// Oldest first, each with its bytes.
    files: Vec<(FileName, Vec<u8>)>,
}

/// Three runs, in which later ones replace and delete keys and rows. The oldest has two index blocks.
fn store() -> Stored {
    let (disk, mut items) = (FakeDisk::new(), Items::new());
    let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
    for (seqno, share) in [(1, 0.9), (2, 0.4), (3, 0.03)] {
        let footer =
            Footer { since: seqno - 1, seqno, seed: SEED, table_id: 3, ..Footer::default() };
        let mut run = RunWriter::new(footer);
        for number in 0..KEYS {
            let (key, has_rows) = (key(number), number % 97 == 50);
            if !has_rows && !random.random_bool(share) {
                continue;
            }
            let mut push = |subkey: Option<&[u8]>, kind, value: &[u8], existed| {
                run.push(&Entry { key: &key, subkey, seqno, deadline: None, kind, value, existed });
            };
            if seqno > 1 && random.random_bool(0.2) {
                push(None, TOMBSTONE, &[], false);
                items.remove(&key);
            } else if has_rows {
                push(None, HEAD, &[u8::from(!items.contains_key(&key))], false);
                let item = items.entry(key.clone()).or_insert(Item::from([(None, Vec::new())]));
                for row in (0..3_600u16).map(|it| it.to_be_bytes().to_vec()) {
                    if random.random_bool(share.powi(2)) {
                        let value = vec![seqno as u8, row[1]];
                        let existed = item.insert(Some(row.clone()), value.clone()).is_some();
                        push(Some(&row), LIVE, &value, existed);
                    }
                }
            } else {
                let value = format!("{number} in run {seqno} ").repeat(8).into_bytes();
                push(None, LIVE, &value, false);
                items.insert(key, Item::from([(None, value)]));
            }
        }
        add_image(start(&disk), image_of(run));
    }
    let mut files = Vec::new();
    for (name, _) in disk.list().unwrap() {
        if let FileName::Checkpoint(_) = name {
            disk.edit(name, |bytes| files.push((name, bytes.clone())));
        }
    }
    assert_eq!((files.len(), open(&disk).runs().len()), (3, 3));
    assert_eq!(places(&files[0].1, b"BSR\x03").len(), 2);
    Stored { disk, items, files }
}

/// The manifest has room for the index of only the newest run.
fn start(disk: &FakeDisk) -> Loaded<Opened> {
    let options = Options { transfer_bytes: 2 * SECTOR_BYTES, ..options() };
    load(disk.clone(), options, 1, &LoadProgress::default()).unwrap()
}

fn open(disk: &FakeDisk) -> Stack {
    let Opened { entries, stack, .. } = start(disk).copies.remove(0);
    assert!(entries == AROUND && stack.runs().len() == 3, "the copy was lost");
    stack
}

fn places(bytes: &[u8], text: &[u8]) -> Vec<usize> {
    (0..bytes.len()).filter(|&at| bytes[at..].starts_with(text)).collect()
}

/// The newest version, as a table looks it up.
fn look_up(stack: &Stack, key: &[u8], subkey: Option<&[u8]>) -> Result<Option<Vec<u8>>, BadBlock> {
    let hash = key_hash(key, SEED);
    for run in stack.runs() {
        // Expiry deletes an older run's hold on such a no.
        assert_eq!(run.has_key(key, hash) == Some(false), run.find(key, None, hash).is_none());
        let Some(at) = run.find(key, subkey, subkey.map_or(hash, |it| row_hash(it, hash))) else {
            continue;
        };
        let block = run.read(at)?;
        if let Ok(entry) = block.search(key, subkey).map(|at| block.entry(at)) {
            return Ok((entry.kind != TOMBSTONE).then(|| value_of(entry)));
        }
    }
    Ok(None)
}

fn value_of(entry: Entry) -> Vec<u8> {
    entry.split_head().map_or(entry.value, |(head, _)| head).to_vec()
}

fn whole(stack: &Stack) -> Outgoing {
    Outgoing::new(stack, std::iter::empty(), stack.runs()[0].footer(), 0)
}

/// What `mend` makes of the stack, with or without a sound copy.
fn mended(stack: &Stack, sound: Option<&Stack>) -> Items {
    mended_from(stack, &Vec::from_iter(sound.map(|it| (it, 3))), sound.is_none()).unwrap()
}

fn holes(stack: &Stack) -> Vec<Hole> {
    stack.find_holes().unwrap().expect("the damage has stayed")
}

/// Its pages are small, so that many start among a collection's rows.
fn excerpt((other, seqno): (&Stack, u64), of: &[Hole]) -> Excerpt {
    let [ranges, lacking] =
        [of, &holes(other)].map(|it| Vec::from_iter(it.iter().map(Hole::range)));
    let (mut blocks, mut partial_keys, mut from) =
        (Vec::new(), Vec::new(), Some(OwnedName::default()));
    while let Some(start) = &from {
        let page = whole(other).excerpt((other, &lacking), &ranges, (start, 9_000)).unwrap();
        blocks.extend(page.blocks);
        partial_keys.extend(page.partial_keys);
        from = page.next;
    }
    Excerpt { seqno, lacking, partial_keys, blocks: Box::new(blocks.into_iter().map(Ok)) }
}

/// The other copies are said to stand at these seqnos. `None` if it refuses.
fn mended_from(stack: &Stack, others: &[(&Stack, u64)], accepts_loss: bool) -> Option<Items> {
    let holes = holes(stack);
    let excerpts = others.iter().map(|&other| excerpt(other, &holes)).collect();
    let repair = Repair { holes, excerpts, accepts_loss };
    let mut outgoing = whole(stack).mended(stack, repair, 4, true)?;
    let (mut items, mut has_more) = (Items::new(), true);
    while has_more {
        let (mut chunk, mut buffer) = (Vec::new(), Vec::new());
        has_more = outgoing.next_chunk(&mut chunk, usize::MAX).ok()?;
        let mut blocks = Reader(&chunk[b"BSP".len()..]);
        (0..5).for_each(|_| _ = blocks.varint());
        while let Ok(block) = blocks.bytes() {
            let Ok(Block::Data(entries)) = Block::read(block, &mut buffer) else { panic!() };
            let add = |entry: Entry| {
                let item = items.entry(entry.key.to_vec()).or_default();
                let last = item.last_key_value().map(|(subkey, _)| subkey.as_deref());
                assert!(last < Some(entry.subkey) && entry.subkey.is_some() == last.is_some());
                item.insert(entry.subkey.map(<[u8]>::to_vec), value_of(entry));
                Ok(())
            };
            entries.try_for_each(add).unwrap();
        }
    }
    Some(items)
}

/// Spoils stretches of sectors, most of them at an index or a footer. Returns them for each file.
fn spoil(
    disk: &FakeDisk,
    stored: &Stored,
    random: &mut Xoshiro256PlusPlus,
) -> Vec<Vec<Range<usize>>> {
    let spoil_file = |(name, bytes): &(FileName, Vec<u8>)| {
        let marks = [places(bytes, b"BSR\x03"), places(bytes, b"BSR\x07"), vec![0]].concat();
        let mut parts = Vec::new();
        for _ in 0..random.random_range(0..8) {
            let anywhere = random.random_range(0..bytes.len());
            let at = if random.random() { *marks.choose(random).unwrap() } else { anywhere };
            let first = (at / SECTOR_BYTES).saturating_sub(random.random_range(0..3));
            let end = first + random.random_range(1..5);
            let part = first * SECTOR_BYTES..(end * SECTOR_BYTES).min(bytes.len());
            match random.random_range(0..3) {
                0 => disk.add_unreadable_part(*name, part.start as u64..part.end as u64),
                1 => disk.edit(*name, |bytes| bytes[part.clone()].fill(0)),
                _ => disk.edit(*name, |bytes| random.fill(&mut bytes[part.clone()])),
            }
            parts.push(part);
        }
        parts
    };
    stored.files.iter().map(spoil_file).collect()
}

/// The keys from the last sound entry before each bad block to the first one after it.
fn keys_at_risk(stored: &Stored, sound: &Stack, bad: &[Vec<Range<usize>>]) -> BTreeSet<Vec<u8>> {
    let mut keys = BTreeSet::new();
    for ((run, (_, bytes)), parts) in sound.runs().iter().rev().zip(&stored.files).zip(bad) {
        for (block, at) in places(bytes, b"BSR\x01").into_iter().enumerate() {
            // Its record starts 9 bytes earlier.
            let (start, end) = (at - 9, at - 9 + run.line(block).stored_bytes as usize);
            if parts.iter().any(|part| part.start < end && start < part.end) {
                let before = block.checked_sub(1).map(|it| run.read(it).unwrap());
                let after = (block + 1 < run.block_count()).then(|| run.read(block + 1).unwrap());
                keys.extend((0..KEYS).map(key).filter(|key| {
                    before.as_ref().is_none_or(|it| it.entry(it.len() - 1).key <= &key[..])
                        && after.as_ref().is_none_or(|it| &key[..] <= it.entry(0).key)
                }));
            }
        }
    }
    keys
}

#[test]
fn bad_sectors_cost_only_the_keys_between_their_neighbours() {
    let stored = store();
    let (sound, mut with_gaps, mut kept) = (open(&stored.disk.fork()), 0, 0);
    for seed in 0..SPOILT_DISKS {
        let disk = stored.disk.fork();
        let bad = spoil(&disk, &stored, &mut Xoshiro256PlusPlus::seed_from_u64(seed));
        let (stack, at_risk) = (open(&disk), keys_at_risk(&stored, &sound, &bad));
        let middle = &stack.runs()[1];
        with_gaps +=
            u64::from((0..middle.block_count()).any(|it| middle.line(it).stored_bytes == 0));
        let left = mended(&stack, None);
        for key in (0..KEYS).map(key) {
            let context = format!("seed {seed}, key {}", key.escape_ascii());
            let (item, may_go) = (stored.items.get(&key), at_risk.contains(&key));
            let rows = item.into_iter().flat_map(Item::keys).step_by(50).map(Option::as_deref);
            for subkey in rows.chain([None]) {
                let right = item.map(|it| it[&subkey.map(<[u8]>::to_vec)].clone());
                let found = look_up(&stack, &key, subkey);
                assert!(found == Ok(right) || (found.is_err() && may_go), "{context}: {found:?}");
            }
            assert!(left.get(&key) == item || (may_go && !left.contains_key(&key)), "{context}");
        }
        assert!(mended(&stack, Some(&sound)) == stored.items, "seed {seed}");
        kept += left.len() as u64;
    }
    assert!(
        with_gaps > SPOILT_DISKS / 5 && kept > SPOILT_DISKS * 100,
        "{with_gaps} had gaps, {kept} were kept"
    );
}

/// Mends the first disk's copy from the others. Returns how many keys no copy has whole by itself, and
/// whether it would mend without an operator's word.
fn join(stored: &Stored, disks: [FakeDisk; 3], seed: u64) -> (usize, bool) {
    let stacks = disks.each_ref().map(open);
    let others = [(&stacks[1], 3), (&stacks[2], 3)];
    let left = mended_from(&stacks[0], &others, true).unwrap();
    assert!(left.iter().all(|(key, item)| stored.items.get(key) == Some(item)), "seed {seed}");
    let alone = Items::from_iter(stacks.iter().flat_map(|it| mended(it, None)));
    assert!(alone.keys().all(|key| left.contains_key(key)), "seed {seed}");
    let all = mended_from(&stacks[0], &others, false);
    assert!(all.as_ref().is_none_or(|it| *it == stored.items), "seed {seed}");
    (left.len() - alone.len(), all.is_some())
}

#[test]
fn three_damaged_copies_lose_only_what_none_of_them_can_supply() {
    let stored = store();
    for seed in 0..SPOILT_DISKS / 8 {
        let random = &mut Xoshiro256PlusPlus::seed_from_u64(seed);
        let disks = [(); 3].map(|()| stored.disk.fork());
        disks.iter().for_each(|disk| drop(spoil(disk, &stored, random)));
        join(&stored, disks, seed);
    }
}

#[test]
fn a_collection_is_put_together_from_copies_that_each_lack_some_of_it() {
    let (stored, mut joined, mut lossless) = (store(), 0, 0);
    let sound = open(&stored.disk.fork());
    for seed in 0..SPOILT_DISKS / 2 {
        let random = &mut Xoshiro256PlusPlus::seed_from_u64(seed);
        let key = key(50 + 97 * random.random_range(0..KEYS / 97));
        let mut blocks = Vec::new();
        for (run, (name, bytes)) in sound.runs().iter().rev().zip(&stored.files) {
            let head = run.find(&key, None, key_hash(&key, SEED));
            let own = places(bytes, b"BSR\x01").into_iter().enumerate();
            let own = own.filter(|&(block, _)| Some(block) == head || run.line(block).key == key);
            blocks.extend(own.map(|(_, at)| (*name, at + 5)));
        }
        let disks = [(); 3].map(|()| stored.disk.fork());
        for disk in disks.iter().chain(&disks) {
            let &(name, at) = blocks.choose(random).unwrap();
            disk.edit(name, |bytes| bytes[at] = bytes[at].wrapping_add(1));
        }
        let (keys, is_lossless) = join(&stored, disks, seed);
        (joined, lossless) = (joined + keys, lossless + u64::from(is_lossless));
    }
    assert!(joined > 10 && lossless > 10, "{joined} keys were joined, {lossless} lost nothing");
}

#[test]
fn a_bad_block_that_is_newer_than_the_other_copy_costs_no_older_blocks_keys() {
    let Stored { disk, files, mut items } = store();
    let sound = open(&disk.fork());
    let newest = &sound.runs()[0];
    items.retain(|key, _| newest.find(key, None, key_hash(key, SEED)).is_none());
    disk.set_unreadable(Some(files[2].0));
    disk.add_unreadable_part(files[0].0, 0..4 * SECTOR_BYTES as u64);
    let stack = open(&disk);
    assert!(mended(&stack, None).len() < items.len());
    assert!(mended_from(&stack, &[(&sound, 2)], false).is_none());
    assert!(mended_from(&stack, &[(&sound, 2)], true).unwrap() == items);
}

/// Returns a disk on which the oldest run's first index block and the keys before it are unreadable.
fn with_unreadable_index(stored: &Stored) -> FakeDisk {
    let (disk, (name, bytes)) = (stored.disk.fork(), &stored.files[0]);
    let index = places(bytes, b"BSR\x03")[0] as u64;
    disk.add_unreadable_part(*name, index - SECTOR_BYTES as u64..index + 1);
    disk
}

#[test]
fn nothing_is_given_up_in_a_gap_that_can_be_read_again() {
    let stored = store();
    let disk = with_unreadable_index(&stored);
    let stack = open(&disk);
    let holes = stack.find_holes().unwrap().unwrap();
    assert!(holes.iter().map(Hole::newest).eq([1]), "the gap may have had its run's last change");
    disk.set_unreadable(None);
    assert!(stack.find_holes().unwrap().is_none());
    assert!(mended(&open(&disk), None) == stored.items);
}

/// A rank is a difference of two sums over the index, and so would silently leave out the gap's rows.
#[test]
fn a_collection_that_reaches_into_a_gap_is_refused_whole() {
    let stored = store();
    let (sound, stack) = (open(&stored.disk.fork()), open(&with_unreadable_index(&stored)));
    let [sound, run] = [&sound, &stack].map(|it| &it.runs()[2]);
    let gap = (0..run.block_count()).find(|&it| run.read(it).is_err()).unwrap();
    let key = run.line(gap).key;
    let head = sound.find(key, None, key_hash(key, SEED)).unwrap();
    assert!(run.line(gap).subkey.is_some() && head < gap, "the head is in a sound block");
    assert_eq!(run.find(key, None, key_hash(key, SEED)), Some(gap));
}

/// Its blocks span all keys, so a gap in it would cost all the older runs' too.
#[test]
fn a_small_run_that_is_wholly_lost_costs_only_its_own_keys() {
    let Stored { disk, files, mut items } = store();
    let small = open(&disk.fork()).runs()[0].clone();
    items.retain(|key, _| small.find(key, None, key_hash(key, SEED)).is_none());
    disk.set_unreadable(Some(files[2].0));
    assert!(items.len() > KEYS as usize * 3 / 4 && mended(&open(&disk), None) == items);
}

/// Earlier releases wrote no outlines, and 0.6.0 no duplicates and no parity either.
#[test]
fn a_start_gives_the_runs_of_earlier_releases_their_outlines() {
    let Stored { disk, files, items } = store();
    disk.edit(FileName::Manifest, |bytes| bytes.truncate(places(bytes, b"outlines")[0] - 8));
    for (name, bytes) in &files {
        disk.edit(*name, |it| it[places(bytes, AROUND[1])[0] + AROUND[1].len()..].fill(0));
    }
    assert!(mended(&open(&disk), None) == items);
    for (name, bytes) in &files {
        disk.edit(*name, |it| it[places(bytes, b"BSR\x03").pop().unwrap()..].fill(0));
    }
    assert!(mended(&open(&disk), None) == items);
}

#[test]
#[should_panic(expected = "known limit:")]
fn a_gap_costs_no_key_that_only_an_older_run_has() {
    let Stored { disk, files, mut items } = store();
    let (middle, (name, bytes)) = (open(&disk.fork()).runs()[1].clone(), &files[1]);
    items.retain(|key, _| middle.find(key, None, key_hash(key, SEED)).is_none());
    let index = places(bytes, b"BSR\x03")[0] as u64;
    disk.add_unreadable_part(*name, index - SECTOR_BYTES as u64..index + 1);
    let left = mended(&open(&disk), None);
    let lost = items.keys().filter(|key| !left.contains_key(*key)).count();
    assert!(
        lost == 0,
        "known limit: with its filter gone, the gap may have replaced {lost} of them"
    );
}

#[test]
#[should_panic(expected = "known limit:")]
fn a_run_with_no_outline_opens_without_its_footer_and_the_duplicate() {
    let Stored { disk, files, .. } = store();
    let (name, bytes) = &files[2];
    disk.edit(*name, |it| it[places(bytes, b"BSR\x07")[0]..].fill(0));
    open(&disk.fork());
    disk.edit(FileName::Manifest, |bytes| bytes.truncate(places(bytes, b"outlines")[0] - 8));
    assert!(
        start(&disk).copies[0].entries == AROUND,
        "known limit: its entries may have replaced any key"
    );
}
