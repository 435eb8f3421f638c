//! What is too large for one change is first stored whole, as a *parcel* in a hidden key, and then
//! applied from there. So a partition can always reach a state that its source had, with no follower.

use braidstream_replication::{Malformed, Seqno};
use serde::{Deserialize, Serialize};

use super::entries::{Entry, bury};
use super::{Place, Put, Record, Verdict};
use crate::resp::ArgsBuf;
use crate::table::{Kind, Scratch, Txn, Value};

/// It is reserved, like the keys of `restore`. Observers get no notes, and know a parcel by this.
pub const KEY: &[u8] = b"braidstream:fence:standby";
/// A part may be longer than a row.
const ROW_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parcel {
    id: u64,
    to: Place,
    /// The partition has the entries up to here already.
    known: Option<Seqno>,
    parts: u32,
    /// It has all its parts, and is being applied.
    pub is_sealed: bool,
    /// The part and the offset of the next entry to apply.
    next: (u32, u32),
    /// Of the scan that empties the partition.
    cursor: u64,
}

impl Parcel {
    /// Stands for one of which nothing is known. No other is sealed with no parts.
    pub fn lost() -> Self {
        let (id, known, parts, next, cursor) = Default::default();
        Self { id, to: Place::NOWHERE, known, parts, is_sealed: true, next, cursor }
    }
}

pub fn discard(txn: &mut Txn) {
    bury(txn, KEY);
}

/// The record must not be torn.
pub fn take(
    record: Record,
    put: Put,
    entries: &[u8],
    txn: &mut Txn,
) -> Result<(Record, Verdict), Malformed> {
    // Two logs that have a branch in common are equal up to where the shorter one leaves it.
    let on_the_way = record.place.filter(|place| place.branch == put.to.branch);
    let known = match on_the_way {
        _ if record.place == put.from => None,
        Some(place) if place.seqno >= put.to.seqno => return Ok((record, Verdict::Done)),
        Some(place) if put.from.is_none_or(|from| from.seqno <= place.seqno) => Some(place.seqno),
        _ => return Ok((record, Verdict::Conflict)),
    };
    let mut parcel = match record.parcel.filter(|it| it.id == put.id) {
        Some(parcel) if put.part < parcel.parts => return Ok((record, Verdict::Done)),
        Some(parcel) if put.part == parcel.parts => parcel,
        None if put.part == 0 => {
            record.parcel.inspect(|_| discard(txn));
            if put.is_last && apply_at_once(entries, known, put.entries, txn)? {
                return Ok((Record { place: Some(put.to), parcel: None, ..record }, Verdict::Done));
            }
            txn.scratch.clear();
            discard(txn);
            let (parts, is_sealed, next, cursor) = Default::default();
            Parcel { id: put.id, to: put.to, known, parts, is_sealed, next, cursor }
        }
        _ => return Ok((record, Verdict::Conflict)),
    };
    store(put.part, entries, txn)?;
    (parcel.parts, parcel.is_sealed) = (parcel.parts + 1, put.is_last);
    let verdict = if put.is_last { Verdict::Early } else { Verdict::Done };
    Ok((Record { parcel: Some(parcel), ..record }, verdict))
}

/// Returns whether it could.
fn apply_at_once(
    mut entries: &[u8],
    known: Option<Seqno>,
    limit: u32,
    txn: &mut Txn,
) -> Result<bool, Malformed> {
    for _ in 0..limit {
        if entries.is_empty() {
            break;
        }
        match Entry::read(&mut entries)? {
            (seqno, _) if Some(seqno) <= known => {}
            (_, Entry::Clear) if txn.key_count() > 0 => return Ok(false),
            (_, entry) => entry.apply(txn),
        }
    }
    Ok(entries.is_empty())
}

fn subkey(part: u32, row: usize) -> [u8; 6] {
    let [a, b, c, d] = part.to_be_bytes();
    [0, a, b, c, d, row as u8]
}

fn store(part: u32, entries: &[u8], txn: &mut Txn) -> Result<(), Malformed> {
    // A parcel that could not be applied would close its partition for good.
    let mut unchecked = entries;
    while !unchecked.is_empty() {
        Entry::read(&mut unchecked)?;
    }
    let key = txn.key(KEY);
    let before = txn.base.value(key);
    txn.scratch.edit(key, None, |draft| {
        draft.edit_rows(before, Kind::UnfinishedHash, |rows| {
            for (row, bytes) in entries.chunks(ROW_BYTES).enumerate() {
                rows.put_over(&subkey(part, row), Some(bytes), Some(None));
                rows.head.len += 1;
            }
        });
    });
    Ok(())
}

fn load(part: u32, txn: &Txn) -> Option<Vec<u8>> {
    let Some(Value::Collection(rows)) = txn.base.value(txn.key(KEY)) else { return None };
    Some(
        Vec::from_iter((0..=u8::MAX).map_while(|row| rows.get(&subkey(part, row.into())))).concat(),
    )
}

/// Applies up to `limit` entries of a sealed parcel. Gives `None` if `mend` has given that up.
pub fn unpack(record: Record, limit: u32, txn: &mut Txn) -> Result<Option<Record>, Malformed> {
    let mut parcel = record.parcel.expect("it is sealed");
    let (part, offset) = parcel.next;
    let bytes = load(part, txn);
    if txn.lacks_blocks() {
        return Ok(Some(record));
    }
    let Some(bytes) = bytes.filter(|_| parcel.parts > 0) else { return Ok(None) };
    let mut rest = bytes.get(offset as usize..).ok_or(Malformed)?;
    for _ in 0..limit {
        let mut after = rest;
        match (!rest.is_empty()).then(|| Entry::read(&mut after)).transpose()? {
            None => break,
            Some((seqno, _)) if Some(seqno) <= parcel.known => {}
            Some((_, Entry::Clear)) if txn.has_effects() => break,
            Some((_, Entry::Clear)) => {
                parcel.cursor = delete_some(parcel.cursor, limit, txn);
                rest = if parcel.cursor == 0 { after } else { rest };
                break;
            }
            Some((_, entry)) => entry.apply(txn),
        }
        rest = after;
    }
    parcel.next = match rest.len() {
        0 => (part + 1, 0),
        left => (part, (bytes.len() - left) as u32),
    };
    if parcel.next.0 < parcel.parts {
        return Ok(Some(Record { parcel: Some(parcel), ..record }));
    }
    discard(txn);
    Ok(Some(Record { place: Some(parcel.to), parcel: None, ..record }))
}

/// One step of emptying the partition. Returns the next cursor.
fn delete_some(mut cursor: u64, limit: u32, txn: &mut Txn) -> u64 {
    // At time 0 no key is overdue, so the scan hides none.
    let mut scratch = Scratch::default();
    let mut scan = txn.base.table.begin(0, &mut scratch);
    // A request is repeated for each block that it lacks, and a scan of runs can repeat only its last step.
    let has_runs = txn.base.table.items.residency.cold().is_some();
    for _ in 0..if has_runs { 1 } else { limit.div_ceil(256) } {
        let mut keys = ArgsBuf::default();
        cursor = scan.scan_with_hidden(cursor, |key, _| keys.push(key));
        keys.args().iter().filter(|&key| key != KEY).for_each(|key| bury(txn, key));
        if cursor == 0 || txn.lacks_blocks() || txn.change_bytes() > ROW_BYTES {
            break;
        }
    }
    cursor
}
