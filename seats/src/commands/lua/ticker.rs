//! A thread that makes running scripts look at the clock.
//!
//! A count of instructions cannot do that: one may take a nanosecond, and the next may copy
//! megabytes. Without a count, Lua also runs with no hook until a tick sets one.

use std::io;
use std::sync::atomic::{AtomicBool, AtomicU8, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::thread::{self, Thread};
use std::time::Duration;

use mlua::Lua;
use mlua::ffi::{self, lua_State};

use super::bridge::hook;
use super::budget::Budget;

const TICK: Duration = Duration::from_millis(2);

/// No script has run since the last tick, and the thread is parked.
const IDLE: u8 = 0;
const RUNNING: u8 = 1;
/// A script has ended since the last tick. Its transaction may have more.
const ENDED: u8 = 2;

pub(super) struct Ticker {
    target: Arc<Target>,
    thread: Thread,
    /// Keeps the state alive for as long as the thread may reach it.
    _lua: Lua,
}

struct Target {
    activity: AtomicU8,
    is_check_due: Arc<AtomicBool>,
    /// `None` ends the thread.
    state: Mutex<Option<State>>,
}

struct State(*mut lua_State);

// SAFETY: the other thread only calls `lua_sethook`, which Lua allows while the state runs.
unsafe impl Send for State {}

impl Ticker {
    pub fn start(lua: &Lua, budget: &Budget) -> io::Result<Self> {
        let target = Arc::new(Target {
            activity: AtomicU8::new(IDLE),
            is_check_due: budget.is_check_due.clone(),
            state: Mutex::new(Some(State(lua.exec_raw_lua(|raw| raw.state())))),
        });
        let ticked = target.clone();
        let thread = thread::Builder::new().name("script-ticker".into());
        let thread = thread.spawn(move || ticked.tick_until_dropped())?.thread().clone();
        Ok(Self { target, thread, _lua: lua.clone() })
    }

    #[inline]
    pub fn script_started(&self) {
        if self.target.activity.swap(RUNNING, Relaxed) == IDLE {
            self.thread.unpark();
        }
    }

    #[inline]
    pub fn script_ended(&self) {
        self.target.activity.store(ENDED, Relaxed);
    }
}

impl Drop for Ticker {
    fn drop(&mut self) {
        *self.target.state.lock().expect("no holder panics") = None;
        self.script_started();
    }
}

impl Target {
    fn tick_until_dropped(&self) {
        loop {
            while self.activity.load(Relaxed) == IDLE {
                thread::park();
            }
            thread::sleep(TICK);
            let lock = self.state.lock().expect("no holder panics");
            let Some(State(state)) = *lock else { return };
            self.is_check_due.store(true, Relaxed);
            // SAFETY: the state lives while the lock is held. If the script clears the hook at
            // the same moment, the next tick sets it again.
            unsafe { ffi::lua_sethook(state, Some(hook), ffi::LUA_MASKCOUNT, 1) };
            let _ = self.activity.compare_exchange(ENDED, IDLE, Relaxed, Relaxed);
        }
    }
}
