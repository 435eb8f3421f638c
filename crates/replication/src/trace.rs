#![allow(missing_docs)]
use std::fmt::Write as _;
use std::io::Write as _;
use std::sync::{Mutex, OnceLock};
static BUF: Mutex<String> = Mutex::new(String::new());
static ON: OnceLock<bool> = OnceLock::new();
pub fn ms() -> f64 { std::time::SystemTime::now().duration_since(std::time::UNIX_EPOCH).unwrap().as_secs_f64() * 1e3 }
pub fn knob(name: &str, default: u64) -> u64 { std::env::var(name).ok().and_then(|it| it.parse().ok()).unwrap_or(default) }
pub fn put(args: std::fmt::Arguments) {
    let on = *ON.get_or_init(|| {
        let Ok(dir) = std::env::var("TRACE") else { return false };
        let mut file = std::fs::File::create(format!("{dir}/{}", std::process::id())).unwrap();
        std::thread::Builder::new().name("trace".into()).spawn(move || loop {
            std::thread::sleep(std::time::Duration::from_millis(100));
            let mut line = String::new();
            for task in std::fs::read_dir("/proc/self/task").unwrap().flatten() {
                let read = |n: &str| std::fs::read_to_string(task.path().join(n)).unwrap_or_default();
                _ = write!(line, " {}:{}:{}", task.file_name().to_string_lossy(), read("comm").trim().replace(' ', "_"), read("schedstat").trim().replace(' ', ":"));
            }
            put(format_args!("cpu{line}"));
            let text = std::mem::take(&mut *BUF.lock().unwrap());
            _ = file.write_all(text.as_bytes());
        }).unwrap();
        true
    });
    if on { _ = writeln!(BUF.lock().unwrap(), "{:.2} {args}", ms()); }
}
#[macro_export]
macro_rules! t { ($($a:tt)*) => { $crate::trace::put(format_args!($($a)*)) } }
