//! The stories in which every process is killed, and a bare majority of the voters restarts (F9).

use std::sync::Arc;
use std::time::Duration;

use braidstream_cluster::MAX_VOTERS;
use braidstream_control::host::BootRecord;
use futures_util::FutureExt;
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep};

use crate::dice::{percent, pick, spread, up_to};
use crate::history::Site::Main;
use crate::network::MachineId;
use crate::process::Process;
use crate::tally::{self, Event};
use crate::workload;
use crate::world::{CHECK_INTERVAL, TIME_LIMIT, World};

/// The manual's promise for one voter of three.
const VOTE_OUTLASTS_DEATH_BY: Duration = Duration::from_millis(500);

/// They must commit, even if one died a moment before the rest, or dies again as it starts.
/// Unless their boot records are trusted, that takes an operator's word, and nothing happens without it.
/// Only if that one has lost its vote meanwhile must they wait instead, until the missing voter is back.
pub async fn restart_most(world: &mut World) {
    let Some(voters) = settled_voters(world).await else { return };
    let mut most = voters[..=voters.len() / 2].to_vec();
    let first_death = Instant::now();
    if percent(50) {
        world.kill(most[0]);
        sleep(up_to(2000)).await;
        // A group that racks have kept small takes in the other members as soon as a voter dies.
        if voters.len() < MAX_VOTERS {
            most.extend(world.members(Main).into_iter().filter(|it| !voters.contains(it)));
        }
    }
    let most = &most[..];
    let is_staggered = first_death.elapsed() >= VOTE_OUTLASTS_DEATH_BY;
    let may_lose_vote = voters.len() == 3 && is_staggered;
    kill_all(world);
    let version = world.history.newest(Main).version();
    world.start_all(most);
    while percent(60) {
        let machine = pick(most);
        sleep(spread(&[1, 50, 1500])).await;
        match world.process(machine).filter(|_| percent(50)) {
            Some(process) => process.kill_after_write(),
            None => world.kill(machine),
        }
        world.start_all(most);
    }
    let is_trusted = world.machines[most[0]].config.trust_boot_record;
    if !is_trusted && most.len() <= voters.len() / 2 + 1 && !is_staggered {
        commit_for(world, most, Duration::from_secs(3)).await;
        let has_gone_on = world.history.newest(Main).version() > version;
        assert!(!has_gone_on, "unproven voters go on: {}", world.states(Main));
    }
    let mut deadline = Instant::now() + TIME_LIMIT;
    let (mut must_wait, mut vouched_for) = (false, Vec::new());
    loop {
        if !is_trusted && vouch(world, most, &mut vouched_for).await {
            deadline = Instant::now() + TIME_LIMIT;
        }
        must_wait |= may_lose_vote && are_too_few_voters(world, most);
        let commits = world.on(pick(most), workload::commit).await == Ok(true);
        let has_gone_on = commits || world.history.newest(Main).version() > version;
        assert!(!(must_wait && has_gone_on), "too few voters go on: {}", world.states(Main));
        if commits || must_wait && Instant::now() >= deadline {
            break;
        }
        assert!(Instant::now() < deadline, "most voters wait for the rest: {}", world.states(Main));
        world.start_all(most);
        sleep(CHECK_INTERVAL).await;
    }
    tally::count(if must_wait {
        Event::DemotedVoterRestarted
    } else {
        Event::BareMajorityRestarted
    });
    world.settle(Main).await;
}

/// Vouches once for each process of these machines. Returns whether there was a new one.
async fn vouch(world: &World, machines: &[MachineId], done: &mut Vec<Arc<Process>>) -> bool {
    let before = done.len();
    for &machine in machines {
        let Some(process) = world.process(machine).cloned() else { continue };
        if done.iter().any(|it| Arc::ptr_eq(it, &process)) {
            continue;
        }
        let outcome = world.on(machine, async |it| {
            let control = it.control()?;
            control.vouch(control.remains().ticket).await.ok()
        });
        if outcome.await == Ok(Some(())) {
            tally::count(Event::Vouched);
            done.push(process);
        }
    }
    done.len() > before
}

/// Whether one of these machines has logged a set of voters of which they are no majority.
fn are_too_few_voters(world: &World, machines: &[MachineId]) -> bool {
    let controls = machines.iter().filter_map(|&it| world.process(it)?.control());
    controls.flat_map(|it| it.raft_status().voter_sets).any(|voters| {
        machines.iter().filter(|&&it| voters.contains(&world.node(it))).count() * 2 <= voters.len()
    })
}

/// After a power loss, two of the three voters that had some entries have old disks. None may be lost.
/// The third starts late.
pub async fn reboot_with_two_old_disks(world: &mut World) {
    let Some(voters) = settled_voters(world).await else { return };
    let (&[first, second, holder, a, b], all) = (&voters[..], world.members(Main)) else { return };
    tally::count(Event::TwoOldVoters);
    let old_disks = [first, second].map(|it| (it, world.machines[it].disk.copy()));
    let all_but = |some: &[_]| Vec::from_iter(all.iter().copied().filter(|it| !some.contains(it)));
    let spared = &[a, b][..pick(&[0, 1, 2])];
    [a, b].into_iter().for_each(|it| world.kill(it));
    commit_for(world, &all_but(&[a, b]), Duration::from_millis(2500)).await;
    all_but(spared).into_iter().for_each(|it| world.reboot(it));
    old_disks.into_iter().for_each(|(it, disk)| world.machines[it].disk = disk);
    world.may_need_force = true;
    world.start_all(&all_but(&[holder]));
    sleep(up_to(5000)).await;
    world.settle(Main).await;
}

/// One of them has forgotten an entry that the others never had. They must not go on without it.
pub async fn restart_most_without_an_entry(world: &mut World) {
    let Some(voters) = settled_voters(world).await else { return };
    let (most, all) = (&voters[..=voters.len() / 2], world.at(Main));
    let (forgetter, left_out) = (most[0], &most[1..]);
    let informed = Vec::from_iter(all.iter().copied().filter(|it| !left_out.contains(it)));
    let old_disk = world.machines[forgetter].disk.copy();
    let record = world.machines[forgetter].boot_record.clone();
    let is_reverted = !world.machines[forgetter].config.trust_boot_record && percent(50);
    let memory = is_reverted.then(|| record.read());
    if percent(40) {
        // The record and the old disk stay behind, on a machine to which the node will return.
        tally::count(Event::RanOnAnotherMachine);
        world.reboot(forgetter);
        world.settle(Main).await;
    }
    world.network.cut_apart(left_out, &informed);
    commit_for(world, &informed, Duration::from_millis(1500)).await;

    world.kill(forgetter);
    if let Some(memory) = memory {
        tally::count(Event::Reverted);
        record.write(&memory);
    }
    (world.machines[forgetter].disk, world.machines[forgetter].boot_record) = (old_disk, record);
    if percent(50) {
        // It may hear all that it needs, and die before it has caught up.
        world.network.join(&[forgetter], left_out);
        world.start(forgetter);
        world.process(forgetter).inspect(|it| it.set_slow_syncs(Some(100)));
        sleep(up_to(500)).await;
    }
    kill_all(world);
    world.network.join(&all, &all);
    world.start_all(most);
    commit_for(world, most, Duration::from_secs(3)).await;
    world.settle(Main).await;
}

/// In random order, if there are three or more.
pub async fn settled_voters(world: &World) -> Option<Vec<MachineId>> {
    // A change of the voters may not have reached every disk.
    sleep(Duration::from_secs(1)).await;
    let ids = world.process(world.leader()?)?.control()?.raft_status().voters;
    let mut voters = world.members(Main);
    voters.retain(|&it| ids.contains(&world.node(it)));
    voters.shuffle(&mut rand::rng());
    (voters.len() >= 3).then_some(voters)
}

fn kill_all(world: &mut World) {
    world.at(Main).into_iter().for_each(|it| world.kill(it));
}

async fn commit_for(world: &World, machines: &[MachineId], time: Duration) {
    let end = Instant::now() + time;
    while Instant::now() < end {
        if let Some(process) = world.process(pick(machines)) {
            process.run(workload::commit(process.clone()).map(drop));
        }
        sleep(CHECK_INTERVAL).await;
    }
}
