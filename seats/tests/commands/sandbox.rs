use crate::assert_error;
use crate::support::Session;

/// Each script writes first, must fail with the given text, and must leave the interpreter usable.
fn assert_stopped_in(mut session: Session, scripts: &[&str], error: &str) {
    for script in scripts {
        let reply = session.eval(&format!("redis.call('SET', 'k', 1); {script}"), "1 k");
        assert_error(&format!("{reply} from {script}"), error);
        assert_eq!(session.eval("return redis.call('EXISTS', 'k')", "1 k"), "0", "{script}");
    }
}

fn assert_out_of_budget(scripts: &[&str]) {
    assert_stopped_in(Session::default(), scripts, "exceeded its limit of");
}

/// The limit on time cannot come first, however slow the machine is.
fn assert_stopped(scripts: &[&str], error: &str) {
    assert_stopped_in(Session::untimed(), scripts, error);
}

#[test]
fn endless_scripts_are_stopped_whatever_they_catch() {
    let scripts = [
        "while true do end",
        "local function f() return f() end f()",
        "while true do pcall(function() while true do end end) end",
        "return pcall(function() while true do end end)",
        "local function f() while true do end end while true do xpcall(f, f) end",
        "local function f() while true do pcall(f) end end f()",
        "while true do redis.pcall('INCR', 'k') end",
        "while true do pcall(cjson.decode, '{') end",
    ];
    assert_out_of_budget(&scripts);
}

#[test]
fn library_functions_cannot_outrun_the_budget() {
    let scripts = [
        "string.rep('', 2e9)",
        "('a'):rep(60):find(('a*'):rep(30) .. 'b')",
        "('a'):rep(1e5):match('.-.-.-b')",
        "('('):rep(1e5):gsub('%b()', '')",
        "table.insert({}, -2^31, 1)",
        "local t = {} for i = 1, 1e5 do t[i] = -i end while true do table.sort(t) end",
        "local s = ('x'):rep(1e6) while true do redis.sha1hex(s) end",
        "local s = 'x' for i = 1, 22 do s = s .. s end while true do local t = s .. s end",
        "local s = '1' for i = 1, 23 do s = s .. s end while true do local t = s + s end",
        "local s = '\\0' for i = 1, 20 do s = s .. s end local t = s .. 'a' while s < t do end",
        "local s = 'x' for i = 1, 23 do s = s .. s end while true do local t = s:upper() end",
        "local t = {} for i = 1, 50 do t = {t, t} end return t",
        "local t = {} for i = 1, 50 do t = {t, t} end cjson.encode(t)",
    ];
    assert_out_of_budget(&scripts);
}

#[test]
fn the_scripts_of_a_transaction_share_one_budget() {
    let mut session = Session::default();
    let script = "for i = 1, 3e5 do end";
    assert_eq!(session.eval(script, "0"), "nil");
    session.say("MULTI");
    (0..1_000).for_each(|_| assert_eq!(session.eval(script, "0"), "QUEUED"));
    assert_error(&session.say("EXEC"), "exceeded its limit of");
}

#[test]
fn memory_is_bounded() {
    let scripts = [
        "local s = 'x' for i = 1, 40 do s = s .. s end",
        "('a'):rep(2e9)",
        "local s, t = ('x'):rep(1e6), {} for i = 1, 7000 do t[i] = s end redis.call('DEL', unpack(t))",
    ];
    assert_stopped(&scripts, "exceeded its limit on memory");
}

#[test]
fn depth_is_bounded() {
    assert_stopped(&["local function f() return 1 + f() end f()"], "stack overflow");
    assert_stopped(&["local function f() return ('x'):gsub('x', f) end f()"], "stack overflow");
    assert_stopped(&["local t = {} t[1] = t return t"], "stack limit");
    assert_stopped(&["local t = {} t.a = t cjson.encode(t)"], "excessive nesting");
    assert_stopped(&["cjson.decode(('['):rep(1e5))"], "recursion limit");
    assert_stopped(&["('a'):rep(1e5):find(('a?'):rep(1e5))"], "pattern too complex");
    assert_stopped(&["unpack({}, -2^31, 2^31 - 1)", "unpack({}, 1, 1e6)"], "too many results");
    assert_stopped(&[&"(".repeat(10_000)], "too many syntax levels");
}

#[test]
fn scripts_cannot_reach_the_host_or_load_code() {
    let mut session = Session::default();
    let names = "io os debug package require load loadstring loadfile dofile print getfenv setfenv \
                 collectgarbage coroutine newproxy module";
    for name in names.split(' ') {
        assert_error(&session.eval(&format!("return {name}"), "0"), "nonexistent global variable");
    }
    assert_eq!(session.eval("return string.dump or ('').dump or ('').gfind", "0"), "nil");
    assert_error(&session.eval("\x1bLuaQ\0\x01\x04\x08\x04\x08\0", "0"), "Error compiling script");
}

#[test]
fn nothing_passes_from_one_script_to_the_next() {
    let mut session = Session::default();
    for target in ["_G", "redis", "string", "table", "math", "cjson", "getmetatable('')", "type"] {
        for change in [
            "T.left = 1",
            "rawset(T, 'left', 1)",
            "table.insert(T, 1)",
            "table.insert(T, 1, 1)",
            "setmetatable(T, {})",
            "getmetatable(T).__index.left = 1",
        ] {
            let reply = session.eval(&format!("local T = {target} {change}"), "0");
            assert!(reply.starts_with("-ERR"), "{target}: {change} gave {reply}");
        }
    }
    assert_error(&session.eval("tostring = nil", "0"), "readonly table");
    let script = "local seen = KEYS.left or ARGV.left or redis.call('SET', KEYS[1], 1).left
                  KEYS.left, ARGV.left, redis.call('SET', KEYS[1], 1).left = 1, 1, 1
                  return seen";
    assert_eq!([session.eval(script, "1 k"), session.eval(script, "1 k")], ["nil"; 2]);
}

#[test]
fn binary_libraries_refuse_what_would_exhaust_the_stack_or_the_memory() {
    let mut session = Session::untimed();
    for (body, error) in [
        ("cmsgpack.unpack(string.rep('\\145', 100000))", "excessive nesting"),
        ("cmsgpack.unpack(string.rep('\\161a', 100000))", "too many return values"),
        ("struct.unpack(string.rep('c1', 100000), string.rep('a', 100000))", "too many results"),
        ("struct.unpack('c999999999', 'a', 2)", "too short"),
        ("struct.pack('!0i', 1)", "alignment"),
    ] {
        assert_error(&session.eval(&format!("return {body}"), "0"), error);
    }
    let many = "local t = {} for i = 1, 7900 do t[i] = 'a' end return #cmsgpack.pack(unpack(t))";
    assert_eq!(session.eval(many, "0"), "15800");
}

/// Without that room, Lua's API checks end a debug build.
#[test]
fn pcall_makes_room_for_its_status_above_many_results() {
    let script = "return select('#', pcall(unpack, {}, 1, 100))";
    assert_eq!(Session::default().eval(script, "0"), "101");
}
