use super::*;

impl<F: FnMut(&mut Vec<u8>)> Host for F {
    fn call(&mut self, _: Args<'_>, _: bool, reply: &mut Vec<u8>) {
        self(reply);
    }
}

fn run(runner: &mut ScriptRunner, body: &str, mut host: impl FnMut(&mut Vec<u8>)) -> String {
    let (body, none, mut reply) = (body.as_bytes(), Args::new(&[], &[]), Vec::new());
    let (sha, protocol) = (Sha::of(body), Protocol::Resp2);
    let invocation =
        Invocation { sha, body, keys: none, args: none, may_write: true, protocol, seed: 0 };
    runner.start_budget(DEFAULT_SCRIPT_TIME);
    let outcome = runner.run(&invocation, &mut host, &mut reply);
    String::from_utf8(outcome.err().unwrap_or(reply)).unwrap()
}

#[test]
fn a_script_cannot_catch_a_panic_and_runs_no_further() {
    let (mut runner, mut calls) = (ScriptRunner::default(), 0);
    let script = "for i = 1, 3 do pcall(redis.pcall, 'get', 'k') end";
    let panic = catch_unwind(AssertUnwindSafe(|| {
        run(&mut runner, script, |_| {
            calls += 1;
            panic!("a bug in a command");
        })
    }));
    assert_eq!(panic.unwrap_err().downcast_ref(), Some(&"a bug in a command"));
    assert_eq!(run(&mut runner, "return 1", |_| {}), ":1\r\n");
    assert_eq!(calls, 1);
}

#[test]
fn no_reply_of_a_command_harms_the_interpreter() {
    let mut runner = ScriptRunner::default();
    let depth_of_reply = "local depth, value = 0, redis.call('get', 'k')
                          while value do depth, value = depth + 1, value[1] end
                          return depth";
    for (reply, depth) in [
        ("*2000000000\r\n".into(), 0),
        ("*1\r\n".repeat(100_000), crate::resp::MAX_REPLY_DEPTH),
        ("*2\r\n$9\r\nshort\r\n".into(), 1),
        ("*".into(), 0),
        (String::new(), 0),
    ] {
        let found = run(&mut runner, depth_of_reply, |out| out.extend(reply.bytes()));
        assert_eq!(found, format!(":{depth}\r\n"), "{reply:.20}");
    }
}

/// Runs a script whose memory is used up from its first command on. Really filling it would race
/// the limit on time.
fn run_out_of_memory(script: &str) -> String {
    let mut runner = ScriptRunner::default();
    run(&mut runner, "return", |_| {});
    let lua = runner.interpreter.as_ref().unwrap().lua.weak();
    let reply = run(&mut runner, script, |_| _ = lua.upgrade().set_memory_limit(1).unwrap());
    assert_eq!(run(&mut runner, "return 1", |_| {}), ":1\r\n");
    reply
}

#[test]
fn a_script_cannot_catch_running_out_of_memory() {
    let script =
        "local full = {} pcall(error) redis.call('fill') pcall(rawset, full, 1, 1) return 1";
    assert_eq!(run_out_of_memory(script), Exhausted::Memory.to_string());
}

#[test]
fn a_failure_of_the_error_handler_needs_no_memory() {
    let mut runner = ScriptRunner::default();
    run(&mut runner, "return", |_| {});
    let lua = &runner.interpreter.as_ref().unwrap().lua;
    // Its error is a constant, so raising that allocates nothing.
    let fail = lua.load("error(true)").into_function().unwrap();
    let fail = lua.create_registry_value(fail).unwrap();
    lua.gc_collect().unwrap();
    lua.registry_value::<mlua::Function>(&fail).unwrap().call::<()>(()).unwrap_err();
    lua.set_memory_limit(1).unwrap();
    // SAFETY: an idle state has room for two values, and the stack is left as it was.
    let status = lua.exec_raw_lua(|raw| unsafe {
        // A handler that is no function fails as one does that overflows the stack.
        ffi::lua_pushnil(raw.state());
        ffi::lua_rawgeti_(raw.state(), ffi::LUA_REGISTRYINDEX, fail.id());
        let status = ffi::lua_pcall(raw.state(), 0, 0, -2);
        ffi::lua_pop(raw.state(), 2);
        status
    });
    assert_eq!(status, ffi::LUA_ERRERR);
}
