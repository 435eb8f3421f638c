//! One trial: load, the fault, and the wait for the cluster to settle again.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use braidstream_bench::{Load, Options};
use braidstream_local::Plan;
use braidstream_runtime::admin::{Admin, ClusterStatus};

use super::outcome::{Outcome, Sighting};
use super::{Fault, PEAK_RATE, SickArgs};
use crate::lab::{Lab, Sickness};
use crate::record::HEALING_TIME;

const SECONDS_BEFORE: u32 = 3;
const SECONDS_PER_SPELL: u32 = 5;
const KIB_PER_SECOND_AT_PEAK: u64 = 10 << 10;
const OVERLOAD_IN_FLIGHT: u32 = 250_000;
const STATUS_INTERVAL: Duration = Duration::from_millis(200);

pub fn run(args: &SickArgs, number: u32, plan: Plan, interrupted: &AtomicBool) -> Result<Outcome> {
    let needs_proxies = args.fault == Fault::LatePackets;
    let mut lab = if needs_proxies { Lab::open(plan)? } else { Lab::without_proxies(plan)? };
    lab.cluster.start_all()?;
    let is_ready = |status: &ClusterStatus| status.is_settled() && status.raft_leader.is_some();
    let before = lab.cluster.wait_until(HEALING_TIME, is_ready)?;
    let leader = before.raft_leader.context("no Raft leader")?;
    let offset = if number.is_multiple_of(2) { 0 } else { 1 + number / 2 % (args.nodes - 1) };
    let is_shared = matches!(args.fault, Fault::ThrottledDisks | Fault::Overload);
    let victim = (!is_shared).then_some((leader + offset) % args.nodes);

    let load = Load::start(load_options(args, &lab), |_| {})?;
    let begins = Instant::now() + Duration::from_secs(SECONDS_BEFORE.into());
    let (admin, ends) = (lab.cluster.admin(), begins + Duration::from_secs(args.seconds.into()));
    let sightings = std::thread::scope(|scope| {
        let watcher = scope.spawn(|| watch(&admin, victim, begins..ends, interrupted));
        inflict(&mut lab, args, victim, begins, interrupted)?;
        watcher.join().expect("watching does not panic")
    })?;
    lab.repair()?;
    // Nothing has moved that needs the load to come back under.
    if is_shared {
        load.stop();
    }
    let after = lab.cluster.wait_until(HEALING_TIME, ClusterStatus::is_settled)?;
    let settled_after = ends.elapsed();
    load.stop();
    let mut report = load.finish()?;
    report.verdict()?;

    let epochs = |status: &ClusterStatus| -> u64 {
        status.map.partitions().map(|(_, partition)| partition.assignment.epoch).sum()
    };
    let mut during = report.timeline.split_off(SECONDS_BEFORE as usize);
    Ok(Outcome {
        victim,
        is_leader: victim == Some(leader),
        before: report.timeline,
        after: during.split_off(args.seconds as usize),
        during,
        sightings,
        elections: epochs(&after) - epochs(&before),
        settled_after,
    })
}

fn load_options(args: &SickArgs, lab: &Lab) -> Options {
    let options = Options {
        node: lab.cluster.client_address(0),
        workload: args.workload,
        rate: Some(args.rate),
        duration: SECONDS_BEFORE + args.seconds + HEALING_TIME.as_secs() as u32,
        ..Options::default()
    };
    match args.fault {
        Fault::Overload => Options { rate: None, in_flight: OVERLOAD_IN_FLIGHT, ..options },
        _ => options,
    }
}

/// Starts and lifts the fault on the load's whole seconds. It may leave the fault in force.
fn inflict(
    lab: &mut Lab,
    args: &SickArgs,
    victim: Option<u32>,
    begins: Instant,
    interrupted: &AtomicBool,
) -> Result<()> {
    let kib_per_second = (KIB_PER_SECOND_AT_PEAK * args.rate / PEAK_RATE) as u32;
    let sickness = match args.fault {
        Fault::HungSyncs => Sickness::HungSyncs,
        Fault::ThrottledDisk | Fault::ThrottledDisks => Sickness::ThrottledDisk { kib_per_second },
        Fault::LatePackets => Sickness::LatePackets,
        Fault::Stutter => Sickness::Stutter,
        Fault::Overload => return Ok(()),
    };
    let nodes = victim.map_or_else(|| lab.cluster.ids(), |node| vec![node]);
    for second in 0..args.seconds {
        sleep_until(begins + Duration::from_secs(second.into()));
        ensure!(!interrupted.load(Ordering::Relaxed), "interrupted");
        let phase = if args.intermittent { second % (2 * SECONDS_PER_SPELL) } else { second };
        if phase == 0 {
            nodes.iter().try_for_each(|&node| lab.sicken(node, sickness))?;
        } else if args.intermittent && phase == SECONDS_PER_SPELL {
            lab.repair()?;
        }
    }
    Ok(())
}

/// Asks for the status over and over, as an operator would. Returns at the end of `period`.
fn watch(
    admin: &Admin,
    victim: Option<u32>,
    period: std::ops::Range<Instant>,
    interrupted: &AtomicBool,
) -> Result<Vec<Sighting>> {
    let mut sightings = Vec::new();
    admin.status()?;
    sleep_until(period.start);
    while Instant::now() < period.end {
        ensure!(!interrupted.load(Ordering::Relaxed), "interrupted");
        let asked = Instant::now();
        let ClusterStatus { healthy, problems, map, .. } = admin.status()?;
        let slow = map.members().filter(|member| member.slow.is_some());
        let is_victims = |active: Option<u32>| victim.is_some() && active == victim;
        sightings.push(Sighting {
            at: asked - period.start,
            healthy,
            problem: problems.into_iter().next(),
            slow: slow.map(|member| member.info.id).collect(),
            actives: map.partitions().filter(|(_, entry)| is_victims(entry.last_active)).count(),
        });
        sleep_until(period.end.min(asked + STATUS_INTERVAL));
    }
    Ok(sightings)
}

fn sleep_until(deadline: Instant) {
    sleep(deadline.saturating_duration_since(Instant::now()));
}
