//! Keeps the kernel from taking back memory that the process has given up.
//!
//! A release leaves holes in huge pages. In the background the kernel makes such a page whole
//! again, even if only 4 KiB of it are in use, and the allocator never learns that it holds more.
//! So the parts of the heap that have holes do without new huge pages, until they fill or empty.

use std::collections::BTreeSet;
use std::ops::Range;
use std::ptr::without_provenance_mut;
use std::time::{Duration, Instant};

use crate::memory::HUGE_PAGE_BYTES;

/// The unit in which mimalloc lays out its heap.
const MIN_REGION_BYTES: usize = 32 << 20;
/// Each can become a mapping of its own, and a process may have 65,530 of those.
const MAX_REGIONS: usize = 16 << 10;
/// A region in full use still has pages that nothing has touched. This share of it may be holes.
const TOLERATED_HOLES_DIVISOR: usize = 32;
const MIN_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct Holes {
    region_bytes: usize,
    /// The starts of the regions that get no new huge pages.
    guarded: BTreeSet<usize>,
    has_released: bool,
    /// When the heap was last surveyed, and what was resident then.
    surveyed: Option<(Instant, u64)>,
}

impl Holes {
    pub fn new(memory_limit: u64) -> Self {
        let heap_bytes = memory_limit.min(braidstream_config::machine_memory_bytes()) as usize;
        let region_bytes = (heap_bytes / MAX_REGIONS).next_power_of_two();
        let region_bytes = region_bytes.max(MIN_REGION_BYTES);
        Self { region_bytes, guarded: BTreeSet::new(), has_released: false, surveyed: None }
    }

    pub fn note_release(&mut self) {
        self.has_released = true;
    }

    /// Costs nothing in a process that has only grown, or that is at rest.
    pub fn review(&mut self, resident: u64) {
        let is_due = self.surveyed.map_or(self.has_released, |(at, then)| {
            let has_moved = then.abs_diff(resident) >= self.region_bytes as u64;
            at.elapsed() >= MIN_INTERVAL && (self.has_released || has_moved)
        });
        if is_due {
            self.survey();
            (self.has_released, self.surveyed) = (false, Some((Instant::now(), resident)));
        }
    }

    fn survey(&mut self) {
        let size = self.region_bytes;
        let regions = anonymous_memory()
            .into_iter()
            .flat_map(|range| range.start.div_ceil(size)..range.end / size)
            .map(|index| index * size);
        let has_holes = |&start: &usize| hole_bytes(start, size) > size / TOLERATED_HOLES_DIVISOR;
        let guarded: BTreeSet<_> = regions.filter(has_holes).collect();
        for start in guarded.symmetric_difference(&self.guarded) {
            let advice =
                if guarded.contains(start) { libc::MADV_NOHUGEPAGE } else { libc::MADV_HUGEPAGE };
            // SAFETY: this advice changes no byte, and leaves the huge pages that are there.
            unsafe { libc::madvise(without_provenance_mut(*start), size, advice) };
        }
        self.guarded = guarded;
    }
}

/// The writable memory that no file backs, with neighbours joined.
fn anonymous_memory() -> Vec<Range<usize>> {
    let parse = |line: &str| {
        let mut fields = line.split(' ');
        let (start, end) = fields.next()?.split_once('-')?;
        let is_anonymous = fields.next()? == "rw-p" && fields.nth(2)? == "0";
        let range = usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?;
        is_anonymous.then_some(range)
    };
    let maps = std::fs::read("/proc/self/maps").unwrap_or_default();
    let mut joined: Vec<Range<usize>> = Vec::new();
    for range in String::from_utf8_lossy(&maps).lines().filter_map(parse) {
        match joined.last_mut() {
            Some(last) if last.end == range.start => last.end = range.end,
            _ => joined.push(range),
        }
    }
    joined
}

/// What the kernel would add in making whole every huge page that is partly resident.
fn hole_bytes(start: usize, length: usize) -> usize {
    let page_bytes = rustix::param::page_size();
    let mut pages = vec![0u8; length / page_bytes];
    // SAFETY: it writes a byte for each page, or fails if the range has been unmapped meanwhile.
    if unsafe { libc::mincore(without_provenance_mut(start), length, pages.as_mut_ptr()) } != 0 {
        return 0;
    }
    let huge_pages = pages.chunks(HUGE_PAGE_BYTES / page_bytes);
    let resident = huge_pages.map(|pages| pages.iter().filter(|&page| page & 1 == 1).count());
    resident.filter(|&count| count > 0).map(|count| HUGE_PAGE_BYTES - count * page_bytes).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_region_goes_without_huge_pages_only_while_it_has_holes() {
        const SIZE: usize = MIN_REGION_BYTES;
        let mut block = vec![1u8; 3 * SIZE];
        let offset = block.as_ptr().align_offset(SIZE);
        let region = &mut block[offset..offset + SIZE];
        let start = region.as_ptr().addr();
        let release = |region: &mut [u8], bytes| {
            for page in region.chunks_mut(HUGE_PAGE_BYTES) {
                // SAFETY: it zeroes bytes that are borrowed mutably.
                unsafe { libc::madvise(page.as_mut_ptr().cast(), bytes, libc::MADV_DONTNEED) };
            }
        };
        let mut holes = Holes::new(0);
        let mut is_guarded = || {
            holes.survey();
            holes.guarded.contains(&start)
        };
        assert!(!is_guarded());
        release(region, HUGE_PAGE_BYTES / 2);
        assert!(is_guarded());
        std::hint::black_box(&mut *region).fill(1);
        assert!(!is_guarded(), "it is full again");
        release(region, HUGE_PAGE_BYTES / 2);
        assert!(is_guarded());
        release(region, HUGE_PAGE_BYTES);
        assert!(!is_guarded(), "it is empty");
    }
}
