//! Tables that keep only their unwritten changes, beside a plain map of what each should hold.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use braidstream_log::run::{Entry, Footer, Merge, Outgoing, Run, RunWriter, Stack};
use braidstream_log::{
    Error, FakeDisk, Incoming, Intake, LoadProgress, Loaded, Offer, Options, Restore, Stats, load,
};
use braidstream_replication::codec::{Reader, put_bytes, put_varint};
use braidstream_replication::journal::{self, Image, Replay, Standing, put_entry};
use braidstream_replication::wire::Data;
use braidstream_replication::{Malformed, Seqno};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

/// Most tests use only the first three.
pub const PARTITIONS: usize = 32;
const HEAD: u8 = 3;
const CHANGE_BYTES: u64 = 50;

type Name = ([u8; 2], Option<[u8; 2]>);
/// The kind and seqno of each live key and row. A value follows from its seqno.
pub type Contents = BTreeMap<Name, (u8, Seqno)>;

#[derive(Clone, Copy)]
pub struct Change {
    pub key: u16,
    pub row: Option<u16>,
    pub deletes: bool,
}

#[derive(Clone, Copy)]
struct Version {
    kind: u8,
    seqno: Seqno,
    /// A row was live before, or a head continues its collection.
    existed: bool,
}

#[derive(Default)]
pub struct Table {
    pub stack: Stack,
    /// Of all its keys.
    pub deadline: Option<u64>,
    pub keeps_tombstones: bool,
    is_damaged: bool,
    id: u64,
    seqno: Seqno,
    unwritten: Vec<(Name, Version)>,
}

impl Replay for Table {
    fn replay(&mut self, entry: &[u8]) -> Result<(), Malformed> {
        let mut reader = Reader(entry);
        let (kind, existed, seqno) = (reader.byte()?, reader.byte()? == 1, reader.varint()?);
        reader.bytes()?;
        let names = reader.rest().as_chunks().0;
        self.unwritten.push(((names[0], names.get(1).copied()), Version { kind, seqno, existed }));
        self.seqno = seqno;
        Ok(())
    }

    fn mark_damaged(&mut self) {
        self.is_damaged = true;
    }

    fn standing(&self) -> Option<Standing> {
        Some(Standing { end: (0, self.seqno), is_damaged: self.is_damaged })
    }
}

impl Restore for Table {
    fn open_stack(&mut self, stack: Stack) -> Result<(), Malformed> {
        let Footer { table_id, seqno, .. } = stack.runs()[0].footer();
        (self.id, self.seqno, self.stack) = (table_id, seqno, stack);
        self.unwritten.clear();
        Ok(())
    }
}

fn value_of(seqno: Seqno) -> [u8; 40] {
    Xoshiro256PlusPlus::seed_from_u64(seqno).random()
}

impl Table {
    fn since(&self) -> Seqno {
        self.stack.runs().first().map_or(0, |run| run.footer().seqno)
    }

    fn footer(&self) -> Footer {
        let (since, seqno, table_id) = (self.since(), self.seqno, self.id.max(1));
        let purged = if self.keeps_tombstones { 0 } else { seqno };
        Footer { since, seqno, purged, table_id, ..Footer::default() }
    }

    fn delta(&self) -> Vec<Vec<u8>> {
        let (mut newest, mut generations) = (BTreeMap::<Name, Version>::new(), BTreeMap::new());
        for &(name, version) in self.unwritten.iter().filter(|it| it.1.seqno > self.since()) {
            if name.1.is_none() && !version.existed {
                newest.retain(|other, _| other.0 != name.0);
                generations.insert(name.0, version.seqno);
            }
            let existed = newest.get(&name).unwrap_or(&version).existed;
            newest.insert(name, Version { existed, ..version });
        }
        let mut run = RunWriter::new(self.footer());
        for ((key, subkey), Version { kind, seqno, existed }) in newest {
            let mut value = if kind == 1 { value_of(seqno).to_vec() } else { Vec::new() };
            if kind == HEAD {
                put_varint(&mut value, generations.get(&key).map_or(0, |it| seqno - it + 1));
            }
            let (key, subkey, value) = (&key, subkey.as_ref().map(|it| &it[..]), &value);
            run.push(&Entry { key, subkey, seqno, deadline: self.deadline, kind, value, existed });
        }
        run.finish();
        std::iter::from_fn(|| run.take_block()).collect()
    }

    pub fn contents(&self) -> Contents {
        read(self.stack.with_run(self.delta()).runs())
    }

    pub fn chunks(&self) -> Vec<Vec<u8>> {
        let (mut outgoing, mut chunks) =
            (Outgoing::new(&self.stack, self.delta().into_iter(), self.footer(), 0), Vec::new());
        while outgoing.next_chunk(chunks.push_mut(Vec::new()), 1).unwrap() {}
        chunks
    }
}

/// Also checks that the runs' counts of rows add up, from which ranks are computed.
pub fn read(runs: &[Arc<Run>]) -> Contents {
    let mut rows = BTreeMap::<Vec<u8>, i64>::new();
    for run in runs.chunks(1).rev() {
        visit(run, |entry| match entry.subkey {
            None if entry.generation().is_some() => _ = rows.remove(entry.key),
            None => {}
            Some(_) => {
                let change = i64::from(entry.kind) - i64::from(entry.existed);
                *rows.entry(entry.key.to_vec()).or_default() += change;
            }
        });
    }
    let mut contents = Contents::new();
    visit(runs, |Entry { key, subkey, seqno, kind, value, .. }| {
        assert!(kind != 1 || value == value_of(seqno));
        let name = (key.try_into().unwrap(), subkey.map(|it| it.try_into().unwrap()));
        contents.extend((kind != 0).then_some((name, (kind, seqno))));
    });
    assert_eq!(rows.values().sum::<i64>(), contents.keys().filter_map(|it| it.1).count() as i64);
    contents
}

fn visit(runs: &[Arc<Run>], mut visit: impl FnMut(Entry)) {
    let mut merge = Merge::new(runs, 0);
    while merge.peek().unwrap().map(&mut visit).is_some() {
        merge.advance();
    }
}

struct Blocks(VecDeque<Vec<u8>>);

impl Image for Blocks {
    fn next_entry(&mut self, out: &mut Vec<u8>) -> bool {
        journal::Entry::Data(Data::SnapshotChunk(&self.0.pop_front().unwrap())).put(out);
        !self.0.is_empty()
    }
}

pub struct Model {
    pub disk: FakeDisk,
    pub random: Xoshiro256PlusPlus,
    pub open: Loaded<Table>,
    pub intake: Intake,
    /// A copy of the third partition, on its way to replace the first.
    arriving: Option<(Incoming, Contents)>,
    pub busy: Option<u16>,
    /// It has no copy, unless it is busy.
    pub dropped: Option<u16>,
    /// With this, the store is told what is unwritten, and that memory is short from so many changes on.
    pub changes_that_fit: Option<usize>,
    /// The state after the last synced batch, and after each later one.
    states: VecDeque<[Contents; PARTITIONS]>,
    token: u64,
}

pub fn load_tiny(disk: &FakeDisk, seed: u64) -> Loaded<Table> {
    load_sized(disk, Options::tiny(PARTITIONS, seed))
}

pub fn load_sized(disk: &FakeDisk, options: Options) -> Loaded<Table> {
    load(disk.clone(), options, 1, &LoadProgress::default()).unwrap()
}

impl Model {
    pub fn new(seed: u64) -> Self {
        Self::with(Options::tiny(PARTITIONS, seed))
    }

    pub fn with(options @ Options { seed, .. }: Options) -> Self {
        let (disk, random) = (FakeDisk::new(), Xoshiro256PlusPlus::seed_from_u64(seed));
        let (open, states) = (load_sized(&disk, options), [Default::default()].into());
        Self {
            disk,
            random,
            intake: open.checkpointer.intake(),
            arriving: None,
            open,
            busy: None,
            dropped: None,
            changes_that_fit: None,
            states,
            token: 0,
        }
    }

    pub fn stats(&self) -> Stats {
        self.open.store.monitor().stats()
    }

    pub fn append(&mut self, partition: usize, Change { key, row, deletes }: Change) {
        let (mut state, mut batch) = (self.states.back().unwrap().clone(), Vec::new());
        let (table, contents) = (&mut self.open.copies[partition], &mut state[partition]);
        let (key, row, seqno) = (key.to_be_bytes(), row.map(u16::to_be_bytes), table.seqno + 1);
        let head = row.map(|_| ((key, None), HEAD));
        for (name, kind) in head.into_iter().chain([((key, row), u8::from(!deletes))]) {
            let existed = contents
                .get(&name)
                .is_some_and(|old| name.1.is_some() || [old.0, kind] == [HEAD; 2]);
            contents.retain(|other, _| {
                *other != name && (other.0 != key || name.1.is_some() || existed)
            });
            contents.extend((kind != 0).then_some((name, (kind, seqno))));
            let mut entry = vec![kind, existed.into()];
            put_varint(&mut entry, seqno);
            put_bytes(&mut entry, &value_of(seqno).repeat((kind == 1).into()));
            entry.extend(key.iter().chain(name.1.iter().flatten()));
            table.replay(&entry).unwrap();
            put_entry(&mut batch, partition as u16, &entry);
        }
        self.append_batch(batch, state);
    }

    /// Begins a transfer, or installs one that is complete.
    fn transfer(&mut self) {
        let Some((incoming, _)) = &self.arriving else {
            let (incoming, source) =
                (self.open.store.inlet().begin(0, 0, |_| true), &self.open.copies[2]);
            source.chunks().iter().for_each(|chunk| incoming.push(chunk));
            self.arriving = Some((incoming, source.contents()));
            return;
        };
        let Some(receipt) = incoming.receipt(Seqno::MAX) else { return };
        let (mut state, mut batch) = (self.states.back().unwrap().clone(), Vec::new());
        let (incoming, contents) = self.arriving.take().unwrap();
        self.open.copies[0].open_stack(incoming.install()).unwrap();
        journal::Entry::Receipt(&receipt).put_in_batch(&mut batch, 0);
        state[0] = contents;
        self.append_batch(batch, state);
    }

    fn append_batch(&mut self, batch: Vec<u8>, state: [Contents; PARTITIONS]) {
        self.token += 1;
        self.open.store.append(batch, self.token);
        self.states.push_back(state);
    }

    fn sync(&mut self) -> Result<(), Error> {
        if let Some(token) = self.open.log.sync()? {
            self.states.drain(..self.states.len() - 1 - (self.token - token) as usize);
        }
        Ok(())
    }

    /// Returns whether it has given an image.
    fn supply(&mut self) -> bool {
        while let Some((partition, stack)) = self.open.store.poll_stack() {
            let table = &mut self.open.copies[usize::from(partition)];
            let Footer { table_id, seqno, .. } = stack.runs()[0].footer();
            if table_id == table.id.max(1) {
                table.unwritten.retain(|it| it.1.seqno > seqno);
                table.stack = stack;
            }
        }
        if let Some(most) = self.changes_that_fit {
            let changes = self.open.copies.iter().map(|it| it.unwritten.len()).sum::<usize>();
            self.open.store.set_unwritten_bytes(changes as u64 * CHANGE_BYTES);
            self.open.store.set_memory_short(changes >= most);
        }
        let Some(partition) = self.open.store.wanted_image().map(|it| it.partition) else {
            return false;
        };
        let image = Blocks(self.open.copies[usize::from(partition)].delta().into());
        let is_busy = self.busy == Some(partition);
        let offer = match is_busy {
            true => Offer::Busy,
            false if self.dropped == Some(partition) => Offer::NoCopy,
            false => Offer::Image(Box::new(image)),
        };
        self.open.store.supply_image(partition, offer);
        !is_busy
    }

    /// Commits, and lets the checkpointer do all that it can.
    pub fn settle(&mut self) {
        self.open.log.write().unwrap();
        self.sync().unwrap();
        while self.supply() | self.open.checkpointer.step().unwrap() {}
        self.supply();
    }

    /// Commits, and takes all the free space away for a while after some steps of the checkpointer.
    pub fn run_out_of_space_after(&mut self, steps: usize) {
        self.open.log.write().unwrap();
        self.sync().unwrap();
        for step in 0..steps + 20 {
            self.disk.set_capacity((step >= steps).then_some(0));
            self.supply();
            self.open.checkpointer.step().unwrap();
        }
        self.disk.set_capacity(None);
    }

    pub fn change(&mut self, key: u16, deletes: bool) {
        self.append(usize::from(key) % 3, Change { key, row: None, deletes });
        self.settle();
    }

    /// Takes random steps until one fails.
    pub fn run(&mut self, steps: usize) -> Result<(), Error> {
        for _ in 0..steps {
            let random = &mut self.random;
            match random.random_range(0..40) {
                0..4 => {
                    let (key, deletes) = (random.random_range(0..12), random.random_ratio(1, 4));
                    let row =
                        (key < 4 && random.random_ratio(5, 6)).then(|| random.random_range(0..4));
                    let partition = random.random_range(0..6usize).saturating_sub(3);
                    self.append(partition, Change { key, row, deletes });
                }
                4..8 => _ = self.open.log.write()?,
                8..12 => self.sync()?,
                12..18 => _ = self.supply(),
                18 => self.busy = Some(random.random_range(0..12)),
                19 => self.open.store.set_memory_short(random.random()),
                20 => self.transfer(),
                21..24 => _ = self.intake.step()?,
                _ => _ = self.open.checkpointer.step()?,
            }
        }
        Ok(())
    }

    pub fn check(&mut self) {
        let found = std::array::from_fn(|partition| self.open.copies[partition].contents());
        assert!(self.states.contains(&found), "synced data was lost");
        self.states = [found].into();
    }

    pub fn lose_power(&mut self) {
        self.lose_power_with(Options::tiny(PARTITIONS, 0));
    }

    pub fn lose_power_with(&mut self, options: Options) {
        self.disk.power_loss(self.random.random());
        self.open = load_sized(&self.disk, Options { seed: self.random.random(), ..options });
        (self.intake, self.arriving) = (self.open.checkpointer.intake(), None);
        assert_eq!(self.open.damage, []);
        self.check();
    }
}
