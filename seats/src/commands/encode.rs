//! Checks requests and appends them to a buffer as programs. A refusal appends nothing.
//!
//! A program does not record its own length: the caller notes where each one ends. In every
//! function, `args` is the whole request, starting with the command's name.

use crate::Database;
use crate::resp::{Args, key_slot};
use braidstream_replication::codec::{put_bytes, put_varint};
use std::net::{IpAddr, SocketAddr};

use crate::acl::Grant;
use crate::commands::program::{Command, Extent, HEADER, NO_SLOT, Opcode};
use crate::commands::{MAX_KEY_BYTES, Refusal, Script, Sha, Spec};
use crate::pubsub::Kind;
use crate::pubsub::lister::Question;

/// Added to a random number, it is a cursor that starts a [`scan`] anywhere.
pub(crate) const ANY_PLACE: u64 = 1 << 63;

/// Where a program has to run.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Route {
    /// `None` if it names no key. It can then touch none, and any partition may run it.
    pub slot: Option<u16>,
    /// Whether it may change anything.
    pub writes: bool,
}

/// One command, in database 0.
///
/// If [`Spec::script`] is set, pass the script that word 1 names, or `None` if it is unknown,
/// which gives `NOSCRIPT`. Other commands ignore `script`.
#[inline]
pub fn command(
    spec: &Spec,
    args: Args<'_>,
    script: Option<&Script>,
    out: &mut Vec<u8>,
) -> Result<Route, Refusal> {
    command_in(Database::ZERO, spec, args, script, out)
}

/// A [`command`] whose request will have this database in its tag.
#[inline]
pub fn command_in(
    database: Database,
    spec: &Spec,
    args: Args<'_>,
    script: Option<&Script>,
    out: &mut Vec<u8>,
) -> Result<Route, Refusal> {
    let keys = spec.info.keys(args)?;
    let key_count = keys.len();
    let slot = common_slot(database, Some(spec), keys)?;
    if spec.script.is_some() {
        let Some(script) = script else {
            return no_script(Route { slot, writes: spec.writes }, out);
        };
        let spec = script.function.as_ref().map_or(Ok(spec), |it| it.command(spec))?;
        put_head(out, spec, key_count);
        let caller = script.caller.as_ref().map(|(grant, address)| (&**grant, *address));
        put_script(out, slot.unwrap_or(NO_SLOT), (script.sha(), script.body()), caller);
        put_words(out, args.skip(3));
        script.function.iter().for_each(|it| put_bytes(out, it.name.as_bytes()));
        return Ok(Route { slot, writes: spec.writes });
    }
    put_head(out, spec, key_count);
    put_words(out, args.skip(1));
    Ok(Route { slot, writes: spec.writes })
}

#[inline]
pub(super) fn put_script(
    out: &mut Vec<u8>,
    slot: u16,
    (sha, body): (Sha, &[u8]),
    caller: Option<(&Grant, SocketAddr)>,
) {
    put_varint(out, slot.into());
    out.extend_from_slice(sha.as_bytes());
    put_bytes(out, body);
    put_caller(out, caller.map(|(grant, _)| grant));
    caller.iter().for_each(|&(_, address)| put_address(out, address));
}

/// Only the keys' own node answers `NOSCRIPT`, since a client loads the script where it was told.
pub(super) fn no_script(route: Route, out: &mut Vec<u8>) -> Result<Route, Refusal> {
    route.slot.ok_or(Refusal::NoScript)?;
    let mut refusal = Vec::new();
    Refusal::NoScript.write(&mut refusal);
    reply(&refusal, out);
    Ok(route)
}

/// A blocking command, for the waiter with this number.
pub(crate) fn attempt(
    (waiter, database): (u64, Database),
    spec: &Spec,
    args: Args<'_>,
    out: &mut Vec<u8>,
) -> Result<Route, Refusal> {
    let start = out.len();
    put_waiter(out, waiter);
    command_in(database, spec, args, None, out).inspect_err(|_| out.truncate(start))
}

/// The same command again, with other `words` after its name.
pub(super) fn next_attempt(waiter: u64, last: &Command, words: Args<'_>, out: &mut Vec<u8>) {
    put_waiter(out, waiter);
    put_head(out, last.spec, last.key_count);
    put_words(out, words);
}

/// Goes before a program. `put_fields` must append under 128 bytes.
pub(crate) fn header(out: &mut Vec<u8>, put_fields: impl FnOnce(&mut Vec<u8>)) {
    out.extend_from_slice(&[HEADER, 0]);
    let start = out.len();
    put_fields(out);
    out[start - 1] = (out.len() - start) as u8;
}

/// A step whose reply is already known.
pub(crate) fn reply(reply: &[u8], out: &mut Vec<u8>) {
    out.push(Opcode::Reply as u8);
    out.extend_from_slice(reply);
}

pub(crate) fn time(out: &mut Vec<u8>) {
    out.push(Opcode::Time as u8);
}

/// The partition's part of `WATCH key...`.
///
/// The reply is an opaque bulk string. Give its contents to [`crate::commands::Transaction::watch`], and
/// answer the client with `OK`.
pub fn watch(args: Args<'_>, out: &mut Vec<u8>) -> Result<Route, Refusal> {
    watch_in(Database::ZERO, args, out)
}

/// A [`watch`] whose request will have this database in its tag.
pub fn watch_in(database: Database, args: Args<'_>, out: &mut Vec<u8>) -> Result<Route, Refusal> {
    let slot = common_slot(database, None, args.skip(1).iter())?.ok_or(Refusal::Arity("watch"))?;
    out.push(Opcode::Watch as u8);
    put_words(out, args.skip(1));
    Ok(Route { slot: Some(slot), writes: false })
}

/// One step of `SCAN cursor [MATCH pattern] [COUNT n] [TYPE type]`, in one partition.
///
/// Word 1 is ignored in favour of `cursor`, the partition's own, which starts at 0. The reply is
/// an error about the options, or `SCAN`'s usual one. Its cursor is below 2^48, and 0 at the end.
pub fn scan(cursor: u64, args: Args<'_>, out: &mut Vec<u8>) {
    scan_as(None, cursor, args, out);
}

/// A [`scan`] of only the keys that a named user may read.
pub(crate) fn scan_as(caller: Option<&Grant>, cursor: u64, args: Args<'_>, out: &mut Vec<u8>) {
    out.push(Opcode::Scan as u8);
    put_varint(out, cursor);
    put_caller(out, caller);
    put_words(out, args.skip(2));
}

#[inline]
fn put_address(out: &mut Vec<u8>, address: SocketAddr) {
    match address.ip() {
        IpAddr::V4(host) => put_bytes(out, &host.octets()),
        IpAddr::V6(host) => put_bytes(out, &host.octets()),
    }
    put_varint(out, address.port().into());
}

fn put_caller(out: &mut Vec<u8>, caller: Option<&Grant>) {
    put_bytes(out, caller.map_or(&[], |caller| caller.name.as_bytes()));
    caller.iter().for_each(|caller| put_bytes(out, caller.permissions().0));
}

/// Deletes the keys that a step of a [`scan`] would visit. The reply is the next cursor, as an integer.
pub(crate) fn flush(extent: Extent, cursor: u64, out: &mut Vec<u8>) {
    out.extend_from_slice(&[Opcode::Flush as u8, extent as u8]);
    put_varint(out, cursor);
}

/// The same in every database, for the keys that have not changed since `start`. The reply is that of `BULKFLUSH`.
pub(crate) fn flush_up_to(cursor: u64, start: u64, out: &mut Vec<u8>) {
    flush(Extent::Partition, cursor, out);
    put_varint(out, start);
}

/// A question about the subscribers that a node knows. `words` follow the subcommand.
pub(crate) fn census(
    (question, kind): (Question, Kind),
    caller: Option<&Grant>,
    words: Args<'_>,
    out: &mut Vec<u8>,
) {
    out.extend_from_slice(&[Opcode::Census as u8, question as u8, (kind == Kind::Shard).into()]);
    put_caller(out, caller);
    put_words(out, words);
}

/// Counts one partition's keys. The reply is an integer.
pub fn key_count(extent: Extent, out: &mut Vec<u8>) {
    out.extend_from_slice(&[Opcode::Count as u8, extent as u8]);
}

/// Checks the keys' names, and that they share a slot. In a database other than 0, even a command
/// with no key has that database's slot, so that a connection's order is total.
#[inline]
pub(crate) fn common_slot<'a>(
    database: Database,
    spec: Option<&Spec>,
    mut keys: impl Iterator<Item = &'a [u8]>,
) -> Result<Option<u16>, Refusal> {
    let is_bulk = || spec.is_some_and(Spec::is_bulk);
    if !database.is_zero() {
        return match keys.any(|key| key.len() > MAX_KEY_BYTES - Database::PREFIX_BYTES) {
            true => Err(Refusal::NameTooLong),
            false if is_bulk() => Err(Refusal::Syntax("ERR this command needs database 0")),
            false => Ok(database.slot()),
        };
    }
    let mut common = None;
    for key in keys {
        if key.len() > MAX_KEY_BYTES {
            return Err(Refusal::KeyTooLong);
        } else if !Database::of(key).is_zero() && !is_bulk() {
            return Err(Refusal::ReservedName);
        }
        let slot = key_slot(key);
        if *common.get_or_insert(slot) != slot {
            return Err(Refusal::CrossSlot);
        }
    }
    Ok(common)
}

fn put_waiter(out: &mut Vec<u8>, waiter: u64) {
    out.push(Opcode::Attempt as u8);
    put_varint(out, waiter);
}

#[inline]
fn put_head(out: &mut Vec<u8>, spec: &Spec, key_count: usize) {
    out.push(spec.id());
    put_varint(out, key_count as u64);
    if spec.is_random {
        put_varint(out, rand::random::<u32>().into());
    }
}

#[inline]
fn put_words(out: &mut Vec<u8>, words: Args<'_>) {
    words.iter().for_each(|word| put_bytes(out, word));
}
