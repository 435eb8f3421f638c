//! Calls into a script, and from it back to the commands.

use std::cell::RefCell;
use std::rc::Rc;

use braidstream_resp::{ArgsBuf, Reply, parse_reply};
use mlua::{Error, Function, HookTriggers, Lua, Result, Table, Value, Variadic, VmState};

use super::source::Compiled;
use super::{Host, Interpreter, Invocation, Shared, error_text};

const INSTRUCTIONS_PER_TICK: u32 = 100;
const STEPS_PER_COMMAND: usize = 50;

#[derive(Default)]
pub(super) struct Bridge {
    buffers: RefCell<(ArgsBuf, Vec<u8>)>,
    enter: RefCell<Option<Function>>,
}

const WRAPPERS: &str = "
    local native, command, error, xpcall = ..., nil, error, xpcall
    function native.pcall(...) return (command(...)) end
    function native.call(...)
      local reply, failed = command(...)
      if failed then error(reply) end
      return reply
    end
    return function(script, handler, keys, args, scoped)
      command = scoped
      return xpcall(function() return (script(keys, args)) end, handler)
    end";

pub(super) fn install(lua: &Lua, shared: &Rc<Shared>, native: &Table) -> Result<()> {
    shared.bridge.enter.replace(Some(lua.load(WRAPPERS).call(native)?));
    let shared = Rc::clone(shared);
    let triggers = HookTriggers::new().every_nth_instruction(INSTRUCTIONS_PER_TICK);
    lua.set_hook(triggers, move |_, _| {
        shared.budget.tick(INSTRUCTIONS_PER_TICK as usize)?;
        Ok(VmState::Continue)
    })
}

pub(super) fn run(
    interpreter: &Interpreter,
    script: &Compiled,
    invocation: &Invocation,
    host: &mut dyn Host,
) -> std::result::Result<Value, Vec<u8>> {
    let (lua, shared) = (&interpreter.lua, &interpreter.shared);
    let outcome = lua.scope(|scope| {
        let command = scope.create_function_mut(|lua, words: Variadic<Value>| {
            let (args, reply) = &mut *shared.bridge.buffers.borrow_mut();
            args.clear();
            reply.clear();
            for word in words {
                let word = lua.coerce_string(word)?;
                let word = word.ok_or_else(|| Error::runtime("arguments must be strings"))?;
                args.push(&word.as_bytes());
            }
            host.call(args.args(), script.may_write && invocation.may_write, reply);
            shared.budget.charge(STEPS_PER_COMMAND)?;
            let parsed = parse_reply(reply).ok().flatten().map_or(Reply::Null, |(reply, _)| reply);
            Ok((to_lua(lua, &parsed)?, matches!(parsed, Reply::Error(_))))
        })?;
        let [keys, args] = [invocation.keys, invocation.args].map(|words| {
            let table = lua.create_table_with_capacity(words.len(), 0)?;
            words.iter().try_for_each(|word| table.raw_push(lua.create_string(word)?))?;
            Result::Ok(table)
        });
        let enter = shared.bridge.enter.borrow();
        let enter = enter.as_ref().ok_or_else(|| Error::runtime("not installed"))?;
        enter.call((&script.function, &interpreter.error_handler, keys?, args?, command))
    });
    match outcome.map_err(error_text)? {
        (true, value) => Ok(value),
        (false, error) => Err(error.to_string().map_err(error_text)?.into()),
    }
}

fn to_lua(lua: &Lua, reply: &Reply) -> Result<Value> {
    match reply {
        Reply::Simple(text) => lua.pack(lua.create_table_from([("ok", lua.create_string(text)?)])?),
        Reply::Error(text) => lua.pack(lua.create_table_from([("err", lua.create_string(text)?)])?),
        Reply::Integer(number) => lua.pack(*number),
        Reply::Bulk(bytes) => lua.pack(lua.create_string(bytes)?),
        Reply::Array(items) => {
            let table = lua.create_table_with_capacity(items.len(), 0)?;
            items.iter().try_for_each(|item| table.raw_push(to_lua(lua, item)?))?;
            lua.pack(table)
        }
        _ => Ok(Value::Boolean(false)),
    }
}
