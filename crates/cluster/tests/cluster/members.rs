//! Which members count, and what follows from most of them.

use std::collections::BTreeSet;

use braidstream_cluster::{Command, Map, Rebalance, Settings, TimeBase, plan_rebalance, voters};
use braidstream_replication::NodeId;

use crate::model::{World, info};

fn counted(map: &Map) -> Vec<NodeId> {
    map.counted().map(|member| member.info.id).collect()
}

#[test]
fn an_added_node_counts_and_votes_only_once_its_clock_agrees_and_it_has_a_copy() {
    let (mut world, founders) = (World::running(3, 12), BTreeSet::from([0, 1, 2]));
    world.unconfirmed.insert(3);
    world.start(3);
    world.rebalance(Rebalance::EvenOut { add: vec![info(3)], remove: vec![] });
    world.run(3000);
    assert!(world.map.is_alive(3) && world.map.move_counts().running > 0);
    let stored: Map = rmp_serde::from_slice(&rmp_serde::to_vec_named(&world.map).unwrap()).unwrap();
    assert_eq!((counted(&stored), voters(&stored, &founders)), (vec![0, 1, 2], founders.clone()));
    world.unconfirmed.clear();
    world.settle();
    assert_eq!(counted(&world.map), [0, 1, 2, 3]);
    assert_eq!(voters(&world.map, &founders), [0, 1, 2, 3].into());
}

#[test]
fn only_most_members_can_call_another_lost() {
    for (members, left) in [(9, 3), (6, 3)] {
        let settings = Settings { rebuild_delay: 2000, ..Settings::default() };
        let mut world = World::running_with(members, 9, settings);
        (left..members).for_each(|node| world.kill(node));
        world.run(5000);
        world.change_leader();
        world.run(5000);
        assert_eq!(counted(&world.map), Vec::from_iter(0..members));

        let most = members / 2 + 1;
        (left..most).for_each(|node| world.start(node));
        world.run_until(1000, |world| counted(&world.map) == Vec::from_iter(0..most));
    }
}

/// Nodes replay such an entry from different points, and must still end with the same map.
#[test]
fn a_node_that_an_earlier_release_added_counts_once_it_has_run() {
    let mut world = World::running(3, 12);
    let request = Rebalance::EvenOut { add: vec![info(3)], remove: vec![] };
    world.apply(Command::Rebalance(plan_rebalance(&world.map, &request).unwrap()));
    world.cancel_moves();
    assert_eq!(counted(&world.map), [0, 1, 2]);
    world.start(3);
    world.run_until(500, |world| world.map.counts(3));
}

#[test]
fn one_of_three_voters_keeps_its_vote_until_its_replacement_counts() {
    let (mut world, founders) = (World::running(3, 12), BTreeSet::from([0, 1, 2]));
    world.rebalance(Rebalance::EvenOut { add: vec![info(3)], remove: vec![2] });
    world.run(1000);
    assert_eq!(voters(&world.map, &founders), founders);
    assert_eq!(voters(&world.map, &[0, 1].into()), founders, "as after a restart of node 2");
    world.start(3);
    world.run_until(1000, |world| world.map.counts(3));
    assert_eq!(voters(&world.map, &founders), [0, 1, 3].into());
}

#[test]
fn the_lag_follows_most_wall_clocks_within_half_a_second_and_a_minority_never() {
    let mut world = World::running(5, 5);
    world.wall_leads_ms.extend([(0, 3_600_000), (1, 3_600_000)]);
    world.run(5000);
    assert_eq!(world.map.clock_lag(), 0);
    world.wall_leads_ms.insert(2, 3_600_000);
    world.run_until(500, |world| world.map.clock_lag() == 3_600_000);
}

#[test]
fn a_small_lead_raises_the_lag_only_if_most_clocks_are_near_or_none_has_stayed() {
    let lag = |leads: [i64; 3]| {
        let mut world = World::running(3, 3);
        world.wall_leads_ms.extend((0..).zip(leads));
        world.run(2000);
        world.map.clock_lag()
    };
    assert_eq!([[0, 60, 60], [0, 400, 5_000], [-60, 0, 5_000]].map(lag), [0; 3]);
    assert_eq!(
        [[0, 400, 430], [0, 400, 800], [200, 400, 600], [-5_000, 400, 600]].map(lag),
        [400; 4]
    );
    assert_eq!([[0, 66, 66], [20, 200, 5_000]].map(lag), [0; 2]);
    assert_eq!([[50, 100, 100], [50, 100, 60_000]].map(lag), [100; 2]);
}

/// The wall clocks are 60 ms apart, and the steady clock of the earliest is ahead of the others.
#[test]
fn a_small_step_of_all_is_followed_though_the_steady_clocks_differ() {
    let step = |leads: [i64; 3]| braidstream_cluster::step_forward(&leads, 3, 60);
    assert_eq!(
        [[23, 95, 95], [11, 101, 101], [11, 111, 111]].map(step),
        [Some(95), Some(101), None]
    );
}

/// The wall clocks are right, and 59 ms apart. Two steady clocks are 29 ms behind that of the earliest.
/// Most leads are too large for `TIME`, and that one's passes for a clock that has not moved.
#[test]
#[should_panic(expected = "known bug:")]
fn steady_clocks_that_lag_beside_one_that_does_not_are_followed() {
    let step = |earliest| braidstream_cluster::step_forward(&[earliest, 69, 83, 83], 4, 88);
    assert_eq!(step(24), Some(69));
    assert!(step(-5).is_some(), "known bug: the lag stays, and `TIME` is refused");
}

#[test]
fn one_clock_that_passes_another_that_was_always_ahead_raises_no_lag() {
    let mut world = World::running(3, 3);
    // This step gives the leader a new lag, under which node 1 is ahead from the start.
    world.wall_leads_ms.extend([(0, 9_000), (1, 9_200), (2, 9_000)]);
    world.run(2000);
    world.wall_leads_ms.insert(2, 9_400);
    world.run(2000);
    assert_eq!(world.map.clock_lag(), 9_000);
}

#[test]
fn one_wrong_clock_of_four_beside_a_dead_node_raises_no_lag() {
    assert_eq!(braidstream_cluster::step_forward(&[45, 62, 287_711], 4, 60), None);
}

#[test]
fn no_wrong_clock_raises_the_lag_however_the_right_ones_are_spread() {
    // Under this lag, node 1 is ahead from the start.
    const LAG: i64 = 9_000;
    for (spread, is_earliest_dead) in
        [50, 66, 200, 500].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        let mut world = World::running(3, 1);
        world.wall_leads_ms.extend([(0, LAG), (1, LAG + spread), (2, LAG)]);
        world.run(1000);
        if is_earliest_dead {
            world.kill(0);
        }
        for wrong in [-5_000, -200, 61, spread, spread + 30, 900, 5_000] {
            world.wall_leads_ms.insert(2, LAG + wrong);
            world.run(700);
            assert_eq!(world.map.clock_lag(), LAG, "{spread} {is_earliest_dead} {wrong}");
        }
    }
}

#[test]
fn the_map_has_each_small_lead_until_the_lag_takes_it_up() {
    let mut world = World::running(3, 1);
    let mut recorded = |leads: [i64; 3]| {
        world.wall_leads_ms.extend((0..).zip(leads));
        world.run(1000);
        [0, 1, 2].map(|node| world.map.clock_leads().of(node))
    };
    assert_eq!(recorded([3, 40, -400]), [0, 40, -400]);
    assert_eq!(recorded([3, 44, 5_000]), [0, 40, 0]);
    let mut late = world.map.clock_leads().clone();
    late.revision += 1;
    let (mut map, from) = (world.map.clone(), world.map.time_base());
    map.apply(&Command::SetTimeBase { from, to: TimeBase { lag: 40, ..from } }).unwrap();
    assert!(map.apply(&Command::SetClockLeads(late)).is_err());
    assert_eq!(map.clock_leads().of(1), 0);
}

#[test]
fn the_floor_trails_the_time_and_gives_way_to_any_step_back_but_a_huge_one() {
    const HOUR: i64 = 3_600_000;
    let mut world = World::running(3, 3);
    let mut base_at = |time, lead| {
        world.cluster_time = time;
        world.wall_leads_ms.extend([(0, lead), (1, lead)]);
        world.run(2000);
        (world.map.time_base().floor, world.map.clock_lag())
    };
    assert_eq!(base_at(100 * HOUR, 0), (100 * HOUR, 0));
    assert_eq!(base_at(100 * HOUR + 1_000, 0), (100 * HOUR, 0));
    assert_eq!(base_at(101 * HOUR, 0), (101 * HOUR, 0));
    assert_eq!(base_at(101 * HOUR, -24 * HOUR), (77 * HOUR, 0));
    assert_eq!(base_at(77 * HOUR, -27 * HOUR), (77 * HOUR, -27 * HOUR));
    assert_eq!(base_at(HOUR, -27 * HOUR), (HOUR, -27 * HOUR));
}

#[test]
fn an_active_without_links_to_most_members_moves_once_and_comes_home_with_them() {
    let mut world = World::running(5, 1);
    (2..5).for_each(|peer| world.cut(0, peer));
    world.run_until(1000, |world| world.actives_on(0) == 0 && world.all_serve());
    world.run(200);
    world.applied.clear();
    world.run(10_000);
    assert_eq!(world.applied, []);
    world.cuts.clear();
    world.settle();
    assert_eq!(world.actives_on(0), 1);
}

#[test]
fn no_active_moves_when_no_copy_has_links_to_most_members() {
    let mut world = World::running(7, 1);
    (0..3).for_each(|copy| (3..7).for_each(|other| world.cut(copy, other)));
    world.run(10_000);
    assert_eq!(world.applied, []);
}
