//! Blocking reads beside what only real nodes have: time limits, moves and failovers.

use std::net::Shutdown;
use std::time::{Duration, Instant};

use braidstream_rig::{Rig, Setup, Wire, assert_says, eventually, until};
use socket2::{SockFilter, SockRef};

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

#[test]
fn a_client_whose_close_is_stuck_behind_unread_requests_takes_nothing() {
    let rig = Setup::nodes(1).partitions(1).start();
    let (_, mut worker) = block(&rig, "q", "BLPOP q 0");
    let (_, mut next) = block(&rig, "q", "BLPOP q 0");
    worker.0.stream().set_write_timeout(Some(Duration::from_secs(1))).unwrap();
    let value = "x".repeat(100_000);
    _ = (0..200).try_for_each(|_| worker.0.send(&["SET", "behind", &value]));
    worker.0.stream().shutdown(Shutdown::Write).unwrap();
    assert_says(&worker.receive(), "nothing was applied");
    rig.ask_until_served(&["RPUSH", "q", "job"]);
    assert_eq!(next.receive(), "q job");
}

/// Blocks a client on `q`, which from then on drops every packet, like a machine that is off.
fn block_and_vanish(rig: &Rig) -> Wire {
    let (_, worker) = block(rig, "q", "BLPOP q 0");
    let drop_all = SockFilter::new((libc::BPF_RET | libc::BPF_K) as u16, 0, 0, 0);
    SockRef::from(worker.0.stream()).attach_filter(&[drop_all]).unwrap();
    worker
}

#[test]
fn a_blocked_client_that_has_vanished_is_soon_given_up_and_a_live_one_is_not() {
    let rig = Setup::nodes(1).partitions(1).start();
    let (_, mut earlier) = block(&rig, "other", "BLPOP other 0");
    let _vanished = block_and_vanish(&rig);
    let (_, mut later) = block(&rig, "q", "BLPOP q 0");
    until("the vanished client has gone", || {
        rig.wire(0).call("CLIENT LIST").matches("flags=b").count() == 2
    });
    for (key, worker) in [("other", &mut earlier), ("q", &mut later)] {
        rig.ask_until_served(&["RPUSH", key, "job"]);
        assert_eq!(worker.receive(), format!("{key} job"));
    }
}

#[test]
#[should_panic(expected = "limit:")]
fn a_blocked_client_that_has_only_just_vanished_takes_nothing() {
    let rig = Setup::nodes(1).partitions(1).start();
    let _vanished = block_and_vanish(&rig);
    let (_, mut live) = block(&rig, "q", "BLPOP q 0");
    rig.ask_until_served(&["RPUSH", "q", "first", "second"]);
    let job = live.receive();
    assert!(job.starts_with("q "), "{job}");
    assert_eq!(job, "q first", "limit: a job went to a machine that had vanished");
}
