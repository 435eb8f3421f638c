//! An address changes only by a command: `move` for one node, and `recover --replace` for many.

use braidstream_config::Member;
use braidstream_rig::{PATIENCE, until};

use crate::copies::keep_addresses;
use crate::site::Site;

#[test]
fn a_node_keeps_its_address_until_it_is_moved_whether_it_is_paused_or_dead() {
    let mut live = Site::running(3, 0);
    let mut copy = live.copy();
    keep_addresses(&mut copy, &live, &[2]);
    let holder = |live: &Site| live.admin().status().unwrap().map.member(2).unwrap().clone();
    let before = holder(&live);

    live.pause(2).unwrap();
    until("node 2 is declared dead", || !holder(&live).state.is_alive());
    copy.start(2).unwrap();
    copy.assert_wait_for_a_command([2]);
    live.resume(2).unwrap();
    live.settle();
    assert_eq!((holder(&live).info, holder(&live).incarnation), (before.info, before.incarnation));

    live.kill(2).unwrap();
    copy.assert_wait_for_a_command([2]);
    let command = format!("move 2 --to {}", copy.client_address(2));
    let (status, page) = (copy.run(2, "status"), copy.rig.http_get(2, "/ready"));
    assert!(status.starts_with("NOT HEALTHY") && status.contains(&command), "{status}");
    assert!(page.contains(" 503 ") && page.contains(&command), "{page}");
    assert!(copy.rig.http_get(2, "/metrics").contains(r#"braidstream_misplaced{node="2"} 1"#));
    live.run(0, &command);
    assert_eq!(live.settle().address_of(2), Some(copy.client_address(2)));
    live.run(0, "verify");

    // Now the old address is the one that must wait, also after the others have restarted.
    live.kill_all().unwrap();
    live.start_each(0..2);
    live.settle();
    live.start(2).unwrap();
    live.assert_wait_for_a_command([2]);
}

#[test]
fn a_moved_voter_that_the_others_need_waits_for_the_operators_word() {
    let mut site = Site::running(2, 0);
    site.kill(1).unwrap();
    let moved = give_new_ports(&mut site, 1);
    site.start(1).unwrap();
    // The original could start again at any time.
    site.assert_wait_for_a_command([1]);
    assert_eq!(site.admin().status().unwrap().raft_leader, None);
    let line = format!("move 1 --to {} --node {}", moved.client, site.client_address(0));
    site.refuses(&line, "recover --replace");

    let plan = site.recover_whole(0..2);
    assert!(plan.contains("node 1 has moved") && !plan.contains("given up"), "{plan}");
    assert_eq!(site.settle().address_of(1), Some(moved.client.to_string()));
    site.run(0, "verify");
    let status = site.admin().status().unwrap();
    assert!(status.nodes.iter().all(|node| node.actives > 0));
}

/// Changes a founder's entry in every config, and returns it.
fn give_new_ports(site: &mut Site, founder: u32) -> Member {
    let mut moved = site.config(founder).me().clone();
    for address in [&mut moved.client, &mut moved.link, &mut moved.control] {
        address.port += 100;
    }
    for id in site.ids() {
        site.edit_config(id, |config| config.members[founder as usize] = moved.clone()).unwrap();
    }
    site.edit_config(founder, |config| config.listen = Default::default()).unwrap();
    moved
}

#[test]
fn the_founders_move_in_turn_while_the_later_nodes_keep_their_configs() {
    let mut site = Site::running(3, 2);
    for founder in 0..3 {
        site.stop(founder, PATIENCE).unwrap();
        let moved = give_new_ports(&mut site, founder);
        site.record_move(3, &moved);
        site.start(founder).unwrap();
        site.settle();
    }
    site.run(3, "status --wait-healthy 60");
    site.assert_seats_are_held(3);
}

#[test]
fn the_last_founder_moves_without_its_data_after_a_removed_ones_address_is_used_again() {
    let mut site = Site::running(2, 2);
    site.run(1, "rebalance --remove 0");
    site.kill(0).unwrap();
    let (id, gone) = (site.add_node().unwrap(), site.config(0).me().clone());
    drop(site.release(0));
    let heir = braidstream_config::Member { id, ..gone };
    site.edit_config(id, |it| (it.join, it.listen) = (Some(heir.clone()), <_>::default())).unwrap();
    site.start(id).unwrap();
    site.insist(1, &format!("rebalance --add {}", heir.client));
    site.run(1, "status --wait-healthy 60");

    site.wipe(1);
    let mut moved = site.config(1).me().clone();
    for address in [&mut moved.client, &mut moved.link, &mut moved.control] {
        address.port += 100;
    }
    site.record_move(2, &moved);
    let members = vec![moved, site.config(2).me().clone(), site.config(3).me().clone(), heir];
    site.edit_config(1, |it| (it.members, it.listen) = (members.clone(), <_>::default())).unwrap();
    site.start(1).unwrap();
    site.settle();
    site.assert_seats_are_held(1);
    site.run(1, "verify");
}

#[test]
fn a_stopped_cluster_restarts_on_all_new_addresses() {
    let mut old = Site::running(3, 3);
    old.kill_all().unwrap();
    let mut new = old.copy();
    new.start_all().unwrap();
    new.recover_whole(0..6);
    new.settle();
    new.assert_seats_are_held(5);
    new.run(0, "verify");

    // A folder from before the move is of the lineage that was replaced.
    new.kill(1).unwrap();
    new.take_data_from(&old, 1);
    new.start(1).unwrap();
    new.await_fencing([1]);
    assert!(new.run(0, "status").contains("node 1 is fenced"));
    new.wipe(1);
    new.start(1).unwrap();
    new.settle();
    new.run(0, "verify");
}

#[test]
fn a_new_node_runs_at_the_address_of_a_removed_founder() {
    let mut site = Site::running(4, 0);
    site.remove_while_dead(3);
    let added = site.start_new_node_in_place_of(3);
    site.insist(0, &format!("rebalance --add {}", site.client_address(added)));
    site.kill_all().unwrap();
    site.start_all().unwrap();
    site.settle();
    site.await_seats(added);
}

/// Stops `nodes`, and configures each at the addresses of the next.
fn trade_addresses(site: &mut Site, nodes: &[u32]) {
    nodes.iter().for_each(|&id| site.kill(id).unwrap());
    let mut members = site.config(0).members.clone();
    for (&id, &next) in nodes.iter().zip(nodes.iter().cycle().skip(1)) {
        members[id as usize] = Member { id, ..site.config(next).me().clone() };
    }
    for id in site.ids() {
        let change = |config: &mut braidstream_config::Config| {
            (config.members, config.listen) = (members.clone(), Default::default());
        };
        site.edit_config(id, change).unwrap();
    }
}

#[test]
fn a_survivor_takes_over_at_the_address_of_a_lost_node() {
    let mut site = Site::running(3, 0);
    site.run(0, "verify");
    site.kill_all().unwrap();
    trade_addresses(&mut site, &[0, 2]);
    site.start(2).unwrap();
    site.recover_survivors([2]);
    site.await_members(1);
    site.await_seats(2);
}

#[test]
fn a_cluster_whose_nodes_have_all_traded_addresses_starts_on_the_operators_word() {
    let mut site = Site::running(3, 0);
    site.kill_all().unwrap();
    trade_addresses(&mut site, &[0, 1, 2]);
    site.start_all().unwrap();
    site.assert_wait_for_a_command(0..3);
    site.recover_whole(0..3);
    site.settle();
    site.await_seats(0);
}

#[test]
fn two_nodes_of_five_trade_addresses_while_the_others_serve() {
    let mut site = Site::running(5, 0);
    trade_addresses(&mut site, &[3, 4]);
    site.start_all().unwrap();
    site.assert_wait_for_a_command(3..5);
    // No two members may share an address, so one goes by way of a free one.
    site.run(0, &format!("move 4 --to 127.0.0.1:{}", site.base_port() + 100));
    (3..5).for_each(|id| site.record_move(0, site.config(id).me()));
    let status = site.settle();
    assert!((3..5).all(|id| status.address_of(id) == Some(site.client_address(id))));
    site.await_seats(3);
}

#[test]
fn two_nodes_of_a_stopped_cluster_of_five_trade_addresses() {
    let mut site = Site::running(5, 0);
    // Without a reboot, the other three would soon elect a leader, and `recover` would be refused.
    site.power_off_all().unwrap();
    trade_addresses(&mut site, &[3, 4]);
    site.start_all().unwrap();
    site.recover_whole(0..5);
    let status = site.settle();
    assert!((3..5).all(|id| status.address_of(id) == Some(site.client_address(id))));
    site.await_seats(3);
}

#[test]
fn a_cluster_with_no_founder_left_moves() {
    let mut old = Site::running(3, 3);
    old.run(3, "rebalance --remove 0,1,2");
    old.run(3, "verify");
    old.kill_all().unwrap();
    let mut new = old.copy();
    (0..3).for_each(|id| drop(new.release(id)));
    new.start_each(3..6);
    new.recover_whole(3..6);
    new.settle();
    new.assert_seats_are_held(3);

    // Its config names no node that runs, so the others must find it.
    new.wipe(4);
    new.start(4).unwrap();
    new.settle();
    new.run(3, "verify");
}
