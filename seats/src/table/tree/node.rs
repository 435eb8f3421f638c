//! The tree's nodes, and how they are split and joined.

use std::cmp::Ordering;
use std::mem::{replace, take};
use std::ops::Range;

use braidstream_replication::Seqno;
use braidstream_replication::codec::Reader;
use braidstream_replication::prefetch::{prefetch_all, prefetch_slice};
use smallvec::SmallVec;
use triomphe::Arc;

use super::Summary;
use crate::table::Row;
use crate::table::raw::SharedBytes;

/// A leaf is searched row by row, and copied by each write. Only a leaf of one row can be larger.
const MAX_LEAF_BYTES: usize = 1 << 10;
const MAX_CHILDREN: usize = 32;
const SEARCH_GROUP: usize = 4;
const INLINE_WORDS: usize = 4;
/// A node that is less than one part in this full is joined with a neighbour, if the two fit in one.
const MIN_FILL_DIVISOR: usize = 3;
/// What a child takes beside its rows: its place in its parent, and the allocator's rounding.
const CHILD_OVERHEAD_BYTES: usize = size_of::<Node>() + 64;

#[derive(Clone)]
pub struct Node {
    /// After the subkeys of the nodes before it, and at most its own first. A first child's is unused.
    floor: SmallVec<[u8; 16]>,
    pub summary: Summary,
    pub body: Body,
}

#[derive(Clone)]
pub enum Body {
    /// Rows, end to end.
    Leaf(SharedBytes),
    Branch(Arc<Vec<Node>>),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Split {
    Evenly,
    /// For a node that has grown at its end. Rows that come in order then leave nodes behind that are
    /// nearly full, and yet have room for a row to grow.
    NearTheEnd,
}

/// The index of the child in which `is_before` turns from true to false.
#[inline]
pub fn child_at(children: &[Node], is_before: impl Fn(&[u8]) -> bool) -> usize {
    // A plain binary search would wait for memory at each of its steps. This one waits twice.
    let (groups, _) = children[1..].as_chunks::<SEARCH_GROUP>();
    groups.iter().for_each(|[.., last]| prefetch_all(&last.floor));
    let first = SEARCH_GROUP * groups.partition_point(|[.., last]| is_before(&last.floor));
    let group = &children[first..children.len().min(first + SEARCH_GROUP)];
    prefetch_slice(group);
    first + group[1..].partition_point(|child| is_before(&child.floor))
}

#[inline]
fn child_with(children: &[Node], subkey: &[u8]) -> usize {
    child_at(children, |floor| compare(floor, subkey).is_le())
}

/// The order of slices. Subkeys mostly differ in their first words, and a call to `memcmp` would cost
/// more than comparing those.
#[inline(always)]
fn compare(mut a: &[u8], mut b: &[u8]) -> Ordering {
    for _ in 0..INLINE_WORDS {
        let (Some(left), Some(right)) = (a.split_first_chunk(), b.split_first_chunk()) else {
            return a.iter().cmp(b);
        };
        if left.0 != right.0 {
            return u64::from_be_bytes(*left.0).cmp(&u64::from_be_bytes(*right.0));
        }
        (a, b) = (left.1, right.1);
    }
    a.cmp(b)
}

#[inline]
fn prefetched(leaf: &[u8]) -> &[u8] {
    prefetch_slice(&leaf[..leaf.len().min(MAX_LEAF_BYTES)]);
    leaf
}

/// Where in a leaf the row with this subkey is, or would be.
#[inline]
fn find<'a>(leaf: &'a [u8], subkey: &[u8]) -> (Range<usize>, Option<Row<'a>>) {
    let mut reader = Reader(prefetched(leaf));
    loop {
        let start = leaf.len() - reader.0.len();
        let Ok(row) = Row::read(&mut reader) else { return (start..start, None) };
        match compare(row.subkey, subkey) {
            Ordering::Less => {}
            Ordering::Equal => return (start..leaf.len() - reader.0.len(), Some(row)),
            Ordering::Greater => return (start..start, None),
        }
    }
}

fn summary_of(children: &[Node]) -> Summary {
    children.iter().fold(Summary::EMPTY, |sum, child| {
        let node_bytes = child.summary.node_bytes + CHILD_OVERHEAD_BYTES + child.floor.len();
        sum.plus(Summary { node_bytes, ..child.summary })
    })
}

impl Node {
    pub fn empty() -> Self {
        Self::leaf(&[])
    }

    fn leaf(rows: &[Row]) -> Self {
        let summary = rows.iter().copied().map(Summary::of).fold(Summary::EMPTY, Summary::plus);
        let bytes = SharedBytes::new(summary.row_bytes, |out| {
            rows.iter().for_each(|row| row.write(out));
        });
        Self { floor: SmallVec::new(), summary, body: Body::Leaf(bytes) }
    }

    fn branch(mut children: Vec<Self>) -> Self {
        children.shrink_to_fit();
        let summary = summary_of(&children);
        Self { floor: SmallVec::new(), summary, body: Body::Branch(Arc::new(children)) }
    }

    pub fn is_empty(&self) -> bool {
        self.fill().0 == 0
    }

    pub fn get(&self, subkey: &[u8]) -> Option<Row<'_>> {
        match &self.body {
            Body::Leaf(leaf) => find(leaf.bytes(), subkey).1,
            Body::Branch(children) => children[child_with(children, subkey)].get(subkey),
        }
    }

    pub fn count_before(&self, subkey: &[u8], count: &impl Fn(usize, usize) -> isize) -> isize {
        match &self.body {
            Body::Leaf(leaf) => {
                let rows = Row::read_all(prefetched(leaf.bytes()));
                let before = rows.take_while(|row| compare(row.subkey, subkey).is_lt());
                before.map(|row| count(row.value.is_some().into(), row.existed.into())).sum()
            }
            Body::Branch(children) => {
                let at = child_with(children, subkey);
                let before =
                    children[..at].iter().map(|it| count(it.summary.live, it.summary.existed));
                before.sum::<isize>() + children[at].count_before(subkey, count)
            }
        }
    }

    /// Returns how to split this node, should it have become too large.
    pub fn update<'a>(
        &mut self,
        subkey: &[u8],
        replace: impl FnOnce(Option<Row>) -> Option<Row<'a>>,
    ) -> Split {
        match &mut self.body {
            Body::Leaf(leaf) => {
                let (bytes, (place, old)) = (leaf.bytes(), find(leaf.bytes(), subkey));
                let new = replace(old);
                let split =
                    if place.start == bytes.len() { Split::NearTheEnd } else { Split::Evenly };
                let [removed, added] = [old, new].map(|it| it.map_or(Summary::EMPTY, Summary::of));
                self.summary = self.summary.minus(removed).plus(added);
                *leaf = SharedBytes::new(self.summary.row_bytes, |out| {
                    out.push(&bytes[..place.start]);
                    new.inspect(|row| row.write(out));
                    out.push(&bytes[place.end..]);
                });
                split
            }
            Body::Branch(children) => {
                let children = Arc::make_mut(children);
                let at = child_with(children, subkey);
                let others = self.summary.minus(children[at].summary);
                let (split, is_last) =
                    (children[at].update(subkey, replace), at + 1 == children.len());
                self.summary = match balance(children, at, split) {
                    true => summary_of(children),
                    false => others.plus(children[at].summary),
                };
                if is_last { split } else { Split::Evenly }
            }
        }
    }

    pub fn purge_leaf(&mut self, up_to: Seqno) {
        match &mut self.body {
            Body::Leaf(leaf) => {
                let is_kept = |row: &Row| row.value.is_some() || row.seqno > up_to;
                let kept = Vec::from_iter(Row::read_all(leaf.bytes()).filter(is_kept));
                *self = Self { floor: take(&mut self.floor), ..Self::leaf(&kept) };
            }
            Body::Branch(children) => {
                let children = Arc::make_mut(children);
                let has_any = |child: &Self| child.summary.may_have_tombstones_up_to(up_to);
                if let Some(at) = children.iter().position(has_any) {
                    children[at].purge_leaf(up_to);
                    balance(children, at, Split::Evenly);
                }
                self.summary = summary_of(children);
            }
        }
    }

    pub fn relocate_leaf(&mut self, subkey: &[u8]) -> Option<Vec<u8>> {
        match &mut self.body {
            Body::Leaf(leaf) => {
                if leaf.is_worth_relocating() {
                    *leaf = leaf.relocated();
                }
                None
            }
            Body::Branch(children) => {
                let at = child_with(children, subkey);
                if at == 0 {
                    *children = Arc::new(children.to_vec());
                }
                let next = Arc::make_mut(children)[at].relocate_leaf(subkey);
                next.or_else(|| Some(children.get(at + 1)?.floor.to_vec()))
            }
        }
    }

    /// Adds a level above a root that is too large, and removes those that have one child.
    pub fn balance_as_root(&mut self, split: Split) {
        if self.is_overfull() {
            let mut children = vec![replace(self, Self::empty())];
            balance(&mut children, 0, split);
            *self = Self::branch(children);
        }
        while let Body::Branch(children) = &self.body
            && let [only] = &children[..]
        {
            *self = only.clone();
        }
    }

    /// How much it holds, and how much it may.
    #[inline]
    fn fill(&self) -> (usize, usize) {
        match &self.body {
            Body::Leaf(_) => (self.summary.row_bytes, MAX_LEAF_BYTES),
            Body::Branch(children) => (children.len(), MAX_CHILDREN),
        }
    }

    #[inline]
    fn is_overfull(&self) -> bool {
        let (held, limit) = self.fill();
        held > limit
            && !matches!(&self.body, Body::Leaf(it) if Row::read_all(it.bytes()).nth(1).is_none())
    }

    /// Takes off its second part.
    fn split(&mut self, split: Split) -> Self {
        let kept = |count: usize| if split == Split::Evenly { count / 2 } else { count * 7 / 8 };
        let (first, second, floor) = match &mut self.body {
            Body::Leaf(leaf) => {
                let rows = Vec::from_iter(Row::read_all(leaf.bytes()));
                let (first, second) = rows.split_at(kept(rows.len()));
                let (last, next) = (first[first.len() - 1].subkey, second[0].subkey);
                let shared = last.iter().zip(next).take_while(|(a, b)| a == b).count();
                (Self::leaf(first), Self::leaf(second), SmallVec::from_slice(&next[..=shared]))
            }
            Body::Branch(children) => {
                let mut first = take(Arc::make_mut(children));
                let second = first.split_off(kept(first.len()));
                let floor = second[0].floor.clone();
                (Self::branch(first), Self::branch(second), floor)
            }
        };
        *self = Self { floor: take(&mut self.floor), ..first };
        Self { floor, ..second }
    }

    /// Takes in the node after it.
    fn join(&mut self, next: Self) {
        let joined = match (&mut self.body, next.body) {
            (Body::Leaf(first), Body::Leaf(second)) => {
                let rows = [first.bytes(), second.bytes()].into_iter().flat_map(Row::read_all);
                Self::leaf(&Vec::from_iter(rows))
            }
            (Body::Branch(first), Body::Branch(second)) => {
                let (mut all, mut second) =
                    (take(Arc::make_mut(first)), Arc::unwrap_or_clone(second));
                second[0].floor = next.floor;
                all.append(&mut second);
                Self::branch(all)
            }
            _ => unreachable!("all leaves are at one depth"),
        };
        *self = Self { floor: take(&mut self.floor), ..joined };
    }
}

/// Splits, joins or removes a child whose size has changed. Returns whether it did.
fn balance(children: &mut Vec<Node>, at: usize, split: Split) -> bool {
    let (held, limit) = children[at].fill();
    let has_room = |&at: &usize| children.get(at).is_some_and(|it| it.fill().0 + held <= limit);
    if children[at].is_overfull() {
        let second = children[at].split(split);
        children.reserve_exact(1);
        children.insert(at + 1, second);
        // A half is still too large if its rows are longer than the other's.
        for half in [at + 1, at] {
            if children[half].is_overfull() {
                balance(children, half, Split::Evenly);
            }
        }
    } else if held == 0 {
        children.remove(at);
    } else if held < limit / MIN_FILL_DIVISOR
        && let Some(other) = [at.wrapping_sub(1), at + 1].into_iter().find(has_room)
    {
        let second = children.remove(at.max(other));
        children[at.min(other)].join(second);
    } else {
        return false;
    }
    true
}
