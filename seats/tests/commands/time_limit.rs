//! No script and no arguments hold a thread much beyond the time limit.
//!
//! `--nocapture` prints the CPU time of each case.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

use crate::support::Session;
use crate::{assert_error, show};

/// Five times the limit, for test builds on slow machines. Without its guard, a case takes longer
/// than this, or would with more of the same input.
const MAX_CPU_TIME: Duration = Duration::from_millis(250);

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

/// Sends a request whose key is `k`, and checks its time and that the next script works.
fn timed(session: &mut Session, name: &str, words: &[&[u8]]) -> String {
    let start = cpu_time();
    let reply = session.send(words);
    let time = cpu_time() - start;
    let reply = show(&reply);
    println!("{:>6} ms  {name:.90} => {reply:.40}", time.as_millis());
    assert!(time < MAX_CPU_TIME, "{time:?} for {name:.200}");
    assert_eq!(session.eval("return 1", "0"), "1");
    reply
}

fn eval(script: &str, args: &[impl AsRef<[u8]>]) -> String {
    let head = [b"EVAL", script.as_bytes(), b"1", b"k"];
    let words = Vec::from_iter(head.into_iter().chain(args.iter().map(AsRef::as_ref)));
    timed(&mut Session::default(), script, &words)
}

/// Runs each statement for ever, with `s` holding 8 MiB of this text.
fn assert_loops_end(text: &str, statements: &[&str]) {
    let argument = text.repeat((8 << 20) / text.len());
    for statement in statements {
        let script = format!("local s, t = ARGV[1] while true do {statement} end");
        assert_error(&eval(&script, &[&argument]), "");
    }
}

/// Strings that differ only in bytes which Lua's hash skips.
fn colliding_strings(count: usize) -> Vec<String> {
    Vec::from_iter((0..count).map(|index| format!("{:x<200}{index:06}x", "")))
}

#[test]
fn similar_strings_cannot_outrun_the_limit() {
    let strings = colliding_strings(60_000);
    assert_error(&eval("return #ARGV", &strings), "exceeded its limit of");
    assert_eq!(eval("return #ARGV", &strings[..100]), "100");
    let json = format!("[\"{}\"]", strings[..30_000].join("\",\""));
    assert_error(&eval("cjson.decode(ARGV[1])", &[json]), "exceeded its limit of");
    let fill = "local t = {} for i = 1e5, 1e9 do t[ARGV[1] .. i .. 'x'] = 1 end";
    assert_error(&eval(fill, &["x".repeat(200)]), "exceeded its limit of");

    let mut session = Session::default();
    let fields = strings[..30_000].iter().flat_map(|field| [field.as_str(), ""]);
    session.send(["HSET", "k"].into_iter().chain(fields));
    let request: [&[u8]; 4] = [b"EVAL", b"redis.call('HKEYS', 'k')", b"1", b"k"];
    assert_error(&timed(&mut session, "HKEYS", &request), "exceeded its limit of");
}

#[test]
fn numbers_cannot_be_chosen_to_collide_when_their_table_grows() {
    // In stock Lua they are spread over 16,383 places, and then all fall on one of 32,767.
    let script = "local t = {} for i = 1, 2^14 + 1 do t[2^52 + i * (2^15 - 1)] = i end
                  return t[2^52 + 7 * (2^15 - 1)]";
    assert_eq!(eval(script, &[""]), "7");
}

#[test]
fn operators_on_long_strings_cannot_outrun_the_limit() {
    assert_loops_end("1", &["t = s + s", "t = s .. s", "t = (t or '') .. 'x'", "t = tonumber(s)"]);
    assert_loops_end("\0", &["t = t or s .. s local u = t < t", "t = s <= s:sub(2)"]);
}

#[test]
fn library_functions_on_long_strings_cannot_outrun_the_limit() {
    assert_loops_end(
        "a",
        &[
            "string.rep('', -2^31 - 1)",
            "s:rep(7)",
            "t = (s .. s):upper()",
            "t = s:reverse()",
            "t = table.concat({1, 2, 3, 4, 5, 6, 7}, s)",
            "t = {} for i = 1, 3e5 do t[i] = 1e300 / i end table.concat(t)",
            "t = (s .. s):find(s .. 'b')",
            "t = s:find('[' .. s .. ']b')",
            "t = s:match(('('):rep(30) .. '.*' .. (').'):rep(30))",
            "t = s:gsub('', '')",
            "t = redis.sha1hex(s .. s .. s)",
            "error(s .. s .. s)",
            "t = {} for i = 1, 7000 do t[i] = s end redis.call('DEL', unpack(t))",
        ],
    );
    assert_loops_end("\0", &["t = ('%q'):format(s)", "t = cjson.encode(s)"]);
    assert_loops_end("\\u0061", &["t = cjson.decode('\"' .. s .. s .. '\"')"]);
    assert_loops_end("{\"\":0},", &["t = cjson.decode('[' .. s .. '0]')"]);
}

#[test]
fn garbage_and_results_cannot_outrun_the_limit() {
    for script in [
        "local t while true do t = {t} end",
        "local t = {} for i = 1, 1e9 do t[i] = i .. '' end",
        "local t = setmetatable({}, {__mode = 'kv'}) while true do t[{}] = {} end",
        "local t = {} for i = 1, 2^18 do t[i] = i end return {t, t, t, t, t, t, t, t, t}",
        "local t, s = {}, ('x'):rep(1e6) for i = 1, 1e4 do t[i] = s end return t",
        "local t, s = {}, ('x'):rep(1e6) for i = 1, 1e4 do t[i] = s end cjson.encode(t)",
    ] {
        assert_error(&eval(script, &[""]), "");
    }
}

#[test]
fn compiling_cannot_outrun_the_limit() {
    let chain = format!("local a return {} a a", "a or ".repeat(13_000));
    assert_error(&eval(&chain, &[""]), "");
}

#[test]
fn a_search_that_a_script_calls_cannot_outrun_the_limit() {
    let mut session = Session::default();
    session.say(&format!("HSET k {} v", "a".repeat(4 << 20)));
    let script = b"redis.pcall('HSCAN', 'k', 0, 'MATCH', '*' .. ('a'):rep(1000) .. 'b')";
    assert_error(&timed(&mut session, "HSCAN", &[b"EVAL", script, b"1", b"k"]), "");
}

#[test]
fn strings_with_zero_bytes_compare_in_the_order_of_their_bytes() {
    let long = "\0".repeat(300);
    let ordered = ["", "\0", &long, &format!("{long}\0"), &format!("{long}a"), "\0a", "a", "é"];
    let script = "for i, a in ipairs(ARGV) do for j, b in ipairs(ARGV) do
                    if (a < b) ~= (i < j) or (a <= b) ~= (i <= j) then return {i, j} end
                  end end";
    assert_eq!(eval(script, &ordered), "nil");
}
