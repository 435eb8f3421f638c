//! One run: a founding, storms, and sometimes a disaster.

use braidstream_control::RequestError;
use tokio::time::sleep;

use crate::dice::{percent, pick};
use crate::faults::{Fault, Storm, THEMES};
use crate::five_copies::{FIRST_FIVE_COPY_SEED, change_copy_count, outlast_failures};
use crate::history::Site::Main;
use crate::tally::{self, Tally};
use crate::world::{CHECK_INTERVAL, World};
use crate::{disasters, five_copies, names, regions, restarts, snapshots};

pub async fn run(seed: u64) -> Tally {
    if seed >= snapshots::FIRST_SNAPSHOT_SEED {
        snapshots::run_with_snapshots(found(3, 3).await).await;
        return tally::take();
    }
    if seed >= five_copies::FIRST_SLOW_DISK_SEED {
        five_copies::wait_for_a_slow_disk(found(5, 5).await).await;
        return tally::take();
    }
    if seed >= regions::FIRST_REGION_SEED {
        regions::lose_the_leaders_region(seed).await;
        return tally::take();
    }
    let draws_copies = seed >= FIRST_FIVE_COPY_SEED;
    let mut world = match draws_copies {
        true => found(pick(&[5, 5, 6, 7]), pick(&[3, 5, 5])).await,
        false => found(pick(&[1, 2, 3, 3, 3, 3, 3, 4, 4, 5, 5, 6]), 3).await,
    };
    world.trust_boot_records(seed.is_multiple_of(2));
    let ending = rand::random_range(0..20);
    for _ in 0..if ending < 7 { pick(&[0, 1]) } else { pick(&[1, 1, 2]) } {
        if draws_copies && percent(40) {
            change_copy_count(&world).await;
        }
        Storm::new(&mut world, Main).rage(pick(THEMES)).await;
        world.settle(Main).await;
        outlast_failures(&mut world).await;
    }
    match ending {
        0 => disasters::found_again(&mut world).await,
        1 | 2 => disasters::drill(&mut world).await,
        3 => disasters::move_cluster(&mut world).await,
        4..=6 => disasters::lose_site(&mut world).await,
        7 => names::repoint(&mut world).await,
        8..=11 => names::repoint_for_some(&mut world).await,
        12 => restarts::restart_most(&mut world).await,
        13..=15 => restarts::restart_most_without_an_entry(&mut world).await,
        16 | 17 => restarts::reboot_with_two_old_disks(&mut world).await,
        18 => disasters::restart_old_site(&mut world).await,
        _ => {}
    }
    world.in_use().into_iter().for_each(|it| world.kill(it));
    tally::take()
}

async fn found(size: usize, copies: usize) -> World {
    let mut world = World::new(size, copies);
    if size > 1 && percent(5) {
        let (mut present, absent) = (world.in_use(), rand::random_range(..size));
        present.remove(absent);
        world.start_all(&present);
        sleep(CHECK_INTERVAL).await;
        let outcome = world.on(pick(&present), async |it| it.control()?.found(false).await.err());
        let refusal = RequestError::FoundersMissing(vec![world.node(absent)]);
        assert_eq!(outcome.await, Ok(Some(refusal)), "a founding went ahead without a founder");
    }
    world.start_all(&world.in_use());
    if percent(25) {
        use Fault::{Found, Kill, KillAfterWrite, LatePackets};
        let kinds = [Found, Found, Found, Kill, KillAfterWrite, LatePackets];
        Storm::new(&mut world, Main).rage(&kinds[..pick(&[3, 4, 6])]).await;
    }
    world.settle(Main).await;
    world
}
