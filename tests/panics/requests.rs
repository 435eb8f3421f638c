//! Panics that cost at most one request, or one connection.

use std::os::unix::process::ExitStatusExt;

use braidstream_node::Refusal;
use braidstream_rig::{Rig, assert_says, eventually};

use crate::buggy::{ALL_NODES, Bug, start};

const SLOW_SCRIPT: &str = "EVAL 'while true do end' 1";

fn not_applied() -> String {
    format!("-{}", Refusal::Panicked.message())
}

#[track_caller]
fn assert_reported_and_harmless(rig: &mut Rig, node: u32, bug: Bug) {
    rig.wait_for_log(node, &format!("a bug in {bug:?}"));
    rig.wait_for_log(node, "where the bug was reached backtrace=");
    assert!(rig.metric(node, "panics_total", "") >= 1.0);
    assert_says(&rig.run("status"), &format!("node {node} has survived"));
    rig.settle();
    rig.verify();
    assert!(ALL_NODES.iter().all(|&node| !rig.log(node).contains("failed this copy")));
}

/// The writes around each poisoned one are staged and uncommitted when it panics.
fn resend_among_other_writes(bug: Bug) {
    let mut rig = start(3);
    bug.add(&rig, &ALL_NODES);
    let active = rig.active_of("{a}");
    let mut client = rig.wire(active);
    let script = "redis.call('INCR', KEYS[1]) redis.call('SET', KEYS[2], 'poison')";
    let round = format!("INCR {{a}}\nEVAL \"{script}\" 2 {{a}} {{a}}seat\nEXISTS {{a}}seat");
    client.send(&vec![round; 20].join("\n"));
    for count in 1..=20 {
        let replies = [(); 3].map(|()| client.receive());
        assert_eq!(replies, [count.to_string(), not_applied(), "0".into()]);
    }
    assert_reported_and_harmless(&mut rig, active, bug);

    rig.cluster.kill_all().unwrap();
    rig.start_all();
    assert_eq!(rig.say("MGET {a} {a}seat"), "20 Null");
}

#[test]
fn a_panic_in_evaluating_fails_only_its_request() {
    resend_among_other_writes(Bug::Evaluate);
}

#[test]
fn a_panic_in_staging_fails_only_its_request() {
    resend_among_other_writes(Bug::Stage);
}

#[test]
fn a_panic_in_prefetching_fails_nothing() {
    let mut rig = start(3);
    Bug::Prefetch.add(&rig, &ALL_NODES);
    let active = rig.active_of("poison");
    assert_eq!(rig.say("INCR poison"), "1");
    assert_reported_and_harmless(&mut rig, active, Bug::Prefetch);
}

#[test]
fn a_panic_in_the_slow_log_loses_only_that_entry() {
    let mut rig = start(3);
    Bug::SlowLog.add(&rig, &ALL_NODES);
    let active = rig.active_of("{a}");
    let mut client = rig.wire(active);
    assert_says(&client.call(&format!("{SLOW_SCRIPT} {{a}}poison")), "exceeded its limit");
    assert_reported_and_harmless(&mut rig, active, Bug::SlowLog);

    for request in ["MULTI", "TIME", &format!("{SLOW_SCRIPT} {{a}}"), "EXEC"] {
        client.call(request);
    }
    assert_says(&client.call("SLOWLOG GET"), "EXEC TIME EVAL while true");
}

#[test]
fn a_panic_in_the_metrics_loses_only_those_figures() {
    let mut rig = start(3);
    Bug::Metrics.add(&rig, &ALL_NODES);
    assert_eq!(rig.metric(0, "partitions", ""), 4.0);
    assert_reported_and_harmless(&mut rig, 0, Bug::Metrics);
}

#[test]
fn a_panic_in_the_port_closes_only_that_connection() {
    let mut rig = start(3);
    let active = rig.active_of("a");
    let mut bystander = rig.wire(active);
    assert_eq!(bystander.call("SET a 0"), "OK");
    Bug::Connection.add(&rig, &ALL_NODES);
    for count in 1..=20 {
        assert_eq!(rig.ask(active, &["TIME"]), None);
        assert_eq!(bystander.call("INCR a"), count.to_string());
    }
    assert_reported_and_harmless(&mut rig, active, Bug::Connection);
}

#[test]
fn a_panic_on_the_link_thread_stops_the_node() {
    let mut rig = start(1);
    let mut client = rig.connect(0);
    Bug::LinkThread.add(&rig, &[0]);
    // That thread delivers the reply to a write.
    client.send(&["SET", "seat", "ada"]).unwrap();
    let (_, exit) = eventually("the node stops", || rig.cluster.take_exits().unwrap().pop());
    assert_eq!(exit.signal(), Some(libc::SIGABRT));
    assert_says(&rig.log(0), "a bug in LinkThread");
}
