//! The table's unsafe code: a shared byte string with a 4-byte header, a pointer to either that or
//! something else, and a shared slice that knows when it is not shared.
//!
//! `Arc<[u8]>` would cost 20 more bytes an item, between its counts and its wide pointer.

use std::alloc::{Layout, alloc, dealloc, handle_alloc_error};
use std::cell::RefCell;
use std::marker::PhantomData;
use std::mem::ManuallyDrop;
use std::ops::Deref;
use std::ptr::NonNull;
use std::sync::atomic::{AtomicBool, AtomicU16, Ordering, fence};

use arrayvec::ArrayVec;
pub use braidstream_replication::prefetch::prefetch;
use triomphe::Arc;

#[repr(C, align(4))]
struct Header {
    owners: AtomicU16,
    /// The length, or [`LONG`] if that is in a `u32` after the header.
    short_len: u16,
}

const LONG: u16 = u16::MAX;
/// An owner is a table or a snapshot. Half the range is left for threads that race past the check.
const MAX_OWNERS: u16 = u16::MAX / 2;

/// Immutable bytes in one counted allocation, behind one thin pointer.
#[repr(transparent)]
pub struct SharedBytes(NonNull<Header>);

// SAFETY: the bytes never change after `concat`, and the count is atomic.
unsafe impl Send for SharedBytes {}
// SAFETY: as above.
unsafe impl Sync for SharedBytes {}

#[inline]
fn bytes_offset(len: usize) -> usize {
    size_of::<Header>() + if len < usize::from(LONG) { 0 } else { size_of::<u32>() }
}

#[inline]
fn layout(len: usize) -> Layout {
    let size = (bytes_offset(len) + len).next_multiple_of(SIZE_STEP);
    Layout::from_size_align(size, align_of::<Header>()).expect("under 4 GiB")
}

/// Allocators round sizes up to this anyway.
const SIZE_STEP: usize = 16;
/// Blocks up to this many steps long are recycled, and this many of each size.
const RECYCLED_SIZES: usize = 32;
const RECYCLED_BLOCKS: usize = 64;

/// Blocks that this thread freed last, by size. They are still in the cache, while the block and
/// the bookkeeping that the allocator would pick, in a heap full of scattered holes, are not.
struct Recycled([ArrayVec<NonNull<u8>, RECYCLED_BLOCKS>; RECYCLED_SIZES]);

thread_local! {
    static RECYCLED: RefCell<Recycled> =
        const { RefCell::new(Recycled([const { ArrayVec::new_const() }; RECYCLED_SIZES])) };
}

impl Drop for Recycled {
    fn drop(&mut self) {
        for (index, blocks) in self.0.iter().enumerate() {
            let layout = layout((index + 1) * SIZE_STEP - size_of::<Header>());
            // SAFETY: `release` filed each block here by its layout, and nothing else owns it.
            blocks.iter().for_each(|block| unsafe { dealloc(block.as_ptr(), layout) });
        }
    }
}

/// Runs `use_blocks` on the recycled blocks of this layout, if any are kept.
#[inline]
fn with_recycled<T>(
    layout: Layout,
    use_blocks: impl FnOnce(&mut ArrayVec<NonNull<u8>, RECYCLED_BLOCKS>) -> Option<T>,
) -> Option<T> {
    let index = layout.size() / SIZE_STEP - 1;
    RECYCLED.try_with(|recycled| use_blocks(recycled.borrow_mut().0.get_mut(index)?)).ok()?
}

#[inline]
fn allocate(layout: Layout) -> NonNull<u8> {
    with_recycled(layout, ArrayVec::pop).unwrap_or_else(|| allocate_fresh(layout))
}

#[inline]
fn allocate_fresh(layout: Layout) -> NonNull<u8> {
    // SAFETY: no layout here is empty.
    NonNull::new(unsafe { alloc(layout) }).unwrap_or_else(|| handle_alloc_error(layout))
}

/// # Safety
/// `block` came from [`allocate`] with this layout, and is not used again.
#[inline]
unsafe fn release(block: NonNull<u8>, layout: Layout) {
    if with_recycled(layout, |blocks| blocks.try_push(block).ok()).is_none() {
        // SAFETY: by the caller's promise.
        unsafe { dealloc(block.as_ptr(), layout) }
    }
}

impl SharedBytes {
    #[inline]
    pub fn concat<const N: usize>(parts: [&[u8]; N]) -> Self {
        Self::concat_in(parts, allocate)
    }

    /// A copy where the allocator chooses. A recycled block would be one that was just vacated.
    pub fn relocated(&self) -> Self {
        Self::concat_in([self.bytes()], allocate_fresh)
    }

    #[inline]
    fn concat_in<const N: usize>(
        parts: [&[u8]; N],
        allocate: impl FnOnce(Layout) -> NonNull<u8>,
    ) -> Self {
        let len = parts.iter().fold(0, |len: usize, part| len.saturating_add(part.len()));
        let long_len = u32::try_from(len).expect("under 4 GiB");
        let short_len = u16::try_from(len).unwrap_or(LONG);
        // SAFETY: the layout is not empty, and has aligned room for the header, the long length
        // if there is one, and exactly the parts.
        unsafe {
            let start = allocate(layout(len));
            let header = start.cast::<Header>();
            header.write(Header { owners: AtomicU16::new(1), short_len });
            if short_len == LONG {
                header.add(1).cast::<u32>().write(long_len);
            }
            let mut next = start.add(bytes_offset(len)).as_ptr();
            for part in parts {
                next.copy_from_nonoverlapping(part.as_ptr(), part.len());
                next = next.add(part.len());
            }
            Self(header)
        }
    }

    #[inline]
    fn header(&self) -> &Header {
        // SAFETY: `self` is an owner, so the allocation is alive.
        unsafe { self.0.as_ref() }
    }

    #[inline]
    pub fn bytes(&self) -> &[u8] {
        // SAFETY: this reads what `concat` wrote, while `self` keeps it alive.
        unsafe {
            let len = match self.header().short_len {
                LONG => self.0.add(1).cast::<u32>().read() as usize,
                short => usize::from(short),
            };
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
            let layout = layout(self.bytes().len());
            // SAFETY: this was the last owner, and `concat` allocated with the same layout.
            unsafe { release(self.0.cast(), layout) }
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
    #[inline]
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
    fn bytes_outlive_their_first_owner_on_both_sides_of_the_long_form() {
        for len in [0, 1, 65_533, 65_534, 65_535, 65_536, 1 << 20] {
            let body = vec![7; len];
            let first = SharedBytes::concat([b"a", &body]);
            let second = first.clone();
            std::thread::spawn(move || drop(first)).join().unwrap();
            assert_eq!(second.bytes(), [b"a", &body[..]].concat());
        }
    }
}
