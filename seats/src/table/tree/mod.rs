//! Rows in the order of their subkeys: a B-tree whose nodes are shared until they are written.
//!
//! So a snapshot of any number of rows takes constant time, and a write then copies only one path.
//! Every node has a [`Summary`] of its rows, which gives ranks and lets a walk skip whole subtrees.

mod node;
mod walk;

use braidstream_replication::Seqno;

use self::node::{Node, Split};
pub use self::walk::Direction;
use self::walk::Walk;
use crate::table::Row;
use crate::table::free::free_in_background;

/// Freeing more than this would keep a table's thread from its requests.
const MAX_BYTES_FREED_AT_ONCE: usize = 4 << 20;

#[derive(Clone, Default)]
pub struct Tree {
    root: Option<Box<Node>>,
}

/// What some rows add up to.
#[derive(Clone, Copy)]
pub struct Summary {
    /// The rows that have a value.
    pub live: usize,
    /// The rows that say that they [existed](Row::existed).
    pub existed: usize,
    /// The length of their encoding.
    pub row_bytes: usize,
    /// The deleted rows' part of that.
    pub tombstone_bytes: usize,
    /// The memory that their nodes take beside that.
    pub node_bytes: usize,
    /// No row has a higher seqno.
    pub newest: Seqno,
    /// No deleted row has a lower one.
    oldest_tombstone: Seqno,
}

impl Tree {
    #[inline]
    pub fn summary(&self) -> Summary {
        self.root.as_ref().map_or(Summary::EMPTY, |root| root.summary)
    }

    pub fn allocated_bytes(&self) -> usize {
        let Summary { row_bytes, node_bytes, .. } = self.summary();
        size_of::<Node>() + row_bytes + node_bytes
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.root.is_none()
    }

    pub fn get(&self, subkey: &[u8]) -> Option<Row<'_>> {
        self.root.as_ref()?.get(subkey)
    }

    /// The live rows before this subkey. If it `hides` rows below, those are taken off.
    pub fn count_before(&self, subkey: &[u8], hides: bool) -> isize {
        let count = |live, existed| live as isize - if hides { existed as isize } else { 0 };
        self.root.as_ref().map_or(0, |root| root.count_before(subkey, &count))
    }

    /// Walks away from the place where `is_before` turns from true to false.
    ///
    /// It leaves out each row and subtree whose summary is not `wanted`.
    pub fn walk<W: Fn(&Summary) -> bool>(
        &self,
        direction: Direction,
        is_before: impl Fn(&[u8]) -> bool,
        wanted: W,
    ) -> Walk<'_, W> {
        Walk::new(self.root.as_deref(), direction, &is_before, wanted)
    }

    /// Replaces the row that has this subkey, if any, by what `replace` makes of it.
    pub fn update<'a>(
        &mut self,
        subkey: &[u8],
        replace: impl FnOnce(Option<Row>) -> Option<Row<'a>>,
    ) {
        let split =
            self.root.get_or_insert_with(|| Box::new(Node::empty())).update(subkey, replace);
        self.balance_root(split);
    }

    /// Whether [`Self::purge`] has work to do.
    pub fn may_have_tombstones_up_to(&self, seqno: Seqno) -> bool {
        self.summary().may_have_tombstones_up_to(seqno)
    }

    /// Frees the deleted rows up to a seqno, in at most so many leaves.
    pub fn purge(&mut self, up_to: Seqno, leaves: usize) {
        for _ in 0..leaves {
            match &mut self.root {
                Some(root) if root.summary.may_have_tombstones_up_to(up_to) => {
                    root.purge_leaf(up_to)
                }
                _ => return,
            }
            self.balance_root(Split::Evenly);
        }
    }

    /// Moves so many leaves to new memory, from a subkey on, unless a snapshot shares them. Returns
    /// where to go on, if any are left.
    pub fn relocate(&mut self, from: Vec<u8>, leaves: usize) -> Option<Vec<u8>> {
        let root = self.root.as_mut()?;
        (0..leaves).try_fold(from, |from, _| root.relocate_leaf(&from))
    }

    fn balance_root(&mut self, split: Split) {
        self.root.take_if(|root| root.is_empty());
        if let Some(root) = &mut self.root {
            root.balance_as_root(split);
        }
    }
}

impl Drop for Tree {
    #[inline]
    fn drop(&mut self) {
        if let Some(root) = self.root.take_if(|it| it.summary.row_bytes > MAX_BYTES_FREED_AT_ONCE) {
            free_in_background(root);
        }
    }
}

impl Summary {
    const EMPTY: Self = Self {
        live: 0,
        existed: 0,
        row_bytes: 0,
        tombstone_bytes: 0,
        node_bytes: 0,
        newest: 0,
        oldest_tombstone: Seqno::MAX,
    };

    #[inline]
    fn of(row: Row) -> Self {
        let (existed, bytes) = (row.existed.into(), row.byte_len());
        let summary = Self { existed, row_bytes: bytes, newest: row.seqno, ..Self::EMPTY };
        match row.value {
            Some(_) => Self { live: 1, ..summary },
            None => Self { tombstone_bytes: bytes, oldest_tombstone: row.seqno, ..summary },
        }
    }

    #[inline]
    fn plus(self, other: Self) -> Self {
        Self {
            live: self.live + other.live,
            existed: self.existed + other.existed,
            row_bytes: self.row_bytes + other.row_bytes,
            node_bytes: self.node_bytes + other.node_bytes,
            tombstone_bytes: self.tombstone_bytes + other.tombstone_bytes,
            newest: self.newest.max(other.newest),
            oldest_tombstone: self.oldest_tombstone.min(other.oldest_tombstone),
        }
    }

    /// The two seqnos are only bounds, so they need not follow.
    #[inline]
    fn minus(self, part: Self) -> Self {
        let tombstone_bytes = self.tombstone_bytes - part.tombstone_bytes;
        Self {
            live: self.live - part.live,
            existed: self.existed - part.existed,
            row_bytes: self.row_bytes - part.row_bytes,
            node_bytes: self.node_bytes - part.node_bytes,
            tombstone_bytes,
            newest: self.newest,
            // No purge visits a node without tombstones, so nothing else would raise this bound.
            oldest_tombstone: if tombstone_bytes > 0 { self.oldest_tombstone } else { Seqno::MAX },
        }
    }

    fn may_have_tombstones_up_to(&self, seqno: Seqno) -> bool {
        self.tombstone_bytes > 0 && self.oldest_tombstone <= seqno
    }
}
