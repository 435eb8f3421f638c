//! Commands for keys of any type.

use crate::acl::Permissions;
use crate::commands::encode::ANY_PLACE;
use crate::commands::program::{Extent, FlushExtent};
use crate::resp::{Args, ArgsBuf, write};
use crate::table::{Kind, Txn, Value};
use crate::{Database, Event};

use super::scan_options::{ScanOptions, write_page};
use crate::commands::call::{Call, Failure, Outcome};

pub(super) const NO_SUCH_KEY: Failure = Failure::text("ERR no such key");

pub fn del(call: &mut Call, args: Args) -> Outcome {
    let written = call.txn.written_keys().len();
    let deleted = args.iter().filter(|key| delete(call.txn, key)).count();
    if let Some(budget) = &call.limits.script_budget {
        // Those that it had written itself earn it nothing.
        budget.note_deleted_keys(call.txn.written_keys().len() - written);
    }
    call.reply_count(deleted)
}

/// Returns whether the key existed.
pub(super) fn delete(txn: &mut Txn, key: &[u8]) -> bool {
    let existed = txn.delete(key);
    if existed {
        txn.notify(Event::Del, key);
    }
    existed
}

pub fn exists(call: &mut Call, args: Args) -> Outcome {
    let found = args.iter().filter(|key| call.txn.get(key).is_some()).count();
    call.reply_count(found)
}

/// `TYPE`
pub fn kind(call: &mut Call, args: Args) -> Outcome {
    write::simple(call.out, call.txn.get(&args[0]).map_or("none", |entry| type_name(entry.value)));
    Ok(())
}

pub(super) fn type_name(value: Value) -> &'static str {
    value.kind().map_or("string", Kind::name)
}

/// One step of a flush. As on Valkey, it causes no keyspace events.
pub(crate) fn flush(call: &mut Call, extent: FlushExtent, cursor: u64) -> Outcome {
    crate::stats::count_attempted_write();
    let (mut visited, mut doubts) = (ArgsBuf::default(), 0);
    let has_one_database = matches!(extent, FlushExtent::Every(Extent::Database));
    let next = call.txn.scan_with_hidden(cursor, |key, _| {
        if !has_one_database || Database::of(key) == call.limits.database {
            visited.push(key);
        }
    });
    for key in visited.args().iter() {
        if let FlushExtent::UpTo(start) = extent
            && let Some((value, _)) = call.txn.stored(key).filter(|it| it.1 > start)
        {
            doubts += i64::from(may_be_unwritten_since(value, start));
            continue;
        }
        if !call.txn.delete(key) {
            call.txn.delete_if_unfinished(key);
        }
    }
    if let FlushExtent::Every(_) = extent {
        return call.reply_integer(next as i64);
    }
    write::array(call.out, 3);
    write::integer(call.out, next as i64);
    write::integer(call.out, call.txn.depends_on() as i64);
    call.reply_integer(doubts)
}

/// A field's expiry gives its hash a new seqno, and leaves no trace that `HDEL` or `HPERSIST` would not.
/// So such a hash stays, and the flush must say that it may have missed it.
fn may_be_unwritten_since(value: Value, start: u64) -> bool {
    matches!(value, Value::Collection(rows) if rows.head.kind.finished() == Kind::Hash
        && !rows.has_row_in_memory_after(start)
        && rows.first_row_seqno().is_some_and(|seqno| seqno <= start))
}

/// One step of `SCAN`, whose size is the table's choice. `COUNT` is only checked.
///
/// Keys that the user may not read are dropped before the pattern sees them. Otherwise the length of a
/// step, or a limit that it meets, would tell whether one matches.
pub fn scan(
    call: &mut Call,
    cursor: u64,
    permissions: Option<Permissions>,
    options: Args,
) -> Outcome {
    let options = ScanOptions::parse(options, None)?;
    let mut visited = ArgsBuf::default();
    let database = call.limits.database;
    let cursor =
        cursor.checked_sub(ANY_PLACE).map_or(cursor, |seed| call.txn.cursor_by_chance(seed));
    let next = call.txn.scan_for(Some(database), cursor, |key, entry| {
        if let Some(name) = database.own_name(key)
            && options.type_name.is_none_or(|name| name == type_name(entry.value))
            && permissions.is_none_or(|it| it.may_read(database, name))
        {
            visited.push(name);
        }
    });
    let mut keys = Vec::new();
    for key in visited.args().iter() {
        if options.matches(key, call.limits)? {
            keys.push(key);
        }
    }
    write_page(call.out, next, &keys);
    Ok(())
}
