//! The patterns of `MATCH`: `*`, `?`, `[set]`, `[^set]`, `[a-z]` and `\` to escape.

use crate::commands::call::{Limits, Outcome};
use crate::commands::handlers::collections::LOOKUP_WORK;

/// For a pattern and a text too short to reach the limit on work.
pub(crate) fn is_match(pattern: &[u8], text: &[u8]) -> bool {
    matches(pattern, text, &mut Limits::new(false)).unwrap_or(false)
}

/// Matches any number of patterns, within one limit on work. Past that, nothing matches.
pub(crate) struct Matcher {
    limits: Limits,
    pub is_spent: bool,
}

impl Matcher {
    pub fn new(work: usize) -> Self {
        Self { limits: Limits::with_work(work), is_spent: false }
    }

    pub fn is_match(&mut self, pattern: &[u8], text: &[u8]) -> bool {
        if self.is_spent {
            return false;
        }
        let outcome = matches(pattern, text, &mut self.limits);
        self.is_spent = outcome.is_err();
        outcome.unwrap_or(false)
    }
}

/// The names that match, or `None` past one request's limit on work.
pub(crate) fn filter<'a>(
    pattern: &[u8],
    names: impl Iterator<Item = &'a [u8]>,
) -> Option<Vec<&'a [u8]>> {
    let (mut limits, mut found) = (Limits::new(false), Vec::new());
    for name in names {
        limits.charge(LOOKUP_WORK).ok()?;
        found.extend(matches(pattern, name, &mut limits).ok()?.then_some(name));
    }
    Some(found)
}

pub(super) fn matches(mut pattern: &[u8], mut text: &[u8], limits: &mut Limits) -> Outcome<bool> {
    // Only the last star ever needs to take more.
    let mut retry: Option<(&[u8], &[u8])> = None;
    loop {
        let advanced = match (pattern, text) {
            ([], []) | ([b'*'], _) => return Ok(true),
            ([b'*', rest @ ..], _) => {
                retry = Some((rest, text));
                Some((rest, text))
            }
            ([_, ..], [byte, tail @ ..]) => {
                let (is_match, rest) = match_byte(pattern, *byte);
                limits.charge(pattern.len() - rest.len())?;
                is_match.then_some((rest, tail))
            }
            _ => None,
        };
        limits.charge(1)?;
        (pattern, text) = match (advanced, retry) {
            (Some(next), _) => next,
            (None, Some((after_star, [_, tail @ ..]))) => *retry.insert((after_star, tail)),
            (None, _) => return Ok(false),
        };
    }
}

/// Whether the pattern's first element takes `byte`, and the pattern after that element.
fn match_byte(pattern: &[u8], byte: u8) -> (bool, &[u8]) {
    match pattern {
        [] => (false, pattern),
        [b'?', rest @ ..] => (true, rest),
        [b'[', b'^', set @ ..] => {
            let (found, rest) = match_set(set, byte);
            (!found, rest)
        }
        [b'[', set @ ..] => match_set(set, byte),
        [b'\\', literal, rest @ ..] | [literal, rest @ ..] => (*literal == byte, rest),
    }
}

fn match_set(mut set: &[u8], byte: u8) -> (bool, &[u8]) {
    let mut found = false;
    loop {
        let (low, high, rest) = match set {
            [] => return (found, set),
            [b']', rest @ ..] => return (found, rest),
            [b'\\', literal, rest @ ..] => (literal, literal, rest),
            [from, b'-', to, rest @ ..] => (from.min(to), from.max(to), rest),
            [literal, rest @ ..] => (literal, literal, rest),
        };
        found |= (*low..=*high).contains(&byte);
        set = rest;
    }
}
