//! A library that reconnects loses its `WATCH`, but repeats its login.

use braidstream_config::DefaultWatchMode;
use braidstream_rig::{Rig, Setup, Wire, assert_says, until};

use crate::watches::take_seat;

fn watcher(rig: &Rig) -> Wire {
    let mut buyer = rig.wire(rig.active_of("seat"));
    let password = rig.password().unwrap_or_else(|| "none".into());
    assert_eq!(buyer.call(&format!("auth watch {password}")), "OK");
    buyer
}

/// Returns the reply to `EXEC`.
fn transact(buyer: &mut Wire, command: &str) -> String {
    assert_eq!([buyer.call("multi"), buyer.call(command)], ["OK", "QUEUED"]);
    buyer.call("exec")
}

#[test]
fn a_library_that_replaces_a_lost_connection_sells_no_seat_twice() {
    // The config cannot weaken the login's mode.
    let rig = Setup::nodes(3).edit(|it| it.watch = DefaultWatchMode::Unguarded).start();
    let mut ann = watcher(&rig);
    assert_eq!([ann.call("watch seat"), ann.call("get seat")], ["OK", "Null"]);
    assert_eq!(rig.prepare("set seat bob nx"), "OK");
    // The library does this by itself, and tells the application nothing.
    ann = watcher(&rig);
    let reply = take_seat(&mut ann);
    assert!(reply.starts_with("-EXECABORT") && reply.contains("does not watch 'seat'"), "{reply}");
    // phpredis does this if the connection is lost after its `MULTI`.
    for rest in ["set seat ann", "eval redis.call('del',KEYS[1]) 1 seat"] {
        assert_says(&ann.call(rest), "writes only in watched transactions");
    }
    assert_eq!(ann.call("get seat"), "bob");

    assert_eq!([ann.call("watch seat"), take_seat(&mut ann)], ["OK", "OK"]);
    assert_says(&take_seat(&mut ann), "-EXECABORT");
}

#[test]
fn the_default_login_may_not_watch_whatever_its_library() {
    let rig = Rig::start(3);
    assert_eq!(rig.prepare("set seat bob nx"), "OK");
    let names = ["ioredis", "GlidePy", "redis-rs", "node-redis", "redis-py", "go-redis"];
    let greetings = names.map(|name| format!("client setinfo lib-name {name}"));
    for greeting in greetings.iter().map(String::as_str).chain(["select 0"]) {
        let mut ann = rig.wire(rig.active_of("seat"));
        assert_eq!([ann.call(greeting), ann.call("client setinfo lib-ver 8.2.1")], ["OK", "OK"]);
        let reply = ann.call("watch seat");
        for advice in ["-ERR WATCH is refused", "'watch'", "\"unguarded\"", "script", "SET IFEQ"] {
            assert_says(&reply, advice);
        }
        assert!(take_seat(&mut ann).starts_with("-EXECABORT"), "it may not have waited to hear");
        assert_eq!(transact(&mut ann, "set seat bob ifeq bob"), "OK");
    }
}

#[test]
fn the_default_login_may_watch_celerys_taken_jobs_only_to_put_one_back() {
    let rig = Rig::start(1);
    let (mut worker, put_back) = (rig.wire(0), "hdel {q}unacked job");
    for is_raced in [false, true] {
        assert_eq!(rig.prepare("hset {q}unacked job 1"), "1");
        assert_eq!(worker.call("watch {q}unacked"), "OK");
        if is_raced {
            assert_eq!(rig.prepare("hset {q}unacked other 1"), "1");
        }
        assert_eq!(transact(&mut worker, put_back), if is_raced { "Null" } else { "1" });
    }
    for other in ["hset {q}unacked seat ann", "hdel {q}seats 7"] {
        assert_eq!(worker.call("watch {q}unacked"), "OK");
        assert_says(&transact(&mut worker, other), "discarded because WATCH is refused");
    }
    assert_says(&worker.call("watch {q}unacked {q}seat"), "-ERR WATCH is refused");
}

#[test]
fn a_library_that_ignores_the_refusal_is_not_redirected_before_its_exec() {
    let rig = Rig::start(3);
    assert_eq!(rig.prepare("set seat bob nx"), "OK");
    let active = rig.active_of("seat");
    let mut ann = rig.wire(active);
    assert_eq!(ann.call("client setinfo lib-name ioredis"), "OK");
    assert!(ann.call("watch seat").starts_with("-ERR"));
    rig.run(&format!("drain {active}"));
    let reply = ann.call("get {seat}price");
    assert!(reply.starts_with("-ERR keys have moved"), "{reply}");
    assert!(take_seat(&mut ann).starts_with("-EXECABORT"));
    assert!(ann.call("get seat").starts_with("-MOVED"));
    until("Bob's seat is read", || rig.say("get seat") == "bob");
    let mut buyer = watcher(&rig);
    assert_eq!(buyer.call("watch seat"), "OK");
    assert_eq!(take_seat(&mut buyer), "OK");
}

#[test]
fn a_library_that_follows_a_redirection_away_from_its_watch_sells_no_seat_twice() {
    let rig = Rig::start(3);
    let [mut reader, mut second] = [(); 2].map(|()| watcher(&rig));
    for buyer in [&mut reader, &mut second] {
        assert_eq!(buyer.call("watch seat"), "OK");
    }
    assert_eq!(rig.prepare("set seat bob nx"), "OK");
    rig.run(&format!("drain {}", rig.active_of("seat")));

    assert_says(&reader.call("get {seat}price"), "-MOVED");
    assert_says(&take_seat(&mut watcher(&rig)), "-EXECABORT");
    assert_says(&second.call("watch {seat}price"), "-ERR a second WATCH is refused");
    assert_says(&second.call("watch {seat}price"), "-MOVED");
    until("Bob's seat is read", || rig.say("get seat") == "bob");
}

#[test]
fn callers_who_share_a_connection_cannot_use_each_others_watches() {
    let rig = Rig::start(1);
    for bobs_ending in [&[][..], &["unwatch"], &["multi", "set seat bob", "exec"]] {
        let mut shared = watcher(&rig);
        assert_eq!(shared.call("watch seat"), "OK", "Ann's");
        assert_says(&shared.call("watch seat"), "-ERR a second WATCH is refused");
        bobs_ending.iter().for_each(|line| drop(shared.call(line)));
        assert_eq!(rig.prepare("set seat dee"), "OK");
        // Cy's watch would be newer than Dee's sale, and Ann's transaction would pass on it.
        assert_says(&shared.call("watch seat"), "Use a new connection");
        assert_says(&take_seat(&mut shared), "-EXECABORT");
        assert_eq!(shared.call("get seat"), "dee");
    }
}

#[test]
fn a_caller_whose_watch_was_ended_cannot_end_a_later_one_in_silence() {
    let rig = Rig::start(1);
    for anns_ending in
        [&["unwatch"][..], &["multi", "set first ann", "exec"], &["multi", "discard"]]
    {
        let mut shared = watcher(&rig);
        assert_eq!(shared.call("watch first"), "OK", "Ann's");
        assert_says(&shared.call("watch second"), "-ERR a second WATCH is refused");
        let cys_watch = shared.call("watch seat");
        anns_ending.iter().for_each(|line| drop(shared.call(line)));
        assert_eq!(rig.prepare("set seat dee"), "OK");
        let eves_watch = shared.call("watch seat");
        assert_says(&transact(&mut shared, "set seat cy"), "-EXECABORT");
        [cys_watch, eves_watch].iter().for_each(|it| assert_says(it, "Use a new connection"));
        assert_eq!(shared.call("get seat"), "dee");
    }
}

#[test]
fn a_transaction_on_other_keys_than_the_watched_shows_that_callers_share() {
    let rig = Rig::start(1);
    let mut shared = watcher(&rig);
    assert_eq!(shared.call("watch seat"), "OK", "Cy's");
    // Ann's watch was on the connection that this one has replaced.
    assert_says(&transact(&mut shared, "set {seat}b ann"), "-EXECABORT");
    assert_eq!(rig.prepare("set seat dee"), "OK");
    assert_says(&shared.call("watch seat"), "Use a new connection");
    assert_says(&transact(&mut shared, "set seat cy"), "-EXECABORT");
}

/// Such a program commits nothing while there is no fault. See journal/watch-modes.md.
#[test]
#[should_panic(expected = "quirk:")]
fn a_second_watch_is_refused_even_if_the_connection_was_replaced_before_it() {
    let rig = Rig::start(1);
    assert_eq!(watcher(&rig).call("watch {seat}hold"), "OK");
    assert_eq!(rig.prepare("set {seat}hold bob"), "OK");
    let mut replaced = watcher(&rig);
    replaced.call("watch seat");
    assert_ne!(take_seat(&mut replaced), "OK", "quirk: it ran without its first watch");
}

#[test]
fn the_watch_login_must_watch_every_key_that_a_transaction_writes() {
    let rig = Rig::start(1);
    let mut ann = watcher(&rig);
    let unwatched = ["mset seat 1 {seat}b 2", "del seat {seat}b", "eval return(1) 2 seat {seat}b"];
    for command in unwatched {
        assert_eq!(ann.call("watch seat"), "OK");
        assert_says(&transact(&mut ann, command), "does not watch '{seat}b'");
    }
    assert_eq!([ann.call("watch seat"), ann.call("unwatch")], ["OK", "OK"]);
    assert_says(&take_seat(&mut ann), "-EXECABORT");

    assert_eq!(transact(&mut ann, "exists seat {seat}b"), "0");
    assert_eq!(transact(&mut ann, "eval_ro return(1) 1 seat"), "1");
    assert_eq!(transact(&mut ann, "spublish seat news"), "0");
    assert_eq!(ann.call("watch seat {seat}b"), "OK");
    assert_eq!(transact(&mut ann, unwatched[0]), "OK");
}

#[test]
fn the_mode_follows_the_latest_login() {
    // Clients have no password to give here, but a wrong one is refused.
    let rig = Setup::nodes(1).edit(|it| it.admin_password = Some("admins".into())).start();
    let mut ann = rig.wire(0);
    assert_says(&ann.call("auth default none"), "-WRONGPASS");
    for log_out in ["reset", "auth admins"] {
        assert_says(&ann.call("hello 2 auth watch none"), "braidstream");
        assert_eq!([ann.call("watch seat"), ann.call("unwatch")], ["OK", "OK"]);
        ann.call(log_out);
        assert_says(&ann.call("watch seat"), "-ERR WATCH is refused");
    }
}

#[test]
fn init_sets_the_mode_and_the_watch_login_needs_the_password() {
    let rig = Setup::nodes(1).init("--watch unguarded").start();
    let mut ann = rig.wire(0);
    assert_says(&ann.call("auth watch none"), "-WRONGPASS");
    assert_eq!([ann.call("watch {seat}b"), take_seat(&mut ann)], ["OK", "OK"]);
    assert_says(&take_seat(&mut watcher(&rig)), "-EXECABORT");
}

#[test]
fn the_watch_login_writes_no_unwatched_key_that_a_script_leaves_undeclared() {
    let rig = Rig::start(1);
    let mut ann = watcher(&rig);
    let script = "eval redis.call([[set]],[[{seat}b]],[[ann]])";
    assert_eq!(ann.call("watch seat"), "OK");
    assert_says(&transact(&mut ann, &format!("{script} 2 seat {{seat}}b")), "does not watch");
    assert_eq!(ann.call("watch seat"), "OK");
    transact(&mut ann, &format!("{script} 1 seat"));
    let owner = rig.say("get {seat}b");
    assert!(["ann", "Null"].contains(&&*owner), "{owner}");
    assert_eq!(owner, "Null", "only a script's declared keys are checked");

    assert_eq!(ann.call("watch seat"), "OK");
    let hides_the_error = "eval redis.pcall([[mset]],KEYS[1],1,[[{seat}b]],1) 1 seat";
    assert_says(&transact(&mut ann, hides_the_error), "does not watch '{seat}b'");
    assert_eq!(ann.call("watch seat {seat}b"), "OK");
    transact(&mut ann, &format!("{script} 1 seat"));
    assert_eq!(rig.say("mget seat {seat}b"), "Null ann");
}
