//! One node of three does not answer, so the other two cannot outvote a wrong clock.

use std::thread::sleep;
use std::time::{Duration, Instant};

use braidstream_chaos::lab::Knob;
use braidstream_chaos::lab::network::{Plane, Trouble};
use braidstream_rig::{PATIENCE, Rig, eventually, show};
use braidstream_seats::resp::{Connection, write};

use super::seats::{SEAT, Seats, assert_left, assert_refused, ends_of, is_error};
use super::{
    TOLERANCE_MS, lose, set_clock, shut_down, time_error, timed, unix_millis, wait_for_time,
};

use crate::support::{attempt, running, small, start_and_wait};

const ERROR_SECONDS: i64 = 90;
const WITHIN_THE_ERROR_MS: i64 = 75_000;
const LONG_MS: i64 = 600_000;
/// Until the last answers of a node that has died are forgotten.
const FORGETTING_TIME: Duration = Duration::from_secs(5);

#[track_caller]
fn assert_no_wrong_time(rig: &Rig) {
    for node in [0, 1] {
        let error = time_error(0, || rig.ask(node, &["TIME"]));
        assert!(error.is_none_or(|it| it.abs() <= TOLERANCE_MS), "TIME is off by {error:?} ms");
    }
}

#[test]
fn two_nodes_with_right_clocks_refuse_nothing_even_after_one_restarts() {
    let mut rig = running(3);
    let mut seats = Seats::of(&mut rig, &[0], "seat");
    let mut sell = || {
        seats.insist(&["INCR", SEAT]);
        seats.call(&["DEL", SEAT]);
        for _ in 0..100 {
            let replies = seats.call(&["SET", SEAT, "1", "NX", "PX", "3"]);
            assert!(!replies.iter().any(is_error), "{replies:?}");
        }
        assert!(!seats.call(&["TIME"]).iter().any(is_error));
    };
    lose(&mut rig, 2);
    sell();
    // The Raft voters must have gone on without it too.
    sleep(FORGETTING_TIME);
    rig.cluster.power_off(1).unwrap();
    rig.cluster.start(1).unwrap();
    sell();
}

fn with_all_clocks_ahead() -> Rig {
    let mut rig = small(3).shim_and_proxies().open();
    (0..3).for_each(|node| set_clock(&rig, node, ERROR_SECONDS));
    start_and_wait(&mut rig);
    rig
}

/// Node 1 keeps the old time, and the last that it has heard of node 0 is the old time too.
#[test]
fn a_new_active_deletes_no_hold_by_an_answer_from_before_a_step_back() {
    let mut rig = with_all_clocks_ahead();
    let mut seats = Seats::of(&mut rig, &[0], "seat");
    seats.insist(&["DEL", SEAT]);
    rig.network.trouble(Trouble::Cut, |it| (it.from, it.to, it.plane) == (1, 0, Plane::Link));
    sleep(Duration::from_millis(50));
    [0, 2].into_iter().for_each(|node| set_clock(&rig, node, 0));
    let end = unix_millis() + WITHIN_THE_ERROR_MS;
    for key in &seats.keys {
        rig.ask_until_served(&["SET", key, "ada", "PXAT", &end.to_string()]);
    }
    lose(&mut rig, 0);
    sleep(Duration::from_secs(1));

    rig.repair().unwrap();
    assert_eq!(seats.assert_whole_or_absent(&rig, ends_of(end..=end, 0)), seats.keys.len());
}

/// Two wall clocks are set back, and node 0 hears that from only one of them.
#[test]
fn an_absolute_hold_is_not_judged_by_an_answer_from_before_a_step_back() {
    let mut rig = with_all_clocks_ahead();
    let mut seats = Seats::of(&mut rig, &[0], "seat");
    seats.insist(&["DEL", SEAT]);
    rig.network.trouble(Trouble::Cut, |path| (path.from, path.to) == (2, 0));
    sleep(Duration::from_millis(50));
    [1, 2].into_iter().for_each(|node| set_clock(&rig, node, 0));

    let end = unix_millis() + WITHIN_THE_ERROR_MS;
    seats.send(&["SET", SEAT, "ada", "PXAT", &end.to_string()]);
    sleep(Duration::from_millis(300));
    rig.network.heal();
    let granted = seats.receive().iter().filter(|it| !is_error(it)).count();
    let held = seats.assert_whole_or_absent(&rig, ends_of(end..=end, 0));
    assert!(held >= granted, "of {granted} holds that were granted, {held} are there");

    start_and_wait(&mut rig);
    seats.insist(&["SET", SEAT, "ada", "PXAT", &end.to_string()]);
    assert_eq!(seats.assert_whole_or_absent(&rig, ends_of(end..=end, 0)), seats.keys.len());
}

#[test]
fn a_slow_wall_clock_moves_no_time_that_a_node_tells() {
    let mut rig = running(3);
    set_clock(&rig, 1, -ERROR_SECONDS);
    lose(&mut rig, 2);
    sleep(FORGETTING_TIME);
    assert_no_wrong_time(&rig);
    set_clock(&rig, 1, 0);
    assert!(time_error(0, || Some(rig.ask_until_served(&["TIME"]))).unwrap().abs() <= TOLERANCE_MS);
}

#[test]
fn a_slow_wall_clock_keeps_no_hold_past_its_time() {
    let mut rig = running(3);
    let [mut brief, mut long] = ["brief", "long"].map(|row| Seats::of(&mut rig, &[0], row));
    let ends = long.hold(LONG_MS);
    set_clock(&rig, 1, -ERROR_SECONDS);
    lose(&mut rig, 2);
    eventually("an absolute hold is granted", || {
        let end = (unix_millis() + 2_000).to_string();
        (!brief.call(&["SET", SEAT, "ada", "PXAT", &end]).iter().any(is_error)).then_some(())
    });
    sleep(FORGETTING_TIME);

    assert_refused(&brief.call(&["SET", SEAT, "bob", "NX"]));
    assert_refused(&long.call(&["PTTL", SEAT]));
    assert!(long.insist(&["GET", SEAT]).iter().all(|it| it.as_str() == Some("ada")));

    start_and_wait(&mut rig);
    let (left, asked) =
        timed(|| Vec::from_iter(long.keys.iter().map(|it| rig.ask_until_served(&["PTTL", it]))));
    assert_left(&left, asked, &ends);
    brief
        .keys
        .iter()
        .for_each(|key| assert_eq!(rig.ask_until_served(&["PTTL", key]).as_integer(), Some(-2)));
}

/// Two wall clocks of three are set back, and one of them is on a node that is down.
#[test]
fn a_step_back_that_too_few_nodes_show_lengthens_no_later_hold() {
    let mut rig = with_all_clocks_ahead();
    let mut seats = Seats::of(&mut rig, &[0], "seat");
    lose(&mut rig, 2);
    [1, 2].into_iter().for_each(|node| set_clock(&rig, node, 0));
    seats.insist(&["SET", SEAT, "free"]);
    assert_refused(&seats.call(&["SET", SEAT, "ada", "PX", "2000"]));

    start_and_wait(&mut rig);
    let mut seats = Seats::of(&mut rig, &[0], "seat");
    let ends = seats.hold(LONG_MS);
    assert_eq!(seats.assert_whole_or_absent(&rig, ends), seats.keys.len());
}

fn set_ahead(rig: &Rig, node: u32, millis: i64) {
    rig.turn(node, Knob::WallMicros, millis * 1_000).unwrap();
}

/// Two wall clocks of three step, and one of them is on a node that is down.
#[test]
fn a_small_step_that_too_few_nodes_show_makes_no_absolute_hold_late() {
    const STEP_MS: i64 = 400;
    let mut rig = running(3);
    let mut seats = Seats::of(&mut rig, &[0], "seat");
    lose(&mut rig, 2);
    [1, 2].into_iter().for_each(|node| set_ahead(&rig, node, STEP_MS));
    let end = unix_millis() + LONG_MS;
    let hold = ["SET", SEAT, "ada", "PXAT", &end.to_string()];
    seats.insist(&["SET", SEAT, "free", "PX", "60000"]);
    assert_refused(&seats.call(&hold));
    assert_refused(&[rig.ask(0, &["TIME"]).unwrap()]);
    let reason = "node 1 has a clock 0.4 s ahead of cluster time, and no majority outvotes it";
    rig.wait_until(|status| status.problems.iter().any(|it| it.contains(reason)));

    start_and_wait(&mut rig);
    rig.wait_until(|status| status.clock_lag_ms() > 0);
    let mut seats = Seats::of(&mut rig, &[0], "seat");
    seats.insist(&hold);
    let (left, asked) = timed(|| seats.insist(&["PTTL", SEAT]));
    assert_left(&left, asked, &ends_of(end..=end, -STEP_MS));
}

#[test]
fn status_tells_how_to_mend_a_node_that_started_with_a_slow_clock() {
    let mut rig = running(3);
    lose(&mut rig, 2);
    sleep(FORGETTING_TIME);
    let restart = |rig: &mut Rig| {
        rig.cluster.kill(1).unwrap();
        rig.cluster.start(1).unwrap();
    };
    rig.cluster.power_off(1).unwrap();
    set_ahead(&rig, 1, -300);
    restart(&mut rig);
    for error_ms in [-300, 0] {
        set_ahead(&rig, 1, error_ms);
        assert_refused(&[eventually("node 0 answers", || rig.ask(0, &["TIME"]))]);
        let advice = "set right and the node that is ahead gets a `braidstream reset-clock`";
        rig.wait_until(|status| status.problems.iter().any(|it| it.contains(advice)));
    }
    // Nobody has agreed with its steady clock, so a new process reads the wall clock again.
    restart(&mut rig);
    assert!(time_error(0, || Some(rig.ask_until_served(&["TIME"]))).unwrap().abs() <= TOLERANCE_MS);
}

fn with_all_clocks_slow() -> Rig {
    let mut rig = small(3).shim_and_proxies().open();
    (0..3).for_each(|node| set_clock(&rig, node, -2 * LONG_MS / 1_000));
    start_and_wait(&mut rig);
    rig
}

fn mend(rig: &mut Rig, node: u32) {
    set_clock(rig, node, 0);
    shut_down(rig, node);
    rig.cluster.start(node).unwrap();
}

fn wait_for_the_warning(rig: &mut Rig) {
    let warning = "; before you reset a clock or boot a machine, stop making holds and wait as long as \
                   the longest lasts, or they can end early";
    rig.wait_until(|status| status.problems.iter().any(|it| it.contains(warning)));
}

/// Node 2 was set right before it died, so its return outvotes the time that the hold was made by.
#[test]
fn a_node_that_is_started_as_status_advises_ends_no_hold_early() {
    const HOLD: Duration = Duration::from_secs(5);
    let mut rig = with_all_clocks_slow();
    set_clock(&rig, 2, 0);
    lose(&mut rig, 2);
    sleep(FORGETTING_TIME);
    let sent_at = Instant::now();
    rig.ask_until_served(&["SET", "seat", "ada", "PX", &HOLD.as_millis().to_string()]);
    let over_at = Instant::now() + HOLD;
    mend(&mut rig, 1);
    wait_for_the_warning(&mut rig);

    let mut has_started = false;
    eventually("the seat is sold again", || {
        if !has_started && Instant::now() >= over_at {
            rig.cluster.start(2).unwrap();
            has_started = true;
        }
        let mut replies = (0..2).filter_map(|node| rig.ask(node, &["SET", "seat", "bob", "NX"]));
        replies.find(|it| it.as_str() == Some("OK"))
    });
    let early = HOLD.saturating_sub(sent_at.elapsed());
    assert!(early.as_millis() as i64 <= TOLERANCE_MS, "the hold ended {early:?} early");
    assert_eq!(rig.ask_until_served(&["GET", "seat"]).as_str(), Some("bob"));
}

#[test]
fn slow_clocks_that_are_set_right_in_a_rolling_restart_end_no_hold() {
    let mut rig = with_all_clocks_slow();
    rig.ask_until_served(&["SET", "seat", "ada", "PX", &LONG_MS.to_string()]);
    lose(&mut rig, 2);
    sleep(FORGETTING_TIME);
    for node in [1, 0] {
        set_clock(&rig, node, 0);
        rig.cluster.stop(node, PATIENCE).unwrap();
        rig.cluster.start(node).unwrap();
        assert_eq!(
            rig.ask_until_served(&["GET", "seat"]).as_str(),
            Some("ada"),
            "the hold ended early"
        );
    }
    set_clock(&rig, 2, 0);
    start_and_wait(&mut rig);
    wait_for_time(&mut rig, 0);
    assert_eq!(rig.ask_until_served(&["GET", "seat"]).as_str(), Some("ada"));
}

#[test]
fn slow_clocks_that_are_set_right_while_no_process_runs_move_no_hold() {
    let mut rig = with_all_clocks_slow();
    let mut seats = Seats::of(&mut rig, &[0], "seat");
    wait_for_time(&mut rig, -2 * LONG_MS / 1_000);
    let ends = seats.hold(LONG_MS);
    rig.cluster.kill_all().unwrap();
    rig.repair().unwrap();
    wait_for_time(&mut rig, 0);
    assert_eq!(seats.assert_whole_or_absent(&rig, ends), seats.keys.len());
}

#[test]
fn a_survivor_that_is_set_right_restarted_and_recovered_ends_no_hold() {
    let mut rig = with_all_clocks_slow();
    rig.ask_until_served(&["SET", "seat", "ada", "PX", &LONG_MS.to_string()]);
    let lineage = start_and_wait(&mut rig).map.lineage().unwrap().id;
    lose(&mut rig, 2);
    // With node 2 gone, this is on node 0 too.
    rig.ask_until_served(&["SET", "seat", "ada", "KEEPTTL"]);
    rig.cluster.kill_all().unwrap();
    set_clock(&rig, 0, 0);
    rig.cluster.start(0).unwrap();
    let node = rig.cluster.client_address(0);
    eventually("node 0 answers", || rig.ask(0, &["PING"]));
    let (recovered, text) = attempt(
        ".".as_ref(),
        &format!("recover --replace {lineage} --nodes {node} --accept-data-loss --yes"),
    );
    assert!(recovered, "{text}");
    assert_eq!(rig.ask_until_served(&["GET", "seat"]).as_str(), Some("ada"));
}

#[test]
fn a_frozen_clock_beside_a_dead_node_is_mended_by_the_operators_word() {
    let mut rig = running(3);
    let mut seats = Seats::of(&mut rig, &[0], "seat");
    let (ends, seed) = (seats.hold(LONG_MS), rig.address(0));
    let reset = |words| attempt(".".as_ref(), &format!("reset-clock {words} --node {seed}"));
    let assert_refuses = |words, reason| {
        let (succeeded, text) = reset(words);
        assert!(!succeeded && text.contains(reason), "{text}");
    };
    lose(&mut rig, 2);
    sleep(FORGETTING_TIME);
    assert_refuses("1 --yes", "no clock needs a reset");
    rig.freeze(1).unwrap();
    sleep(Duration::from_secs(3));
    rig.thaw(1).unwrap();
    rig.set_clock_right(1).unwrap();
    let names_it = |it: &String| it.starts_with("node 1 ") && it.contains("its own is behind");
    rig.wait_until(|status| status.problems.iter().any(names_it));

    assert_refuses("0 --was-frozen --yes", "is not behind");
    assert_refuses("1 --yes", "could end holds early");
    assert_refuses("7 --yes", "node 7 is not a member");
    set_clock(&rig, 1, ERROR_SECONDS);
    assert_refuses("1 --yes", "its wall clock is ahead");
    set_clock(&rig, 1, 0);
    assert_refuses("1 --was-frozen", "would move node 1's time forward by ");
    assert_refused(&[rig.ask(0, &["TIME"]).unwrap()]);

    assert!(reset("1 --was-frozen --yes").0);
    assert!(time_error(0, || Some(rig.ask_until_served(&["TIME"]))).unwrap().abs() <= TOLERANCE_MS);
    assert_eq!(seats.assert_whole_or_absent(&rig, ends), seats.keys.len());
}

/// Node 0 is behind its wall clock, as after a freeze, but it alone has the time that the hold was made by.
#[test]
fn a_reset_after_a_step_and_a_reboot_cuts_no_hold_short() {
    let mut rig = with_all_clocks_slow();
    rig.ask_until_served(&["SET", "seat", "ada", "PX", &LONG_MS.to_string()]);
    lose(&mut rig, 2);
    sleep(FORGETTING_TIME);
    shut_down(&mut rig, 1);
    (0..2).for_each(|node| set_clock(&rig, node, 0));
    rig.cluster.start(1).unwrap();
    let is_behind = |it: &String| it.starts_with("node 0 ") && it.contains("its own is behind");
    rig.wait_until(|status| status.problems.iter().any(is_behind));

    let seed = rig.address(0);
    let reset = |node| attempt(".".as_ref(), &format!("reset-clock {node} --yes --node {seed}")).0;
    assert!(!reset(0), "the right clock was moved past the hold's end");
    eventually("the clock that is ahead goes back", || reset(1).then_some(()));
    assert!(time_error(0, || Some(rig.ask_until_served(&["TIME"]))).unwrap().abs() <= TOLERANCE_MS);
    assert_eq!(rig.ask_until_served(&["GET", "seat"]).as_str(), Some("ada"));
}

#[test]
fn clocks_that_differ_as_right_ones_do_refuse_no_absolute_hold_beside_a_dead_node() {
    let mut rig = running(3);
    let mut seats = Seats::of(&mut rig, &[0], "seat");
    set_ahead(&rig, 1, 60);
    lose(&mut rig, 2);
    seats.insist(&["SET", SEAT, "ada", "PXAT", &(unix_millis() + LONG_MS).to_string()]);
    assert_eq!(rig.ask_until_served(&["TIME"]).as_array().map(<[_]>::len), Some(2));
}

#[test]
fn a_fast_steady_clock_lengthens_no_hold_and_stops_no_other_request() {
    let mut rig = running(3);
    let [mut old, mut new] = ["old", "new"].map(|row| Seats::of(&mut rig, &[0], row));
    lose(&mut rig, 2);
    let ends = old.hold(LONG_MS);
    rig.leap(1, Duration::from_secs(ERROR_SECONDS as u64)).unwrap();
    sleep(FORGETTING_TIME);

    assert!(old.insist(&["GET", SEAT]).iter().all(|it| it.as_str() == Some("ada")));
    assert_no_wrong_time(&rig);
    assert_refused(&new.call(&["SET", SEAT, "ada", "PX", "3000"]));
    let (left, asked) = timed(|| old.call(&["PTTL", SEAT]));
    assert_left(&left, asked, &ends);
    assert!(new.insist(&["INCR", SEAT]).iter().all(|it| it.as_integer().is_some()));

    rig.repair().unwrap();
    wait_for_time(&mut rig, 0);
    start_and_wait(&mut rig);
    let mut new = Seats::of(&mut rig, &[1], "new");
    let ends = new.hold(LONG_MS);
    assert_eq!(new.assert_whole_or_absent(&rig, ends), new.keys.len());
}

#[test]
fn a_read_that_has_waited_shows_no_hold_beside_a_write_from_after_its_end() {
    const CONFIRM: &str = "return redis.call('GET', KEYS[2]) and redis.call('PERSIST', KEYS[1])";
    const LEFT: &str = "return redis.call('GET', KEYS[2]) and redis.call('PTTL', KEYS[1])";
    let mut rig = running(3);
    let row = Seats::of(&mut rig, &[0], "seat").keys.remove(0);
    lose(&mut rig, 2);
    set_clock(&rig, 1, -1);
    let address = rig.address(0);
    let sleep_until = |at: i64| sleep(Duration::from_millis((at - unix_millis()).max(0) as u64));
    // A busy machine can miss the moment.
    for attempt in 0..10 {
        let [seat, paid, long, note, other] =
            ["seat", "paid", "long", "note", "other"].map(|it| format!("{row}{it}{attempt}"));
        rig.ask_until_served(&["DEL", &note]);
        let end = unix_millis() + 2_000;
        for (key, end) in [(&seat, end), (&paid, end), (&long, end + LONG_MS)] {
            rig.ask_until_served(&["SET", key, "held", "PXAT", &end.to_string()]);
        }
        let requests: [&[&str]; 3] = [
            &["MGET", &seat, &note],
            &["EVAL", CONFIRM, "2", &paid, &note],
            &["EVAL", LEFT, "2", &long, &note],
        ];
        let mut clients = requests.map(|_| Connection::connect(&address, PATIENCE).unwrap());
        sleep_until(end - 200);
        for (client, request) in clients.iter_mut().zip(requests) {
            // A new hold waits for the slow clock, and the request behind it.
            let mut pipeline = Vec::new();
            write::request(&mut pipeline, &["SET", &other, "1", "PX", "5000"]);
            write::request(&mut pipeline, request);
            client.send_raw(&pipeline).unwrap();
        }
        sleep_until(end + 300);
        rig.ask_until_served(&["SET", &note, "late"]);
        let [read, confirmed, left] = clients.map(|mut client| {
            client.receive().unwrap();
            client.receive().unwrap()
        });
        let seen = Vec::from_iter(read.as_array().into_iter().flatten().map(|it| it.as_str()));
        let wrong = [
            seen == [Some("held"), Some("late")],
            confirmed.as_integer() == Some(1),
            left.as_integer().is_some_and(|it| it > LONG_MS - 300 + TOLERANCE_MS),
        ];
        assert_eq!(wrong, [false; 3], "no moment had {seen:?}, {confirmed:?} and {left:?}");
        assert_eq!(rig.ask_until_served(&["GET", &seat]).as_str(), None);
    }
}

#[test]
fn a_short_hold_that_waits_for_a_slow_clock_is_granted_on_a_busy_partition() {
    let mut rig = running(3);
    let mut seats = Seats::of(&mut rig, &[0], "seat");
    let mut busy = Seats::of(&mut rig, &[0], "busy");
    seats.keys.truncate(1);
    busy.keys.truncate(1);
    lose(&mut rig, 2);
    set_ahead(&rig, 1, -300);
    std::thread::scope(|scope| {
        let holder = scope.spawn(|| seats.insist(&["SET", SEAT, "ada", "PX", "100"]));
        while !holder.is_finished() {
            busy.call(&["GET", SEAT]);
        }
    });
}

#[test]
fn a_job_queue_goes_on_by_the_right_time_while_a_wall_clock_is_in_doubt() {
    let mut rig = running(3);
    lose(&mut rig, 2);
    for error_seconds in [ERROR_SECONDS, -ERROR_SECONDS] {
        set_clock(&rig, 1, error_seconds);
        let is_refused = |node| rig.ask(node, &["TIME"]).is_some_and(|it| is_error(&it));
        eventually("TIME is refused", || (0..2).all(is_refused).then_some(()));
        pass_a_job(&rig, &format!("jobs{error_seconds}"));
    }
}

#[test]
fn a_job_queue_goes_on_by_the_right_time_beside_a_frozen_clock_and_a_dead_node() {
    let mut rig = running(3);
    lose(&mut rig, 2);
    sleep(FORGETTING_TIME);
    rig.freeze(1).unwrap();
    sleep(Duration::from_secs(3));
    rig.thaw(1).unwrap();
    rig.set_clock_right(1).unwrap();
    rig.wait_until(|status| status.problems.iter().any(|it| it.contains("its own is behind")));
    pass_a_job(&rig, "jobs");
    assert_refused(&[rig.ask(0, &["TIME"]).unwrap()]);
}

/// Adds a job, delivers it, and claims it once it is idle.
fn pass_a_job(rig: &Rig, queue: &str) {
    let ask = |line: &str| {
        let line = line.replace("<queue>", queue);
        rig.ask_until_served(&Vec::from_iter(line.split(' ')))
    };
    ask("XGROUP CREATE <queue> workers 0 MKSTREAM");
    let (id, added) = timed(|| ask("XADD <queue> * seat 7"));
    let id = id.as_str().unwrap();
    let millis = id.split_once('-').unwrap().0.parse().unwrap();
    assert!(ends_of(added, 0).contains(&millis), "{id}");
    let has_job = |line: &str| show(&ask(line)).contains(id);
    assert!(has_job("XREADGROUP GROUP workers ada STREAMS <queue> >"));
    assert!(has_job("XPENDING <queue> workers - + 1"));
    assert!(!has_job(&format!("XAUTOCLAIM <queue> workers bob {WITHIN_THE_ERROR_MS} 0")));
    eventually("it is idle", || has_job("XAUTOCLAIM <queue> workers bob 50 0").then_some(()));
}
