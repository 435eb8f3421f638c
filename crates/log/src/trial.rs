//! A trial's settings, which are read from `$TRIAL/settings` as it runs, and its notes.
#![allow(missing_docs, clippy::all)]

use std::io::Write;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use parking_lot::Mutex;

macro_rules! settings {
    ($($name:ident = $value:expr,)*) => {
        $(pub static $name: Setting = Setting(AtomicU64::new($value));)*
        static ALL: &[(&str, &Setting, u64)] = &[$((stringify!($name), &$name, $value)),*];
    };
}
pub struct Setting(AtomicU64);
impl Setting {
    #[inline]
    pub fn get(&self) -> u64 {
        self.0.load(Relaxed)
    }
}
settings! {
    P = 400, REPLY = 6, RATE = 5, SHARDS_PACED = 1, LINK_HOLD = 1, PORT_HOLD = 8, ASK = 0,
    BUSY = 80, LIGHT = 55, IDLE = 0, JOBS = 3000, MIN_JOBS = 300, SPLIT = 0, BACKLOG_RESTS = 0,
    ONE_BATCH = 0, COMPRESS = 1, HALF = 0, STRETCH = 0, FROM = 80, YIELD = 0, PATIENCE = 50,
}

static NOTES: Mutex<Vec<u8>> = Mutex::new(Vec::new());
pub static SUMS: [AtomicU64; 8] = [const { AtomicU64::new(0) }; 8];

pub fn note(text: std::fmt::Arguments) {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
    let mut notes = NOTES.lock();
    if notes.len() < 1 << 20 {
        _ = writeln!(notes, "{now:.4} {text}");
    }
}

pub fn start() {
    let Ok(folder) = std::env::var("TRIAL") else { return };
    let mut file = std::fs::File::create(format!("{folder}/{}.notes", std::process::id())).unwrap();
    std::thread::spawn(move || {
        loop {
            let text = std::fs::read_to_string(format!("{folder}/settings")).unwrap_or_default();
            for (name, setting, default) in ALL {
                let mut pairs = text.split_whitespace().filter_map(|it| it.split_once('='));
                let given = pairs.rfind(|it| it.0 == *name).map(|it| it.1.parse().unwrap());
                setting.0.store(given.unwrap_or(*default), Relaxed);
            }
            note(format_args!("sums {:?}", SUMS.each_ref().map(|it| it.swap(0, Relaxed))));
            let notes = std::mem::take(&mut *NOTES.lock());
            file.write_all(&notes).unwrap();
            std::thread::sleep(Duration::from_millis(100));
        }
    });
}

pub fn follow_policy() {
    thread_local!(static IS_IDLE: std::cell::Cell<u64> = const { std::cell::Cell::new(0) });
    if IS_IDLE.replace(IDLE.get()) != IDLE.get() {
        let (policy, nice) = match IDLE.get() {
            0 => (libc::SCHED_OTHER, 5),
            1 => (libc::SCHED_IDLE, 5),
            2 => (libc::SCHED_OTHER, 5),
            nice => (libc::SCHED_OTHER, nice as i32),
        };
        let attributes = libc::sched_attr {
            size: size_of::<libc::sched_attr>() as u32,
            sched_flags: 0,
            sched_nice: nice,
            sched_runtime: if IDLE.get() == 2 { 500_000 } else { 1_200_000 },
            sched_policy: policy as u32,
            sched_priority: 0,
            sched_deadline: 0,
            sched_period: 0,
        };
        // SAFETY: the call only reads `attributes`.
        unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &attributes, 0) };
    }
}

pub fn cpu_nanos() -> u64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    // SAFETY: it writes only `time`.
    unsafe { libc::clock_gettime(libc::CLOCK_THREAD_CPUTIME_ID, &mut time) };
    time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
}
