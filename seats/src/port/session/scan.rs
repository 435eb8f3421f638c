//! `SCAN`, of this node's partitions or at a gateway of all, and `CLUSTERSCAN`, of all of them in order.

use std::hash::{BuildHasher, RandomState};
use std::sync::LazyLock;

use crate::commands::{Extent, Route, encode};
use crate::resp::{
    Args, ArgsBuf, SLOT_COUNT, Value, key_slot, parse_integer, parse_unsigned, write,
};
use crate::table::{SCAN_POSITION_BITS, scan_cursor_at};

use super::coverage::MOVED_MEANWHILE;
use super::gather::{Purpose, UNEXPECTED, decode, has_moved};
use super::{Failure, Session};
use crate::port::dispatch::Sink;
use crate::port::topology::{partition_of, slots_of};

/// A `SCAN` cursor is a stamp, a position and a partition. It fits the 53 bits of a double, in
/// which some clients keep it.
const PARTITION_BITS: u32 = 14;
const STAMP_SHIFT: u32 = PARTITION_BITS + SCAN_POSITION_BITS;
const STAMP_BITS: u32 = f64::MANTISSA_DIGITS - STAMP_SHIFT;
/// How many partitions one step asks at once. One at a time, a sparse node takes 512 calls.
const STEP_PARTITIONS: usize = 16;
const DEFAULT_COUNT: usize = 10;

/// Tells this process's cursors from others, whose positions mean nothing here.
static PROCESS: LazyLock<u32> = LazyLock::new(|| RandomState::new().hash_one(0) as u32);

/// For each slot, a number that hashes to it.
static TAGS: LazyLock<Vec<u32>> = LazyLock::new(|| {
    let (mut tags, mut missing, mut number) = (vec![0; SLOT_COUNT], SLOT_COUNT, 0);
    while missing > 0 {
        number += 1;
        let tag = &mut tags[usize::from(key_slot(itoa::Buffer::new().format(number).as_bytes()))];
        if *tag == 0 {
            (*tag, missing) = (number, missing - 1);
        }
    }
    tags
});

/// One call of either command.
pub(super) struct Step {
    scope: Scope,
    /// A slot of each partition that was asked and, unless the scan ends there, of the next.
    slots: Vec<u16>,
    partitions: usize,
    count: usize,
    is_at_gateway: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Scope {
    /// The stamp changes whenever this node gains or loses a partition.
    Node {
        stamp: u64,
    },
    /// A cursor is the partition's own, times the number of partitions, plus the partition. So it
    /// names the node's process, and after a move only that partition starts again.
    Gateway,
    Cluster,
    Slot(u16),
}

pub(super) fn scan(session: &mut Session, args: Args, sink: &mut Sink) -> Result<(), Failure> {
    let cursor = parse_unsigned(&args[1]).ok_or("ERR invalid cursor")?;
    let view = sink.dispatch.shared.view();
    session.check_coverage(&view, &sink.dispatch.shared)?;
    let stamp = (u64::from(*PROCESS) + view.reshuffles) % (1 << STAMP_BITS);
    let partitions = view.partitions();
    let (scope, start, cursor) = if sink.dispatch.shared.is_gateway() {
        (Scope::Gateway, (cursor % partitions as u64) as u16, cursor / partitions as u64)
    } else if cursor == 0 || cursor >> STAMP_SHIFT == stamp {
        let own = scan_cursor_at(position(cursor >> PARTITION_BITS));
        (Scope::Node { stamp }, (cursor % (1 << PARTITION_BITS)) as u16, own)
    } else {
        return Err(MOVED_MEANWHILE.into());
    };
    sink.dispatch.shared.gateway.note_scan();
    let later = session
        .partitions_in(Extent::Database, &view)
        .into_iter()
        .filter(|partition| *partition >= start);
    let slots = later.map(|partition| *slots_of(partition, partitions).start());
    let slots = slots.take(STEP_PARTITIONS + 1).collect();
    let step = Step {
        scope,
        slots,
        partitions,
        count: count(args),
        is_at_gateway: scope == Scope::Gateway,
    };
    step.start(session, STEP_PARTITIONS, cursor, args, sink);
    Ok(())
}

/// Its cursor is `process-{tag}-position`, which clients route like a key. At a gateway the last part
/// is the partition's whole cursor, which names the node's process.
pub(super) fn cluster_scan(
    session: &mut Session,
    args: Args,
    sink: &mut Sink,
) -> Result<(), Failure> {
    let (only, rest) = take_slot_option(args)?;
    let partitions = sink.dispatch.shared.config.partitions;
    let scope = only.map_or(Scope::Cluster, Scope::Slot);
    let (count, is_at_gateway) = (count(rest.args()), sink.dispatch.shared.is_gateway());
    let mut step = Step { scope, slots: Vec::new(), partitions, count, is_at_gateway };
    if &args[1] == b"0" {
        sink.output.push_with(|out| write_page(out, &step.cursor(only.unwrap_or(0), 0), &[]));
        return Ok(());
    }
    let (slot, cursor) =
        parse_cluster_cursor(&args[1], is_at_gateway).ok_or("ERR Invalid cursor")?;
    if only.is_some_and(|only| only != slot) {
        return Err("ERR Cursor slot mismatch with SLOT argument".into());
    }
    step.slots.push(slot);
    let view = sink.dispatch.shared.view();
    if only.is_none() {
        let later = (partition_of(slot, partitions) + 1..partitions as u16).take(STEP_PARTITIONS);
        step.slots.extend(later.map(|partition| *slots_of(partition, partitions).start()));
    }
    let here = step.slots.iter().take_while(|slot| view.myself_if_serving(**slot).is_some());
    // If the first partition is elsewhere, its answer is the redirection.
    let most = here.count().max(1);
    step.start(session, most, cursor, rest.args(), sink);
    Ok(())
}

/// The slot that it names, and the partition's cursor from which to go on.
fn parse_cluster_cursor(cursor: &[u8], is_at_gateway: bool) -> Option<(u16, u64)> {
    let (process, rest) = str::from_utf8(cursor).ok()?.split_once("-{")?;
    let given = rest.split_once("}-")?.1.parse().ok()?;
    let own = if process.parse() == Ok(*PROCESS) { position(given) } else { 0 };
    Some((key_slot(cursor), if is_at_gateway { given } else { scan_cursor_at(own) }))
}

/// The value of `SLOT`, and the request without that option.
fn take_slot_option(args: Args) -> Result<(Option<u16>, ArgsBuf), Failure> {
    let (mut slot, mut rest, mut words) = (None, ArgsBuf::default(), args.iter());
    while let Some(name) = words.next() {
        match words.next() {
            Some(_) if name.eq_ignore_ascii_case(b"slot") && slot.is_some() => {
                return Err("ERR SLOT option can only be specified once".into());
            }
            Some(value) if name.eq_ignore_ascii_case(b"slot") => {
                let value = number(value).filter(|slot| *slot < SLOT_COUNT as u64);
                slot = Some(value.ok_or("ERR Invalid or out of range slot")? as u16);
            }
            value => [name].into_iter().chain(value).for_each(|word| rest.push(word)),
        }
    }
    Ok((slot, rest))
}

impl Step {
    /// Asks up to `most` partitions.
    fn start(
        mut self,
        session: &mut Session,
        most: usize,
        cursor: u64,
        args: Args,
        sink: &mut Sink,
    ) {
        // A partition that did not fit one reply is likely to fill the next one too.
        let fitting = if position(cursor) == 0 { STEP_PARTITIONS } else { 1 };
        let asked = self.slots.len().min(most).min(fitting);
        self.slots.truncate(asked + 1);
        let caller = session.grant();
        for slot in &self.slots[..asked] {
            encode::scan_as(caller.as_deref(), cursor, args, &mut sink.dispatch.program);
            session.submit(Route { slot: Some(*slot), writes: false }, sink);
        }
        session.await_parts(Purpose::Scan(self), asked, sink);
    }

    pub fn finish(&self, parts: &[Vec<u8>], out: &mut Vec<u8>) -> Result<(), Failure> {
        let (mut keys, mut next) = (Vec::new(), None);
        for (index, part) in parts.iter().enumerate() {
            match self.scope {
                Scope::Node { .. } if has_moved(part) => return Err(MOVED_MEANWHILE.into()),
                // The client takes the cursor to that partition's node.
                Scope::Cluster if index > 0 && has_moved(part) => break,
                _ => {}
            }
            let cursor = read_page(part, &mut keys)?;
            next = self.slots.get(index + usize::from(cursor == 0)).map(|slot| (*slot, cursor));
            if cursor != 0 || keys.len() >= self.count {
                break;
            }
        }
        if let Scope::Slot(slot) = self.scope {
            keys.retain(|key| key_slot(key) == slot);
        }
        let cursor = next.map_or("0".into(), |(slot, own)| self.cursor(slot, own));
        write_page(out, &cursor, &keys);
        Ok(())
    }

    /// For the client, from the partition's own.
    fn cursor(&self, slot: u16, own: u64) -> String {
        let (partition, position) = (u64::from(partition_of(slot, self.partitions)), position(own));
        match self.scope {
            Scope::Node { stamp } => {
                (stamp << STAMP_SHIFT | position << PARTITION_BITS | partition).to_string()
            }
            Scope::Gateway => (own * self.partitions as u64 + partition).to_string(),
            _ if self.is_at_gateway => format!("0-{{{}}}-{own}", TAGS[usize::from(slot)]),
            _ => format!("{}-{{{}}}-{position}", *PROCESS, TAGS[usize::from(slot)]),
        }
    }
}

fn number(word: &[u8]) -> Option<u64> {
    str::from_utf8(word).ok()?.parse().ok()
}

fn position(cursor: u64) -> u64 {
    cursor % (1 << SCAN_POSITION_BITS)
}

/// The partitions check the options. This only finds the hint among valid ones.
fn count(args: Args) -> usize {
    let mut options = args.skip(2).iter().step_by(2).zip(args.skip(3).iter().step_by(2));
    let count = options.find(|(name, _)| name.eq_ignore_ascii_case(b"count"));
    let count = count.and_then(|(_, value)| usize::try_from(parse_integer(value)?).ok());
    count.unwrap_or(DEFAULT_COUNT)
}

/// Adds one partition's keys to `keys`, and returns its cursor, which is 0 at its end.
pub(super) fn read_page<'a>(part: &'a [u8], keys: &mut Vec<&'a [u8]>) -> Result<u64, Failure> {
    let reply = decode(part)?;
    let Some([Value::Bulk(cursor), Value::Array(found)]) = reply.as_array() else {
        return Err(UNEXPECTED.into());
    };
    for key in found {
        let Value::Bulk(key) = key else { return Err(UNEXPECTED.into()) };
        keys.push(key);
    }
    Ok(number(cursor).ok_or(UNEXPECTED)?)
}

fn write_page(out: &mut Vec<u8>, cursor: &str, keys: &[&[u8]]) {
    write::array(out, 2);
    write::bulk(out, cursor);
    write::request(out, keys);
}
