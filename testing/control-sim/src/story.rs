//! One run: a founding, storms, and sometimes a disaster.

use std::pin::pin;
use std::time::Duration;

use braidstream_cluster::Rebalance;
use braidstream_control::node_info;
use futures_util::future::join_all;
use tokio::time::{Instant, sleep, timeout};

use crate::dice::{choose, percent, pick, spread};
use crate::disk::MemoryDisk;
use crate::faults::{Fault, Storm};
use crate::history::History;
use crate::network::{MachineId, machine_at};
use crate::tally::{self, Event, Tally};
use crate::workload;
use crate::world::{CHECK_INTERVAL, World, member};

/// Long enough for every node to dial the others, and for several elections.
const A_WHILE: Duration = Duration::from_secs(2);
const PATIENCE: Duration = Duration::from_secs(30);

/// Every storm has one of these, beside other faults.
const THEMES: &[&[Fault]] = {
    use Fault::*;
    &[
        &[Kill, KillAfterWrite, Isolate],
        &[Split, Split, Pause, BlankDisk, OldDisk],
        &[Scramble, Scramble, Scramble, OldDisk],
        &[CutOneWay, CutPair, Kill, PowerLoss, OldCopies],
        &[AddNode, RemoveNode, Split, Kill, OldDisk],
        &[Twin, TwinOfCutOff, TwinOfPaused, Split, Kill],
    ]
};

pub async fn run() -> Tally {
    let mut world = found(pick(&[1, 2, 3, 3, 3, 3, 3, 4, 4, 5, 5, 6])).await;
    let history = world.history.clone();
    let ending = rand::random_range(0..20);
    for _ in 0..if ending < 4 { pick(&[0, 1]) } else { pick(&[1, 1, 2]) } {
        Storm::new(&mut world).rage(pick(THEMES)).await;
        world.settle(&history).await;
    }
    match ending {
        0 => found_again(&mut world).await,
        1 => copy_cluster(&mut world).await,
        2 | 3 => lose_site(&mut world).await,
        _ => {}
    }
    world.in_use().into_iter().for_each(|it| world.kill(it));
    tally::take()
}

async fn found(size: usize) -> World {
    let mut world = World::new(size);
    world.in_use().into_iter().for_each(|it| world.start(it));
    if percent(25) {
        use Fault::{Found, Kill, KillAfterWrite, LatePackets};
        let kinds = [Found, Found, Found, Kill, KillAfterWrite, LatePackets];
        Storm::new(&mut world).rage(&kinds[..pick(&[3, 4, 6])]).await;
    }
    world.settle(&world.history.clone()).await;
    world
}

fn for_each_pair(side: &[MachineId], rest: &[MachineId], change: impl Fn(MachineId, MachineId)) {
    for (&a, &b) in side.iter().flat_map(|a| rest.iter().map(move |b| (a, b))) {
        change(a, b);
        change(b, a);
    }
}

/// Rule N1. All the founders of a grown cluster are emptied, out of the others' reach. They must
/// wait. If an operator then founds them again, the two clusters must stay apart.
async fn found_again(world: &mut World) {
    let (old, new) = (world.history.clone(), History::default());
    let founders: Vec<_> = (0..world.founders.len()).collect();
    if founders.len() < 2 {
        return;
    }
    let added: Vec<_> = (0..pick(&[1, 3])).map(|_| world.add_node()).collect();
    let add = added.iter().map(|&it| node_info(world.machines[it].config.me())).collect();
    let request = Rebalance::EvenOut { add, remove: Vec::new() };
    world
        .on(pick(&founders), async |it, _| it.control()?.rebalance(request, false).await.ok())
        .await
        .ok();
    world.settle(&old).await;
    if !founders.iter().all(|it| world.in_use().contains(it)) {
        return;
    }

    tracing::info!("the founders are emptied");
    let others: Vec<_> = world.in_use().into_iter().filter(|it| !founders.contains(it)).collect();
    for_each_pair(&founders, &others, |from, to| world.network.cut(from, to));
    founders.iter().for_each(|&it| world.kill(it));
    for &founder in &founders {
        world.machines[founder].disk = MemoryDisk::default();
        world.start(founder);
    }
    sleep(A_WHILE).await;

    tally::count(Event::SecondFounding);
    for &founder in &founders {
        world.kill(founder);
        world.machines[founder].history = new.clone();
        new.allow(founder);
        old.forbid(founder);
    }
    // A node that was never added is blank, and may join either.
    for &other in &others {
        if old.newest().member(world.machines[other].config.node_id).is_none() {
            world.retire(other);
        }
    }
    world.settle(&new).await;
    for_each_pair(&founders, &others, |from, to| world.network.mend(from, to));
    for _ in 0..3 {
        let machine = choose(world.in_use()).expect("the founders are in use");
        world.kill(machine);
        world.start(machine);
        sleep(spread(&[500, 2000])).await;
    }
    world.settle(&new).await;
}

/// Rule N2. A copy of every folder starts on new addresses, and neither side notices the other.
async fn copy_cluster(world: &mut World) {
    let (original, copy) = (world.history.clone(), world.history.fork());
    let machines = world.in_use();
    let (first, count) = (world.machines.len(), machines.len());
    let nodes: Vec<_> = machines.iter().map(|&it| world.machines[it].config.node_id).collect();
    let mut founders = world.founders.clone();
    // The copies find each other through a founder, so with none left the configs list the members.
    if !founders.iter().any(|founder| nodes.contains(&founder.id)) {
        founders = machines.iter().map(|&it| world.machines[it].config.me().clone()).collect();
    }
    for founder in &mut founders {
        // A founder that has left gets an address where nothing runs.
        let place = nodes.iter().position(|&node| node == founder.id);
        let place = place.unwrap_or(count + founder.id as usize);
        *founder = member(founder.id, first + place, founder.rack.clone());
    }
    tracing::info!("the cluster is copied");
    tally::count(Event::ClusterCopied);
    for &machine in &machines {
        let mut twin = world.twin_of(machine);
        (twin.config.members, twin.history) = (founders.clone(), copy.clone());
        twin.config.join.take_if(|me| founders.contains(me));
        world.add(twin);
    }
    machines.iter().filter(|_| percent(30)).for_each(|&it| world.kill(it));
    world.settle(&copy).await;
    for member in copy.newest().members() {
        assert!(machine_at(&member.info.control_address) >= first, "the copy has an original");
    }
    world.settle(&original).await;
}

/// Rule N3. Half of the voters or more are lost, the rest take over, and the lost ones return.
/// Sometimes those have taken over too.
async fn lose_site(world: &mut World) {
    sleep(spread(&[0, 500, 4000])).await;
    let history = world.history.clone();
    let (map, mut members) = (history.newest(), world.in_use());
    members.retain(|&it| map.member(world.machines[it].config.node_id).is_some());
    let status = world.leader().and_then(|it| Some(world.process(it)?.control()?.raft_status()));
    let voters = status.unwrap_or_default().voters;
    let (lost, left): (Vec<_>, Vec<_>) = members.iter().partition(|_| percent(60));
    let is_voter = |&&it: &&MachineId| voters.contains(&world.machines[it].config.node_id);
    if left.is_empty() || left.iter().filter(is_voter).count() * 2 > voters.len() {
        return;
    }
    tracing::info!(?lost, "are lost");
    let rest: Vec<_> = world.in_use().into_iter().filter(|it| !lost.contains(it)).collect();
    for_each_pair(&lost, &rest, |from, to| world.network.cut(from, to));
    let has_rivals = percent(25);
    let (rival, are_only_cut_off) = (history.fork(), !has_rivals && percent(40));
    for &machine in &lost {
        world.leavers.insert(world.machines[machine].config.node_id);
        if !are_only_cut_off {
            world.kill(machine);
        }
    }
    sleep(spread(&[100, 2000])).await;
    for &machine in left.iter().filter(|_| percent(40)) {
        world.kill(machine);
        world.start(machine);
    }
    take_over(world, &left, &lost, &history).await;
    tally::count(Event::Takeover);

    if has_rivals {
        return meet_rivals(world, [(&left, history), (&lost, rival)]).await;
    }
    for_each_pair(&lost, &world.in_use(), |from, to| world.network.mend(from, to));
    for &machine in left.iter().filter(|_| percent(30)) {
        world.kill(machine);
    }
    let give_up = Instant::now() + PATIENCE;
    while let Some(machine) = lost.iter().find(|it| world.in_use().contains(it)) {
        assert!(Instant::now() < give_up, "machine {machine} was given up, and does not stop");
        world.in_use().into_iter().for_each(|it| world.start(it));
        sleep(CHECK_INTERVAL).await;
    }
    world.settle(&history).await;
    if percent(50) {
        sleep(A_WHILE).await;
        world.on(pick(&left), workload::force).await.ok();
        Storm::new(world).rage(THEMES[0]).await;
        world.settle(&history).await;
        Storm::new(world).rage(&[Fault::AddNode, Fault::AddNode, Fault::Kill]).await;
        world.settle(&history).await;
        Storm::new(world).rage(&[Fault::KillAll, Fault::OldDisk, Fault::Isolate]).await;
        world.settle(&history).await;
    }
}

/// An operator tries until `left` have given up `lost`, while one of them may crash.
async fn take_over(world: &mut World, left: &[MachineId], lost: &[MachineId], history: &History) {
    // Survivors that hold no copy get no vote, so any takeover may leave a sole voter.
    (world.may_need_word, world.may_need_force) = (true, true);
    let give_up = Instant::now() + PATIENCE;
    for attempt in 0.. {
        left.iter().for_each(|&it| world.start(it));
        sleep(CHECK_INTERVAL).await;
        if attempt == 0 && percent(40) {
            world.process(pick(left)).inspect(|it| it.kill_after_write());
        }
        let take_over = || {
            world.on(pick(left), async |process, _| {
                let plan = process.control()?.take_over(None).await.ok()?;
                process.control()?.take_over(Some(plan)).await.ok()
            })
        };
        let operators: Vec<_> = (0..pick(&[1, 1, 2])).map(|_| take_over()).collect();
        let mut operators = pin!(join_all(operators));
        // A survivor that stayed down would be given up too.
        let outcomes = loop {
            match timeout(CHECK_INTERVAL, &mut operators).await {
                Ok(outcomes) => break outcomes,
                Err(_) => left.iter().for_each(|&it| world.start(it)),
            }
        };
        let is_given_up =
            |&it: &MachineId| history.newest().was_given_up(world.machines[it].config.node_id);
        if outcomes.iter().any(|it| matches!(it, Ok(Some(_)))) || lost.iter().any(is_given_up) {
            break;
        }
        assert!(Instant::now() < give_up, "no takeover succeeds");
    }
}

/// The second side takes over too, unless it has a leader. Once they meet, just one side must stop.
async fn meet_rivals(world: &mut World, sides: [(&[MachineId], History); 2]) {
    let [(left, history), (lost, rival)] = &sides;
    for &machine in *lost {
        world.machines[machine].history = rival.clone();
        rival.allow(machine);
    }
    world.settle(history).await;
    lost.iter().for_each(|&it| world.start(it));
    sleep(A_WHILE * 2).await;
    if !lost.iter().any(|&it| world.follows_leader(it)) {
        take_over(world, lost, left, rival).await;
        world.settle(rival).await;
        // A node that waits to be added follows a side, and stops with it.
        world.leavers.extend(world.machines.iter().map(|it| it.config.node_id));
        tally::count(Event::RivalTakeover);
    }
    for_each_pair(lost, &world.in_use(), |from, to| world.network.mend(from, to));
    let give_up = Instant::now() + PATIENCE;
    let count_in_use = |world: &World, side: &[MachineId]| {
        side.iter().filter(|it| world.in_use().contains(it)).count()
    };
    while sides.iter().all(|(side, _)| count_in_use(world, side) > 0) {
        assert!(Instant::now() < give_up, "two sides that gave each other up both go on");
        world.in_use().into_iter().for_each(|it| world.start(it));
        sleep(CHECK_INTERVAL).await;
    }
    sleep(A_WHILE).await;
    world.in_use().into_iter().for_each(|it| world.start(it));
    let whole = sides.iter().find(|(side, _)| count_in_use(world, side) == side.len());
    world.settle(&whole.expect("nodes of both sides stopped").1).await;
}
