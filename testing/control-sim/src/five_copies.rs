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
    await_service(world, &map, &rest).await;
    failed.iter().filter_map(|&it| world.process(it)).for_each(|it| it.resume());
    world.settle(Main).await;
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
