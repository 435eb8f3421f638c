//! A command's shape: its arity and where its keys are.

use crate::resp::{Args, Protocol, parse_integer, write};

use crate::commands::Refusal;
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
}

impl Keys {
    /// The first key's position, and the distance between keys.
    #[inline]
    pub(crate) fn start_and_step(self) -> (usize, usize) {
        match self {
            Self::None | Self::One => (1, 1),
            Self::All { step } => (1, step.into()),
            Self::Counted { at, step } => (usize::from(at) + 1, step.into()),
        }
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
        let (start, step) = self.keys.start_and_step();
        let count = match self.keys {
            Keys::None => 0,
            Keys::One => 1,
            Keys::All { .. } => args.len(),
            Keys::Counted { .. } => key_count(&args[start - 1], args.len() - start, step)?,
        };
        Ok(args.skip(start).iter().step_by(step).take(count))
    }

    /// Appends this command's entry in the reply to `COMMAND`.
    pub fn write(&self, out: &mut Vec<u8>, protocol: Protocol) {
        write::array(out, 10);
        write::bulk(out, self.name);
        write::integer(out, self.arity.into());
        write::set(out, protocol, self.flags.len());
        self.flags.iter().for_each(|flag| write::simple(out, flag));
        let first_last_step = match self.keys {
            Keys::None | Keys::Counted { .. } => [0, 0, 0],
            Keys::One => [1, 1, 1],
            Keys::All { step } => [1, -1, step.into()],
        };
        first_last_step.into_iter().for_each(|number| write::integer(out, number));
        // ACL categories, tips, key specifications and subcommands.
        (0..4).for_each(|_| write::set(out, protocol, 0));
    }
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
