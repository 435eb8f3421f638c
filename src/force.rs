//! `braidstream force-election`: the one way to trade acknowledged writes for availability.

use std::collections::BTreeMap;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use braidstream_cluster::{PossibleLoss, WaitReason, name_nodes, nothing_is_lost_unless};
use braidstream_control::Takeover;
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
    /// Go ahead. Without this, only list what may be lost
    #[arg(long)]
    accept_data_loss: bool,

    #[command(flatten)]
    target: Target,
}

pub fn run(args: Args) -> Result<()> {
    let admin = args.target.admin()?;
    let mut status = await_leader(&admin)?;
    let takes_over = status.raft_leader.is_none();
    if takes_over {
        status = take_over(&admin, &status, args.accept_data_loss)?;
    }
    let dead: Vec<u32> = status.map.dead_that_stop_holds().iter().map(|it| it.info.id).collect();
    let losses = admin.force_elections(!args.accept_data_loss)?;
    if losses.is_empty() && dead.is_empty() && !takes_over {
        return Ok(print("no partition is waiting for a lost copy; nothing was changed")?);
    }
    print_losses(&losses)?;
    if !dead.is_empty() {
        let dead = name_nodes(&dead);
        print(&format!("holds go on without the clocks of {dead}, whose copies are rebuilt"))?;
    }
    ensure!(args.accept_data_loss, UNCHANGED);
    Ok(print(&format!("forced the elections of {} partitions", losses.len()))?)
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
fn take_over(admin: &Admin, before: &ClusterStatus, is_accepted: bool) -> Result<ClusterStatus> {
    let plan = admin.take_over(None)?;
    let is_running = |&&id: &&u32| before.node(id).is_some_and(|it| it.state != NodeState::Down);
    if let Some(id) = plan.given_up.iter().find(is_running) {
        bail!("node {id} runs, but the other nodes cannot reach it; connect it, or stop it");
    }
    print(&describe(&plan))?;
    ensure!(is_accepted, UNCHANGED);
    admin.take_over(Some(plan.survivors.clone()))?;
    let mut progress = Progress::new("nodes");
    loop {
        let status = admin.status()?;
        let is_ready = |&&id: &&u32| {
            let is_up = |it: &NodeStatus| it.state == NodeState::Up && it.incarnation != 0;
            status.map.is_alive(id) && status.node(id).is_some_and(is_up)
        };
        let ready = plan.survivors.iter().filter(is_ready).count();
        progress.set(ready, plan.survivors.len());
        if ready == plan.survivors.len() && has_only_lasting_waits(&status, &plan) {
            return Ok(status);
        }
        progress.explain(&status, || vec!["if a survivor has died, run this command again".into()]);
        sleep(POLL_INTERVAL);
    }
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
    let outcomes = [
        (
            plan.with_majority,
            format!("keep most of their copies: {}", nothing_is_lost_unless(&plan.survivors)),
        ),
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
