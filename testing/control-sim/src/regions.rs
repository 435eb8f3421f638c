//! The story of a cluster in three regions, whose leader's region is lost.

use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::dice::{percent, pick, up_to};
use crate::history::Site::Main;
use crate::network::MachineId;
use crate::world::World;

/// A billion seeds from this one on tell this story.
pub const FIRST_REGION_SEED: u64 = 2_000_000_000;

const ROUND_TRIPS_MS: [[u64; 3]; 4] = [[1, 2, 2], [12, 55, 65], [90, 150, 210], [200, 250, 300]];
/// A new leader may take this long, and `FAILOVER_ROUND_TRIPS` of the longest round trip.
const FAILOVER_MS: u64 = 1_000;
const FAILOVER_ROUND_TRIPS: u64 = 4;

pub async fn lose_the_leaders_region(seed: u64) {
    let round_trips = ROUND_TRIPS_MS[seed as usize % ROUND_TRIPS_MS.len()];
    let mut world = World::new(pick(&[3, 5]), 3);
    world.network.set_round_trips(round_trips);
    let all = world.in_use();
    world.start_all(&all);
    world.settle(Main).await;

    sleep(Duration::from_secs(3)).await;
    let (leader, version) = (leader_of(&world, &all), world.history.newest(Main).version());
    sleep(Duration::from_secs(5) + up_to(100)).await;
    let is_calm =
        leader_of(&world, &all) == leader && world.history.newest(Main).version() == version;
    assert!(is_calm, "distance alone changed something: {}", world.states(Main));

    let leader = leader.expect("all follow one leader");
    let (lost, rest): (Vec<_>, Vec<_>) = all.iter().partition(|&it| it % 3 == leader % 3);
    if percent(50) {
        world.network.cut_apart(&lost, &rest);
    }
    lost.iter().for_each(|&it| world.reboot(it));
    let lost_at = Instant::now();
    let limit = Duration::from_millis(FAILOVER_MS + FAILOVER_ROUND_TRIPS * round_trips[2]);
    while leader_of(&world, &rest).is_none() {
        assert!(lost_at.elapsed() < limit, "no leader after {limit:?}: {}", world.states(Main));
        sleep(Duration::from_millis(10)).await;
    }
    world.network.join(&lost, &rest);
    world.settle(Main).await;
    all.into_iter().for_each(|it| world.kill(it));
}

/// The one of these machines that they all follow.
fn leader_of(world: &World, machines: &[MachineId]) -> Option<MachineId> {
    let followed = |machine| world.process(machine)?.control()?.raft_status().leader;
    let leads = |&leader: &_| machines.iter().all(|&it| followed(it) == Some(world.node(leader)));
    machines.iter().copied().find(leads)
}
