//! Random histories, run on an active table, a replica and a `BTreeMap`, which must all agree.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use crate::runs::Runs;
use crate::support::absorb_all;
use braidstream_node::{ClusterVersion, Eviction};
use braidstream_replication::{Seqno, Snapshot, State};
use braidstream_seats::table::{
    Effect, Entry, Hash, Scratch, Table, TableSnapshot, Txn, Value, WriteError, decode_change,
    decode_change_with_priors, decode_chunk, packed_size,
};
use proptest::collection::vec;
use proptest::prelude::*;

const MAX_PACKED_BYTES: usize = 2 << 10;

#[derive(Clone, Debug, PartialEq)]
enum Held {
    String(Vec<u8>),
    /// A packed hash, whose fields keep the order of their creation.
    Hash(Vec<(Vec<u8>, Vec<u8>)>),
    /// One that has once been larger than [`MAX_PACKED_BYTES`].
    Rows(BTreeMap<Vec<u8>, Vec<u8>>),
}

type Stored = (Held, Option<u64>);
type Model = BTreeMap<Vec<u8>, Stored>;

fn own(entry: Entry) -> Stored {
    let held = match entry.value {
        Value::String(bytes) => Held::String(bytes.to_vec()),
        Value::Hash(fields) => {
            assert_eq!(fields.len(), fields.iter().count());
            assert!(fields.iter().take(6).all(|(name, value)| fields.get(name) == Some(value)));
            Held::Hash(fields.iter().map(|(f, v)| (f.into(), v.into())).collect())
        }
        Value::Collection(rows) => {
            let (hash, len) = (Hash::Rows(rows), rows.starting_at(&[]).count());
            assert_eq!((hash.len(), rows.rank(&[u8::MAX])), (len, len));
            assert!(hash.iter().take(6).all(|(name, value)| hash.get(name) == Some(value)));
            Held::Rows(hash.iter().map(|(f, v)| (f.into(), v.into())).collect())
        }
    };
    (held, entry.expires_at)
}

/// Only a table with keys on disk may give one twice.
fn scan_all(txn: &mut Txn, is_cold: bool) -> Model {
    let (mut found, mut cursor) = (Model::new(), 0);
    loop {
        cursor = txn.scan(cursor, |key, entry| {
            let new = own(entry);
            assert!(found.insert(key.into(), new.clone()).is_none_or(|old| is_cold && old == new));
        });
        if cursor == 0 {
            return found;
        }
    }
}

/// Committed items, overdue ones included.
fn contents(table: &Table) -> Model {
    scan_all(&mut table.begin_stale(0, &mut Scratch::default()), table.is_cold())
}

fn key(number: u16) -> Vec<u8> {
    let padding = [0, 25, 3, 300][usize::from(number) / 3 % 4];
    format!("{}seat:{number}", "k".repeat(padding)).into_bytes()
}

#[derive(Clone, Debug)]
enum Op {
    Get(u16),
    /// A run of keys, a value and a time to live.
    Set(u16, u16, u8, Option<u64>),
    SetLong(u16),
    Delete(u16, u16),
    SetExpiry(u16, Option<u64>),
    HashSet(u16, Vec<(u8, u8)>),
    HashDelete(u16, Vec<u8>),
    ScanAndCount,
    Watch(u16),
    Rollback,
}

#[derive(Clone, Debug)]
enum Step {
    Txn {
        ops: Vec<Op>,
        is_dropped: bool,
    },
    Commit(usize),
    Abort,
    Wait(u64),
    Expire(usize),
    Purge(u64),
    Compact,
    Fork,
    /// Freezes a snapshot for an old fork, since this far before the fork's seqno.
    Freeze(u64),
    Absorb,
    Promote,
    /// The cluster version rises to 3.
    Upgrade,
    /// The replica takes over as it is.
    Swap,
    Store {
        is_active: bool,
        step: StoreStep,
    },
    /// A step of the store of a third copy, which never takes a snapshot.
    StoreThird(StoreStep),
    CheckThird,
    /// The replica is loaded from its runs and half of its log, and catches up by a snapshot from this far before them.
    Restart(u64),
}

#[derive(Clone, Copy, Debug)]
enum StoreStep {
    Freeze,
    Publish,
    /// Both of those.
    Checkpoint,
    Merge(usize, usize),
    Evict(Eviction),
}

fn store_step() -> impl Strategy<Value = StoreStep> {
    prop_oneof![
        3 => Just(StoreStep::Freeze),
        3 => Just(StoreStep::Publish),
        4 => Just(StoreStep::Checkpoint),
        2 => (0..3usize, 0..4usize).prop_map(|(first, more)| StoreStep::Merge(first, more)),
        1 => Just(StoreStep::Evict(Eviction::WithoutDeadlines)),
        1 => Just(StoreStep::Evict(Eviction::Unused)),
        3 => Just(StoreStep::Evict(Eviction::All)),
    ]
}

fn op() -> impl Strategy<Value = Op> {
    let key = || prop_oneof![4 => 0..5u16, 1 => 0..900u16];
    let run = || prop_oneof![4 => Just(1), 1 => 1..700u16];
    let ttl = || proptest::option::of(0..3_000u64);
    prop_oneof![
        2 => key().prop_map(Op::Get),
        4 => (key(), run(), 0..3u8, ttl()).prop_map(|(k, n, v, ttl)| Op::Set(k, n, v, ttl)),
        3 => (key(), run()).prop_map(|(k, n)| Op::Delete(k, n)),
        2 => (key(), ttl()).prop_map(|(k, ttl)| Op::SetExpiry(k, ttl)),
        5 => (key(), vec((0..6u8, 0..3u8), 1..5)).prop_map(|(k, pairs)| Op::HashSet(k, pairs)),
        3 => (key(), vec(0..6u8, 1..3)).prop_map(|(k, fields)| Op::HashDelete(k, fields)),
        1 => key().prop_map(Op::SetLong),
        8 => large_hash_op(),
        1 => Just(Op::ScanAndCount),
        1 => key().prop_map(Op::Watch),
        1 => Just(Op::Rollback),
    ]
}

/// On keys that other operations seldom replace, with hashes that grow large and shrink again.
fn large_hash_op() -> impl Strategy<Value = Op> {
    let key = || 898..900u16;
    let field = || prop_oneof![0..6u8, any::<u8>()];
    let pairs = |count| vec((field(), 0..5u8), count);
    prop_oneof![
        8 => (key(), pairs(1..4)).prop_map(|(k, pairs)| Op::HashSet(k, pairs)),
        2 => (key(), pairs(1..400)).prop_map(|(k, pairs)| Op::HashSet(k, pairs)),
        6 => (key(), vec(field(), 1..4)).prop_map(|(k, fields)| Op::HashDelete(k, fields)),
        1 => (key(), 0..60u8).prop_map(|(k, first)| Op::HashDelete(k, (first..=255).collect())),
        2 => (key(), proptest::option::of(0..30_000u64)).prop_map(|(k, ttl)| Op::SetExpiry(k, ttl)),
        3 => key().prop_map(Op::Get),
        1 => key().prop_map(Op::Watch),
        1 => key().prop_map(|k| Op::Delete(k, 1)),
    ]
}

fn field_value(number: u8) -> Vec<u8> {
    vec![number; [16, 16, 16, 0, 127][usize::from(number)]]
}

/// Mostly those that a replica applies without reading a key.
fn blind_op() -> impl Strategy<Value = Op> {
    let (key, run) = (|| prop_oneof![9 => 0..20u16, 1 => 896..900u16], || 1..5u16);
    let ttl = proptest::option::of(0..3_000u64);
    prop_oneof![
        12 => (key(), run(), 0..3u8, ttl).prop_map(|(k, n, v, ttl)| Op::Set(k, n, v, ttl)),
        6 => (key(), run()).prop_map(|(k, n)| Op::Delete(k, n)),
        1 => op(),
    ]
}

fn step(op: impl Strategy<Value = Op> + 'static, store_weight: u32) -> impl Strategy<Value = Step> {
    prop_oneof![
        12 => (vec(op, 1..6), proptest::bool::weighted(0.1))
            .prop_map(|(ops, is_dropped)| Step::Txn { ops, is_dropped }),
        6 => (1..5usize).prop_map(Step::Commit),
        1 => Just(Step::Abort),
        2 => (0..1_500u64).prop_map(Step::Wait),
        2 => (1..200usize).prop_map(Step::Expire),
        1 => (0..12u64).prop_map(Step::Purge),
        1 => Just(Step::Compact),
        2 => Just(Step::Fork),
        2 => (0..4u64).prop_map(Step::Freeze),
        1 => Just(Step::Absorb),
        1 => Just(Step::Promote),
        1 => Just(Step::Upgrade),
        1 => Just(Step::Swap),
        store_weight => (any::<bool>(), store_step()).prop_map(|(is_active, step)| Step::Store { is_active, step }),
        1 => (0..4u64).prop_map(Step::Restart),
        store_weight => store_step().prop_map(Step::StoreThird),
        1 => Just(Step::CheckThird),
    ]
}

/// What a transaction should see.
struct View {
    model: Model,
    /// What a rollback returns to.
    saved: Model,
    is_cold: bool,
    now: u64,
}

impl View {
    fn get(&mut self, key: &[u8]) -> Option<&mut Stored> {
        for model in [&mut self.model, &mut self.saved] {
            if model.get(key).is_some_and(|stored| stored.1.is_some_and(|last| last < self.now)) {
                model.remove(key);
            }
        }
        self.model.get_mut(key)
    }

    fn edit_hash(&mut self, key: &[u8], edits: &[(u8, Option<u8>)]) -> Result<usize, WriteError> {
        let stored = self.get(key).cloned().unwrap_or((Held::Hash(Vec::new()), None));
        let (mut fields, mut is_rows, expiry) = match stored {
            (Held::Hash(fields), expiry) => (fields, false, expiry),
            (Held::Rows(fields), expiry) => (Vec::from_iter(fields), true, expiry),
            (Held::String(_), _) => return Err(WriteError::WrongType),
        };
        let len_before = fields.len();
        for &(field, value) in edits {
            match (fields.iter().position(|(name, _)| name == &[field]), value) {
                (Some(at), Some(value)) => fields[at].1 = field_value(value),
                (Some(at), None) => drop(fields.remove(at)),
                (None, value) => {
                    fields.extend(value.map(|value| (vec![field], field_value(value))))
                }
            }
            let sizes = fields.iter().map(|(name, value)| packed_size((name, value)));
            is_rows = is_rows || sizes.sum::<usize>() > MAX_PACKED_BYTES;
        }
        let count = fields.len().abs_diff(len_before);
        self.model.remove(key);
        if !fields.is_empty() {
            let held =
                if is_rows { Held::Rows(fields.into_iter().collect()) } else { Held::Hash(fields) };
            self.model.insert(key.to_vec(), (held, expiry));
        }
        Ok(count)
    }

    fn run(&mut self, txn: &mut Txn, op: &Op) {
        let now = self.now;
        match *op {
            Op::Get(k) | Op::Watch(k) => {
                assert_eq!(txn.get(&key(k)).map(own), self.get(&key(k)).cloned());
            }
            Op::Set(first, run, value, ttl) => (first..first + run).map(key).for_each(|key| {
                let (value, expiry) = (vec![value; usize::from(value) * 70], ttl.map(|t| now + t));
                assert_eq!(txn.get(&key).is_some(), self.get(&key).is_some());
                txn.set(&key, &value, expiry).unwrap();
                self.model.insert(key, (Held::String(value), expiry));
            }),
            Op::SetLong(k) => {
                let value = vec![k as u8; 2_000];
                assert_eq!(txn.get(&key(k)).is_some(), self.get(&key(k)).is_some());
                txn.set(&key(k), &value, None).unwrap();
                self.model.insert(key(k), (Held::String(value), None));
            }
            Op::Delete(first, run) => (first..first + run).map(key).for_each(|key| {
                assert_eq!(txn.delete(&key), self.get(&key).is_some());
                self.model.remove(&key);
            }),
            Op::SetExpiry(k, ttl) => {
                let expiry = ttl.map(|ttl| now + ttl);
                let existed = self.get(&key(k)).map(|stored| stored.1 = expiry).is_some();
                assert_eq!(txn.set_expiry(&key(k), expiry), existed);
            }
            Op::HashSet(k, ref pairs) => {
                let bytes: Vec<_> = pairs.iter().map(|&(f, v)| ([f], field_value(v))).collect();
                let added = txn.hash_set(&key(k), bytes.iter().map(|(f, v)| (&f[..], &v[..])));
                let edits: Vec<_> = pairs.iter().map(|&(f, v)| (f, Some(v))).collect();
                assert_eq!(added, self.edit_hash(&key(k), &edits));
            }
            Op::HashDelete(k, ref fields) => {
                let edits: Vec<_> = fields.iter().map(|&field| (field, None)).collect();
                assert_eq!(
                    txn.hash_delete(&key(k), fields.chunks(1)),
                    self.edit_hash(&key(k), &edits)
                );
            }
            Op::ScanAndCount => {
                assert_eq!(txn.key_count(), self.model.len());
                let keys: Vec<_> = self.model.keys().cloned().collect();
                keys.iter().for_each(|key| _ = self.get(key));
                assert_eq!(scan_all(txn, self.is_cold), self.model);
            }
            Op::Rollback => {
                txn.rollback();
                self.model = self.saved.clone();
            }
        }
    }
}

/// Each row of a change says whether its field existed.
fn check_rows(effect: Effect, before: Option<&Stored>) {
    let Effect::EditRows { edits, .. } = effect else { return };
    for (row, (name, _)) in edits.rows().zip(edits.elements()) {
        let had_field = matches!(before, Some((Held::Rows(old), _)) if old.contains_key(name));
        assert_eq!(row.existed, had_field && !edits.is_new());
    }
}

#[derive(Default)]
struct World {
    active: Table,
    replica: Table,
    scratch: Scratch,
    now: u64,
    seqno: Seqno,
    applied: Seqno,
    committed: Model,
    /// Each with the model as it leaves it.
    pending: VecDeque<(Seqno, Vec<u8>, Model)>,
    /// Each key's version, and whether it has been written since.
    watches: BTreeMap<Vec<u8>, (u64, bool)>,
    forks: VecDeque<(Seqno, Table, Model)>,
    frozen: Vec<(Table, TableSnapshot, Model, u64)>,
    log: Vec<(Seqno, Vec<u8>)>,
    active_runs: Runs,
    runs: Runs,
    third: Table,
    third_runs: Runs,
    version: ClusterVersion,
    /// Every change was of version 3, so no copy may have guessed a size.
    is_exact: bool,
    has_had_rows: bool,
}

impl World {
    fn latest(&self) -> Model {
        self.pending.back().map_or(&self.committed, |(_, _, model)| model).clone()
    }

    /// Returns the keys that the change names.
    fn propose(&mut self, change: Vec<u8>, model: Model) -> BTreeSet<Vec<u8>> {
        let mut keys = BTreeSet::new();
        if !change.is_empty() {
            let before = self.pending.back().map_or(&self.committed, |(_, _, model)| model);
            let decoded = decode_change_with_priors(&change, |effect, prior| {
                let key = effect.key().unwrap();
                assert!(keys.insert(key.to_vec()));
                assert_eq!(prior.existed, Some(before.contains_key(key)));
                check_rows(effect, before.get(key));
            });
            decoded.unwrap();
            self.watches.iter_mut().for_each(|(key, watch)| watch.1 |= keys.contains(key));
            self.has_had_rows |= model.values().any(|it| matches!(it.0, Held::Rows(_)));
            self.seqno += 1;
            self.active.stage(self.seqno, &change);
            self.pending.push_back((self.seqno, change, model));
        }
        keys
    }

    fn transact(&mut self, ops: &[Op], is_dropped: bool) {
        let mut view = View {
            model: self.latest(),
            saved: self.latest(),
            is_cold: self.active.is_cold(),
            now: self.now,
        };
        let mut txn = self.active.begin(self.now, &mut self.scratch);
        ops.iter().for_each(|op| view.run(&mut txn, op));
        if is_dropped {
            return;
        }
        let change = txn.finish().unwrap().to_vec();
        self.propose(change, view.model);
        for op in ops {
            if let Op::Watch(k) = *op {
                let version = self.active.begin(0, &mut self.scratch).version(&key(k));
                self.watches.insert(key(k), (version, false));
            }
        }
    }

    fn commit(&mut self, count: usize) {
        let group = Vec::from_iter(self.pending.drain(..count.min(self.pending.len())));
        for table in [&mut self.active, &mut self.replica, &mut self.third] {
            table.apply_all(group.iter().map(|(seqno, change, _)| (*seqno, &change[..])));
        }
        self.log.extend(group.iter().map(|(seqno, change, _)| (*seqno, change.clone())));
        if let Some((seqno, _, model)) = group.into_iter().next_back() {
            (self.applied, self.committed) = (seqno, model);
        }
        assert_eq!(contents(&self.active), self.committed);
        assert_eq!(self.replica.len(), self.committed.len());
        assert_eq!(
            scan_all(&mut self.active.begin(0, &mut self.scratch), self.active.is_cold()),
            self.latest()
        );
    }

    fn expire(&mut self, budget: usize) {
        let before = self.latest();
        let mut more = true;
        while more {
            let expired = self.active.expire_due(self.now, budget, &mut self.scratch);
            more = expired.more;
            let (change, mut model) = (expired.change.to_vec(), self.latest());
            _ = decode_change(&change, |effect| {
                assert!(model.remove(effect.key().unwrap()).unwrap().1.unwrap() < self.now);
            });
            assert!(self.propose(change, model).len() <= budget);
        }
        let is_late = |stored: &Stored| stored.1.is_some_and(|last| last + 256 < self.now);
        for (key, _) in self.latest().iter().filter(|(_, stored)| is_late(stored)) {
            let seqno = self.active.begin(0, &mut self.scratch).version(key);
            assert!(seqno > self.applied, "{:?} is overdue and not pending", before[key]);
        }
    }

    fn freeze(&mut self, back: u64) {
        let Some((seqno, fork, model)) = self.forks.pop_front() else { return };
        assert_eq!(contents(&fork), model);
        let snapshot = self.active.snapshot(seqno.saturating_sub(back));
        let base = if snapshot.since() == 0 { Table::default() } else { fork };
        self.frozen.push((
            base,
            snapshot,
            self.committed.clone(),
            self.active.snapshot(0).digest().unwrap(),
        ));
    }

    fn absorb(&mut self) {
        for (mut base, snapshot, model, digest) in self.frozen.drain(..) {
            absorb_all(&mut base, snapshot);
            assert_eq!(contents(&base), model);
            assert_eq!((base.len(), base.snapshot(0).digest().unwrap()), (model.len(), digest));
        }
    }

    fn restart(&mut self, back: u64) {
        let (mut loaded, mut reached) = (self.runs.restart(), self.runs.seqno());
        loaded.follow_cluster_version(self.version.clone());
        let unwritten = &self.log[self.log.partition_point(|(seqno, _)| *seqno <= reached)..];
        for (seqno, change) in &unwritten[..unwritten.len() / 2] {
            loaded.apply(*seqno, change);
            reached = *seqno;
        }
        let missed = self.active.snapshot(reached.saturating_sub(back));
        self.replica = if missed.since() == 0 { loaded.replacement() } else { loaded.fork() };
        // A checkpoint may take an image of the old table while the snapshot arrives.
        self.runs.freeze(&mut loaded);
        absorb_all(&mut self.replica, missed);
        assert_eq!(contents(&self.replica), self.committed);
        assert_eq!(self.replica.len(), self.committed.len());
    }

    fn swap(&mut self) {
        self.active.discard_pending();
        std::mem::swap(&mut self.active, &mut self.replica);
        std::mem::swap(&mut self.active_runs, &mut self.runs);
        self.pending.iter().for_each(|(seqno, change, _)| self.active.stage(*seqno, change));
    }

    fn store(&mut self, is_active: bool, step: StoreStep) {
        let (table, runs) = match is_active {
            true => (&mut self.active, &mut self.active_runs),
            false => (&mut self.replica, &mut self.runs),
        };
        match step {
            StoreStep::Freeze => runs.freeze(table),
            StoreStep::Publish => runs.publish(table),
            StoreStep::Checkpoint => runs.add(table),
            StoreStep::Merge(first, more) => runs.merge(table, (first, more)),
            StoreStep::Evict(eviction) => while table.evict(eviction) {},
        }
        assert_eq!(table.len(), self.committed.len());
    }

    fn store_third(&mut self, step: StoreStep) {
        let (table, runs) = (&mut self.third, &mut self.third_runs);
        match step {
            StoreStep::Freeze => runs.freeze(table),
            StoreStep::Publish => runs.publish(table),
            StoreStep::Checkpoint => {
                self.store_third(StoreStep::Freeze);
                self.store_third(StoreStep::Publish);
            }
            StoreStep::Merge(first, more) => runs.merge(table, (first, more)),
            StoreStep::Evict(eviction) => while table.evict(eviction) {},
        }
    }

    /// It must have each key and tombstone at the seqno of its last change.
    fn check_third(&mut self) {
        assert_eq!(
            (&contents(&self.third), self.third.len()),
            (&self.committed, self.committed.len())
        );
        let (mut snapshot, mut found) = (self.third.snapshot(self.applied / 2), BTreeMap::new());
        let (mut since, mut has_more, mut expected) = (snapshot.since(), true, BTreeMap::new());
        while has_more {
            let mut chunk = Vec::new();
            has_more = snapshot.next_chunk(&mut chunk);
            let header = decode_chunk(&chunk, |item| {
                found.insert(item.effect.key().unwrap().to_vec(), item.seqno);
            });
            since = since.max(header.unwrap().purged);
        }
        found.retain(|_, seqno| *seqno > since);
        for (seqno, change) in self.log.iter().filter(|(seqno, _)| *seqno > since) {
            decode_change(change, |it| _ = expected.insert(it.key().unwrap().to_vec(), *seqno))
                .unwrap();
        }
        assert_eq!(found, expected);
    }

    /// If the third copy took over, its search would find every key that has a deadline.
    fn expire_all_in_third(&mut self) {
        let mut left = self.committed.clone();
        // A search of the runs follows one of memory, which may have been under way.
        for _ in 0..2 {
            let mut more = true;
            while more {
                let expired = self.third.expire_due(self.now + 60_000, 1_000, &mut self.scratch);
                let change = expired.change.to_vec();
                more = expired.more;
                if decode_change(&change, |it| drop(left.remove(it.key().unwrap()).unwrap()))
                    .is_ok()
                {
                    self.seqno += 1;
                    self.third.apply(self.seqno, &change);
                }
            }
        }
        assert!(left.values().all(|stored| stored.1.is_none()));
    }

    /// The new active is loaded from the replica's image, and inherits the prepares.
    fn promote(&mut self) {
        self.active = self.active.replacement();
        absorb_all(&mut self.active, self.replica.snapshot(0));
        self.pending.iter().for_each(|(seqno, change, _)| self.active.stage(*seqno, change));
    }

    fn check_sizes(&self) {
        let value_bytes = |held: &Held| match held {
            Held::String(value) => value.len(),
            Held::Hash(fields) => {
                fields.iter().map(|(name, value)| packed_size((name, value))).sum()
            }
            Held::Rows(rows) => {
                rows.iter().map(|(name, value)| name.len() + value.len() + 10).sum()
            }
        };
        let size = self.committed.iter().map(|(key, (held, _))| key.len() + value_bytes(held) + 46);
        let size: usize = size.sum();
        for table in [&self.active, &self.replica, &self.third] {
            assert!(table.has_exact_size() || !self.is_exact);
            // Version 2 records no size for a collection.
            if table.has_exact_size() && (self.is_exact || !self.has_had_rows) {
                assert_eq!(table.data_bytes(), size);
            }
        }
    }

    fn run(&mut self, step: &Step) {
        match *step {
            Step::Txn { ref ops, is_dropped } => self.transact(ops, is_dropped),
            Step::Commit(count) => self.commit(count),
            Step::Abort => {
                self.active.discard_pending();
                self.pending.clear();
                self.watches.clear();
                self.seqno += 1;
            }
            Step::Wait(ms) => self.now += ms,
            Step::Expire(budget) => self.expire(budget),
            Step::Purge(back) => {
                while self.active.purge_tombstones(self.seqno.saturating_sub(back)) {}
            }
            Step::Compact => while self.active.compact() {},
            Step::Fork => {
                self.forks.push_back((self.applied, self.replica.fork(), self.committed.clone()))
            }
            Step::Freeze(back) => self.freeze(back),
            Step::Absorb => self.absorb(),
            Step::Promote => self.promote(),
            Step::Upgrade => self.version.set(3),
            Step::Swap => self.swap(),
            Step::Store { is_active, step } => self.store(is_active, step),
            Step::StoreThird(step) => self.store_third(step),
            Step::CheckThird => self.check_third(),
            Step::Restart(back) => self.restart(back),
        }
        self.check_sizes();
        let mut txn = self.active.begin(0, &mut self.scratch);
        for (key, &(version, is_written)) in &self.watches {
            let changed = txn.changed_since(key, version);
            assert!(changed == is_written || changed && txn.get(key).is_none());
        }
    }
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn active_replica_and_snapshots_agree_with_a_map(steps in vec(step(op(), 3), 1..135)) {
        run_history(&steps);
    }

    #[test]
    fn they_agree_while_their_keys_move_to_disk(steps in vec(step(op(), 20), 1..220)) {
        run_history(&steps);
    }

    #[test]
    fn they_agree_on_writes_that_read_no_key(
        steps in vec(step(blind_op(), 6), 1..160),
    ) {
        run_history(&steps);
    }
}

fn run_history(steps: &[Step]) {
    // The deadline 1 marks a key that was stored overdue, so no clock may be that early.
    let mut world = World { now: 2, is_exact: steps.len().is_multiple_of(2), ..World::default() };
    world.version.set(2 + u32::from(world.is_exact));
    for table in [&mut world.active, &mut world.replica, &mut world.third] {
        table.follow_cluster_version(world.version.clone());
    }
    for step in steps.iter().chain(&[Step::Commit(usize::MAX), Step::Freeze(0), Step::Absorb]) {
        world.run(step);
    }
    assert_eq!(
        world.active.snapshot(0).digest().unwrap(),
        world.replica.snapshot(0).digest().unwrap()
    );
    world.check_third();
    world.expire_all_in_third();
}
