//! A command's shape: its arity and where its keys are.

use crate::resp::{Args, Protocol, parse_integer, write};

use crate::commands::Refusal;
use crate::commands::call::is_option;
use crate::commands::refusal::{NOT_AN_INTEGER, SYNTAX};

/// What `COMMAND` says about a command. The client port uses it for its own commands too.
#[derive(Clone, Copy, Debug)]
pub struct CommandInfo {
    /// In lower case.
    pub name: &'static str,
    /// The number of words, name included. A negative number is a minimum.
    pub arity: i8,
    pub flags: &'static [&'static str],
    pub keys: Keys,
}

/// Where a command's keys are. Word 0 is the command's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Keys {
    None,
    /// Word 1.
    One,
    /// Every `step`th word, from word 1 to the end.
    All {
        step: u8,
    },
    /// Word `at` says how many keys follow it, `step` words apart.
    Counted {
        at: u8,
        step: u8,
    },
    /// Words `first` to `last`. A negative `last` counts from the end.
    Range {
        first: u8,
        last: i8,
    },
    /// Word `at` says how many keys follow it. If that is wrong, the handler words the error.
    Listed {
        at: u8,
    },
    /// Word 1, and those that word 2 lists.
    OneAndListed,
    /// The first half of the words after `STREAMS`.
    Streams,
    /// Word 1, and the word after the last option `STORE` or `STOREDIST`, if there is one.
    OneAndStored {
        options_at: u8,
    },
}

impl Keys {
    /// Which word the key with this index is. `landmark` gives [`Self::landmark`].
    #[inline]
    pub(crate) fn position(
        self,
        (index, keys): (usize, usize),
        landmark: impl FnOnce() -> usize,
    ) -> usize {
        match self {
            Self::None | Self::One => 1,
            Self::All { step } => 1 + index * usize::from(step),
            Self::Counted { at, step } => usize::from(at) + 1 + index * usize::from(step),
            Self::Range { first, .. } => usize::from(first) + index,
            Self::Listed { at } => usize::from(at) + 1 + index,
            Self::OneAndListed => index + if index == 0 { 1 } else { 2 },
            Self::Streams => landmark().saturating_sub(2 * keys) + index,
            Self::OneAndStored { .. } if index == 0 => 1,
            Self::OneAndStored { .. } => landmark(),
        }
    }

    /// The position that some keys are found by: that of a destination, or else the request's end.
    /// It is 0 if there is no destination. `words` follow the command's name.
    pub(crate) fn landmark<'a>(self, words: impl Iterator<Item = &'a [u8]>) -> usize {
        let Self::OneAndStored { options_at } = self else { return 1 + words.count() };
        let (mut words, mut destination) = ((1..).zip(words).skip(usize::from(options_at) - 1), 0);
        while let Some((_, word)) = words.next() {
            let is = |option| is_option(word, option);
            if is("store") || is("storedist") {
                destination = words.next().map_or(destination, |(at, _)| at);
            } else if is("by") || is("get") {
                // A pattern may be the word `store`.
                words.next();
            }
        }
        destination
    }

    /// Whether a client has to read the request to find them.
    pub(crate) const fn are_movable(self) -> bool {
        !matches!(self, Self::None | Self::One | Self::All { .. } | Self::Range { .. })
    }

    #[inline]
    fn count(self, args: Args) -> Result<usize, Refusal> {
        let listed = |at: usize| {
            let count = parse_integer(&args[at]).and_then(|count| count.try_into().ok());
            count.filter(|&count| count < args.len() - at).unwrap_or(0)
        };
        Ok(match self {
            Self::None => 0,
            Self::One => 1,
            Self::All { step } => (args.len() - 1).div_ceil(step.into()),
            Self::Counted { at, step } => {
                key_count(&args[at.into()], args.len() - 1 - usize::from(at), step.into())?
            }
            Self::Range { first, last } => {
                let from_end = args.len().saturating_add_signed(last.into());
                let last = usize::try_from(last).unwrap_or(from_end);
                args.take(last + 1).skip(first.into()).len()
            }
            Self::Listed { at } => listed(at.into()),
            Self::OneAndListed => 1 + listed(2),
            Self::Streams => stream_count(args.skip(1)),
            Self::OneAndStored { .. } => 1 + usize::from(self.landmark(args.skip(1).iter()) > 0),
        })
    }
}

impl CommandInfo {
    #[inline]
    pub fn check_arity(&self, words: usize) -> Result<(), Refusal> {
        let wanted = usize::from(self.arity.unsigned_abs());
        let fits = if self.arity < 0 { words >= wanted } else { words == wanted };
        if fits { Ok(()) } else { Err(Refusal::Arity(self.name)) }
    }

    /// Checks the arity and finds the keys, as for `COMMAND GETKEYS`. `args` starts with the name.
    #[inline]
    pub fn keys<'a>(
        &self,
        args: Args<'a>,
    ) -> Result<impl ExactSizeIterator<Item = &'a [u8]> + use<'a>, Refusal> {
        self.check_arity(args.len())?;
        let (keys, count) = (self.keys, self.keys.count(args)?);
        let landmark = move || match keys {
            Keys::Streams => args.len(),
            _ => keys.landmark(args.skip(1).iter()),
        };
        Ok((0..count).map(move |index| {
            args.get(keys.position((index, count), landmark)).unwrap_or_default()
        }))
    }

    /// Appends this command's entry in the reply to `COMMAND`.
    pub fn write(&self, out: &mut Vec<u8>, protocol: Protocol) {
        write::array(out, 10);
        write::bulk(out, self.name);
        write::integer(out, self.arity.into());
        write::set(out, protocol, self.flags.len());
        self.flags.iter().for_each(|flag| write::simple(out, flag));
        let first_last_step = match self.keys {
            Keys::One | Keys::OneAndStored { .. } => [1, 1, 1],
            Keys::All { step } => [1, -1, step.into()],
            Keys::Range { first, last } => [first.into(), last.into(), 1],
            _ => [0, 0, 0],
        };
        first_last_step.into_iter().for_each(|number| write::integer(out, number));
        // ACL categories, tips, key specifications and subcommands.
        (0..4).for_each(|_| write::set(out, protocol, 0));
    }
}

/// Skips the options' values, since a group may be called `streams`.
fn stream_count(mut words: Args) -> usize {
    while let Some(word) = words.get(0) {
        let is = |option| is_option(word, option);
        if is("streams") {
            return if words.len().is_multiple_of(2) { 0 } else { words.len() / 2 };
        }
        words = words.skip(2 + usize::from(is("group")) - usize::from(is("noack")));
    }
    0
}

/// Valkey words its refusals differently for scripts (step 1) and for key-value pairs.
fn key_count(text: &[u8], words_left: usize, step: usize) -> Result<usize, Refusal> {
    let count = parse_integer(text);
    let fits = count.is_some_and(|count| count <= (words_left / step) as i64);
    Err(Refusal::Syntax(match (count, step) {
        (Some(count @ 0..), 1) | (Some(count @ 1..), _) if fits => return Ok(count as usize),
        (None, 1) => NOT_AN_INTEGER,
        (Some(..0), 1) => "ERR Number of keys can't be negative",
        (_, 1) => "ERR Number of keys can't be greater than number of args",
        (Some(1..=0x7fff_ffff), _) => SYNTAX,
        _ => "ERR invalid numkeys value or out of range",
    }))
}
