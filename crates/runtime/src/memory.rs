//! The allocator, a thread that gives its free memory back, and one that takes its page faults in
//! advance.
//!
//! mimalloc asks for huge pages, which make random access to large tables cheaper. But in a
//! virtual machine the first touch of one can take 5 ms, too long for a node's link thread.

use std::ffi::c_long;
use std::hint::black_box;
use std::io;
use std::ops::Range;
use std::time::{Duration, Instant};

use braidstream_log::{Debt, Pacer, Priority};
use braidstream_net::mailbox::Outbox;
use braidstream_node::{Table, WriteBudget, resident_ceiling};
pub use mimalloc::MiMalloc as Allocator;
use mimalloc::sys;

use crate::holes::Holes;
use crate::link_thread::{Message, call};
use crate::sleepers;

/// mimalloc hands out address space in 32 MiB chunks. A smaller probe would find only gaps in them.
const PROBE_BYTES: usize = 64 << 20;
/// A thread may take any of the three chunks that the probe covers, and some just before them. So
/// this much is mapped on each side of the probe's start.
const MAX_REACH_BYTES: u64 = 160 << 20;
/// A process with little memory reaches only over this fraction of it.
const REACH_DIVISOR: u64 = 32;
/// Of each size. Other partly used pages belong to no thread, and any may take them.
const PAGES_PER_THREAD: c_long = 4;
/// mimalloc's smallest page.
const SLICE_KIB: c_long = 64;
pub(crate) const HUGE_PAGE_BYTES: usize = 2 << 20;
const READING_INTERVAL: Duration = Duration::from_millis(20);
/// Far from the limit, readings are as much as this many times rarer...
const MAX_INTERVALS: u64 = 10;
/// ...for a process grows by less than this in one.
const GROWTH_BYTES: u64 = 128 << 20;
/// This close to its ceiling, a process keeps no free memory.
const CEILING_MARGIN_BYTES: u64 = 128 << 20;
/// Sleeping threads are woken for their pages no more often than this.
const WAKING_INTERVAL: Duration = Duration::from_millis(500);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Tells the node what the process holds, and gives free memory back when it says so (rule D2).
pub(crate) fn watch_resident<T: Table>(
    node: Outbox<Message<T>>,
    writes: WriteBudget,
    limit: u64,
) -> io::Result<()> {
    // Only a page's owner can fill or free it, and a table thread that was replaced sleeps.
    mimalloc::option_set(sys::mi_option_page_max_reclaim, PAGES_PER_THREAD);
    let runtime = tokio::runtime::Handle::current();
    let mut holes = Holes::new(limit);
    let mut next_waking = Instant::now();
    let watch = move || {
        loop {
            // The link thread answers late when it is copying large changes, which free much.
            if resident_bytes() + CEILING_MARGIN_BYTES >= resident_ceiling(limit) {
                release_free_memory();
                holes.note_release();
            }
            let resident = resident_bytes();
            writes.note_resident(resident);
            if runtime.block_on(call(&node, move |node, _| node.note_resident(resident)))
                == Some(true)
            {
                // What they give up goes with the next release.
                if Instant::now() >= next_waking {
                    sleepers::ask_for_pages();
                    next_waking = Instant::now() + WAKING_INTERVAL;
                }
                release_free_memory();
                holes.note_release();
            }
            holes.review(resident);
            let intervals = (limit.saturating_sub(resident) / GROWTH_BYTES).clamp(1, MAX_INTERVALS);
            std::thread::sleep(READING_INTERVAL * intervals as u32);
        }
    };
    std::thread::Builder::new().name("memory".into()).spawn(watch).map(drop)
}

/// Has a command keep no free memory while it holds more than `limit`. mimalloc would for a second.
pub fn release_above(limit: u64) -> io::Result<()> {
    let watch = move || {
        loop {
            if resident_bytes() > limit {
                release_free_memory();
            }
            std::thread::sleep(READING_INTERVAL);
        }
    };
    std::thread::Builder::new().name("memory".into()).spawn(watch).map(drop)
}

pub(crate) fn resident_bytes() -> u64 {
    resident_and_peak_bytes().0
}

fn resident_and_peak_bytes() -> (u64, u64) {
    let (mut resident, mut peak, none) = (0, 0, std::ptr::null_mut());
    // SAFETY: it writes only through the pointers that are not null.
    unsafe { sys::mi_process_info(none, none, none, &mut resident, &mut peak, none, none, none) };
    (resident as u64, peak as u64)
}

/// Left to itself, mimalloc gives back only huge pages that are entirely free.
pub(crate) fn release_free_memory() {
    let usual = mimalloc::option_get(sys::mi_option_arena_purge_min_size);
    mimalloc::option_set(sys::mi_option_arena_purge_min_size, SLICE_KIB);
    // SAFETY: it has no precondition, and touches only memory that is free.
    unsafe { sys::mi_arenas_purge() };
    mimalloc::option_set(sys::mi_option_arena_purge_min_size, usual);
}

/// Starts the thread that takes page faults. Call it once, in a program whose global allocator is [`Allocator`].
///
/// From then on freed memory goes back to the system only when a node asks for that.
pub fn keep_headroom_ready(memory_limit: u64) -> io::Result<()> {
    // Otherwise the probe would take the mapped pages with it. With no delay at all, which is -1,
    // mimalloc would not note what is free.
    mimalloc::option_set(sys::mi_option_purge_delay, i32::MAX.into());
    mimalloc::option_set(sys::mi_option_arena_purge_immediate_size, i32::MAX.into());
    // What was freed before has set a time for a purge, and this cancels it.
    release_free_memory();
    let reach = (memory_limit / REACH_DIVISOR).min(MAX_REACH_BYTES) as usize;
    let reach = reach.next_multiple_of(HUGE_PAGE_BYTES);
    let mut last = 0;
    let follow_heap = move || {
        Priority::Background.apply();
        loop {
            let end = find_heap_end();
            // A heap that has shrunk ends among the pages that it has just given back.
            let (resident, peak) = resident_and_peak_bytes();
            let is_growing = resident + reach as u64 >= peak && resident < memory_limit;
            if is_growing && last != end {
                // It is urgent once the heap has used up all that was mapped ahead of it.
                let moved = end.abs_diff(std::mem::replace(&mut last, end)) as u64;
                let debt = Debt::of(moved, &[reach as u64 / 2, reach as u64]);
                populate(end.saturating_sub(reach)..end + reach, debt);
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
fn populate(range: Range<usize>, debt: Debt) {
    let mut pacer = Pacer::new(Instant::now());
    for address in range.step_by(HUGE_PAGE_BYTES) {
        let began = Instant::now();
        let page = std::ptr::without_provenance_mut(address);
        // SAFETY: this advice changes no byte, so it does not matter who uses the page by now.
        unsafe { libc::madvise(page, HUGE_PAGE_BYTES, libc::MADV_POPULATE_WRITE) };
        std::thread::sleep(pacer.rest_after(began, Instant::now(), debt.share()));
    }
}

#[cfg(not(target_os = "linux"))]
fn populate(_range: Range<usize>, _debt: Debt) {}
