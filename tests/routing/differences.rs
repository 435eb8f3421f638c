//! Odd requests end as on Valkey 9.1, from which the expected replies and events were taken.

use braidstream_rig::{Rig, until};

#[test]
fn odd_transactions_end_as_on_valkey() {
    let rig = Rig::start(1);
    let cases: [(&[&str], &str); 4] = [
        (&["multi", "cluster bogus", "set a 1", "exec", "exists a"], "0"),
        (&["multi", "cluster keyslot", "set a 1", "exec", "exists a"], "0"),
        (&["multi", "select 1", "set a 1", "exec", "exists a"], "1"),
        (&["multi", "set c 1", "exec x", "exists c"], "0"),
    ];
    for (requests, expected) in cases {
        let mut client = rig.wire(0);
        let replies = Vec::from_iter(requests.iter().map(|request| client.call(request)));
        assert_eq!(replies.last().unwrap(), expected, "{requests:?} got {replies:?}");
    }
}

/// Valkey would run the other commands.
#[test]
fn a_script_that_cannot_run_leaves_no_half_transaction() {
    let rig = Rig::start(1);
    let forgotten = format!("evalsha {} 1 seat", "f".repeat(40));
    for script in [&forgotten, "eval 'x(' 0", "eval 'x(' 1 seat", "eval 'x(' 1 other"] {
        let mut client = rig.wire(0);
        let replies = ["multi", "set seat sold", script, "exec"].map(|line| client.call(line));
        assert!(replies[3].starts_with('-'), "{replies:?}");
        assert_eq!(client.call("exists seat"), "0");
    }
}

#[test]
fn the_commands_behind_a_refused_multi_do_not_run() {
    let rig = Rig::start(1);
    assert_eq!(rig.say("acl setuser writer on >secret ~* +@write"), "OK");
    let mut writer = rig.wire(0);
    until("the user can log in", || writer.call("auth writer secret") == "OK");
    assert!(writer.call("multi").starts_with("-NOPERM"));
    assert!(writer.0.call(&["set", "seat", "sold"]).is_err());
    assert_eq!(rig.say("exists seat"), "0");
}

#[test]
fn odd_expiries_send_the_events_that_valkey_does() {
    let rig = Rig::start(1);
    let (mut client, mut listener) = (rig.wire(0), rig.wire(0));
    listener.call("subscribe __keyspace@0__:k");
    let new_hash = r#"eval "redis.call('hset', 'k', 'a', 1) redis.call('expire', 'k', 99)" 1 k"#;
    let steps: [(&str, &[&str]); 8] = [
        ("set k late pxat 1", &[]),
        ("set k ann", &["set"]),
        ("pexpireat k 1", &["expired"]),
        (new_hash, &["hset", "expire"]),
        ("expire k 0", &["expired"]),
        ("set k ann", &["set"]),
        ("set k late pxat 1", &["expired"]),
        ("set k ann", &["set"]),
    ];
    for (request, events) in steps {
        client.call(request);
        for event in events {
            assert_eq!(
                listener.receive(),
                format!("message __keyspace@0__:k {event}"),
                "{request}"
            );
        }
    }
}
