//! Five copies and preferred racks, through an operator's commands.

use std::collections::BTreeSet;
use std::time::Duration;

use braidstream_config::ByteSize;
use braidstream_rig::{Setup, assert_refused, assert_says, attempt_in, until};
use braidstream_runtime::admin::ClusterStatus;

use crate::site::Site;

fn founded_with_five(nodes: u32) -> Site {
    Site { rig: Setup::nodes(nodes).edit(|config| config.copies = 5).start() }
}

fn all_have(status: &ClusterStatus, copies: usize) -> bool {
    let held: u32 = status.nodes.iter().map(|node| node.actives + node.replicas).sum();
    held as usize == copies * status.partitions
        && status.map.partitions().all(|(_, it)| it.assignment.holders().len() == copies)
}

fn await_actives_on(site: &mut Site, nodes: [u32; 2]) {
    site.rig.wait_until(|status| {
        BTreeSet::from_iter(status.map.partitions().map(|(_, it)| it.active()))
            == nodes.map(Some).into()
    });
}

#[test]
fn init_says_what_the_cluster_will_survive() {
    let init = |flags| attempt_in(tempfile::tempdir().unwrap().path(), &format!("init {flags}"));
    let said = init("--hosts a,b,c").unwrap();
    assert_says(&said, "3 copies of each partition: survives the loss of any one node\n");
    let said = init("--hosts a,b,c,d,e --racks x,x,y,y,z --copies 5").unwrap();
    assert_says(&said, "survives the loss of any 2 nodes at once, or of any one rack");
    assert_refused(init("--hosts a,b,c,d --copies 5"), "only 4 founders");
    assert_refused(init("--hosts a,b,c,d --copies 4"), "3 or 5 copies");
}

#[test]
fn a_cluster_that_grows_to_five_copies_outlasts_two_deaths_and_shrinks_again() {
    let mut site = Site::running(6, 0);
    assert_says(&site.run(0, "rebalance --copies 5"), "now 5 copies");
    let status = site.rig.wait_until(|it| it.healthy && all_have(it, 5));
    assert_says(&site.run(0, "status"), "survives the loss of any 2 nodes");

    // Both are voters.
    let leader = status.raft_leader.unwrap();
    let dead = [leader, (leader + 1) % 5];
    dead.into_iter().for_each(|node| site.kill(node).unwrap());
    site.rig.wait_until(|it| it.without_active == 0 && !dead.iter().any(|&id| it.map.is_alive(id)));
    site.rig.ask_until_served(&["SET", "late", "yes"]);
    assert_says(&site.run(5, "status"), "the loss of one node can stop writes");

    site.rig.start_all();
    site.run(0, "rebalance --copies 3");
    site.rig.wait_until(|it| it.is_settled() && all_have(it, 3));
    site.assert_seats_are_held(0);
    site.rig.verify();
}

#[test]
fn four_copies_recover_from_a_power_loss_by_command_and_their_backup_restores() {
    let (mut site, target) = (founded_with_five(5), founded_with_five(5));
    site.take_seats();
    site.power_off_all().unwrap();
    site.start_each(0..4);
    (0..4).for_each(|node| site.rig.wait_for_log(node, "waits to hear from the Raft voters [4]"));
    site.assert_stay_out(0..4);
    let said = site.run(0, "status");
    let command = said.split("run `braidstream ").nth(1).unwrap().split('`').next().unwrap();
    site.run_line(&format!("{command} --accept-data-loss --yes"));
    site.await_seats(0);

    let place = site.rig.path("backup");
    site.run(0, &format!("backup --to {}", place.display()));
    target.run(0, &format!("restore --from {}", place.display()));
    target.assert_seats_are_held(0);
    target.rig.verify();
}

#[test]
fn two_survivors_of_five_take_over_and_grow_back_to_five_copies() {
    let mut site = founded_with_five(5);
    site.take_seats();
    site.rig.verify();
    (0..3).for_each(|node| site.kill(node).unwrap());
    site.recover_survivors(3..5);
    site.await_members(2);
    site.await_seats(3);
    site.grow::<3>(3, "");
    site.rig.wait_until(|it| it.is_settled() && all_have(it, 5));
    site.assert_seats_are_held(3);
}

#[test]
fn partitions_that_lose_three_copies_of_five_can_be_forced() {
    let mut site = founded_with_five(7);
    site.take_seats();
    site.rig.verify();
    // A failover between two of the deaths can leave no write in doubt.
    (4..7).for_each(|node| site.rig.cluster.pause(node).unwrap());
    (4..7).for_each(|node| site.kill(node).unwrap());
    site.rig.wait_until(|it| it.raft_leader.is_some() && !(4..7).any(|id| it.map.is_alive(id)));
    assert_refused(site.rig.attempt("force-election"), "acknowledged writes may be lost");
    site.insist(0, "force-election --accept-data-loss");
    site.await_seats(0);
    assert!(all_have(&site.rig.start_all(), 5));
    site.rig.verify();
}

#[test]
fn actives_follow_the_preferred_racks_through_a_failover_and_a_return() {
    let mut site = Site::in_racks("abcabc");
    assert_refused(site.rig.attempt("rebalance --prefer-racks a,x"), "no node is in rack \"x\"");
    site.run(0, "rebalance --prefer-racks a,c");
    assert_says(&site.run(0, "status"), "actives prefer rack a, then c");
    await_actives_on(&mut site, [0, 3]);
    let slots = site.rig.wire(0).call("cluster slots");
    for address in (0..6).map(|node| site.rig.cluster.client_address(node)) {
        assert!(slots.contains(&address.replace(':', " ")), "a client would forget {address}");
    }
    [0, 3].into_iter().for_each(|node| site.kill(node).unwrap());
    await_actives_on(&mut site, [2, 5]);
    site.rig.start_all();
    await_actives_on(&mut site, [0, 3]);

    assert_says(&site.run(0, "rebalance --prefer-racks="), "actives prefer no rack");
    let status = site.settle();
    assert!(status.preferred_racks.is_empty() && status.nodes.iter().all(|it| it.actives >= 5));
    site.assert_seats_are_held(0);
}

#[test]
fn actives_follow_a_new_preference_while_a_lost_racks_rebuild_waits_for_room() {
    let mut site = Site::in_racks("abcabc");
    site.run(0, "rebalance --prefer-racks a,b");
    let poster = "x".repeat(20_000);
    for key in (0..400).map(|it| format!("poster:{it}")) {
        until("it is set", || site.call(0, &["SET", &key, &poster]).as_str() == Some("OK"));
    }
    site.kill_all().unwrap();
    for id in site.ids() {
        site.edit_config(id, |config| {
            config.data_limit = Some(ByteSize::mib(6));
            config.rebuild_delay = Duration::from_secs(3);
        })
        .unwrap();
    }
    site.start_all().unwrap();
    site.settle();
    [0, 3].into_iter().for_each(|node| site.kill(node).unwrap());
    site.rig.wait_until(|it| !it.lacking_room.is_empty() && it.moves.running == 0);

    assert_says(&site.run(1, "rebalance --prefer-racks c,b"), "actives prefer rack c, then b");
    await_actives_on(&mut site, [2, 5]);
    assert!(site.admin().status().unwrap().moves.remaining() > 0);
}
