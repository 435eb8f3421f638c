//! `braidstream rebalance`. The moves live in the cluster map, so this only asks and watches.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use braidstream_cluster::{
    CommandError, Map, NodeInfo, Partition, Placement, Plan, PlanError, Policy, Rebalance, Room,
    forecast, name_nodes, plan_rebalance, plan_rebalance_within,
};
use braidstream_config::Address;
use braidstream_control::node_info;
use braidstream_runtime::admin::{Admin, ClusterStatus};

use crate::redundancy::{describe_preference, describe_tolerance, parse_copies, warn_of_risks};
use crate::target::Target;
use crate::terminal::print;
use crate::waiting::{Progress, pause_after};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How long a new node that a script has only just started may take to answer.
const STARTING_TIME: Duration = Duration::from_secs(3);
/// How long after the last move to wait for its streams to be in step, and how long earlier moves
/// may stand still before a request that could help them goes ahead.
const SETTLING_TIME: Duration = Duration::from_secs(5);
/// How long moves may stand still for want of room. That may last for good.
const TIME_TO_FIND_ROOM: Duration = Duration::from_secs(10);
/// How long moves may stand still for any other reason, such as a dead node. It allows for a restart.
const STANDSTILL_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(clap::Args)]
pub struct Args {
    /// Add the running node with this client address. May be repeated
    #[arg(long, value_name = "ADDR", value_delimiter = ',')]
    add: Vec<Address>,

    /// Move everything off this node, and drop it. May be repeated
    #[arg(long, value_name = "ID", value_delimiter = ',')]
    remove: Vec<u32>,

    /// Move the active of N partitions to nodes that hold no copy of them, keeping the balance
    #[arg(long, value_name = "N", conflicts_with_all = ["add", "remove"])]
    shuffle: Option<usize>,

    /// Give each partition this many copies: 3 or 5
    #[arg(long, value_name = "N", value_parser = parse_copies)]
    #[arg(conflicts_with_all = ["add", "remove", "shuffle", "cancel"])]
    copies: Option<usize>,

    // Spares writes the way to a far rack. Off, since the other racks' nodes then serve no client;
    // turn it on when the racks are regions. See journal/preferred-racks.md.
    /// Keep actives in the first of these racks that can take them. '' clears the preference
    #[arg(long, value_name = "RACK,...")]
    #[arg(conflicts_with_all = ["add", "remove", "shuffle", "cancel"])]
    prefer_racks: Option<String>,

    /// Print the moves, and make none
    #[arg(long)]
    dry_run: bool,

    /// Cancel the moves that are under way
    #[arg(long, conflicts_with_all = ["add", "remove", "shuffle", "dry_run"])]
    cancel: bool,

    #[command(flatten)]
    target: Target,
}

pub fn run(args: Args) -> Result<()> {
    let admin = args.target.admin()?;
    let mut before = admin.status()?;
    if args.cancel {
        return cancel(&admin, &before);
    }
    let add = args.add.iter().map(|address| newcomer(&admin, &before, address));
    let request = match (args.shuffle, args.copies, args.prefer_racks.as_deref().map(split_racks)) {
        (Some(count), ..) => Rebalance::Shuffle(count),
        (_, None, None) => {
            Rebalance::EvenOut { add: add.collect::<Result<_>>()?, remove: args.remove }
        }
        (_, copies, preferred_racks) => Rebalance::SetPolicy { copies, preferred_racks },
    };
    if args.dry_run {
        let plan = admin.rebalance(request.clone(), true)?;
        print_moves(&before, &plan)?;
        print(&format!("dry run: {}", summary(&plan, &before.map, &request)))?;
        return warn_of_racks(&before.map, &plan);
    }
    if before.moves.remaining() > 0 {
        print(&format!("waiting for {} earlier moves", before.moves.remaining()))?;
        before = await_turn(&admin, &request).context("this rebalance has not begun")?;
    }
    let started = Instant::now();
    let plan = loop {
        // An earlier move may have reached its switch-over since the plan was made.
        match admin.rebalance(request.clone(), false) {
            Err(error) if is_stale(&error) && started.elapsed() < SETTLING_TIME => {
                std::thread::sleep(POLL_INTERVAL)
            }
            plan => break plan?,
        }
    };
    print(&summary(&plan, &before.map, &request))?;
    warn_of_racks(&before.map, &plan)?;
    if plan.moves.is_empty() && plan.added.is_empty() && plan.removed.is_empty() {
        return plan.policy.map_or(Ok(()), |it| print_changes(before.map.policy(), &it));
    }
    let only_prefers =
        plan.policy.as_ref().is_some_and(|it| it.copies == before.map.policy().copies);
    if only_prefers && before.moves.remaining() > 0 {
        return follow_actives(&admin, &plan, &before.map);
    }
    let after = watch(&admin, |status, stalled_for| {
        status.map.plan_id() > before.map.plan_id() && is_over(status, stalled_for)
    })?;
    check_outcome(&plan, &before, &after)?;
    let seconds = started.elapsed().as_secs_f64();
    print(&format!("moved {} partitions in {seconds:.1} s", plan.moves.len()))?;
    print_changes(before.map.policy(), after.map.policy())
}

/// Beside moves that are stuck, a new preference is done once the actives have stopped moving.
fn follow_actives(admin: &Admin, plan: &Plan, before: &Map) -> Result<()> {
    let after = watch(admin, |ClusterStatus { map, .. }, stalled_for| {
        map.plan_id() > before.plan_id()
            && stalled_for > SETTLING_TIME
            && map.partitions().all(|(_, it)| it.assignment.handover_to.is_none())
    })?;
    check_policy(plan, &after.map)?;
    print(&format!("{} moves are still waiting", after.moves.remaining()))?;
    print_changes(before.policy(), after.map.policy())
}

fn check_policy(plan: &Plan, after: &Map) -> Result<()> {
    let has_policy = plan.policy.as_ref().is_none_or(|it| it == after.policy());
    ensure!(has_policy, "the change was cancelled or replaced");
    Ok(())
}

fn split_racks(list: &str) -> Vec<String> {
    list.split_terminator(',').map(|rack| rack.trim().to_owned()).collect()
}

fn print_changes(before: &Policy, after: &Policy) -> Result<()> {
    if before.copies != after.copies {
        print(&format!("now {}", describe_tolerance(after.copies, None)))?;
    }
    if before.preferred_racks != after.preferred_racks {
        print(&format!("now {}", describe_preference(&after.preferred_racks)))?;
    }
    Ok(())
}

/// Waits for the earlier moves, unless they are stuck and `request` may be what they need.
fn await_turn(admin: &Admin, request: &Rebalance) -> Result<ClusterStatus> {
    let must_wait = |map: &Map| matches!(plan_rebalance(map, request), Err(PlanError::Busy(_)));
    watch(admin, |status, stalled_for| {
        is_over(status, stalled_for) || (stalled_for > SETTLING_TIME && !must_wait(&status.map))
    })
}

fn is_stale(error: &anyhow::Error) -> bool {
    format!("{error:#}").contains(&CommandError::Stale.to_string())
}

fn warn_of_racks(map: &Map, plan: &Plan) -> Result<()> {
    let staying = map.members().filter(|it| it.is_staying() && !plan.removed.contains(&it.info.id));
    let nodes = Vec::from_iter(staying.map(|member| &member.info).chain(&plan.added).cloned());
    if nodes.iter().any(|node| node.rack.is_some()) {
        let copies = plan.policy.as_ref().unwrap_or(map.policy()).copies;
        warn_of_risks(&forecast(nodes, map.partition_count() as u32, copies)?.rack_risks);
    }
    Ok(())
}

fn cancel(admin: &Admin, before: &ClusterStatus) -> Result<()> {
    admin.cancel_moves()?;
    let after = watch(admin, |status, stalled_for| {
        let is_turning_back = status.map.partitions().any(|(_, it)| it.is_joint());
        status.map.plan_id() > before.map.plan_id()
            && (is_over(status, stalled_for) || (stalled_for > SETTLING_TIME && !is_turning_back))
    })?;
    let (queued, left) = (before.moves.remaining(), after.moves.remaining());
    print(&format!("cancelled {} moves", queued.saturating_sub(left)))?;
    if left > 0 {
        print(&format!("{left} moves rebuild missing copies, and cannot be cancelled"))?;
    }
    print_changes(before.map.policy(), after.map.policy())
}

/// Asks a new node who it is.
fn newcomer(admin: &Admin, cluster: &ClusterStatus, address: &Address) -> Result<NodeInfo> {
    ensure!(cluster.map.is_bootstrapped(), "{}", cluster.problems.join("; "));
    let started = Instant::now();
    let node = loop {
        let node = admin.node_status(&address.to_string(), false);
        if node.is_ok() || started.elapsed() > STARTING_TIME {
            break node;
        }
        std::thread::sleep(POLL_INTERVAL);
    };
    let node = node.context("start the new node first; `init --add` writes its config")?;
    ensure!(
        cluster.nodes.iter().any(|member| member.cluster_id == node.cluster_id),
        "{address} belongs to another cluster; write its config with `init --add`"
    );
    ensure!(
        cluster.nodes.iter().any(|member| member.application == node.application),
        "{address} runs the application {:?}, and this cluster does not",
        node.application
    );
    ensure!(
        node.cluster_partitions as usize == cluster.partitions,
        "{address} has `partitions = {}`, and this cluster has {}; write its config with `init --add`",
        node.cluster_partitions,
        cluster.partitions
    );
    ensure!(
        node.knows_cluster_version(cluster.map.cluster_version()),
        "{address} runs an earlier version, which can no longer join this cluster; upgrade it first"
    );
    ensure!(cluster.map.member(node.id).is_none(), "node {} is already a member", node.id);
    Ok(node_info(&node.member.context("the new node did not give its addresses")?))
}

/// Shows progress until a status `is_done`, given how long the moves have stood still.
fn watch(
    admin: &Admin,
    is_done: impl Fn(&ClusterStatus, Duration) -> bool,
) -> Result<ClusterStatus> {
    let mut progress = Progress::new("moves");
    let (mut last_activity, mut active_at) = (None, Instant::now());
    loop {
        let status = admin.status().context("lost sight of the moves, which go on regardless")?;
        progress.set(status.moves.done(), status.moves.total);
        if is_done(&status, progress.stalled_for()) {
            return Ok(status);
        }
        if last_activity.replace(activity(&status)) != last_activity {
            active_at = Instant::now();
        }
        check_standstill(&status, active_at.elapsed())?;
        progress.explain(&status, || awaited(&status.map));
        pause_after(&status);
    }
}

/// Changes for as long as any move gets further, however large its copy is.
fn activity(status: &ClusterStatus) -> (usize, usize, u64) {
    let filling = status.nodes.iter().filter(|node| node.learners > 0);
    let received = filling.map(|node| node.counters.catch_up_bytes_received).sum();
    (status.moves.done(), status.moves.running, received)
}

fn check_standstill(status: &ClusterStatus, stalled_for: Duration) -> Result<()> {
    ensure!(
        status.lacking_room.is_empty()
            || status.moves.running > 0
            || stalled_for < TIME_TO_FIND_ROOM,
        "{} moves are left, and there is no room for them on {}. They stay queued, and go on \
         once there is: delete keys, free disk space or raise `data_limit`. Then `rebalance` follows them again. \
         `rebalance --cancel` drops all but rebuilds",
        status.moves.remaining(),
        name_nodes(&status.lacking_room)
    );
    ensure!(
        stalled_for < STANDSTILL_TIMEOUT,
        "nothing has moved for {STANDSTILL_TIMEOUT:?}: {}. The moves go on once they can, and \
         `rebalance` then follows them again",
        [awaited(&status.map), status.problems.clone()].concat().join("; ")
    );
    Ok(())
}

/// No move or removal is left, and the cluster has had its time to settle.
fn is_over(status: &ClusterStatus, stalled_for: Duration) -> bool {
    status.moves.remaining() == 0
        && !status.map.members().any(|member| member.removing)
        && (status.is_settled() || stalled_for > SETTLING_TIME)
}

/// What the moves that are left are waiting for. It is never nothing.
fn awaited(map: &Map) -> Vec<String> {
    let mut stages: BTreeMap<&str, (usize, BTreeSet<u32>)> = BTreeMap::new();
    for (_, partition) in map.partitions().filter(|(_, entry)| entry.movement.is_some()) {
        let (stage, nodes) = stage(map, partition);
        let (count, all_nodes) = stages.entry(stage).or_default();
        *count += 1;
        all_nodes.extend(nodes);
    }
    let moves = stages.into_iter().map(|(stage, (count, nodes))| {
        format!("{count} moves {stage} {}", name_nodes(&Vec::from_iter(nodes)))
    });
    let leaving = map.members().filter(|member| member.removing && !map.uses(member.info.id));
    let removals = leaving.map(|it| format!("node {} has yet to leave the Raft group", it.info.id));
    let awaited: Vec<String> = moves.chain(removals).collect();
    if awaited.is_empty() { vec!["the nodes have yet to settle".into()] } else { awaited }
}

/// How far one move has got, and the nodes that it is waiting for.
fn stage(map: &Map, partition: &Partition) -> (&'static str, Vec<u32>) {
    let (assignment, to) = (&partition.assignment, partition.destination());
    let mut newcomers = to.copies.to_vec();
    newcomers.retain(|node| !assignment.copies.contains(node));
    let dead: Vec<u32> = newcomers.iter().copied().filter(|&node| !map.is_alive(node)).collect();
    match partition.active() {
        None => ("need an election among", assignment.copies.to_vec()),
        Some(_) if !dead.is_empty() => ("need the start of", dead),
        Some(active) if assignment.withdrawn_handovers > 0 => {
            ("are retrying a handover that slow commits or a lagging copy held up on", vec![active])
        }
        Some(_) if partition.is_joint() => (
            "are switching over to",
            if newcomers.is_empty() { to.copies.to_vec() } else { newcomers },
        ),
        Some(_) if partition.is_moving() => ("are filling copies on", newcomers),
        Some(_) if newcomers.is_empty() && to.copies.len() < assignment.copies.len() => {
            ("need copies in step on", to.copies.to_vec())
        }
        Some(_) if newcomers.is_empty() => ("are handing over to", vec![to.home]),
        Some(_) => ("are queued for", newcomers),
    }
}

fn check_outcome(plan: &Plan, before: &ClusterStatus, after: &ClusterStatus) -> Result<()> {
    let declines = |node| before.node(node).is_some_and(|it| it.without_room > 0);
    let before = &before.map;
    let leaves = |node: &u32| {
        plan.removed.contains(node) || before.member(*node).is_some_and(|it| !it.is_staying())
    };
    let needs_repair = |map: &Map, id, to: &Placement| {
        let copies = map.assignment(id).map_or(&[][..], |it| &it.copies);
        let must_go = |node: &u32| leaves(node) || (declines(*node) && !to.copies.contains(node));
        copies.len() < to.copies.len() || copies.iter().any(must_go)
    };
    // A repair goes to another node if its target has no room.
    let is_repaired = |id, to| needs_repair(before, id, to) && !needs_repair(&after.map, id, to);
    let undone = plan.moves.iter().filter(|(id, to)| !is_repaired(*id, to)).filter(|(id, to)| {
        after.map.assignment(*id).is_none_or(|now| !to.copies.iter().all(|&n| now.is_held_by(n)))
    });
    let room = Room::for_moves(&after.map);
    let copies = undone.clone().flat_map(|(id, to)| to.copies.iter().map(|&node| (*id, node)));
    let full =
        BTreeSet::from_iter(copies.filter(|&(id, node)| !room.fits(id, node)).map(|it| it.1));
    let (undone, planned) = (undone.count(), plan.moves.len());
    ensure!(
        full.is_empty(),
        "{undone} of the {planned} moves were dropped, since there is no room for them on {}. Every \
         partition keeps its copies. Delete keys, free disk space or raise `data_limit`, and run \
         `rebalance` again",
        name_nodes(&Vec::from_iter(full))
    );
    ensure!(undone == 0, "{undone} of the {planned} moves were cancelled or replaced");
    check_policy(plan, &after.map)?;
    let stayed = plan.removed.iter().find(|&&id| after.map.member(id).is_some());
    ensure!(stayed.is_none(), "the removal of node {} was cancelled", stayed.unwrap_or(&0));
    Ok(())
}

fn summary(plan: &Plan, map: &Map, request: &Rebalance) -> String {
    if plan.moves.is_empty() {
        let is_uneven = plan_rebalance_within(map, Room::default(), request)
            .is_ok_and(|it| !it.moves.is_empty());
        let even = if is_uneven { "as even as the nodes' room allows" } else { "even" };
        return format!("placement is {even}; nothing to move");
    }
    format!(
        "{} partitions to move: {} copies to build, {} actives to hand over",
        plan.moves.len(),
        plan.copies_to_build,
        plan.actives_to_move
    )
}

fn print_moves(status: &ClusterStatus, plan: &Plan) -> Result<()> {
    for (id, to) in &plan.moves {
        let Some(from) = status.map.partition(*id) else { continue };
        print(&format!(
            "partition {id}: active {} -> {}, copies {:?} -> {:?}",
            from.home, to.home, from.assignment.copies, to.copies
        ))?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use braidstream_cluster::Command;
    use braidstream_runtime::admin::NodeStatus;

    use super::*;

    fn on_nodes(ids: [u32; 3]) -> ClusterStatus {
        let info = |id| NodeInfo { id, ..NodeInfo::default() };
        let mut status = ClusterStatus::default();
        status.map.apply(&Command::found(ids.map(info).to_vec(), 1)).unwrap();
        status
    }

    #[test]
    fn moves_that_stand_still_end_the_command_with_what_they_wait_for() {
        let mut status = on_nodes([0, 1, 2]);
        let mut plan = Plan::default();
        plan.moves.push((0, Placement { home: 1, copies: [0, 1, 2].into_iter().collect() }));
        status.map.apply(&plan.into()).unwrap();
        check_standstill(&status, STANDSTILL_TIMEOUT / 2).unwrap();
        let said = check_standstill(&status, STANDSTILL_TIMEOUT).unwrap_err().to_string();
        assert!(said.contains("1 moves need an election among nodes 0, 1"), "{said}");
    }

    #[test]
    fn a_declined_copy_may_end_on_any_other_node() {
        let mut plan = Plan::default();
        plan.moves.push((0, Placement { home: 0, copies: [0, 1, 3].into_iter().collect() }));
        let (mut before, after) = (on_nodes([0, 1, 2]), on_nodes([0, 1, 4]));
        assert!(check_outcome(&plan, &before, &after).is_err());
        before.nodes.push(NodeStatus { id: 2, without_room: 1, ..NodeStatus::default() });
        check_outcome(&plan, &before, &after).unwrap();
        assert!(check_outcome(&plan, &before, &before).is_err());
    }
}
