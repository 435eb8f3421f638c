//! `status` offers `vouch` only for folders that may be intact, and only if that gives a leader.

use braidstream_rig::{assert_says, until};

use crate::restarts::{put_back, put_back_copies, sell_and_restore, vouch_as_advised};
use crate::site::Site;

/// Starts `nodes`, and returns what `status` says once they know all that they can.
fn status_after_start(site: &mut Site, nodes: [u32; 2]) -> String {
    nodes.iter().for_each(|&node| site.rig.clear_log(node));
    site.start_each(nodes);
    for node in nodes {
        site.rig.wait_for_log(node, "loaded");
    }
    site.assert_stay_out(nodes);
    site.run(nodes[0], "status")
}

#[test]
fn no_vouch_is_advised_for_a_folder_that_is_known_to_be_old() {
    for restore in [put_back, put_back_copies] {
        let mut site = Site::running(3, 0);
        sell_and_restore(&mut site, 1..2, restore);
        let said = status_after_start(&mut site, [1, 2]);
        assert!(!said.contains("braidstream vouch"), "{said}");
        assert_says(&said, "any acknowledged write that only they have is lost");
    }
}

#[test]
fn the_advice_to_vouch_leaves_out_an_empty_folder() {
    let mut site = Site::running(5, 0);
    (0..5).for_each(|node| site.pause(node).unwrap());
    site.kill_all().unwrap();
    site.wipe(1);
    site.start_each(1..5);
    until("the empty node has met the others", || site.status_of(1).lineage.is_some());
    vouch_as_advised(&mut site, &[2, 3, 4]);
    until("they have a leader", || site.status_of(2).raft_leader.is_some());
}

#[test]
fn two_intact_voters_of_four_are_enough_beside_one_with_old_copies() {
    let mut site = Site::running(4, 0);
    sell_and_restore(&mut site, 1..2, put_back_copies);
    site.start_each(1..4);
    vouch_as_advised(&mut site, &[2, 3]);
    until("they have a leader", || site.status_of(2).raft_leader.is_some());
}

#[test]
fn no_vouch_is_advised_beside_a_node_that_has_lost_its_vote() {
    let mut site = Site::running(3, 0);
    site.kill(0).unwrap();
    until("it has lost its vote", || (1..3).all(|it| site.status_of(it).raft_voters == [1, 2]));
    site.kill_all().unwrap();
    let said = status_after_start(&mut site, [0, 1]);
    assert!(!said.contains("braidstream vouch"), "{said}");
    assert_says(&said, "Starting node 2 ends that");
}
