//! Replies that differ from those of Valkey 9.1.0, or once did.

use crate::assert_error;
use crate::support::Session;

#[test]
fn bit_operations_round_large_numbers() {
    let script = "return bit.tobit(2^53 + 2)";
    assert_eq!(Session::default().eval(script, "0"), "1");
}

#[test]
fn sha1hex_takes_false_for_an_empty_string() {
    let script = "local ok, digest = pcall(redis.sha1hex, false) return ok and digest";
    assert_eq!(Session::default().eval(script, "0"), "da39a3ee5e6b4b0d3255bfef95601890afd80709",);
}

#[test]
fn cmsgpack_packs_minus_zero_in_one_byte() {
    let script = "return #cmsgpack.pack(tonumber('0') * -1)";
    assert_eq!(Session::default().eval(script, "0"), "1");
}

#[test]
fn cmsgpack_unpacks_the_largest_integer_as_minus_one() {
    let script = "return cmsgpack.unpack(string.char(207) .. string.char(255):rep(8)) == -1";
    assert_eq!(Session::default().eval(script, "0"), "1");
}

#[test]
fn a_seed_gives_the_same_random_numbers() {
    let script = "math.randomseed(5) return {math.random(100), math.random(100)}";
    assert_eq!(Session::default().eval(script, "0"), "[53 28]");
    let script = "math.randomseed(-7.9) return {tostring(math.random()), math.random(-5.5, 1e6)}";
    assert_eq!(Session::default().eval(script, "0"), "[0.07521187517569 817768]");
    let script = "math.randomseed(1799999999123) return math.random(1e6)";
    assert_eq!(Session::default().eval(script, "0"), "536500");
}

#[test]
fn a_random_number_cannot_have_a_nil_bound() {
    for bounds in ["nil", "1, nil", "nil, 4", "1, 4, nil"] {
        let script = format!("return math.random({bounds})");
        assert_error(&Session::default().eval(&script, "0"), "argument");
    }
}

#[test]
fn functions_refuse_extra_arguments() {
    for name in
        ["math.random", "cjson.encode", "cjson.decode", "redis.error_reply", "redis.status_reply"]
    {
        assert_error(
            &Session::default().eval(&format!("return {name}('1', 2, 3)"), "0"),
            "argument",
        );
    }
}

#[test]
fn ids_and_cursors_may_start_with_spaces() {
    let mut session = Session::default();
    assert_eq!(crate::show(&session.send(["XADD", "s", " 1-\t2", "a", "b"])), "1-2");
    assert_eq!(crate::show(&session.send(["XADD", "s", " 3-*", "a", "b"])), "3-0");
    assert_eq!(crate::show(&session.send(["HSCAN", "h", " 0"])), "[0 []]");
    session.expect("XADD s 4--0 a b => 4-0\nHSCAN h -1 => -ERR invalid cursor");
}

#[test]
fn pcall_keeps_an_error_table_whose_err_is_false() {
    let script = "local _, e = pcall(error, {code = 5, err = false}) return type(e)";
    assert_eq!(Session::default().eval(script, "0"), "table");
}

#[test]
fn a_big_number_loses_its_line_breaks() {
    let script = "return {big_number = '1' .. string.char(13, 10) .. '2'}";
    assert_eq!(Session::default().eval(script, "0"), "1  2");
}

#[test]
fn a_score_bound_may_not_start_with_a_space() {
    let reply = Session::default().send(["ZCOUNT", "k", " 1", "2"]);
    assert_eq!(crate::show(&reply), "-ERR min or max is not a float");
}

#[test]
fn an_error_quotes_a_binary_name_as_it_is() {
    let reply =
        Session::default().send([&b"XPENDING"[..], b"k", b"\xff"]).escape_ascii().to_string();
    let error = |name| format!(r"-NOGROUP No such key \'k\' or consumer group \'{name}\'\r\n");
    assert_eq!(reply, error(r"\xff"));
}

#[test]
fn nogroup_quotes_a_long_key_whole() {
    let key = "k".repeat(200);
    let reply = Session::default().say(&format!("XPENDING {key} g"));
    assert_eq!(reply, format!("-NOGROUP No such key '{key}' or consumer group 'g'"));
}

#[test]
fn an_id_ends_at_a_nul() {
    let reply = Session::default().say("XADD s 1-1\0x a b");
    assert_eq!(reply, "1-1");
}

#[test]
fn a_cursor_ends_at_a_nul() {
    let reply = Session::default().say("HSCAN h 0\0x");
    assert_eq!(reply, "[0 []]");
}

#[test]
fn log_checks_its_arguments() {
    for script in ["redis.log()", "redis.log(99, 'a')"] {
        let reply = Session::default().eval(script, "0");
        assert!(reply.starts_with('-'), "{script} is taken");
    }
}

#[test]
fn a_seed_past_63_bits_gives_the_same_random_numbers() {
    let script = "math.randomseed(2^63) return math.random(1e6)";
    assert_eq!(Session::default().eval(script, "0"), "170829");
}

#[test]
fn a_random_numbers_bound_is_cut_to_32_bits() {
    let script = "math.randomseed(5) return math.random(2^32 + 100)";
    assert_eq!(Session::default().eval(script, "0"), "53");
}

#[test]
fn msetex_with_a_past_time_leaves_the_expiry_for_later() {
    let mut session = Session::default();
    (session.now, session.events) = (1_000, Some(Vec::new()));
    session.expect("MSETEX 1 k v PXAT 1 => 1");
    let names = |it: &Session| Vec::from_iter(it.events.iter().flatten().map(|it| it.1.clone()));
    assert_eq!(names(&session), ["set", "expire"]);
    session.expect("EXISTS k => 0");
    assert_eq!(names(&session), ["set", "expire", "expired"]);
}
