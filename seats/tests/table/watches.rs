//! Watches against a model, over three copies that fail over, go back and change roles (rule W11).

use braidstream_cluster::Site;
use braidstream_node::{ClusterVersion, Eviction};
use braidstream_replication::{Branch, History, HistoryId, Seqno, State};
use braidstream_seats::table::{FIRST_VERSION_WITH_NOTES, Scratch, Table, Txn, Watch};

use crate::runs::Runs;
use crate::support::{Active, NOW, absorb_all};

const SEATS: u8 = 12;

struct Watcher {
    seat: u8,
    watch: Watch,
    since_second: u32,
    /// Its key has been written, or a client may have seen what the log no longer has.
    must_fail: bool,
    /// Memory has been short.
    may_fail: bool,
}

struct Partition {
    dice: fastrand::Rng,
    version: ClusterVersion,
    /// The active is first. Each has applied so many of the `log`'s changes.
    copies: [(Table, usize); 3],
    log: Vec<(Seqno, Vec<u8>)>,
    last: Seqno,
    history: History,
    second: u32,
    watchers: Vec<Watcher>,
    scratch: Scratch,
}

impl Partition {
    fn new(seed: u64) -> Self {
        let version = ClusterVersion::new(FIRST_VERSION_WITH_NOTES);
        let copies = [(); 3].map(|()| {
            let mut table = Table::default();
            table.follow_cluster_version(version.clone());
            table.keep_young_tombstones();
            (table, 0)
        });
        let (log, last, history, second, watchers, scratch) = Default::default();
        let dice = fastrand::Rng::with_seed(seed);
        let mut new = Self { dice, version, copies, log, last, history, second, watchers, scratch };
        new.elect(0);
        new
    }

    fn propose(&mut self, write: impl FnOnce(&mut Txn)) -> Vec<u8> {
        let mut txn = self.copies[0].0.begin(NOW, &mut self.scratch);
        write(&mut txn);
        let change = txn.finish().unwrap().to_vec();
        self.copies[0].0.stage(self.last + 1, &change);
        change
    }

    fn commit(&mut self, write: impl FnOnce(&mut Txn)) {
        let change = self.propose(write);
        self.last += 1;
        self.log.push((self.last, change));
        self.catch_up(0);
    }

    fn catch_up(&mut self, copy: usize) {
        let (table, applied) = &mut self.copies[copy];
        self.log[*applied..].iter().for_each(|(seqno, change)| table.apply(*seqno, change));
        *applied = self.log.len();
    }

    /// A copy that has lost its table.
    fn refill(&mut self, copy: usize) {
        let mut table = self.copies[copy].0.replacement();
        absorb_all(&mut table, self.copies[0].0.snapshot(0));
        self.copies[copy] = (table, self.log.len());
    }

    fn elect(&mut self, copy: usize) {
        self.copies[0].0.discard_pending();
        self.catch_up(copy);
        self.copies.swap(0, copy);
        self.last += 1;
        // One process gives all its branches one tag.
        let id = HistoryId { epoch: self.history.last_epoch() + 1, tag: self.dice.u64(..2) };
        self.history.0.push(Branch { id, first: self.last });
        self.copies[0].0.follow_history(self.history.clone(), self.last);
    }

    /// The log goes back to where a replica is. If all disks went back, nobody knows of a loss.
    fn go_back(&mut self, copy: usize, is_forced: bool) {
        self.log.truncate(self.copies[copy].1);
        let epoch = self.history.last_epoch();
        self.last = self.log.last().map_or(0, |it| it.0);
        self.history = self.history.up_to(self.last);
        self.copies.swap(0, copy);
        (1..3).for_each(|other| self.refill(other));
        for it in &mut self.watchers {
            it.must_fail |= is_forced || it.watch.version > self.last;
            it.may_fail = true;
        }
        // What is lost unnoticed has never happened, so only the watches beyond it are judged.
        self.watchers.retain(|it| is_forced || it.watch.version > self.last);
        self.history.0.retain(|_| !is_forced);
        self.last += 1;
        let id = HistoryId { epoch: epoch + 1, tag: 2 };
        self.history.0.push(Branch { id, first: self.last });
        self.elect(0);
    }

    fn write_seat(&mut self, seat: u8) {
        let (mut has_changed, deletes) = (true, self.dice.u8(..3) > 0);
        self.commit(|txn| match deletes {
            true => has_changed = txn.delete(&[seat]),
            false => txn.set(&[seat], b"ada", None).unwrap(),
        });
        self.watchers.iter_mut().for_each(|it| it.must_fail |= has_changed && it.seat == seat);
    }

    fn step(&mut self) {
        let (seat, copy) = (self.dice.u8(..SEATS), self.dice.usize(1..3));
        match self.dice.u32(..200) {
            ..40 => {
                let watch = self.copies[0].0.begin(NOW, &mut self.scratch).watch(&[seat]);
                let (since_second, must_fail, may_fail) = (self.second, false, false);
                self.watchers.push(Watcher { seat, watch, since_second, must_fail, may_fail });
            }
            40..80 => self.write_seat(seat),
            80..110 => {
                let name = self.last.to_be_bytes();
                let keys = || (0..20).map(|it| [&name[..], &[it; 1000]].concat());
                self.commit(|txn| keys().for_each(|key| txn.set(&key, b"", None).unwrap()));
                self.commit(|txn| keys().for_each(|key| assert!(txn.delete(&key))));
            }
            110..170 => {
                self.second += 1;
                self.copies.iter_mut().for_each(|it| it.0.age_tombstones());
            }
            170..180 => self.catch_up(copy),
            180..192 => {
                // A prepare is rolled back, and its seqno is used again.
                self.propose(|txn| txn.set(&[seat], b"bob", None).unwrap());
                self.elect(copy);
            }
            192..195 => self.refill(copy),
            195 => {
                while self.copies[copy].0.purge_tombstones(Seqno::MAX) {}
                self.watchers.iter_mut().for_each(|it| it.may_fail = true);
            }
            196 => {
                self.version.set_site(&Site { turn: self.version.turn() + 2, ..Site::default() });
                self.watchers.iter_mut().for_each(|it| it.must_fail = true);
            }
            197 | 198 => self.go_back(copy, self.last.is_multiple_of(2)),
            _ => self.watchers.retain(|it| !it.must_fail),
        }
    }

    /// Returns how many watches hold, and how many do not.
    fn check(&mut self, seed: u64) -> (usize, usize) {
        let (mut txn, mut held) = (self.copies[0].0.begin(NOW, &mut self.scratch), 0);
        for it in &self.watchers {
            let holds = txn.is_unchanged(&[it.seat], it.watch);
            let may_fail = it.must_fail || it.may_fail || self.second >= it.since_second + 30;
            assert!(!(holds && it.must_fail), "seed {seed}: a watch missed a change");
            assert!(holds || may_fail, "seed {seed}: a watch failed with no change");
            held += usize::from(holds);
        }
        (held, self.watchers.len() - held)
    }
}

#[test]
fn a_young_watch_fails_exactly_if_its_key_has_changed_or_its_history_is_gone() {
    let (mut held, mut failed) = (0, 0);
    for seed in 0..100 {
        let mut partition = Partition::new(seed);
        for _ in 0..400 {
            partition.step();
            let counts = partition.check(seed);
            (held, failed) = (held + counts.0, failed + counts.1);
        }
    }
    assert!(held > 10_000 && failed > 10_000, "{held} held, and {failed} failed");
}

#[test]
fn tombstones_stay_while_they_are_young_and_no_longer() {
    for is_on_disk in [false, true] {
        let (mut active, mut runs) = (Active::default(), Runs::default());
        active.table.keep_young_tombstones();
        active.commit(|txn| txn.set(b"other", b"", None).unwrap());
        let watch = active.table.begin(NOW, &mut active.scratch).watch(b"seat");
        for second in 1..=80u32 {
            let keys = || (0..2_000u32).map(|it| (second << 16 | it).to_be_bytes().repeat(4));
            active.commit(|txn| keys().for_each(|key| txn.set(&key, b"", None).unwrap()));
            active.commit(|txn| keys().for_each(|key| assert!(txn.delete(&key))));
            if is_on_disk && second % 10 == 0 {
                runs.add(&mut active.table);
                while active.table.evict(Eviction::All) {}
            }
            active.table.age_tombstones();
            let holds = active.table.begin(NOW, &mut active.scratch).is_unchanged(b"seat", watch);
            assert!((second > 30 || holds) && (second < 50 || !holds), "after {second} s");
        }
    }
}

#[test]
fn a_watch_that_ends_a_hold_stands_just_after_an_election() {
    let mut active = Active::default();
    active.commit(|txn| txn.set_overdue(b"seat", b"ada").unwrap());
    active.seqno += 1;
    let branch = Branch { id: HistoryId { epoch: 2, tag: 7 }, first: active.seqno };
    active.table.follow_history(History(vec![branch]), active.seqno);
    let mut watch = None;
    active.commit(|txn| watch = Some(txn.watch(b"seat")));
    assert!(active.table.begin(NOW, &mut active.scratch).is_unchanged(b"seat", watch.unwrap()));
}
