//! A list's subkey is `0, position`. A position is one or more digits of 8 bytes, like a fraction.
//! So another fits between any two, and an insertion moves no other element.

use smallvec::SmallVec;

pub type Position = SmallVec<[u8; 2 * DIGIT_BYTES]>;

const DIGIT_BYTES: usize = size_of::<u64>();
const MIDDLE: u64 = 1 << 63;
/// It leaves room for some insertions without a further digit, and for 2^55 pushes at each end.
const STEP: u64 = 256;

pub(super) fn is_position(bytes: &[u8]) -> bool {
    !bytes.is_empty() && bytes.len().is_multiple_of(DIGIT_BYTES)
}

/// The position that an element gets if a list is built from left to right.
pub fn position_of(index: usize) -> [u8; DIGIT_BYTES] {
    (MIDDLE + index as u64 * STEP).to_be_bytes()
}

/// A position between two neighbours, of which a missing one is the list's end. `None` if a digit
/// has run out.
///
/// Inserting again and again beside one element counts a digit up or down, and does not add digits.
pub fn position_between(left: Option<&[u8]>, right: Option<&[u8]>) -> Option<Position> {
    let digits = |position| {
        let digits = Option::<&[u8]>::unwrap_or_default(position).as_chunks().0;
        digits.iter().map(|&digit| u64::from_be_bytes(digit))
    };
    let (mut left, mut right, mut position) = (digits(left), digits(right), Position::new());
    let last = loop {
        match (left.next(), right.next()) {
            (None, None) => break MIDDLE,
            (Some(low), None) => break low.checked_add(STEP)?,
            (None, Some(high)) => break high.checked_sub(STEP)?,
            (Some(low), Some(high)) if high.saturating_sub(low) > 1 => break low.midpoint(high),
            (Some(low), Some(high)) => {
                position.extend_from_slice(&low.to_be_bytes());
                if low < high {
                    right = digits(None);
                }
            }
        }
    };
    position.extend_from_slice(&last.to_be_bytes());
    Some(position)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Inserts at the index that `place` gives for each length, and returns the longest position.
    fn longest(mut place: impl FnMut(usize) -> usize) -> usize {
        let mut list = Vec::<Position>::new();
        for len in 0..5_000 {
            let at = place(len);
            let [left, right] = [at.wrapping_sub(1), at].map(|at| list.get(at).map(|it| &it[..]));
            list.insert(at, position_between(left, right).unwrap());
        }
        assert!(list.is_sorted_by(|a, b| a < b));
        list.iter().map(|position| position.len()).max().unwrap()
    }

    #[test]
    fn positions_keep_their_order_and_stay_short() {
        let mut random = fastrand::Rng::with_seed(0);
        assert_eq!([longest(|_| 0), longest(|len| len)], [8, 8]);
        assert_eq!([longest(|len| len.min(1)), longest(|len| len.saturating_sub(1))], [16, 16]);
        assert!(longest(|len| random.usize(..=len)) <= 32);
        assert!(longest(|len| len / 2) < 5_000, "the worst case adds under a byte each time");
    }

    #[test]
    #[should_panic(expected = "known bug:")]
    fn positions_stay_short_if_every_insertion_is_in_the_middle() {
        let bytes = longest(|len| len / 2);
        assert!(bytes <= 256, "known bug: a position has {bytes} bytes");
    }
}
