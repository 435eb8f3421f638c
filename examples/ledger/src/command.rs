//! The requests, and their rules. Each is about one book, which is in one partition.

use std::io;

use braidstream_replication::PartitionId;
use braidstream_replication::codec::put_bytes;
use braidstream_runtime::Route;
use crc_fast::crc32_iscsi;

const USAGE: &str = "ERR use DEPOSIT book account amount, TRANSFER book from to amount, \
    FILE book name text, [STALE] BALANCE book account, or [STALE] STATEMENT book name";

type Word<'a> = &'a [u8];
/// A string, or the text of an error.
pub type Reply = Result<Vec<u8>, &'static str>;

pub struct Command<'a> {
    book: Word<'a>,
    action: Action<'a>,
    is_stale: bool,
}

enum Action<'a> {
    Balance(Word<'a>),
    Statement(Word<'a>),
    /// With no payer, it is a deposit.
    Pay {
        from: Option<Word<'a>>,
        to: Word<'a>,
        amount: u64,
    },
    File {
        name: Word<'a>,
        text: Word<'a>,
    },
}

pub fn route(words: &[Word], partitions: usize) -> Result<Route, String> {
    let command = Command::parse(words).ok_or(USAGE)?;
    let partition = (crc32_iscsi(command.book) as usize % partitions) as PartitionId;
    Ok(match command.action {
        Action::Pay { .. } | Action::File { .. } => Route::Write(partition),
        _ if command.is_stale => Route::StaleRead(partition),
        _ => Route::Read(partition),
    })
}

impl<'a> Command<'a> {
    pub fn parse(words: &[Word<'a>]) -> Option<Self> {
        let is_stale = words.first()?.eq_ignore_ascii_case(b"STALE");
        let [name, book, rest @ ..] = &words[usize::from(is_stale)..] else { return None };
        let pay = |from, to, amount| Some(Action::Pay { from, to, amount: number(amount)? });
        let action = match (&name.to_ascii_uppercase()[..], rest, is_stale) {
            (b"BALANCE", &[account], _) => Action::Balance(account),
            (b"STATEMENT", &[name], _) => Action::Statement(name),
            (b"DEPOSIT", &[to, amount], false) => pay(None, to, amount)?,
            (b"TRANSFER", &[from, to, amount], false) if from != to => pay(Some(from), to, amount)?,
            (b"FILE", &[name, text], false) => Action::File { name, text },
            _ => return None,
        };
        Some(Self { book, action, is_stale })
    }

    /// Reads by `get`, and writes by `set`. A payment's reply is the first account's new balance.
    pub fn run(
        &self,
        get: impl Fn(&[u8]) -> io::Result<Option<Vec<u8>>>,
        mut set: impl FnMut(&[u8], &[u8]),
    ) -> io::Result<Reply> {
        let (account, statement) = (|name| self.key(b'a', name), |name| self.key(b's', name));
        let balance =
            |name| get(&account(name)).map(|it| it.and_then(|it| number(&it)).unwrap_or(0));
        Ok(match self.action {
            Action::Balance(name) => Ok(balance(name)?.to_string().into()),
            Action::Statement(name) => get(&statement(name))?.ok_or("ERR no such statement"),
            Action::File { name, text } => {
                set(&statement(name), text);
                Ok("OK".into())
            }
            Action::Pay { from, to, amount } => {
                let Some(mut shown) = balance(to)?.checked_add(amount) else {
                    return Ok(Err("ERR the balance would overflow"));
                };
                let credited = shown.to_string();
                if let Some(from) = from {
                    let Some(left) = balance(from)?.checked_sub(amount) else {
                        return Ok(Err("OVERDRAWN the account has too little"));
                    };
                    set(&account(from), left.to_string().as_bytes());
                    shown = left;
                }
                set(&account(to), credited.as_bytes());
                Ok(shown.to_string().into())
            }
        })
    }

    fn key(&self, kind: u8, name: Word) -> Vec<u8> {
        let mut key = vec![kind];
        put_bytes(&mut key, self.book);
        [&key, name].concat()
    }
}

fn number(digits: &[u8]) -> Option<u64> {
    str::from_utf8(digits).ok()?.parse().ok()
}
