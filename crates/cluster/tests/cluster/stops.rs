//! A node that is asked to stop hands over every active first, however far away its peers are.

use braidstream_cluster::{Command, MemberState, NodeInfo, Settings, Step};
use braidstream_replication::{Millis, NodeId};

use crate::model::{World, info};

/// Returns how long it took until node 0 was free to exit, and how many actives it then had.
/// Raft commits once in a `round_trip`.
fn stop(world: &mut World, round_trip: Millis) -> (Millis, usize) {
    let (began, mut left) = (world.now, 0);
    world.ask_to_stop(0);
    while world.state(0) != MemberState::Stopped {
        assert!(world.now - began < 60_000, "it is never let go");
        world.holds_proposals = !world.now.is_multiple_of(round_trip);
        left = world.actives_on(0);
        world.tick();
    }
    (world.now - began, left)
}

#[test]
fn a_stop_lasts_as_long_as_actives_keep_leaving() {
    let settings = Settings { handovers_per_node: 1, stop_timeout: 500, ..Settings::default() };
    let mut world = World::running_with(3, 192, settings);
    let (took, left) = stop(&mut world, 5);
    assert!(took > 1_000 && left == 0, "{left} actives were left after {took} ms");
}

#[test]
fn a_stop_that_gets_no_further_ends() {
    let mut world = World::running(3, 12);
    world.hung.extend([1, 2]);
    let (took, _) = stop(&mut world, 5);
    assert!((10_000..11_000).contains(&took), "it took {took} ms");
}

const ROUND_TRIP: Millis = 120;

fn assert_hands_over_all_at_once(set_apart: fn(&mut World, NodeId)) {
    let members = (0..3).map(|id| NodeInfo { rack: Some(format!("region{id}")), ..info(id) });
    let mut world = World::running_on(members.collect(), 768, Settings::default());
    world.write_rate = 0.0;
    (0..3).for_each(|node| set_apart(&mut world, node));
    world.run(300);
    let actives = world.actives_on(0);
    assert_eq!(stop(&mut world, ROUND_TRIP).1, 0);
    let handovers = world.applied.iter().map(|command| match command {
        Command::Steps(steps) => {
            steps.iter().filter(|it| matches!(it.step, Step::HandOver(Some(_)))).count()
        }
        _ => 0,
    });
    assert_eq!(handovers.max(), Some(actives));
}

#[test]
fn a_far_node_hands_over_more_at_a_time() {
    assert_hands_over_all_at_once(|world, node| {
        let peers = (0..3).filter(|&peer| peer != node);
        world.delays.entry(node).or_default().distances_ms =
            peers.map(|peer| (peer, ROUND_TRIP)).collect();
    });
}

#[test]
fn so_does_one_whose_links_were_short_when_they_began() {
    assert_hands_over_all_at_once(|world, node| _ = world.late_ms.insert(node, ROUND_TRIP / 2));
}
