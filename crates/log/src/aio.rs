//! Linux's asynchronous direct reads. Unlike io_uring, they work in a container's default sandbox.

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::ptr::null_mut;

use libc::{SYS_io_destroy, SYS_io_getevents, SYS_io_setup, SYS_io_submit, c_long, iocb, syscall};

const READ_COMMAND: u16 = 0;
const RINGS_EVENTFD: u32 = 1;

pub(crate) struct Context(u64);

/// The kernel's `io_event`.
#[derive(Clone, Copy, Default)]
#[repr(C)]
pub(crate) struct Completion {
    pub tag: u64,
    request: u64,
    /// How many bytes were read, or a negative error.
    pub result: i64,
    unused: i64,
}

pub(crate) struct Request(iocb);

impl Request {
    /// It fails where it would have to wait for a lock, or for room in the disk's queue. Its end
    /// rings `bell`, which is an eventfd.
    pub fn new(
        tag: u64,
        (file, offset): (BorrowedFd, u64),
        buffer: &mut [u8],
        bell: BorrowedFd,
    ) -> Self {
        // SAFETY: it has only integers.
        let mut request: iocb = unsafe { std::mem::zeroed() };
        (request.aio_data, request.aio_lio_opcode) = (tag, READ_COMMAND);
        (request.aio_fildes, request.aio_offset) = (file.as_raw_fd() as u32, offset as i64);
        request.aio_buf = buffer.as_mut_ptr().expose_provenance() as u64;
        (request.aio_nbytes, request.aio_rw_flags) = (buffer.len() as u64, libc::RWF_NOWAIT);
        (request.aio_flags, request.aio_resfd) = (RINGS_EVENTFD, bell.as_raw_fd() as u32);
        Self(request)
    }

    pub fn tag(&self) -> u64 {
        self.0.aio_data
    }
}

impl Context {
    pub fn new(depth: usize) -> io::Result<Self> {
        let mut id = 0u64;
        // SAFETY: the kernel writes one word to `id`.
        match unsafe { syscall(SYS_io_setup, depth as c_long, &raw mut id) } {
            0 => Ok(Self(id)),
            _ => Err(io::Error::last_os_error()),
        }
    }

    /// Returns how many have begun. The kernel has refused the next, and not seen the rest.
    ///
    /// # Safety
    ///
    /// Each one's buffer must be left alone until its read has completed, or this is dropped.
    pub unsafe fn submit(&self, requests: &mut [Request]) -> usize {
        let pointers = Vec::from_iter(requests.iter_mut().map(|it| &raw mut it.0));
        // SAFETY: the kernel copies the requests, and the caller vouches for the buffers.
        let begun = unsafe { syscall(SYS_io_submit, self.0, pointers.len(), pointers.as_ptr()) };
        begun.max(0) as usize
    }

    /// Fills `room` with the reads that have ended. It does not wait.
    pub fn collect<'a>(&self, room: &'a mut [Completion]) -> &'a [Completion] {
        let (least, timeout) = (0 as c_long, null_mut::<libc::timespec>());
        // SAFETY: the kernel writes no more events than `room` holds.
        let count = unsafe {
            syscall(SYS_io_getevents, self.0, least, room.len(), room.as_mut_ptr(), timeout)
        };
        &room[..count.max(0) as usize]
    }
}

impl Drop for Context {
    /// Waits for the reads that are under way.
    fn drop(&mut self) {
        // SAFETY: nothing uses the context after this.
        unsafe { syscall(SYS_io_destroy, self.0) };
    }
}
