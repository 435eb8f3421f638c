//! Damage to the parts of a layer that a start reads (rule D5).

use std::collections::VecDeque;
use std::sync::Arc;

use braidstream_log::run::{Entry, Footer, Run, RunWriter, Stack};
use braidstream_log::{
    Disk, FakeDisk, FileName, LoadProgress, Loaded, Offer, Options, Restore, load,
};
use braidstream_replication::Malformed;
use braidstream_replication::journal::{self, Image, Replay, Standing, put_entry};
use braidstream_replication::wire::Data;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

const FILE: FileName = FileName::Checkpoint(0);
const FILE_BYTES: usize = 4 << 20;
pub const SECTOR_BYTES: usize = 4096;
const FOOTER: Footer = Footer { since: 0, seqno: 9, purged: 2, key_count: 7, seed: 5, table_id: 3 };
pub const AROUND: [&[u8]; 2] = [b"before the run", b"after the run"];
const LOGGED: &[u8] = &[b'x'; 15_000];

#[derive(Default)]
pub struct Opened {
    pub entries: Vec<Vec<u8>>,
    pub stack: Stack,
    is_damaged: bool,
    salvaged: Vec<Vec<u8>>,
}

impl Replay for Opened {
    fn replay(&mut self, entry: &[u8]) -> Result<(), Malformed> {
        self.entries.push(entry.to_vec());
        Ok(())
    }

    fn salvage(&mut self, entry: Option<&[u8]>) {
        self.salvaged.extend(entry.map(Vec::from));
    }

    fn forget_salvage(&mut self) {
        self.salvaged.clear();
    }

    fn mark_damaged(&mut self) {
        self.is_damaged = true;
    }

    fn standing(&self) -> Option<Standing> {
        Some(Standing { end: (0, self.entries.len() as u64), is_damaged: self.is_damaged })
    }
}

impl Restore for Opened {
    fn open_stack(&mut self, stack: Stack) -> Result<(), Malformed> {
        self.stack = stack;
        Ok(())
    }
}

pub struct Entries(VecDeque<Vec<u8>>);

impl Image for Entries {
    fn next_entry(&mut self, out: &mut Vec<u8>) -> bool {
        out.extend(self.0.pop_front().unwrap());
        !self.0.is_empty()
    }
}

pub fn options() -> Options {
    Options {
        segment_bytes: 8192,
        log_floor_bytes: 8192,
        checkpoint_file_bytes: FILE_BYTES as u64,
        ..Options::new(1, 1)
    }
}

fn start(disk: &FakeDisk) -> Loaded<Opened> {
    load(disk.clone(), options(), 1, &LoadProgress::default()).unwrap()
}

fn image(keys: u32) -> Entries {
    let mut run = RunWriter::new(FOOTER);
    for number in 0..keys {
        let (key, value) = (&number.to_be_bytes(), &number.to_le_bytes().repeat(5));
        run.push(&Entry {
            key,
            subkey: None,
            seqno: 9,
            deadline: None,
            kind: 1,
            value,
            existed: false,
        });
    }
    image_of(run)
}

pub fn image_of(mut run: RunWriter) -> Entries {
    run.finish();
    let mut entries = vec![AROUND[0].to_vec()];
    while let Some(block) = run.take_block() {
        journal::Entry::Data(Data::SnapshotChunk(&block)).put(entries.push_mut(Vec::new()));
    }
    entries.push(AROUND[1].to_vec());
    Entries(entries.into())
}

/// A disk with one layer, and the bytes of that.
fn with_layer(keys: u32) -> (FakeDisk, Vec<u8>) {
    let (disk, layer) = with_image(image(keys));
    assert!(opens_after(&disk, |_| {}));
    (disk, layer)
}

fn log_an_entry(open: &mut Loaded<Opened>, token: u64) {
    let mut batch = Vec::new();
    put_entry(&mut batch, 0, LOGGED);
    open.store.append(batch, token);
    open.log.write().unwrap();
    open.log.sync().unwrap();
    while open.checkpointer.step().unwrap() {}
}

pub fn add_image(mut open: Loaded<Opened>, image: Entries) {
    let is_wanted = (1..10).any(|token| {
        log_an_entry(&mut open, token);
        open.store.wanted_image().is_some()
    });
    assert!(is_wanted);
    open.store.supply_image(0, Offer::Image(Box::new(image)));
    while open.checkpointer.step().unwrap() {}
}

fn with_image(image: Entries) -> (FakeDisk, Vec<u8>) {
    let (disk, mut layer) = (FakeDisk::new(), Vec::new());
    add_image(start(&disk), image);
    disk.edit(FILE, |bytes| layer.clone_from(bytes));
    assert!(!layer.is_empty());
    (disk, layer)
}

fn opens_after(disk: &FakeDisk, damage: impl FnOnce(&mut Vec<u8>)) -> bool {
    let disk = disk.fork();
    disk.edit(FILE, damage);
    opened_run(&disk).is_some()
}

fn opened_run(disk: &FakeDisk) -> Option<Arc<Run>> {
    let Opened { entries, stack, .. } = start(disk).copies.remove(0);
    stack.runs().first().cloned().filter(|run| entries == AROUND && run.footer() == FOOTER)
}

/// Whether it opens without the sector in which `text` first comes.
fn opens_without_sector_of((disk, layer): &(FakeDisk, Vec<u8>), text: &[u8]) -> bool {
    let at = layer.windows(text.len()).position(|it| it == text).unwrap();
    opens_after(disk, |bytes| bytes[at - at % SECTOR_BYTES..][..SECTOR_BYTES].fill(0))
}

#[test]
fn no_bad_byte_of_a_layer_costs_its_copy() {
    let (disk, layer) = with_layer(20);
    for at in 0..layer.len() {
        assert!(opens_after(&disk, |bytes| bytes[at] ^= 1), "byte {at}");
    }
}

#[test]
fn a_bad_sector_at_either_end_of_a_large_run_does_not_cost_its_copy() {
    let stored = with_layer(20_000);
    for text in [AROUND[0], b"BSR\x07", AROUND[1]] {
        assert!(opens_without_sector_of(&stored, text), "{}", text.escape_ascii());
    }
}

/// How many keys a start can read after this damage, if it opens the run.
fn keys_after(disk: &FakeDisk, damage: impl FnOnce(&FakeDisk)) -> Option<usize> {
    let disk = disk.fork();
    damage(&disk);
    let run = opened_run(&disk)?;
    Some((0..run.block_count()).flat_map(|block| run.read(block)).map(|block| block.len()).sum())
}

fn overwrite(disk: &FakeDisk, sector: usize) {
    disk.edit(FILE, |bytes| bytes[sector * SECTOR_BYTES..][..SECTOR_BYTES].fill(0xa5));
}

#[test]
fn a_bad_sector_with_keys_and_their_index_does_not_cost_its_copy() {
    for keys in [1, 20, 1_000, 20_000, 70_000] {
        let (disk, layer) = with_layer(keys);
        let indexes = (0..layer.len()).filter(|&at| layer[at..].starts_with(b"BSR\x03"));
        let sectors: Vec<_> = indexes.map(|at| at / SECTOR_BYTES).collect();
        assert!(!sectors.is_empty());
        for sector in sectors {
            let all = Some(keys as usize);
            assert_eq!(keys_after(&disk, |disk| overwrite(disk, sector)), all);
            let at = (sector * SECTOR_BYTES) as u64;
            assert_eq!(keys_after(&disk, |it| it.set_unreadable_part(Some(FILE), at..at + 1)), all);
        }
    }
}

/// These sizes put each of the records after the keys across a sector's boundary.
#[test]
fn no_bad_sector_of_a_small_run_costs_its_copy() {
    for keys in 120..170 {
        let (disk, layer) = with_layer(keys);
        for sector in 0..layer.len() / SECTOR_BYTES {
            assert!(keys_after(&disk, |disk| overwrite(disk, sector)).is_some(), "{keys} {sector}");
        }
    }
}

/// Carried entries and the images of other applications make such layers.
#[test]
fn no_bad_sector_of_a_layer_without_a_run_costs_its_copy() {
    let entries = Vec::from_iter((b'a'..=b'z').map(|letter| vec![letter; 500]));
    let (disk, layer) = with_image(Entries(entries.clone().into()));
    for sector in 0..layer.len() / SECTOR_BYTES {
        let disk = disk.fork();
        overwrite(&disk, sector);
        assert!(start(&disk).copies[0].entries == entries, "sector {sector}");
    }
}

#[test]
fn a_layer_that_is_carried_over_has_its_restored_sector() {
    let mut entries = Vec::from_iter((b'a'..=b'z').map(|letter| vec![letter; 500]));
    let (disk, _) = with_image(Entries(entries.clone().into()));
    overwrite(&disk, 0);
    let mut open = start(&disk);
    for token in 1..30 {
        log_an_entry(&mut open, token);
        entries.push(LOGGED.to_vec());
        if open.store.wanted_image().is_some() {
            open.store.supply_image(0, Offer::Busy);
        }
    }
    disk.set_unreadable_part(Some(FILE), 0..u64::MAX);
    assert!(start(&disk).copies[0].entries == entries, "the bad layer is still needed");
}

#[test]
fn a_run_that_is_merged_has_its_restored_sector() {
    let (disk, _) = with_layer(20);
    overwrite(&disk, 0);
    // This waste has a merge move the run out.
    disk.edit(FILE, |bytes| bytes.resize(2 * FILE_BYTES, 0));
    let mut open = start(&disk);
    while open.checkpointer.step().unwrap() {}
    assert_eq!((open.store.stats().merges_done, open.store.stats().damaged_runs), (1, 0));
    assert_eq!(keys_after(&disk, |it| it.set_unreadable_part(Some(FILE), 0..u64::MAX)), Some(20));
}

#[test]
fn a_second_bad_sector_beside_one_with_keys_and_their_index_does_not_cost_the_copy() {
    let (disk, layer) = with_layer(20_000);
    let index = layer.windows(4).position(|it| it == b"BSR\x03").unwrap() / SECTOR_BYTES;
    let keys = keys_after(&disk, |disk| (index - 1..=index).for_each(|it| overwrite(disk, it)));
    // Two sectors touch at most three blocks, of under 200 keys each.
    assert!(keys.is_some_and(|keys| keys > 20_000 - 3 * 200), "{keys:?}");
}

/// Like [`Opened`], but an empty copy can stand in for it.
#[derive(Default)]
struct WithStandIn(Opened, bool);

impl Replay for WithStandIn {
    fn replay(&mut self, entry: &[u8]) -> Result<(), Malformed> {
        self.0.replay(entry)
    }

    fn salvage(&mut self, entry: Option<&[u8]>) {
        self.0.salvage(entry);
    }

    fn mark_damaged(&mut self) {}

    fn stand_in(&mut self) {
        self.1 = true;
    }

    fn is_stand_in(&self) -> bool {
        self.1
    }
}

impl Restore for WithStandIn {
    fn open_stack(&mut self, _: Stack) -> Result<(), Malformed> {
        Ok(())
    }
}

/// This one is the first, and too large for an outline. Each entry fills a record of its own.
#[test]
fn two_bad_sectors_of_a_layer_without_a_run_cost_only_their_own_entries() {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
    let mut noise =
        || Vec::from_iter(std::iter::repeat_with(|| random.random::<u8>()).take(300_000));
    let entries = Vec::from_iter((0..8).map(|_| noise()));
    // Within a record, across a header, and at the layer's start.
    for (sector, lost) in [(100, 1..2), (146, 1..3), (0, 0..1)] {
        let (disk, _) = with_image(Entries(entries.clone().into()));
        overwrite(&disk, sector);
        assert!(start(&disk).copies[0].entries == entries);
        overwrite(&disk, sector + 1);
        let mut sound = entries.clone();
        sound.drain(lost);
        for _ in 0..2 {
            let loaded = load::<WithStandIn, _>(disk.clone(), options(), 1, &Default::default());
            assert!(loaded.unwrap().copies[0].0.salvaged == sound, "sector {sector}");
        }
    }
}

#[test]
fn an_empty_copy_whose_image_is_unreadable_keeps_what_it_has_logged_since() {
    let (disk, _) = with_image(Entries([b"promise".to_vec()].into()));
    log_an_entry(&mut start(&disk), 1);
    disk.set_unreadable_part(Some(FILE), 0..u64::MAX);
    for _ in 0..2 {
        let Opened { entries, is_damaged, .. } = start(&disk).copies.remove(0);
        assert!(entries == [b"promise", LOGGED] && !is_damaged);
    }
}

/// A disk with a run and carried entries above it, the file that has those, and all the entries.
fn with_carried_entries() -> (FakeDisk, FileName, Vec<Vec<u8>>) {
    let (disk, _) = with_layer(20);
    let carried = carry(&disk, start(&disk));
    let entries = start(&disk).copies.remove(0).entries;
    (disk, carried, entries)
}

/// Logs entries until a round carries them, and then one more.
fn carry(disk: &FakeDisk, mut open: Loaded<Opened>) -> FileName {
    let carried = (1..30).find_map(|token| {
        log_an_entry(&mut open, token);
        while open.store.poll_stack().is_some() {}
        if open.store.wanted_image().is_some() {
            open.store.supply_image(0, Offer::Busy);
        }
        let mut names = disk.list().unwrap().into_iter().map(|(name, _)| name);
        names.find(|&name| matches!(name, FileName::Checkpoint(_)) && name != FILE)
    });
    log_an_entry(&mut open, 30);
    carried.unwrap()
}

#[test]
fn bad_sectors_in_carried_entries_do_not_cost_the_runs_beneath_them() {
    let (disk, carried, _) = with_carried_entries();
    disk.edit(carried, |bytes| bytes[..2 * SECTOR_BYTES].fill(0xa5));
    for is_first in [true, false] {
        let loaded = start(&disk);
        assert!(loaded.copies[0].is_damaged);
        assert_eq!(loaded.damage.len(), usize::from(is_first));
        drop(loaded);
        assert_eq!(keys_after(&disk, |_| {}), Some(20));
    }
}

#[test]
fn bad_sectors_in_carried_entries_cost_only_their_own_record() {
    let (disk, _) = with_layer(20);
    let (mut open, mut random) = (start(&disk), Xoshiro256PlusPlus::seed_from_u64(1));
    let mut noise =
        || Vec::from_iter(std::iter::repeat_with(|| random.random::<u8>()).take(300_000));
    let (entries, mut batch) = (Vec::from_iter((0..4).map(|_| noise())), Vec::new());
    entries.iter().for_each(|entry| put_entry(&mut batch, 0, entry));
    open.store.append(batch, 0);
    let carried = carry(&disk, open);
    disk.edit(carried, |bytes| bytes[80 * SECTOR_BYTES..][..2 * SECTOR_BYTES].fill(0xa5));
    for _ in 0..2 {
        let Opened { mut salvaged, is_damaged, .. } = start(&disk).copies.remove(0);
        assert!(is_damaged && salvaged.last().is_some_and(|it| it == LOGGED));
        salvaged.retain(|it| it != LOGGED);
        assert!(salvaged == [0, 2, 3].map(|it| &entries[it][..]));
    }
}

#[test]
fn carried_entries_come_back_once_they_can_be_read_whenever_the_power_is_cut() {
    let (disk, carried, entries) = with_carried_entries();
    for changes in 0.. {
        let disk = disk.fork();
        disk.set_unreadable_part(Some(carried), 0..u64::MAX);
        disk.fail_after(Some(changes));
        let cut = load::<Opened, _>(disk.clone(), options(), 1, &LoadProgress::default());
        let has_started = cut.is_ok();
        drop(cut);
        disk.power_loss(changes);
        disk.fail_after(None);
        let mut open = start(&disk);
        assert!(open.copies[0].entries == AROUND && open.copies[0].is_damaged);
        while open.checkpointer.step().unwrap() {}
        drop(open);
        disk.set_unreadable_part(None, 0..0);
        let copy = start(&disk).copies.remove(0);
        assert!(copy.entries == entries && !copy.is_damaged, "cut after {changes}");
        if has_started {
            break;
        }
    }
}

#[test]
fn a_run_whose_list_and_state_are_bad_keeps_its_keys_and_their_deadlines() {
    const HOLDS: u64 = 20_000;
    let mut run = RunWriter::new(FOOTER);
    run.set_state(b"state");
    for number in 0..HOLDS {
        let (key, subkey, deadline) = (&number.to_be_bytes(), None, Some(number));
        run.push(&Entry { key, subkey, seqno: 9, deadline, kind: 1, value: key, existed: false });
    }
    let (disk, layer) = with_image(image_of(run));
    let sector_of =
        |text: &[u8]| layer.windows(4).position(|it| it == text).unwrap() / SECTOR_BYTES;
    assert_eq!(opened_run(&disk).unwrap().read_state(), Ok(Some(b"state".to_vec())));

    // The parity would give back one.
    (0..2).for_each(|at| overwrite(&disk, sector_of(b"BSR\x05") + 1 + at));
    let Opened { stack, .. } = start(&disk).copies.remove(0);
    let run = &stack.runs()[0];
    assert!(run.due_blocks().iter().any(|due| run.read(due.number).is_err()) && run.is_damaged());
    assert!(stack.find_holes().unwrap().unwrap().is_empty());

    [b"BSR\x06", b"BSR\x08"].into_iter().for_each(|text| overwrite(&disk, sector_of(text)));
    let run = opened_run(&disk).unwrap();
    let found = run.due_blocks().into_iter().map(|due| run.read(due.number).unwrap().len() as u64);
    assert_eq!((found.sum::<u64>(), run.read_state()), (HOLDS, Ok(None)));
}

#[test]
fn a_copy_goes_on_from_a_whole_snapshot_that_follows_its_gap() {
    let encode = |data| {
        let mut bytes = Vec::new();
        journal::Entry::Data(data).put(&mut bytes);
        bytes
    };
    let start_of =
        |since| encode(Data::SnapshotStart { since, to: 9, history: Default::default() });
    let [chunk, end] = [Data::SnapshotChunk(b"keys"), Data::SnapshotEnd].map(encode);
    let [early, gap, skipped, late] = [b"early", b"Q7xZ!", b"skips", b"later"].map(Vec::from);
    for (since, has_ended) in [(0, true), (0, false), (1, true)] {
        let disk = FakeDisk::new();
        let mut entries = vec![early.clone(), gap.clone(), skipped.clone(), start_of(since)];
        entries.extend([&chunk, if has_ended { &end } else { &chunk }, &late].map(Vec::clone));
        let mut open = start(&disk);
        for (token, entry) in (1..).zip(&entries) {
            let mut batch = Vec::new();
            put_entry(&mut batch, 0, entry);
            open.store.append(batch, token);
            open.log.write().and_then(|_| open.log.sync()).unwrap();
        }
        drop(open);
        for (name, _) in disk.list().unwrap() {
            disk.edit(name, |bytes| {
                bytes
                    .windows(4)
                    .position(|it| it == b"Q7xZ")
                    .into_iter()
                    .for_each(|at| bytes[at] = 0)
            });
        }
        let (replayed, salvaged) = match since == 0 && has_ended {
            true => ([&entries[..1], &entries[3..]].concat(), &[][..]),
            false => (entries[..1].to_vec(), &entries[2..]),
        };
        for _ in 0..2 {
            let copy = start(&disk).copies.remove(0);
            assert!(copy.is_damaged && copy.entries == replayed && copy.salvaged == salvaged);
        }
    }
}
