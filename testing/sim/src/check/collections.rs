//! The model's hash, list and sorted set.
//!
//! Each field of the hash is a place of its own in the [`State`], so it is held, expires and is judged as
//! a seat is. The list and the sorted set take one place each, whose value is their members in order.

use std::ops::Range;

use anyhow::{Context, Result, ensure};
use braidstream_replication::Seqno;
use braidstream_seats::commands::{Executor, encode, lookup};
use braidstream_seats::resp::{ArgsBuf, OwnedReply, Protocol, parse_reply, write};
use braidstream_seats::table::{Scratch, Table, UnixMillis};

use super::model::{Command, Item, KEYS, Lifetime, State, Value};

pub const FIELDS: Range<usize> = KEYS.len()..KEYS.len() + 3;
pub const LIST: usize = FIELDS.end;
pub const SORTED_SET: usize = LIST + 1;
pub const PLACES: usize = SORTED_SET + 1;
/// Those of the hash, the list and the sorted set.
pub const COLLECTION_KEYS: [&str; 3] = ["{k}h", "{k}l", "{k}z"];

const SEPARATOR: u8 = b' ';

fn key_of(place: usize) -> &'static [u8] {
    COLLECTION_KEYS[(place + 1).saturating_sub(LIST)].as_bytes()
}

pub fn members_of(item: Option<&Item>) -> Vec<Vec<u8>> {
    let members = item.into_iter().flat_map(|it| it.value.0.split(|&byte| byte == SEPARATOR));
    members.map(<[u8]>::to_vec).collect()
}

fn item_of(members: &[Vec<u8>]) -> Option<Item> {
    (!members.is_empty()).then(|| Item { value: members.join(&SEPARATOR).into(), expires_at: None })
}

pub fn words(command: &Command) -> Vec<Vec<u8>> {
    let (place, key) = (command.key(), key_of(command.key()));
    let field = place.to_string().into_bytes();
    let own = |words: &[&[u8]]| words.iter().map(|word| word.to_vec()).collect();
    match (command, place) {
        (Command::Get(_), LIST) => own(&[b"LRANGE", key, b"0", b"-1"]),
        // It starts at a rank, which the table has to count out.
        (Command::Get(_), SORTED_SET) => own(&[b"ZRANGE", key, b"2", b"-1"]),
        (Command::Get(_), _) => own(&[b"HGET", key, &field]),
        (Command::Push { value, .. }, LIST) => own(&[b"RPUSH", key, &value.0]),
        (Command::Push { value, .. }, SORTED_SET) => own(&[b"ZADD", key, b"0", &value.0]),
        (Command::Pop(_), LIST) => own(&[b"LPOP", key]),
        (Command::Pop(_), SORTED_SET) => own(&[b"ZPOPMIN", key]),
        (Command::Pop(_), _) => own(&[b"HGETDEL", key, b"FIELDS", b"1", &field]),
        (Command::Hold { value, lifetime, .. }, _) => {
            let (unit, amount) = match lifetime {
                Lifetime::For(millis) => (&b"PX"[..], millis.to_string()),
                Lifetime::Until(time) => (&b"PXAT"[..], time.to_string()),
            };
            let amount = amount.as_bytes();
            own(&[b"HSETEX", key, b"FNX", unit, amount, b"FIELDS", b"1", &field, &value.0])
        }
        _ => unreachable!("{command:?} is for strings"),
    }
}

/// A hash goes with its last live field, so a command on one field may delete the overdue others.
pub fn expire_hash(command: &Command, state: &mut State, now: UnixMillis) {
    let fields = &mut state[FIELDS];
    if FIELDS.contains(&command.key()) && fields.iter().flatten().all(|it| it.is_overdue(now)) {
        fields.fill(None);
    }
}

/// Runs a command on the list or the sorted set.
pub fn run(command: &Command, item: &mut Option<Item>, reply: &mut Vec<u8>) {
    let (mut members, is_list) = (members_of(item.as_ref()), command.key() == LIST);
    let mut reply_with = |members: &[Vec<u8>]| {
        write::array(reply, members.len());
        members.iter().for_each(|member| write::bulk(reply, member));
    };
    match command {
        Command::Get(_) if is_list => reply_with(&members),
        Command::Get(_) => reply_with(members.get(2..).unwrap_or_default()),
        Command::Push { value, .. } if is_list => {
            members.push(value.0.to_vec());
            write::integer(reply, members.len() as i64);
        }
        Command::Push { value, .. } => {
            members.push(value.0.to_vec());
            members.sort();
            write::integer(reply, 1);
        }
        Command::Pop(_) if is_list => {
            let first = (!members.is_empty()).then(|| members.remove(0));
            write::bulk_or_null(reply, Protocol::Resp2, first.as_deref());
        }
        Command::Pop(_) if members.is_empty() => reply_with(&[]),
        Command::Pop(_) => reply_with(&[members.remove(0), b"0".to_vec()]),
        _ => unreachable!("{command:?} is for strings and fields"),
    }
    *item = item_of(&members);
}

/// Puts what the table has of the collections into `state`.
pub fn read(table: &Table, state: &mut State) -> Result<()> {
    let (mut executor, mut scratch) = (Executor::default(), Scratch::default());
    let mut ask = |line: String| -> Result<Vec<OwnedReply>> {
        let (words, mut program, mut reply) = (ArgsBuf::from_iter(line.split(' ')), vec![], vec![]);
        let spec = lookup(&words.args()[0]).expect("the command exists");
        encode::command(spec, words.args(), None, &mut program).expect("it is valid");
        // At time 0 nothing is overdue.
        executor.execute(
            &program,
            &mut table.begin_stale(0, &mut scratch),
            Protocol::Resp2,
            &mut reply,
        );
        let (parsed, _) = parse_reply(&reply)?.context("the reply is incomplete")?;
        let items = parsed.as_array().with_context(|| format!("{line} gave {parsed:?}"))?;
        Ok(items.iter().map(|it| it.to_owned_reply()).collect())
    };
    let [hash, list, sorted_set] = COLLECTION_KEYS;
    let names = Vec::from_iter(FIELDS.map(|place| place.to_string())).join(" ");
    let values = ask(format!("HMGET {hash} {names}"))?;
    let deadlines = ask(format!("HPEXPIRETIME {hash} FIELDS {} {names}", FIELDS.len()))?;
    for ((place, value), deadline) in FIELDS.zip(values).zip(deadlines) {
        let expires_at = deadline.as_integer().and_then(|it| it.try_into().ok());
        state[place] = value.as_bytes().map(|it| Item { value: Value(it.into()), expires_at });
    }
    for (place, line) in
        [(LIST, format!("LRANGE {list} 0 -1")), (SORTED_SET, format!("ZRANGE {sorted_set} 0 -1"))]
    {
        let members = ask(line)?;
        state[place] =
            item_of(&Vec::from_iter(members.iter().flat_map(|it| it.as_bytes().map(Vec::from))));
    }
    Ok(())
}

pub fn check(table: &Table, expected: &State) -> Result<()> {
    let mut found = expected.clone();
    if expected[FIELDS.start..].iter().any(Option::is_some) {
        read(table, &mut found)?;
    } else {
        let mut scratch = Scratch::default();
        let mut reader = table.begin_stale(0, &mut scratch);
        let left = COLLECTION_KEYS.iter().find(|key| reader.get(key.as_bytes()).is_some());
        ensure!(left.is_none(), "{left:?} should be gone");
    }
    let [found, expected] = [&found, expected].map(|it| &it[FIELDS.start..]);
    ensure!(found == expected, "its collections are {found:?}, not {expected:?}");
    Ok(())
}

/// Tells what the committed changes do to the collections, by applying them to a table that stays in
/// memory. It is not trusted: the model must still explain each step from one state to the next.
#[derive(Default)]
pub struct Mirror {
    changes: Vec<(Seqno, Vec<u8>)>,
    table: Table,
    /// How many of the changes the table has had. Most runs use no collection, and never need it.
    applied: usize,
}

impl Mirror {
    pub fn note(&mut self, seqno: Seqno, change: &[u8]) {
        self.changes.push((seqno, change.to_vec()));
    }

    pub fn abort_from(&mut self, first: Seqno) {
        self.changes.retain(|(seqno, _)| *seqno < first);
        if self.applied > self.changes.len() {
            (self.table, self.applied) = Default::default();
        }
    }

    pub fn read(&mut self, state: &mut State) -> Result<()> {
        for (seqno, change) in &self.changes[self.applied..] {
            braidstream_replication::State::apply(&mut self.table, *seqno, change);
        }
        self.applied = self.changes.len();
        read(&self.table, state)
    }
}
