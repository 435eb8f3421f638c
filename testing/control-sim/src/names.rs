//! The stories in which a node's host name is pointed at a new machine, which needs no command.
//!
//! The new machine has a copy of the disk. The old process still runs and keeps its connections.

use std::sync::Arc;

use braidstream_control::Error;
use futures_util::FutureExt;
use tokio::time::{Instant, sleep};

use crate::dice::{percent, pick, some_of, spread};
use crate::history::Site::Main;
use crate::network::MachineId;
use crate::process::Process;
use crate::tally::{self, Event};
use crate::workload;
use crate::world::{CHECK_INTERVAL, TIME_LIMIT, World};

/// Every peer resolves the name to the new machine at once.
pub async fn repoint(world: &mut World) {
    let members = world.members(Main);
    let machine = pick(&members);
    // Only a peer can tell the old process, and a sole voter would wait for the operator.
    if members.len() == 1 || world.may_need_recovery {
        return;
    }
    let Some(old) = displace(world, machine) else { return };
    await_exit(world, &old).await;
}

/// The leader goes on resolving the name to the old machine, and is cut off from the other peers.
/// Some of those meet the new process, and then change sides. So each side may have a majority, if
/// both processes count.
pub async fn repoint_for_some(world: &mut World) {
    let members = world.members(Main);
    let (machine, Some(leader)) = (pick(&members), world.leader()) else { return };
    if members.len() < 3 || world.may_need_recovery {
        return;
    }
    let without = |all: &[MachineId], some: &[MachineId]| {
        Vec::from_iter(all.iter().copied().filter(|it| !some.contains(it)))
    };
    let stale = if leader == machine { pick(&without(&members, &[machine])) } else { leader };
    let others = without(&members, &[machine, stale]);
    let Some(old) = displace(world, machine) else { return };
    tally::count(Event::NameSplit);
    world.network.cache_name(stale, machine);
    world.network.cut_apart(&[stale], &others);
    world.start(machine);
    sleep(spread(&[100, 300])).await;

    let crossing = if percent(70) { vec![pick(&others)] } else { some_of(&others, 50) };
    world.network.join(&[stale], &crossing);
    if percent(80) {
        world.network.cut_apart(&crossing, &without(&others, &crossing));
    }
    if percent(80) {
        world.network.cut_apart(&crossing, &[machine]);
    }
    for _ in 0..30 {
        for process in world.process(pick(&members)).into_iter().chain([&old]) {
            process.run(workload::commit(process.clone()).map(drop));
        }
        sleep(CHECK_INTERVAL).await;
    }
    world.network.join(&members, &members);
    world.network.expire_names();
    await_exit(world, &old).await;
}

/// Makes way for a new process, and returns the old one.
fn displace(world: &mut World, machine: MachineId) -> Option<Arc<Process>> {
    let old = world.machines[machine].process.take()?;
    tracing::info!(machine, "is replaced behind its name");
    world.machines[machine].disk = old.disk.copy();
    world.machines[machine].boot_record = Arc::default();
    Some(old)
}

/// The cluster must become healthy, and the old process must stop by itself.
async fn await_exit(world: &mut World, old: &Process) {
    world.settle(Main).await;
    let deadline = Instant::now() + TIME_LIMIT;
    while old.is_running() {
        assert!(Instant::now() < deadline, "the old process of machine {} goes on", old.machine);
        sleep(CHECK_INTERVAL).await;
    }
    if old.failure.get() == Some(&Error::Superseded) {
        tally::count(Event::StoppedAsSuperseded);
    }
}
