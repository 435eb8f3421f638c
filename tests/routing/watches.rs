//! A library that resends a transaction does not resend its `WATCH`.

use braidstream_config::DefaultWatchMode;
use braidstream_rig::{Rig, Setup, Wire, until};

/// In this mode nothing else stops a transaction that has lost its watch.
fn unguarded_nodes() -> Rig {
    Setup::nodes(3).edit(|config| config.watch = DefaultWatchMode::Unguarded).start()
}

/// Ann has watched the free seat at its active, and then Bob has taken it.
fn overtaken_buyer(rig: &mut Rig) -> Wire {
    let mut ann = rig.wire(rig.holders("seat")[0]);
    assert_eq!([ann.call("watch seat"), ann.call("get seat")], ["OK", "Null"]);
    assert_eq!(rig.prepare("set seat bob nx"), "OK");
    ann
}

/// Returns the reply to `EXEC`.
pub fn take_seat(buyer: &mut Wire) -> String {
    assert_eq!([buyer.call("multi"), buyer.call("set seat ann")], ["OK", "QUEUED"]);
    buyer.call("exec")
}

fn assert_bob_has_the_seat_and_watches_work(rig: &mut Rig) {
    until("Bob's seat is read", || rig.say("get seat") == "bob");
    until("a watched transaction runs", || {
        let mut ann = rig.wire(rig.holders("seat")[0]);
        ann.call("watch seat") == "OK" && take_seat(&mut ann) == "OK"
    });
    assert_eq!(rig.say("get seat"), "ann");
}

#[test]
fn a_watched_transaction_whose_partition_has_moved_answers_nil() {
    let mut rig = unguarded_nodes();
    let mut ann = overtaken_buyer(&mut rig);
    rig.run(&format!("drain {}", rig.holders("seat")[0]));
    assert_eq!(take_seat(&mut ann), "Null");
    assert!(take_seat(&mut ann).starts_with("-MOVED"), "one with no watch is redirected");
    assert_bob_has_the_seat_and_watches_work(&mut rig);
}

#[test]
fn a_watched_transaction_with_no_majority_answers_nil() {
    let mut rig = unguarded_nodes();
    let mut ann = overtaken_buyer(&mut rig);
    let replicas = rig.holders("seat").split_off(1);
    replicas.iter().for_each(|&node| rig.cluster.pause(node).unwrap());
    assert_eq!(take_seat(&mut ann), "Null");
    replicas.iter().for_each(|&node| rig.cluster.resume(node).unwrap());
    assert_bob_has_the_seat_and_watches_work(&mut rig);
}

#[test]
fn a_transaction_whose_watch_was_refused_fails() {
    let mut rig = unguarded_nodes();
    let holders = rig.holders("seat");
    let mut buyers = Vec::from_iter(holders[1..].iter().map(|&node| (node, rig.wire(node))));
    buyers.iter_mut().for_each(|(_, it)| assert!(it.call("watch seat").starts_with("-MOVED")));
    assert_eq!(rig.prepare("set seat bob nx"), "OK");
    rig.run(&format!("drain {}", holders[0]));
    let active = rig.holders("seat")[0];
    let (_, ann) = buyers.iter_mut().find(|(node, _)| *node == active).unwrap();
    assert!(take_seat(ann).starts_with("-EXECABORT"), "it may be a plain one, so nil will not do");
    assert_bob_has_the_seat_and_watches_work(&mut rig);
}

#[test]
#[should_panic(expected = "known bug:")]
fn a_plain_transaction_runs_long_after_a_redirected_watch() {
    let rig = unguarded_nodes();
    let mut pooled = rig.wire(rig.holders("seat")[1]);
    assert!(pooled.call("watch seat").starts_with("-MOVED"));
    assert_eq!(rig.prepare("set seat bob nx"), "OK");
    // Its next user never watched, and should be redirected in turn.
    let reply = take_seat(&mut pooled);
    assert!(!reply.starts_with("-EXECABORT"), "known bug: it got {reply}");
    assert!(reply.starts_with("-MOVED"), "{reply}");
}

#[test]
fn a_plain_write_is_redirected_long_after_a_nameless_watch() {
    let mut rig = unguarded_nodes();
    let mut ann = overtaken_buyer(&mut rig);
    rig.run(&format!("drain {}", rig.holders("seat")[0]));
    let reply = ann.call("set {seat}note gone");
    assert!(reply.starts_with("-MOVED"), "{reply}");
}
