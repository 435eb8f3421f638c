//! `SLOWLOG`: the node's latest requests that took long to evaluate.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use crate::resp::{Args, parse_integer, write};

use super::{Failure, Session, Subcommand};
use crate::port::dispatch::Dispatch;
use crate::port::shared::Shared;

pub(super) const SLOW_LOG_ENTRIES: usize = 128;
const DEFAULT_COUNT: usize = 10;

const HELP: [&str; 11] = [
    "SLOWLOG <subcommand> [<arg> [value] [opt] ...]. Subcommands are:",
    "GET [<count>]",
    "    Return this node's latest <count> slow requests (default: 10, -1 for all).",
    "    An entry is an id, a Unix time, the microseconds of the evaluation, the",
    "    request's words, and the client's address and name.",
    "LEN",
    "    Return the number of entries.",
    "RESET",
    "    Remove all entries.",
    "HELP",
    "    Print this help.",
];

/// Only what a partition evaluates gets here, so `AUTH` and `HELLO` never do.
#[derive(Default)]
pub(crate) struct SlowLog {
    /// Newest first.
    entries: VecDeque<Entry>,
    /// How many there have ever been.
    pub total: u64,
}

struct Entry {
    id: u64,
    unix_seconds: u64,
    time: Duration,
    words: Vec<Vec<u8>>,
    address: SocketAddr,
    name: String,
}

impl Entry {
    fn write(&self, out: &mut Vec<u8>) {
        write::array(out, 6);
        for number in [self.id, self.unix_seconds, self.time.as_micros() as u64] {
            write::integer(out, number as i64);
        }
        write::array(out, self.words.len());
        self.words.iter().for_each(|word| write::bulk(out, word));
        write::bulk(out, self.address.to_string());
        write::bulk(out, &self.name);
    }
}

impl Session {
    pub fn log_slow_request(&self, words: Vec<Vec<u8>>, time: Duration, shared: &Shared) {
        shared.log_slow_request((self.address, self.identity.name.clone()), words, time);
    }
}

impl Shared {
    pub fn log_slow_request(
        &self,
        (address, name): (SocketAddr, String),
        words: Vec<Vec<u8>>,
        time: Duration,
    ) {
        let (unix_seconds, mut log) = (self.gateway.unix_time() / 1000, self.slow_log());
        let id = log.total;
        log.total += 1;
        log.entries.truncate(SLOW_LOG_ENTRIES - 1);
        log.entries.push_front(Entry { id, unix_seconds, time, words, address, name });
    }
}

pub(super) fn slow_log(
    _: &mut Session,
    args: Args,
    dispatch: &mut Dispatch,
    out: &mut Vec<u8>,
) -> Result<(), Failure> {
    let (subcommand, entries) = (Subcommand::of(args), &mut dispatch.shared.slow_log().entries);
    match (subcommand.name(), args.len()) {
        ("get", 2 | 3) => {
            let count = match args.get(2).map(parse_integer) {
                None => DEFAULT_COUNT,
                Some(Some(count @ -1..)) => usize::try_from(count).unwrap_or(usize::MAX),
                Some(_) => return Err("ERR count should be greater than or equal to -1".into()),
            };
            write::array(out, count.min(entries.len()));
            entries.iter().take(count).for_each(|entry| entry.write(out));
        }
        ("len", 2) => write::integer(out, entries.len() as i64),
        ("reset", 2) => {
            entries.clear();
            write::ok(out);
        }
        ("help", 2) => {
            write::array(out, HELP.len());
            HELP.iter().for_each(|line| write::simple(out, line));
        }
        ("get" | "len" | "reset" | "help", _) => return Err(subcommand.wrong_arity()),
        _ => return Err(subcommand.unknown()),
    }
    Ok(())
}
