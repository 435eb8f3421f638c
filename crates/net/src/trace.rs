
use std::time::{Instant, SystemTime};
#[repr(C)] #[derive(Default, Clone, Copy)] pub struct Ru([i64; 18]);
unsafe extern "C" { fn getrusage(who: i32, r: *mut Ru) -> i32; fn clock_gettime(c: i32, t: *mut [i64;2]) -> i32; }
fn ru() -> (Ru, i64) { let mut r = Ru::default(); let mut t=[0;2]; unsafe { getrusage(1, &mut r); clock_gettime(3,&mut t) }; (r, t[0]*1000000+t[1]/1000) }
thread_local! { static LAST: std::cell::Cell<Option<(Instant,Ru,i64)>> = const { std::cell::Cell::new(None) }; }
pub struct Span(&'static str, Instant);
pub fn span(name: &'static str) -> Span { let now = Instant::now();
  if LAST.get().is_none_or(|l| (now - l.0).as_millis() >= 3) { let r = ru(); LAST.set(Some((now, r.0, r.1))); }
  Span(name, now) }
impl Drop for Span { fn drop(&mut self) { let e = self.1.elapsed(); if e.as_millis() >= 7 {
  let (l, r) = (LAST.get().unwrap(), ru());
  eprintln!("STALL {} {} {} cpu {} flt {} vol {} invol {}", SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis(), self.0, e.as_millis(), (r.1-l.2)/1000, r.0.0[8]-l.1.0[8], r.0.0[16]-l.1.0[16], r.0.0[17]-l.1.0[17]); } } }
pub fn knob(name: &str, default: u64) -> u64 { std::env::var(name).ok().and_then(|v| v.parse().ok()).unwrap_or(default) }
