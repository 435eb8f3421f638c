//! A range of a collection's rows, which can be counted and read by index.

use std::ops::Range;

use super::{Subkey, subkey};
use crate::table::Collection;
use crate::table::collection::Element;

/// Walking past this many rows takes about as long as finding one by its rank.
const MAX_WALKED_ROWS: usize = 128;

/// A collection's rows between two subkeys.
#[derive(Clone)]
pub struct Stretch<'a> {
    rows: Collection<'a>,
    subkeys: Range<Subkey>,
    ranks: Range<usize>,
}

impl<'a> Collection<'a> {
    pub fn between(self, start: Subkey, end: Subkey) -> Stretch<'a> {
        let ranks = if start < end { self.rank(&start)..self.rank(&end) } else { 0..0 };
        Stretch { rows: self, subkeys: start..end, ranks }
    }

    /// The rows that the head counts. Every kind keeps them in its first space.
    pub fn counted(self) -> Stretch<'a> {
        self.space(0)
    }

    /// This space and each before it must have as many rows as the head counts.
    pub(super) fn space(self, space: u8) -> Stretch<'a> {
        let (start, subkeys) =
            (usize::from(space) * self.len(), subkey(space, &[])..subkey(space + 1, &[]));
        Stretch { rows: self, subkeys, ranks: start..start + self.len() }
    }
}

impl<'a> Stretch<'a> {
    pub fn len(&self) -> usize {
        self.ranks.len()
    }

    pub fn is_empty(&self) -> bool {
        self.ranks.is_empty()
    }

    pub fn get(&self, index: usize) -> Option<Element<'a>> {
        let after = self.len().checked_sub(index)?.checked_sub(1)?;
        let passed = index.min(after);
        let walk = (passed <= MAX_WALKED_ROWS).then(|| self.iter(after < index));
        walk.and_then(|rows| self.rows.while_cheap(rows).nth(passed))
            .or_else(|| self.rows.at_rank(self.ranks.start + index))
    }

    pub fn first(&self) -> Option<Element<'a>> {
        self.iter(false).next()
    }

    pub fn last(&self) -> Option<Element<'a>> {
        self.iter(true).next()
    }

    pub fn iter(&self, is_reversed: bool) -> impl Iterator<Item = Element<'a>> + use<'a> {
        let from = if is_reversed { &self.subkeys.end } else { &self.subkeys.start };
        self.walk(Some(from), is_reversed, self.len())
    }

    /// The rows with these indexes, which count from the end if it `is_reversed`.
    pub fn slice(
        &self,
        indexes: Range<usize>,
        is_reversed: bool,
    ) -> impl Iterator<Item = Element<'a>> + use<'a> {
        let count = indexes.end.min(self.len()).saturating_sub(indexes.start);
        let from = match (indexes.start, is_reversed) {
            _ if count == 0 => None,
            (0, false) => Some(&self.subkeys.start[..]),
            (0, true) => Some(&self.subkeys.end[..]),
            (skipped, false) => self.get(skipped).map(|row| row.0),
            (skipped, true) => self.get(self.len() - skipped).map(|row| row.0),
        };
        self.walk(from, is_reversed, count)
    }

    /// The rows with these indexes, which must not fall.
    pub fn pick(&self, indexes: impl Iterator<Item = usize>) -> impl Iterator<Item = Element<'a>> {
        let (mut rest, mut at) = (None, 0);
        indexes.filter_map(move |index| {
            let passed = index - std::mem::replace(&mut at, index);
            let walk = rest.as_mut().filter(|_| passed <= MAX_WALKED_ROWS);
            if walk.is_none_or(|rows| self.rows.while_cheap(rows).take(passed).count() < passed) {
                rest = Some(self.slice(index..self.len(), false).peekable());
            }
            rest.as_mut()?.peek().copied()
        })
    }

    fn walk(
        &self,
        from: Option<&[u8]>,
        is_reversed: bool,
        count: usize,
    ) -> impl Iterator<Item = Element<'a>> + use<'a> {
        let from = from.filter(|_| count > 0);
        let forward = from.filter(|_| !is_reversed).map(|from| self.rows.starting_at(from));
        let backward = from.filter(|_| is_reversed).map(|from| self.rows.before(from));
        forward.into_iter().flatten().chain(backward.into_iter().flatten()).take(count)
    }
}
