//! What a command's handler works with, and how it fails.

use std::borrow::Cow;
use std::collections::BTreeSet;
use std::rc::Rc;

use crate::Database;
use crate::resp::{Args, ArgsBuf, Protocol, parse_integer, write};
use crate::stats::{self, Lookups};
use crate::table::{Txn, WriteError};
use braidstream_node::Decline;
use braidstream_replication::Malformed;

use crate::commands::lua::Budget;
use crate::commands::refusal::NOT_AN_INTEGER;
use crate::commands::{Keys, Refusal, Spec};

/// The longest reply to one command, transaction or script.
pub const MAX_REPLY_BYTES: usize = 16 << 20;
/// How many bytes of strings, collections and `MATCH` patterns one program may go through.
const MAX_WORK_BYTES: usize = 64 << 20;
/// The same for [work that is set aside](Call::aside). It is about what a full change takes.
const MAX_BULK_WORK_BYTES: usize = 256 << 20;

/// Takes the words after the command's name, whose number has been checked against its arity.
pub(crate) type Handler = fn(&mut Call<'_, '_, '_>, Args<'_>) -> Outcome;
pub(crate) type Outcome<T = ()> = Result<T, Failure>;

#[derive(Debug)]
pub(crate) enum Failure {
    /// The command has changed nothing, and its transaction or script may go on.
    Command(Cow<'static, [u8]>),
    /// The whole program must be undone.
    Program(Vec<u8>),
    /// The same, and the node then answers in its place, or runs it again.
    Declined(Decline),
}

pub(crate) const WRONG_TYPE: Failure =
    Failure::text("WRONGTYPE Operation against a key holding the wrong kind of value");

impl Failure {
    pub const fn text(text: &'static str) -> Self {
        Self::Command(Cow::Borrowed(text.as_bytes()))
    }

    pub fn of(text: impl Into<Vec<u8>>) -> Self {
        Self::Command(Cow::Owned(text.into()))
    }

    /// For a command that has changed something before it failed.
    pub fn undoing_program(self) -> Self {
        if let Self::Command(text) = self { Self::Program(text.into()) } else { self }
    }

    pub fn write(&self, out: &mut Vec<u8>) {
        match self {
            Self::Command(text) => write::error(out, text),
            Self::Program(text) => write::error(out, text),
            Self::Declined(Decline::Refused(refusal)) => write::error(out, refusal.message()),
            Self::Declined(Decline::NotYet) => write::error(out, "TRYAGAIN upkeep comes first"),
        }
    }
}

impl From<WriteError> for Failure {
    fn from(error: WriteError) -> Self {
        match error {
            WriteError::WrongType => WRONG_TYPE,
            WriteError::OverdueFields => Self::Declined(Decline::NotYet),
            _ => Self::Program(format!("ERR {error}").into()),
        }
    }
}

impl From<Refusal> for Failure {
    fn from(refusal: Refusal) -> Self {
        Self::of(refusal.to_string())
    }
}

impl From<Malformed> for Failure {
    fn from(_: Malformed) -> Self {
        Self::Program(b"ERR internal error: the request was encoded wrongly".into())
    }
}

struct Work {
    left: usize,
    limit: usize,
}

impl Work {
    const fn new(limit: usize) -> Self {
        Self { left: limit, limit }
    }
}

/// The limits that all the commands of a program share.
pub(crate) struct Limits {
    work: Work,
    bulk_work: Work,
    memory_full: bool,
    /// A handler gets its keys as they are stored. One that finds keys in another way must keep to this.
    pub database: Database,
    /// Set by the first script.
    pub script_budget: Option<Rc<Budget>>,
    /// If set, scripts may write no others.
    pub writable_keys: Option<BTreeSet<Box<[u8]>>>,
    /// Its client may cache the reply, until a key that the program names changes.
    pub is_tracked: bool,
    /// The reply depends on other keys too.
    pub has_untracked_reads: bool,
    /// What they have published.
    pub messages: Vec<u8>,
    /// Each command brings its seed.
    pub random: fastrand::Rng,
}

impl Limits {
    #[inline]
    pub fn new(memory_full: bool) -> Self {
        Self {
            work: Work::new(MAX_WORK_BYTES),
            bulk_work: Work::new(MAX_BULK_WORK_BYTES),
            memory_full,
            database: Database::ZERO,
            script_budget: None,
            writable_keys: None,
            is_tracked: false,
            has_untracked_reads: false,
            messages: Vec::new(),
            random: fastrand::Rng::with_seed(0),
        }
    }

    pub fn with_work(bytes: usize) -> Self {
        Self { work: Work::new(bytes), ..Self::new(false) }
    }

    /// A script that may take longer may also do more.
    pub fn multiply_work(&mut self, factor: usize) {
        for Work { left, limit } in [&mut self.work, &mut self.bulk_work] {
            let more = *limit * factor.saturating_sub(1);
            (*left, *limit) = (*left + more, *limit + more);
        }
    }

    #[inline]
    pub fn charge(&mut self, bytes: usize) -> Outcome {
        self.work.left = self.work.left.checked_sub(bytes).ok_or_else(|| {
            let what = "bytes of collections and patterns; ask for fewer elements at a time";
            Failure::Program(format!("ERR a request may search {} {what}", self.work.limit).into())
        })?;
        let in_time = self.script_budget.as_deref().map_or(Ok(()), Budget::check);
        in_time.map_err(|exhausted| Failure::Program(exhausted.into()))
    }
}

pub(crate) struct Call<'a, 'table, 'scratch> {
    pub txn: &'a mut Txn<'table, 'scratch>,
    pub out: &'a mut Vec<u8>,
    /// Where in `out` the program's reply starts.
    pub reply_start: usize,
    pub protocol: Protocol,
    pub limits: &'a mut Limits,
}

impl Call<'_, '_, '_> {
    #[inline]
    pub fn check_growth(&self) -> Outcome {
        let full = Failure::Declined(Decline::Refused(braidstream_node::Refusal::Full));
        if self.limits.memory_full { Err(full) } else { Ok(()) }
    }

    /// Charges a larger allowance, for work that a client cannot ask for in smaller parts. A job queue
    /// that may not trim its backlog at once never trims it.
    pub fn aside<T>(&mut self, work: impl FnOnce(&mut Self) -> T) -> T {
        std::mem::swap(&mut self.limits.work, &mut self.limits.bulk_work);
        let result = work(self);
        std::mem::swap(&mut self.limits.work, &mut self.limits.bulk_work);
        result
    }

    /// [Runs](Self::run) a command whose keys are as its client named them.
    #[inline]
    pub fn run_named(&mut self, spec: &Spec, key_count: usize, args: Args<'_>) -> Outcome {
        if self.limits.database.is_zero() {
            return self.run(spec, args);
        }
        self.run(spec, self.with_stored_keys(spec, key_count, args).args())
    }

    /// The words after a command's name, with each key as its database stores it.
    #[inline(never)]
    pub fn with_stored_keys(&self, spec: &Spec, key_count: usize, args: Args<'_>) -> ArgsBuf {
        let key_count = if spec.names_channel() { 0 } else { key_count };
        let (keys, landmark) = (spec.info.keys, spec.info.keys.landmark(args.iter()));
        let position = |index| keys.position((index, key_count), || landmark);
        let mut positions = (0..key_count).map(position).peekable();
        let stored = |(at, word)| match positions.next_if_eq(&at) {
            Some(_) => self.limits.database.key_of(word),
            None => Cow::Borrowed(word),
        };
        (1..).zip(args.iter()).map(stored).collect()
    }

    /// Runs a command that is not a script. If it fails, it has written no reply.
    #[inline]
    pub fn run(&mut self, spec: &Spec, args: Args<'_>) -> Outcome {
        if spec.grows {
            self.check_growth()?;
        }
        let start = self.out.len();
        self.txn.lookups = Lookups::default();
        let outcome = spec.handler.ok_or(Malformed)?(self, args);
        // As on Valkey, only reads count as hits and misses. A handler may look its key up twice.
        if !spec.writes {
            let most = if spec.info.keys == Keys::One { 1 } else { u64::MAX };
            self.txn.read_lookups.add_at_most(self.txn.lookups, most);
        } else if !spec.info.flags.starts_with(&["pubsub"]) {
            stats::count_attempted_write();
        }
        if outcome.is_err() {
            self.out.truncate(start);
        }
        outcome
    }

    #[inline]
    pub fn reply_integer(&mut self, value: impl Into<i64>) -> Outcome {
        write::integer(self.out, value.into());
        Ok(())
    }

    #[inline]
    pub fn reply_count(&mut self, count: usize) -> Outcome {
        self.reply_integer(count as i64)
    }

    pub fn reply_null_array(&mut self) -> Outcome {
        write::null_array(self.out, self.protocol);
        Ok(())
    }

    #[inline]
    pub fn reply_ok(&mut self) -> Outcome {
        write::ok(self.out);
        Ok(())
    }
}

/// Fails once the reply that starts at `start` is too long.
#[inline]
pub(crate) fn check_reply_size(out: &[u8], start: usize) -> Outcome {
    Ok(ReplyTooLarge::check(out.len() - start)?)
}

#[derive(Debug, thiserror::Error)]
#[error("reply is too large, the limit is {MAX_REPLY_BYTES} bytes")]
pub(crate) struct ReplyTooLarge;

impl From<ReplyTooLarge> for Failure {
    fn from(error: ReplyTooLarge) -> Self {
        Self::Program(format!("ERR {error}").into())
    }
}

impl ReplyTooLarge {
    #[inline]
    pub fn check(bytes: usize) -> Result<(), Self> {
        if bytes <= MAX_REPLY_BYTES { Ok(()) } else { Err(Self) }
    }
}

#[inline]
pub(crate) fn integer(word: &[u8]) -> Outcome<i64> {
    parse_integer(word).ok_or(Failure::text(NOT_AN_INTEGER))
}

/// Whether a word is this option, which is given in lower case.
#[inline]
pub(crate) fn is_option(word: &[u8], option: &str) -> bool {
    word.eq_ignore_ascii_case(option.as_bytes())
}

/// A client's word, shortened to fit in an error.
pub(crate) fn quoted(word: &[u8]) -> Cow<'_, str> {
    String::from_utf8_lossy(&word[..word.len().min(128)])
}
