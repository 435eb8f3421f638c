//! `braidstream force-election`: the one way to trade acknowledged writes for availability.

use std::collections::{BTreeMap, BTreeSet};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use braidstream_cluster::{PossibleLoss, WaitReason, name_nodes, nothing_is_lost_unless};
use braidstream_control::{Forcing, Takeover};
use braidstream_runtime::admin::{Admin, ClusterStatus, NodeState, NodeStatus};

use crate::target::Target;
use crate::terminal::print;
use crate::waiting::Progress;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Several elections, and the start of a voter.
const LEADER_PATIENCE: Duration = Duration::from_secs(3);
const UNCHANGED: &str = "nothing was changed. Starting the missing nodes ends the wait with no \
    loss. To go on without them instead, add --accept-data-loss";

#[derive(clap::Args)]
pub struct Args {
    // It gains service without the lost nodes, at once. It is off because acknowledged writes may go.
    // Turn it on once the dry run has been read: journal/k43-force-beside-running-nodes.md.
    /// Go ahead. Without this, only list what may be lost
    #[arg(long)]
    accept_data_loss: bool,

    #[command(flatten)]
    target: Target,
}

pub fn run(args: Args) -> Result<()> {
    let admin = args.target.admin()?;
    let status = await_leader(&admin)?;
    // The dry run is another process, so the nodes keep its list.
    let consent = |missing: BTreeSet<u32>, is_needed: bool| {
        let unlisted = admin.swap_listed(&status, Some(&missing));
        ensure!(args.accept_data_loss || !is_needed, UNCHANGED);
        ensure!(
            unlisted.is_empty() || !is_needed,
            "nothing was changed: the last dry run did not list the loss of {}. Start what is down, \
             or read the list above and run this again",
            name_nodes(&unlisted)
        );
        Ok(())
    };
    if status.raft_leader.is_some() {
        force(&admin, consent)?;
    } else {
        force_after(&admin, &take_over(&admin, &status, consent)?)?;
    }
    if args.accept_data_loss {
        admin.swap_listed(&status, None);
    }
    Ok(())
}

/// `consent` is given the nodes whose copies are missing, and whether there is anything to do.
fn force(admin: &Admin, consent: impl Fn(BTreeSet<u32>, bool) -> Result<()>) -> Result<()> {
    let forcing = admin.plan_force()?;
    if forcing == Forcing::default() {
        consent(BTreeSet::new(), false)?;
        return Ok(print("no partition is waiting for a lost copy; nothing was changed")?);
    }
    print_plan(&forcing)?;
    let missing = forcing.losses.iter().flat_map(|loss| &loss.missing);
    consent(missing.chain(forcing.left_out.keys()).copied().collect(), true)?;
    carry_out(admin, forcing)
}

fn force_after(admin: &Admin, takeover: &Takeover) -> Result<()> {
    let attempt = || {
        let forcing = admin.plan_force()?;
        print_plan(&forcing)?;
        if let Some(id) = takeover.survivors.iter().find(|id| forcing.left_out.contains_key(id)) {
            bail!("node {id} has died since the takeover, which did not list that loss; start it");
        }
        carry_out(admin, forcing)
    };
    // The copies are still settling, so the plan can change under a first attempt.
    attempt().or_else(|_| attempt()).map_err(|error| {
        let cause = format!("{error:#}").replace("nothing was changed", "no election was forced");
        anyhow!(
            "the takeover is done, and the nodes that it gave up stop for good if they are connected. \
             Run this again to finish, since {cause}"
        )
    })
}

fn print_plan(forcing: &Forcing) -> Result<()> {
    print_losses(&forcing.losses)?;
    if !forcing.uncounted.is_empty() {
        let dead = name_nodes(&forcing.uncounted);
        print(&format!("holds go on without the clocks of {dead}, whose copies are rebuilt"))?;
    }
    if let count @ 1.. = forcing.without_room {
        print(&format!("{count} partitions go on waiting: their second copies would not fit"))?;
    }
    Ok(())
}

fn carry_out(admin: &Admin, forcing: Forcing) -> Result<()> {
    let (count, without_room) = (forcing.losses.len(), forcing.without_room);
    admin.force(forcing)?;
    print(&format!("forced the elections of {count} partitions"))?;
    ensure!(
        without_room == 0,
        "{without_room} partitions still wait for the memory for a second copy. Delete keys, add \
         nodes, or restart the nodes in turn with a higher `memory_limit`"
    );
    Ok(())
}

/// Just after a loss, the leader has yet to declare the deaths, or to find that it has no majority.
fn await_leader(admin: &Admin) -> Result<ClusterStatus> {
    let started = Instant::now();
    loop {
        let status = admin.status()?;
        let is_unnoticed =
            |it: &NodeStatus| it.state == NodeState::Down && status.map.is_alive(it.id);
        let is_current = status.raft_leader.is_some() && !status.nodes.iter().any(is_unnoticed);
        if is_current || started.elapsed() > LEADER_PATIENCE {
            return Ok(status);
        }
        sleep(POLL_INTERVAL);
    }
}

/// Gives the survivors a Raft group of their own. Returns when their elections have gone as far as
/// they can unforced.
fn take_over(
    admin: &Admin,
    before: &ClusterStatus,
    consent: impl Fn(BTreeSet<u32>, bool) -> Result<()>,
) -> Result<Takeover> {
    let planned = admin.plan_takeover()?;
    print(&describe(&planned.takeover))?;
    if lacks_room(before, &planned.takeover) {
        print(
            "their second copies will probably not fit in the survivors' memory, and the partitions \
             that keep too few would then go on waiting",
        )?;
    }
    let Takeover { left_out, blank, .. } = &planned.takeover;
    consent(left_out.keys().chain(blank).copied().collect(), true)?;
    admin.take_over(&planned)?;
    let plan = planned.takeover;
    let mut progress = Progress::new("nodes");
    loop {
        let status = admin.status().context("the takeover is done; run this again to finish")?;
        let is_ready = |&&id: &&u32| {
            let is_up = |it: &NodeStatus| it.state == NodeState::Up && it.incarnation != 0;
            status.map.is_alive(id) && status.node(id).is_some_and(is_up)
        };
        let ready = plan.survivors.iter().filter(is_ready).count();
        progress.set(ready, plan.survivors.len());
        if ready == plan.survivors.len() && has_only_lasting_waits(&status, &plan) {
            return Ok(plan);
        }
        progress.explain(&status, || vec!["if a survivor has died, run this command again".into()]);
        sleep(POLL_INTERVAL);
    }
}

/// An estimate, by the mean size of a copy. Survivors that have restarted have loaded none yet.
fn lacks_room(status: &ClusterStatus, plan: &Takeover) -> bool {
    let (mut used, mut limit, mut copies) = (0, 0, 0);
    for node in plan.survivors.iter().filter_map(|&id| status.node(id)) {
        used += node.usage.memory_bytes;
        limit += node.usage.memory_limit_bytes;
        copies += status.map.partitions_using(node.id).count() as u64;
    }
    let needed = used.checked_div(copies).unwrap_or(0) * plan.with_minority as u64;
    plan.survivors.len() > 1 && needed > limit.saturating_sub(used)
}

fn has_only_lasting_waits(status: &ClusterStatus, plan: &Takeover) -> bool {
    let lasting = [WaitReason::NodesDown, WaitReason::CopiesLost];
    let waits = status.waiting.iter().filter(|waiting| lasting.contains(&waiting.reason));
    status.raft_leader.is_some()
        && !plan.given_up.iter().any(|&id| status.map.is_alive(id))
        && waits.map(|waiting| waiting.partitions.len()).sum::<usize>() == status.without_active
}

fn describe(plan: &Takeover) -> String {
    let mut lines =
        vec![format!("there is no Raft leader, so {} must take over", name_nodes(&plan.survivors))];
    if !plan.given_up.is_empty() {
        lines.push(format!(
            "given up for good: {}. Make sure that they are off: all that they still acknowledge is lost",
            name_nodes(&plan.given_up)
        ));
    }
    let moved = plan.left_out.iter().filter(|(id, _)| plan.survivors.contains(id));
    lines.extend(
        moved.map(|(id, old)| format!("node {id} has moved. Make sure that it is off at {old}")),
    );
    if !plan.blank.is_empty() {
        lines.push(format!("with an empty data folder: {}", name_nodes(&plan.blank)));
    }
    // The survivors cannot open their copies until they have a leader, so those have not been seen.
    let unseen = format!(
        "keep most of their copies: writes may be lost if a disk of {} was replaced, restored or \
         damaged, or if other nodes have gone on without them",
        name_nodes(&plan.survivors)
    );
    let outcomes = [
        (plan.with_majority, unseen),
        (plan.with_minority, "keep too few copies: their last writes may be lost".into()),
        (plan.with_no_copy, "keep no copy: all their keys are lost".into()),
    ];
    let outcomes = outcomes.into_iter().filter(|(count, _)| *count > 0);
    lines.extend(outcomes.map(|(count, outcome)| format!("{count} partitions {outcome}")));
    lines.join("\n")
}

/// A line for each partition that may really lose writes, and then the sums.
fn print_losses(losses: &[PossibleLoss]) -> Result<()> {
    let (mut at_risk, mut safe) = (0, BTreeMap::<Vec<u32>, usize>::new());
    for loss in losses {
        if let Some(mut doubted) = loss.safe_unless.clone() {
            doubted.sort_unstable();
            *safe.entry(doubted).or_default() += 1;
        } else {
            at_risk += 1;
            print(&loss.to_string())?;
        }
    }
    for (doubted, count) in safe {
        print(&format!("{count} partitions: {}", nothing_is_lost_unless(&doubted)))?;
    }
    if at_risk > 0 {
        print(&format!("{at_risk} partitions: acknowledged writes may be lost"))?;
    }
    Ok(())
}
