//! What only clusters of five nodes or more meet: changes of the copy count, and two failures at once.

use braidstream_cluster::{Map, Partition, Rebalance};
use tokio::time::{Instant, sleep};

use crate::dice::{choose, percent, pick, spread};
use crate::history::Site::Main;
use crate::network::MachineId;
use crate::world::{CHECK_INTERVAL, TIME_LIMIT, World};
use crate::{tally, workload};

/// Seeds from this one on draw three or five copies. The others have three, and draw nothing for it.
pub const FIRST_FIVE_COPY_SEED: u64 = 1_000_000_000;
/// Seeds from this one on tell only the story of [`wait_for_a_slow_disk`].
pub const FIRST_SLOW_DISK_SEED: u64 = 3_000_000_000;

#[derive(Clone, Copy, Debug)]
enum Event {
    CopyCountChanged,
    TwoKilled,
    TwoPaused,
    AllButOneRebooted,
}

/// The moves run into the storm that follows.
pub async fn change_copy_count(world: &World) {
    let copies = Some(if world.history.newest(Main).policy().copies == 3 { 5 } else { 3 });
    let request = Rebalance::SetPolicy { copies, preferred_racks: None };
    world.on(pick(&world.members(Main)), async |it| {
        let plan = it.control()?.rebalance(request, false).await;
        plan.ok().map(|_| tally::count(Event::CopyCountChanged))
    });
    sleep(spread(&[5, 50, 500])).await;
}

/// A healthy cluster with five copies must go on without an operator, and without the failed nodes.
/// After a power loss on all, it must wait for the last.
pub async fn outlast_failures(world: &mut World) {
    let map = world.history.newest(Main);
    let has_five = |it: &Partition| it.assignment.copies.len() == 5 && it.movement.is_none();
    if map.policy().copies != 5 || !map.partitions().all(|(_, it)| has_five(it)) {
        return;
    }
    let members = world.members(Main);
    let first = world.leader().filter(|_| percent(50)).unwrap_or(pick(&members));
    let second = choose(members.iter().copied().filter(|&it| it != first)).expect("there are five");
    let event = pick(&[Event::TwoKilled, Event::TwoPaused, Event::AllButOneRebooted]);
    tracing::info!(?event, first, second, "strikes");
    tally::count(event);
    let failed = match event {
        Event::AllButOneRebooted => vec![first],
        _ => vec![first, second],
    };
    let rest = Vec::from_iter(members.iter().copied().filter(|it| !failed.contains(it)));
    match event {
        Event::AllButOneRebooted => members.iter().for_each(|&it| world.reboot(it)),
        Event::TwoPaused => {
            failed.iter().filter_map(|&it| world.process(it)).for_each(|it| it.pause())
        }
        _ => failed.iter().for_each(|&it| world.kill(it)),
    }
    world.start_all(&rest);
    match event {
        Event::AllButOneRebooted => assert_wait_for(world, &map, first).await,
        _ => await_service(world, &map, &rest).await,
    }
    failed.iter().filter_map(|&it| world.process(it)).for_each(|it| it.resume());
    world.settle(Main).await;
}

/// After a power loss, two of the other four may have old disks. So they must wait for a fifth that
/// runs, even if its disk is too slow for it to register (F4).
pub async fn wait_for_a_slow_disk(mut world: World) {
    let (all, before) = (world.in_use(), world.history.newest(Main));
    let slow = pick(&all);
    all.iter().for_each(|&it| world.reboot(it));
    world.start(slow);
    sleep(CHECK_INTERVAL).await;
    let process = world.process(slow).expect("it has started").clone();
    process.set_slow_syncs(Some(pick(&[800, 3_000, 10_000])));
    world.start_all(&all);
    assert_wait_for(&world, &before, slow).await;
    process.set_slow_syncs(None);
    world.settle(Main).await;
    all.into_iter().for_each(|it| world.kill(it));
}

/// No partition in which the `late` machine counted may commit before that has registered again.
async fn assert_wait_for(world: &World, before: &Map, late: MachineId) {
    let node = world.node(late);
    let incarnation = |map: &Map| map.member(node).map(|it| it.incarnation);
    for _ in 0..80 {
        sleep(CHECK_INTERVAL).await;
        let map = world.history.newest(Main);
        let has_gone_on =
            (map.partitions().zip(before.partitions())).any(|((_, now), (_, then))| {
                then.assignment.counts(node) && now.established > then.assignment.epoch
            });
        assert!(
            !has_gone_on || incarnation(&map) > incarnation(before),
            "an election did not wait for machine {late}"
        );
    }
}

/// Waits until every partition has committed on the `rest` alone, and Raft has too.
async fn await_service(world: &World, before: &Map, rest: &[MachineId]) {
    let deadline = Instant::now() + TIME_LIMIT;
    let serves = |partition: &Partition| {
        let mut counted = partition.all_copies();
        counted.retain(|node| partition.assignment.counts(*node));
        partition.established == partition.assignment.epoch
            && counted.iter().all(|&node| rest.iter().any(|&it| world.node(it) == node))
    };
    loop {
        sleep(CHECK_INTERVAL).await;
        let map = world.history.newest(Main);
        if map.version() > before.version()
            && map.partitions().all(|(_, it)| serves(it))
            && world.on(pick(rest), workload::commit).await == Ok(true)
        {
            return;
        }
        assert!(
            Instant::now() < deadline,
            "machines {rest:?} do not go on: {}",
            world.states(Main)
        );
    }
}
