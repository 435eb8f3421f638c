//! Sorts by a few bytes of the keys at a time, which are kept beside the items. So a pass reads each
//! key once, where comparing the keys themselves would miss the cache at every step.

use std::cmp::Reverse;
use std::ops::Range;

/// How far ahead of the item being read its successors are prefetched.
pub const PREFETCH_ITEMS: usize = 8;
/// How many bytes of the keys one pass orders them by.
const DIGIT_BYTES: usize = 7;

/// Puts the last key first. The keys must differ. `digit_at` gives the [`digit`] of an item's key
/// without so many of its first bytes. The numbers are the sort's own.
#[inline]
pub fn sort_backwards<T>(
    items: &mut [(u64, T)],
    digit_at: impl Fn(&T, usize) -> u64,
    prefetch: impl Fn(&T),
) {
    let mut unsorted: Vec<(Range<usize>, usize)> = vec![(0..items.len(), 0)];
    while let Some((range, depth)) = unsorted.pop() {
        let (mut start, part) = (range.start, &mut items[range]);
        for index in 0..part.len() {
            part.get(index + PREFETCH_ITEMS).inspect(|(_, later)| prefetch(later));
            part[index].0 = digit_at(&part[index].1, depth);
        }
        part.sort_unstable_by_key(|&(digit, _)| Reverse(digit));
        // No two keys are equal, so those with equal digits go on past them.
        for ties in part.chunk_by(|a, b| a.0 == b.0) {
            if ties.len() > 1 {
                unsorted.push((start..start + ties.len(), depth + DIGIT_BYTES));
            }
            start += ties.len();
        }
    }
}

/// The first few bytes, and then how many there are, or one more if others follow.
#[inline]
pub fn digit(bytes: &[u8]) -> u64 {
    let mut digit = bytes
        .first_chunk()
        .copied()
        .unwrap_or_else(|| std::array::from_fn(|index| bytes.get(index).copied().unwrap_or(0)));
    digit[DIGIT_BYTES] = bytes.len().min(DIGIT_BYTES + 1) as u8;
    u64::from_be_bytes(digit)
}
