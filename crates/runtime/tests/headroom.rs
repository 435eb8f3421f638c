//! Notices if a new mimalloc no longer grows where the probe says that it will.
#![cfg(target_os = "linux")]

use std::time::{Duration, Instant};

#[global_allocator]
static ALLOCATOR: braidstream_runtime::memory::Allocator = braidstream_runtime::memory::Allocator;

const MIB: usize = 1 << 20;

fn resident_bytes() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find(|line| line.starts_with("VmRSS")).unwrap();
    line.split_whitespace().nth(1).unwrap().parse::<usize>().unwrap() * 1024
}

fn faults_of_this_thread() -> usize {
    let stat = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
    stat.rsplit(')').next().unwrap().split_whitespace().nth(7).unwrap().parse().unwrap()
}

fn wait_until_resident(bytes: usize) {
    let deadline = Instant::now() + Duration::from_secs(30);
    while resident_bytes() < bytes {
        assert!(Instant::now() < deadline, "no headroom was mapped");
        std::thread::sleep(Duration::from_millis(10));
    }
}

#[test]
fn a_growing_heap_finds_its_memory_already_mapped() {
    braidstream_runtime::memory::keep_headroom_ready(u64::MAX).unwrap();
    let (mut blocks, mut faults) = (Vec::with_capacity(320 * 1024), 0);
    for step in 0..8 {
        wait_until_resident((step * 40 + 150) * MIB);
        let before = faults_of_this_thread();
        blocks.extend((0..40 * 1024).map(|_| Box::new([1u8; 1024])));
        faults += faults_of_this_thread() - before;
    }
    // Without headroom, even huge pages would take 160. The allocator's own map takes some.
    assert!(faults < 40, "{faults} faults");
}
