//! Rule N3: recoveries, copies and fences.

use std::sync::atomic::Ordering::Relaxed;
use std::thread::sleep;

use braidstream_cluster::LineageId;
use braidstream_replication::NodeId;

use super::cluster::{A_WHILE, Cluster, eventually};
use crate::types::ERA;
use crate::{
    Intent, RecoveryError, RequestError, Service, Standing, plan_recovery, prepare_recovery,
};

fn replacing<const N: usize>(lineages: [LineageId; N]) -> Intent {
    Intent::Replace(lineages.into())
}

fn await_fence(cluster: &Cluster, ids: &[NodeId], fencer: LineageId) {
    let is_fenced = |&id| matches!(cluster.control(id).standing(), Standing::Fenced { by: Some(by), .. } if by.id == fencer);
    eventually("they are fenced", || ids.iter().all(is_fenced).then_some(()));
    assert!(ids.iter().all(|&id| *cluster.control(id).service().borrow() == Service::Suspended));
}

/// Nodes 3 and 4 are cut off from the majority.
fn split() -> (Cluster, LineageId) {
    let cluster = Cluster::running(5);
    cluster.settle();
    cluster.cut(&[0, 1, 2], &[3, 4]);
    let old = cluster.lineage(3).id;
    (cluster, old)
}

/// Three stopped nodes, and running copies of them at the addresses of nodes 3 to 5.
fn copied() -> (Cluster, LineageId) {
    let mut cluster = Cluster::new(3, 3);
    cluster.start_all(0..3);
    cluster.settle();
    let original = cluster.lineage(0).id;
    cluster.kill_at_once(&[0, 1, 2]);
    for id in 0..3 {
        cluster.impersonate(id, id + 3);
        cluster.copy_folder(id, id + 3);
        cluster.start(id + 3);
    }
    (cluster, original)
}

#[test]
fn the_old_side_is_fenced_for_good_even_if_only_one_of_its_nodes_meets_a_survivor() {
    let (mut cluster, old) = split();
    let incarnation = cluster.registered(3);
    let new = cluster.recover(&replacing([old]), &[3, 4]);
    assert_eq!(cluster.incarnation_seen(4, 3), incarnation);
    cluster.kill_at_once(&[1, 2]);
    cluster.heal();
    cluster.cut(&[1, 2], &[3, 4]);
    await_fence(&cluster, &[0], new);
    cluster.commit_something(3);

    cluster.kill_all();
    (0..3).for_each(|id| cluster.start(id));
    await_fence(&cluster, &[0, 1, 2], new);
}

/// With that term, it could win an election in the old group, and Raft would then take the old log
/// for the newer one.
#[test]
fn a_node_that_missed_the_recovery_never_learns_its_term() {
    let mut cluster = Cluster::running(3);
    let (lost, old) = (cluster.leader(), cluster.lineage(0).id);
    let [survivor, late] = cluster.all_but(&[lost])[..] else { unreachable!() };
    cluster.cut(&[survivor], &[lost, late]);
    let new = cluster.recover(&replacing([old]), &[survivor]);
    cluster.kill(survivor);
    cluster.heal();
    cluster.cut(&[survivor], &[lost]);
    cluster.start(survivor);
    assert!(cluster.on(late, async |it| it.node().admission.dial(survivor).await).is_err());

    await_fence(&cluster, &[lost, late], new);
    let term = |id| cluster.control(id).node().store.state().vote.leader_id.term;
    assert!(term(survivor) > ERA && term(late) < ERA && term(lost) < ERA);
    assert!(!cluster.map(survivor).is_bootstrapped(), "it serves by the old lineage's map");
}

#[test]
fn the_old_site_of_a_whole_move_is_fenced_although_it_knows_no_new_address() {
    let (mut cluster, old) = copied();
    let new = cluster.recover(&replacing([old]), &[3, 4, 5]);
    (0..3).for_each(|id| cluster.start(id));
    await_fence(&cluster, &[0, 1, 2], new);
}

#[test]
fn a_copy_waits_for_its_command_and_then_runs_beside_the_original() {
    let (mut cluster, original) = copied();
    cluster.await_reason(3, "recover --copy");
    sleep(A_WHILE);
    assert!(!(3..6).any(|id| cluster.is_leading(id)));
    cluster.start_all(0..3);
    cluster.recover(&Intent::Copy, &[3, 4]);
    assert_eq!(cluster.map(3).member(2).unwrap().info.client_address, "");
    sleep(A_WHILE);
    cluster.await_service(&[0, 1, 2], original);
}

#[test]
fn a_copys_folders_do_not_serve_at_the_originals_addresses() {
    let (mut cluster, _) = copied();
    cluster.recover(&Intent::Copy, &[3, 4, 5]);
    cluster.kill_all();
    for id in 0..3 {
        cluster.copy_folder(id + 3, id);
        cluster.start(id);
        cluster.await_reason(id, "is recorded at");
    }
    sleep(A_WHILE);
    assert!(!(0..3).any(|id| cluster.is_leading(id)));
}

#[test]
fn two_recoveries_of_one_lineage_fence_each_other_until_a_third_names_both() {
    let (cluster, old) = split();
    cluster.cut(&[0, 1], &[2]);
    let east = cluster.recover(&replacing([old]), &[0, 1]);
    let west = cluster.recover(&replacing([old]), &[3, 4]);
    cluster.heal();
    await_fence(&cluster, &[0, 1], west);
    await_fence(&cluster, &[3, 4], east);

    let refusal = |intent, ids| plan_recovery(&intent, &cluster.remains(ids)).unwrap_err();
    let unnamed = RecoveryError::FencerNotNamed { node: 3, lineage: east };
    assert_eq!(refusal(replacing([west]), &[3, 4]), unnamed);
    assert!(matches!(
        refusal(replacing([east, west]), &[0, 3]),
        RecoveryError::OtherLineage { .. }
    ));
    let last = cluster.recover(&replacing([east, west]), &[3, 4]);
    sleep(A_WHILE);
    cluster.await_service(&[3, 4], last);
}

#[test]
fn a_recovery_that_stops_before_it_begins_fences_nobody_and_can_be_repeated() {
    let (mut cluster, old) = split();
    let abandoned = cluster.prepare(&replacing([old]), &[3, 4], 1);
    cluster.kill(3);
    cluster.heal();
    cluster.start(3);
    cluster.await_reason(3, "has not finished");
    sleep(A_WHILE);
    cluster.await_service(&[0, 1, 2, 4], old);

    cluster.kill_at_once(&[0, 1, 2]);
    let unnamed = RecoveryError::PreparedNotNamed { node: 3, lineage: abandoned };
    assert_eq!(plan_recovery(&replacing([old]), &cluster.remains(&[3])), Err(unnamed));
    cluster.recover(&replacing([old]), &[3, 4]);
    assert_eq!(cluster.lineage(4).replaces, [old, abandoned].into());
    assert_eq!(cluster.begin(3, abandoned), Err(RequestError::PlanChanged));
}

#[test]
fn a_recovery_that_has_begun_on_one_survivor_finishes_by_itself() {
    let (mut cluster, old) = split();
    let new = cluster.prepare(&replacing([old]), &[3, 4], 2);
    cluster.kill(4);
    cluster.begin(3, new).unwrap();
    cluster.start(4);
    cluster.await_service(&[3, 4], new);
}

#[test]
fn a_survivor_accepts_only_one_of_two_recoveries_that_were_planned_at_once() {
    let (cluster, old) = split();
    let plan = |id| prepare_recovery(&replacing([old]), &cluster.remains(&[3]), LineageId(id));
    let outcomes = [1, 2].map(|id| plan(id).unwrap().1.remove(0)).map(|preparation| {
        // The admin port carries it as JSON.
        let preparation = serde_json::from_value(serde_json::json!(preparation)).unwrap();
        cluster.on(3, async |it| it.prepare_recovery(preparation).await)
    });
    assert_eq!(outcomes, [Ok(()), Err(RequestError::PlanChanged)]);
}

#[test]
fn two_overlapping_copies_are_sorted_out_without_naming_the_original() {
    let (cluster, original) = copied();
    let first = cluster.prepare(&Intent::Copy, &[3, 4], 2);
    let of_one_alone = plan_recovery(&Intent::Copy, &cluster.remains(&[3]));
    assert_eq!(of_one_alone, Err(RecoveryError::PreparedWithOthers(0)));
    cluster.prepare(&Intent::Copy, &[3, 4], 1);
    cluster.begin(4, first).unwrap();
    cluster.recover(&replacing([first]), &[3, 4]);
    assert!(!cluster.lineage(3).replaces.contains(&original));
}

#[test]
fn a_recovery_is_refused_beside_a_leader_for_an_unnamed_lineage_and_for_a_copy_in_place() {
    let (cluster, old) = split();
    let led = eventually("node 0 has a leader", || {
        Some(cluster.on(0, async |it| it.remains())).filter(|it| it.has_leader)
    });
    assert_eq!(plan_recovery(&replacing([old]), &[led]), Err(RecoveryError::HasLeader(0)));
    let refusal = |intent| plan_recovery(&intent, &cluster.remains(&[3, 4])).unwrap_err();
    let unnamed = RecoveryError::LineageNotNamed { node: 3, lineage: old };
    assert_eq!(refusal(replacing([LineageId(1)])), unnamed);
    assert!(matches!(refusal(Intent::Copy), RecoveryError::AtRecordedAddress { node: 3, .. }));
}

#[test]
fn a_sole_survivor_needs_the_operator_after_each_restart() {
    let (mut cluster, old) = split();
    let first = cluster.recover(&replacing([old]), &[4]);
    cluster.kill_all();
    cluster.start(4);
    cluster.await_reason(4, &format!("recover --replace {first}"));
    sleep(A_WHILE);
    assert!(!cluster.is_leading(4));
    cluster.recover(&replacing([first]), &[4]);
    assert_eq!(cluster.lineage(4).replaces, [old, first].into());
}

#[test]
fn a_disk_that_was_blank_before_a_recovery_takes_no_vote_from_the_survivors() {
    let mut cluster = Cluster::new(3, 0);
    // Each start raises the numbers of the runs.
    for _ in 0..3 {
        cluster.start_all(0..3);
        cluster.await_voters(&[0, 1, 2]);
        cluster.settle();
        cluster.kill_at_once(&[0, 1, 2]);
    }
    cluster.wipe(1);
    (0..2).for_each(|id| cluster.start(id));
    let runs = cluster.control(1).node().runs.clone();
    eventually("the blank node has heard of the runs", || runs.known().get(0));
    cluster.on(1, async |_| runs.sync(0).await).unwrap();
    let blank_disk = std::fs::read(cluster.log_file(1)).unwrap();
    cluster.recover(&replacing([cluster.lineage(0).id]), &[0, 1]);

    cluster.kill(1);
    cluster.wipe(1);
    cluster.write_log(1, &blank_disk);
    cluster.start(1);
    let was_outbid = || cluster.control(0).node().process.was_outbid.load(Relaxed);
    eventually("it registers or outbids", || {
        (was_outbid() || cluster.map(1).is_bootstrapped()).then_some(())
    });
    assert!(!was_outbid(), "it brings the runs of the old lineage");
}
