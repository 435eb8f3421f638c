//! What blocking commands share: their timeouts, and one [attempt](crate::blocking).
//!
//! Their handlers never wait, which is all that a transaction or a script needs.

use std::sync::Arc;
use std::time::Duration;

use crate::blocking::{GONE, Need, Purpose, READY, STILL_WAITING, WaitQueues, Waiter, Want};
use crate::commands::call::{Call, Failure, Outcome};
use crate::commands::handlers::streams::reads;
use crate::commands::program::Command;
use crate::commands::{encode, float};
use crate::resp::{Args, ArgsBuf, parse_integer};
use crate::table::Kind;

/// Valkey refuses a timeout whose end, in Unix milliseconds, is past 63 bits. This is about the same.
const MAX_TIMEOUT_MS: i64 = i64::MAX - (1 << 41);
const NILS: [&[u8]; 3] = [b"*-1\r\n", b"$-1\r\n", b"_\r\n"];

/// The shape of a command that can block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Blocking {
    /// `key... timeout`
    Pop(Kind),
    /// `timeout numkeys key...`
    MultiPop(Kind),
    /// `source destination ... timeout`
    Move,
    /// `... BLOCK timeout ... STREAMS key... id...`
    Streams,
}

impl Blocking {
    /// `None` if this request does not wait, or is malformed. Zero is for ever.
    pub fn timeout(self, words: Args) -> Option<Duration> {
        match self {
            Self::Pop(_) | Self::Move => seconds(words.iter().last()?).ok(),
            Self::MultiPop(_) => seconds(words.get(0)?).ok(),
            Self::Streams => reads::timeout(words),
        }
    }

    /// What it would take from other waiters. `XREAD` takes nothing.
    pub fn claims(
        self,
        keys: impl Iterator<Item = impl Into<Arc<[u8]>>>,
        words: Args,
    ) -> Vec<Need> {
        let (want, most) = match self {
            Self::Pop(kind) | Self::MultiPop(kind) => (Want::Element(kind), usize::MAX),
            Self::Move => (Want::Element(Kind::List), 1),
            Self::Streams => match reads::group(words) {
                Some(group) => (Want::Undelivered(group.into()), usize::MAX),
                None => return Vec::new(),
            },
        };
        keys.take(most).map(|key| Need { key: key.into(), want: want.clone() }).collect()
    }
}

pub(super) fn seconds(word: &[u8]) -> Outcome<Duration> {
    let seconds = float::parse(word);
    let seconds = seconds.ok_or(Failure::text("ERR timeout is not a float or out of range"))?;
    checked_timeout((seconds * 1000.0).ceil() as i64)
}

pub(super) fn milliseconds(word: &[u8]) -> Outcome<Duration> {
    let millis = parse_integer(word);
    checked_timeout(millis.ok_or(Failure::text("ERR timeout is not an integer or out of range"))?)
}

fn checked_timeout(millis: i64) -> Outcome<Duration> {
    match millis {
        ..0 => Err(Failure::text("ERR timeout is negative")),
        0..=MAX_TIMEOUT_MS => Ok(Duration::from_millis(millis as u64)),
        _ => Err(Failure::text("ERR timeout is out of range")),
    }
}

/// Runs the command for the waiter with this number, or has that go on waiting.
pub(super) fn attempt(call: &mut Call, number: u64, command: &Command, words: Args) -> Outcome {
    let waiter = Waiter::find(number).ok_or(Failure::text(GONE))?;
    let database = call.limits.database;
    let stored = (!database.is_zero())
        .then(|| call.with_stored_keys(command.spec, command.key_count, words));
    let stored = stored.as_ref().map_or(words, ArgsBuf::args);
    let named = match command.spec.blocking {
        Some(Blocking::Streams) => reads::needs(call, stored)?,
        Some(blocking) => blocking.claims(command.keys().map(|it| database.key_of(it)), words),
        None => Vec::new(),
    };
    let needs = Need::distinct(named.clone());
    let outcome = serve(call, &waiter, &named, |call| call.run(command.spec, stored));
    if matches!(outcome, Ok(false)) {
        call.out.truncate(call.reply_start);
        call.out.push(STILL_WAITING);
        if let Some(words) = reads::with_fixed_ids(words, &named) {
            encode::next_attempt(number, command, words.args(), call.out);
        }
    }
    call.txn.wait_queues().note_attempt(&waiter, needs, &call.out[call.reply_start..], call.txn);
    outcome.map(drop)
}

/// Returns whether the reply is the last.
fn serve(
    call: &mut Call,
    waiter: &Waiter,
    needs: &[Need],
    run: impl FnOnce(&mut Call) -> Outcome,
) -> Outcome<bool> {
    let has_rival = WaitQueues::has_rival(waiter, needs, call.txn);
    let is_ready = !has_rival && WaitQueues::has_news(waiter, needs, call.txn);
    let mut has_supply = || needs.iter().any(|need| need.supply(call.txn) > 0);
    match waiter.purpose() {
        Purpose::Cancel(how) => {
            how.write_reply(call.out, call.protocol);
            return Ok(true);
        }
        // It keeps the place that it has waited for, and is woken for what it has seen.
        Purpose::TakeOrWait if is_ready => return Ok(false),
        _ if is_ready => {
            call.out.extend_from_slice(READY);
            return Ok(true);
        }
        // It runs in any case, so that a malformed request or a key of another type fails at once.
        Purpose::Start => {}
        _ if has_rival => return Ok(false),
        _ if has_supply() => {}
        // A group that has been made anew learns of its consumer only by running the command.
        Purpose::TakeOrWait if needs.iter().any(|it| matches!(it.want, Want::Undelivered(_))) => {}
        Purpose::TakeOrWait => return Ok(false),
        Purpose::TakeOrGiveUp => return call.reply_null_array().map(|()| true),
    }
    run(call)?;
    if has_rival {
        call.txn.rollback();
    }
    Ok(!has_rival && !NILS.contains(&&call.out[call.reply_start..]))
}
