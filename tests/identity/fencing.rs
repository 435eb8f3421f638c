//! A lineage that was replaced is fenced. Two that replaced the same one are both fenced.

use std::ops::Range;
use std::time::Duration;

use braidstream_config::Route;
use braidstream_rig::{PATIENCE, until};
use braidstream_runtime::admin::ClusterStatus;
use braidstream_seats::resp::{Connection, OwnedReply};

use crate::operator::Nodes;
use crate::site::Site;

/// Each seat is on all its copies, so that none may be lost.
fn verified(founders: u32) -> Site {
    let site = Site::running(founders, 0);
    site.run(0, "verify");
    site
}

/// Stops all the nodes, and recovers `side` by itself. Returns its new lineage.
fn recover_alone(site: &mut Site, side: Range<u32>) -> String {
    site.kill_all().unwrap();
    site.start_each(side.clone());
    site.recover_survivors(side.clone());
    site.await_members(side.len());
    site.lineage_of(side.start)
}

/// The way out of a conflict: `side` goes on in place of both lineages.
fn choose(site: &Site, side: impl Nodes, lineages: [String; 2]) {
    let plan =
        site.accept_loss(&site.recover_line(&format!("--replace {}", lineages.join(",")), side));
    assert!(plan.contains("has acknowledged is lost"), "{plan}");
}

/// Replaces `survivors` with three new nodes.
fn replace(site: &mut Site, survivors: Range<u32>) {
    let ids = Vec::from_iter(survivors.clone().map(|id| id.to_string())).join(",");
    site.grow::<3>(survivors.start, &format!("--remove {ids}"));
    survivors.for_each(|node| until("it exits", || !site.is_running(node)));
    site.take_exits().unwrap();
}

#[test]
fn a_fenced_node_says_so_everywhere_and_its_data_can_be_read_in_a_copy() {
    let mut site = verified(3);
    site.kill(2).unwrap();
    site.wait_until(PATIENCE, |it| it.without_active == 0 && !it.map.is_alive(2)).unwrap();
    site.sell(0, "lost");
    let successor = recover_alone(&mut site, 2..3);
    site.start_each(0..2);
    site.await_fencing(0..2);
    let (status, page) = (site.run(0, "status"), site.rig.http_get(0, "/ready"));
    assert!(status.contains("node 0 is fenced") && status.contains(&successor), "{status}");
    assert!(status.starts_with("NOT HEALTHY: 0 of 3 nodes up"), "{status}");
    assert!(page.contains(" 503 ") && page.contains("is fenced"), "{page}");
    assert!(site.rig.http_get(0, "/metrics").contains(r#"braidstream_fenced{node="0"} 1"#));
    let json: serde_json::Value = serde_json::from_str(&site.run(2, "status --json")).unwrap();
    assert_eq!(json["lineage"]["id"], successor);
    assert_eq!(json["lineage"]["replaces"][0], site.lineage_of(0));

    (0..2).for_each(|node| site.kill(node).unwrap());
    let mut copy = site.copy();
    copy.start_each(0..2);
    copy.recover_partial_copy(0..2);
    copy.await_members(2);
    copy.assert_is_sold(0, "lost");
    site.await_seats(2);
}

#[test]
fn a_node_that_is_fenced_while_it_serves_drops_its_subscribers_and_its_slots() {
    let mut site = verified(3);
    let [mut subscriber, mut client] = [(); 2].map(|()| site.rig.wire(0));
    assert_eq!(subscriber.call("SUBSCRIBE news"), "subscribe news 1");
    assert_eq!(client.call("READONLY STALE"), "OK");
    (0..2).for_each(|node| site.pause(node).unwrap());
    site.recover_survivors([2]);
    (0..2).for_each(|node| site.resume(node).unwrap());
    site.await_fencing(0..2);
    assert_eq!(subscriber.0.receive().unwrap_err().kind(), std::io::ErrorKind::UnexpectedEof);
    assert!(site.run(0, "status").starts_with("NOT HEALTHY: 0 of 3 nodes up"));
    assert_eq!(site.rig.node_status(0).actives, 0);
    for request in ["GET seat0", "CLUSTER SLOTS", "SUBSCRIBE news"] {
        let reply = client.call(request);
        assert!(reply.starts_with('-') && !reply.starts_with("-MOVED"), "{request}: {reply}");
    }
}

#[test]
fn two_sides_that_gave_each_other_up_are_both_fenced_until_the_operator_chooses() {
    let mut site = Site::in_racks("eeww");
    site.run(0, "verify");
    let lineages = [0..2, 2..4].map(|side| recover_alone(&mut site, side));
    site.sell(2, "sold");
    site.start_each(0..2);
    site.await_fencing(0..4);

    let only_its_own = site.recover_line(&format!("--replace {} --yes", lineages[1]), 2..4);
    site.refuses(&only_its_own, &lineages[0]);
    choose(&site, 2..4, lineages);
    site.await_members(2);
    site.await_seats(2);
    site.assert_is_sold(2, "sold");
    site.await_fencing(0..2);
}

#[test]
fn a_side_that_was_recovered_twice_does_not_outrank_the_other() {
    let mut site = verified(4);
    let first = recover_alone(&mut site, 2..4);
    recover_alone(&mut site, 0..1);
    site.kill(0).unwrap();
    site.start(0).unwrap();
    site.recover_whole([0]);
    site.start_each(2..4);
    site.await_fencing([0, 2, 3]);
    choose(&site, 2..4, [first, site.lineage_of(0)]);
    site.await_members(2);
    site.await_seats(2);
}

#[test]
fn an_abandoned_recovery_that_was_named_does_not_stop_its_successor() {
    let mut site = verified(3);
    let (original, abandoned) = (site.lineage_of(0), recover_alone(&mut site, 2..3));
    site.pause(2).unwrap();
    (0..2).for_each(|node| site.power_off(node).unwrap());
    site.start_each(0..2);
    let intent = format!("--replace {original},{abandoned} --yes --accept-data-loss");
    site.run_line(&site.recover_line(&intent, 0..2));
    site.resume(2).unwrap();
    site.await_fencing([2]);
    site.await_members(2);
    site.await_seats(0);
}

/// Each write is sent as the two sides meet, to survivors that have all moved.
#[test]
fn no_write_is_lost_that_the_survivors_take_just_as_they_meet_the_old_site() {
    let mut old = verified(3);
    (0..3).for_each(|node| old.pause(node).unwrap());
    let mut new = old.copy();
    new.start_all().unwrap();
    new.recover_whole(0..3);
    let active = new.settle().map.partition(0).unwrap().active().unwrap();
    let mut client = Connection::connect(new.client_address(active), PATIENCE).unwrap();
    (0..3).for_each(|node| old.resume(node).unwrap());
    let mut sold = 0;
    until("the old site is fenced", || {
        sold += 1;
        // The empty key is in partition 0.
        assert_eq!(client.call(&["INCR", ""]).unwrap(), OwnedReply::Integer(sold));
        (0..3).all(|node| old.is_fenced(node))
    });
    old.await_fencing(0..3);
    new.await_members(3);
    assert_eq!(new.call(0, &["INCR", ""]), OwnedReply::Integer(sold + 1));
}

#[test]
fn given_up_nodes_are_fenced_although_the_survivors_have_all_been_replaced() {
    let mut site = verified(3);
    (0..2).for_each(|node| site.kill(node).unwrap());
    site.recover_survivors([2]);
    site.grow::<3>(2, "--remove 2");
    drop(site.release(2));
    site.start_each(0..2);
    site.await_fencing(0..2);
    site.await_members(3);
    site.await_seats(3);
}

#[test]
fn given_up_nodes_are_fenced_although_a_survivor_has_returned_to_them_blank() {
    let mut site = verified(5);
    (0..4).for_each(|node| site.kill(node).unwrap());
    site.recover_survivors([4]);
    replace(&mut site, 4..5);
    (5..8).for_each(|node| site.pause(node).unwrap());
    site.wipe(4);
    site.start_each(0..5);
    site.run(0, "status --wait-healthy 60");
    (5..8).for_each(|node| site.resume(node).unwrap());
    site.await_fencing(0..5);
    site.sell(5, "sold");
}

#[test]
fn added_nodes_that_call_a_survivor_are_fenced_and_can_be_brought_back() {
    let mut site = verified(3);
    site.kill_all().unwrap();
    for id in site.ids() {
        site.edit_config(id, |config| config.rebuild_delay = Duration::from_secs(3)).unwrap();
    }
    site.start_all().unwrap();
    site.settle();
    site.kill(0).unwrap();
    let is_lost = |it: &ClusterStatus| it.map.member(0).is_some_and(|it| !it.is_staying());
    site.wait_until(PATIENCE, is_lost).unwrap();
    replace(&mut site, 1..3);
    (1..3).for_each(|node| drop(site.release(node)));
    site.run(3, "status --wait-healthy 60");
    (3..6).for_each(|node| site.pause(node).unwrap());
    site.start(0).unwrap();
    site.recover_survivors([0]);
    (3..6).for_each(|node| site.kill(node).unwrap());
    site.start_each(3..6);
    site.await_fencing(3..6);
    site.await_seats(0);

    let intent = format!("--replace {},{}", site.lineage_of(3), site.lineage_of(0));
    drop(site.release(0));
    site.run_line(&format!("{} --yes --accept-data-loss", site.recover_line(&intent, 3..6)));
    site.wait_healthy(PATIENCE).unwrap();
    site.await_seats(3);
}

#[test]
fn the_nodes_that_two_sides_have_added_are_fenced_with_them() {
    let mut site = verified(4);
    let first = recover_alone(&mut site, 2..4);
    replace(&mut site, 2..4);
    let second = recover_alone(&mut site, 0..1);
    let added = site.grow::<2>(0, "");
    site.start_each(4..7);
    site.await_fencing([0, added[0], added[1], 4, 5, 6]);
    choose(&site, 4..7, [first, second]);
    site.await_seats(4);
}

#[test]
fn a_cluster_that_was_replaced_by_mistake_is_fenced_and_can_be_brought_back() {
    let mut site = verified(4);
    site.kill(3).unwrap();
    site.wait_until(PATIENCE, |it| it.without_active == 0 && !it.map.is_alive(3)).unwrap();
    site.sell(0, "sold");
    let mistake = recover_alone(&mut site, 3..4);
    site.start_each(0..3);
    site.await_fencing(0..3);
    let intent = format!("--replace {},{mistake} --yes --accept-data-loss", site.lineage_of(0));
    let line = site.recover_line(&intent, 0..3);
    site.refuses(&line, "leave out node 3");
    site.pause(3).unwrap();
    site.run_line(&line);
    site.resume(3).unwrap();
    site.await_fencing([3]);
    site.await_members(3);
    site.await_seats(0);
    site.assert_is_sold(0, "sold");
}

/// A removed node's key is refused, so it cannot fence the cluster.
#[test]
fn a_removed_node_that_was_recovered_is_fenced_by_the_cluster_that_removed_it() {
    let mut site = verified(4);
    site.remove_while_dead(3);
    recover_alone(&mut site, 3..4);
    site.start_each(0..3);
    site.await_fencing([3]);
    site.await_members(3);
    site.await_seats(0);
}

#[test]
fn a_removed_node_that_was_recovered_does_not_fence_the_node_that_took_its_place() {
    let mut site = verified(3);
    site.kill(0).unwrap();
    site.wait_until(PATIENCE, |it| it.raft_leader.is_some() && !it.map.is_alive(0)).unwrap();
    let [added] = site.grow(1, "--remove 0");
    site.run(1, "verify");
    recover_alone(&mut site, 0..1);
    // Node 0 has never heard of this one, which has nobody else to talk to.
    site.rig.clear_log(added);
    site.start(added).unwrap();
    site.rig.wait_for_log(added, "this node ");
    site.start_each(1..3);
    site.await_fencing([0]);
    site.await_seats(added);
}

#[test]
fn a_later_recovery_of_the_cluster_that_removed_a_node_does_not_spare_it() {
    let mut site = verified(4);
    site.remove_while_dead(1);
    recover_alone(&mut site, 3..4);
    recover_alone(&mut site, 1..2);
    site.pause(1).unwrap();
    site.start(3).unwrap();
    site.recover_whole([3]);
    site.resume(1).unwrap();
    site.await_fencing([1]);
    site.await_seats(3);
}

#[test]
fn a_second_side_is_not_recovered_while_the_first_answers() {
    let mut site = Site::in_racks("eeww");
    site.run(0, "verify");
    // The sides cannot reach each other, and the operator reaches both.
    for node in 0..4 {
        let nowhere = site.config(node).me().link.clone();
        let others = (0..4).filter(|other| other / 2 != node / 2);
        let routes = others.map(|node| Route { node, link: None, control: Some(nowhere.clone()) });
        let routes = Vec::from_iter(routes);
        site.edit_config(node, |config| config.routes = routes.clone()).unwrap();
    }
    recover_alone(&mut site, 0..2);
    site.start_each(2..4);
    let line = format!("{} --yes --accept-data-loss", site.replace_line(2..4));
    site.refuses(&line, "finds running");
}

#[test]
fn a_clone_with_its_originals_addresses_is_not_recovered() {
    let site = verified(2);
    let mut clone = site.copy();
    for node in 0..2 {
        clone
            .edit_config(node, |config| {
                config.listen.client = Some(config.client_listen());
                config.listen.link = Some(config.link_listen());
                config.listen.control = Some(config.control_listen());
            })
            .unwrap();
    }
    let line =
        format!("recover --replace {} --yes --nodes {}", site.lineage_of(0), clone.addresses(0..2));
    for node in 0..2 {
        clone.edit_config(node, |it| it.members = site.config(node).members.clone()).unwrap();
    }
    clone.start_each(0..2);
    clone.refuses(&line, "another process runs there");
}
