//! The table of commands.

use std::sync::LazyLock;

use braidstream_resp::{Args, Protocol, parse_integer, write};

use crate::Refusal;
use crate::refusal::NOT_AN_INTEGER;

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
        (Some(1..=0x7fff_ffff), _) => crate::refusal::SYNTAX,
        _ => "ERR invalid numkeys value or out of range",
    }))
}

/// What word 1 of a script command holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ScriptSource {
    Body,
    Sha,
}

/// A command that is evaluated against one partition.
#[derive(Debug)]
pub struct Spec {
    pub info: CommandInfo,
    /// Whether it may change anything.
    pub writes: bool,
    /// Set for `EVAL` and its relatives.
    pub script: Option<ScriptSource>,
}

impl Spec {
    /// Its position in [`COMMANDS`].
    #[inline]
    pub(crate) fn id(&self) -> u8 {
        COMMANDS.element_offset(self).expect("every spec is in the table") as u8
    }
}

const fn read(name: &'static str, arity: i8, keys: Keys) -> Spec {
    let info = CommandInfo { name, arity, flags: &["readonly"], keys };
    Spec { info, writes: false, script: None }
}

const fn change(name: &'static str, arity: i8, keys: Keys) -> Spec {
    let info = CommandInfo { name, arity, flags: &["write"], keys };
    Spec { info, writes: true, script: None }
}

const fn script(name: &'static str, source: ScriptSource, writes: bool) -> Spec {
    let flags: &[&str] = if writes {
        &["noscript", "movablekeys"]
    } else {
        &["readonly", "noscript", "movablekeys"]
    };
    let info = CommandInfo { name, arity: -3, flags, keys: Keys::Counted { at: 2, step: 1 } };
    Spec { info, writes, script: Some(source) }
}

/// Every command that this crate evaluates.
pub static COMMANDS: &[Spec] = &[
    read("get", 2, Keys::One),
    change("set", -3, Keys::One),
    script("eval", ScriptSource::Body, true),
    script("evalsha", ScriptSource::Sha, true),
];

const LOOKUP_BUCKETS: usize = 256;

/// Finds a command by its name, in any letter case.
#[inline]
pub fn lookup(name: &[u8]) -> Option<&'static Spec> {
    static BUCKETS: LazyLock<[Option<&Spec>; LOOKUP_BUCKETS]> = LazyLock::new(|| {
        let mut buckets = [None; LOOKUP_BUCKETS];
        for spec in COMMANDS {
            let free = probe(spec.info.name.as_bytes()).find(|&bucket| buckets[bucket].is_none());
            buckets[free.expect("there are more buckets than commands")] = Some(spec);
        }
        buckets
    });
    probe(name)
        .map_while(|bucket| BUCKETS[bucket])
        .find(|spec| spec.info.name.as_bytes().eq_ignore_ascii_case(name))
}

#[inline]
fn probe(name: &[u8]) -> impl Iterator<Item = usize> {
    let letters = name.iter().take(8).map(|byte| usize::from(byte & 0x1f));
    let hash = letters.fold(0, |hash, letter| hash * 29 + letter);
    (hash..hash + LOOKUP_BUCKETS).map(|bucket| bucket % LOOKUP_BUCKETS)
}
