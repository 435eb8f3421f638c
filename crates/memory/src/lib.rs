//! The allocator, and a thread that takes its page faults in advance.
//!
//! mimalloc asks for huge pages, which make random access to large tables cheaper. But in a
//! virtual machine the first touch of one can take 5 ms, too long for a node's data thread.

use std::hint::black_box;
use std::io;
use std::ops::Range;
use std::time::Duration;

pub use mimalloc::MiMalloc as Allocator;

/// mimalloc hands out address space in 32 MiB chunks. A smaller probe would find only gaps in them.
const PROBE_BYTES: usize = 64 << 20;
/// The probe's header spills into a third chunk, and a thread may take any chunk that the probe has
/// visited. Two more chunks cover the time that it takes to map the next.
const HEADROOM_BYTES: usize = 160 << 20;
/// With less memory than this, headroom is worth its size only once the heap has begun to grow.
const AMPLE_MEMORY_BYTES: u64 = 32 * HEADROOM_BYTES as u64;
/// A larger step of the heap's end is a jump to another mapping.
const MAX_STEP_BYTES: usize = 256 << 20;
const HUGE_PAGE_BYTES: usize = 2 << 20;
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Starts the thread. Call it once, in a program whose global allocator is [`Allocator`].
///
/// From then on freed memory is reused, but not returned to the system.
pub fn keep_headroom_ready(memory_limit: u64) -> io::Result<()> {
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, -1);
    let mut last = find_heap_end();
    let follow_heap = move || {
        if memory_limit >= AMPLE_MEMORY_BYTES {
            populate(last..last + HEADROOM_BYTES);
        }
        loop {
            std::thread::sleep(POLL_INTERVAL);
            let next = find_heap_end();
            if next != last {
                // Smaller blocks also fill the gaps that were too short for the probe.
                let is_step = (last..last + MAX_STEP_BYTES).contains(&next);
                populate(if is_step { last } else { next }..next + HEADROOM_BYTES);
                last = next;
            }
        }
    };
    std::thread::Builder::new().name("headroom".into()).spawn(follow_heap).map(drop)
}

/// A large block is placed at the lowest address where it fits.
fn find_heap_end() -> usize {
    let probe = black_box(Vec::<u8>::with_capacity(PROBE_BYTES));
    probe.as_ptr().addr() / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES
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
