//! The memory of small items: slabs of equal blocks, each with a bitmap of those that are free.
//!
//! A general allocator links its free blocks through the blocks themselves. After an eviction none of
//! those is in the cache, so each allocation waits for memory. Here neither taking nor freeing a block
//! reads it, and the next ones are known in time to prefetch them (`journal/table-misses.md`).

use std::alloc::{Layout, alloc, dealloc, handle_alloc_error};
use std::cell::RefCell;
use std::collections::BTreeSet;
use std::ptr::{NonNull, slice_from_raw_parts_mut};
use std::sync::OnceLock;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicI64, AtomicPtr};

use arrayvec::ArrayVec;
use braidstream_replication::prefetch::prefetch;
use parking_lot::Mutex;

const SIZE_STEP: usize = 16;
const SIZES: usize = 32;
/// Slabs would hide a use after free from the sanitizer.
pub const MAX_BLOCK_BYTES: usize = if cfg!(address_sanitizer) { 0 } else { SIZES * SIZE_STEP };
/// mimalloc gives so large a block slices of its own, which it can return when that is freed. It adds
/// up to 4 KiB, so this fills eight. From 512 KiB on it would always add a whole slice of 64 KiB.
const SLAB_BYTES: usize = 508 << 10;
const SLAB_LAYOUT: Layout = match Layout::from_size_align(SLAB_BYTES, 64) {
    Ok(layout) => layout,
    Err(_) => panic!("it is small"),
};
/// A slab is used again once this fraction of it is free, and a compaction empties it at the next.
const REUSED_AT: usize = 16;
const SPARSE_AT: usize = 8;
/// A thread takes at least this many blocks at a time, if the slab has them.
const TAKEN_BLOCKS: usize = 32;
const PREFETCHED_BLOCKS: usize = 3;
/// A table's thread frees so many blocks together, once their bitmaps have reached the cache.
const FREED_BLOCKS: usize = 32;

/// A slab's *ledger* has the count of its free blocks, and then its bitmap. The count is raised after a
/// block's bit is set, so it may be too low, and even negative.
///
/// Ledgers lie together, since one inside each slab would cost every free a miss of the TLB. They are
/// found by the upper bits of their slabs' addresses, which differ since a slab is that large.
static LEDGERS: [OnceLock<Box<[AtomicPtr<AtomicI64>]>>; 1 << (ADDRESS_BITS - REGION_BITS)] =
    [const { OnceLock::new() }; _];
/// Linux gives out no higher address unless it is asked to.
const ADDRESS_BITS: u32 = 48;
const REGION_BITS: u32 = 36;
const SLAB_BITS: u32 = SLAB_BYTES.ilog2();

/// It is freed when all its blocks are, unless it is its pool's current one. So whoever has one of its
/// blocks, or has found it in the locked pool, may use it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Slab {
    start: NonNull<u8>,
    size: u8,
}

// SAFETY: its ledger is atomic.
unsafe impl Send for Slab {}

impl Slab {
    fn new(size: u8) -> Self {
        // SAFETY: the layout is not empty.
        let start = NonNull::new(unsafe { alloc(SLAB_LAYOUT) });
        let slab = Self { start: start.unwrap_or_else(|| handle_alloc_error(SLAB_LAYOUT)), size };
        let blocks = slab.blocks();
        let bitmap = (0..blocks).step_by(64).map(|at| u64::MAX >> (64 - (blocks - at).min(64)));
        let words = std::iter::once(blocks as u64).chain(bitmap);
        let ledger: Box<[_]> = words.map(|word| AtomicI64::new(word as i64)).collect();
        slab.entry().store(Box::into_raw(ledger).cast(), Release);
        slab
    }

    /// # Safety
    /// It must be alive, and is not used again.
    unsafe fn destroy(self) {
        // SAFETY: `new` allocated both like this. Another slab can have the entry only afterwards.
        unsafe {
            drop(Box::from_raw(self.ledger()));
            dealloc(self.start.as_ptr(), SLAB_LAYOUT);
        }
    }

    #[inline]
    fn block_bytes(self) -> usize {
        (usize::from(self.size) + 1) * SIZE_STEP
    }

    #[inline]
    fn blocks(self) -> usize {
        const { assert!(SLAB_BYTES / SIZE_STEP <= u16::MAX as usize) };
        (SLAB_BYTES as u32 / self.block_bytes() as u32) as usize
    }

    #[inline]
    fn entry(self) -> &'static AtomicPtr<AtomicI64> {
        let (address, entries) = (self.start.addr().get(), 1 << (REGION_BITS - SLAB_BITS));
        let new_region = || (0..entries).map(|_| AtomicPtr::default()).collect();
        &LEDGERS[address >> REGION_BITS].get_or_init(new_region)[(address >> SLAB_BITS) % entries]
    }

    #[inline]
    fn ledger(self) -> *mut [AtomicI64] {
        slice_from_raw_parts_mut(self.entry().load(Acquire), 1 + self.blocks().div_ceil(64))
    }

    /// Its count of free blocks, and its bitmap.
    ///
    /// # Safety
    /// The slab must be alive for as long as those are used.
    #[inline]
    unsafe fn counts<'a>(self) -> (&'a AtomicI64, &'a [AtomicI64]) {
        // SAFETY: by the caller's promise.
        unsafe { &*self.ledger() }.split_first().expect("it has a count")
    }

    #[inline]
    fn offset_of(self, place: u16) -> usize {
        usize::from(place) * self.block_bytes()
    }

    #[inline]
    fn prefetch_block(self, place: u16) {
        prefetch_bytes(self.start.as_ptr().wrapping_add(self.offset_of(place)), self.block_bytes());
    }

    /// Starts to load what freeing the block changes.
    #[inline]
    fn prefetch_ledger(self, place: u16) {
        let ledger = self.entry().load(Relaxed);
        prefetch(ledger);
        prefetch(ledger.wrapping_add(1 + usize::from(place) / 64));
    }
}

/// Starts to load the first five lines of so many bytes.
#[inline]
pub fn prefetch_bytes(start: *const u8, len: usize) {
    // A fixed number of hints costs less than a loop whose length is hard to predict.
    (0..5).for_each(|step| prefetch(start.wrapping_add((step * 64).min(len - 1))));
}

/// The slabs of one size that have room.
struct Pool {
    /// Blocks come from it, in order, from this word of its bitmap on.
    current: Option<(Slab, usize)>,
    /// The lowest goes first, so that the heap's end can empty.
    reusable: BTreeSet<Slab>,
}

static POOLS: [Mutex<Pool>; SIZES] =
    [const { Mutex::new(Pool { current: None, reusable: BTreeSet::new() }) }; SIZES];

type Places = ArrayVec<u16, { TAKEN_BLOCKS + 64 }>;

impl Pool {
    /// Takes some blocks of one slab, and leaves the first of them last in `places`.
    fn take(&mut self, size: u8, places: &mut Places) -> Slab {
        loop {
            let next = || (self.reusable.pop_first().unwrap_or_else(|| Slab::new(size)), 0);
            let (slab, next_word) = self.current.get_or_insert_with(next);
            // SAFETY: the current slab is alive.
            let (slab, (free, bitmap)) = (*slab, unsafe { slab.counts() });
            while *next_word < bitmap.len() && places.len() < TAKEN_BLOCKS {
                let mut bits = bitmap[*next_word].swap(0, Acquire) as u64;
                while bits != 0 {
                    places.push((64 * *next_word) as u16 + bits.trailing_zeros() as u16);
                    bits &= bits - 1;
                }
                *next_word += 1;
            }
            let free = free.fetch_sub(places.len() as i64, AcqRel);
            if !places.is_empty() {
                places.reverse();
                return slab;
            }
            self.current = None;
            // SAFETY: that was its count, under this lock.
            unsafe { self.file(slab, free) };
        }
    }

    /// Frees the slab or lists it, if its count calls for that.
    ///
    /// # Safety
    /// The slab must be alive, and `free` must be a count that it has had since the pool was locked.
    unsafe fn file(&mut self, slab: Slab, free: i64) {
        let blocks = slab.blocks();
        if self.current.is_some_and(|(current, _)| current == slab) {
            return;
        }
        if free == blocks as i64 {
            self.reusable.remove(&slab);
            // SAFETY: nobody has a block of it, and the pool no longer has it.
            unsafe { slab.destroy() };
        } else if free >= (blocks / REUSED_AT) as i64 {
            self.reusable.insert(slab);
        }
    }
}

/// A block's address, with what it takes to find its slab.
#[derive(Clone, Copy)]
pub struct Block {
    pub start: NonNull<u8>,
    /// What it was asked for, from 1 to [`MAX_BLOCK_BYTES`].
    pub bytes: usize,
    pub place: u16,
}

impl Block {
    /// It is aligned to 16 bytes.
    #[inline]
    pub fn allocate(bytes: usize) -> Self {
        let size = size_for(bytes);
        let taken = HELD.try_with(|held| held.borrow_mut().take(size));
        let (slab, place) = taken.unwrap_or_else(|_| Held::new().take(size));
        // SAFETY: the slab has a block at that place.
        Self { start: unsafe { slab.start.add(slab.offset_of(place)) }, bytes, place }
    }

    /// # Safety
    /// It must be what [`Self::allocate`] gave, and not be freed.
    #[inline]
    unsafe fn slab(self) -> Slab {
        let at_block = Slab { start: self.start, size: size_for(self.bytes) };
        // SAFETY: `allocate` added as much.
        Slab { start: unsafe { self.start.sub(at_block.offset_of(self.place)) }, ..at_block }
    }

    /// Whether its slab has so much room that it should be emptied.
    ///
    /// # Safety
    /// It must be what [`Self::allocate`] gave, and not be freed.
    pub unsafe fn is_stranded(self) -> bool {
        // SAFETY: by the caller's promise, the block keeps its slab alive.
        let (slab, free) = unsafe { (self.slab(), self.slab().counts().0.load(Relaxed)) };
        free >= (slab.blocks() / SPARSE_AT) as i64
    }

    /// # Safety
    /// It must be what [`Self::allocate`] gave, and is not used again.
    #[inline]
    pub unsafe fn free(self) {
        // SAFETY: by the caller's promise.
        let block = (unsafe { self.slab() }, self.place);
        if HELD.try_with(|held| held.borrow_mut().free_later(block)) != Ok(true) {
            // SAFETY: as above.
            unsafe { free_now(block) };
        }
    }
}

#[inline]
fn size_for(bytes: usize) -> u8 {
    ((bytes - 1) / SIZE_STEP) as u8
}

/// It locks the pool only if that must learn of the slab, since a background thread may lose its core
/// while it has the lock.
///
/// # Safety
/// The caller must have that block, and not use it again.
#[inline]
unsafe fn free_now((slab, place): (Slab, u16)) {
    let blocks = slab.blocks();
    // SAFETY: the slab is alive until this block is counted.
    let (free, bitmap) = unsafe { slab.counts() };
    bitmap[usize::from(place) / 64].fetch_or(1 << (place % 64), Release);
    let is_news = |free: &i64| [blocks / REUSED_AT, blocks].contains(&(*free as usize));
    if free.try_update(Release, Relaxed, |free| Some(free + 1).filter(|it| !is_news(it))).is_err() {
        let mut pool = POOLS[usize::from(slab.size)].lock();
        // SAFETY: a slab is freed only under this lock.
        unsafe { pool.file(slab, free.fetch_add(1, AcqRel) + 1) };
    }
}

/// The blocks that a thread has taken and not yet handed out, and those that it has yet to free.
struct Held {
    taken: [(Option<Slab>, Places); SIZES],
    freed: ArrayVec<(Slab, u16), FREED_BLOCKS>,
    /// Any other thread may sleep for long, with no call of [`finish_freeing`].
    has_allocated: bool,
}

thread_local! {
    static HELD: RefCell<Held> = const { RefCell::new(Held::new()) };
}

impl Held {
    const fn new() -> Self {
        let taken = [const { (None, Places::new_const()) }; SIZES];
        Self { taken, freed: ArrayVec::new_const(), has_allocated: false }
    }

    #[inline]
    fn take(&mut self, size: u8) -> (Slab, u16) {
        if self.taken[usize::from(size)].1.is_empty() {
            self.refill(size);
        }
        let (slab, places) = &mut self.taken[usize::from(size)];
        let (slab, place) = slab.zip(places.pop()).expect("it was refilled");
        if let Some(&later) = places.get(places.len().wrapping_sub(PREFETCHED_BLOCKS)) {
            slab.prefetch_block(later);
        }
        (slab, place)
    }

    #[cold]
    fn refill(&mut self, size: u8) {
        let (slab, places) = &mut self.taken[usize::from(size)];
        let slab = *slab.insert(POOLS[usize::from(size)].lock().take(size, places));
        places.iter().rev().take(PREFETCHED_BLOCKS).for_each(|&place| slab.prefetch_block(place));
        self.has_allocated = true;
    }

    /// Returns whether it has taken the block.
    #[inline]
    fn free_later(&mut self, block: (Slab, u16)) -> bool {
        if self.has_allocated {
            if self.freed.is_full() {
                self.free_first(FREED_BLOCKS / 2);
                self.freed.iter().for_each(|&(slab, place)| slab.prefetch_ledger(place));
            }
            self.freed.push(block);
        }
        self.has_allocated
    }

    #[inline(never)]
    fn free_first(&mut self, count: usize) {
        // SAFETY: `Block::free` was given each.
        self.freed.drain(..count).for_each(|block| unsafe { free_now(block) });
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        self.free_first(self.freed.len());
        for (slab, places) in &self.taken {
            // SAFETY: they were taken, and never handed out.
            places.iter().flat_map(|&it| slab.zip(Some(it))).for_each(|it| unsafe { free_now(it) });
        }
    }
}

/// Call it before a table's thread sleeps, since each block that it has yet to free keeps a slab.
pub fn finish_freeing() {
    _ = HELD.try_with(|held| {
        let held = &mut *held.borrow_mut();
        held.free_first(held.freed.len());
    });
}

/// Dropping it gives back the blocks that the thread has taken in advance.
#[derive(Default)]
pub struct HeldBlocks;

impl Drop for HeldBlocks {
    fn drop(&mut self) {
        _ = HELD.try_with(|held| held.replace(Held::new()));
    }
}

#[cfg(all(test, not(address_sanitizer)))]
mod tests {
    use std::alloc::GlobalAlloc;
    use std::collections::HashSet;

    use rand::seq::SliceRandom;

    use super::*;

    /// It is filled with one number, so a block that was handed out twice is found.
    struct Filled(Block);

    // SAFETY: it owns its block.
    unsafe impl Send for Filled {}

    impl Filled {
        fn new(bytes: usize) -> Self {
            let mut filled = Self(Block::allocate(bytes));
            let mark = rand::random();
            filled.words().fill(mark);
            filled
        }

        fn words(&mut self) -> &mut [u64] {
            // SAFETY: the block is ours, aligned, and that long.
            unsafe {
                std::slice::from_raw_parts_mut(self.0.start.cast().as_ptr(), self.0.bytes / 8)
            }
        }

        fn slab(&self) -> Slab {
            // SAFETY: the block is ours.
            unsafe { self.0.slab() }
        }
    }

    impl Drop for Filled {
        fn drop(&mut self) {
            // SAFETY: the block is ours, and this is its end.
            unsafe { self.0.free() };
        }
    }

    fn is_listed(slab: Slab) -> bool {
        POOLS[usize::from(slab.size)].lock().reusable.contains(&slab)
    }

    /// In huge pages, what lies between two slabs is resident too.
    #[test]
    fn the_nodes_allocator_leaves_little_between_slabs() {
        use braidstream_runtime::memory::Allocator;
        // SAFETY: the layout is not empty.
        let mut starts = [(); 64].map(|()| unsafe { Allocator.alloc(SLAB_LAYOUT) });
        starts.sort();
        let stride = starts.array_windows().map(|[a, b]| b.addr() - a.addr()).min().unwrap();
        // SAFETY: each was allocated like this.
        starts.into_iter().for_each(|start| unsafe { Allocator.dealloc(start, SLAB_LAYOUT) });
        assert!(stride - SLAB_BYTES < SLAB_BYTES / 50, "{stride}");
    }

    #[test]
    fn threads_that_free_each_others_blocks_never_share_one() {
        let (shelf, live) = (Mutex::new(Vec::new()), Mutex::new(HashSet::new()));
        let churn = || {
            for round in 0..40 {
                let mut blocks = Vec::from_iter((0..4_000).map(|_| Filled::new(496)));
                let mut addresses = live.lock();
                assert!(blocks.iter().all(|it| addresses.insert(it.0.start.addr())));
                drop(addresses);
                blocks.append(&mut shelf.lock());
                blocks.shuffle(&mut rand::rng());
                shelf.lock().extend(blocks.drain(..round % 3 * 1_000));
                for block in &mut blocks {
                    assert!(block.words().windows(2).all(|pair| pair[0] == pair[1]));
                    live.lock().remove(&block.0.start.addr());
                }
            }
        };
        std::thread::scope(|scope| (0..4).for_each(|_| _ = scope.spawn(churn)));
    }

    #[test]
    fn moving_the_stranded_blocks_frees_their_slabs() {
        let slabs_of = |blocks: &[Filled]| BTreeSet::from_iter(blocks.iter().map(Filled::slab));
        let mut blocks = Vec::from_iter((0..40_000).map(|_| Filled::new(512)));
        let before = slabs_of(&blocks);
        // SAFETY: the block is ours.
        let is_stranded = |block: &Filled| unsafe { block.0.is_stranded() };
        assert!(before.len() > 30 && !is_stranded(&blocks[20_000]));

        blocks.shuffle(&mut rand::rng());
        blocks.truncate(4_000);
        for block in blocks.iter_mut().filter(|it| is_stranded(it)) {
            *block = Filled::new(512);
        }
        drop(HeldBlocks);
        let after = slabs_of(&blocks);
        assert!(after.len() <= 6, "{}", after.len());
        assert!(!before.difference(&after).any(|&slab| is_listed(slab)));
    }
}
