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
/// A thread may take any of the three chunks that the probe covers, and some just before them. So
/// this much is mapped on each side of the probe's start.
const MAX_REACH_BYTES: u64 = 160 << 20;
/// A process with little memory reaches only over this fraction of it.
const REACH_DIVISOR: u64 = 32;
const HUGE_PAGE_BYTES: usize = 2 << 20;
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Starts the thread. Call it once, in a program whose global allocator is [`Allocator`].
///
/// From then on freed memory is reused, but not returned to the system.
pub fn keep_headroom_ready(memory_limit: u64) -> io::Result<()> {
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, -1);
    let reach = (memory_limit / REACH_DIVISOR).min(MAX_REACH_BYTES) as usize;
    let reach = reach.next_multiple_of(HUGE_PAGE_BYTES);
    let mut last = 0;
    let follow_heap = move || {
        loop {
            let end = find_heap_end();
            if std::mem::replace(&mut last, end) != end {
                populate(end.saturating_sub(reach)..end + reach);
            }
            std::thread::sleep(POLL_INTERVAL);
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
