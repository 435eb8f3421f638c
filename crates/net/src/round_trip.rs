//! The kernel's measure of a connection's round trip, which leaves out the time spent in queues.

use std::time::Duration;

use mio::net::TcpStream;

#[cfg(target_os = "linux")]
pub(crate) fn least_round_trip(socket: &TcpStream) -> Option<Duration> {
    use std::os::fd::AsRawFd;

    /// Where `struct tcp_info` has `tcpi_min_rtt`, in 32-bit words. Not every libc declares it.
    const MIN_RTT: usize = 37;
    let mut info = [0u32; MIN_RTT + 1];
    let mut length = size_of_val(&info) as libc::socklen_t;
    let (socket, start) = (socket.as_raw_fd(), info.as_mut_ptr().cast());
    // SAFETY: the kernel writes at most `length` bytes, which is the size of `info`.
    let result =
        unsafe { libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, start, &mut length) };
    let micros = info[MIN_RTT];
    (result == 0 && micros != u32::MAX).then(|| Duration::from_micros(micros.into()))
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn least_round_trip(_socket: &TcpStream) -> Option<Duration> {
    None
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn the_handshake_gives_a_first_round_trip() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let began = std::time::Instant::now();
        let socket = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let round_trip = least_round_trip(&TcpStream::from_std(socket)).unwrap();
        assert!(!round_trip.is_zero() && round_trip <= began.elapsed(), "{round_trip:?}");
    }
}
