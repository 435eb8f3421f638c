//! A hint to the processor, so that the cache misses of many partitions overlap.

const LINE_BYTES: usize = 64;

/// Starts to load the cache line of `target`, into the second level of the cache. The first level can
/// wait for only a few lines at once, and drops the other hints (`journal/table-cpu.md`).
#[inline]
pub fn prefetch<T>(target: *const T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch is a hint that accepts any address, and every x86-64 has SSE.
    unsafe {
        std::arch::x86_64::_mm_prefetch(target.cast(), std::arch::x86_64::_MM_HINT_T1);
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = target;
}

/// Starts to load every cache line of `target`.
#[inline]
pub fn prefetch_all<T>(target: &T) {
    prefetch_at(target);
}

/// Like [`prefetch_all`], for an address that may hold no value yet.
#[inline]
pub fn prefetch_at<T>(target: *const T) {
    prefetch_lines(target.cast(), size_of::<T>());
}

/// Starts to load the fields of a `repr(C)` value that lie before `end`.
#[inline]
pub fn prefetch_before<T, F>(target: &T, end: &F) {
    let start: *const T = target;
    prefetch_lines(start.cast(), std::ptr::from_ref(end).addr() - start.addr());
}

/// Starts to load as much of a slice as fits in the cache, for reads that are too irregular for the
/// processor to foresee.
#[inline]
pub fn prefetch_slice<T>(items: &[T]) {
    prefetch_lines(items.as_ptr().cast(), size_of_val(items).min(32 << 10));
}

/// Call it after each append to a buffer that has left the cache, so that the next ones find it.
#[inline]
pub(crate) fn prefetch_beyond(bytes: &[u8]) {
    prefetch_lines(bytes.as_ptr_range().end.wrapping_add(16 * LINE_BYTES), 4 * LINE_BYTES);
}

#[inline]
fn prefetch_lines(start: *const u8, length: usize) {
    (0..length).step_by(LINE_BYTES).for_each(|offset| prefetch(start.wrapping_add(offset)));
    prefetch(start.wrapping_add(length.saturating_sub(1)));
}
