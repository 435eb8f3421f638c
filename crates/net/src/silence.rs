//! How long a socket's input may have lain unread. Only the kernel knows, if the process was paused.

use std::os::fd::{AsFd, AsRawFd};
use std::time::Duration;

/// The time since the peer's last bytes arrived, or zero if that is unknown.
pub fn silence(socket: &impl AsFd) -> Duration {
    // SAFETY: it consists of integers.
    let mut info: libc::tcp_info = unsafe { std::mem::zeroed() };
    let (fd, mut length) = (socket.as_fd().as_raw_fd(), size_of_val(&info) as libc::socklen_t);
    let buffer = (&raw mut info).cast();
    // SAFETY: the socket is open, and the kernel writes at most `length` bytes to `info`.
    unsafe { libc::getsockopt(fd, libc::IPPROTO_TCP, libc::TCP_INFO, buffer, &mut length) };
    Duration::from_millis(info.tcpi_last_data_recv.into())
}
