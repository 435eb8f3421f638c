//! Blocking reads beside what only real nodes have: time limits, moves and failovers.

use std::net::Shutdown;
use std::time::{Duration, Instant};

use braidstream_rig::{Rig, Setup, Wire, assert_says, eventually, until};

fn wait_for_blocked(rig: &Rig, node: u32, count: usize) {
    let line = format!("blocked_clients:{count}\r");
    until("clients have blocked", || rig.wire(node).call("INFO clients").contains(&line));
}

/// Sends lines, of which the first blocks, again if that is refused.
fn block(rig: &Rig, key: &str, lines: &str) -> (u32, Wire) {
    eventually("a client blocks", || {
        let node = rig.active_of(key);
        let mut client = rig.wire(node);
        let question = format!("CLIENT LIST ID {}", client.call("CLIENT ID"));
        client.send(lines);
        client.0.stream().set_nonblocking(true).unwrap();
        let is_blocked = eventually("it is blocked or refused", || {
            let is_refused = client.0.stream().peek(&mut [0]).is_ok();
            (is_refused || rig.wire(node).call(&question).contains("flags=b"))
                .then_some(!is_refused)
        });
        client.0.stream().set_nonblocking(false).unwrap();
        is_blocked.then_some((node, client))
    })
}

#[test]
fn a_wait_counts_against_no_time_limit_and_a_client_that_has_gone_takes_nothing() {
    let rig = Setup::nodes(1).partitions(1).start();
    rig.ask_until_served(&["RPUSH", "other", "kept"]);
    let (_, mut gone) = block(&rig, "q", "BLPOP q 0\nLPOP other");
    let (_, mut next) = block(&rig, "q", "BLPOP q 0");
    gone.0.stream().shutdown(Shutdown::Write).unwrap();
    assert_says(&gone.receive(), "nothing was applied");
    rig.ask_until_served(&["RPUSH", "q", "job"]);
    assert_eq!(next.receive(), "q job");

    drop(block(&rig, "q", "XREAD BLOCK 0 STREAMS q $"));
    wait_for_blocked(&rig, 0, 0);

    let began = Instant::now();
    let (_, mut patient) = block(&rig, "q", "BLPOP q 2.5\nLPOP other");
    assert_eq!([patient.receive(), patient.receive()], ["Null", "kept"]);
    assert!(began.elapsed() >= Duration::from_millis(2_500));
}

#[test]
fn a_waiter_is_redirected_when_its_slot_leaves() {
    let mut rig = Setup::nodes(3).partitions(1).start();
    // A slow handover gets it `TRYAGAIN` instead, as it would any request.
    until("a waiter is redirected", || {
        rig.start_all();
        let (node, mut waiter) = block(&rig, "q", "BZPOPMIN q 0");
        rig.cluster.stop(node, Duration::from_secs(60)).unwrap();
        let reply = waiter.receive();
        assert!(reply.starts_with("-MOVED ") || reply.ends_with("nothing was applied"), "{reply}");
        reply.starts_with("-MOVED ")
    });
}
