//! What an operator is told when the cluster cannot go on by itself: what is missing, what could be
//! lost without it, and the command to type.

use std::collections::BTreeSet;

use braidstream_cluster::{CopiesLeft, Waiting, is_majority, name_nodes, no_write_is_lost_unless};
use braidstream_control::DiskReport;
use braidstream_replication::NodeId;

use crate::admin::{ClusterStatus, NodeState, NodeStatus};

const DRY_RUN: &str = "It lists the losses, and changes nothing until you add --accept-data-loss";

impl ClusterStatus {
    /// If the cluster waits only because restarted nodes cannot show that their disks are intact.
    pub fn advice_to_vouch(&self) -> Option<String> {
        let nodes = Vec::from_iter(match self.raft_leader {
            Some(_) => self.unproven_beside_most_copies(),
            None => self.disk_reports().map(|it| DiskReport::to_vouch_for(&it)).unwrap_or_default(),
        });
        let addresses = Vec::from_iter(nodes.iter().filter_map(|&id| self.address_of(id)));
        (!nodes.is_empty()).then(|| {
            format!(
                "if no disk of {} was replaced, restored or reverted, and no `recover` or \
                 `force-election` has left them out, say so with `braidstream vouch --nodes {}`. \
                 That loses nothing, and the missing nodes may return later",
                name_nodes(&nodes),
                addresses.join(",")
            )
        })
    }

    /// No word helps a partition that has too few live copies to commit.
    fn unproven_beside_most_copies(&self) -> BTreeSet<NodeId> {
        let could_commit = |waiting: &&Waiting| {
            let mut partitions = waiting.partitions.iter().filter_map(|&id| self.map.partition(id));
            partitions.any(|it| is_majority(&it.assignment.copies, |id| self.map.is_alive(id)))
        };
        let waiting = self.waiting.iter().filter(could_commit);
        waiting.flat_map(|it| &it.risk.unproven_nodes).copied().collect()
    }

    /// Of the nodes that run where they belong. `None` while one still follows a leader.
    fn disk_reports(&self) -> Option<Vec<DiskReport>> {
        let running = self.nodes.iter().filter(|it| it.state != NodeState::Down);
        let report = |it: &NodeStatus| match it.knows_cluster_version(4) {
            true => it.disk_report.clone(),
            false => Some(DiskReport::unknown(
                it.id,
                it.lineage.clone(),
                it.incarnation != 0,
                &it.raft_voters,
            )),
        };
        running.filter(|it| !it.needs_operator()).map(report).collect()
    }

    /// For a cluster that has a Raft leader. Each of [`Self::waiting`] says what is at risk.
    pub fn advice_to_force(&self) -> Option<String> {
        let address = self.address_of(self.raft_leader?)?;
        let dead = Vec::from_iter(self.map.dead_that_stop_holds().iter().map(|it| it.info.id));
        let way_on = format!(
            "go on without what is missing, run `braidstream force-election --node {address}`. {DRY_RUN}"
        );
        if dead.is_empty() {
            let is_stuck = self.waiting.iter().any(|it| it.reason.needs_operator());
            return is_stuck.then(|| format!("to {way_on}"));
        }
        let dead = name_nodes(&dead);
        Some(format!("nothing is served without most members, so start {dead}. To {way_on}"))
    }

    /// For a command that needs a Raft leader, and finds none: the advice, and then a line for each
    /// other problem.
    pub fn explain_missing_leader(&self) -> String {
        let advice = self.advice_without_leader();
        let mut problems = self.problems.clone();
        problems.sort_by_key(|problem| *problem != advice);
        problems.extend(self.advice_to_vouch());
        problems.join("\n  ")
    }

    /// It counts what is left as the plan of `recover` does.
    pub fn advice_without_leader(&self) -> String {
        const PROBLEM: &str = "the Raft group has no leader, so nothing can fail over or move";
        let (running, missing): (Vec<_>, Vec<_>) = self
            .nodes
            .iter()
            .filter(|it| !self.map.was_given_up(it.id))
            .partition(|it| it.state != NodeState::Down && !it.fenced);
        let Some(lineage) = running.iter().find_map(|node| node.lineage.as_ref()) else {
            return format!("{PROBLEM}; start its voters");
        };
        let departures = running.iter().map(|it| it.departures).max();
        if running.iter().map(|it| it.heard_departures).max() > departures {
            return "these nodes have no Raft leader, but their data is from before the cluster \
                    moved or removed a node, and it may be serving at other addresses. Switch off \
                    the nodes at addresses that it has left, and ask one of its current nodes"
                .into();
        }
        let addresses =
            running.iter().filter_map(|it| Some(it.member.as_ref()?.client.to_string()));
        let addresses = Vec::from_iter(addresses).join(",");
        let command = format!("`braidstream recover --replace {} --nodes {addresses}`", lineage.id);
        let ids = |nodes: &[&NodeStatus]| Vec::from_iter(nodes.iter().map(|it| it.id));
        let reports = Vec::from_iter(running.iter().filter_map(|it| it.disk_report.clone()));
        // A node with an empty folder shows the lineage of the peers that it has met.
        let has_data = |id| {
            running.iter().any(|it| it.id == id && it.lineage.is_some())
                && !reports.iter().any(|it| it.id == id && it.is_empty())
        };
        let is_any_old = reports.iter().any(|it| it.has_lost_writes(&reports));
        let left = CopiesLeft::of(&self.map, has_data);
        let risk = match missing.len() {
            0 => {
                return format!(
                    "{PROBLEM}. Every node runs, so check the network between their control \
                     ports. If that is sound and this lasts, see what {command} would do"
                );
            }
            _ if left.with_no_copy > 0 => format!(
                "any acknowledged write that only they have is lost, and {} partitions lose all \
                 their keys",
                left.with_no_copy
            ),
            // Two missing nodes may have moved copies since this map.
            1 if left.with_majority > 0 && left.with_minority == 0 && !is_any_old => {
                no_write_is_lost_unless(&ids(&running))
            }
            _ => "any acknowledged write that only they have is lost".into(),
        };
        let missing = name_nodes(&ids(&missing));
        format!(
            "{PROBLEM}. Starting {missing} ends that, and loses nothing. Without {missing}, {risk}. \
             To go on that way for good, run {command}. {DRY_RUN}"
        )
    }
}
