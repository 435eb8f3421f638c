//! How the [model's collections](braidstream_check::collections) look to the real store.

use anyhow::{Context, Result, ensure};
use braidstream_check::collections::{FIELDS, LIST, SORTED_SET, item_of};
use braidstream_check::logged::{Command, Item, Lifetime, State, Value};
use braidstream_replication::Seqno;
use braidstream_seats::commands::{Executor, encode, lookup};
use braidstream_seats::resp::{ArgsBuf, OwnedReply, Protocol, parse_reply};
use braidstream_seats::table::{Scratch, Table};

/// Those of the hash, the list and the sorted set.
pub const COLLECTION_KEYS: [&str; 3] = ["{k}h", "{k}l", "{k}z"];

fn key_of(place: usize) -> &'static [u8] {
    COLLECTION_KEYS[(place + 1).saturating_sub(LIST)].as_bytes()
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
