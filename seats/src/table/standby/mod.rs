//! A partition's part in a pair of sites (rules B1 to B3). `braidstream-standby` is its client.
//!
//! The map counts the cluster's *turns*, of which the even ones sell. An active logs each new turn
//! before anything else, so its log shows exactly where its sales began and ended. It goes by the
//! later of the two, since a node's map can lag, and a log can go back.

mod entries;
mod parcel;

use braidstream_node::{Call, Refusal};
use braidstream_replication::codec::{Reader, put_bytes};
use braidstream_replication::{Branch, HistoryId, Malformed, Seqno};
use serde::{Deserialize, Serialize};

pub use self::entries::{Conversion, Entries};
pub(super) use self::entries::{apply_effect, apply_part};
pub use self::parcel::KEY as PARCEL_KEY;
use crate::commands::{split_header, suits_a_standby};
use crate::resp::write;
use crate::table::{Note, Scratch, Table, Txn, UnixMillis};

/// Starts a [`Request`] where a program would. No program does.
pub(crate) const REQUEST: u8 = u8::MAX - 1;
/// The most entries that a step applies when nobody has asked for it. Each may read a large value.
const ENTRIES_OF_OWN_STEP: u32 = 8;

const PARCEL_IS_LOST: &str = "ERR `mend` has given up part of a snapshot that this partition was applying; \
    promote the other site and follow it, or restore a backup";

/// How far a standby has got in its source's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Place {
    pub seqno: Seqno,
    pub branch: Branch,
}

impl Place {
    /// It is in no log, and ahead of none.
    pub const NOWHERE: Self =
        Self { seqno: 0, branch: Branch { id: HistoryId { epoch: 0, tag: 0 }, first: 0 } };
}

/// A note replaces it whole. A copy that has lost it takes the map's turn, and is copied again.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    pub turn: u64,
    /// The last change before that turn.
    pub since: Seqno,
    /// In a turn that sells, it is where the turn before it ended.
    pub place: Option<Place>,
    parcel: Option<parcel::Parcel>,
}

/// The first word of `BULKFOLLOW` after its slot. The others are the entries of a [`Put`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Request {
    /// Gives a cluster time that has come, as an integer.
    TimePassed,
    /// Gives one that had not passed when the request came.
    TimeAhead,
    /// Logs a new turn, or applies so many entries of a parcel. Gives an [`Answer`].
    Step {
        entries: u32,
    },
    Put(Put),
    /// The same, even at a full node. Only the follower can know that its writes lead to less data.
    PutBeyondLimit(Put),
}

/// Takes the partition from one place to another, in one step as far as anybody can see. It may be
/// sent any number of times, at any later time.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Put {
    pub turn: u64,
    pub from: Option<Place>,
    pub to: Place,
    /// Random, and the same for all its parts.
    pub id: u64,
    pub part: u32,
    pub is_last: bool,
    /// The most that one change may apply.
    pub entries: u32,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Answer {
    pub record: Record,
    /// The last change before this request.
    pub newest: Seqno,
    /// Only a step in a turn that does not sell finds that out.
    pub is_empty: bool,
    pub verdict: Verdict,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    Done,
    /// Take steps until the partition [is ready](Record::is_ready), and then send it again.
    Early,
    /// The turn is over, or another follower has got in the way.
    Conflict,
}

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("it is plain data")
}

pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, Malformed> {
    postcard::from_bytes(bytes).map_err(|_| Malformed)
}

/// Makes a program of the words of `BULKFOLLOW`.
pub(crate) fn put_program<'a>(mut words: impl Iterator<Item = &'a [u8]>, out: &mut Vec<u8>) {
    out.push(REQUEST);
    put_bytes(out, words.next().unwrap_or_default());
    words.for_each(|word| out.extend_from_slice(word));
}

impl Record {
    pub(super) fn of_turn(turn: u64) -> Self {
        Self { turn, ..Self::default() }
    }

    /// Whether it has logged this turn, and applied all that it was given.
    pub fn is_ready(&self, turn: u64) -> bool {
        self.turn >= turn && !self.is_torn()
    }

    /// Whether its keys are all that its site, or a standby's source, had at some moment. Only a place
    /// shows that of a standby, which has none before its first copy, or once it has lost its state.
    pub fn is_whole(&self, is_standby: bool) -> bool {
        !self.is_torn() && (self.place.is_some() || !is_standby)
    }

    /// Whether some follower has sent a part of a parcel, and not yet the last.
    pub fn awaits_parts(&self) -> bool {
        self.parcel.is_some_and(|it| !it.is_sealed)
    }

    /// Whether its keys are between two places.
    pub(super) fn is_torn(&self) -> bool {
        self.parcel.is_some_and(|it| it.is_sealed)
    }
}

/// What becomes of a client's request.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Gate {
    Open,
    /// Its change must [begin the turn](Table::begin_turn).
    Opening,
    Closed,
    Torn,
}

impl Table {
    /// As the staged changes leave it.
    #[inline]
    fn site_record(&self) -> &Record {
        self.pending.site.as_deref().unwrap_or(&self.metadata.site)
    }

    pub(super) fn turn(&self) -> u64 {
        self.cluster_version.turn().max(self.site_record().turn)
    }

    #[inline]
    pub(crate) fn gate(&self, is_stale_read: bool) -> Gate {
        let record = if is_stale_read { &self.metadata.site } else { self.site_record() };
        match self.cluster_version.turn().max(record.turn) {
            turn if turn % 2 == 1 => Gate::Closed,
            turn if turn == record.turn => Gate::Open,
            _ if record.is_torn() => Gate::Torn,
            _ if is_stale_read => Gate::Open,
            _ => Gate::Opening,
        }
    }

    /// A request that passes a closed gate runs as a stale read.
    #[cold]
    pub(crate) fn turns_away(&self, gate: Gate, call: &Call) -> Option<Refusal> {
        match gate {
            Gate::Open | Gate::Opening => None,
            Gate::Torn => Some(Refusal::Torn),
            Gate::Closed if split_header(call.body).0.is_some() => Some(Refusal::Standby),
            Gate::Closed if call.request.is_keyless && suits_a_standby(call.body) => None,
            Gate::Closed if call.request.allows_stale || suits_a_standby(call.body) => {
                let is_whole = self.metadata.site.is_whole(self.cluster_version.is_standby());
                (!is_whole).then_some(Refusal::Torn)
            }
            Gate::Closed => Some(Refusal::Standby),
        }
    }

    /// Logs the map's turn, which must be later than the record's.
    pub(crate) fn begin_turn(&self, txn: &mut Txn) -> Record {
        let (old, turn) = (self.site_record(), self.cluster_version.turn());
        let place = old.place.filter(|_| turn == old.turn + 1 && old.turn % 2 == 1);
        self.log_turn(Record { turn, since: txn.base.newest(), place, parcel: None }, txn)
    }

    /// Logs what is left of a record after damage to the log (rule D8). Its keys lack some of what its
    /// place says, so a standby is copied again, though it can be promoted meanwhile.
    pub(super) fn log_salvaged(&self, record: Record, since: Seqno, txn: &mut Txn) {
        let place = record.place.filter(|_| record.turn % 2 == 1 && !record.is_torn());
        let (turn, place) = (record.turn, place.map(|_| Place::NOWHERE));
        self.log_turn(Record { turn, since, place, parcel: None }, txn);
    }

    fn log_turn(&self, record: Record, txn: &mut Txn) -> Record {
        self.site_record().parcel.inspect(|_| parcel::discard(txn));
        log(record, txn)
    }

    /// A standby that loses keys is copied again. A site that sells must finish its parcel instead.
    pub(crate) fn state_for_mending(&self, may_lose_keys: bool) -> Option<Vec<u8>> {
        let is_selling = self.turn().is_multiple_of(2);
        let holds = !may_lose_keys || (is_selling && self.metadata.site.is_torn());
        holds.then(|| self.metadata.encode_site())
    }

    /// After the state was lost. A parcel with no record may be half applied. It waits for the disk.
    pub(super) fn note_stray_parcel(&mut self) {
        let keys = self.items.residency.cold().map(|disk| disk.live_keys_from(PARCEL_KEY).0);
        if keys.is_some_and(|keys| keys.iter().any(|key| **key == *PARCEL_KEY)) {
            self.metadata.site.parcel.get_or_insert_with(parcel::Parcel::lost);
        }
        self.items.residency.release_blocks();
    }

    /// What the partition owes by itself, if anything.
    fn step(&self, entries: u32, txn: &mut Txn) -> Result<Option<Record>, Malformed> {
        let record = *self.site_record();
        if !record.is_torn() {
            return Ok((record.turn < self.cluster_version.turn()).then(|| self.begin_turn(txn)));
        }
        let next = match parcel::unpack(record, entries, txn)? {
            Some(next) => next,
            None if self.turn().is_multiple_of(2) => return Ok(None),
            // With no place, it is copied again.
            None => {
                parcel::discard(txn);
                Record { place: None, parcel: None, ..record }
            }
        };
        Ok(Some(log(next, txn)))
    }

    /// Takes the place of the search for overdue keys, unless the gate is open.
    pub(crate) fn own_step<'a>(&self, now: UnixMillis, scratch: &'a mut Scratch) -> &'a [u8] {
        let mut txn = self.begin(now, scratch);
        let stepped = self.step(ENTRIES_OF_OWN_STEP, &mut txn);
        txn.finish().ok().filter(|_| stepped.is_ok()).unwrap_or_default()
    }

    /// Evaluates a [`Request`], whose first byte is [`REQUEST`].
    pub(crate) fn answer_follower<'a>(
        &self,
        call: Call,
        scratch: &'a mut Scratch,
        reply: &mut Vec<u8>,
    ) -> &'a [u8] {
        let (mut txn, start) = (self.begin(call.time.clone(), scratch), reply.len());
        let outcome = self.answer(&call.body[1..], call.is_memory_full, &mut txn, reply);
        call.time.merge(txn.time());
        match (outcome, txn.finish()) {
            (Ok(()), Ok(change)) => change,
            _ => {
                reply.truncate(start);
                write::error(reply, "ERR this is no request of this version's `standby` command");
                &[]
            }
        }
    }

    fn answer(
        &self,
        body: &[u8],
        is_memory_full: bool,
        txn: &mut Txn,
        reply: &mut Vec<u8>,
    ) -> Result<(), Malformed> {
        let mut reader = Reader(body);
        let (request, entries, old) = (decode(reader.bytes()?)?, reader.0, *self.site_record());
        let (record, verdict) = match request {
            Request::TimePassed | Request::TimeAhead => {
                // This makes either wait for clocks that agree. One that is behind would hold `passed` back.
                let ahead = txn.time().start();
                let time =
                    if let Request::TimeAhead = request { ahead } else { txn.time().passed() };
                write::integer(reply, time as i64);
                return Ok(());
            }
            Request::Step { entries } => match self.step(entries, txn)? {
                None if old.is_torn() => {
                    write::error(reply, PARCEL_IS_LOST);
                    return Ok(());
                }
                record => (record.unwrap_or(old), Verdict::Done),
            },
            Request::Put(put) | Request::PutBeyondLimit(put)
                if !old.is_ready(put.turn.max(self.cluster_version.turn())) =>
            {
                (old, Verdict::Early)
            }
            Request::Put(put) | Request::PutBeyondLimit(put)
                if put.turn != old.turn || old.turn.is_multiple_of(2) =>
            {
                (old, Verdict::Conflict)
            }
            Request::Put(_) if is_memory_full && !entries.is_empty() => {
                write::error(reply, "OOM the standby is full; give it more memory, disk or nodes");
                return Ok(());
            }
            Request::Put(put) | Request::PutBeyondLimit(put) => {
                let (record, verdict) = parcel::take(old, put, entries, txn)?;
                (if record == old { old } else { log(record, txn) }, verdict)
            }
        };
        let is_empty =
            matches!(request, Request::Step { .. }) && record.turn % 2 == 1 && txn.key_count() == 0;
        write::bulk(
            reply,
            encode(&Answer { record, newest: txn.base.newest(), is_empty, verdict }),
        );
        Ok(())
    }
}

fn log(record: Record, txn: &mut Txn) -> Record {
    txn.add_note(Note::Site(&encode(&record)));
    record
}
