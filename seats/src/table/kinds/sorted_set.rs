//! A sorted set is a hash from each member to its score, and an index of `1, score, member`.

use std::ops::Bound;

use super::{Stretch, subkey};
use crate::table::collection::Element;
use crate::table::fields::Edit;
use crate::table::{Collection, CollectionMut, hash};

const ORDER_SPACE: u8 = 1;
const SCORE_BYTES: usize = size_of::<f64>();
const SIGN: u64 = 1 << 63;

/// Bytes that sort as the numbers do. Both zeros have the same.
pub fn score_bytes(score: f64) -> [u8; SCORE_BYTES] {
    let bits = (score + 0.0).to_bits();
    (if bits & SIGN == 0 { bits | SIGN } else { !bits }).to_be_bytes()
}

pub fn score_in(bytes: &[u8]) -> f64 {
    let bits = bytes.first_chunk().map_or(SIGN, |&bytes| u64::from_be_bytes(bytes));
    f64::from_bits(if bits & SIGN == 0 { !bits } else { bits ^ SIGN })
}

pub(super) fn is_score(bytes: &[u8]) -> bool {
    !score_in(bytes).is_nan() && score_bytes(score_in(bytes)) == bytes
}

/// The member and the score in a row of the index.
pub fn scored(row: Element<'_>) -> (&[u8], f64) {
    let [member, score] = member_and_score(row);
    (member, score_in(score))
}

/// The same, with the score's bytes.
pub fn member_and_score((subkey, _): Element<'_>) -> [&[u8]; 2] {
    [subkey.get(1 + SCORE_BYTES..), subkey.get(1..=SCORE_BYTES)].map(Option::unwrap_or_default)
}

pub fn score(set: Collection, member: &[u8]) -> Option<f64> {
    set.element(member).map(score_in)
}

/// How many members are before one that has this score.
pub fn rank(set: Collection, member: &[u8], score: f64) -> usize {
    set.rank(&subkey(ORDER_SPACE, &[&score_bytes(score), member])).saturating_sub(set.len())
}

pub fn in_order(set: Collection<'_>) -> Stretch<'_> {
    set.space(ORDER_SPACE)
}

pub fn by_score(set: Collection<'_>, min: Bound<f64>, max: Bound<f64>) -> Stretch<'_> {
    let place = |score, is_after: bool| {
        let bits = u64::from_be_bytes(score_bytes(score)).saturating_add(is_after.into());
        subkey(ORDER_SPACE, &[&bits.to_be_bytes()])
    };
    between(set, (min, max), place)
}

/// For a set whose members all have one score.
pub fn by_member<'a>(set: Collection<'a>, min: Bound<&[u8]>, max: Bound<&[u8]>) -> Stretch<'a> {
    let score = score_bytes(in_order(set).first().map_or(0.0, |row| scored(row).1));
    let place = |member, is_after| {
        subkey(ORDER_SPACE, &[&score, member, if is_after { &[0] } else { &[] }])
    };
    between(set, (min, max), place)
}

/// `place` gives the subkey just before a bound's rows, or just after them.
fn between<T>(
    set: Collection<'_>,
    (min, max): (Bound<T>, Bound<T>),
    place: impl Fn(T, bool) -> super::Subkey,
) -> Stretch<'_> {
    let edge = |bound, is_end: bool| match bound {
        Bound::Included(it) => place(it, is_end),
        Bound::Excluded(it) => place(it, !is_end),
        Bound::Unbounded => subkey(ORDER_SPACE + u8::from(is_end), &[]),
    };
    set.between(edge(min, false), edge(max, true))
}

/// Takes a member that has this score out of the order alone.
pub fn unindex(set: &mut CollectionMut, member: &[u8], score: f64) {
    set.put_over(&subkey(ORDER_SPACE, &[&score_bytes(score), member]), None, Some(Some(0)));
}

/// The member's row tells which rows of the index exist, so only that one is looked up.
pub(super) fn edit(set: &mut CollectionMut, (member, score): Edit) -> bool {
    let old = set.rows().element(member).map(|old| subkey(ORDER_SPACE, &[old, member]));
    if let Some(old) = &old {
        set.put_over(old, None, Some(Some(0)));
    }
    if let Some(score) = score {
        set.put_over(&subkey(ORDER_SPACE, &[score, member]), Some(&[]), Some(None));
    }
    let existed = set.put_over(&hash::subkey_of(member), score, Some(old.map(|_| SCORE_BYTES)));
    set.count(existed, score.is_some())
}
