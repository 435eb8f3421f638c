//! A store on a fake disk, beside a record of every state that each partition has been in.

use braidstream_log::{
    Damage, Disk, Error, FakeDisk, FileName, LoadProgress, Loaded, Offer, Options, Stats, Wanted,
    load,
};
use braidstream_replication::codec::{Reader, put_varint};
use braidstream_replication::journal::{Image, Replay, put_entry};
use braidstream_replication::{Malformed, PartitionId};
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};

pub const PARTITIONS: usize = 5;

/// The first byte of an entry.
pub mod kind {
    pub const CHANGE: u8 = 0;
    pub const REPAIR: u8 = 1;
    pub const DROP: u8 = 2;
    pub const IMAGE_PART: u8 = 3;
    pub const IMAGE_END: u8 = 4;
    pub const REFUSED: u8 = 5;
    pub const DELTA_END: u8 = 6;
    pub const SNAPSHOT_START: u8 = 7;
    pub const SNAPSHOT_CHUNK: u8 = 8;
    /// Not 9: that starts a receipt, the one journal entry that loading replays itself.
    pub const SNAPSHOT_END: u8 = 10;
}

/// A hash of a partition's entries, so that a lost, repeated or reordered one shows.
#[derive(Clone, Copy, Debug, Default)]
pub struct Digest {
    pub hash: u64,
    pub damaged: bool,
    /// Not zero in the middle of an image.
    pub parts_missing: u64,
    /// The hash in its last image. A delta is right only on top of that.
    pub imaged: u64,
    /// A hash of the snapshot that is arriving, which no image holds.
    pub arriving: Option<u64>,
}

impl PartialEq for Digest {
    fn eq(&self, other: &Self) -> bool {
        let key = |it: &Self| (it.hash, it.damaged, it.parts_missing, it.arriving);
        key(self) == key(other)
    }
}

impl braidstream_log::Restore for Digest {}

impl Replay for Digest {
    fn replay(&mut self, entry: &[u8]) -> Result<(), Malformed> {
        let mut reader = Reader(entry);
        let (kind, value) = (reader.byte()?, reader.varint()?);
        match kind {
            kind::CHANGE => (self.hash, self.arriving) = (mix(self.hash, value), None),
            kind::SNAPSHOT_START => self.arriving = Some(value),
            kind::SNAPSHOT_CHUNK => self.arriving = self.arriving.map(|hash| mix(hash, value)),
            kind::SNAPSHOT_END => self.hash = mix(self.hash, self.arriving.take().unwrap_or(0)),
            kind::REPAIR => self.damaged = false,
            kind::DROP => *self = Self::default(),
            kind::IMAGE_PART => self.parts_missing = value,
            kind::IMAGE_END | kind::DELTA_END => {
                let hash = if kind == kind::DELTA_END { value ^ self.imaged } else { value };
                *self =
                    Self { hash, damaged: reader.byte()? == 1, imaged: hash, ..Self::default() };
            }
            _ => {
                self.hash = !self.hash;
                return Err(Malformed);
            }
        }
        Ok(())
    }

    fn mark_damaged(&mut self) {
        self.damaged = true;
    }
}

impl Image for Digest {
    fn is_delta(&self) -> bool {
        self.imaged != 0
    }

    fn next_entry(&mut self, out: &mut Vec<u8>) -> bool {
        if self.parts_missing == 0 {
            let kind = if self.is_delta() { kind::DELTA_END } else { kind::IMAGE_END };
            out.extend(entry(kind, self.hash ^ self.imaged, 0));
            out.push(self.damaged.into());
            return false;
        }
        out.extend(entry(kind::IMAGE_PART, self.parts_missing, 50));
        self.parts_missing -= 1;
        true
    }
}

/// The image of a table that never answers.
pub struct Hung;

impl Image for Hung {
    fn is_ready(&mut self) -> bool {
        false
    }

    fn next_entry(&mut self, _: &mut Vec<u8>) -> bool {
        unreachable!("it is not ready")
    }
}

fn mix(hash: u64, value: u64) -> u64 {
    hash.wrapping_mul(1_000_003).wrapping_add(value)
}

pub fn entry(kind: u8, value: u64, padding: usize) -> Vec<u8> {
    let mut entry = vec![kind];
    put_varint(&mut entry, value);
    entry.resize(entry.len() + padding, 0xab);
    entry
}

type States = [Digest; PARTITIONS];

pub struct Model {
    pub disk: FakeDisk,
    pub random: Xoshiro256PlusPlus,
    pub open: Loaded<Digest>,
    /// The state after each batch of this run. A batch's token is its index.
    pub states: Vec<States>,
    /// Every state that a partition has been in after any entry, in any run.
    seen: Vec<(usize, Digest)>,
    pub synced: usize,
    pub images_supplied: [usize; PARTITIONS],
    /// Of those.
    pub deltas_supplied: [usize; PARTITIONS],
    pub busy: Option<PartitionId>,
    pub hung: Vec<PartitionId>,
    /// A table may give a whole image although a delta would do.
    pub gives_deltas: bool,
}

pub fn load_tiny(disk: &FakeDisk, seed: u64, threads: usize) -> Result<Loaded<Digest>, Error> {
    load(disk.clone(), Options::tiny(PARTITIONS, seed), threads, &LoadProgress::default())
}

impl Model {
    pub fn new(seed: u64) -> Self {
        let disk = FakeDisk::new();
        Self {
            open: load_tiny(&disk, seed, 1).unwrap(),
            disk,
            random: Xoshiro256PlusPlus::seed_from_u64(seed),
            states: vec![States::default()],
            seen: Vec::new(),
            synced: 0,
            images_supplied: Default::default(),
            deltas_supplied: Default::default(),
            busy: None,
            hung: Vec::new(),
            gives_deltas: true,
        }
    }

    pub fn latest(&self) -> States {
        *self.states.last().unwrap()
    }

    pub fn stats(&self) -> Stats {
        self.open.store.monitor().stats()
    }

    pub fn append(&mut self, entries: &[(usize, Vec<u8>)]) {
        let (mut batch, mut state) = (Vec::new(), self.latest());
        for (partition, entry) in entries {
            put_entry(&mut batch, *partition as PartitionId, entry);
            if state[*partition].replay(entry).is_ok() {
                self.seen.push((*partition, state[*partition]));
            }
        }
        self.open.store.append(batch, self.states.len() as u64);
        self.states.push(state);
    }

    /// Appends a change, commits it, and lets the checkpointer do all that it can.
    pub fn change(&mut self, partition: usize) {
        let value = self.random.random();
        self.append(&[(partition, entry(kind::CHANGE, value, 40))]);
        self.commit().unwrap();
        while self.supply() | self.open.checkpointer.step().unwrap() {}
    }

    pub fn commit(&mut self) -> Result<(), Error> {
        self.open.log.write()?;
        self.sync()
    }

    fn sync(&mut self) -> Result<(), Error> {
        if let Some(token) = self.open.log.sync()? {
            assert!(token as usize > self.synced);
            self.synced = token as usize;
        }
        Ok(())
    }

    /// Returns whether an image was wanted and given.
    pub fn supply(&mut self) -> bool {
        let Some(Wanted { partition, is_whole }) = self.open.store.wanted_image() else {
            return false;
        };
        let state = &mut self.states.last_mut().unwrap()[usize::from(partition)];
        let is_busy = self.busy == Some(partition)
            || (state.arriving.is_some() && !self.open.store.takes_image_beneath());
        let offer = if is_busy {
            Offer::Busy
        } else if self.hung.contains(&partition) {
            // As in a node, the next delta would start from this image.
            state.imaged = state.hash;
            Offer::Image(Box::new(Hung))
        } else if *state == Digest::default() {
            Offer::NoCopy
        } else {
            let is_delta = self.gives_deltas && !is_whole;
            let imaged = std::mem::replace(&mut state.imaged, state.hash) * u64::from(is_delta);
            let parts_missing =
                if imaged == 0 { partition.into() } else { u64::from(partition % 2) };
            self.deltas_supplied[usize::from(partition)] += usize::from(imaged != 0);
            let image = Box::new(Digest { parts_missing, imaged, ..*state });
            match state.arriving {
                Some(_) => Offer::Beneath(image, |entry| entry[0] == kind::SNAPSHOT_START),
                None => Offer::Image(image),
            }
        };
        self.open.store.supply_image(partition, offer);
        self.images_supplied[usize::from(partition)] += usize::from(!is_busy);
        !is_busy
    }

    /// Takes random steps until one fails.
    pub fn run(&mut self, steps: usize) -> Result<(), Error> {
        for _ in 0..steps {
            match self.random.random_range(0..20) {
                0..4 => {
                    let count = self.random.random_range(0..4);
                    let entries: Vec<_> = (0..count).map(|_| self.random_entry()).collect();
                    self.append(&entries);
                }
                4..7 => _ = self.open.log.write()?,
                7..10 => self.sync()?,
                10..13 => _ = self.supply(),
                13 => self.busy = Some(self.random.random_range(0..3 * PARTITIONS as u16)),
                _ => _ = self.open.checkpointer.step()?,
            }
        }
        Ok(())
    }

    /// The same, while tables hang and copies receive snapshots.
    pub fn run_without_images(&mut self, steps: usize) -> Result<(), Error> {
        for _ in 0..steps / 10 {
            if self.random.random_ratio(1, 10) {
                self.hung =
                    (0..PARTITIONS as u16).filter(|_| self.random.random_ratio(1, 4)).collect();
            }
            let kinds = [
                kind::SNAPSHOT_START,
                kind::SNAPSHOT_START,
                kind::SNAPSHOT_CHUNK,
                kind::SNAPSHOT_END,
            ];
            let (partition, kind) =
                (self.random.random_range(2..PARTITIONS), kinds[self.random.random_range(0..4)]);
            let value = self.random.random();
            self.append(&[(partition, entry(kind, value, 40))]);
            self.run(10)?;
        }
        Ok(())
    }

    fn random_entry(&mut self) -> (usize, Vec<u8>) {
        let random = &mut self.random;
        // Skewed, so that the last partitions are idle for whole rounds.
        let partition = (0..3).map(|_| random.random_range(0..PARTITIONS)).min().unwrap();
        let (kind, padding) = match random.random_range(0..40) {
            0 => (kind::DROP, 0),
            1 => (kind::CHANGE, 600),
            2..10 => (kind::REPAIR, 0),
            _ => (kind::CHANGE, random.random_range(0..60)),
        };
        (partition, entry(kind, random.random(), padding))
    }

    /// Loads the disk again. It must hold the state after one batch, `oldest` or a later one.
    /// Copies listed as damaged must instead be marked, and be empty or in an earlier state.
    pub fn reload(&mut self, oldest: usize) -> Vec<Damage> {
        let threads = if self.random.random_ratio(1, 50) { 3 } else { 1 };
        self.open = load_tiny(&self.disk, self.random.random(), threads).unwrap();
        let damage = self.open.damage.clone();
        let hit: Vec<_> = damage.iter().flat_map(|damage| &damage.partitions).collect();
        self.accept(oldest, |partition| hit.contains(&&(partition as PartitionId)));
        damage
    }

    pub fn accept(&mut self, oldest: usize, is_hit: impl Fn(usize) -> bool) {
        let copies: States = self.open.copies[..].try_into().unwrap();
        let matches =
            |state: &States| (0..PARTITIONS).all(|at| is_hit(at) || state[at] == copies[at]);
        assert!(self.states[oldest..].iter().any(matches), "synced data was lost: {copies:?}");
        for (partition, copy) in copies.iter().enumerate().filter(|(at, _)| is_hit(*at)) {
            let was_seen =
                self.seen.iter().any(|(at, old)| (*at, old.hash) == (partition, copy.hash));
            assert!(copy.damaged, "partition {partition} is not marked");
            assert!(copy.parts_missing == 0 && (copy.hash == 0 || was_seen), "a hole: {copy:?}");
        }
        (self.states, self.synced) = (vec![copies], 0);
    }

    pub fn lose_power(&mut self) {
        self.disk.power_loss(self.random.random());
    }

    pub fn files(&self) -> Vec<FileName> {
        self.disk.list().unwrap().into_iter().map(|(name, _)| name).collect()
    }
}

/// Runs a case for each seed. `STORE_SEEDS` multiplies their number.
pub fn for_each_seed(seeds: u64, mut case: impl FnMut(Model)) {
    struct Blame(u64);
    impl Drop for Blame {
        fn drop(&mut self) {
            if std::thread::panicking() {
                eprintln!("failed at seed {}", self.0);
            }
        }
    }
    let factor = std::env::var("STORE_SEEDS").map_or(1, |text| text.parse().unwrap());
    for seed in 0..seeds * factor {
        let _blame = Blame(seed);
        case(Model::new(seed));
    }
}
