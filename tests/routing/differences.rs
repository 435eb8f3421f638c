//! Outcomes that differ from Valkey's, and should not.

use crate::rig::Rig;

/// Requests, and Valkey 9.1's reply to the last.
const CASES: [(&[&str], &str); 5] = [
    (&["multi", "cluster bogus", "set a 1", "exec", "exists a"], "0"),
    (&["multi", "eval 'x(' 0", "set b 1", "exec", "exists b"], "1"),
    (&["multi", "exec x", "set c 1"], "OK"),
    (&["eval 'return _G.KEYS[1]' 1 d"], "d"),
    (&[r#"eval "return {big_number = '12345678901234567890'}" 0"#], "12345678901234567890"),
];

#[test]
#[should_panic(expected = "known bug:")]
fn odd_transactions_and_scripts_end_as_on_valkey() {
    let rig = Rig::start(1);
    let differing = CASES.into_iter().filter(|(requests, expected)| {
        let mut client = rig.connect(0);
        let replies = Vec::from_iter(requests.iter().map(|request| client.call(request)));
        replies.last().unwrap() != expected
    });
    let differing = Vec::from_iter(differing);
    assert!(differing.is_empty(), "known bug: these differ: {differing:?}");
}
