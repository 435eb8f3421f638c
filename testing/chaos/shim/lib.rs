//! Preloaded into a node to break its disk and its clocks, so that the node needs no fault hooks.

mod clocks;
mod knobs;
mod queued_reads;

use std::ffi::{CStr, c_char, c_int, c_void};
use std::fs::File;
use std::hash::{BuildHasher, RandomState};
use std::io::Seek;
use std::mem::ManuallyDrop;
use std::os::fd::{AsRawFd, FromRawFd};
use std::os::unix::fs::MetadataExt;
use std::sync::atomic::{AtomicI64, Ordering};
use std::sync::{LazyLock, Mutex};
use std::thread::sleep;
use std::time::{Duration, Instant};

use knobs::{KNOBS_BYTES, KNOBS_VARIABLE, Knob};

const RTLD_NEXT: *mut c_void = -1isize as *mut c_void;
const PROT_READ: c_int = 1;
const MAP_SHARED: c_int = 1;
const EIO: c_int = 5;
const ENOSPC: c_int = 28;
const BLOCK_BYTES: usize = 4096;
/// A volatile write reaches the disk in about this many pieces, so that a power loss can tear it.
/// One direct write for each block would carry only 17 MB/s.
const MOST_PIECES: usize = 8;
/// Widens the time in which a power loss finds data unsynced, or half written.
const VOLATILE_SYNC_DELAY: Duration = Duration::from_millis(5);
const LONGEST_SLOWDOWN: Duration = Duration::from_secs(2);

unsafe extern "C" {
    fn dlsym(handle: *mut c_void, name: *const c_char) -> *mut c_void;
    fn mmap(at: *mut c_void, len: usize, prot: c_int, flags: c_int, fd: c_int, off: i64) -> isize;
    safe fn __errno_location() -> *mut c_int;
}

type Pwrite = unsafe extern "C" fn(c_int, *const u8, usize, i64) -> isize;
type Pread = unsafe extern "C" fn(c_int, *mut u8, usize, i64) -> isize;
type Read = unsafe extern "C" fn(c_int, *mut u8, usize) -> isize;
type SyncFile = extern "C" fn(c_int) -> c_int;
type Lookup =
    unsafe extern "C" fn(*const c_char, *const c_char, *const c_void, *mut c_void) -> c_int;

// SAFETY: each type is that of the C library's function of that name, on a 64-bit Linux.
static PWRITE: LazyLock<Pwrite> = LazyLock::new(|| unsafe { original(c"pwrite64") });
// SAFETY: as above.
static PREAD: LazyLock<Pread> = LazyLock::new(|| unsafe { original(c"pread64") });
// SAFETY: as above.
static READ: LazyLock<Read> = LazyLock::new(|| unsafe { original(c"read") });
// SAFETY: as above.
static FDATASYNC: LazyLock<SyncFile> = LazyLock::new(|| unsafe { original(c"fdatasync") });
// SAFETY: as above.
static FSYNC: LazyLock<SyncFile> = LazyLock::new(|| unsafe { original(c"fsync") });
// SAFETY: as above.
static LOOKUP: LazyLock<Lookup> = LazyLock::new(|| unsafe { original(c"getaddrinfo") });

static KNOBS: LazyLock<&[AtomicI64]> = LazyLock::new(|| {
    let file = File::open(std::env::var_os(KNOBS_VARIABLE).expect("the harness sets it"));
    let (file, anywhere) = (file.expect("the harness made it"), std::ptr::null_mut());
    // SAFETY: the harness never shortens the file, and the mapping is never removed.
    unsafe {
        let address = mmap(anywhere, KNOBS_BYTES, PROT_READ, MAP_SHARED, file.as_raw_fd(), 0);
        assert!(address != -1, "cannot map the knobs");
        std::slice::from_raw_parts(address as *const AtomicI64, KNOBS_BYTES / size_of::<i64>())
    }
});

/// Pieces that were written and not synced, in order. A node syncs every few MiB.
static UNSYNCED: Mutex<Vec<Unsynced>> = Mutex::new(Vec::new());

/// When a throttled disk will have finished what it has been given.
static BUSY_UNTIL: LazyLock<Mutex<Instant>> = LazyLock::new(|| Mutex::new(Instant::now()));

#[repr(align(4096))]
struct Block([u8; BLOCK_BYTES]);

impl Block {
    fn padded(bytes: &[u8]) -> Self {
        let mut block = Self([0; BLOCK_BYTES]);
        block.0[..bytes.len()].copy_from_slice(bytes);
        block
    }
}

struct Unsynced {
    inode: u64,
    offset: i64,
    length: usize,
    blocks: Vec<Block>,
}

unsafe fn original<F>(name: &CStr) -> F {
    // SAFETY: the caller names a function of type `F`.
    unsafe { std::mem::transmute_copy(&dlsym(RTLD_NEXT, name.as_ptr())) }
}

fn knob(knob: Knob) -> i64 {
    KNOBS[knob as usize].load(Ordering::Acquire)
}

fn fail(errno: c_int) -> c_int {
    // SAFETY: the C library gives each thread a valid location.
    unsafe { *__errno_location() = errno };
    -1
}

fn borrow(descriptor: c_int) -> ManuallyDrop<File> {
    // SAFETY: the node has it open during its call, and it is not closed here.
    ManuallyDrop::new(unsafe { File::from_raw_fd(descriptor) })
}

fn unreadable_bytes() -> i64 {
    (1 + knob(Knob::FurtherUnreadableBlocks)) * BLOCK_BYTES as i64
}

fn has_bad_block(descriptor: c_int) -> bool {
    let inode @ 1.. = knob(Knob::UnreadableInode) else { return false };
    borrow(descriptor).metadata().is_ok_and(|it| it.is_file() && it.ino() == inode as u64)
}

/// A lab keeps it beside the data, but on a real machine it is in memory.
fn is_boot_record(descriptor: c_int) -> bool {
    let path = std::fs::read_link(format!("/proc/self/fd/{descriptor}"));
    path.is_ok_and(|it| it.extension().is_some_and(|it| it == "disk"))
}

fn is_scrubber() -> bool {
    std::fs::read("/proc/thread-self/comm").is_ok_and(|name| name == b"scrub\n")
}

fn wait_while(condition: impl Fn() -> bool) {
    while condition() {
        sleep(Duration::from_millis(1));
    }
}

fn wait_for_throttle(bytes: usize) {
    let speed @ 1.. = knob(Knob::BytesPerSecond) else { return };
    let mut busy_until = BUSY_UNTIL.lock().expect("a panic aborts");
    let done = Instant::now().max(*busy_until) + Duration::from_secs(bytes as u64) / speed as u32;
    *busy_until = done;
    drop(busy_until);
    wait_while(|| knob(Knob::BytesPerSecond) != 0 && Instant::now() < done);
}

fn thread_name() -> Vec<u8> {
    std::fs::read("/proc/thread-self/comm").unwrap_or_default()
}

fn wait_if_checkpointing() {
    let (started, delay) = (Instant::now(), || knob(Knob::CheckpointWriteMillis) as u128);
    if delay() > 0 && matches!(&thread_name()[..], b"checkpoint\n" | b"merge\n" | b"intake\n") {
        wait_while(|| started.elapsed().as_millis() < delay());
    }
}

fn slowly<T>(operation: impl FnOnce() -> T) -> T {
    let (started, result) = (Instant::now(), operation());
    if let factor @ 2.. = knob(Knob::Slowdown) {
        sleep((started.elapsed() * (factor as u32 - 1)).min(LONGEST_SLOWDOWN));
    }
    result
}

/// The file grows at once, as it does when the data is only in the page cache.
fn hold(file: &File, bytes: &[u8], mut offset: i64) -> std::io::Result<()> {
    let (metadata, end) = (file.metadata()?, offset as u64 + bytes.len() as u64);
    if metadata.len() < end {
        file.set_len(end)?;
    }
    let mut unsynced = UNSYNCED.lock().expect("a panic aborts");
    let size = bytes.len().div_ceil(MOST_PIECES).max(1).next_multiple_of(BLOCK_BYTES);
    // The first piece has a random size, so that a write can tear after any of its blocks.
    let first_blocks = 1 + RandomState::new().hash_one(offset) as usize % (size / BLOCK_BYTES);
    let (first, rest) = bytes.split_at(bytes.len().min(first_blocks * BLOCK_BYTES));
    for piece in first.chunks(size).chain(rest.chunks(size)) {
        let blocks = piece.chunks(BLOCK_BYTES).map(Block::padded).collect();
        unsynced.push(Unsynced { inode: metadata.ino(), offset, length: piece.len(), blocks });
        offset += piece.len() as i64;
    }
    Ok(())
}

/// Pauses at the start and half way, so that a power loss can drop or tear the write.
fn write_out(descriptor: c_int) -> bool {
    let Ok(metadata) = borrow(descriptor).metadata() else { return false };
    let mut unsynced = UNSYNCED.lock().expect("a panic aborts");
    let pieces: Vec<_> = unsynced.extract_if(.., |piece| piece.inode == metadata.ino()).collect();
    drop(unsynced);
    pieces.iter().enumerate().all(|(index, Unsynced { offset, length, blocks, .. })| {
        if index == 0 || index == pieces.len() / 2 {
            sleep(VOLATILE_SYNC_DELAY);
        }
        // SAFETY: the blocks hold `length` bytes.
        unsafe { PWRITE(descriptor, blocks.as_ptr().cast(), *length, *offset) == *length as isize }
    })
}

fn sync(descriptor: c_int, original: SyncFile) -> c_int {
    wait_while(|| knob(Knob::Stalled) != 0);
    wait_for_throttle(0);
    sleep(Duration::from_millis(knob(Knob::SyncMillis) as u64));
    if knob(Knob::SyncFails) != 0 || (knob(Knob::Volatile) != 0 && !write_out(descriptor)) {
        return fail(EIO);
    }
    slowly(|| original(descriptor))
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pwrite64(descriptor: c_int, bytes: *const u8, len: usize, at: i64) -> isize {
    if is_boot_record(descriptor) {
        wait_while(|| knob(Knob::BootRecordStalled) != 0 && thread_name() == b"worker\n");
        // SAFETY: the caller's arguments are passed on.
        return unsafe { PWRITE(descriptor, bytes, len, at) };
    }
    if knob(Knob::Full) != 0 {
        return fail(ENOSPC) as isize;
    }
    wait_if_checkpointing();
    wait_for_throttle(len);
    if knob(Knob::Volatile) == 0 {
        // SAFETY: the caller's arguments are passed on.
        return slowly(|| unsafe { PWRITE(descriptor, bytes, len, at) });
    }
    // SAFETY: the caller passes `len` readable bytes.
    let bytes = unsafe { std::slice::from_raw_parts(bytes, len) };
    hold(&borrow(descriptor), bytes, at).map_or_else(|_| fail(EIO) as isize, |()| len as isize)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn pread64(descriptor: c_int, bytes: *mut u8, len: usize, at: i64) -> isize {
    wait_while(|| knob(Knob::ReadsStalled) != 0 && !is_boot_record(descriptor));
    wait_while(|| knob(Knob::ScrubberStalled) != 0 && is_scrubber());
    if at < unreadable_bytes() && has_bad_block(descriptor) {
        return fail(knob(Knob::ReadErrno) as c_int) as isize;
    }
    // SAFETY: the caller's arguments are passed on.
    unsafe { PREAD(descriptor, bytes, len, at) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn read(descriptor: c_int, bytes: *mut u8, len: usize) -> isize {
    let is_unreadable = |at| at < unreadable_bytes() as u64;
    if has_bad_block(descriptor) && borrow(descriptor).stream_position().is_ok_and(is_unreadable) {
        return fail(knob(Knob::ReadErrno) as c_int) as isize;
    }
    // SAFETY: the caller's arguments are passed on.
    unsafe { READ(descriptor, bytes, len) }
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(descriptor: c_int) -> c_int {
    sync(descriptor, *FDATASYNC)
}

#[unsafe(no_mangle)]
extern "C" fn fsync(descriptor: c_int) -> c_int {
    sync(descriptor, *FSYNC)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn getaddrinfo(
    host: *const c_char,
    service: *const c_char,
    hints: *const c_void,
    found: *mut c_void,
) -> c_int {
    sleep(Duration::from_millis(knob(Knob::LookupMillis) as u64));
    // SAFETY: the caller's own arguments.
    unsafe { LOOKUP(host, service, hints, found) }
}
