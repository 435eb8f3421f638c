//! A scan of the runs, in the order of their keys.
//!
//! A cursor is too short to hold a key, and a block's number would not outlast a merge. So the table
//! remembers where each scan is, and the cursor names that bookmark.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

use braidstream_log::run::{Entry, Line, Run};

use super::Disk;
use super::cursor::{Cursor, key_after};
use crate::Database;
use crate::table::scan::SCAN_STEP_BYTES;
use crate::table::tree::Direction;

/// A bookmark's number fits in this many bits.
pub const BOOKMARK_BITS: u32 = 23;
/// How many keys and tombstones one step passes.
const STEP_ENTRIES: usize = 256;
/// It ends sooner once it has loaded about this much to get past collections, whose rows may be large.
const STEP_ROW_BYTES: usize = 4 << 20;
/// A request has no room for more blocks than about this.
const MAX_BLOCKS_AHEAD: usize = 32 << 10;
/// A table forgets its oldest bookmarks past this many, since most belong to scans that were given up.
const USUAL_BOOKMARKS: usize = 128;
/// A scan that misses its own shows that they did not, and makes room for one more scan's...
const BOOKMARKS_PER_SCAN: usize = 2;
/// ...up to either of these.
const MAX_BOOKMARKS: usize = 8 << 10;
const MAX_BOOKMARK_BYTES: usize = 256 << 10;
/// Past those, a scan that has missed its own waits for a place. One that is this old is free again.
const ABANDONED_AFTER: Duration = Duration::from_secs(10);

/// One count for all tables, so that a table never mistakes the cursor of one that it has replaced.
static NEXT_BOOKMARK: AtomicU32 = AtomicU32::new(0);

#[derive(Default)]
pub(super) struct Bookmarks {
    /// Oldest first.
    all: RefCell<VecDeque<Bookmark>>,
    /// How often one has been missed.
    misses: Cell<usize>,
}

struct Bookmark {
    number: u32,
    /// The one that its step began at, which is kept in case that step's reply is lost.
    previous: Option<u32>,
    next_key: Vec<u8>,
    made_at: Instant,
    /// Its step was the scan's last. That may yet be repeated, so it stays while there is room.
    has_ended: bool,
}

impl Bookmarks {
    fn resume(&self, number: u32) -> Option<Vec<u8>> {
        let mut all = self.all.borrow_mut();
        let Some(found) = all.iter().rfind(|it| it.number == number) else {
            self.misses.update(|count| count + 1);
            return None;
        };
        let (previous, next_key) = (found.previous, found.next_key.clone());
        all.retain(|it| Some(it.number) != previous);
        Some(next_key)
    }

    /// Whether a further scan would push out one that is under way. If each that had lost its place
    /// took another's, none would end.
    fn are_all_in_use(&self) -> bool {
        let all = self.all.borrow();
        let in_use = all.iter().filter(|it| !it.has_ended);
        let Some(oldest) = in_use.clone().next() else { return false };
        let (count, bytes) = in_use.fold((0, 0), |sum, it| (sum.0 + 1, sum.1 + it.next_key.len()));
        let has_room = count + BOOKMARKS_PER_SCAN <= MAX_BOOKMARKS
            && bytes + BOOKMARKS_PER_SCAN * bytes / count <= MAX_BOOKMARK_BYTES;
        !has_room && oldest.made_at.elapsed() < ABANDONED_AFTER
    }

    /// The key that a step starts at. `None` if it must wait, and try the same bookmark again.
    fn start(&self, bookmark: Option<u32>) -> Option<Vec<u8>> {
        let Some(number) = bookmark else { return Some(Vec::new()) };
        self.resume(number).or_else(|| (!self.are_all_in_use()).then(Vec::new))
    }

    fn add(&self, previous: Option<u32>, next_key: &[u8]) -> u32 {
        let mut all = self.all.borrow_mut();
        // A step that is repeated must not crowd out other scans, or its own start.
        let is_same = |it: &&Bookmark| it.previous == previous && it.next_key == next_key;
        if let Some(same) = previous.and_then(|_| all.iter().find(is_same)) {
            return same.number;
        }
        let number = NEXT_BOOKMARK.fetch_add(1, Relaxed) % (1 << BOOKMARK_BITS);
        let (next_key, made_at) = (next_key.to_vec(), Instant::now());
        all.push_back(Bookmark { number, previous, next_key, made_at, has_ended: false });
        let limit = MAX_BOOKMARKS.min(USUAL_BOOKMARKS + BOOKMARKS_PER_SCAN * self.misses.get());
        while all.len() > limit
            || all.iter().map(|it| it.next_key.len()).sum::<usize>() > MAX_BOOKMARK_BYTES
        {
            let oldest = all.iter().position(|it| it.has_ended).unwrap_or(0);
            all.remove(oldest);
        }
        number
    }

    fn end(&self, number: Option<u32>) {
        let mut all = self.all.borrow_mut();
        let Some(at) = all.iter().position(|it| Some(it.number) == number) else { return };
        let ended = all.remove(at).map(|it| Bookmark { has_ended: true, ..it });
        all.extend(ended);
        // A crowd that moves from table to table must not leave thousands in each.
        let beyond_usual =
            (0..all.len()).rev().filter(|&at| all[at].has_ended).nth(USUAL_BOOKMARKS);
        if let Some(oldest) = beyond_usual {
            all.remove(oldest);
            all.shrink_to_fit();
        }
    }
}

impl Disk {
    /// The next few keys that are live in the runs, and where to go on if any are left. It starts from
    /// the first key if there is no bookmark, or that has been forgotten.
    ///
    /// With a database it may leave out the others' keys.
    pub fn scan(
        &self,
        bookmark: Option<u32>,
        database: Option<Database>,
    ) -> (Vec<&[u8]>, Option<u32>) {
        let Some(from) = self.bookmarks.start(bookmark) else { return (Vec::new(), bookmark) };
        let (keys, next) = self.live_keys_from(&from);
        let next =
            next.and_then(|key| database.map_or(Some(key.into()), |it| it.first_own_from(key)));
        match next {
            _ if self.reads.is_incomplete() => (Vec::new(), None),
            Some(key) => (keys, Some(self.bookmarks.add(bookmark, &key))),
            None => {
                self.bookmarks.end(bookmark);
                (keys, None)
            }
        }
    }

    /// One step's keys, and the key that follows them.
    pub fn live_keys_from(&self, from: &[u8]) -> (Vec<&[u8]>, Option<&[u8]>) {
        let runs = self.stack.runs().iter().filter(|run| run.block_count() > 0);
        let row_bytes = Cell::new(0);
        let mut walks =
            Vec::from_iter(runs.map(|run| self.keys_in(run, from, &row_bytes).peekable()));
        let (mut keys, mut passed, mut bytes) = (Vec::new(), 0, 0);
        let next = loop {
            // Of equal keys this takes the first, which is the newest run's.
            let firsts = walks.iter_mut().filter_map(|walk| walk.peek().copied());
            let Some(entry) = firsts.min_by_key(|entry| entry.key) else { break None };
            let is_full = passed == STEP_ENTRIES || passed > 0 && row_bytes.get() > STEP_ROW_BYTES;
            if is_full || bytes + entry.key.len() > SCAN_STEP_BYTES {
                break Some(entry.key);
            }
            // Older versions have been read too.
            let versions =
                walks.iter_mut().filter_map(|walk| walk.next_if(|it| it.key == entry.key));
            let read_bytes: usize = versions.map(|it| it.value.len()).sum();
            keys.extend((entry.kind != 0).then_some(entry.key));
            (passed, bytes) = (passed + 1, bytes + entry.key.len() + read_bytes);
        };
        (keys, next)
    }

    /// Asks for the blocks that steps from this key on will need, as far as keys have the prefix.
    pub fn read_keys_ahead(&self, from: &[u8], prefix: &[u8]) {
        let blocks = self.stack.runs().iter().filter(|run| run.block_count() > 0).flat_map(|run| {
            let indexes = std::iter::successors(Some(run.seek(from, None)), move |&index| {
                let next = match run.line(index) {
                    // A step goes from a collection's first row to its last.
                    Line { key, subkey: Some(_), .. } => run.seek(&key_after(key), None),
                    _ => index,
                };
                Some(next.max(index + 1))
                    .filter(|&it| it < run.block_count() && run.line(it).key.starts_with(prefix))
            });
            indexes.filter(|&it| !run.line(it).is_lone_row).map(move |index| (run, index))
        });
        blocks.take(MAX_BLOCKS_AHEAD).for_each(|(run, index)| _ = self.reads.block(run, index));
    }

    /// The keys' own entries, from this key on. To skip a key's rows it may load the first and the last,
    /// and adds roughly their size to `row_bytes`.
    fn keys_in<'a, 'b>(
        &'a self,
        run: &'a Arc<Run>,
        from: &[u8],
        row_bytes: &'b Cell<usize>,
    ) -> impl Iterator<Item = Entry<'a>> + use<'a, 'b> {
        let start = move |key: &[u8]| {
            let blocks = 0..=run.block_count() - 1;
            Cursor::new((&self.reads, run), Direction::Forward, (key, None), blocks, None)
        };
        let mut cursor = start(from);
        std::iter::from_fn(move || match cursor.next()? {
            Entry { key, subkey: Some(_), .. } => {
                row_bytes.update(|bytes| bytes + cursor.largest_block_bytes());
                cursor = start(&key_after(key));
                cursor.next()
            }
            entry => Some(entry),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEY_BYTES: usize = 128;

    /// Whether so many scans of 20 steps end, if they take turns for so many rounds.
    fn all_end(scans: usize, rounds: usize) -> bool {
        let (bookmarks, mut cursors) = (Bookmarks::default(), vec![None; scans]);
        for _ in 0..rounds {
            cursors.retain_mut(|cursor| {
                let Some(key) = bookmarks.start(*cursor) else { return true };
                let step = key.first().copied().unwrap_or(0);
                match step {
                    20 => bookmarks.end(*cursor),
                    _ => *cursor = Some(bookmarks.add(*cursor, &[step + 1; KEY_BYTES])),
                }
                step < 20
            });
        }
        assert!(!cursors.is_empty() || bookmarks.all.borrow().len() <= 2 * USUAL_BOOKMARKS);
        cursors.is_empty()
    }

    #[test]
    fn many_scans_that_take_turns_all_go_on() {
        let bookmarks = Bookmarks::default();
        let numbers = Vec::from_iter((0..100).map(|_| bookmarks.add(None, b"seat:256")));
        assert!(numbers.into_iter().all(|it| bookmarks.resume(it).is_some()));
        [100, 150, 1_000]
            .into_iter()
            .for_each(|scans| assert!(all_end(scans, 30), "{scans} scans"));
    }

    #[test]
    fn scans_go_on_though_their_bookmarks_pass_the_bound() {
        let scans = 1 + MAX_BOOKMARK_BYTES / KEY_BYTES;
        // Those that lose theirs come after the others.
        assert!(all_end(scans, 2 * 30) && all_end(2 * scans, 4 * 30));
    }

    #[test]
    fn no_scan_waits_for_those_that_were_given_up() {
        let bookmarks = Bookmarks::default();
        let [lost, ..] = [(); 5].map(|()| bookmarks.add(None, &[0; MAX_BOOKMARK_BYTES / 4]));
        assert_eq!(bookmarks.start(Some(lost)), None);
        bookmarks.all.borrow_mut()[0].made_at -= ABANDONED_AFTER;
        assert_eq!(bookmarks.start(Some(lost)), Some(Vec::new()));
    }
}
