//! The seat store as an application of the replication layer.

use std::io::{self, ErrorKind};
use std::ops::ControlFlow;
use std::sync::Arc;

use braidstream_log::run::Stack;
use braidstream_node::{
    Application, Call, ClusterVersion, Decline, Digest, Eviction, Expired, Reads, UnixMillis,
    Upcoming,
};
use braidstream_replication::{History, MAX_RECORD_BYTES, PartitionId, Seqno, State};

use crate::Database;
use crate::caching::registry;
use crate::commands::{
    Executed, Executor, Stamp, for_each_key, for_each_read_key, is_cheap, split_header,
};
use crate::gateway::header::{Header, ReplyLimit};
use crate::pubsub::key_events::{Event, KeyEvents};
use crate::pubsub::{board, courier, messages, unanswered};
use crate::resp::Protocol;
use crate::rules::TableRules;
use crate::stats;
use crate::table::standby::{self, Gate};
use crate::table::{
    Effect, HeldBlocks, Prefetcher, Scratch, SessionMemory, Table, TableSnapshot, Warmer,
    decode_change, decode_chunk, digest_mark, finish_freeing,
};

/// Keys that one job may expire.
const EXPIRY_BUDGET: usize = 256;
/// What a staged item takes beside its key and value.
const STAGED_ITEM_BYTES: usize = 64;
/// A change up to this size stages too little to be worth a look.
const SHORT_CHANGE_BYTES: usize = 256;

/// Its requests are programs, which the client port makes from commands.
#[derive(Default)]
pub struct Seats {
    session_memory: Arc<SessionMemory>,
    warmer: Option<Arc<Warmer>>,
}

impl Seats {
    pub fn new(memory_limit: u64, partitions: usize) -> Self {
        let session_memory = SessionMemory::new(memory_limit, partitions).into();
        Self { session_memory, warmer: Some(Warmer::new(memory_limit).into()) }
    }
}

/// What the low 21 bits of a request's `tag` hold. A gateway puts a [`ReplyLimit`] above them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tag {
    pub slot: u16,
    pub protocol: Protocol,
    pub database: Database,
}

impl Tag {
    /// A bit that no slot has. It is set on a request whose reply its client may cache.
    pub(crate) const TRACKED: u32 = 1 << 16;
}

impl From<Tag> for u32 {
    fn from(tag: Tag) -> Self {
        Self::from(tag.database.number()) << 17
            | Self::from(tag.slot) << 1
            | Self::from(tag.protocol == Protocol::Resp3)
    }
}

impl From<u32> for Tag {
    fn from(bits: u32) -> Self {
        let protocol = if bits & 1 == 1 { Protocol::Resp3 } else { Protocol::Resp2 };
        let database = Database::new(bits >> 17 & 0xf).unwrap_or_default();
        Self { slot: ((bits & !Self::TRACKED) >> 1) as u16, protocol, database }
    }
}

impl Application for Seats {
    type Table = Table;
    const NAME: &str = "seats";

    fn open(&self, partition: PartitionId) -> io::Result<Table> {
        let mut table = Table::default().taking_over(partition);
        table.keep_sessions_in(self.session_memory.clone());
        table.warming.warmer = self.warmer.clone();
        Ok(table)
    }
}

impl Table {
    /// A table that is mended takes another's place with no election, and may lack some of its keys.
    fn taking_over(mut self, partition: PartitionId) -> Self {
        registry::invalidate_partition(partition);
        self.partition = partition;
        self
    }
}

impl braidstream_node::Table for Table {
    type Snapshot = TableSnapshot;
    type Workspace = (Executor, Scratch, HeldBlocks);
    const READS_RUNS: bool = true;
    const MAX_CHANGE_BYTES: usize = MAX_RECORD_BYTES;

    fn follow_cluster_version(&mut self, version: ClusterVersion) {
        Table::follow_cluster_version(self, version);
        // It has loaded.
        self.keep_young_tombstones();
    }

    fn put_change_for_observer(change: &[u8], out: &mut Vec<u8>) {
        <Self as State>::put_change_for_observer(change, out);
    }

    #[inline]
    fn is_valid_change(change: &[u8]) -> bool {
        <Self as State>::is_valid_change(change)
    }

    #[inline]
    fn expanded_bytes(change: &[u8]) -> u64 {
        crate::table::notes(change).expanded_bytes()
    }

    #[inline]
    fn evaluate<'w>(
        &self,
        call: Call,
        (executor, scratch, _): &'w mut Self::Workspace,
        reply: &mut Vec<u8>,
    ) -> io::Result<&'w [u8]> {
        if call.body.first() == Some(&standby::REQUEST) {
            return Ok(self.answer_follower(call, scratch, reply));
        }
        let (header, mut program) = split_header(call.body);
        let readmitted;
        if let Some(stamp) = Stamp::of(call.body) {
            let rules = TableRules::latest(&mut executor.rules, self.cluster_version());
            if !call.time.rely_on_users(rules.users.revision) {
                return Ok(&[]);
            } else if stamp.rules != rules.name {
                readmitted = stamp.readmit(program, Tag::from(call.request.tag).database, rules);
                program = &readmitted;
            }
        }
        let gate = self.gate(call.is_stale_read);
        if gate != Gate::Open
            && let Some(refusal) = self.turns_away(gate, &call)
        {
            call.decline(Decline::Refused(refusal));
            return Ok(&[]);
        }
        let mut txn = match call.is_stale_read || gate == Gate::Closed {
            true => self.begin_stale(call.time.clone(), scratch),
            false => self.begin(call.time.clone(), scratch),
        };
        txn.events = board::wants_key_events().then(KeyEvents::default);
        executor.set_memory_full(call.is_memory_full);
        let (Tag { protocol, database, .. }, reply_start) = (call.request.tag.into(), reply.len());
        executor.set_database(database);
        executor.set_tracked(call.request.tag & Tag::TRACKED != 0);
        let mut header = match header.map(|it| Header::admitted(it, self, reply)) {
            Some(None) => return Ok(txn.finish().expect("it is empty")),
            header => header.flatten(),
        };
        let Executed { mut published, declined, has_untracked_reads } =
            executor.execute(program, &mut txn, protocol, reply);
        if has_untracked_reads {
            // No change to those other keys would reach the client, so the reply must not stay cached.
            for_each_read_key(call.body, |key| registry::invalidate(&database.key_of(key)));
        }
        if let Some(how) = declined {
            call.decline(how);
            header = None;
        } else if ReplyLimit::enforce(call.request.tag, &mut txn, reply, reply_start) {
            (header, published) = (None, Vec::new());
        }
        if !published.is_empty() {
            messages::attach(&published, reply, reply_start);
        }
        if let Some(header) = header {
            header.log(self.sessions(), &reply[reply_start..], call.now, &mut txn);
        }
        if gate == Gate::Opening {
            self.begin_turn(&mut txn);
        }
        self.wait_queues.note_writes(&mut txn);
        call.time.merge(txn.time());
        let (events, lookups) = (txn.events.take(), txn.read_lookups);
        let change = txn.finish().expect("the executor undoes a change that is too large");
        self.events.note_evaluated(change, events);
        if !published.is_empty() && !change.is_empty() {
            unanswered::add(call.request.ticket);
        }
        self.wait_queues.note_evaluated(change);
        // A script may stop at the first key that it lacks. Its others can be read at the same time.
        if self.items.residency.cold().is_some_and(|disk| disk.reads.is_incomplete()) {
            for_each_key(call.body, |key| {
                self.read_for_key(&database.key_of(key));
                ControlFlow::Continue(())
            });
        }
        stats::note_lookups(lookups);
        Ok(change)
    }

    #[inline]
    fn is_cheap(program: &[u8]) -> bool {
        is_cheap(program)
    }

    const HAS_CHEAP_CHANGES: bool = true;

    #[inline]
    fn note_kept(&self) {
        stats::count_noted_lookups();
    }

    #[inline]
    fn stage(&mut self, seqno: Seqno, change: &[u8]) -> io::Result<()> {
        Table::stage(self, seqno, change);
        self.events.note_staged(seqno, change);
        self.wait_queues.note_staged(change);
        registry::note_staged(change);
        Ok(())
    }

    fn begin_tenure(&mut self, history: History, last: Seqno) {
        self.events.begin_tenure();
        self.follow_history(history, last);
    }

    fn salvager(&self, pending: &[Vec<u8>]) -> Option<Box<dyn braidstream_node::Salvager>> {
        Some(Box::new(crate::table::Salvager::new(self, pending)))
    }

    fn discard_staged(&mut self) {
        self.wait_queues.wake_all();
        self.discard_pending();
    }

    #[inline]
    fn apply(&mut self, seqno: Seqno, change: &[u8]) -> io::Result<()> {
        State::apply(self, seqno, change);
        Ok(())
    }

    fn apply_all<'a>(
        &mut self,
        changes: impl Iterator<Item = (Seqno, &'a [u8])> + Clone,
    ) -> io::Result<()> {
        Table::apply_all(self, changes.clone());
        if let Some(events) = self.events.take_applied(changes) {
            courier::send_events(events);
        }
        Ok(())
    }

    fn snapshot(&self, since: Seqno) -> io::Result<TableSnapshot> {
        Ok(State::snapshot(self, since))
    }

    fn snapshot_for_observer(&self, since: Seqno) -> io::Result<TableSnapshot> {
        Ok(State::snapshot(self, since).for_observer())
    }

    fn image(
        &mut self,
        _since: Seqno,
        seed: u64,
    ) -> io::Result<Box<dyn braidstream_node::TableSnapshot>> {
        Ok(Box::new(self.sorted_run(seed)))
    }

    fn open_stack(&mut self, stack: Stack) -> io::Result<()> {
        self.reopen(stack);
        Ok(())
    }

    fn as_runs(&self) -> Option<(Stack, braidstream_log::run::Outgoing)> {
        Some(Table::as_runs(self))
    }

    fn state_for_mending(&self, may_lose_keys: bool) -> Option<Vec<u8>> {
        Table::state_for_mending(self, may_lose_keys)
    }

    fn is_valid_entry(entry: braidstream_log::run::Entry) -> bool {
        crate::table::is_valid_entry(entry)
    }

    fn take_stack(&mut self, stack: Stack) {
        Table::take_stack(self, stack);
    }

    #[inline]
    fn reads(&mut self) -> Option<&mut Reads> {
        Table::reads(self)
    }

    fn read_for_change(&self, change: &[u8]) {
        Table::read_for_change(self, change);
    }

    fn read_for_chunk(&self, chunk: &[u8]) {
        Table::read_for_chunk(self, chunk);
    }

    fn evict(&mut self, eviction: Eviction, now: UnixMillis) -> bool {
        self.age_uses(now);
        Table::evict(self, eviction)
    }

    fn successor(&self, is_partial: bool) -> io::Result<Self> {
        Ok(if is_partial { self.fork() } else { self.replacement() }.taking_over(self.partition))
    }

    fn absorb(&mut self, chunk: &[u8]) -> io::Result<()> {
        State::absorb(self, chunk).map_err(|error| io::Error::new(ErrorKind::InvalidData, error))
    }

    fn is_valid_chunk(chunk: &[u8]) -> bool {
        decode_chunk(chunk, drop).is_ok()
    }

    fn look_ahead<'a>(
        requests: impl Iterator<Item = (usize, &'a Self, braidstream_node::Request, &'a [u8])>,
        wanted: &mut braidstream_node::Wanted,
    ) {
        crate::look_ahead::look_ahead(requests, wanted);
    }

    fn prefetch<'a>(work: impl Iterator<Item = (&'a Self, Upcoming<'a>)>) {
        let mut prefetcher = Prefetcher::default();
        for (table, upcoming) in work {
            match upcoming {
                Upcoming::Request(program) => {
                    for_each_key(program, |key| prefetcher.add(table, key))
                }
                Upcoming::Change(_) => prefetcher.add_changes(table),
            }
        }
        prefetcher.load();
    }

    fn expire<'w>(
        &mut self,
        now: UnixMillis,
        (_, scratch, _): &'w mut Self::Workspace,
    ) -> Expired<'w> {
        if self.gate(false) != Gate::Open {
            let change = self.own_step(now, scratch);
            return Expired { change, keys: 0, more: !change.is_empty() };
        }
        let (expired, mut keys) = (self.expire_due(now, EXPIRY_BUDGET, scratch), 0);
        if !expired.change.is_empty() {
            let mut events = board::wants_key_events().then(KeyEvents::default);
            let note_key = |effect: Effect| {
                keys += 1;
                effect.key().inspect(|key| self.wait_queues.note_expired(key));
                if let Some((events, key)) = events.as_mut().zip(effect.key()) {
                    events.push(Event::Expired, key);
                }
            };
            decode_change(expired.change, note_key).expect("it was just encoded");
            let events = events.map(|of_keys| expired.events.unwrap_or(of_keys));
            self.events.note_evaluated(expired.change, events);
        }
        Expired { change: expired.change, keys, more: expired.more }
    }

    fn forget_before(&mut self, seqno: Seqno, is_awaited: bool) {
        self.spare_tombstones(is_awaited);
        self.purge_tombstones(seqno);
    }

    #[inline]
    fn age(&mut self) -> bool {
        self.age_tombstones();
        self.warm() | self.age_sessions()
    }

    fn digest_mark(token: u64) -> Option<Vec<u8>> {
        Some(digest_mark(token))
    }

    fn take_digest(&mut self) -> Option<Digest> {
        let mark = self.take_mark()?;
        Some(Digest {
            token: mark.token,
            seqno: mark.seqno,
            compute: Box::new(|| mark.snapshot.digest()),
        })
    }

    #[inline]
    fn memory_bytes(&self) -> u64 {
        (Table::memory_bytes(self) - Table::tombstone_bytes(self)) as u64
    }

    #[inline]
    fn unwritten_bytes(&self) -> u64 {
        Table::unwritten_bytes(self) as u64
    }

    #[inline]
    fn data_bytes(&self) -> u64 {
        Table::data_bytes(self) as u64
    }

    #[inline]
    fn tombstone_bytes(&self) -> u64 {
        Table::tombstone_bytes(self) as u64
    }

    #[inline]
    fn staged_bytes(&self) -> u64 {
        match self.pending.memory_bytes() {
            // The events of discarded changes must not keep the next change waiting: it frees them.
            0 => 0,
            bytes => (bytes + self.events.memory_bytes()) as u64,
        }
    }

    /// A change holds a repeated value once, and the table holds it for each key.
    #[inline]
    fn bytes_to_stage(change: &[u8]) -> u64 {
        let mut bytes = 0;
        if change.len() > SHORT_CHANGE_BYTES {
            let add = |effect: Effect| {
                bytes += STAGED_ITEM_BYTES + effect.key().map_or(0, <[u8]>::len);
                match effect {
                    Effect::Put { entry, .. } => bytes += entry.value.bytes().len(),
                    Effect::EditRows { edits, .. } => bytes += edits.bytes.len(),
                    _ => {}
                }
            };
            decode_change(change, add).expect("it was just encoded");
        }
        bytes as u64
    }

    fn shrink((_, scratch, _): &mut Self::Workspace) {
        scratch.clear();
        finish_freeing();
    }

    fn compact(&mut self) -> bool {
        Table::compact(self)
    }

    #[inline]
    fn key_count(&self) -> u64 {
        self.len() as u64
    }

    /// The other databases exist only at a gateway.
    #[inline]
    fn reachable_key_count(&self) -> u64 {
        self.metadata.key_counts.of(crate::Database::ZERO, self.len()) as u64
    }
}
