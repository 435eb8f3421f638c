//! A library's listing is complete, or fails. `braidstream flush` misses nothing.

use braidstream_config::Listings;
use braidstream_rig::{Rig, Setup, Wire, assert_refused, assert_says, until};

const KEYS: usize = 100;

fn library(rig: &Rig, node: u32) -> Wire {
    let mut client = rig.wire(node);
    assert_eq!(client.call("client setinfo lib-name redis-py"), "OK");
    client
}

/// Load alone would be a reason for a move.
fn filled(nodes: u32, listings: Listings) -> Rig {
    let rig = Setup::nodes(nodes).edit(|it| (it.listings, it.pin_actives) = (listings, true));
    let rig = rig.start();
    (0..KEYS).for_each(|n| drop(rig.prepare(&format!("SET hold:{n} ada"))));
    rig
}

fn count(rig: &Rig, nodes: &[u32]) -> Result<usize, String> {
    let replies = nodes.iter().map(|&node| library(rig, node).call("dbsize"));
    replies.map(|reply| reply.parse::<usize>().or(Err(reply))).sum()
}

#[test]
fn a_move_between_two_nodes_turns_fails_a_listing() {
    let rig = filled(3, Listings::Guarded);
    let counted = count(&rig, &[0, 1, 2]);
    // A node that the machine starves gives up its actives, even in a new cluster.
    let has_moved = rig.status().map.partitions().any(|(_, it)| it.assignment.epoch > 1);
    assert!(counted == Ok(KEYS) || (counted.is_err() && has_moved), "{counted:?}");
    rig.run("drain 2");
    // As the last turn of a listing that asked the others before the move, and on every new try.
    let mut client = library(&rig, 2);
    for command in ["dbsize", "keys *", "scan 0", "flushall", "dbsize"] {
        assert_says(&client.call(command), "could miss keys");
    }
}

#[test]
fn a_map_from_a_nodes_absence_lists_nothing_even_after_all_have_restarted() {
    let mut rig = filled(3, Listings::Guarded);
    rig.run("drain 2");
    rig.run("drain --undo 2");
    rig.cluster.kill_all().unwrap();
    rig.start_all();
    for node in [0, 1] {
        assert_says(&count(&rig, &[node]).unwrap_err(), "could miss keys");
    }
}

#[test]
fn a_cluster_of_one_node_lists_after_a_restart() {
    let mut rig = filled(1, Listings::Guarded);
    rig.cluster.kill_all().unwrap();
    rig.start_all();
    until("it counts", || count(&rig, &[0]) == Ok(KEYS));
}

#[test]
fn an_operator_can_accept_listings_after_a_move() {
    let rig = filled(3, Listings::Unguarded);
    rig.run("drain 2");
    until("it counts", || count(&rig, &[0, 1]) == Ok(KEYS));
}

#[test]
fn flush_needs_confirmation_and_misses_nothing_through_a_crash_and_a_move() {
    let mut rig = Setup::nodes(3).start();
    // Too many for one step.
    let script = "for i = 1, 500 do redis.call('SET', KEYS[1] .. i, 1) end";
    let tags = Vec::from_iter((0..60).map(|n| format!("{{{}}}:{n}:", n % 12)));
    for tag in &tags {
        rig.ask_until_served(&["EVAL", script, "1", tag]);
    }
    let keys = |rig: &Rig| braidstream_seats::bulk::count_keys(&rig.cluster.admin()).unwrap();
    assert_refused(rig.attempt("flush"), "add --yes");
    assert_eq!(keys(&rig), 30_000);

    rig.cluster.kill(2).unwrap();
    let mut flush = rig.command("flush --yes").spawn().unwrap();
    rig.start_all();
    assert!(flush.wait().unwrap().success());
    assert_eq!(keys(&rig), 0);
}
