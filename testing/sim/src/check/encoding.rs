//! How the [model](braidstream_check::model)'s commands and states look to the real store.

use anyhow::{Result, ensure};
use braidstream_check::logged::{Command, Item, Lifetime, State, Value};
use braidstream_check::model;
use braidstream_log::FakeDisk;
use braidstream_seats::resp::parse_reply;
use braidstream_seats::table::{Effect, Entry, Scratch, Table, Value as Stored, decode_change};

use super::collections::{self, COLLECTION_KEYS};

/// Every partition has these keys: three seats and a counter.
pub const KEYS: [&str; model::KEYS] = ["{k}a", "{k}b", "{k}c", "{k}n"];
/// A key counts as its value, its name and about 50 bytes.
const BYTES_PER_KEY: u64 = 64;

pub fn words(command: &Command) -> Vec<Vec<u8>> {
    let Some(key) = KEYS.get(command.key()).map(|key| key.as_bytes()) else {
        return collections::words(command);
    };
    let own = |words: &[&[u8]]| -> Vec<_> { words.iter().map(|word| word.to_vec()).collect() };
    let if_free = |lifetime: &Lifetime| match lifetime {
        Lifetime::For(millis) => own(&[b"NX", b"PX", millis.to_string().as_bytes()]),
        Lifetime::Until(time) => own(&[b"NX", b"PXAT", time.to_string().as_bytes()]),
    };
    match command {
        Command::Get(_) => own(&[b"GET", key]),
        Command::Put { value, .. } => own(&[b"SET", key, &value.0]),
        Command::Hold { value, lifetime, .. } => {
            [own(&[b"SET", key, &value.0]), if_free(lifetime)].concat()
        }
        Command::Swap { expected, value, .. } => {
            own(&[b"SET", key, &value.0, b"IFEQ", &expected.0])
        }
        Command::Release { expected, .. } => own(&[b"DELIFEQ", key, &expected.0]),
        Command::Increment => own(&[b"INCR", key]),
        Command::HoldPair { .. } | Command::Push { .. } | Command::Pop(_) => {
            unreachable!("the clients send no {command:?} to a string")
        }
    }
}

pub fn memory_bytes(state: &State) -> u64 {
    state.iter().flatten().map(|item| item.value.0.len() as u64 + BYTES_PER_KEY).sum()
}

/// Those of the commands that are holds, and that this reply has granted.
pub fn granted_holds<'a>(commands: &'a [Command], reply: &[u8]) -> Vec<&'a Command> {
    let (reply, _) = parse_reply(reply).ok().flatten().expect("the model gave that reply");
    let replies = reply.as_array().filter(|_| commands.len() > 1);
    let granted = commands.iter().zip(replies.unwrap_or(std::slice::from_ref(&reply))).filter(
        |(command, reply)| {
            matches!(command, Command::Hold { .. })
                && (reply.as_str() == Some("OK") || reply.as_integer() == Some(1))
        },
    );
    granted.map(|(command, _)| command).collect()
}

fn item_of(entry: Entry) -> Option<Item> {
    let Stored::String(bytes) = entry.value else { return None };
    Some(Item { value: Value(bytes.into()), expires_at: entry.expires_at })
}

/// Applies it to the strings. Returns whether it changes a collection too.
pub fn apply_change(state: &mut State, change: &[u8]) -> Result<bool> {
    let (mut is_expected, mut has_collection) = (true, false);
    decode_change(change, |effect| {
        match (KEYS.iter().position(|key| Some(key.as_bytes()) == effect.key()), effect) {
            (Some(key), Effect::Put { entry, .. }) => state[key] = item_of(entry),
            (Some(key), Effect::Delete { .. }) => state[key] = None,
            _ if COLLECTION_KEYS.iter().any(|key| Some(key.as_bytes()) == effect.key()) => {
                has_collection = true
            }
            _ => is_expected = false,
        }
    })?;
    ensure!(is_expected, "a change has an effect that no client asked for");
    Ok(has_collection)
}

pub fn check_table(table: &Table, expected: &State, disk: &FakeDisk) -> Result<()> {
    if !table.is_cold() {
        return check_keys(table, expected);
    }
    // The table itself would keep the blocks, and spare its next job the reads.
    let mut copy = braidstream_replication::State::fork(table);
    let verdict = check_keys(&copy, expected);
    let has_failed = copy.reads().is_some_and(|reads| reads.has_failed());
    ensure!(!has_failed || disk.has_read_corruption(), "an intact block is unreadable");
    if has_failed { Ok(()) } else { verdict }
}

fn check_keys(table: &Table, expected: &State) -> Result<()> {
    let mut scratch = Scratch::default();
    let mut reader = table.begin_stale(0, &mut scratch);
    for (key, item) in KEYS.iter().zip(expected) {
        let entry = item.as_ref().map(|Item { value, expires_at }| Entry {
            value: Stored::String(&value.0),
            expires_at: *expires_at,
        });
        let found = reader.get(key.as_bytes());
        ensure!(found == entry, "{key} is {:?}, not {item:?}", found.and_then(item_of));
    }
    collections::check(table, expected)?;
    check_size(table)
}

/// Unless the table admits to a guess, its size is that of the keys that it has, wherever they are.
fn check_size(table: &Table) -> Result<()> {
    let (mut scratch, mut count, mut size) = (Scratch::default(), 0, Some(0));
    let mut reader = table.begin_stale(0, &mut scratch);
    for key in KEYS.iter().chain(&COLLECTION_KEYS) {
        let Some(entry) = reader.get(key.as_bytes()) else { continue };
        let value_bytes = match entry.value {
            Stored::String(bytes) => Some(bytes.len()),
            Stored::Hash(fields) => Some(fields.byte_len()),
            Stored::Collection(rows) => rows.head.row_bytes.map(|_| {
                rows.starting_at(&[]).map(|(subkey, value)| subkey.len() + value.len() + 5).sum()
            }),
        };
        count += 1;
        size = size.zip(value_bytes).map(|(sum, bytes)| sum + key.len() + bytes + 46);
    }
    ensure!(table.len() == count, "it counts {} keys, not {count}", table.len());
    let (counted, is_exact) = (table.data_bytes(), table.has_exact_size());
    ensure!(
        size.is_none_or(|it| it == counted || !is_exact),
        "it counts {counted} bytes, not {size:?}"
    );
    Ok(())
}
