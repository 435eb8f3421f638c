//! The allocator, and a thread that takes its page faults in advance.
//!
//! mimalloc asks for huge pages, which make random access to large tables cheaper. But in a
//! virtual machine the first touch of one can take 5 ms, too long for a node's data thread.

use std::hint::black_box;
use std::io;
use std::ops::Range;
use std::time::Duration;

pub use mimalloc::MiMalloc as Allocator;

/// How much is kept ready beyond the heap. mimalloc hands out address space in 32 MiB chunks.
const HEADROOM_BYTES: usize = 64 << 20;
/// A larger step of the heap's end is a jump to another mapping.
const MAX_STEP_BYTES: usize = 256 << 20;
const HUGE_PAGE_BYTES: usize = 2 << 20;
const POLL_INTERVAL: Duration = Duration::from_millis(25);

/// Starts the thread. Call it once, in a program whose global allocator is [`Allocator`].
///
/// From then on freed memory is reused, but not returned to the system. A process whose heap
/// stays small gets no headroom.
pub fn keep_headroom_ready() -> io::Result<()> {
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, -1);
    let mut last = free_range();
    let follow_heap = move || {
        loop {
            std::thread::sleep(POLL_INTERVAL);
            let next = free_range();
            if next != last {
                // Smaller blocks also fill the gaps that were too short for the probe.
                let is_step = (last.start..last.start + MAX_STEP_BYTES).contains(&next.start);
                populate(if is_step { last.start } else { next.start }..next.end);
                last = next;
            }
        }
    };
    std::thread::Builder::new().name("headroom".into()).spawn(follow_heap).map(drop)
}

/// Finds where the heap will grow next: a large block is placed at the lowest address it fits.
fn free_range() -> Range<usize> {
    let probe = black_box(Vec::<u8>::with_capacity(HEADROOM_BYTES));
    let start = probe.as_ptr().addr() / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
    start..start + HEADROOM_BYTES
}

/// One page a call, because each holds a lock that `mmap` needs. A refusal costs only speed.
#[cfg(target_os = "linux")]
fn populate(range: Range<usize>) {
    for address in range.step_by(HUGE_PAGE_BYTES) {
        let page = std::ptr::without_provenance_mut(address);
        // SAFETY: this advice changes no byte, so it does not matter who uses the page by now.
        unsafe { libc::madvise(page, HUGE_PAGE_BYTES, libc::MADV_POPULATE_WRITE) };
    }
}

#[cfg(not(target_os = "linux"))]
fn populate(_range: Range<usize>) {}
