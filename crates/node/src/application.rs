//! What an application supplies: how a request becomes a reply and a change, and a table that
//! applies changes and gives and takes snapshots.

use std::cell::Cell;
use std::io;

use braidstream_log::run::{Entry, Outgoing, Stack};
use braidstream_replication::{History, MAX_CHANGE_BYTES, PartitionId, Seqno, Snapshot};

use crate::Refusal;
use crate::{ClusterVersion, Moment, Reads, Request, UnixMillis, Wanted};

pub trait Application: Send + Sync + 'static {
    type Table: Table;

    /// Marks its data folders, which other applications then refuse. It must never change.
    const NAME: &str;

    /// Opens a partition's table while the node loads, whether or not the node holds a copy. It is
    /// empty, unless it [is durable](Table::IS_DURABLE).
    fn open(&self, partition: PartitionId) -> io::Result<Self::Table>;
}

/// One partition's state. It is used by one thread at a time, and may block that thread: only its
/// own partition waits. An error stops the node.
///
/// A panic does not. One in `evaluate` or `stage` fails only that request, so those two must leave
/// what is applied alone. One in a method that changes what is applied fails this copy. The table
/// is then only asked for an empty `successor`, and dropped.
pub trait Table: Sized + Send + 'static {
    type Snapshot: TableSnapshot;
    /// What a thread keeps from one request to the next, such as buffers and caches.
    type Workspace: Default;

    /// Whether the table keeps itself on disk. The log is then trimmed where [`sync`](Self::sync)
    /// was last called, and no image of the table is written.
    const IS_DURABLE: bool = false;

    /// Whether the table reads its [images](Self::image) back as sorted runs, and so can
    /// [evict](Self::evict) what they hold. The disk then bounds the data, in place of memory.
    const READS_RUNS: bool = false;

    /// The longest change. It can be up to [`MAX_RECORD_BYTES`](braidstream_replication::MAX_RECORD_BYTES),
    /// but nodes before cluster version 3 refuse more than the default.
    const MAX_CHANGE_BYTES: usize = MAX_CHANGE_BYTES;

    /// Called once, after loading. A table that changes its formats must wait for the version that
    /// allows it, and give `version` to its successors.
    fn follow_cluster_version(&mut self, _version: ClusterVersion) {}

    /// Appends a change as an observer gets it. Observers may be older than any node. Like
    /// `is_valid_change`, it runs on the link thread.
    fn put_change_for_observer(change: &[u8], out: &mut Vec<u8>) {
        out.extend_from_slice(change);
    }

    /// Whether `apply` can take this change. A peer that sends another loses its stream. It
    /// runs on the link thread, so it must be no more than one pass over the bytes.
    fn is_valid_change(change: &[u8]) -> bool;

    /// Appends the request's reply, and returns its change, which is empty if it makes none. It sees
    /// the staged changes unless it is a stale read. The result may be dropped, and the call repeated.
    /// A change over 16 MiB is dropped, and the request [refused](Refusal::TooLarge).
    fn evaluate<'w>(
        &self,
        call: Call,
        workspace: &'w mut Self::Workspace,
        reply: &mut Vec<u8>,
    ) -> io::Result<&'w [u8]>;

    /// Whether `evaluate` nearly always takes microseconds for this request, and never more than some
    /// milliseconds. It may then be run in a batch, during which all of its shard's tables wait.
    fn is_cheap(_body: &[u8]) -> bool {
        false
    }

    /// The same for applying some kilobytes of changes.
    const HAS_CHEAP_CHANGES: bool = false;

    /// Follows an `evaluate` whose result is kept, on the same thread. It is the place to count it.
    fn note_kept(&self) {}

    /// Shows an uncommitted change to later requests, until it is applied or discarded.
    fn stage(&mut self, seqno: Seqno, change: &[u8]) -> io::Result<()>;

    /// Begins each tenure, when the log ends at `last`. The history leaves out the branches from before
    /// a forced election or recovery, so nothing that was committed in those that it has is lost.
    fn begin_tenure(&mut self, _history: History, _last: Seqno) {}

    /// While the node loads, if the log has a gap after what is applied and the `pending` changes
    /// (rule D8). With `None`, a forced election loses all that follows the gap.
    fn salvager(&self, _pending: &[Vec<u8>]) -> Option<Box<dyn Salvager>> {
        None
    }

    /// Ends each tenure, even if nothing is staged.
    fn discard_staged(&mut self);

    /// Applies a committed change, staged or not. Seqnos rise. Every copy must get the same result.
    fn apply(&mut self, seqno: Seqno, change: &[u8]) -> io::Result<()>;

    /// Applies a run of committed changes. They come in groups, so that their cache misses can overlap.
    fn apply_all<'a>(
        &mut self,
        mut changes: impl Iterator<Item = (Seqno, &'a [u8])> + Clone,
    ) -> io::Result<()> {
        Self::prefetch(changes.clone().map(|(_, change)| (&*self, Upcoming::Change(change))));
        changes.try_for_each(|(seqno, change)| self.apply(seqno, change))
    }

    /// Freezes what was applied after `since`. Freezing everything is always right.
    fn snapshot(&self, since: Seqno) -> io::Result<Self::Snapshot>;

    /// Like [`snapshot`](Self::snapshot), in a form that an observer of any release can read.
    fn snapshot_for_observer(&self, since: Seqno) -> io::Result<Self::Snapshot> {
        self.snapshot(since)
    }

    /// Like [`snapshot`](Self::snapshot), but for a checkpoint, whose chunks only this node's next
    /// start absorbs. They may be the blocks of a [sorted run](braidstream_log::run), whose filters
    /// take the cluster's `seed`. `since` is 0, or where the last image that the table gave or absorbed
    /// ended.
    fn image(&mut self, since: Seqno, _seed: u64) -> io::Result<Box<dyn TableSnapshot>> {
        Ok(Box::new(self.snapshot(since)?))
    }

    /// Gives this empty table its runs: while the node loads, those of its images that
    /// [stay on disk](braidstream_log::run::Footer::stays_on_disk), and later one that a peer has sent.
    fn open_stack(&mut self, _stack: Stack) -> io::Result<()> {
        Err(io::Error::other("this application cannot read runs from disk"))
    }

    /// Takes the partition's runs, after an image has been added, some have been merged, or one has
    /// turned out to be damaged. They may be those of a table that this one has replaced.
    fn take_stack(&mut self, _stack: Stack) {}

    /// Its runs, and all of the table as one run. A large whole snapshot for another copy is sent as
    /// that, and goes straight to that copy's disk.
    fn as_runs(&self) -> Option<(Stack, Outgoing)> {
        None
    }

    /// The part of its [state](Stack::read_state) that still holds once it is mended (rule D5).
    fn state_for_mending(&self, _may_lose_keys: bool) -> Option<Vec<u8>> {
        None
    }

    /// Whether it can read this entry of such a snapshot. A peer that sends another loses its stream.
    fn is_valid_entry(_entry: Entry) -> bool {
        false
    }

    /// Through this it gets the blocks of its runs, so that its thread need not wait for them. If it
    /// lacks any, the result of `evaluate` or `expire` is dropped, and the call repeated (rule D4).
    fn reads(&mut self) -> Option<&mut Reads> {
        None
    }

    /// Names the keys on disk that these requests are likely to read, each with its request's number.
    /// It must be as quick as a cheap request. Their entries may then be [found](Reads::found).
    fn look_ahead<'a>(
        _requests: impl Iterator<Item = (usize, &'a Self, Request, &'a [u8])>,
        _wanted: &mut Wanted,
    ) {
    }

    /// Asks [`reads`](Self::reads) for the blocks that `apply` will need for this change.
    fn read_for_change(&self, _change: &[u8]) {}

    /// Asks [`reads`](Self::reads) for the blocks that `absorb` will need for this chunk.
    fn read_for_chunk(&self, _chunk: &[u8]) {}

    /// Drops from memory a little of what its runs have too. Returns whether more may be left. If not,
    /// it is asked again after its next stack, to evict more, or some seconds later. `now` is this node's
    /// own opinion of the cluster time, which is good enough to tell what has long been unused.
    fn evict(&mut self, _eviction: Eviction, _now: UnixMillis) -> bool {
        false
    }

    /// A table beside this one, to absorb a snapshot: empty, or if the snapshot is partial, a copy
    /// of what is applied. It is then either installed or dropped. If it is installed, this table
    /// has not changed meanwhile, so a durable one may leave the copying to `install`.
    fn successor(&self, is_partial: bool) -> io::Result<Self>;

    /// Takes a snapshot's next chunk. [`io::ErrorKind::InvalidData`] ends only the stream.
    fn absorb(&mut self, chunk: &[u8]) -> io::Result<()>;

    /// Whether `absorb` is sure to take this chunk. Most of a large snapshot of such chunks waits in a
    /// file, and is absorbed once the old table is gone, so that memory never holds both (rule D2).
    /// It is not asked of a durable table.
    fn is_valid_chunk(_chunk: &[u8]) -> bool {
        false
    }

    /// This successor is now the partition's table, at `seqno`, and the old one is about to be
    /// dropped. A durable table makes the switch on disk, in one step, before it returns.
    fn install(&mut self, _seqno: Seqno) -> io::Result<()> {
        Ok(())
    }

    /// The seqno that a durable table had reached when it was opened: the last that it kept of
    /// those given to `apply`, `install` and `sync`.
    fn opened_at(&self) -> Seqno {
        0
    }

    /// Puts a durable table on disk, as standing at `seqno`.
    fn sync(&mut self, _seqno: Seqno) -> io::Result<()> {
        Ok(())
    }

    /// A hint that this work comes next, so that its cache misses can overlap.
    fn prefetch<'a>(_work: impl Iterator<Item = (&'a Self, Upcoming<'a>)>) {}

    /// Builds a change that deletes some of what is overdue and not staged (rule W7). One over 16 MiB
    /// is dropped.
    fn expire<'w>(&mut self, _now: UnixMillis, _workspace: &'w mut Self::Workspace) -> Expired<'w> {
        Expired::default()
    }

    /// No copy needs a partial snapshot from before `seqno`, so older tombstones may go. If a copy
    /// `is_awaited`, newer ones are worth more memory than usual (rule S10).
    fn forget_before(&mut self, _seqno: Seqno, _is_awaited: bool) {}

    /// Called about once a second on every copy, to free what it has kept for long enough. It must be
    /// quick, and must change no data. Returns whether its [memory](Self::memory_bytes) may have shrunk.
    fn age(&mut self) -> bool {
        false
    }

    /// A change that makes every copy freeze itself for [`take_digest`](Self::take_digest), if the
    /// application supports `verify`.
    fn digest_mark(_token: u64) -> Option<Vec<u8>> {
        None
    }

    /// The state as of the last mark that was applied, once.
    fn take_digest(&mut self) -> Option<Digest> {
        None
    }

    /// What counts against the memory limit. It is asked after every change, so it must be quick.
    fn memory_bytes(&self) -> u64 {
        0
    }

    /// About what it would take if none of it were evicted. That counts against the data limit.
    fn data_bytes(&self) -> u64 {
        self.memory_bytes()
    }

    /// About what checkpoints have yet to write of it, if it [reads runs](Self::READS_RUNS). Writes
    /// wait while that would take too much of the disk. It must be as quick.
    fn unwritten_bytes(&self) -> u64 {
        0
    }

    /// What [`forget_before`](Self::forget_before) could free, beside `memory_bytes`. It must be as quick.
    fn tombstone_bytes(&self) -> u64 {
        0
    }

    /// What the staged changes take, if that can be far more than their length. It must be as quick,
    /// and 0 when none is staged: requests wait while it is large.
    fn staged_bytes(&self) -> u64 {
        0
    }

    /// The memory that applying a change can take, if that is far more than its length, and otherwise
    /// 0. A replica that is behind then takes only a few at a time. It runs on the link thread, before
    /// [`is_valid_change`](Self::is_valid_change).
    fn expanded_bytes(_change: &[u8]) -> u64 {
        0
    }

    /// About what this change would add to [its staged bytes](Self::staged_bytes). It waits until the node has the room.
    fn bytes_to_stage(_change: &[u8]) -> u64 {
        0
    }

    /// Frees what a large request has left in the workspace of a thread that is about to sleep.
    fn shrink(_workspace: &mut Self::Workspace) {}

    /// Moves a little of the table to new allocations, so that the allocator can reuse the pages
    /// that a few survivors keep. Returns whether some of it is left (rule D2).
    fn compact(&mut self) -> bool {
        false
    }

    /// For monitoring and for the pace of expiry, and as quick.
    fn key_count(&self) -> u64 {
        0
    }

    /// How many of those a node's own clients can reach, if the table keeps others apart.
    fn reachable_key_count(&self) -> u64 {
        self.key_count()
    }
}

/// Keeps the writes that follow a gap in the log. It leaves its table as that is.
pub trait Salvager: Send {
    /// Takes them in order. Chunks that no end follows do not count.
    fn take(&mut self, next: braidstream_replication::Salvaged);

    /// The changes that make those writes after the table's pending ones, and after a record at `seqno`.
    /// They are committed all at once, or never.
    fn finish(self: Box<Self>, seqno: Seqno) -> Vec<Vec<u8>>;
}

/// A table, frozen at one seqno, that is read out while changes go on. Every [`Snapshot`] is one.
pub trait TableSnapshot: Send + 'static {
    /// The seqno after which it holds every change: the one asked for, or 0 if it holds everything.
    fn since(&self) -> Seqno;

    /// See [`Snapshot::whole_bytes`].
    fn whole_bytes(&self) -> Option<u64> {
        None
    }

    /// See [`Snapshot::reads_disk`].
    fn reads_disk(&self) -> bool {
        false
    }

    /// Appends the next chunk, and returns whether more follow. It may fail only if its table is
    /// durable, or it reads the disk. The latter costs only the snapshot.
    fn read_chunk(&mut self, out: &mut Vec<u8>) -> io::Result<bool>;
}

impl<S: Snapshot> TableSnapshot for S {
    fn since(&self) -> Seqno {
        Snapshot::since(self)
    }

    fn whole_bytes(&self) -> Option<u64> {
        Snapshot::whole_bytes(self)
    }

    fn read_chunk(&mut self, out: &mut Vec<u8>) -> io::Result<bool> {
        let has_more = self.next_chunk(out);
        if self.has_failed() { Err(io::ErrorKind::UnexpectedEof.into()) } else { Ok(has_more) }
    }

    fn reads_disk(&self) -> bool {
        Snapshot::reads_disk(self)
    }
}

/// A request at the moment of its evaluation.
#[derive(Clone, Copy)]
pub struct Call<'a> {
    pub request: Request,
    pub body: &'a [u8],
    /// A time that has surely passed. Start and end holds by `time`.
    pub now: UnixMillis,
    pub time: &'a Moment,
    /// It must see only what is applied, and make no change.
    pub is_stale_read: bool,
    /// It should be refused if it would take memory.
    pub is_memory_full: bool,
    /// What [`Self::decline`] was told. It starts empty.
    pub declined: &'a Cell<Option<Decline>>,
}

impl Call<'_> {
    /// Has the node drop the reply, and do this in its place.
    pub fn decline(&self, how: Decline) {
        self.declined.set(Some(how));
    }
}

/// Why an evaluation has no reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Decline {
    /// Its change is dropped, and the requests behind it share the refusal (rule W9).
    Refused(Refusal),
    /// Its change is only upkeep that must come first. It is evaluated again behind that, for as
    /// long as a request may wait.
    NotYet,
}

#[derive(Clone, Copy)]
pub enum Upcoming<'a> {
    Request(&'a [u8]),
    Change(&'a [u8]),
}

/// Which keys to evict. Each level includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Eviction {
    /// The unused keys that have no deadline. One with a deadline will soon be wanted again.
    WithoutDeadlines,
    /// Those that have not been used lately.
    Unused,
    /// Also what a table keeps to spare reads of the keys that it has evicted, the oldest first.
    Hints,
    All,
}

#[derive(Clone, Copy, Default)]
pub struct Expired<'a> {
    pub change: &'a [u8],
    pub keys: u64,
    /// Another call should follow soon.
    pub more: bool,
}

/// A copy's contents at a mark.
pub struct Digest {
    pub token: u64,
    pub seqno: Seqno,
    /// May take long, and runs on a thread of its own. It gives none if the disk cannot be read.
    pub compute: Box<dyn FnOnce() -> Option<u64> + Send>,
}
