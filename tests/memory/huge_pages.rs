//! What the kernel may do to an idle process, read from `/proc` so that no test waits for it.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;

const HUGE_PAGE_BYTES: u64 = 2 << 20;
const PAGE_BYTES: u64 = 4 << 10;

/// It fills up any huge page of which a part is resident, in the mappings that allow huge pages.
pub fn bytes_that_the_kernel_may_add(pid: u32) -> u64 {
    let pagemap = File::open(format!("/proc/{pid}/pagemap")).unwrap();
    let missing_from = |huge_page: u64| {
        let mut entries = [0; (HUGE_PAGE_BYTES / PAGE_BYTES * 8) as usize];
        let offset = huge_page * entries.len() as u64;
        pagemap.read_exact_at(&mut entries, offset).unwrap();
        let present = entries.chunks(8).filter(|entry| entry[7] >> 7 == 1).count() as u64;
        (HUGE_PAGE_BYTES - present * PAGE_BYTES) % HUGE_PAGE_BYTES
    };
    let (mut huge_pages, mut total) = (0..0, 0);
    for line in fs::read_to_string(format!("/proc/{pid}/smaps")).unwrap().lines() {
        let words: Vec<_> = line.split_whitespace().collect();
        if let Some((start, end)) = words[0].split_once('-') {
            let [start, end] = [start, end].map(|it| u64::from_str_radix(it, 16).unwrap());
            let is_anonymous = words[4] == "0";
            let end = if is_anonymous { end } else { start };
            huge_pages = start.div_ceil(HUGE_PAGE_BYTES)..end / HUGE_PAGE_BYTES;
        } else if words == ["THPeligible:", "1"] {
            total += huge_pages.clone().map(missing_from).sum::<u64>();
        }
    }
    total
}
