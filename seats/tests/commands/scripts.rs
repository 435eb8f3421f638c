use crate::assert_error;
use crate::support::Session;

const SET_THEN_FAIL: &str = "redis.call('SET', KEYS[1], 'x') redis.call('INCR', KEYS[1])";

#[test]
fn a_script_that_raises_an_error_has_no_effect() {
    let mut session = Session::default();
    assert_error(&session.eval(SET_THEN_FAIL, "1 k"), "not an integer");
    session.expect("MULTI => OK\nSET {k}other 1 => QUEUED");
    session.eval(SET_THEN_FAIL, "1 k");
    assert_error(&session.say("EXEC"), "EXECABORT Transaction discarded because of: ERR value");
    assert_eq!(session.seqno, 0);
}

#[test]
fn a_script_that_returns_an_error_keeps_its_writes() {
    let mut session = Session::default();
    let script = "redis.call('INCR', KEYS[1]) return redis.error_reply('SLOW down')";
    assert_eq!(session.eval(script, "1 k"), "-SLOW down");
    session.expect("GET k => 1");
}

#[test]
fn a_failed_script_still_logs_the_expiry_that_it_saw() {
    let mut session = Session::default();
    session.expect("SET k ada PX 10 => OK");
    session.now = 11;
    assert_error(&session.eval(SET_THEN_FAIL, "1 k"), "not an integer");
    session.now = 0;
    session.expect("GET k => nil");
}

#[test]
fn undeclared_keys_must_be_in_the_scripts_slot() {
    let mut session = Session::default();
    let script = "return redis.call('MSET', ARGV[1], 1, ARGV[2], 2)";
    assert_error(&session.eval(script, "1 {s}a {s}b {t}c"), "outside the slot");
    assert_error(&session.eval(script, "0 {s}b {s}c"), "outside the slot");
    assert_eq!(session.eval(script, "1 {s}a {s}b {s}c"), "OK");
    assert_eq!(session.seqno, 1);
}

#[test]
fn a_lock_is_extended_and_released_only_by_its_holder() {
    let check = "local token = redis.call('get', KEYS[1])
                 if not token or token ~= ARGV[1] then return 0 end";
    let extend = format!(
        "{check} return redis.call('pexpire', KEYS[1], ARGV[2] + redis.call('pttl', KEYS[1]))"
    );
    let release = format!("{check} return redis.call('del', KEYS[1])");
    let mut session = Session::default();
    session.expect("SET lock ada NX PX 100 => OK");
    assert_eq!(
        [session.eval(&extend, "1 lock bo 50"), session.eval(&release, "1 lock bo")],
        ["0"; 2]
    );
    assert_eq!(session.eval(&extend, "1 lock ada 50"), "1");
    session.expect("PTTL lock => 150");
    assert_eq!(session.eval(&release, "1 lock ada"), "1");
}

#[test]
fn time_comes_from_the_transaction_and_randomness_from_the_request() {
    let mut session = Session::default();
    session.now = 12_345;
    assert_eq!(session.eval("return redis.call('TIME')", "0"), "[12 345000]");
    let draw = "local n = math.random(1e9) math.randomseed(1) return n";
    let numbers = [(); 2].map(|()| session.send(["EVAL", draw, "0"]));
    assert_ne!(numbers[0], numbers[1]);
    let program = session.last_program.clone();
    session.now += 1;
    assert_eq!(session.execute(&program), numbers[1]);
    assert_eq!(Session::default().execute(&program), numbers[1]);
}

#[test]
fn scripts_still_run_after_the_cache_has_overflowed() {
    let mut session = Session::default();
    for number in (0..2_500).chain(0..10) {
        assert_eq!(session.eval(&format!("return {number}"), "0"), number.to_string());
    }
}

#[test]
fn an_unknown_command_is_named() {
    let reply = Session::default().eval("return redis.call('lolwut')", "0");
    assert_error(&reply, "ERR Unknown command called from script: 'lolwut'");
}

#[test]
fn a_table_that_is_collected_while_it_is_returned_gives_one_whole_reply() {
    let mut session = Session::untimed();
    for shape in ["weak", "{map = weak}", "{set = weak}"] {
        let script = format!(
            "local weak, kept = setmetatable({{}}, {{__mode = 'v'}}), {{}}
             for n = 1, ARGV[1] do kept[n] = {{}} weak[n] = kept[n] end
             return {shape}"
        );
        for size in (500..3_000).step_by(250) {
            // The session checks that the bytes are exactly one reply.
            assert!(session.eval(&script, &format!("0 {size}")).starts_with('['));
        }
    }
}
