//! Rule N3: a member's old disk runs with snapshots of its peers, at addresses that those have left.

use std::mem::replace;

use braidstream_control::Standing;
use tokio::time::{Instant, sleep};

use crate::dice::{pick, spread};
use crate::disk::MemoryDisk;
use crate::history::Site::Main;
use crate::network::MachineId;
use crate::tally::{self, Event};
use crate::world::{CHECK_INTERVAL, TIME_LIMIT, World};

/// Seeds from this one on tell this story.
pub const FIRST_SNAPSHOT_SEED: u64 = 4_000_000_000;

/// The member then restarts in its own cluster. If it has served, it must be fenced. Otherwise it
/// may catch up, and must then have the cluster's own maps.
pub async fn run_with_snapshots(mut world: World) {
    let old = world.members(Main);
    // The founding's storm may have left fewer, and then a move needs `recover`.
    if old.len() != 3 {
        return;
    }
    let (member, left) = (old[0], &old[1..]);
    let snapshots = Vec::from_iter(old.iter().map(|&it| world.machines[it].disk.copy()));
    for &machine in left {
        for _ in 0..pick(&[0, 0, 1, 2]) {
            world.reboot(world.leader().unwrap_or(machine));
            world.settle(Main).await;
        }
        let moved = world.twin_of(machine);
        world.retire(machine);
        world.add(moved);
        world.settle(Main).await;
    }
    world.reboot(member);
    let mut real = world.at(Main);
    real.retain(|&it| it != member);
    world.network.cut_apart(&old, &real);
    for (&machine, disk) in old.iter().zip(snapshots) {
        world.reboot(machine);
        (world.machines[machine].disk, world.machines[machine].is_retired) = (disk, false);
    }
    let has_served = run_apart(&mut world, &old, member).await;
    left.iter().for_each(|&it| world.retire(it));
    world.reboot(member);

    world.history.allow_fencing(member);
    world.network.join(&old, &real);
    world.start(member);
    let deadline = Instant::now() + TIME_LIMIT;
    while !matches!(world.standing(member), Some(Standing::Fenced { .. })) {
        if is_registered(&world, member) {
            assert!(!has_served, "it has passed for a plain old disk");
            tally::count(Event::CaughtUpAfterSnapshots);
            return lead_in_turn(&mut world).await;
        }
        assert!(Instant::now() < deadline, "it is not fenced: {}", world.states(Main));
        sleep(CHECK_INTERVAL).await;
    }
    tally::count(Event::FencedAfterSnapshots);
    world.reboot(member);
    world.machines[member].disk = MemoryDisk::default();
    world.settle(Main).await;
}

/// Returns whether `member` served. What they do is not held against the real cluster's history.
async fn run_apart(world: &mut World, machines: &[MachineId], member: MachineId) -> bool {
    let fork = world.history.fork(machines);
    let real = replace(&mut world.history, fork);
    world.start_all(machines);
    world.history = real;
    sleep(spread(&[600, 1200, 3000])).await;
    is_registered(world, member)
}

fn is_registered(world: &World, machine: MachineId) -> bool {
    world.process(machine).is_some_and(|it| it.incarnation.get().is_some())
}

/// A voter's own Raft log shows in the maps only once it leads.
async fn lead_in_turn(world: &mut World) {
    for _ in 0..3 {
        world.settle(Main).await;
        world.leader().into_iter().for_each(|leader| world.reboot(leader));
    }
    world.settle(Main).await;
}
