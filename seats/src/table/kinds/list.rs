//! A list's subkey is `0, position`. A position is one or more digits of 8 bytes, like a fraction.
//! So another fits between any two, and most insertions move no other element.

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

/// A position between two neighbours, of which a missing one is the list's end. `None` if they are
/// equal but for trailing zeros.
///
/// Inserting again and again beside one element counts a digit up or down, and does not add digits.
pub fn position_between(left: Option<&[u8]>, right: Option<&[u8]>) -> Option<Position> {
    let limit = right;
    let (mut left, mut right, mut position) = (digits(left), digits(right), Position::new());
    let last = loop {
        match (left.next(), right.next()) {
            (None, None) => break MIDDLE,
            (Some(low), None) if low <= u64::MAX - STEP => break low + STEP,
            (None, Some(high)) if high > STEP => break high - STEP,
            (Some(low), Some(high)) if high.saturating_sub(low) > 1 => break low.midpoint(high),
            (low, high) => {
                let low = low.unwrap_or(0);
                position.extend_from_slice(&low.to_be_bytes());
                if Some(low) < high {
                    right = digits(None);
                }
            }
        }
    };
    position.extend_from_slice(&last.to_be_bytes());
    limit.is_none_or(|limit| *position < *limit).then_some(position)
}

/// Whether a new position shows that its surroundings should be [`spread`].
pub fn is_crowded(position: &[u8], neighbours: [Option<&[u8]>; 2]) -> bool {
    position.len()
        > neighbours.iter().flatten().map(|it| it.len()).fold(2 * DIGIT_BYTES, usize::max)
}

/// So many positions at equal distances between two, if two digits past their common ones have room.
pub fn spread(left: &[u8], right: &[u8], count: usize) -> Option<Vec<Position>> {
    let common = digits(Some(left)).zip(digits(Some(right))).take_while(|(a, b)| a == b).count();
    let [low, high] = [left, right].map(|position| {
        let next = digits(Some(position)).skip(common).chain([0, 0]).take(2);
        next.fold(0, |number, digit| number << u64::BITS | u128::from(digit))
    });
    let gap = Some(high.saturating_sub(low) / (count as u128 + 1)).filter(|&gap| gap >= 4)?;
    // A last digit of 0 would leave no room between a position and its prefix. And version 0.6.0
    // refuses an insertion if counting a digit up or down takes it out of its range.
    let margin = (gap / 4).min(MIDDLE as u128 / 2) as u64;
    let position = |n: u128| {
        let number = low + n * gap;
        let last = (number as u64).clamp(margin, u64::MAX - margin);
        let tail = [(number >> u64::BITS) as u64, last].map(u64::to_be_bytes);
        [&left[..common * DIGIT_BYTES], tail.as_flattened()].concat()
    };
    Some((1..=count as u128).map(|n| position(n).into()).collect())
}

fn digits(position: Option<&[u8]>) -> impl Iterator<Item = u64> {
    position.unwrap_or_default().as_chunks().0.iter().map(|&digit| u64::from_be_bytes(digit))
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
    fn spread_positions_leave_their_last_digits_room_to_count() {
        for count in 1..500 {
            for position in spread(&position_of(0), &position_of(1), count).unwrap() {
                let last = digits(Some(&position)).last().unwrap();
                assert!(last.min(u64::MAX - last) > STEP << 32, "{count}: {last}");
            }
        }
    }

    #[test]
    fn there_is_room_beside_spread_positions_whatever_their_digits() {
        let position =
            |digits: &[u64]| Vec::from_iter(digits.iter().flat_map(|it| it.to_be_bytes()));
        let bounds = [&[7][..], &[7, 0, 1], &[7, 1], &[7, u64::MAX], &[8], &[8, 200]].map(position);
        for [left, right] in bounds.array_windows() {
            let inner = spread(left, right, 3).unwrap_or_default();
            let inner = inner.iter().map(|it| &it[..]);
            let all = Vec::from_iter([&left[..]].into_iter().chain(inner).chain([&right[..]]));
            for &[left, right] in all.array_windows() {
                let middle = position_between(Some(left), Some(right)).unwrap();
                assert!(left < &middle[..] && &middle[..] < right);
            }
        }
    }
}
