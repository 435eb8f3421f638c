//! Setting and reading expiry times.

use braidstream_node::Moment;

use crate::Event;
use crate::resp::Args;
use crate::table::{Txn, UnixMillis};

use crate::commands::call::{Call, Failure, Outcome, integer, is_option, quoted};

/// The expiry that stands for a deadline in the past. The table deletes a key that is given it.
pub(super) const ENDED: UnixMillis = 0;

/// How a command states a time.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Unit {
    millis: i16,
    from_now: bool,
}

/// A time that a client gave, in cluster time. It may be negative.
#[derive(Clone, Copy)]
pub(super) struct Deadline {
    time: i64,
    from_now: bool,
}

impl Unit {
    pub const SECONDS: Self = Self { millis: 1000, from_now: true };
    pub const MILLIS: Self = Self { millis: 1, from_now: true };
    pub const UNIX_SECONDS: Self = Self { millis: 1000, from_now: false };
    pub const UNIX_MILLIS: Self = Self { millis: 1, from_now: false };

    #[inline]
    pub fn positive_deadline(self, word: &[u8], now: &Moment, command: &str) -> Outcome<Deadline> {
        match integer(word)? {
            amount @ 1.. => self.deadline(amount, now, command),
            _ => Err(invalid_time(command)),
        }
    }

    /// A field's time may be 0, but not negative.
    pub fn field_deadline(self, word: &[u8], now: &Moment, command: &str) -> Outcome<Deadline> {
        match integer(word)? {
            amount @ 0.. => self.deadline(amount, now, command),
            _ => Err(invalid_time(command)),
        }
    }

    /// The answer of `TTL` and its kin. `expiry` is `None` if there is no such key or field.
    pub fn tell(self, expiry: Option<Option<UnixMillis>>, now: &Moment) -> i64 {
        match expiry {
            None => -2,
            Some(None) => -1,
            Some(Some(time)) => {
                let millis = self.millis as u64;
                let shift = if self.from_now { -(now.present() as i64) } else { now.lag() };
                (time.saturating_add_signed(shift).saturating_add(millis / 2) / millis) as i64
            }
        }
    }

    #[inline]
    pub fn deadline(self, amount: i64, now: &Moment, command: &str) -> Outcome<Deadline> {
        let deadline = amount.checked_mul(self.millis.into()).and_then(|millis| match millis {
            ..=0 => Some(millis),
            _ if self.from_now => millis.checked_add_unsigned(now.start()),
            _ => now.deadline_at(millis),
        });
        let time = deadline.ok_or_else(|| invalid_time(command))?;
        Ok(Deadline { time, from_now: self.from_now })
    }
}

impl Deadline {
    /// The expiry to give the table. A deadline of now, or earlier, deletes the key.
    #[inline]
    pub fn expires_at(self, txn: &Txn) -> UnixMillis {
        let has_ended = if self.from_now { Moment::starts_after } else { Moment::is_after };
        u64::try_from(self.time)
            .ok()
            .filter(|&time| time > 0 && !has_ended(txn.time(), time - 1))
            .unwrap_or(ENDED)
    }
}

fn invalid_time(command: &str) -> Failure {
    Failure::of(format!("ERR invalid expire time in '{command}' command"))
}

pub fn expire(call: &mut Call, args: Args) -> Outcome {
    set_expiry(call, args, Unit::SECONDS, "expire")
}

pub fn pexpire(call: &mut Call, args: Args) -> Outcome {
    set_expiry(call, args, Unit::MILLIS, "pexpire")
}

pub fn expireat(call: &mut Call, args: Args) -> Outcome {
    set_expiry(call, args, Unit::UNIX_SECONDS, "expireat")
}

pub fn pexpireat(call: &mut Call, args: Args) -> Outcome {
    set_expiry(call, args, Unit::UNIX_MILLIS, "pexpireat")
}

fn set_expiry(call: &mut Call, args: Args, unit: Unit, command: &str) -> Outcome {
    let conditions = Conditions::parse(args.skip(2))?;
    let deadline = unit.deadline(integer(&args[1])?, call.txn.time(), command)?;
    let allowed =
        call.txn.get(&args[0]).is_some_and(|entry| conditions.allow(entry.expires_at, deadline));
    if allowed {
        give_deadline(call.txn, &args[0], deadline);
    }
    call.reply_integer(allowed)
}

pub(super) fn give_deadline(txn: &mut Txn, key: &[u8], deadline: Deadline) {
    let expires_at = deadline.expires_at(txn);
    if txn.set_expiry(key, Some(expires_at)) && expires_at != ENDED {
        txn.notify(Event::Expire, key);
    }
}

/// Says that a key was given a whole value, by a command that stated this expiry.
#[inline]
pub(super) fn notify_replaced(txn: &mut Txn, event: Event, key: &[u8], stated: Option<UnixMillis>) {
    match stated {
        Some(ENDED) => {}
        Some(_) => [event, Event::Expire].into_iter().for_each(|event| txn.notify(event, key)),
        None => txn.notify(event, key),
    }
}

/// Which of `NX`, `XX`, `GT` and `LT` are given.
#[derive(Clone, Copy)]
pub(super) struct Conditions([bool; 4]);

impl Conditions {
    pub fn allow(self, old: Option<UnixMillis>, new: Deadline) -> bool {
        let Self([nx, xx, gt, lt]) = self;
        match old {
            None => !xx && !gt,
            Some(old) => !nx && (!gt || new.time > old as i64) && (!lt || new.time < old as i64),
        }
    }

    pub fn parse(words: Args) -> Outcome<Self> {
        let mut given = [false; 4];
        for word in words.iter() {
            let index = ["nx", "xx", "gt", "lt"].iter().position(|option| is_option(word, option));
            let unsupported = || format!("ERR Unsupported option {}", quoted(word));
            given[index.ok_or_else(|| Failure::of(unsupported()))?] = true;
        }
        match given {
            [true, xx, gt, lt] if xx || gt || lt => Err(Failure::text(
                "ERR NX and XX, GT or LT options at the same time are not compatible",
            )),
            [_, _, true, true] => {
                Err(Failure::text("ERR GT and LT options at the same time are not compatible"))
            }
            _ => Ok(Self(given)),
        }
    }
}

pub fn persist(call: &mut Call, args: Args) -> Outcome {
    let had_expiry = clear_expiry(call.txn, &args[0]);
    call.reply_integer(had_expiry)
}

/// Returns whether there was one.
pub(super) fn clear_expiry(txn: &mut Txn, key: &[u8]) -> bool {
    let had_expiry = txn.get(key).is_some_and(|entry| entry.expires_at.is_some());
    if had_expiry {
        txn.set_expiry(key, None);
        txn.notify(Event::Persist, key);
    }
    had_expiry
}

pub fn ttl(call: &mut Call, args: Args) -> Outcome {
    read_expiry(call, args, Unit::SECONDS)
}

pub fn pttl(call: &mut Call, args: Args) -> Outcome {
    read_expiry(call, args, Unit::MILLIS)
}

pub fn expiretime(call: &mut Call, args: Args) -> Outcome {
    read_expiry(call, args, Unit::UNIX_SECONDS)
}

pub fn pexpiretime(call: &mut Call, args: Args) -> Outcome {
    read_expiry(call, args, Unit::UNIX_MILLIS)
}

fn read_expiry(call: &mut Call, args: Args, unit: Unit) -> Outcome {
    let expiry = call.txn.get(&args[0]).map(|entry| entry.expires_at);
    call.reply_integer(unit.tell(expiry, call.txn.time()))
}
