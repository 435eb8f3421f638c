//! The stories in which two lineages of one cluster exist at once.

use std::time::Duration;

use braidstream_cluster::Rebalance;
use braidstream_control::{Intent, Standing, node_info};
use tokio::time::{Instant, sleep};

use crate::dice::{choose, percent, pick, some_of, spread};
use crate::disk::MemoryDisk;
use crate::faults::{Fault, Storm, THEMES};
use crate::history::Site::{self, Main, Second};
use crate::network::MachineId;
use crate::recover::{Run, recover};
use crate::restarts::settled_voters;
use crate::tally::{self, Event};
use crate::world::{CHECK_INTERVAL, TIME_LIMIT, World, member};

/// Long enough for every node to dial the others, and for several elections.
const A_WHILE: Duration = Duration::from_secs(2);
/// Machines from this one on never exist.
const NOWHERE: MachineId = 1000;

/// All the founders of a grown cluster are emptied, out of the others' reach. They must wait. If an
/// operator then founds them again, the two clusters must stay apart.
pub async fn found_again(world: &mut World) {
    let founders: Vec<_> = (0..world.founders.len()).collect();
    if founders.len() < 2 {
        return;
    }
    let added: Vec<_> = (0..pick(&[1, 3])).map(|_| world.add_node(Main)).collect();
    added.iter().for_each(|&it| world.history.order_address(Main, it));
    let add = added.iter().map(|&it| node_info(world.machines[it].config.me())).collect();
    let request = Rebalance::EvenOut { add, remove: Vec::new() };
    world
        .on(pick(&founders), async |it| it.control()?.rebalance(request, false).await.ok())
        .await
        .ok();
    world.settle(Main).await;
    if !founders.iter().all(|it| world.in_use().contains(it)) {
        return;
    }

    tracing::info!("the founders are emptied");
    let others = all_but(world, &founders);
    world.network.cut_apart(&founders, &others);
    for &founder in &founders {
        world.kill(founder);
        world.machines[founder].disk = MemoryDisk::default();
        world.machines[founder].site = Second;
    }
    world.start_all(&founders);
    sleep(A_WHILE).await;

    tally::count(Event::SecondFounding);
    world.history.order_founding(Second, &founders);
    retire_non_members(world);
    world.settle(Second).await;
    world.network.join(&founders, &others);
    for _ in 0..3 {
        restart(world, &[pick(&world.in_use())]);
        sleep(spread(&[500, 2000])).await;
    }
    world.settle(Second).await;
}

/// Copies of the folders start at new addresses, in reach of the real nodes, some of which may be
/// stopped. They must wait for `recover --copy`, and never fence or displace a real node.
pub async fn drill(world: &mut World) {
    tally::count(Event::Drill);
    let mut originals = some_of(&world.members(Main), pick(&[60, 100, 100]));
    if originals.is_empty() {
        originals = world.members(Main);
    }
    let has_sole_voter = world.may_need_recovery;
    let copies = copy_folders(world, &originals, Second);
    some_of(&world.at(Main), pick(&[0, 30, 100])).into_iter().for_each(|it| world.kill(it));
    world.start_all(&copies);
    sleep(spread(&[100, 2000, 6000])).await;
    recover(world, Second, &copies, Intent::Copy).await;
    world.settle(Second).await;
    if percent(30) {
        Storm::new(world, Second).rage(pick(THEMES)).await;
        world.settle(Second).await;
    }
    if percent(50) {
        let mut pairs = Vec::from_iter(originals.into_iter().zip(copies));
        pairs.retain(|(_, copy)| world.members(Second).contains(copy));
        bring_folders_back(world, &some_of(&pairs, pick(&[40, 100]))).await;
    }
    world.may_need_recovery = has_sole_voter;
    world.settle(Main).await;
}

/// Real nodes start on the drill's folders by mistake, and later get their own back.
async fn bring_folders_back(world: &mut World, pairs: &[(MachineId, MachineId)]) {
    if percent(50) {
        world.at(Second).into_iter().for_each(|it| world.retire(it));
    }
    let mut set_aside = Vec::new();
    for &(real, copy) in pairs {
        tracing::info!(real, copy, "gets the drill's folder");
        tally::count(Event::DrillFolderReturned);
        world.kill(real);
        let folder = world.machines[copy].disk.copy();
        set_aside.push((real, std::mem::replace(&mut world.machines[real].disk, folder)));
        world.start(real);
    }
    sleep(A_WHILE + spread(&[0, 4000])).await;
    for (real, folder) in set_aside {
        world.kill(real);
        world.machines[real].disk = folder;
    }
}

/// The folders go to new machines, for `recover --replace`. The old machines, which do not know the
/// new addresses, are then switched on again, or have run all along out of reach.
pub async fn move_cluster(world: &mut World) {
    tally::count(Event::WholeMove);
    retire_non_members(world);
    let old = world.members(Main);
    let new = copy_folders(world, &old, Main);
    lose(world, &old, percent(60));
    recover(world, Main, &new, replacing(world, &[Main])).await;
    world.settle(Main).await;
    wipe_if_needed(world);
    meet(world);
    await_fences(world, Second).await;
    go_on(world).await;
}

/// The cluster moves. Two or all of its three old machines then start their nodes again, with no
/// reboot, and in reach of the new ones. They must be fenced before they serve.
pub async fn restart_old_site(world: &mut World) {
    retire_non_members(world);
    let old = world.members(Main);
    if old.len() != 3 || settled_voters(world).await.is_none() {
        return;
    }
    tally::count(Event::OldSiteRestarted);
    let new = copy_folders(world, &old, Main);
    lose(world, &old, true);
    recover(world, Main, &new, replacing(world, &[Main])).await;
    world.settle(Main).await;
    let restarted = &old[..rand::random_range(2..=3)];
    world.network.join(restarted, &new);
    sleep(2 * A_WHILE + spread(&[4000])).await;
    world.start_all(restarted);
    sleep(2 * A_WHILE).await;
    for &machine in restarted {
        let has_served = world.process(machine).is_some_and(|it| it.incarnation.get().is_some());
        assert!(!has_served, "machine {machine} served before it was fenced");
    }
    meet(world);
    await_fences(world, Second).await;
}

/// Half of the voters or more are lost, the rest recover, and the lost ones return.
pub async fn lose_site(world: &mut World) {
    sleep(spread(&[0, 500, 4000])).await;
    let status = world.leader().and_then(|it| Some(world.process(it)?.control()?.raft_status()));
    let voters = status.unwrap_or_default().voters;
    let (lost, left): (Vec<_>, Vec<_>) = world.members(Main).iter().partition(|_| percent(60));
    let is_voter = |&&it: &&MachineId| voters.contains(&world.node(it));
    if left.is_empty() || left.iter().filter(is_voter).count() * 2 > voters.len() {
        return;
    }
    tally::count(Event::SiteLost);
    let (has_rival, intent) = (percent(35), replacing(world, &[Main]));
    lose(world, &lost, has_rival || percent(60));
    sleep(spread(&[100, 2000])).await;
    restart(world, &some_of(&left, 40));
    if has_rival {
        // Without a majority, they find no leader that would stop a second operator.
        let mut rivals = lost;
        while rivals.iter().filter(|&&it| voters.contains(&world.node(it))).count() * 2
            > voters.len()
        {
            world.retire(rivals.swap_remove(rand::random_range(..rivals.len())));
        }
        if !rivals.is_empty() {
            return recover_twice(world, &left, &rivals, intent).await;
        }
    }
    let before = world.history.lineage(Main);
    if percent(30) {
        return_halfway(world, &left, &intent).await;
    }
    if world.history.lineage(Main) == before {
        recover(world, Main, &left, intent).await;
    }
    if percent(50) {
        world.settle(Main).await;
        wipe_if_needed(world);
        meet(world);
    } else {
        wipe_if_needed(world);
        world.network.join(&world.in_use(), &world.in_use());
        some_of(&left, 30).into_iter().for_each(|it| world.kill(it));
        world.start_all(&world.at(Second));
        world.settle(Main).await;
    }
    await_fences(world, Second).await;
    go_on(world).await;
}

/// The lost nodes are back in reach for a moment, while `recover` runs.
async fn return_halfway(world: &mut World, left: &[MachineId], intent: &Intent) {
    tally::count(Event::SiteReturnedHalfway);
    let (lost, rest) = (world.at(Second), world.at(Main));
    world.start_all(&lost);
    sleep(A_WHILE).await;
    let Some(run) = Run::new(world, Main, left, intent) else { return };
    (world.may_need_recovery, world.may_need_force) = (true, true);
    let run = tokio::spawn(run.carry_out());
    sleep(spread(&[20, 400])).await;
    world.network.join(&lost, &rest);
    run.await.ok();
    sleep(spread(&[20, 1500])).await;
    world.network.cut_apart(&lost, &rest);
}

/// Two operators replace the same lineage, out of each other's reach. Unless the later one names the
/// earlier recovery too, both are fenced when they meet, and a third recovery must name both.
async fn recover_twice(
    world: &mut World,
    left: &[MachineId],
    rivals: &[MachineId],
    intent: Intent,
) {
    recover(world, Second, rivals, intent.clone()).await;
    world.settle(Second).await;
    let is_abandoned = percent(50);
    if is_abandoned {
        rivals.iter().for_each(|&it| world.kill(it));
    }
    let is_named = is_abandoned && percent(50);
    let intent = if is_named { replacing(world, &[Main, Second]) } else { intent };
    recover(world, Main, left, intent).await;
    world.settle(Main).await;
    meet(world);
    await_fences(world, Second).await;
    if is_named {
        tally::count(Event::AbandonedRecoveryNamed);
    } else {
        tally::count(Event::ConflictingRecoveries);
        retire_non_members(world);
        await_fences(world, Main).await;
        recover(world, Main, &world.members(Main), replacing(world, &[Main, Second])).await;
    }
    go_on(world).await;
}

/// Lost nodes that have finished removing a survivor would fence the survivors, so docs/recovery.md
/// has the operator wipe them.
fn wipe_if_needed(world: &mut World) {
    let maps = world.history.newest_of_replaced(Main);
    let is_removed = |&it: &MachineId| maps.iter().any(|map| map.was_removed(world.node(it)));
    if world.history.survivors(Main).iter().any(is_removed) {
        tracing::info!("the lost nodes have removed a survivor, and are wiped");
        world.at(Second).into_iter().for_each(|it| world.retire(it));
    }
}

/// The sites come in reach of each other. Sometimes only one node of the second does, and it must
/// tell the others.
fn meet(world: &mut World) {
    let mut reached = world.at(Second);
    let map = world.history.newest(Main);
    let known = reached.iter().copied().filter(|&it| map.was_given_up(world.node(it)));
    if let Some(only) = choose(known).filter(|_| percent(30)) {
        reached = vec![only];
    }
    tracing::info!(?reached, "are in reach again");
    world.network.join(&reached, &world.at(Main));
}

/// Every node of the site must be fenced, and still be so after a restart with no peer to tell it.
async fn await_fences(world: &mut World, site: Site) {
    let is_fenced = |world: &World, it| matches!(world.standing(it), Some(Standing::Fenced { .. }));
    let deadline = Instant::now() + TIME_LIMIT;
    while !world.at(site).into_iter().all(|it| is_fenced(world, it)) {
        assert!(Instant::now() < deadline, "not every node is fenced: {}", world.states(site));
        world.start_all(&world.in_use());
        sleep(CHECK_INTERVAL).await;
    }
    let (Some(machine), all) = (choose(world.at(site)), world.in_use()) else { return };
    sleep(CHECK_INTERVAL).await;
    tally::count(Event::Fenced);
    world.network.cut_apart(&[machine], &all);
    restart(world, &[machine]);
    sleep(CHECK_INTERVAL).await;
    assert!(is_fenced(world, machine), "machine {machine} has forgotten that it is fenced");
    world.network.join(&all, &all);
}

/// The recovered cluster must be healthy, and survive what any other does.
async fn go_on(world: &mut World) {
    some_of(&world.at(Second), 70).into_iter().for_each(|it| world.retire(it));
    world.settle(Main).await;
    if percent(40) {
        use Fault::{AddNode, Isolate, Kill, KillAll, OldDisk};
        for faults in [THEMES[0], &[AddNode, AddNode, Kill], &[KillAll, OldDisk, Isolate]] {
            Storm::new(world, Main).rage(faults).await;
            world.settle(Main).await;
        }
    }
}

/// New machines with copies of these disks, whose configs list each other.
fn copy_folders(world: &mut World, originals: &[MachineId], site: Site) -> Vec<MachineId> {
    tracing::info!(?originals, "are copied");
    let nodes: Vec<_> = originals.iter().map(|&it| world.node(it)).collect();
    let mut founders = world.founders.clone();
    for founder in &mut founders {
        let copy = nodes.iter().position(|&node| node == founder.id);
        let machine = copy.map_or(NOWHERE + founder.id as usize, |it| world.machines.len() + it);
        *founder = member(founder.id, machine, founder.rack.clone());
    }
    let copy = |&original| {
        let mut copy = world.twin_of(original);
        (copy.config.members, copy.site) = (founders.clone(), site);
        world.add(copy)
    };
    originals.iter().map(copy).collect()
}

/// These machines become the second site, out of the others' reach.
fn lose(world: &mut World, lost: &[MachineId], are_stopped: bool) {
    tracing::info!(?lost, are_stopped, "are lost");
    world.network.cut_apart(lost, &all_but(world, lost));
    for &machine in lost {
        world.machines[machine].site = Second;
        if are_stopped {
            world.kill(machine);
        }
    }
}

fn replacing(world: &World, sites: &[Site]) -> Intent {
    Intent::Replace(sites.iter().filter_map(|&site| world.history.lineage(site)).collect())
}

/// A node that was never added belongs to no lineage in particular.
fn retire_non_members(world: &mut World) {
    let members = world.members(Main);
    for machine in world.at(Main).into_iter().filter(|it| !members.contains(it)) {
        world.retire(machine);
    }
}

fn restart(world: &mut World, machines: &[MachineId]) {
    machines.iter().for_each(|&it| world.kill(it));
    world.start_all(machines);
}

fn all_but(world: &World, excluded: &[MachineId]) -> Vec<MachineId> {
    world.in_use().into_iter().filter(|it| !excluded.contains(it)).collect()
}
