//! The seat table, wrapped so that the checks can watch it, and so that it can play a durable one.

use std::cell::{Cell, RefCell};
use std::io;
use std::sync::{Arc, Weak};

use braidstream_log::run::Stack;
use braidstream_node::{Application, Call, Eviction, Expired, Reads, Table, UnixMillis, Upcoming};
use braidstream_replication::{NodeId, PartitionId, Seqno};
use braidstream_seats::table::sessions::Record;
use braidstream_seats::table::{Note, SessionMemory, Table as SeatTable, notes};
use parking_lot::Mutex;

use crate::coverage::Reached;
use crate::dice::Dice;
use crate::shape::Shape;
use crate::split::SplitSnapshot;

pub struct WatchedTable<const DURABLE: bool> {
    pub seats: SeatTable,
    pub applied: Seqno,
    /// What the latest job did that the coverage counts.
    pub reached: Cell<Option<Reached>>,
    /// The commit point at which the latest job, if it was a visit, was asked for.
    pub visited_at: Cell<Option<Seqno>>,
    /// See [`Shape::ballast_bytes`](crate::shape::Shape::ballast_bytes).
    pub ballast_bytes: u64,
    has_runs: bool,
    has_small_memory: bool,
    /// See [`Shape::limit_for_sessions`].
    session_limit: u64,
    file: TableFile,
    /// Its size after the last chunk that it absorbed, and the same of its successor, while that lives.
    absorbed_bytes: Arc<Mutex<u64>>,
    successor_bytes: RefCell<Weak<Mutex<u64>>>,
}

/// The states that a durable table may be found in after a crash: the one that it last synced or
/// installed, and each since.
type TableFile = Arc<Mutex<Vec<(Seqno, SeatTable)>>>;

/// One node's durable tables. Those of a run in memory stay empty.
pub struct TableDisk<const DURABLE: bool>(Vec<TableFile>);

fn copy_of(table: &SeatTable) -> SeatTable {
    let mut copy = table.successor(true).expect("it is in memory");
    // It stands for a file, which takes none of its node's memory.
    copy.keep_sessions_in(Arc::default());
    copy
}

impl<const DURABLE: bool> TableDisk<DURABLE> {
    pub fn new(partitions: usize) -> Self {
        Self((0..partitions).map(|_| Arc::new(vec![(0, SeatTable::default())].into())).collect())
    }

    /// A disk with what this one would hold after a crash now.
    pub fn crashed(&self, dice: &mut Dice) -> Self {
        let survivor = |file: &TableFile| {
            let states = file.lock();
            let any = dice.index(states.len());
            let (seqno, state) = &states[dice.pick(&[0, any, states.len() - 1])];
            Arc::new(vec![(*seqno, copy_of(state))].into())
        };
        Self(self.0.iter().map(survivor).collect())
    }
}

/// What a process opens its tables with.
pub struct Tables<const DURABLE: bool> {
    files: Vec<TableFile>,
    has_runs: bool,
    has_small_memory: bool,
    sessions: Arc<SessionMemory>,
    session_limit: u64,
}

impl<const DURABLE: bool> Tables<DURABLE> {
    pub fn on(disk: &TableDisk<DURABLE>, shape: &Shape, node: NodeId) -> Self {
        let session_limit = shape.limit_for_sessions(node);
        let sessions = SessionMemory::new(session_limit, shape.partitions).into();
        Self {
            files: disk.0.clone(),
            has_runs: shape.has_runs(),
            has_small_memory: shape.ballast_bytes.is_some(),
            sessions,
            session_limit,
        }
    }
}

impl<const DURABLE: bool> Application for Tables<DURABLE> {
    type Table = WatchedTable<DURABLE>;
    const NAME: &str = "simulated seats";

    fn open(&self, partition: PartitionId) -> io::Result<Self::Table> {
        let file = &self.files[usize::from(partition)];
        let states = file.lock();
        let (seqno, state) = states.last().expect("a file has a state");
        let Self { has_runs, has_small_memory, session_limit, .. } = *self;
        let mut seats = copy_of(state);
        seats.keep_sessions_in(self.sessions.clone());
        Ok(WatchedTable {
            has_runs,
            has_small_memory,
            session_limit,
            ..WatchedTable::new(seats, *seqno, file)
        })
    }
}

impl<const DURABLE: bool> WatchedTable<DURABLE> {
    fn new(seats: SeatTable, applied: Seqno, file: &TableFile) -> Self {
        let (reached, visited_at, absorbed_bytes, successor_bytes) = Default::default();
        Self {
            seats,
            applied,
            reached,
            visited_at,
            ballast_bytes: 0,
            has_runs: true,
            has_small_memory: true,
            session_limit: u64::MAX,
            file: Arc::clone(file),
            absorbed_bytes,
            successor_bytes,
        }
    }

    /// What counts against the data limit: its size, or that of a larger snapshot that is arriving.
    pub fn held_bytes(&self) -> u64 {
        let arriving = self.successor_bytes.borrow().upgrade().map_or(0, |bytes| *bytes.lock());
        self.data_bytes().max(arriving)
    }

    fn apply_run<'a>(
        &mut self,
        changes: impl Iterator<Item = (Seqno, &'a [u8])> + Clone,
    ) -> io::Result<()> {
        let mut last = self.applied;
        for (seqno, _) in changes.clone() {
            if seqno <= last {
                return Err(io::Error::other(format!("{seqno} is applied after {last}")));
            }
            last = seqno;
        }
        let before = self.seats.session_bytes();
        Table::apply_all(&mut self.seats, changes.clone())?;
        let after = self.seats.session_bytes();
        if after as u64 > self.session_limit / 8 * 3 {
            return Err(io::Error::other(format!("sessions take {after} bytes, up from {before}")));
        }
        if self.has_forgotten_sender_of(changes) {
            self.reached.set(Some(Reached::RequestsOfForgottenSessions));
        }
        self.write(last, false);
        Ok(())
    }

    fn has_forgotten_sender_of<'a>(
        &self,
        changes: impl Iterator<Item = (Seqno, &'a [u8])>,
    ) -> bool {
        changes.flat_map(|(_, change)| notes(change)).any(|note| match note {
            Note::Session(record) => Record::read(record)
                .is_ok_and(|it| self.seats.metadata.sessions.get(it.gateway).is_none()),
            _ => false,
        })
    }

    fn write(&mut self, seqno: Seqno, is_synced: bool) {
        self.applied = seqno;
        if DURABLE {
            let mut states = self.file.lock();
            states.retain(|_| !is_synced);
            states.push((seqno, copy_of(&self.seats)));
        }
    }
}

impl<const DURABLE: bool> Table for WatchedTable<DURABLE> {
    type Snapshot = SplitSnapshot;
    type Workspace = <SeatTable as Table>::Workspace;
    const IS_DURABLE: bool = DURABLE;
    const READS_RUNS: bool = !DURABLE;
    const MAX_CHANGE_BYTES: usize = <SeatTable as Table>::MAX_CHANGE_BYTES;

    fn follow_cluster_version(&mut self, version: braidstream_node::ClusterVersion) {
        Table::follow_cluster_version(&mut self.seats, version);
    }

    /// The seeds' values are too small to expand, so some of their changes only claim to.
    fn expanded_bytes(change: &[u8]) -> u64 {
        let pretends = change.len() < 1_000 && change.len().is_multiple_of(5);
        if pretends { 100_000 } else { SeatTable::expanded_bytes(change) }
    }

    fn is_valid_change(change: &[u8]) -> bool {
        SeatTable::is_valid_change(change)
    }

    fn evaluate<'w>(
        &self,
        call: Call,
        workspace: &'w mut Self::Workspace,
        reply: &mut Vec<u8>,
    ) -> io::Result<&'w [u8]> {
        self.seats.evaluate(call, workspace, reply)
    }

    fn is_cheap(body: &[u8]) -> bool {
        SeatTable::is_cheap(body)
    }

    const HAS_CHEAP_CHANGES: bool = !DURABLE;

    fn stage(&mut self, seqno: Seqno, change: &[u8]) -> io::Result<()> {
        Table::stage(&mut self.seats, seqno, change)
    }

    fn begin_tenure(&mut self, history: braidstream_replication::History, last: Seqno) {
        self.seats.begin_tenure(history, last);
    }

    fn discard_staged(&mut self) {
        self.seats.discard_staged();
    }

    fn apply(&mut self, seqno: Seqno, change: &[u8]) -> io::Result<()> {
        self.apply_run([(seqno, change)].into_iter())
    }

    fn apply_all<'a>(
        &mut self,
        mut changes: impl Iterator<Item = (Seqno, &'a [u8])> + Clone,
    ) -> io::Result<()> {
        match DURABLE {
            // A crash may leave the state after any one of them.
            true => changes.try_for_each(|(seqno, change)| self.apply(seqno, change)),
            false => self.apply_run(changes),
        }
    }

    fn snapshot(&self, since: Seqno) -> io::Result<Self::Snapshot> {
        Ok(SplitSnapshot::new(self.seats.snapshot(since)?, self.applied % 2 == 1))
    }

    fn image(
        &mut self,
        since: Seqno,
        seed: u64,
    ) -> io::Result<Box<dyn braidstream_node::TableSnapshot>> {
        if !self.has_runs {
            return Ok(Box::new(self.snapshot(since)?));
        }
        Table::image(&mut self.seats, since, seed)
    }

    fn open_stack(&mut self, stack: Stack) -> io::Result<()> {
        self.seats.open_stack(stack)
    }

    fn as_runs(&self) -> Option<(Stack, braidstream_log::run::Outgoing)> {
        Table::as_runs(&self.seats).filter(|_| self.has_runs)
    }

    fn is_valid_entry(entry: braidstream_log::run::Entry) -> bool {
        SeatTable::is_valid_entry(entry)
    }

    fn take_stack(&mut self, stack: Stack) {
        self.seats.take_stack(stack);
    }

    fn reads(&mut self) -> Option<&mut Reads> {
        self.seats.reads()
    }

    fn read_for_change(&self, change: &[u8]) {
        self.seats.read_for_change(change);
    }

    fn read_for_chunk(&self, chunk: &[u8]) {
        self.seats.read_for_chunk(chunk);
    }

    fn evict(&mut self, eviction: Eviction, now: UnixMillis) -> bool {
        self.seats.age_uses(now);
        self.seats.evict(eviction)
    }

    fn successor(&self, is_partial: bool) -> io::Result<Self> {
        let successor = Self::new(self.seats.successor(is_partial)?, 0, &self.file);
        self.successor_bytes.replace(Arc::downgrade(&successor.absorbed_bytes));
        let Self { ballast_bytes, has_runs, has_small_memory, session_limit, .. } = *self;
        Ok(Self { ballast_bytes, has_runs, has_small_memory, session_limit, ..successor })
    }

    fn absorb(&mut self, chunk: &[u8]) -> io::Result<()> {
        self.seats.absorb(chunk)?;
        *self.absorbed_bytes.lock() = self.data_bytes();
        Ok(())
    }

    fn is_valid_chunk(chunk: &[u8]) -> bool {
        SeatTable::is_valid_chunk(chunk)
    }

    fn install(&mut self, seqno: Seqno) -> io::Result<()> {
        self.write(seqno, true);
        Ok(())
    }

    fn opened_at(&self) -> Seqno {
        self.applied
    }

    fn sync(&mut self, seqno: Seqno) -> io::Result<()> {
        self.write(seqno, true);
        Ok(())
    }

    fn look_ahead<'a>(
        requests: impl Iterator<Item = (usize, &'a Self, braidstream_node::Request, &'a [u8])>,
        wanted: &mut braidstream_node::Wanted,
    ) {
        let requests =
            requests.map(|(number, it, request, body)| (number, &it.seats, request, body));
        SeatTable::look_ahead(requests, wanted);
    }

    fn prefetch<'a>(work: impl Iterator<Item = (&'a Self, Upcoming<'a>)>) {
        SeatTable::prefetch(work.map(|(table, upcoming)| (&table.seats, upcoming)));
    }

    fn expire<'w>(&mut self, now: UnixMillis, workspace: &'w mut Self::Workspace) -> Expired<'w> {
        let expired = self.seats.expire(now, workspace);
        let is_from_disk = expired.keys > 0 && self.seats.reads().is_some_and(|it| it.count() > 0);
        self.reached.set(is_from_disk.then_some(Reached::ExpiriesFromDisk));
        expired
    }

    fn age(&mut self) -> bool {
        self.seats.age()
    }

    fn forget_before(&mut self, seqno: Seqno, is_awaited: bool) {
        self.seats.forget_before(seqno, is_awaited);
    }

    /// The indexes of runs would outweigh four keys, so the ballast stands in for them. If there is
    /// any, it does so for sessions too.
    fn memory_bytes(&self) -> u64 {
        let sessions = if self.has_small_memory { self.seats.session_bytes() } else { 0 };
        let left_out = self.seats.index_bytes() + sessions;
        Table::memory_bytes(&self.seats) - left_out as u64 + self.ballast_bytes
    }

    fn unwritten_bytes(&self) -> u64 {
        if self.has_runs { Table::unwritten_bytes(&self.seats) } else { 0 }
    }

    fn data_bytes(&self) -> u64 {
        Table::data_bytes(&self.seats)
    }

    fn staged_bytes(&self) -> u64 {
        Table::staged_bytes(&self.seats)
    }
}
