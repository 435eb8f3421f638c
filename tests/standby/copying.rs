//! The copying goes on, and is right, beside a fault at either site.

use std::thread::sleep;
use std::time::{Duration, Instant};

use braidstream_chaos::lab::Knob;
use braidstream_config::ByteSize;
use braidstream_local::Process;
use braidstream_rig::{eventually, until};
use braidstream_seats::table::standby::{Put, Request, Verdict};

use crate::contents::assert_equal;
use crate::late_requests::{ask, put};
use crate::sites::{attempt, catch_up, command, follow, setup, stale, start_both};
use crate::traffic::sell_seats;

#[test]
fn one_slow_clock_at_the_source_lengthens_no_hold() {
    let (source, standby) = start_both(setup(3).shim(), setup(1));
    let _follower = follow(&source, &standby);
    catch_up(&standby);
    source.turn(0, Knob::WallMicros, -3_600_000_000).unwrap();
    let holds = Vec::from_iter((0..30).map(|it| format!("hold{it}")));
    for hold in &holds {
        source.ask_until_served(&["SET", hold, "ada", "PX", "600000"]);
        // Each is then in a batch of its own, with its own reading of the clocks.
        sleep(Duration::from_millis(70));
    }
    attempt("switch", &source, &standby).unwrap();
    for hold in &holds {
        let left: u64 = standby.say(&format!("PTTL {hold}")).parse().unwrap();
        assert!(left < 610_000, "{left}");
    }
}

#[test]
fn a_follower_leaves_a_growing_parcel_alone() {
    let (source, standby) = start_both(setup(1).partitions(1), setup(1).partitions(1));
    let follower = follow(&source, &standby);
    catch_up(&standby);
    drop(follower);
    sell_seats(&source, "sold", 3_000);
    // A restart leaves the source no changes to send, so they come as one snapshot.
    let mut source = source;
    source.cluster.kill(0).unwrap();
    source.start_all();

    let record = ask(&standby, Request::Step { entries: 1 }, &[]).record;
    let (turn, from) = (record.turn, record.place);
    let send_part = |part| {
        let base = Put { turn, from, to: from.unwrap(), id: 1, part, is_last: false, entries: 1 };
        assert_eq!(put(&standby, base, 0, &[("seat", "rival")]), Verdict::Done);
    };
    send_part(0);
    let (_follower, started) = (follow(&source, &standby), Instant::now());
    for part in (1..).take_while(|_| started.elapsed() < Duration::from_secs(3)) {
        send_part(part);
        sleep(Duration::from_millis(20));
    }
    catch_up(&standby);
    assert_equal(&source, &standby);
}

#[test]
fn a_follower_starts_while_a_partition_of_its_source_waits() {
    let (mut source, standby) = start_both(setup(5), setup(1));
    let follower = follow(&source, &standby);
    catch_up(&standby);
    drop(follower);
    let keys = Vec::from_iter((0..8).map(|partition| source.key(partition, "seat")));
    let lost = source.holders(&keys[0])[..2].to_vec();
    let survives = |key: &&String| lost.iter().any(|it| !source.holders(key).contains(it));
    let key = keys.iter().find(survives).unwrap();
    lost.iter().for_each(|&node| source.cluster.kill(node).unwrap());
    let alive = (0..5).filter(|node| !lost.contains(node));
    eventually("the other partition sells", || {
        alive.clone().find(|&node| source.wire(node).call(&format!("SET {key} ada")) == "OK")
    });
    let _follower = follow(&source, &standby);
    until("the sale arrives", || stale(&standby, &format!("GET {key}")) == "ada");
}

#[test]
fn a_full_standby_takes_the_deletions_that_free_it() {
    let small = setup(1).edit(|it| it.data_limit = Some(ByteSize::mib(4)));
    let (source, standby) = start_both(setup(1), small);
    let mut command = command("follow", &source, &standby);
    command.stderr(std::fs::File::create(standby.path("follower")).unwrap());
    let _follower = Process::spawn(command).unwrap();
    catch_up(&standby);
    for round in (0..).take_while(|_| !standby.read("follower").contains("the standby is full")) {
        assert!(round < 200, "it never fills");
        sell_seats(&source, &format!("sold{round}:"), 100);
        sleep(Duration::from_millis(100));
    }
    source.run("flush --yes");
    source.say("SET seat ada");
    catch_up(&standby);
    assert_equal(&source, &standby);
}

#[test]
fn a_full_node_takes_the_deletions_that_free_it_though_its_source_has_grown() {
    let limited =
        |nodes, mib| setup(nodes).edit(move |it| it.data_limit = Some(ByteSize::mib(mib)));
    let (source, standby) = start_both(limited(1, 64), limited(6, 8));
    let mut command = command("follow", &source, &standby);
    command.stderr(std::fs::File::create(standby.path("follower")).unwrap());
    let follower = Process::spawn(command).unwrap();
    catch_up(&standby);
    let set = |key: String| {
        source.ask_until_served(&["SET", &key, &"x".repeat(64 << 10)]);
    };
    let backlog = |job| format!("{{{}}}job{job}", source.tags[0]);
    let mut jobs = 0;
    while !standby.read("follower").contains("the standby is full") {
        assert!(jobs < 400, "it never fills");
        set(backlog(jobs));
        jobs += 1;
        sleep(Duration::from_millis(if jobs < 100 { 0 } else { 50 }));
    }
    drop(follower);
    (0..jobs).for_each(|job| _ = source.say(&format!("DEL {}", backlog(job))));
    // More than the backlog in all, but 6 MiB for a node with half of the partitions.
    for tag in &source.tags {
        (0..24).for_each(|seat| set(format!("{{{tag}}}seat{seat}")));
    }
    let _follower = follow(&source, &standby);
    catch_up(&standby);
    assert_equal(&source, &standby);
}

#[test]
fn pending_jobs_keep_their_age_whatever_the_standbys_clock_shows() {
    let mut standby = setup(1).shim().open();
    standby.turn(0, Knob::ClockSeconds, 3_600).unwrap();
    standby.start_all();
    let source = setup(1).start();
    until("both know of sites", || {
        [&source, &standby].iter().all(|it| it.status().map.knows_sites())
    });
    let _follower = follow(&source, &standby);
    source.say("XGROUP CREATE jobs payers 0 MKSTREAM");
    source.say("XADD jobs 1-1 charge ada");
    source.say("XREADGROUP GROUP payers first STREAMS jobs >");
    catch_up(&standby);
    attempt("switch", &source, &standby).unwrap();
    assert_eq!(
        standby.say("XCLAIM jobs payers second 600000 1-1 JUSTID"),
        standby.say("KEYS none")
    );
    assert_eq!(standby.say("XCLAIM jobs payers second 0 1-1 JUSTID"), "1-1");
}

/// By how much each of some holds ends later at a standby whose clock leads. To the follower, that
/// lead is the same as a delay on the way there.
fn moves_of_expiries(lead_ms: i64, is_enough: impl Fn(&[i64]) -> bool) -> Vec<i64> {
    let mut standby = setup(1).shim().open();
    standby.turn(0, Knob::WallMicros, lead_ms * 1_000).unwrap();
    standby.start_all();
    let source = setup(1).start();
    until("both know of sites", || {
        [&source, &standby].iter().all(|it| it.status().map.knows_sites())
    });
    let _follower = follow(&source, &standby);
    catch_up(&standby);
    // Each is in a batch of its own, with its own reading of the clocks.
    let moved = |hold: String| {
        source.say(&format!("SET {hold} ada PX 600000"));
        until("it arrives", || stale(&standby, &format!("GET {hold}")) == "ada");
        let line = format!("PEXPIRETIME {hold}");
        let [copy, original] =
            [stale(&standby, &line), source.say(&line)].map(|it| it.parse::<i64>().unwrap());
        copy - original
    };
    let mut moves = Vec::new();
    while !is_enough(&moves) {
        assert!(moves.len() < 1_000, "{moves:?}");
        moves.push(moved(format!("hold{}", moves.len())));
    }
    assert!(moves.iter().all(|it| (0..10_000).contains(it)), "{moves:?}");
    moves
}

#[test]
fn a_near_standby_has_the_same_expiry_to_the_millisecond() {
    // A busy machine can delay a reading, as a long link would.
    let moves = moves_of_expiries(5, |moves| moves.iter().filter(|&&it| it == 0).count() >= 300);
    assert!(moves.iter().all(|&it| it == 0 || it > 20), "{moves:?}");
}

#[test]
#[should_panic(expected = "known bug:")]
fn a_far_standby_has_the_same_expiry_to_the_millisecond() {
    let moves = moves_of_expiries(35, |moves| moves.len() >= 100);
    assert!(moves.contains(&0), "known bug: a far standby's expiry is off by the link's delay");
}
