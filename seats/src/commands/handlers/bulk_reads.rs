//! The commands through which `export` reads. They name keys as those are stored, in any database.

use super::collections::COPY_WORK;
use super::expiry::Unit;
use super::keys::type_name;
use super::scan_options::write_page;
use crate::bulk::is_own_key;
use crate::commands::call::{Call, Outcome, integer};
use crate::resp::{Args, ArgsBuf, write};
use crate::table::{Kind, Value};

const PAGE_BYTES: usize = 1 << 20;

/// `BULKSCAN key cursor` is one step of a scan of that key's partition.
pub fn scan(call: &mut Call, args: Args) -> Outcome {
    let mut visited = ArgsBuf::default();
    let next = call.txn.scan(integer(&args[1])? as u64, |key, _| visited.push(key));
    write_page(call.out, next, &Vec::from_iter(visited.args().iter().filter(|it| !is_own_key(it))));
    Ok(())
}

/// `BULKGET key place` gives nil, or the key's type, its Unix expiry, the next place, and a page of
/// elements. Each is a name, a value and a Unix expiry. A place is empty at the start and at the end.
///
/// A reply has no room for a long name twice. So the caller puts the page's last name into the next
/// place, before its last byte.
pub fn get(call: &mut Call, args: Args) -> Outcome {
    let (mut words, mut deadlines, mut next) = (ArgsBuf::default(), Vec::new(), Vec::new());
    let Some(entry) = call.txn.get(&args[0]) else { return call.split().1.bulk_or_null(None) };
    let (kind, expires_at) = (type_name(entry.value), entry.expires_at);
    let mut take = |name, value, deadline| {
        [name, value].into_iter().for_each(|word| words.push(word));
        deadlines.push(deadline);
        words.byte_len() + deadlines.len() * COPY_WORK < PAGE_BYTES
    };
    match entry.value {
        Value::String(bytes) => _ = take(&[][..], bytes, None),
        Value::Hash(fields) => fields.iter().for_each(|(name, value)| _ = take(name, value, None)),
        Value::Collection(rows) => {
            for (subkey, value) in rows.starting_at(&args[1]) {
                let Some(name) = rows.head.kind.name_in(subkey) else { break };
                let deadline = (rows.head.kind == Kind::Hash).then(|| rows.deadline(name));
                if !take(name, value, deadline.flatten()) {
                    next = [&subkey[..subkey.len() - name.len()], &[0]].concat();
                    break;
                }
            }
        }
    }
    call.limits.charge(words.byte_len() + deadlines.len() * COPY_WORK)?;
    let (txn, mut reply) = call.split();
    let unix = |time| Unit::UNIX_MILLIS.tell(Some(time), txn.time());
    reply.array(4)?;
    reply.bulk(kind.as_bytes())?;
    write::integer(reply.out, unix(expires_at));
    reply.bulk(&next)?;
    reply.array(3 * deadlines.len())?;
    for (at, deadline) in deadlines.into_iter().enumerate() {
        reply.bulk(&words.args()[2 * at])?;
        reply.bulk(&words.args()[2 * at + 1])?;
        write::integer(reply.out, unix(deadline));
    }
    Ok(())
}
