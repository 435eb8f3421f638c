//! Shifts the clocks that a node reads, and shifts back the deadlines that it gives the kernel.

use std::ffi::{c_int, c_long, c_void};
use std::sync::LazyLock;
use std::sync::atomic::{AtomicI64, AtomicPtr, Ordering};

use crate::knobs::{Knob, SLEW_DURATION_FACTOR};
use crate::{knob, original, queued_reads};

const REALTIME: c_int = 0;
const MONOTONIC: c_int = 1;
const MONOTONIC_RAW: c_int = 4;
const REALTIME_COARSE: c_int = 5;
const MONOTONIC_COARSE: c_int = 6;
const BOOTTIME: c_int = 7;
const TIMER_ABSTIME: c_int = 1;
const SYS_FUTEX: c_long = if cfg!(target_arch = "x86_64") { 202 } else { 98 };
const FUTEX_COMMAND: usize = 0x7f;
/// The one futex wait whose timeout is a deadline. Rust's timed waits use it.
const FUTEX_WAIT_BITSET: usize = 9;
const FUTEX_CLOCK_REALTIME: usize = 0x100;
const SECOND: i128 = 1_000_000_000;

/// Seconds and nanoseconds.
type Timespec = [i64; 2];
type GetTime = unsafe extern "C" fn(c_int, *mut Timespec) -> c_int;
type Sleep = unsafe extern "C" fn(c_int, c_int, *const Timespec, *mut Timespec) -> c_int;
type Syscall = unsafe extern "C" fn(c_long, ...) -> c_long;

// SAFETY: each type is that of the C library's function of that name, on a 64-bit Linux.
static GET_TIME: LazyLock<GetTime> = LazyLock::new(|| unsafe { original(c"clock_gettime") });
// SAFETY: as above.
static SLEEP: LazyLock<Sleep> = LazyLock::new(|| unsafe { original(c"clock_nanosleep") });
/// No `LazyLock`, which waits through this very function.
static SYSCALL: AtomicPtr<c_void> = AtomicPtr::new(std::ptr::null_mut());

fn shift_micros(clock: c_int) -> i64 {
    step_micros(clock) + slew_micros(clock)
}

fn slew_micros(clock: c_int) -> i64 {
    if !matches!(clock, REALTIME | REALTIME_COARSE | MONOTONIC | MONOTONIC_COARSE | BOOTTIME) {
        return 0;
    }
    // The harness writes these in the opposite order, so a new goal never meets an old start.
    let [to, start, from] =
        [Knob::SlewToMicros, Knob::SlewStartMicros, Knob::SlewFromMicros].map(knob);
    if from == to {
        return to;
    }
    let mut now = [0; 2];
    // SAFETY: `now` is a `timespec`.
    unsafe { GET_TIME(MONOTONIC, &mut now) };
    let done = (now[0] * 1_000_000 + now[1] / 1_000 - start).max(0) / SLEW_DURATION_FACTOR;
    to.clamp(from - done, from + done)
}

fn step_micros(clock: c_int) -> i64 {
    match clock {
        REALTIME | REALTIME_COARSE => {
            knob(Knob::ClockSeconds) * 1_000_000 + knob(Knob::WallMicros) + knob(Knob::OffsetMicros)
        }
        MONOTONIC | MONOTONIC_RAW | MONOTONIC_COARSE | BOOTTIME => knob(Knob::MonotonicMicros),
        _ => 0,
    }
}

fn shifted([seconds, nanos]: Timespec, micros: i64) -> Timespec {
    let time =
        (i128::from(seconds) * SECOND + i128::from(nanos) + i128::from(micros) * 1000).max(0);
    [i64::try_from(time / SECOND).unwrap_or(i64::MAX), (time % SECOND) as i64]
}

/// The kernel's monotonic clocks never go back. A slew back would make these do so: it moves in whole
/// microseconds, and a delay of the reader or the harness makes many of them arrive at once.
fn keep_monotonic(clock: c_int, time: Timespec) -> Timespec {
    static LATEST_NANOS: [AtomicI64; 3] = [const { AtomicI64::new(0) }; 3];
    let slewed = [MONOTONIC, MONOTONIC_COARSE, BOOTTIME];
    let Some(index) = slewed.iter().position(|&it| it == clock) else { return time };
    let nanos = time[0] * SECOND as i64 + time[1];
    let nanos = LATEST_NANOS[index].fetch_max(nanos, Ordering::Relaxed).max(nanos);
    [nanos / SECOND as i64, nanos % SECOND as i64]
}

#[unsafe(no_mangle)]
unsafe extern "C" fn clock_gettime(clock: c_int, time: *mut Timespec) -> c_int {
    loop {
        let shift = step_micros(clock);
        // SAFETY: the caller's own arguments.
        let result = unsafe { GET_TIME(clock, time) };
        if result != 0 {
            return result;
        }
        // A thread that was frozen just here has a reading and a shift that do not belong together.
        if shift == step_micros(clock) {
            // SAFETY: the call above has filled it in.
            unsafe { *time = keep_monotonic(clock, shifted(*time, shift + slew_micros(clock))) };
            return 0;
        }
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn clock_nanosleep(
    clock: c_int,
    flags: c_int,
    time: *const Timespec,
    left: *mut Timespec,
) -> c_int {
    // SAFETY: the caller's own arguments, of which `time` is readable.
    unsafe {
        match flags & TIMER_ABSTIME {
            0 => SLEEP(clock, flags, time, left),
            _ => SLEEP(clock, flags, &shifted(*time, -shift_micros(clock)), left),
        }
    }
}

/// The original is variadic. On a 64-bit Linux that passes integers as a plain call does.
#[unsafe(no_mangle)]
unsafe extern "C" fn syscall(
    number: c_long,
    first: usize,
    operation: usize,
    third: usize,
    mut timeout: *const Timespec,
    fifth: usize,
    sixth: usize,
) -> c_long {
    // SAFETY: these are the caller's arguments.
    if unsafe { queued_reads::intercept(number, operation, third) } {
        return 0;
    }
    let deadline;
    if number == SYS_FUTEX && operation & FUTEX_COMMAND == FUTEX_WAIT_BITSET && !timeout.is_null() {
        let clock = if operation & FUTEX_CLOCK_REALTIME == 0 { MONOTONIC } else { REALTIME };
        // SAFETY: this operation's fourth argument is a `timespec`.
        deadline = shifted(unsafe { *timeout }, -shift_micros(clock));
        timeout = &deadline;
    }
    // SAFETY: that is the type of the C library's function, and these are the caller's arguments.
    unsafe {
        if SYSCALL.load(Ordering::Relaxed).is_null() {
            SYSCALL.store(original(c"syscall"), Ordering::Relaxed);
        }
        let call = std::mem::transmute::<*mut c_void, Syscall>(SYSCALL.load(Ordering::Relaxed));
        call(number, first, operation, third, timeout, fifth, sixth)
    }
}
