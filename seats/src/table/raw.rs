//! The table's unsafe code: a shared byte string with a 6-byte header, a pointer to either that or
//! something else, and a shared slice that knows when it is not shared.
//!
//! `Arc<[u8]>` would cost 18 more bytes an item, between its counts and its wide pointer.

use std::alloc::{Layout, alloc, dealloc, handle_alloc_error};
use std::marker::PhantomData;
use std::mem::{ManuallyDrop, MaybeUninit};
use std::ops::Deref;
use std::ptr::NonNull;
use std::sync::atomic::{AtomicBool, AtomicU16, Ordering, fence};

pub use braidstream_replication::prefetch::prefetch;
use triomphe::Arc;

use crate::table::slabs::{Block, MAX_BLOCK_BYTES, prefetch_bytes};

#[repr(C)]
struct Header {
    owners: AtomicU16,
    /// The length, or [`LONG`] if that is in a `u32` after the header.
    short_len: u16,
    /// Its [`Block::place`], if it is small enough to be one.
    place: u16,
}

const LONG: u16 = u16::MAX;
/// An owner is a table or a snapshot. Half the range is left for threads that race past the check.
const MAX_OWNERS: u16 = u16::MAX / 2;
/// A larger block has the allocator's pages to itself.
const MAX_RELOCATED_BYTES: usize = 512 << 10;

/// Immutable bytes in one counted allocation, behind one thin pointer.
#[repr(transparent)]
pub struct SharedBytes(NonNull<Header>);

// SAFETY: the bytes never change after `new`, and the count is atomic.
unsafe impl Send for SharedBytes {}
// SAFETY: as above.
unsafe impl Sync for SharedBytes {}

#[inline]
fn bytes_offset(len: usize) -> usize {
    size_of::<Header>() + if len < usize::from(LONG) { 0 } else { size_of::<u32>() }
}

#[inline]
fn layout(len: usize) -> Layout {
    Layout::from_size_align(bytes_offset(len) + len, align_of::<Header>()).expect("under 4 GiB")
}

/// Returns the memory, and its [`Header::place`].
#[inline]
fn allocate(layout: Layout) -> (NonNull<u8>, u16) {
    if layout.size() <= MAX_BLOCK_BYTES {
        let Block { start, place, .. } = Block::allocate(layout.size());
        return (start, place);
    }
    // SAFETY: no layout here is empty.
    (NonNull::new(unsafe { alloc(layout) }).unwrap_or_else(|| handle_alloc_error(layout)), 0)
}

/// The part of new [`SharedBytes`] that is still to be written.
pub struct Unwritten<'a>(&'a mut [MaybeUninit<u8>]);

impl Unwritten<'_> {
    #[inline(always)]
    pub fn push(&mut self, bytes: &[u8]) {
        self.0.split_off_mut(..bytes.len()).expect("room").write_copy_of_slice(bytes);
    }

    /// Pushes the first `len` bytes. If there is room, it is quicker to write them all.
    #[inline(always)]
    pub fn push_start_of(&mut self, word: [u8; 8], len: usize) {
        let Some(room) = self.0.get_mut(..word.len()) else {
            return word[..len].iter().for_each(|&byte| self.push(&[byte]));
        };
        room.write_copy_of_slice(&word);
        self.0 = &mut std::mem::take(&mut self.0)[len.min(word.len())..];
    }
}

impl SharedBytes {
    /// `write` must push exactly `len` bytes.
    #[inline(always)]
    pub fn new(len: usize, write: impl FnOnce(&mut Unwritten)) -> Self {
        let long_len = u32::try_from(len).expect("under 4 GiB");
        let short_len = u16::try_from(len).unwrap_or(LONG);
        let (start, place) = allocate(layout(len));
        let header = start.cast::<Header>();
        // SAFETY: the block is ours alone, and has aligned room for the header, the long length if
        // there is one, and `len` bytes.
        let mut unwritten = Unwritten(unsafe {
            header.write(Header { owners: AtomicU16::new(1), short_len, place });
            if short_len == LONG {
                header.add(1).cast::<u32>().write_unaligned(long_len);
            }
            std::slice::from_raw_parts_mut(start.add(bytes_offset(len)).as_ptr().cast(), len)
        });
        // A panic drops it, which reads only the header. A lost block would keep its whole slab.
        let shared = Self(header);
        write(&mut unwritten);
        assert!(unwritten.0.is_empty(), "every byte is written");
        shared
    }

    /// Whether dropping it for a copy would help to empty a slab, or a page of the allocator.
    pub fn is_worth_relocating(&self) -> bool {
        // SAFETY: `self` keeps the block that `new` allocated.
        let is_stranded = |block: Block| unsafe { block.is_stranded() };
        self.header().owners.load(Ordering::Relaxed) == 1
            && self.block().map_or(self.bytes().len() <= MAX_RELOCATED_BYTES, is_stranded)
    }

    pub fn relocated(&self) -> Self {
        Self::new(self.bytes().len(), |out| out.push(self.bytes()))
    }

    /// `None` if its memory is straight from the allocator.
    #[inline]
    fn block(&self) -> Option<Block> {
        let &Header { short_len, place, .. } = self.header();
        let bytes = size_of::<Header>() + usize::from(short_len);
        (bytes <= MAX_BLOCK_BYTES).then_some(Block { start: self.0.cast(), bytes, place })
    }

    #[inline]
    fn header(&self) -> &Header {
        // SAFETY: `self` is an owner, so the allocation is alive.
        unsafe { self.0.as_ref() }
    }

    #[inline]
    pub fn prefetch_all(&self) {
        prefetch_bytes(
            self.0.as_ptr().cast(),
            bytes_offset(0) + usize::from(self.header().short_len),
        );
    }

    #[inline]
    fn len(&self) -> usize {
        match self.header().short_len {
            // SAFETY: `new` wrote it there, and `self` keeps it alive.
            LONG => unsafe { self.0.add(1).cast::<u32>().read_unaligned() as usize },
            short => usize::from(short),
        }
    }

    #[inline]
    pub fn bytes(&self) -> &[u8] {
        let len = self.len();
        // SAFETY: this reads what `new` wrote, while `self` keeps it alive.
        unsafe {
            std::slice::from_raw_parts(self.0.cast::<u8>().add(bytes_offset(len)).as_ptr(), len)
        }
    }
}

impl Clone for SharedBytes {
    #[inline]
    fn clone(&self) -> Self {
        if self.header().owners.fetch_add(1, Ordering::Relaxed) > MAX_OWNERS {
            std::process::abort();
        }
        Self(self.0)
    }
}

impl Drop for SharedBytes {
    #[inline]
    fn drop(&mut self) {
        let owners = &self.header().owners;
        // Nobody can clone from a sole owner, which therefore skips the locked instruction.
        if owners.load(Ordering::Relaxed) == 1 || owners.fetch_sub(1, Ordering::Release) == 1 {
            fence(Ordering::Acquire);
            // SAFETY: this was the last owner, and `new` allocated in the same way.
            unsafe {
                match self.block() {
                    Some(block) => block.free(),
                    None => dealloc(self.0.cast().as_ptr(), layout(self.len())),
                }
            }
        }
    }
}

/// [`SharedBytes`] or an `Arc<T>`, in one word. The lowest bit is set for the second.
#[repr(transparent)]
pub struct BytesOr<T>(NonNull<Header>, PhantomData<Arc<T>>);

// SAFETY: it owns one of two types that are both of these.
unsafe impl<T: Send + Sync> Send for BytesOr<T> {}
// SAFETY: as above.
unsafe impl<T: Send + Sync> Sync for BytesOr<T> {}

impl<T> BytesOr<T> {
    #[inline]
    pub fn from_bytes(bytes: SharedBytes) -> Self {
        Self(ManuallyDrop::new(bytes).0, PhantomData)
    }

    pub fn from_arc(other: Arc<T>) -> Self {
        const { assert!(align_of::<T>() > 1) };
        let tagged = Arc::into_raw(other).cast_mut().map_addr(|address| address | 1);
        Self(NonNull::new(tagged.cast()).expect("odd"), PhantomData)
    }

    #[inline]
    fn other(&self) -> Option<*const T> {
        let pointer = self.0.as_ptr().cast_const();
        (pointer.addr() & 1 == 1).then(|| pointer.map_addr(|address| address & !1).cast())
    }

    #[inline]
    pub fn get(&self) -> Result<&SharedBytes, &T> {
        // SAFETY: `self` keeps the `Arc` alive, or else has the layout and the value of the bytes.
        unsafe {
            match self.other() {
                Some(other) => Err(&*other),
                None => Ok(&*std::ptr::from_ref(self).cast()),
            }
        }
    }

    pub fn is_unique(&self) -> bool {
        // SAFETY: what is read is not dropped.
        match &*ManuallyDrop::new(unsafe { self.read() }) {
            Ok(bytes) => bytes.header().owners.load(Ordering::Relaxed) == 1,
            Err(other) => other.is_unique(),
        }
    }

    #[inline]
    pub fn into_inner(self) -> Result<SharedBytes, Arc<T>> {
        // SAFETY: `self` is not dropped, so the result takes over its count.
        unsafe { ManuallyDrop::new(self).read() }
    }

    /// # Safety
    /// Only one of `self` and the result may be dropped.
    #[inline]
    unsafe fn read(&self) -> Result<SharedBytes, Arc<T>> {
        // SAFETY: the pointer came from `Arc::into_raw`.
        self.other().map_or_else(|| Ok(SharedBytes(self.0)), |it| Err(unsafe { Arc::from_raw(it) }))
    }

    #[inline]
    pub fn prefetch(&self) {
        // A key of typical length often reaches into the next line.
        prefetch(self.0.as_ptr());
        prefetch(self.0.as_ptr().wrapping_byte_add(40));
    }
}

impl<T> Clone for BytesOr<T> {
    #[inline]
    fn clone(&self) -> Self {
        // SAFETY: what is read is not dropped.
        let inner = ManuallyDrop::new(unsafe { self.read() });
        (*inner).clone().map_or_else(Self::from_arc, Self::from_bytes)
    }
}

impl<T> Drop for BytesOr<T> {
    // Out of line, so that the check for an empty slot is inlined.
    #[inline(never)]
    fn drop(&mut self) {
        // SAFETY: `self` is not used again.
        drop(unsafe { self.read() });
    }
}

/// An `Arc<[T]>` that remembers being the only owner, which saves a write the count's cache miss.
pub struct SharedSlice<T> {
    slice: Arc<[T]>,
    /// Clear only if there is no other owner.
    may_be_shared: AtomicBool,
}

impl<T> SharedSlice<T> {
    #[inline]
    pub fn may_be_shared(&self) -> bool {
        self.may_be_shared.load(Ordering::Relaxed)
    }

    #[inline]
    pub fn is_unique(&self) -> bool {
        !self.may_be_shared() || self.slice.is_unique()
    }

    #[inline]
    pub fn get_mut(&mut self) -> Option<&mut [T]> {
        let may_be_shared = self.may_be_shared.get_mut();
        *may_be_shared = *may_be_shared && !self.slice.is_unique();
        // SAFETY: only `clone` makes another owner. It sets the flag, during a borrow that ended
        // before this one began.
        (!*may_be_shared).then(|| unsafe { &mut *Arc::as_ptr(&self.slice).cast_mut() })
    }

    #[inline]
    pub fn prefetch_owners(&self) {
        prefetch(self.slice.heap_ptr());
    }
}

impl<T> Clone for SharedSlice<T> {
    #[inline]
    fn clone(&self) -> Self {
        self.may_be_shared.store(true, Ordering::Relaxed);
        Self { slice: self.slice.clone(), may_be_shared: true.into() }
    }
}

impl<T> FromIterator<T> for SharedSlice<T> {
    fn from_iter<I: IntoIterator<Item = T>>(items: I) -> Self {
        Self { slice: items.into_iter().collect(), may_be_shared: false.into() }
    }
}

impl<T> Deref for SharedSlice<T> {
    type Target = [T];

    #[inline]
    fn deref(&self) -> &[T] {
        &self.slice
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[cfg(not(address_sanitizer))]
    fn a_panic_while_an_item_is_written_frees_its_block() {
        const TRIES: usize = 50_000;
        let mut addresses = std::collections::BTreeSet::new();
        let mut fail = |out: &mut Unwritten| {
            addresses.insert(out.0.as_ptr().addr());
            std::panic::resume_unwind(Box::new(()))
        };
        for _ in 0..TRIES {
            let attempt = std::panic::AssertUnwindSafe(|| SharedBytes::new(430, &mut fail));
            assert!(std::panic::catch_unwind(attempt).is_err());
        }
        assert!(addresses.len() < TRIES, "no block was used again");
    }

    #[test]
    fn a_slice_is_writable_only_while_nobody_shares_it() {
        let mut first: SharedSlice<u8> = (0..3).collect();
        first.get_mut().unwrap()[0] = 7;
        let mut second = first.clone();
        assert!(first.get_mut().is_none() && second.get_mut().is_none());
        std::thread::spawn(move || drop(first)).join().unwrap();
        assert_eq!(second.get_mut().unwrap(), [7, 1, 2]);
    }

    #[test]
    fn bytes_outlive_their_first_owner_on_both_sides_of_the_long_form() {
        for len in [0, 1, 505, 506, 65_533, 65_534, 65_535, 65_536, 1 << 20] {
            let body = vec![7; len];
            let first = SharedBytes::new(1 + len, |out| out.push(&[b"a", &body[..]].concat()));
            let second = first.clone();
            std::thread::spawn(move || drop(first)).join().unwrap();
            assert_eq!(second.bytes(), [b"a", &body[..]].concat());
        }
    }
}
