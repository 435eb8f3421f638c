//! Replies that should be those of Valkey 9.1.0, and are not yet.

use crate::support::Session;

#[track_caller]
fn compare(reply: &str, ours: &str, valkeys: &str) {
    assert!([ours, valkeys].contains(&reply), "a third reply: {reply:?}");
    assert_eq!(reply, valkeys, "known bug: the reply is not Valkey's");
}

#[test]
#[should_panic(expected = "known bug:")]
fn bit_operations_round_large_numbers() {
    let script = "return bit.tobit(2^53 + 2)";
    compare(&Session::default().eval(script, "0"), "2", "1");
}

#[test]
#[should_panic(expected = "known bug:")]
fn sha1hex_takes_false_for_an_empty_string() {
    let script = "local ok, digest = pcall(redis.sha1hex, false) return ok and digest";
    compare(
        &Session::default().eval(script, "0"),
        "nil",
        "da39a3ee5e6b4b0d3255bfef95601890afd80709",
    );
}

#[test]
#[should_panic(expected = "known bug:")]
fn cmsgpack_packs_minus_zero_in_one_byte() {
    let script = "return #cmsgpack.pack(tonumber('0') * -1)";
    compare(&Session::default().eval(script, "0"), "5", "1");
}

#[test]
#[should_panic(expected = "known bug:")]
fn cmsgpack_unpacks_the_largest_integer_as_minus_one() {
    let script = "return cmsgpack.unpack(string.char(207) .. string.char(255):rep(8)) == -1";
    compare(&Session::default().eval(script, "0"), "nil", "1");
}

#[test]
#[should_panic(expected = "known bug:")]
fn a_seed_gives_the_same_random_numbers() {
    let script = "math.randomseed(5) return {math.random(100), math.random(100)}";
    compare(&Session::default().eval(script, "0"), "[89 51]", "[53 28]");
}

#[test]
#[should_panic(expected = "known bug:")]
fn pcall_keeps_an_error_table_whose_err_is_false() {
    let script = "local _, e = pcall(error, {code = 5, err = false}) return type(e)";
    compare(&Session::default().eval(script, "0"), "boolean", "table");
}

#[test]
#[should_panic(expected = "known bug:")]
fn a_big_number_loses_its_line_breaks() {
    let script = "return {big_number = '1' .. string.char(13, 10) .. '2'}";
    compare(&Session::default().eval(script, "0"), "1\r\n2", "1  2");
}

#[test]
#[should_panic(expected = "known bug:")]
fn a_score_bound_may_not_start_with_a_space() {
    let reply = Session::default().send(["ZCOUNT", "k", " 1", "2"]);
    compare(&crate::show(&reply), "0", "-ERR min or max is not a float");
}

#[test]
#[should_panic(expected = "known bug:")]
fn an_error_quotes_a_binary_name_as_it_is() {
    let reply =
        Session::default().send([&b"XPENDING"[..], b"k", b"\xff"]).escape_ascii().to_string();
    let error = |name| format!(r"-NOGROUP No such key \'k\' or consumer group \'{name}\'\r\n");
    compare(&reply, &error(r"\xef\xbf\xbd"), &error(r"\xff"));
}
