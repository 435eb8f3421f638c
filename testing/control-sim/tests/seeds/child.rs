//! Runs one seed in this process.
//!
//! tokio orders the branches of `select!`, and the waiters of a `watch`, by a seed that it makes from
//! the system's random numbers and a counter for the whole process. So each seed has a process of its
//! own, in which `getrandom` is replaced.

use std::cell::Cell;
use std::sync::OnceLock;
use std::{env, fmt, process};

use rand::rngs::Xoshiro256PlusPlus;
use rand::{Rng, SeedableRng};
use tokio::time::Instant;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::Writer;

/// Simulated time stands still while any task is busy, so a busy loop would never end.
const MAX_CPU_SECONDS: u64 = 20;

thread_local! {
    static NEXT_SEED: Cell<u64> = const { Cell::new(0) };
}

/// Takes the place of the C library's, for the standard library and `rand`.
///
/// # Safety
/// `buffer` must be valid for writes of `length` bytes.
#[unsafe(no_mangle)]
unsafe extern "C" fn getrandom(buffer: *mut u8, length: usize, _flags: u32) -> isize {
    let mut random = Xoshiro256PlusPlus::seed_from_u64(NEXT_SEED.get());
    NEXT_SEED.set(random.next_u64());
    for offset in 0..length {
        // SAFETY: the caller vouches for `length` bytes.
        unsafe { buffer.add(offset).write(random.next_u64() as u8) };
    }
    length as isize
}

/// Prints `failed` and why, or `passed` and then the fingerprint and the counts.
pub fn run() {
    let seed = env::var("SEED").map_or(0, |seed| seed.parse().expect("SEED is a number"));
    rlimit::Resource::CPU.set(MAX_CPU_SECONDS, MAX_CPU_SECONDS).unwrap();
    // tokio would keep a task's panic to itself.
    std::panic::set_hook(Box::new(|panic| {
        println!("\nfailed {}", panic.to_string().replace('\n', " "));
        process::exit(1);
    }));
    if env::var_os("RUST_LOG").is_some() {
        let timer: fn(&mut Writer) -> fmt::Result = simulated_time;
        let log = tracing_subscriber::fmt().with_env_filter(EnvFilter::from_default_env());
        log.with_timer(timer).with_target(false).with_ansi(false).init();
    }
    // A new thread has drawn no random numbers yet.
    let simulation = std::thread::spawn(move || {
        NEXT_SEED.set(seed);
        let mut runtime = tokio::runtime::Builder::new_current_thread();
        let runtime = runtime.enable_time().start_paused(true).build().unwrap();
        let tally = runtime.block_on(braidstream_control_sim::run(seed));
        runtime.shutdown_background();
        tally
    });
    let tally = simulation.join().unwrap();
    let counts = tally.counts.iter().map(|(kind, count)| format!(" {kind}={count}"));
    println!("\npassed {:x}{}", tally.fingerprint(), String::from_iter(counts));
}

fn simulated_time(writer: &mut Writer) -> fmt::Result {
    static START: OnceLock<Instant> = OnceLock::new();
    write!(writer, "{:7.3}", START.get_or_init(Instant::now).elapsed().as_secs_f64())
}
