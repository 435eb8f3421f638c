//! A hint to the processor, so that the cache misses of many partitions overlap.

/// Starts to load the cache line of `target`.
#[inline]
pub fn prefetch<T>(target: *const T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: a prefetch is a hint that accepts any address, and every x86-64 has SSE.
    unsafe {
        std::arch::x86_64::_mm_prefetch(target.cast(), std::arch::x86_64::_MM_HINT_T0);
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = target;
}

/// Starts to load every cache line of `target`.
#[inline]
pub fn prefetch_all<T>(target: &T) {
    let start = std::ptr::from_ref(target).cast::<u8>();
    (0..size_of::<T>()).step_by(64).for_each(|offset| prefetch(start.wrapping_add(offset)));
    prefetch(start.wrapping_add(size_of::<T>().saturating_sub(1)));
}
