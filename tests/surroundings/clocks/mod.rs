//! Rules T1 to T3, as clients see them. The test's own clocks are the truth.

mod doubt;
mod freezes;
mod leaps;
mod links;
mod mending;
mod ntp;
mod restarts;
mod sale;
mod seats;
mod slews;
mod stale_reads;
mod steps;

use std::ops::RangeInclusive;
use std::time::{Duration, SystemTime};

use braidstream_chaos::lab::Knob;
use braidstream_chaos::lab::network::{Plane, Trouble};
use braidstream_rig::{PATIENCE, Rig, eventually};
use braidstream_seats::resp::OwnedReply;

const TOLERANCE_MS: i64 = 100;
const TEN_MINUTES: i64 = 600;

fn unix_millis() -> i64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as i64
}

/// A call's result, and when it may have taken effect, in Unix milliseconds.
fn timed<T>(call: impl FnOnce() -> T) -> (T, RangeInclusive<i64>) {
    let (before, result) = (unix_millis(), call());
    (result, before..=unix_millis())
}

fn set_clock(rig: &Rig, node: u32, seconds: i64) {
    rig.turn(node, Knob::ClockSeconds, seconds).unwrap();
}

/// By how many milliseconds, at least, a reply to `TIME` is off the true time plus an offset.
fn time_error(offset_seconds: i64, call: impl FnOnce() -> Option<OwnedReply>) -> Option<i64> {
    let (reply, asked) = timed(call);
    error_of(&reply?, offset_seconds, &asked)
}

fn error_of(reply: &OwnedReply, offset_seconds: i64, asked: &RangeInclusive<i64>) -> Option<i64> {
    let part = |at: usize| reply.as_array()?[at].as_str()?.parse::<i64>().ok();
    let time = (part(0)? - offset_seconds) * 1_000 + part(1)? / 1_000;
    Some(time - time.clamp(*asked.start(), *asked.end()))
}

/// Waits until every node tells the true time plus an offset, and the cluster is healthy.
#[track_caller]
fn wait_for_time(rig: &mut Rig, offset_seconds: i64) {
    for node in rig.cluster.ids() {
        eventually(&format!("node {node} tells the time"), || {
            rig.cluster.check_running().unwrap();
            time_error(offset_seconds, || rig.ask(node, &["TIME"]))
                .filter(|error| error.abs() <= TOLERANCE_MS)
        });
    }
    rig.wait_until(|status| status.healthy);
}

/// So that the node acts on its wrong clocks before a peer can tell it. The rig needs proxies.
fn delay_control(rig: &Rig, node: u32) {
    let delay = Trouble::Delay(Duration::from_millis(100));
    rig.network.trouble(delay, |path| path.to == node && path.plane == Plane::Control);
}

/// Cuts a node's power, and waits until the others serve its partitions.
fn lose(rig: &mut Rig, node: u32) {
    rig.cluster.power_off(node).unwrap();
    rig.wait_until(|status| !status.map.is_alive(node) && status.without_active == 0);
}

/// A clean stop, after which the machine forgets its steady clock.
pub fn shut_down(rig: &mut Rig, node: u32) {
    assert!(rig.cluster.stop(node, PATIENCE).unwrap().success());
    rig.cluster.power_off(node).unwrap();
}

/// Runs `work` while `nodes` answer nothing.
fn while_paused(rig: &mut Rig, nodes: &[u32], work: impl FnOnce(&mut Rig)) {
    nodes.iter().for_each(|&node| rig.cluster.pause(node).unwrap());
    work(rig);
    nodes.iter().for_each(|&node| rig.cluster.resume(node).unwrap());
}
