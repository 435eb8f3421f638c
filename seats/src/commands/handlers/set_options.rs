//! The options that `SET`, `MSETEX`, `GETEX` and their kin for fields share.

use braidstream_node::Moment;

use crate::resp::Args;

use super::SYNTAX;
use super::expiry::{Deadline, Unit};
use crate::commands::call::Outcome;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Condition<'a> {
    #[default]
    Always,
    Absent,
    Present,
    Equals(&'a [u8]),
}

impl Condition<'_> {
    /// For a condition that compares no value.
    pub fn allows(self, exists: bool) -> bool {
        self != if exists { Self::Absent } else { Self::Present }
    }

    /// `NX` and `XX` may be repeated, but no two conditions may be mixed.
    fn require(&mut self, condition: Self) -> Outcome {
        match (std::mem::replace(self, condition), condition) {
            (Self::Always, _) | (Self::Absent, Self::Absent) | (Self::Present, Self::Present) => {
                Ok(())
            }
            _ => Err(SYNTAX),
        }
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Lifetime<'a> {
    #[default]
    Unstated,
    Keep,
    Persist,
    Until(Unit, &'a [u8]),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Syntax {
    Set,
    MSetEx,
    GetEx,
    HSetEx,
}

#[derive(Clone, Copy, Default)]
pub(super) struct SetOptions<'a> {
    pub condition: Condition<'a>,
    /// What `HSETEX` asks of each field.
    pub field_condition: Condition<'a>,
    pub lifetime: Lifetime<'a>,
    pub get: bool,
}

const LONGEST_OPTION: usize = "keepttl".len();

impl<'a> SetOptions<'a> {
    #[inline]
    pub fn parse(words: Args<'a>, syntax: Syntax) -> Outcome<Self> {
        use Syntax::{GetEx, HSetEx, MSetEx, Set};
        let mut options = Self::default();
        let mut words = words.iter();
        while let Some(word) = words.next() {
            let mut buffer = [0; LONGEST_OPTION];
            let name = buffer.get_mut(..word.len()).ok_or(SYNTAX)?;
            name.iter_mut().zip(word).for_each(|(lower, byte)| *lower = byte.to_ascii_lowercase());
            let mut value = || words.next().ok_or(SYNTAX);
            match (&*name, syntax) {
                (b"nx", Set | MSetEx | HSetEx) => options.condition.require(Condition::Absent)?,
                (b"xx", Set | MSetEx | HSetEx) => options.condition.require(Condition::Present)?,
                (b"ifeq", Set) => options.condition.require(Condition::Equals(value()?))?,
                (b"fnx", HSetEx) => options.field_condition.require(Condition::Absent)?,
                (b"fxx", HSetEx) => options.field_condition.require(Condition::Present)?,
                (b"get", Set) => options.get = true,
                (b"keepttl", Set | MSetEx | HSetEx) => options.live(Lifetime::Keep)?,
                (b"persist", GetEx) => options.live(Lifetime::Persist)?,
                (b"ex", _) => options.live(Lifetime::Until(Unit::SECONDS, value()?))?,
                (b"px", _) => options.live(Lifetime::Until(Unit::MILLIS, value()?))?,
                (b"exat", _) => options.live(Lifetime::Until(Unit::UNIX_SECONDS, value()?))?,
                (b"pxat", _) => options.live(Lifetime::Until(Unit::UNIX_MILLIS, value()?))?,
                _ => return Err(SYNTAX),
            }
        }
        Ok(options)
    }

    /// The stated expiry, if any. `command` is named in the error for a bad one.
    #[inline]
    pub fn deadline(&self, now: &Moment, command: &str) -> Outcome<Option<Deadline>> {
        match self.lifetime {
            Lifetime::Until(unit, amount) => unit.positive_deadline(amount, now, command).map(Some),
            _ => Ok(None),
        }
    }

    /// An option may be repeated, and then its last value counts.
    fn live(&mut self, lifetime: Lifetime<'a>) -> Outcome {
        match (std::mem::replace(&mut self.lifetime, lifetime), lifetime) {
            (Lifetime::Unstated, _) => Ok(()),
            (Lifetime::Until(old, _), Lifetime::Until(new, _)) if old == new => Ok(()),
            (old, new) if old == new => Ok(()),
            _ => Err(SYNTAX),
        }
    }
}
