//! Switchovers back and forth under load, with most keys on disk. In each, a seed picks a fault and the
//! moment at which it strikes.

use std::thread::sleep;
use std::time::Duration;

use braidstream_cluster::SiteRole;
use braidstream_local::Process;
use braidstream_rig::{Rig, until};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::process::Signal;

use crate::contents::assert_equal;
use crate::sites::{attempt, catch_up, command, follow, short_of_memory, start_both};
use crate::traffic::{Traffic, fill, sell_seats};

#[derive(Clone, Copy, Debug)]
enum Fault {
    None,
    KillCommand,
    /// It goes on in the next round, when the sites have changed places.
    FreezeCommand,
    KillFollower,
    KillNode,
    KillSite,
    /// To the commands, that is a cut.
    FreezeSite,
    Cancel,
}

const FAULTS: [Fault; 8] = [
    Fault::None,
    Fault::KillCommand,
    Fault::FreezeCommand,
    Fault::KillFollower,
    Fault::KillNode,
    Fault::KillSite,
    Fault::FreezeSite,
    Fault::Cancel,
];

/// How many of the switchover's steps the maps show.
fn steps_taken(sites: &[Rig; 2]) -> usize {
    let [source, standby] = sites.each_ref().map(|it| it.cluster.admin().site().unwrap().site);
    match (source.role, standby.role) {
        (SiteRole::Selling, _) => standby.switch.iter().count(),
        (SiteRole::Leaving, SiteRole::Following) => 2,
        (SiteRole::Leaving, _) => 3,
        _ => 4,
    }
}

fn switch_back_and_forth(seed: u64, rounds: u64) {
    let (source, standby) = start_both(short_of_memory(3), short_of_memory(3));
    sell_seats(&source, "sold", 1_500);
    fill(&source, seed, 4_000);
    let (mut sites, mut random) = ([source, standby], ChaCha8Rng::seed_from_u64(seed));
    let mut frozen = None::<Process>;
    for round in 0..rounds {
        let fault = FAULTS[(seed + round) as usize % FAULTS.len()];
        let (step, side, node) =
            (random.random_range(0..4), random.random_range(0..2), random.random_range(0..3));
        let mut follower = Some(follow(&sites[0], &sites[1]));
        until("it is a whole copy", || sites[1].status().site.role == SiteRole::Following);
        let traffic = Traffic::start([&sites[0], &sites[1]], seed << 16 | round);
        catch_up(&sites[1]);
        // Once it has ended, it cannot take the next round's switchover for its own.
        if let Some(mut late) = frozen.take() {
            late.signal(Signal::CONT).unwrap();
            until("the late command ends", || late.try_wait().unwrap().is_some());
        }

        let mut switch = Process::spawn(command("switch", &sites[0], &sites[1])).unwrap();
        while steps_taken(&sites) < step && switch.try_wait().unwrap().is_none() {}
        sleep(Duration::from_millis(random.random_range(0..20)));
        match fault {
            Fault::None => {}
            Fault::KillCommand => switch.signal(Signal::KILL).unwrap(),
            Fault::FreezeCommand => switch.pause().unwrap(),
            Fault::KillFollower => follower = None,
            Fault::KillNode => sites[side].cluster.kill(node).unwrap(),
            Fault::KillSite => sites[side].cluster.kill_all().unwrap(),
            Fault::FreezeSite => (0..3).for_each(|it| sites[side].cluster.pause(it).unwrap()),
            Fault::Cancel => _ = attempt("switch --cancel", &sites[0], &sites[1]),
        }
        let struck = format!("{fault:?} after step {step}, on side {side}");
        sleep(Duration::from_millis(random.random_range(0..2_500)));
        (0..3).for_each(|it| _ = sites[side].cluster.resume(it));
        sites[side].cluster.start_stopped().unwrap();
        if let Fault::FreezeCommand = fault {
            frozen = Some(switch);
        } else {
            until("the command ends", || switch.try_wait().unwrap().is_some());
        }
        until("the switchover ends", || {
            attempt("switch", &sites[0], &sites[1]).inspect_err(|it| eprintln!("{it}")).is_ok()
        });
        drop(follower);
        sites.reverse();

        let _follower = follow(&sites[0], &sites[1]);
        sleep(Duration::from_millis(300));
        let (orders, gap) = traffic.check(&sites[0]);
        println!("seed {seed}, round {round}: {struck}; {orders} orders, longest gap {gap:.1?}");
        sites.iter_mut().for_each(|it| _ = it.start_all());
        catch_up(&sites[1]);
        assert_equal(&sites[0], &sites[1]);
    }
    for site in &sites {
        site.verify();
        assert!(site.node_status(0).counters.block_reads > 0, "nothing was read from disk");
    }
}

#[test]
fn switchovers_survive_faults_of_the_commands() {
    switch_back_and_forth(0, 4);
}

#[test]
fn switchovers_survive_faults_of_the_sites() {
    switch_back_and_forth(4, 4);
}

#[test]
#[ignore = "takes a quarter of an hour"]
fn a_hundred_switchovers() {
    switch_back_and_forth(std::env::var("SEED").map_or(1, |it| it.parse().unwrap()), 100);
}
