//! Breaks the reads that a node leaves with the kernel, as `pread64` breaks those that it waits for.

use std::ffi::{c_int, c_long};

use crate::knobs::Knob;
use crate::{has_bad_block, knob, unreadable_bytes};

const SYS_IO_SUBMIT: c_long = if cfg!(target_arch = "x86_64") { 209 } else { 2 };
const SYS_IO_GETEVENTS: c_long = if cfg!(target_arch = "x86_64") { 208 } else { 4 };

/// The start of the kernel's `iocb`.
#[repr(C)]
struct Request {
    head: [u32; 5],
    descriptor: c_int,
    buffer_and_length: [u64; 2],
    offset: i64,
}

/// Takes a system call's number and its second and third arguments. Returns whether it must not be
/// made, but give 0.
pub unsafe fn intercept(number: c_long, count: usize, requests: usize) -> bool {
    if number == SYS_IO_SUBMIT {
        for index in 0..count {
            // SAFETY: this call takes that many pointers to requests, which the kernel writes to as well.
            let request = unsafe { &mut **(requests as *const *mut Request).add(index) };
            if request.offset < unreadable_bytes() && has_bad_block(request.descriptor) {
                request.descriptor = -1;
            }
        }
    }
    number == SYS_IO_GETEVENTS && knob(Knob::ReadsStalled) != 0
}
