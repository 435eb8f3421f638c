//! A partition gets through one more fault while a copy declines its snapshot for want of room.

use std::time::{Duration, Instant};

use braidstream_bench::client::hash_tags;
use braidstream_chaos::lab::Sickness;
use braidstream_rig::Rig;
use braidstream_runtime::admin::{ClusterStatus, NodeState};

use crate::limits::{Size, TIMEOUT, leave_without_limit, limited, set_limits};
use crate::writer::{Request, Writer};

const LIMIT: u64 = Size::SHORT.limit;
const AWAY: u32 = 4;
/// They meet only on `AWAY`, which has room for one of them.
const LARGE: [u16; 2] = [12, 29];

struct Outgrown {
    rig: Rig,
    /// It has no copy of the declined partition, so no fault strikes it.
    bystander: u32,
}

fn key(partition: u16, number: u64) -> String {
    format!("{{{}}}{number}", hash_tags(64)[usize::from(partition)])
}

fn declined(status: &ClusterStatus) -> Option<u16> {
    let is_excluded = |&it: &u16| status.map.assignment(it).unwrap().excluded[..] == [AWAY];
    let says_so = status.problems.concat().contains("no room to catch up 1 copies");
    let excluded = Vec::from_iter(LARGE.into_iter().filter(is_excluded));
    (says_so && excluded.len() == 1).then(|| excluded[0])
}

impl Outgrown {
    /// Also returns the partition that is declined.
    fn start() -> (Self, u16) {
        let mut rig = limited(5, 64, LIMIT).shim().start();
        leave_without_limit(&mut rig, AWAY);
        let cluster = &mut rig.cluster;
        let (mut writer, value) = (Writer::new(cluster.client_address(0)), "v".repeat(160_000));
        for partition in LARGE {
            for number in 0..LIMIT * 80 / 100 / 160_000 {
                assert_eq!(writer.send(&[Request::set(&key(partition, number), &value)]), 0);
            }
        }
        // A node that is taken for slow would be the further fault.
        cluster.wait_until(TIMEOUT, |it| it.nodes.iter().all(|it| it.slow.is_none())).unwrap();
        cluster.start(AWAY).unwrap();
        let status = cluster.wait_until(TIMEOUT, |it| declined(it).is_some()).unwrap();
        let partition = declined(&status).unwrap();
        let assignment = status.map.assignment(partition).unwrap();
        let bystander = (0..5).find(|&it| !assignment.is_held_by(it)).unwrap();
        (Self { rig, bystander }, partition)
    }

    fn active_and_replica(&mut self, partition: u16) -> [u32; 2] {
        let status = self.rig.wait_until(|it| it.without_active == 0);
        let entry = status.map.partition(partition).unwrap();
        let active = entry.active().unwrap();
        let mut copies = entry.assignment.copies.iter().copied();
        [active, copies.find(|it| ![active, AWAY].contains(it)).unwrap()]
    }

    /// Returns once a write that takes no memory has committed.
    fn write(&self, partition: u16) {
        let key = key(partition, 0);
        let mut writer = Writer::new(self.rig.address(self.bystander));
        assert_eq!(writer.send(&[Request::new(&key, &["EXPIRE", &key, "9999"])]), 0);
    }
}

#[test]
fn writes_go_on_when_the_disk_of_another_copy_hangs() {
    for victim in 0..2 {
        let (mut outgrown, partition) = Outgrown::start();
        let victim = outgrown.active_and_replica(partition)[victim];
        outgrown.rig.sicken(victim, Sickness::HungSyncs).unwrap();
        outgrown.write(partition);
        outgrown.rig.repair().unwrap();
    }
}

#[test]
fn a_stall_of_another_copy_that_passes_does_not_fill_the_node() {
    let (mut outgrown, partition) = Outgrown::start();
    let [_, replica] = outgrown.active_and_replica(partition);
    outgrown.rig.sicken(replica, Sickness::Stutter).unwrap();
    let is_slow = |it: &ClusterStatus| it.map.slowness(replica).is_some();
    outgrown.rig.wait_until(is_slow);
    outgrown.rig.repair().unwrap();
    outgrown.rig.wait_until(|it| !is_slow(it));
    outgrown.write(partition);
    let status = outgrown.rig.status();
    let percent = status.node(AWAY).unwrap().usage.data_bytes * 100 / LIMIT;
    assert!(percent < 100, "the node holds {percent}% of its limit");
}

/// See journal/bugs/new-passing-stall-fills-node.md.
#[test]
#[should_panic(expected = "known bug:")]
fn a_pause_of_another_copy_that_passes_does_not_fill_the_node() {
    let (mut outgrown, partition) = Outgrown::start();
    let [_, replica] = outgrown.active_and_replica(partition);
    outgrown.rig.cluster.pause(replica).unwrap();
    std::thread::sleep(Duration::from_secs(2));
    outgrown.rig.cluster.resume(replica).unwrap();
    outgrown.write(partition);
    let is_over = |it: &ClusterStatus| it.node(AWAY).unwrap().usage.data_bytes > LIMIT;
    let filled = outgrown.rig.cluster.wait_until(Duration::from_secs(20), is_over);
    assert!(filled.is_err(), "known bug: the node has passed its limit");
}

#[test]
fn the_active_fails_over_after_a_power_loss() {
    let (mut outgrown, partition) = Outgrown::start();
    let cluster = &mut outgrown.rig.cluster;
    cluster.power_off_all().unwrap();
    cluster.start(AWAY).unwrap();
    cluster.start_all().unwrap();
    cluster
        .wait_until(TIMEOUT, |it| {
            it.nodes.iter().filter(|it| it.state == NodeState::Up).count() == 5
        })
        .unwrap();
    // A copy that counts must be proven first, as after any restart.
    let is_ready = |status: &ClusterStatus| {
        let assignment = status.map.assignment(partition).unwrap();
        let is_proven =
            |id| status.node(id).is_some_and(|it| it.state == NodeState::Up && it.unproven == 0);
        let is_ready = |&id: &u32| is_proven(id) && assignment.counts(id);
        let may_stay_behind = |&id: &u32| id == AWAY && !assignment.counts(id);
        assignment.copies.iter().all(|id| is_ready(id) || may_stay_behind(id))
    };
    outgrown.write(partition);
    outgrown.rig.wait_until(is_ready);
    let [active, _] = outgrown.active_and_replica(partition);
    outgrown.rig.cluster.kill(active).unwrap();
    outgrown.write(partition);
}

#[test]
fn another_copy_stops_cleanly_without_waiting_out_its_limit() {
    let (mut outgrown, partition) = Outgrown::start();
    let [_, replica] = outgrown.active_and_replica(partition);
    let began = Instant::now();
    assert!(outgrown.rig.cluster.stop(replica, TIMEOUT).unwrap().success());
    assert!(began.elapsed() < Duration::from_secs(10), "it took {:?}", began.elapsed());
    outgrown.write(partition);
}

#[test]
fn a_rebalance_onto_a_new_node_makes_room_for_a_declined_copy() {
    let (mut outgrown, _) = Outgrown::start();
    // `status` asks the node, but the leader plans, and hears later. The map shows that it has
    // heard: a node that declines a copy is on record with its capacity and without a limit.
    outgrown.rig.wait_until(|it| {
        it.map.capacity(AWAY).is_some_and(|it| it.bytes <= LIMIT && it.limit.is_none())
            && LARGE.iter().all(|&id| it.map.size(id) > LIMIT * 70 / 100)
    });
    let id = outgrown.rig.add_node().unwrap();
    let cluster = &mut outgrown.rig.cluster;
    cluster.edit_config(id, |it| set_limits(it, 32 * LIMIT)).unwrap();
    cluster.start(id).unwrap();
    // The second would even out the counts by any copy, if it did not know their sizes.
    for line in [format!("rebalance --add {}", cluster.client_address(id)), "rebalance".into()] {
        outgrown.rig.run(&line);
        let map = outgrown.rig.status().map;
        let has_left = |&it: &u16| !map.assignment(it).unwrap().is_held_by(AWAY);
        assert!(LARGE.iter().any(has_left), "both stay where only one fits");
    }
    outgrown.rig.settle();
}
