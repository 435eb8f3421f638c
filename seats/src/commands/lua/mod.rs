//! Lua 5.1 scripts, in a sandbox that bounds their time and memory.

mod bit;
mod bridge;
mod budget;
mod json;
mod msgpack;
mod patches;
mod pattern;
mod random;
mod result;
mod sandbox;
mod source;
mod structs;
#[cfg(test)]
mod tests;
mod ticker;

use std::any::Any;
use std::cell::Cell;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::rc::Rc;
use std::time::Duration;

use crate::resp::{Args, Protocol};
use foldhash::HashMap;
use mlua::{Lua, LuaOptions, RegistryKey, StdLib, Table, Value, ffi};

use self::bridge::{Bridge, Buffers, CurrentRun, Run};
pub(crate) use self::budget::{Budget, DEFAULT_SCRIPT_TIME, Exhausted};
use self::result::ReplyWriter;
use self::sandbox::root_cause;
use self::source::Compiled;
pub(crate) use self::source::check;
use self::ticker::Ticker;
use crate::commands::Sha;
use crate::commands::call::ReplyTooLarge;

/// The interpreter's whole heap.
const MAX_HEAP_BYTES: usize = 64 << 20;
/// Lua does not collect when it runs out, so no script may leave more than this to the next.
const MAX_IDLE_HEAP_BYTES: usize = 16 << 20;
const MAX_CACHED_SCRIPTS: usize = 1024;
const MAX_CACHED_SOURCE_BYTES: usize = 1 << 20;

/// Runs the commands that a script calls.
pub(crate) trait Host {
    /// Appends the command's reply, or its error, in RESP2.
    fn call(&mut self, args: Args<'_>, may_write: bool, reply: &mut Vec<u8>);
}

pub(crate) struct Invocation<'a> {
    pub sha: Sha,
    pub body: &'a [u8],
    pub keys: Args<'a>,
    pub args: Args<'a>,
    pub may_write: bool,
    pub protocol: Protocol,
    /// Of `math.random`. If a repeated evaluation drew anew, draws would favour the keys in memory.
    pub seed: u64,
}

/// What the functions that scripts call have in common.
struct Shared {
    budget: Rc<Budget>,
    random: random::Random,
    run: CurrentRun,
    /// A panic that waits for the script to end.
    panic: Cell<Option<Box<dyn Any + Send>>>,
}

impl Shared {
    /// Runs a function that a script has called. A panic in it must not unwind through Lua's C
    /// frames, and `pcall` must not catch it. So it stops the script, and goes on from outside.
    #[inline]
    fn hold_back_panic<R>(&self, function: impl FnOnce() -> R) -> Option<R> {
        let hold_back = |panic| {
            self.panic.set(Some(panic));
            self.budget.exhaust(Exhausted::Abandoned);
        };
        catch_unwind(AssertUnwindSafe(function)).map_err(hold_back).ok()
    }
}

/// Runs scripts on one thread.
pub(crate) struct ScriptRunner {
    shared: Rc<Shared>,
    /// Started when a script needs it.
    interpreter: Option<Interpreter>,
}

impl Default for ScriptRunner {
    fn default() -> Self {
        let shared = Shared {
            budget: Rc::default(),
            random: random::Random::default(),
            run: CurrentRun::default(),
            panic: Cell::new(None),
        };
        Self { shared: Rc::new(shared), interpreter: None }
    }
}

impl ScriptRunner {
    pub fn lift_time_limit(&mut self) {
        self.shared.budget.is_untimed.set(true);
    }

    /// Starts the time limit that all the scripts of one request share.
    pub fn start_budget(&self, limit: Duration) -> Rc<Budget> {
        self.shared.budget.reset(limit);
        self.shared.budget.clone()
    }

    /// Appends the script's reply. If it fails, the caller undoes its writes and the partial reply.
    pub fn run(
        &mut self,
        invocation: &Invocation,
        host: &mut dyn Host,
        out: &mut Vec<u8>,
    ) -> Result<(), Vec<u8>> {
        let Shared { budget, random, .. } = &*self.shared;
        budget.check()?;
        let interpreter = match &mut self.interpreter {
            Some(interpreter) => interpreter,
            none => none.insert(Interpreter::start(self.shared.clone()).map_err(error_text)?),
        };
        random.0.set(invocation.seed);
        interpreter.ticker.script_started();
        let outcome = interpreter.evaluate(invocation, host, out);
        interpreter.ticker.script_ended();
        interpreter.buffers.trim();
        // Running out is final, even if the script caught the error.
        let outcome = budget.exhausted().map_or(outcome, |cause| Err(cause.into()));
        // Unlike collecting, this also drops Lua's grown stack and buffers. And what a stopped
        // script leaves, such as strings with one hash, would slow the next.
        if budget.exhausted().is_some() || interpreter.lua.used_memory() > MAX_IDLE_HEAP_BYTES {
            self.interpreter = None;
        }
        if let Some(panic) = self.shared.panic.take() {
            resume_unwind(panic);
        }
        outcome
    }
}

struct Interpreter {
    lua: Lua,
    ticker: Ticker,
    shared: Rc<Shared>,
    environment: Table,
    globals: RegistryKey,
    bridge: Bridge,
    buffers: Buffers,
    scripts: HashMap<Sha, Compiled>,
    cached_source_bytes: usize,
}

impl Interpreter {
    #[cold]
    fn start(shared: Rc<Shared>) -> mlua::Result<Self> {
        let lua = Lua::new_with(StdLib::STRING | StdLib::TABLE | StdLib::MATH, LuaOptions::new())?;
        lua.set_memory_limit(MAX_HEAP_BYTES)?;
        let native = sandbox::native_functions(&lua, &shared)?;
        // SAFETY: the interpreter keeps the `Rc` for as long as the state.
        let bridge = unsafe { Bridge::new(&lua, &shared, &native, sandbox::error_handler(&lua)?)? };
        let prelude = lua.load(include_str!("prelude.lua")).set_name("=library");
        let (environment, globals): (Table, Table) = prelude.call(native)?;
        Ok(Self {
            environment,
            globals: lua.create_registry_value(globals)?,
            bridge,
            buffers: Buffers::default(),
            ticker: Ticker::start(&shared.budget)?,
            lua,
            shared,
            scripts: HashMap::default(),
            cached_source_bytes: 0,
        })
    }

    fn evaluate(
        &mut self,
        invocation: &Invocation,
        host: &mut dyn Host,
        out: &mut Vec<u8>,
    ) -> Result<(), Vec<u8>> {
        let script = match self.scripts.get(&invocation.sha) {
            Some(script) => script,
            None => {
                self.compile(invocation)?;
                &self.scripts[&invocation.sha]
            }
        };
        let may_write = script.may_write && invocation.may_write;
        let run = Run {
            script: &script.function,
            globals: &self.globals,
            invocation,
            may_write,
            host,
            buffers: &mut self.buffers,
        };
        // SAFETY: the bridge was made for these two, and scripts cannot call scripts.
        let (status, value) = unsafe { self.bridge.run(&self.lua, &self.shared, run) };
        match (status, value) {
            (ffi::LUA_OK, value) => {
                let (protocol, budget) = (invocation.protocol, &*self.shared.budget);
                let mut writer = ReplyWriter { start: out.len(), out, protocol, budget };
                writer.value(&value, 0).map_err(error_text)
            }
            (ffi::LUA_ERRRUN, Value::String(text)) => {
                let text = text.as_bytes();
                ReplyTooLarge::check(text.len()).map_err(|error| format!("ERR {error}"))?;
                Err(text.to_vec())
            }
            _ => Err(Exhausted::Memory.into()),
        }
    }

    #[cold]
    fn compile(&mut self, invocation: &Invocation) -> Result<(), Vec<u8>> {
        self.cached_source_bytes += invocation.body.len();
        if self.scripts.len() == MAX_CACHED_SCRIPTS
            || self.cached_source_bytes > MAX_CACHED_SOURCE_BYTES
        {
            self.scripts.clear();
            self.lua.expire_registry_values();
            self.cached_source_bytes = invocation.body.len();
        }
        let has_time = || self.shared.budget.check().is_ok();
        let script = source::compile(&self.lua, &self.environment, invocation.body, &has_time);
        self.scripts.insert(invocation.sha, script.map_err(|refusal| refusal.to_string())?);
        Ok(())
    }
}

fn error_text(error: mlua::Error) -> Vec<u8> {
    format!("ERR {}", root_cause(&error)).into()
}
