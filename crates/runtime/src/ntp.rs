//! What the NTP daemon has told the kernel about the wall clock's error.

use std::io;
use std::time::Duration;

/// The kernel's `maxerror` stays here until a daemon has heard a time server.
const UNSYNCHRONIZED_MICROS: libc::c_long = 16_000_000;
/// ntpd starts by setting `esterror` to its limit of 16 s, which the kernel takes for microseconds.
const NTPD_FIRST_ESTERROR: libc::c_long = 16;

/// How far the wall clock is from the time servers'. `None` until a daemon has heard one.
pub fn clock_offset() -> io::Result<Option<Duration>> {
    // SAFETY: All fields are integers, for which zero is valid.
    let mut state: libc::timex = unsafe { std::mem::zeroed() };
    // SAFETY: The pointer is to a live value. With `modes` at zero, the call only reads the clock.
    if unsafe { libc::adjtimex(&mut state) } == -1 {
        return Err(io::Error::last_os_error());
    }
    Ok(offset_in(&state))
}

/// Daemons slew small errors away, and call the clock synchronized meanwhile. timesyncd and ntpd leave
/// what remains in the kernel's `offset`. chrony slews by itself, and reports it in `esterror`.
fn offset_in(state: &libc::timex) -> Option<Duration> {
    let has_ntpd_only_started = state.status & libc::STA_PLL != 0
        && (state.esterror, state.offset) == (NTPD_FIRST_ESTERROR, 0);
    if state.maxerror >= UNSYNCHRONIZED_MICROS || has_ntpd_only_started {
        return None;
    }
    let unit = match state.status & libc::STA_NANO {
        0 => Duration::from_micros,
        _ => Duration::from_nanos,
    };
    let left_to_slew = unit(state.offset.unsigned_abs());
    let estimated = Duration::from_micros(state.esterror.unsigned_abs());
    Some(left_to_slew.max(estimated))
}

#[cfg(test)]
mod tests {
    use libc::{STA_NANO, STA_PLL, STA_UNSYNC, c_int, c_long};

    use super::*;

    fn micros_off(status: c_int, [maxerror, esterror, offset]: [c_long; 3]) -> Option<u128> {
        // SAFETY: All fields are integers, for which zero is valid.
        let mut state: libc::timex = unsafe { std::mem::zeroed() };
        (state.status, state.maxerror, state.esterror, state.offset) =
            (status, maxerror, esterror, offset);
        offset_in(&state).map(|it| it.as_micros())
    }

    #[test]
    fn a_clock_is_unknown_until_a_daemon_has_heard_a_server() {
        assert_eq!(micros_off(STA_UNSYNC, [16_000_000, 16_000_000, 0]), None);
        // The kernel adds 500 µs to the bound each second.
        for maxerror in [16, 1516] {
            assert_eq!(micros_off(STA_PLL | STA_NANO, [maxerror, 16, 0]), None, "ntpd");
        }
    }

    #[test]
    fn each_daemons_report_gives_the_offset() {
        assert_eq!(micros_off(STA_PLL | STA_NANO, [9000, 16, -45_000_000]), Some(45_000), "ntpd");
        assert_eq!(micros_off(STA_PLL | STA_NANO, [500, 0, 0]), Some(0), "timesyncd");
        assert_eq!(micros_off(STA_UNSYNC, [9000, 16, 0]), Some(16), "chrony");
        assert_eq!(micros_off(STA_UNSYNC, [99_000, 90_000, 0]), Some(90_000), "chrony");
        assert_eq!(micros_off(STA_UNSYNC, [0, 16_000_000, 0]), Some(16_000_000), "chrony starts");
    }
}
