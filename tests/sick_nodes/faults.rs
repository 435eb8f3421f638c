//! What the cluster does about a lasting fault, and what it says.

use std::time::Duration;

use braidstream_chaos::lab::Sickness;
use braidstream_rig::{Setup, actives_on};
use braidstream_runtime::admin::{ClusterStatus, ConditionKind};

use crate::under_load::{finish, start_with_load};

/// The victim is the Raft leader, which has to judge itself and then step down.
fn is_named_and_relieved(sickness: Sickness, cause: &str) {
    let (mut rig, load) = start_with_load(Setup::nodes(3));
    let victim = rig.wait_until(|status| status.raft_leader.is_some()).raft_leader.unwrap();
    rig.sicken(victim, sickness).unwrap();
    rig.wait_until(|status| {
        (actives_on(status, victim), status.without_active) == (0, 0)
            && status.raft_leader.is_some_and(|leader| leader != victim)
            && status.node(victim).unwrap().slow.is_some_and(|it| it.cause.name() == cause)
    });

    let text = rig.run("status");
    assert!(text.starts_with("NOT HEALTHY") && text.contains(&format!(", slow {cause}")), "{text}");
    assert_eq!(text.matches("is slow").count(), 1, "{text}");
    assert!(text.contains(&format!("node {victim} is slow: its {cause}")), "{text}");
    let json: serde_json::Value = serde_json::from_str(&rig.run("status --json")).unwrap();
    assert_eq!(json["nodes"][victim as usize]["slow"]["cause"], cause);
    let ready = rig.http_get(victim, "/ready");
    assert!(ready.contains(" 503 ") && ready.contains(&format!("is slow: its {cause}")), "{ready}");
    let metric = format!("braidstream_slow{{node=\"{victim}\",cause=\"{cause}\"}} 1");
    assert!(rig.http_get(victim, "/metrics").contains(&metric));
    finish(rig, load);
}

#[test]
fn a_node_whose_syncs_hang_gives_up_its_actives_until_it_recovers() {
    is_named_and_relieved(Sickness::HungSyncs, "disk");
}

#[test]
#[should_panic(expected = "known bug:")]
fn a_node_whose_syncs_hang_follows_the_map_past_another_nodes_start() {
    let mut rig = Setup::nodes(5).partitions(4).shim().start();
    let status = rig.wait_until(|it| it.map.cluster_version() >= 3 && it.raft_leader.is_some());
    let leader = status.raft_leader.unwrap();
    let (sick, restarted) = ((leader + 1) % 5, (leader + 2) % 5);
    rig.sicken(sick, Sickness::HungSyncs).unwrap();
    let incarnation = |status: &ClusterStatus| status.map.member(restarted).unwrap().incarnation;
    let before = incarnation(&rig.status());
    rig.cluster.kill(restarted).unwrap();
    rig.cluster.start(restarted).unwrap();
    let version = rig.wait_until(|it| incarnation(it) > before).map.version();
    let follows = (0..30).any(|_| {
        std::thread::sleep(Duration::from_millis(100));
        rig.node_status(sick).map_version >= version
    });
    assert!(follows, "known bug: it takes no map until its disk has noted the registration");
}

#[test]
fn a_node_with_a_slow_disk_gives_up_its_actives_until_it_recovers() {
    is_named_and_relieved(Sickness::ThrottledDisk { kib_per_second: 8 }, "disk");
}

#[test]
fn a_node_whose_packets_are_late_gives_up_its_actives_until_it_recovers() {
    is_named_and_relieved(Sickness::LatePackets, "network");
}

#[test]
fn a_node_that_hardly_runs_gives_up_its_actives_until_it_recovers() {
    is_named_and_relieved(Sickness::Stutter, "process");
}

#[test]
fn a_disk_that_is_slow_on_all_nodes_is_reported_and_moves_nothing() {
    let (mut rig, load) = start_with_load(Setup::nodes(3));
    let epochs = |status: ClusterStatus| {
        Vec::from_iter(status.map.partitions().map(|(_, partition)| partition.assignment.epoch))
    };
    let before = epochs(rig.status());
    for node in 0..3 {
        rig.sicken(node, Sickness::ThrottledDisk { kib_per_second: 8 }).unwrap();
    }
    rig.wait_until(|status| {
        let overloaded = status.conditions.iter().filter(|it| it.kind == ConditionKind::Overloaded);
        !status.healthy && overloaded.count() == 3
    });
    std::thread::sleep(Duration::from_secs(3));
    assert!(rig.http_get(0, "/ready").contains("ready, but the node is overloaded: its disk"));
    assert_eq!(epochs(rig.status()), before);
    finish(rig, load);
}

#[test]
fn a_node_that_keeps_dying_while_it_loads_has_its_copies_rebuilt() {
    let setup = Setup::nodes(4).edit(|config| config.rebuild_delay = Duration::from_secs(5));
    let (mut rig, load) = start_with_load(setup);
    let incarnation = |status: &ClusterStatus| status.map.member(3).unwrap().incarnation;
    let first = incarnation(&rig.status());
    rig.sicken(3, Sickness::CrashLoop).unwrap();
    // Incarnations show that it did keep registering.
    rig.wait_until(|status| !status.map.uses(3) && incarnation(status) > first + 3);
    finish(rig, load);
}
