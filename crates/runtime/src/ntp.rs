//! What the NTP daemon has told the kernel about the wall clock's error.

use std::io;
use std::time::Duration;

/// The kernel's `maxerror` stays here until a daemon has heard a time server.
const UNSYNCHRONIZED_MICROS: libc::c_long = 16_000_000;

/// How far the wall clock is from the time servers'. `None` until a daemon has heard one.
///
/// Daemons slew small errors away, and call the clock synchronized meanwhile. timesyncd and ntpd leave
/// what remains in the kernel's `offset`. chrony slews by itself, and reports it in `esterror`.
pub fn clock_offset() -> io::Result<Option<Duration>> {
    // SAFETY: All fields are integers, for which zero is valid.
    let mut state: libc::timex = unsafe { std::mem::zeroed() };
    // SAFETY: The pointer is to a live value. With `modes` at zero, the call only reads the clock.
    if unsafe { libc::adjtimex(&mut state) } == -1 {
        return Err(io::Error::last_os_error());
    }
    let unit = match state.status & libc::STA_NANO {
        0 => Duration::from_micros,
        _ => Duration::from_nanos,
    };
    let left_to_slew = unit(state.offset.unsigned_abs());
    let estimated = Duration::from_micros(state.esterror.unsigned_abs());
    Ok((state.maxerror < UNSYNCHRONIZED_MICROS).then(|| left_to_slew.max(estimated)))
}
