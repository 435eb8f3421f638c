//! Lua 5.1 scripts, in a sandbox that bounds their time and memory.

mod bridge;
mod budget;
mod json;
mod number;
mod pattern;
mod result;
mod sandbox;
mod source;

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use crate::resp::{Args, Protocol};
use crate::table::UnixMillis;
use foldhash::HashMap;
use mlua::{Lua, LuaOptions, StdLib, Table, Value, ffi};

use self::bridge::{Bridge, Buffers, CurrentRun, Run};
use self::budget::Budget;
use self::result::ReplyWriter;
use self::sandbox::root_cause;
use self::source::Compiled;
pub(crate) use self::source::check;
use crate::commands::Sha;

/// The interpreter's whole heap.
const MAX_HEAP_BYTES: usize = 64 << 20;
/// Lua does not collect when it runs out, so no script may leave more than this to the next.
const MAX_IDLE_HEAP_BYTES: usize = 16 << 20;
/// A script that took this many steps may have left the buffers large.
const LARGE_SCRIPT_STEPS: usize = 10_000;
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
    pub now: UnixMillis,
    /// The scripts of one transaction share a budget.
    pub continues_program: bool,
}

/// What the functions that scripts call have in common.
struct Shared {
    budget: Budget,
    runs: Cell<u64>,
    random: RefCell<fastrand::Rng>,
    run: CurrentRun,
}

pub(crate) struct Interpreter {
    lua: Lua,
    shared: Rc<Shared>,
    environment: Table,
    bridge: Bridge,
    buffers: Buffers,
    scripts: HashMap<Sha, Compiled>,
    cached_source_bytes: usize,
}

impl Default for Interpreter {
    fn default() -> Self {
        Self::start(Rc::new(Shared {
            budget: Budget::default(),
            runs: Cell::new(0),
            random: RefCell::new(fastrand::Rng::with_seed(0)),
            run: CurrentRun::default(),
        }))
    }
}

impl Interpreter {
    fn start(shared: Rc<Shared>) -> Self {
        Self::try_start(shared).expect("the prelude is valid Lua")
    }

    fn try_start(shared: Rc<Shared>) -> mlua::Result<Self> {
        let lua = Lua::new_with(StdLib::STRING | StdLib::TABLE | StdLib::MATH, LuaOptions::new())?;
        lua.set_memory_limit(MAX_HEAP_BYTES)?;
        let native = sandbox::native_functions(&lua, &shared)?;
        // SAFETY: the interpreter keeps the `Rc` for as long as the state.
        let bridge = unsafe { Bridge::new(&lua, &shared, &native, sandbox::error_handler(&lua)?)? };
        Ok(Self {
            environment: lua.load(include_str!("prelude.lua")).set_name("=library").call(native)?,
            bridge,
            buffers: Buffers::default(),
            lua,
            shared,
            scripts: HashMap::default(),
            cached_source_bytes: 0,
        })
    }

    /// What the last program's scripts took.
    pub fn steps_spent(&self) -> usize {
        self.shared.budget.steps()
    }

    /// Appends the script's reply. If it fails, the caller undoes its writes and the partial reply.
    pub fn run(
        &mut self,
        invocation: &Invocation,
        host: &mut dyn Host,
        out: &mut Vec<u8>,
    ) -> Result<(), Vec<u8>> {
        let Shared { budget, runs, random, .. } = &*self.shared;
        if invocation.continues_program {
            // The script before may have ended before its first tick.
            budget.tick()?;
        } else {
            budget.reset();
        }
        runs.update(|runs| runs + 1);
        random.borrow_mut().seed(invocation.now.rotate_left(32) ^ runs.get());
        let outcome = self.evaluate(invocation, host, out);
        if self.shared.budget.steps() > LARGE_SCRIPT_STEPS {
            self.buffers = Buffers::default();
        }
        if self.lua.used_memory() > MAX_IDLE_HEAP_BYTES {
            // Unlike collecting, this also drops Lua's grown stack and buffers.
            *self = Self::start(Rc::clone(&self.shared));
        }
        outcome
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
            invocation,
            may_write,
            host,
            buffers: &mut self.buffers,
        };
        // SAFETY: the bridge was made for these two, and scripts cannot call scripts.
        let (status, value) = unsafe { self.bridge.run(&self.lua, &self.shared, run) };
        let budget = &self.shared.budget;
        let outcome = match (status, value) {
            (ffi::LUA_OK, value) => {
                let mut writer = ReplyWriter { out, protocol: invocation.protocol, budget };
                writer.value(&value, 0).map_err(error_text)
            }
            (ffi::LUA_ERRRUN, Value::String(text)) => Err(text.as_bytes().to_vec()),
            _ => Err(b"ERR Script exceeded its limit on memory, and had no effect".into()),
        };
        // Running out is final, even if the script caught the error.
        budget.charge(0)?;
        outcome
    }

    #[cold]
    fn compile(&mut self, invocation: &Invocation) -> Result<(), Vec<u8>> {
        self.shared.budget.charge(invocation.body.len())?;
        self.cached_source_bytes += invocation.body.len();
        if self.scripts.len() == MAX_CACHED_SCRIPTS
            || self.cached_source_bytes > MAX_CACHED_SOURCE_BYTES
        {
            self.scripts.clear();
            self.lua.expire_registry_values();
            self.cached_source_bytes = invocation.body.len();
        }
        let script = source::compile(&self.lua, self.environment.clone(), invocation.body);
        self.scripts.insert(invocation.sha, script.map_err(|refusal| refusal.to_string())?);
        Ok(())
    }
}

fn error_text(error: mlua::Error) -> Vec<u8> {
    format!("ERR {}", root_cause(&error)).into()
}
