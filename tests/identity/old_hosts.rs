//! Rule N3: the hosts that a cluster has left start again, from their old data.

use braidstream_rig::until;

use crate::site::Site;

/// Stops a cluster, and recovers copies of its folders at other addresses.
fn move_whole(old: &mut Site) -> Site {
    old.kill_all().unwrap();
    let mut new = old.copy();
    new.start_all().unwrap();
    new.recover_whole(0..3);
    new.sell(0, "sold");
    new.assert_seats_are_held(0);
    new
}

fn has_registered(site: &Site, node: u32) -> bool {
    site.status_of(node).incarnation != 0
}

#[test]
fn sealed_hosts_serve_nothing_even_where_no_new_node_reaches_them() {
    let mut old = Site::running(3, 0);
    let seal = |lineage: &str, nodes| format!("seal {lineage} --nodes {}", old.addresses(nodes));
    old.refuses(&seal("0000000000000000", 0..3), "is not of lineage");
    old.refuses(&seal(&old.lineage_of(0), 0..2), "name node 2 too");
    old.assert_seats_are_held(0);
    old.run_line(&seal(&old.lineage_of(0), 0..3));

    move_whole(&mut old).kill_all().unwrap();
    old.start_all().unwrap();
    old.assert_stay_out(0..3);
    old.rig.wait_for_log(0, "is sealed for a move");

    // The operator gives the move up.
    old.recover_whole(0..3);
    old.await_seats(0);
}

#[test]
fn sealed_hosts_learn_of_their_successor_and_then_refuse_to_replace_it_unnamed() {
    let mut old = Site::running(3, 0);
    old.run_line(&format!("seal {} --nodes {}", old.lineage_of(0), old.addresses(0..3)));
    let new = move_whole(&mut old);
    old.start_all().unwrap();
    for id in 0..3 {
        old.rig.wait_for_log(id, "has replaced its own");
    }
    old.refuses(&format!("{} --yes", old.replace_line(0..3)), "which may be serving");
    new.assert_is_sold(0, "sold");
}

/// To the old hosts this is just a restart of the whole cluster: journal/old-machines.md.
#[test]
#[should_panic(expected = "known limit:")]
fn hosts_that_were_never_sealed_serve_nothing_where_no_new_node_reaches_them() {
    let mut old = Site::running(3, 0);
    move_whole(&mut old).kill_all().unwrap();
    old.start_all().unwrap();
    until("it serves or is fenced", || old.is_fenced(0) || has_registered(&old, 0));
    assert!(old.is_fenced(0), "known limit: old hosts that nobody has told serve their old data");
}

/// Moves the first `count` of three nodes in turn. Returns the cluster, and its snapshots from
/// before. Both are stopped.
fn move_in_turn(count: u32) -> (Site, Site) {
    let mut live = Site::running(3, 0);
    // A test recovers from one snapshot alone, so each must have every seat.
    live.rig.verify();
    live.kill_all().unwrap();
    let mut old = live.copy();
    live.start_all().unwrap();
    live.settle();
    // The two trade addresses, so the snapshots end up at those that they record.
    for id in 0..count {
        let (from, to) = (live.config(id).clone(), old.config(id).clone());
        live.kill(id).unwrap();
        live.record_move((id + 1) % 3, to.me());
        for (site, place) in [(&mut live, to), (&mut old, from)] {
            for node in 0..3 {
                site.edit_config(node, |it| it.members[id as usize] = place.me().clone()).unwrap();
            }
            site.edit_config(id, |it| it.listen = place.listen).unwrap();
        }
        live.start(id).unwrap();
        live.settle();
    }
    live.sell(0, "sold");
    live.kill_all().unwrap();
    (live, old)
}

#[test]
fn snapshots_do_not_serve_at_the_addresses_that_their_nodes_left_one_by_one() {
    let (mut live, mut old) = move_in_turn(3);
    // The snapshots have a head start, so their Raft terms and map are no older than the real ones.
    old.start_all().unwrap();
    old.settle();
    // One real node is enough, though it has no leader.
    live.start(0).unwrap();
    until("the old nodes stop", || (0..3).all(|id| !old.is_running(id)));
    live.start_each(1..3);
    live.settle();
    live.assert_is_sold(0, "sold");
}

#[test]
fn a_member_whose_old_disk_has_served_with_snapshots_is_fenced() {
    let (mut live, mut old) = move_in_turn(2);
    live.take_data_from(&old, 2);
    live.start(2).unwrap();
    old.start_each(0..2);
    until("they serve", || has_registered(&live, 2) && (0..2).all(|id| has_registered(&old, id)));

    live.start_each(0..2);
    until("the old nodes stop", || (0..2).all(|id| !old.is_running(id)));
    live.rig.wait_for_log(2, "is fenced");
    live.kill(2).unwrap();
    live.start(2).unwrap();
    let line = format!("{} --yes --accept-data-loss", live.replace_line([2]));
    live.refuses(&line, "has served with old snapshots");
    live.wipe(2);
    live.start(2).unwrap();
    live.settle();
    live.assert_is_sold(0, "sold");
}

/// The real cluster, stopped, whose node 2 has meanwhile sold a seat with snapshots of the others.
/// The second site has those snapshots, and node 2's folder from before it joined them.
fn with_a_member_that_has_sold_with_snapshots() -> (Site, Site) {
    let (mut live, mut old) = move_in_turn(2);
    // Each of these raises the real cluster's term, so that its log is the later.
    for _ in 0..2 {
        live.start_all().unwrap();
        live.settle();
        live.kill_all().unwrap();
    }
    live.take_data_from(&old, 2);
    live.start(2).unwrap();
    old.start_each(0..2);
    until("they serve", || has_registered(&live, 2) && (0..2).all(|id| has_registered(&old, id)));
    old.sell(0, "apart");
    old.kill_all().unwrap();
    live.kill(2).unwrap();
    (live, old)
}

fn fences_node_2_at_its_start(live: &mut Site) -> bool {
    live.start_all().unwrap();
    until("it serves or is fenced", || live.status_of(2).fenced || has_registered(live, 2));
    live.status_of(2).fenced
}

#[test]
fn a_member_that_has_sold_with_snapshots_is_fenced_although_it_has_restarted_since() {
    let (mut live, _) = with_a_member_that_has_sold_with_snapshots();
    assert!(fences_node_2_at_its_start(&mut live), "it passes for a plain old disk");
    live.wipe(2);
    live.start(2).unwrap();
    live.settle();
    live.assert_is_sold(0, "sold");
}

#[test]
fn a_member_that_has_sold_with_snapshots_is_fenced_although_it_has_lost_its_raft_folder() {
    let (mut live, _) = with_a_member_that_has_sold_with_snapshots();
    std::fs::remove_dir_all(live.data_dir(2).join("raft")).unwrap();
    assert!(fences_node_2_at_its_start(&mut live), "its provenance was only in that folder");
}

#[test]
fn a_member_that_has_sold_with_snapshots_is_fenced_although_its_raft_file_has_gone_back() {
    let (mut live, old) = with_a_member_that_has_sold_with_snapshots();
    let raft_file = |site: &Site| site.data_dir(2).join("raft/log");
    std::fs::copy(raft_file(&old), raft_file(&live)).unwrap();
    // Its boot record would take the copy for a loss of what was synced.
    std::fs::remove_dir_all(live.folder().runtime_dir(2)).unwrap();
    assert!(fences_node_2_at_its_start(&mut live), "only the Raft file was asked");
}

#[test]
fn snapshots_that_the_cluster_holds_back_do_not_advise_replacing_it() {
    let (mut live, mut old) = move_in_turn(1);
    live.start_all().unwrap();
    live.settle();
    old.start(0).unwrap();
    old.assert_wait_for_a_command(0..1);
    live.assert_is_sold(0, "sold");
    let (_, status) = old.attempt(0, "status");
    assert!(status.contains("NOT HEALTHY"), "{status}");
    assert!(!status.contains("recover --replace"), "{status}");
}

#[test]
fn snapshots_replace_their_cluster_only_once_it_no_longer_reaches_them() {
    let (mut live, mut old) = move_in_turn(3);
    live.start_all().unwrap();
    live.settle();
    old.start_all().unwrap();
    let line = format!("{} --yes --accept-data-loss", old.replace_line(0..3));
    old.refuses(&line, "so it may be serving");
    let (_, status) = old.attempt(0, "status");
    assert!(status.contains("may be serving") && !status.contains("--replace"), "{status}");
    live.assert_is_sold(0, "sold");

    live.kill_all().unwrap();
    old.kill_all().unwrap();
    old.start(0).unwrap();
    old.recover_survivors([0]);
    old.await_seats(0);
}

/// To the snapshots it is a lost site: journal/old-machines.md.
#[test]
#[should_panic(expected = "known limit:")]
fn snapshots_that_were_recovered_out_of_reach_do_not_fence_their_cluster() {
    let (mut live, mut old) = move_in_turn(1);
    old.start(0).unwrap();
    old.recover_survivors([0]);
    live.start_all().unwrap();
    let has_stopped = |site: &mut Site| !site.is_running(0) || site.is_fenced(0);
    until("one side stops", || has_stopped(&mut old) || has_stopped(&mut live));
    assert!(!live.is_fenced(0), "known limit: the side without the last sales goes on");
}

#[test]
fn an_old_disk_does_not_replace_running_members_that_joined_after_it() {
    let mut live = Site::running(3, 0);
    live.kill_all().unwrap();
    let old = live.copy();
    live.start_all().unwrap();
    live.settle();
    let [joined] = live.grow(0, "");
    (0..3).for_each(|id| live.kill(id).unwrap());
    live.take_data_from(&old, 0);
    live.start(0).unwrap();
    let address = live.client_address(joined);
    until("it has heard of that member", || live.attempt(0, "status").1.contains(&address));
    let line = format!("{} --yes --accept-data-loss", live.replace_line([0]));
    live.refuses(&line, &format!("finds running at {address}"));
}

#[test]
fn a_drill_starts_the_copy_of_a_node_that_has_since_been_removed() {
    let mut live = Site::running(4, 0);
    live.kill_all().unwrap();
    let mut drill = live.copy();
    live.start_all().unwrap();
    live.settle();
    live.insist(0, "rebalance --remove 3");
    until("the removed node exits", || !live.is_running(3));
    drill.start_all().unwrap();
    drill.assert_wait_for_a_command(0..4);
    drill.recover_copy(0..4);
    drill.await_seats(3);
}
