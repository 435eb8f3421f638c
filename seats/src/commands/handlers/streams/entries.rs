//! Adding, listing and removing a stream's entries.

use super::{count, end_id, exact_id, put, read, remove, start_id};
use crate::Event;
use crate::commands::Refusal;
use crate::commands::call::{Call, Failure, Outcome, integer, is_option};
use crate::commands::handlers::collections::{LOOKUP_WORK, or_all};
use crate::commands::handlers::keys::NO_SUCH_KEY;
use crate::commands::handlers::{SYNTAX, ensure, pairs};
use crate::resp::{Args, before_nul};
use crate::table::stream::{Id, Name, State, encode_entry};

/// How many entries a trim with `~` removes at most, unless it has a `LIMIT`.
const DEFAULT_TRIM_LIMIT: usize = 10_000;
/// It also stops once it has removed this much, unless its `LIMIT` is 0. That is two entries or more.
const APPROXIMATE_TRIM_BYTES: usize = 16 << 20;

#[derive(Clone, Copy)]
enum Keep {
    Newest(usize),
    From(Id),
}

/// The options of `XADD` and `XTRIM`.
#[derive(Default)]
struct Options {
    keep: Option<Keep>,
    is_approximate: bool,
    limit: Option<usize>,
    must_exist: bool,
}

impl Options {
    /// Stops at the first word that is no option, and returns the words from there on.
    fn parse(mut words: Args<'_>, is_add: bool) -> Outcome<(Self, Args<'_>)> {
        let mut options = Self::default();
        loop {
            let is = |option| words.len() > 1 && is_option(&words[0], option);
            let taken = if is("maxlen") || is("minid") {
                options.parse_keep(words)?
            } else if is("limit") {
                options.limit = Some(unsigned(&words[1], "ERR The LIMIT argument must be >= 0.")?);
                2
            } else if is_add && words.get(0).is_some_and(|word| is_option(word, "nomkstream")) {
                options.must_exist = true;
                1
            } else {
                return Ok((options, words));
            };
            words = words.skip(taken);
        }
    }

    /// Returns how many words it took.
    fn parse_keep(&mut self, words: Args) -> Outcome<usize> {
        ensure(
            self.keep.is_none(),
            "ERR syntax error, MAXLEN and MINID options at the same time are not compatible",
        )?;
        let at = 1 + usize::from(words.len() > 2 && matches!(&words[1], b"~" | b"="));
        self.is_approximate = &words[at - 1] == b"~";
        self.keep = Some(match is_option(&words[0], "maxlen") {
            true => Keep::Newest(unsigned(&words[at], "ERR The MAXLEN argument must be >= 0.")?),
            false => Keep::From(exact_id(&words[at])?),
        });
        Ok(at + 1)
    }

    fn check(&self, is_add: bool) -> Outcome {
        ensure(
            self.keep.is_some() || self.limit.unwrap_or(0) == 0,
            "ERR syntax error, LIMIT cannot be used without specifying a trimming strategy",
        )?;
        ensure(
            self.keep.is_some() || is_add,
            "ERR syntax error, XTRIM must be called with a trimming strategy",
        )?;
        ensure(
            self.is_approximate || self.limit.is_none(),
            "ERR syntax error, LIMIT cannot be used without the special ~ option",
        )
    }

    /// Returns how many entries it removed.
    fn trim(&self, call: &mut Call, key: &[u8]) -> Outcome<usize> {
        self.keep.map_or(Ok(0), |keep| call.aside(|call| self.trim_to(keep, call, key)))
    }

    fn trim_to(&self, keep: Keep, call: &mut Call, key: &[u8]) -> Outcome<usize> {
        let stream = read(call.txn, key)?;
        let kept = match keep {
            Keep::Newest(count) => count,
            Keep::From(id) => stream.entries(id..=Id::MAX).len(),
        };
        let limit = self.limit.unwrap_or(if self.is_approximate { DEFAULT_TRIM_LIMIT } else { 0 });
        let excess = stream.0.len().saturating_sub(kept).min(or_all(limit));
        call.limits.charge(excess * LOOKUP_WORK)?;
        let (mut oldest, mut bytes) = (Vec::new(), 0);
        for row in stream.0.counted().slice(0..excess, false) {
            oldest.push(Name::Entry(Id::of(row)));
            bytes += row.1.len();
            if limit > 0 && bytes >= APPROXIMATE_TRIM_BYTES {
                break;
            }
        }
        let removed = remove(call, key, &oldest)?;
        if removed > 0 {
            call.txn.notify(Event::XTrim, key);
        }
        Ok(removed)
    }
}

fn unsigned(word: &[u8], error: &'static str) -> Outcome<usize> {
    integer(word)?.try_into().map_err(|_| Failure::text(error))
}

#[derive(Clone, Copy, PartialEq)]
enum NewId {
    Now,
    InMillisecond(u64),
    Exact(Id),
}

impl NewId {
    fn parse(word: &[u8]) -> Outcome<Self> {
        let word = before_nul(word);
        Ok(match word.strip_suffix(b"-*") {
            _ if word == b"*" => Self::Now,
            Some(time) if !time.contains(&b'-') => Self::InMillisecond(exact_id(time)?.millis()),
            _ => Self::Exact(exact_id(word)?),
        })
    }

    fn after(self, last: Id, now: impl FnOnce() -> u64) -> Outcome<Id> {
        let next = last.next().ok_or(Failure::text(
            "ERR The stream has exhausted the last possible ID, unable to add more items",
        ))?;
        let id = match self {
            Self::Now => Id::new(now(), 0).max(next),
            Self::InMillisecond(time) if time == next.millis() => next,
            Self::InMillisecond(time) => Id::new(time, 0),
            Self::Exact(id) => id,
        };
        let error =
            "ERR The ID specified in XADD is equal or smaller than the target stream top item";
        ensure(id > last, error).map(|()| id)
    }
}

pub fn xadd(call: &mut Call, args: Args) -> Outcome {
    let (key, (options, words)) = (&args[0], Options::parse(args.skip(1), true)?);
    let id = words.get(0).map(NewId::parse).transpose()?;
    options.check(true)?;
    let id = id.filter(|_| words.len() > 1).ok_or(Refusal::Arity("xadd"))?;
    let fields = pairs(words.skip(1), "xadd")?;
    ensure(id != NewId::Exact(Id::ZERO), "ERR The ID specified in XADD must be greater than 0-0")?;
    let state = match read(call.txn, key)?.state() {
        None if options.must_exist => return call.split().1.bulk_or_null(None),
        state => state.unwrap_or_default(),
    };
    let id = id.after(state.last_id, || call.txn.time().label_time())?;
    let state =
        State { last_id: id, entries_added: state.entries_added.saturating_add(1), ..state };
    put(call, key, Name::Entry(id), encode_entry(fields))?;
    put(call, key, Name::State, state.encode())?;
    call.txn.notify(Event::XAdd, key);
    options.trim(call, key)?;
    call.split().1.id(id)
}

pub fn xtrim(call: &mut Call, args: Args) -> Outcome {
    let (options, rest) = Options::parse(args.skip(1), false)?;
    if !rest.is_empty() {
        return Err(SYNTAX);
    }
    options.check(false)?;
    let removed = options.trim(call, &args[0])?;
    call.reply_count(removed)
}

pub fn xdel(call: &mut Call, args: Args) -> Outcome {
    let (key, stream) = (&args[0], read(call.txn, &args[0])?);
    let Some(mut state) = stream.state() else { return call.reply_count(0) };
    let mut ids = args.skip(1).iter().map(exact_id).collect::<Outcome<Vec<_>>>()?;
    call.limits.charge(ids.len() * LOOKUP_WORK)?;
    ids.retain(|&id| stream.get(Name::Entry(id)).is_some());
    state.max_deleted_id = ids.iter().copied().fold(state.max_deleted_id, Id::max);
    let removed = remove(call, key, &Vec::from_iter(ids.into_iter().map(Name::Entry)))?;
    if removed > 0 {
        put(call, key, Name::State, state.encode())?;
        call.txn.notify(Event::XDel, key);
    }
    call.reply_count(removed)
}

pub fn xlen(call: &mut Call, args: Args) -> Outcome {
    let len = read(call.txn, &args[0])?.0.len();
    call.reply_count(len)
}

pub fn xrange(call: &mut Call, args: Args) -> Outcome {
    range(call, args, false)
}

pub fn xrevrange(call: &mut Call, args: Args) -> Outcome {
    range(call, args, true)
}

fn range(call: &mut Call, args: Args, is_reversed: bool) -> Outcome {
    let (start, end) = if is_reversed { (&args[2], &args[1]) } else { (&args[1], &args[2]) };
    let ids = start_id(start)?..=end_id(end)?;
    let (mut options, mut most) = (args.skip(3).iter(), usize::MAX);
    while let Some(word) = options.next() {
        most = count(options.next().filter(|_| is_option(word, "count")).ok_or(SYNTAX)?)?;
    }
    let (txn, mut reply) = call.split();
    let stream = read(txn, &args[0])?;
    if most == 0 && stream.state().is_some() {
        return call.reply_null_array();
    }
    reply.entries(&stream.entries(ids), most, is_reversed)
}

pub fn xsetid(call: &mut Call, args: Args) -> Outcome {
    let (key, last_id, mut options) = (&args[0], exact_id(&args[1])?, args.skip(2).iter());
    let ensure_not_below = |other: Id, name: &str| {
        let error = || format!("ERR The ID specified in XSETID is smaller than {name}");
        if last_id < other { Err(Failure::of(error())) } else { Ok(()) }
    };
    let (mut added, mut max_deleted_id) = (None, Id::ZERO);
    while let Some(word) = options.next() {
        let value = options.next().ok_or(SYNTAX)?;
        if is_option(word, "entriesadded") {
            added = Some(unsigned(value, "ERR entries_added must be positive")?);
        } else if is_option(word, "maxdeletedid") {
            max_deleted_id = exact_id(value)?;
            ensure_not_below(max_deleted_id, "the provided max_deleted_entry_id")?;
        } else {
            return Err(SYNTAX);
        }
    }
    let stream = read(call.txn, key)?;
    let (old, entries) = (stream.state().ok_or(NO_SUCH_KEY)?, stream.0.counted());
    ensure_not_below(old.max_deleted_id, "current max_deleted_entry_id")?;
    ensure_not_below(entries.last().map_or(Id::ZERO, Id::of), "the target stream top item")?;
    ensure(
        added.is_none_or(|added| added >= entries.len()),
        "ERR The entries_added specified in XSETID is smaller than the target stream length",
    )?;
    let state = State {
        last_id,
        max_deleted_id: if max_deleted_id == Id::ZERO {
            old.max_deleted_id
        } else {
            max_deleted_id
        },
        entries_added: added.map_or(old.entries_added, |added| added as u64),
    };
    put(call, key, Name::State, state.encode())?;
    call.txn.notify(Event::XSetId, key);
    call.reply_ok()
}
