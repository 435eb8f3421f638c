//! Nodes stand still with all their clocks, as frozen virtual machines do.

use std::thread::sleep;
use std::time::Duration;

use braidstream_chaos::lab::network::Trouble;
use braidstream_rig::{PATIENCE, Rig, eventually};
use braidstream_seats::resp::{Connection, OwnedReply, Value, write};

use super::mending::assert_mends;
use super::sale::{FIVE_MINUTES, Order, Sale, Terms};
use super::seats::{SEAT, Seats, assert_left, ends_of, is_error};
use super::{
    TOLERANCE_MS, delay_control, error_of, lose, timed, unix_millis, wait_for_time, while_paused,
};

use crate::support::{running, small, start_and_wait};

/// Too short for a failover.
const SHORT_FREEZE: Duration = Duration::from_millis(300);
/// Enough for a node to evaluate what it was sent.
const A_MOMENT: Duration = Duration::from_millis(50);

/// Each node wakes to requests that were sent just before, and that it dates by its stopped clock.
fn freeze(rig: &mut Rig, sale: &Sale, nodes: &[u32], time: Duration, terms: Terms) {
    let mut orders = Vec::from_iter(nodes.iter().map(|&node| Order::new(rig, node)));
    nodes.iter().for_each(|&node| rig.freeze(node).unwrap());
    sleep(time);
    orders.iter_mut().for_each(|order| sale.place(order, terms));
    nodes.iter().for_each(|&node| rig.thaw(node).unwrap());
    orders.into_iter().for_each(|order| sale.collect(order));
}

fn freeze_a_minority(mut rig: Rig, nodes: &[u32], time: Duration, life_ms: i64) {
    let sale = Sale::open(&rig);
    sale.sell(FIVE_MINUTES);
    freeze(&mut rig, &sale, nodes, time, Terms::Relative(life_ms));
    sleep(Duration::from_millis(life_ms as u64));
    sale.check();
    rig.repair().unwrap();
    wait_for_time(&mut rig, 0);
    sale.close_in_service();
}

/// It stays the active of the partitions that it shares with the dead node.
#[test]
fn a_node_that_was_frozen_while_another_is_down_grants_no_expired_hold() {
    let mut rig = small(5).shim_and_proxies().open();
    let map = start_and_wait(&mut rig).map;
    let partition = map.partition(0).unwrap();
    let active = partition.active().unwrap();
    lose(&mut rig, *partition.assignment.copies.iter().find(|&&it| it != active).unwrap());
    delay_control(&rig, active);
    freeze_a_minority(rig, &[active], Duration::from_secs(6), 3_000);
}

#[test]
fn a_freeze_too_short_for_a_failover_cuts_no_hold_short() {
    freeze_a_minority(running(3), &[1], SHORT_FREEZE, 1_000);
}

#[test]
fn four_of_ten_nodes_that_freeze_together_cut_no_hold_short() {
    freeze_a_minority(running(10), &[0, 1, 2, 3], SHORT_FREEZE, 1_000);
}

/// Sends holds to the first of the `frozen` nodes just before `thaw`. Each must be whole or absent,
/// even if it was not acknowledged: a buyer who is told `AMBIGUOUS` may find it to be theirs.
fn hold_across_a_thaw(mut rig: Rig, frozen: &[u32], thaw: impl Fn(&mut Rig)) -> Vec<OwnedReply> {
    // A busy machine may take the freeze for a failure. The node then redirects all that waits.
    eventually("the node is the active of a seat after its thaw", || {
        let replies = try_holding_across_a_thaw(&mut rig, frozen, &thaw);
        let is_moved = |it: &_| matches!(it, OwnedReply::Error(text) if text.starts_with(b"MOVED"));
        if !replies.iter().all(is_moved) {
            return Some(replies);
        }
        rig.repair().unwrap();
        wait_for_time(&mut rig, 0);
        start_and_wait(&mut rig);
        None
    })
}

fn try_holding_across_a_thaw(
    rig: &mut Rig,
    frozen: &[u32],
    thaw: impl Fn(&mut Rig),
) -> Vec<OwnedReply> {
    const LIFE_MS: i64 = 60_000;
    let keys = Vec::from_iter((0..100).map(|seat| format!("seat{seat}")));
    let mut pipeline = Vec::new();
    for key in &keys {
        write::request(&mut pipeline, &["SET", key, "ada", "PX", &LIFE_MS.to_string()]);
    }
    let address = rig.address(frozen[0]);
    let mut connection = Connection::connect(address, PATIENCE).unwrap();
    connection.call(&["PING"]).unwrap();

    frozen.iter().for_each(|&node| rig.freeze(node).unwrap());
    sleep(SHORT_FREEZE);
    let sent_at = unix_millis();
    connection.send_raw(&pipeline).unwrap();
    thaw(rig);
    let replies: Vec<_> = keys.iter().map(|_| connection.receive().unwrap()).collect();

    for (key, reply) in keys.iter().zip(&replies) {
        let ends_at = rig.ask_until_served(&["PEXPIRETIME", key]).as_integer().unwrap();
        let is_absent = ends_at == -2 && reply.as_str() != Some("OK");
        assert!(is_absent || ends_at >= sent_at + LIFE_MS - TOLERANCE_MS, "{key} is short");
    }
    replies
}

#[test]
fn the_holds_that_a_node_wakes_to_are_whole_and_not_ambiguous() {
    let replies = hold_across_a_thaw(running(3), &[1], |rig| rig.thaw(1).unwrap());
    let is_ambiguous =
        |it: &&_| matches!(it, Value::Error::<Vec<u8>>(text) if text.starts_with(b"AMBIGUOUS"));
    assert_eq!(replies.iter().filter(is_ambiguous).count(), 0);
}

/// Its successor commits whatever it has logged, and a buyer who asks again finds that to be theirs.
#[test]
fn a_frozen_node_that_dies_before_it_hears_the_time_leaves_no_short_hold() {
    const LIFE_MS: i64 = 60_000;
    let mut rig = small(3).shim_and_proxies().open();
    start_and_wait(&mut rig);
    let mut seats = Seats::of(&mut rig, &[0], "seat");
    rig.freeze(0).unwrap();
    sleep(SHORT_FREEZE);
    rig.network.trouble(Trouble::Cut, |path| path.to == 0);
    let sent_at = unix_millis();
    seats.send(&["SET", SEAT, "ada", "NX", "PX", &LIFE_MS.to_string()]);
    rig.thaw(0).unwrap();
    sleep(3 * A_MOMENT);
    rig.cluster.kill(0).unwrap();
    rig.network.heal();

    for key in &seats.keys {
        rig.ask_until_served(&["SET", key, "ada", "NX", "PX", &LIFE_MS.to_string()]);
    }
    let ends = ends_of(sent_at..=unix_millis(), LIFE_MS);
    assert_eq!(seats.assert_whole_or_absent(&rig, ends), seats.keys.len());
}

#[test]
fn a_node_that_wakes_to_reads_knows_how_much_time_has_passed() {
    let mut rig = running(3);
    // A busy machine may take the freeze for a failure, and then nothing is answered.
    eventually("a node answers after its thaw", || {
        start_and_wait(&mut rig);
        let [mut long, mut brief] = ["long", "brief"].map(|row| Seats::of(&mut rig, &[1], row));
        let (ends, brief_ends) = (long.hold(60_000), brief.hold(200));
        rig.freeze(1).unwrap();
        sleep(SHORT_FREEZE + A_MOMENT);
        let sent_at = unix_millis();
        assert!(sent_at > *brief_ends.end());
        long.send(&["PTTL", SEAT]);
        brief.send(&["EXISTS", SEAT]);
        // Its peers' answers would otherwise race the reads.
        while_paused(&mut rig, &[0, 2], |rig| {
            rig.thaw(1).unwrap();
            sleep(A_MOMENT);
        });
        let (left, found) = (long.receive(), brief.receive());
        assert_left(&left, sent_at..=unix_millis(), &ends);
        assert!(found.iter().all(|it| it.as_integer() != Some(1)), "an overdue hold is there");
        rig.set_clock_right(1).unwrap();
        (!left.iter().chain(&found).any(is_error)).then_some(())
    });
}

#[test]
fn a_node_that_wakes_to_a_request_for_the_time_does_not_tell_its_own() {
    let mut rig = running(3);
    let key = Seats::of(&mut rig, &[1], "seat").keys.remove(0);
    let mut connection = Connection::connect(rig.address(1), PATIENCE).unwrap();
    eventually("a node tells the time after its thaw", || {
        start_and_wait(&mut rig);
        for queued in [&["MULTI"][..], &["TIME"], &["GET", &key]] {
            connection.call(queued).unwrap();
        }
        rig.freeze(1).unwrap();
        sleep(SHORT_FREEZE);
        let ((in_transaction, alone), asked) = timed(|| {
            connection.send_raw(b"EXEC\r\nTIME\r\n").unwrap();
            rig.thaw(1).unwrap();
            (connection.receive().unwrap(), connection.receive().unwrap())
        });
        rig.set_clock_right(1).unwrap();
        for reply in [in_transaction.as_array()?.first()?, &alone] {
            let error = error_of(reply, 0, &asked)?;
            assert!(error.abs() <= TOLERANCE_MS, "TIME is off by {error} ms");
        }
        Some(())
    });
}

/// Its answer of 0 would promise that the hold lasts that long already.
#[test]
fn a_frozen_node_does_not_take_a_hold_for_longer_than_it_is() {
    const LIFE_MS: i64 = 60_000;
    let mut rig = running(3);
    let mut connection = Connection::connect(rig.address(1), PATIENCE).unwrap();
    let mut is_held = |key: &String| {
        connection.call(&["SET", key, "ada", "PX", &LIFE_MS.to_string()]).unwrap().as_str()
            == Some("OK")
    };
    let key = (0..100).map(|seat| format!("seat{seat}")).find(&mut is_held).unwrap();

    rig.freeze(1).unwrap();
    sleep(SHORT_FREEZE);
    let (sent_at, life_ms) = (unix_millis(), LIFE_MS - TOLERANCE_MS);
    connection.send(&["PEXPIRE", &key, &life_ms.to_string(), "GT"]).unwrap();
    rig.thaw(1).unwrap();
    let is_answered = connection.receive().unwrap().as_integer().is_some();
    let ends_at = rig.ask_until_served(&["PEXPIRETIME", &key]).as_integer().unwrap();
    assert!(!is_answered || ends_at >= sent_at + life_ms - TOLERANCE_MS);
}

/// To every clock this looks like a process that stalled after it had started the holds.
#[test]
fn a_leap_that_makes_up_for_a_freeze_cuts_no_hold_short() {
    hold_across_a_thaw(running(3), &[1], |rig| {
        while_paused(rig, &[0, 2], |rig| {
            rig.thaw(1).unwrap();
            sleep(A_MOMENT);
            rig.leap(1, SHORT_FREEZE + A_MOMENT).unwrap();
            sleep(A_MOMENT);
        });
    });
}

#[test]
fn four_nodes_of_nine_that_were_frozen_together_confirm_no_hold_of_each_others() {
    const FROZEN: [u32; 4] = [1, 2, 3, 4];
    hold_across_a_thaw(running(9), &FROZEN, |rig| {
        while_paused(rig, &[0, 5, 6, 7, 8], |rig| {
            FROZEN.iter().rev().for_each(|&node| rig.thaw(node).unwrap());
            sleep(A_MOMENT);
        });
    });
}

#[test]
fn five_nodes_of_eleven_that_were_frozen_together_sell_nothing_by_themselves() {
    let mut rig = running(11);
    let mut seats = Seats::of(&mut rig, &[0, 1], "seat");
    // By now all have heard each other many times, which must count for nothing after the thaw.
    sleep(Duration::from_secs(1));
    (0..5).for_each(|node| rig.freeze(node).unwrap());
    while_paused(&mut rig, &Vec::from_iter(5..11), |rig| {
        seats.send(&["SET", SEAT, "bob", "NX"]);
        (0..5).for_each(|node| rig.thaw(node).unwrap());
        let replies = seats.receive();
        assert!(replies.iter().all(is_error), "the others may have sold these: {replies:?}");
    });
}

/// Together they have most of the copies of some partitions.
#[test]
fn two_nodes_of_five_that_were_frozen_together_cut_no_hold_short() {
    freeze_a_minority(running(5), &[1, 2], Duration::from_secs(2), 3_000);
}

#[test]
fn after_two_nodes_of_three_were_frozen_the_third_goes_on_and_the_time_is_mended() {
    let (mut rig, time) = (running(3), Duration::from_secs(4));
    let sale = Sale::open(&rig);
    sale.sell(FIVE_MINUTES);
    freeze(&mut rig, &sale, &[1, 2], time, Terms::Relative(3_000));
    sleep(Duration::from_secs(1));
    rig.cluster.check_running().unwrap();
    assert_mends(rig, sale, time);
}
