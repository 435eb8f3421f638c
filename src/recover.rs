//! `braidstream recover`: starts a new lineage from existing data folders.

use std::collections::BTreeSet;
use std::io::stdin;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail, ensure};
use braidstream_cluster::{LineageId, WaitReason, Waiting, name_nodes};
use braidstream_config::Address;
use braidstream_control::{Intent, LISTENING_TIME, RecoveryPlan, Remains};
use braidstream_runtime::admin::{Admin, ClusterStatus, NodeState, NodeStatus};

use crate::force;
use crate::target::Credentials;
use crate::terminal::{print, warn};
use crate::waiting::Progress;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A survivor may be silent for this long, which is enough for a restart.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(10);
const LINEAGE_DIGITS: usize = 16;
/// Enough for the elections that new links bring about.
const SETTLING_PAUSE: Duration = Duration::from_secs(1);
const MIN_LINEAGE_DIGITS: usize = 4;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("intent").required(true))]
pub struct Args {
    /// Run the nodes as a copy, such as a drill. The original is not affected
    #[arg(long, group = "intent")]
    copy: bool,

    /// Go on in place of this lineage, as `status` shows it. Its other nodes are fenced for good
    #[arg(long, group = "intent", value_name = "LINEAGE,...", value_delimiter = ',')]
    #[arg(value_parser = parse_lineage)]
    replace: Vec<String>,

    /// The client address of every node that goes on
    #[arg(long, required = true, value_name = "HOST:PORT,...", value_delimiter = ',')]
    nodes: Vec<Address>,

    // It gains service without the lost nodes, at once. It is off because acknowledged writes may go.
    // Turn it on once the plan has been read: journal/recover-command.md.
    /// Go on although members are left out, or have lost data, or another lineage's writes are lost
    #[arg(long)]
    accept_data_loss: bool,

    // It lets a script run the command. It is off because a mistaken --replace fences the real
    // cluster. Turn it on for scripted drills: journal/recover-command.md.
    /// Do not ask for confirmation
    #[arg(long)]
    yes: bool,

    #[command(flatten)]
    credentials: Credentials,
}

pub fn parse_lineage(text: &str) -> Result<String> {
    ensure!(
        (MIN_LINEAGE_DIGITS..=LINEAGE_DIGITS).contains(&text.len())
            && text.bytes().all(|digit| digit.is_ascii_hexdigit()),
        "give at least the first {MIN_LINEAGE_DIGITS} hex digits of the lineage that `status` shows"
    );
    Ok(text.to_ascii_lowercase())
}

pub fn run(args: Args) -> Result<()> {
    let admin = args.credentials.admin(&args.nodes)?;
    if !args.copy {
        // Nodes that have only just started have yet to be called by a cluster that has gone on.
        admin.remains()?;
        sleep(LISTENING_TIME);
    }
    let remains = admin.remains()?;
    let intent = if args.copy {
        Intent::Copy
    } else {
        let lineages = args.replace.iter().map(|digits| find_lineage(digits, &remains));
        Intent::Replace(lineages.collect::<Result<_>>()?)
    };
    let plan = admin.plan_recovery(&intent, &remains)?;
    // A drill gives up nothing of its original, and its snapshots are seldom of one moment.
    let old = if args.copy { Vec::new() } else { admin.old_folders(&plan)? };
    let may_lose_writes = may_lose_writes(&plan, &old);
    print(&describe(&plan, &intent, &old))?;
    if plan.with_minority > 0 && lacks_room(&admin.status()?, &plan) {
        print(
            "their second copies will probably not fit on the survivors, and the partitions \
             that keep too few would then go on waiting",
        )?;
    }
    ensure!(
        args.accept_data_loss || !may_lose_writes,
        "nothing was changed. Only a recovery of every member, with the latest data of the latest \
         lineage, loses nothing. To go on as listed instead, add --accept-data-loss"
    );
    if !args.yes {
        confirm()?;
        // A node that is left out may have been started while the question was open.
        admin.plan_recovery(&intent, &remains)?;
    }
    let lineage = LineageId(rand::random());
    admin.recover(&intent, &plan, lineage)?;
    finish(&admin, &plan, lineage, may_lose_writes).map_err(|error| {
        let cause = format!("{error:#}").replace("nothing was changed", "no election was forced");
        anyhow!(
            "the recovery is done, and made lineage {lineage}, but not every partition serves: \
             {cause}. Once that is mended, `braidstream force-election` finishes"
        )
    })?;
    if intent != Intent::Copy && !plan.left_out.is_empty() {
        print(&clean_up(&plan))?;
    }
    Ok(print(&format!("recovered as lineage {lineage}"))?)
}

/// A lineage that none of the nodes has heard of must be given in full.
fn find_lineage(digits: &str, remains: &[Remains]) -> Result<LineageId> {
    if digits.len() == LINEAGE_DIGITS {
        return Ok(LineageId(u64::from_str_radix(digits, 16)?));
    }
    let lineages = || remains.iter().flat_map(Remains::lineages);
    let known = lineages().flat_map(|it| it.replaces.iter().chain([&it.id]));
    let mut matches = BTreeSet::from_iter(known.filter(|id| id.to_string().starts_with(digits)));
    match (matches.pop_first(), matches.is_empty()) {
        (Some(&id), true) => Ok(id),
        (Some(_), false) => bail!("nothing was changed: several lineages start with {digits}"),
        (None, _) => {
            let held = BTreeSet::from_iter(lineages().map(|it| it.id.to_string()));
            bail!(
                "nothing was changed: no lineage of these nodes starts with {digits}; they have [{}]",
                Vec::from_iter(held).join(", ")
            )
        }
    }
}

/// `old` are the survivors whose folders are known to be old.
fn may_lose_writes(plan: &RecoveryPlan, old: &[u32]) -> bool {
    !plan.given_up.is_empty()
        || !plan.rivals.is_empty()
        || !old.is_empty()
        || !plan.blank.is_empty()
        || plan.with_minority + plan.with_no_copy > 0
}

fn confirm() -> Result<()> {
    warn("Type yes to go on:");
    let mut answer = String::new();
    stdin().read_line(&mut answer)?;
    ensure!(answer.trim() == "yes", "nothing was changed. Answer yes, or in a script give --yes");
    Ok(())
}

fn describe(plan: &RecoveryPlan, intent: &Intent, old: &[u32]) -> String {
    let (survivors, given_up) = (name_nodes(&plan.survivors), name_nodes(&plan.given_up));
    let mut lines = Vec::new();
    if let Intent::Copy = intent {
        lines.push(format!(
            "{survivors} will run as a copy of lineage {}, which is not affected",
            plan.from
        ));
        if !plan.given_up.is_empty() {
            lines.push(format!("left out of the copy: {given_up}"));
        }
    } else {
        lines.push(format!(
            "{survivors} will replace lineage {}, which is then fenced for good",
            plan.from
        ));
        let others = plan.replaces.iter().filter(|&&id| id != plan.from);
        let others = Vec::from_iter(others.map(LineageId::to_string));
        if !others.is_empty() {
            lines.push(format!("also fenced: {}", others.join(", ")));
        }
        for rival in &plan.rivals {
            lines.push(format!("all that lineage {rival} has acknowledged is lost"));
        }
        if !plan.given_up.is_empty() {
            lines.push(format!(
                "given up for good: {given_up}. Make sure that they are off: all that they still \
                 acknowledge is lost"
            ));
        }
        for (id, old) in plan.left_out.iter().filter(|(id, _)| plan.survivors.contains(id)) {
            lines.push(format!("node {id} has moved. Make sure that it is off at {old}"));
        }
        if !plan.left_out.is_empty() {
            lines.push(format!("by going on you state that no old node runs. {}", clean_up(plan)));
        }
    }
    if !plan.blank.is_empty() {
        lines.push(format!("with an empty data folder: {}", name_nodes(&plan.blank)));
    }
    if !old.is_empty() {
        lines.push(format!("with a data folder that is known to be old: {}", name_nodes(old)));
    }
    lines.extend(describe_partitions(plan, old));
    lines.join("\n")
}

/// Nodes that are off cannot be told of the recovery: journal/old-machines.md.
fn clean_up(plan: &RecoveryPlan) -> String {
    format!(
        "At {}, disable the old nodes' units and move their `data` away before clients can reach \
         them again. Old nodes that start out of the survivors' reach sell the same seats twice",
        Vec::from_iter(plan.left_out.values().map(String::as_str)).join(", ")
    )
}

/// The nodes cannot open their copies until they have a leader, so those have only been counted.
fn describe_partitions(plan: &RecoveryPlan, old: &[u32]) -> Vec<String> {
    if !may_lose_writes(plan, old) {
        return vec![
            "no member is left out: every write that these data folders hold is kept".into(),
        ];
    }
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
    outcomes.map(|(count, outcome)| format!("{count} partitions {outcome}")).collect()
}

/// It goes by the capacities on record, which survivors that have restarted may no longer have.
fn lacks_room(status: &ClusterStatus, plan: &RecoveryPlan) -> bool {
    !braidstream_cluster::Room::has_majorities_on(&status.map, |id| plan.survivors.contains(&id))
}

/// Returns once every partition serves. It `may_force` elections if the plan warned of losses.
fn finish(admin: &Admin, plan: &RecoveryPlan, lineage: LineageId, may_force: bool) -> Result<()> {
    let waiting = await_elections(admin, plan, lineage)?;
    if waiting.is_empty() {
        return Ok(());
    }
    let causes = Vec::from_iter(waiting.iter().map(Waiting::to_string));
    ensure!(may_force, causes.join("; "));
    let attempt = || {
        let forcing = admin.plan_force()?;
        force::print_plan(&forcing)?;
        if let Some(id) = plan.survivors.iter().find(|id| forcing.left_out.contains_key(id)) {
            bail!("node {id} has died since, and the plan did not list that loss; start it");
        }
        force::carry_out(admin, forcing)
    };
    // The copies are still settling, so the list can change under an attempt.
    let again = |_| {
        sleep(SETTLING_PAUSE);
        attempt()
    };
    attempt().or_else(again).or_else(again).or_else(again)
}

/// Waits until the elections have gone as far as they can unforced. Returns what still waits.
fn await_elections(admin: &Admin, plan: &RecoveryPlan, lineage: LineageId) -> Result<Vec<Waiting>> {
    let (mut progress, mut all_answered_at) = (Progress::new("nodes"), Instant::now());
    loop {
        let status = admin.status()?;
        let survivors = || plan.survivors.iter().filter_map(|&id| status.node(id));
        if let Some(node) = survivors().find(|node| node.fenced) {
            bail!("node {} {}", node.id, node.unready_reason().unwrap_or_default());
        }
        match survivors().find(|node| node.state == NodeState::Down) {
            Some(node) => ensure!(
                all_answered_at.elapsed() < SILENCE_TIMEOUT,
                "node {} no longer answers; start it",
                node.id
            ),
            None => all_answered_at = Instant::now(),
        }
        let is_ready = |node: &&NodeStatus| {
            node.state == NodeState::Up && node.incarnation != 0 && status.map.is_alive(node.id)
        };
        let is_new_map = status.map.lineage().is_some_and(|it| it.id == lineage);
        let ready = if is_new_map { survivors().filter(is_ready).count() } else { 0 };
        progress.set(ready, plan.survivors.len());
        if ready == plan.survivors.len() && has_only_lasting_waits(&status, &plan.survivors) {
            return Ok(status.waiting);
        }
        progress.explain(&status, Vec::new);
        sleep(POLL_INTERVAL);
    }
}

/// The leader gives its reasons after the map was read, and may since have called a survivor dead.
/// That wait passes, or else the survivor's silence ends the command.
fn has_only_lasting_waits(status: &ClusterStatus, survivors: &[u32]) -> bool {
    let lasts = |waiting: &Waiting| match waiting.reason {
        WaitReason::NodesDown => !waiting.nodes.iter().any(|node| survivors.contains(node)),
        reason => reason.needs_operator(),
    };
    let explained: usize = status.waiting.iter().map(|waiting| waiting.partitions.len()).sum();
    status.raft_leader.is_some()
        && status.waiting.iter().all(lasts)
        && explained == status.without_active
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lasts(reason: WaitReason, nodes: &[u32]) -> bool {
        let (partitions, nodes, risk) = (vec![0], nodes.to_vec(), Default::default());
        let status = ClusterStatus {
            raft_leader: Some(0),
            without_active: 1,
            waiting: vec![Waiting { partitions, nodes, reason, risk, is_given_up: false }],
            ..ClusterStatus::default()
        };
        has_only_lasting_waits(&status, &[0, 1])
    }

    #[test]
    fn a_survivor_that_the_leader_has_just_called_dead_is_waited_for() {
        assert!(!lasts(WaitReason::NodesDown, &[1]));
        assert!(!lasts(WaitReason::NodesDown, &[1, 2]));
        assert!(!lasts(WaitReason::Electing, &[]));
        assert!(lasts(WaitReason::NodesDown, &[2]));
        assert!(lasts(WaitReason::CopiesLost, &[0, 1]));
    }
}
