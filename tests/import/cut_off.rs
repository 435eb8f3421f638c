//! Commands beside a node that has lost its peers, and still answers the operator.

use braidstream_chaos::lab::network::{Path, Plane, Trouble};
use braidstream_rig::{Rig, assert_says};
use braidstream_runtime::admin::ClusterStatus;

use crate::target::{key_count, prepared, run_import};
use crate::valkey::Valkey;

fn behind_proxies() -> Rig {
    prepared(3, |lab| lab.network.interpose(&mut lab.cluster).unwrap())
}

/// Returns once the others have taken its actives.
fn cut_off(rig: &mut Rig, node: u32, is_cut: impl Fn(&Path) -> bool) -> ClusterStatus {
    rig.network.trouble(Trouble::Severed, |path| path.touches(node) && is_cut(path));
    let has_lost_all = |status: &ClusterStatus| {
        status.map.partitions().all(|(_, it)| it.active().is_some_and(|id| id != node))
            && status.node(node).is_some_and(|it| it.outnumbered)
    };
    rig.wait_until(has_lost_all)
}

fn import_beside(node: u32, is_cut: impl Fn(&Path) -> bool) {
    let (mut valkey, mut rig) = (Valkey::single(&[]), behind_proxies());
    (0..100).for_each(|seat| drop(valkey.say(&format!("SET seat{seat} ada"))));
    cut_off(&mut rig, node, is_cut);
    // By then it refuses to tell the time or to list the slots.
    std::thread::sleep(std::time::Duration::from_millis(1500));
    assert_says(&run_import(&rig, &valkey.flags()).unwrap(), "imported 100 keys");
    assert_says(&run_import(&rig, &valkey.flags()).unwrap_err(), "already holds 100 keys");
}

#[test]
#[ignore = "needs valkey-server"]
fn an_import_from_valkey_goes_on_beside_a_first_node_that_is_cut_off() {
    import_beside(0, |_| true);
}

#[test]
#[ignore = "needs valkey-server"]
fn an_import_from_valkey_goes_on_beside_a_first_node_that_has_no_links() {
    import_beside(0, |path| path.plane == Plane::Link);
}

#[test]
#[ignore = "needs valkey-server"]
fn an_import_from_valkey_goes_on_beside_a_last_node_that_has_no_links() {
    import_beside(2, |path| path.plane == Plane::Link);
}

/// The Raft leader, which keeps its old map when it is cut off.
fn cut_off_the_leader(rig: &mut Rig) -> u32 {
    let status = rig.wait_until(ClusterStatus::is_settled);
    let leader = status.raft_leader.unwrap();
    cut_off(rig, leader, |_| true);
    leader
}

#[test]
fn a_node_with_an_old_map_adds_nothing_to_the_count_of_keys() {
    let mut rig = behind_proxies();
    (0..100).for_each(|seat| drop(rig.prepare(&format!("SET seat{seat} ada"))));
    cut_off_the_leader(&mut rig);
    assert_eq!(key_count(&rig), 100);
}

#[test]
fn a_node_with_an_old_map_adds_nothing_to_the_partitions_out_of_step() {
    let mut rig = behind_proxies();
    let leader = cut_off_the_leader(&mut rig);
    let others_report_all = |status: &ClusterStatus| {
        let others = status.nodes.iter().filter(|it| it.id != leader);
        let current = others.filter(|it| it.map_version == status.map_version);
        current.map(|it| it.not_in_step).sum::<u32>() == 16
    };
    let status = rig.wait_until(others_report_all);
    assert_says(&status.problems.join("; "), "16 partitions have a copy that is not in step");
}
