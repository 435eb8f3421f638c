//! What an operator sees while something else goes on.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use braidstream_cluster::Partition;
use braidstream_local::Turn;
use braidstream_rig::Setup;
use braidstream_runtime::admin::{Admin, ClusterStatus};

use crate::on_sale::Loans;

const STATUS_INTERVAL: Duration = Duration::from_millis(200);
const FAILOVER: &str = "partitions failed over";

/// Everything that `status` says against a node, and whether any partition fails over.
pub fn complaints(admin: &Admin, loans: Loans, stop: &AtomicBool) -> BTreeSet<String> {
    let (mut complaints, mut polls) = (BTreeSet::new(), Vec::new());
    while !stop.load(Relaxed) {
        match admin.status() {
            Ok(status) => polls.push(status),
            Err(error) => drop(complaints.insert(format!("no status: {error:#}"))),
        }
        thread::sleep(STATUS_INTERVAL);
    }
    println!("At most {} actives were lent", polls.iter().map(|it| it.lent).max().unwrap_or(0));
    &complaints | &judge(&polls, loans)
}

fn judge(polls: &[ClusterStatus], loans: Loans) -> BTreeSet<String> {
    let mut complaints = BTreeSet::new();
    for (index, status) in polls.iter().enumerate() {
        let (previous, next) = (&polls[index.saturating_sub(1)], polls.get(index + 1));
        let has_failed_over = |(before, after): (&Partition, &Partition)| {
            after.assignment.epoch > before.assignment.epoch + handovers(before, after, loans)
        };
        if pairs(previous, status).any(has_failed_over) {
            complaints.insert(FAILOVER.into());
        }
        // The nodes and the map are not read at one instant, so they can differ by a handover.
        let lent = pairs(previous, status).chain(pairs(status, next.unwrap_or(status)));
        let parties = lent.filter(|(before, after)| is_changing_hands(before, after, loans));
        let parties = BTreeSet::from_iter(parties.flat_map(|(it, _)| it.all_copies()));
        let is_excused = |problem: &str| {
            let late = |node| format!("node {node} has not yet taken up map version");
            parties.iter().any(|node| problem.starts_with(&late(node)))
        };
        let problems = status.problems.iter().filter(|it| it.starts_with("node "));
        complaints.extend(problems.filter(|it| !is_excused(it)).cloned());
    }
    complaints
}

fn pairs<'a>(
    before: &'a ClusterStatus,
    after: &'a ClusterStatus,
) -> impl Iterator<Item = (&'a Partition, &'a Partition)> {
    before.map.partitions().zip(after.map.partitions()).map(|(before, after)| (before.1, after.1))
}

/// How many elections the balancer has asked for: one that was still owed, and one for a new choice.
fn handovers(before: &Partition, after: &Partition, loans: Loans) -> u64 {
    let chosen = before.preferred_active();
    let is_owed = before.active().is_some_and(|it| it != chosen);
    match loans {
        Loans::Forbidden => 0,
        Loans::Allowed => u64::from(is_owed) + u64::from(after.preferred_active() != chosen),
    }
}

fn is_changing_hands(before: &Partition, after: &Partition, loans: Loans) -> bool {
    loans == Loans::Allowed && before.last_active != Some(after.preferred_active())
}

#[test]
fn a_failover_does_not_pass_for_a_loan_even_once_the_actives_are_back() {
    let mut rig = Setup::nodes(3).partitions(16).turn(Turn::shared()).start();
    let [first, second] = [(); 2].map(|()| rig.wait_until(ClusterStatus::is_settled));
    rig.cluster.kill(1).unwrap();
    let has_left = |it: &Partition| it.active().is_some_and(|node| node != 1);
    let away = rig.wait_until(|it| it.map.partitions().all(|(_, it)| has_left(it)));
    rig.cluster.start(1).unwrap();
    let back = rig.wait_until(ClusterStatus::is_settled);
    for polls in [[first, away], [second, back]] {
        assert!(!judge(&polls[..1], Loans::Allowed).contains(FAILOVER));
        assert!(judge(&polls, Loans::Allowed).contains(FAILOVER));
    }
}
