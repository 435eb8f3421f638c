//! Compares the copies of each partition at the same seqno.
//!
//! The active logs a mark, which reaches every copy at the same place in the log. Each copy digests
//! its contents as of the mark, while writes go on.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use braidstream_replication::{NodeId, PartitionId};

use crate::admin::client::{SLOW_TIMEOUT, in_parallel};
use crate::admin::{Admin, ClusterStatus, Digest, NodeState, Request};

/// Marks pin copy-on-write memory until they are digested, so each active has few at a time.
pub const MARKS_PER_NODE: usize = 64;
/// A copy skips a mark if it catches up past it or moves away, and then needs another.
const MAX_ATTEMPTS: u32 = 5;
/// How long a round waits for a digest that no node works on. It doubles with each attempt.
const FIRST_DIGEST_TIMEOUT: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Each copy's digest, if it gave one.
type Copies = BTreeMap<NodeId, Option<Digest>>;
type ByNode = BTreeMap<NodeId, Vec<PartitionId>>;

#[derive(Clone, Debug, Default)]
pub struct Verification {
    pub equal: usize,
    /// Partitions whose copies differ.
    pub different: BTreeMap<PartitionId, BTreeMap<NodeId, Digest>>,
    /// Partitions that could not be compared in full, and the nodes that gave no digest.
    pub unchecked: BTreeMap<PartitionId, Vec<NodeId>>,
}

impl Verification {
    /// Passes only if every copy of every partition was compared, and found equal.
    pub fn verdict(&self) -> Result<()> {
        let first = self.different.keys().next().unwrap_or(&0);
        let count = self.different.len();
        ensure!(count == 0, "the copies of {count} partitions differ, starting with {first}");
        let silent: BTreeSet<_> = self.unchecked.values().flatten().collect();
        ensure!(
            self.unchecked.is_empty(),
            "{} partitions could not be compared in full: no digest from nodes {:?}",
            self.unchecked.len(),
            Vec::from_iter(silent)
        );
        Ok(())
    }

    fn record(&mut self, partition: PartitionId, copies: &Copies) {
        if differ(copies) {
            let given = copies.iter().filter_map(|(&node, &digest)| Some((node, digest?)));
            self.different.insert(partition, given.collect());
        } else if copies.is_empty() || silent(copies).next().is_some() {
            self.unchecked.insert(partition, silent(copies).collect());
        } else {
            self.equal += 1;
        }
    }
}

impl Admin {
    /// Compares all copies. `progress` is told how many partitions are done, and of how many.
    pub fn verify(&self, mut progress: impl FnMut(usize, usize)) -> Result<Verification> {
        let mut status = self.status()?;
        ensure!(status.map.is_bootstrapped(), "{}", status.problems.join("; "));
        self.check_support(&status)?;
        let mut verification = Verification::default();
        let mut queue: VecDeque<_> = status.map.partitions().map(|(id, _)| (id, 1)).collect();
        while !queue.is_empty() {
            let round = take_round(&status, &mut queue);
            let doublings = round.values().max().map_or(0, |attempt| attempt - 1);
            let results = self.compare(&status, &round, FIRST_DIGEST_TIMEOUT * (1 << doublings));
            let mut retrying = false;
            for (partition, copies) in results {
                let attempt = round[&partition];
                if attempt < MAX_ATTEMPTS && may_improve(&status, &copies) {
                    queue.push_back((partition, attempt + 1));
                    retrying = true;
                } else {
                    verification.record(partition, &copies);
                }
            }
            progress(status.partitions - queue.len(), status.partitions);
            if retrying {
                // Gives an election or a handover time to end.
                std::thread::sleep(POLL_INTERVAL * (4 << doublings));
                status = self.status()?;
            }
        }
        Ok(verification)
    }

    /// Fails if no node takes a request for marks, as when the application has no digests.
    fn check_support(&self, status: &ClusterStatus) -> Result<()> {
        let request = Request::Mark { token: 0, partitions: Vec::new() };
        let up = status.nodes.iter().filter(|node| answers(status, node.id));
        let mut taken = Ok(Vec::<PartitionId>::new());
        for address in up.filter_map(|node| status.address_of(node.id)) {
            taken = self.call(&address, &request, SLOW_TIMEOUT);
            if taken.is_ok() {
                break;
            }
        }
        taken.map(drop)
    }

    fn compare(
        &self,
        status: &ClusterStatus,
        round: &BTreeMap<PartitionId, u32>,
        patience: Duration,
    ) -> BTreeMap<PartitionId, Copies> {
        let token = rand::random();
        let mut results = BTreeMap::<_, Copies>::new();
        let mut by_active = ByNode::new();
        for (partition, entry) in status.map.partitions().filter(|(id, _)| round.contains_key(id)) {
            let copies = entry.assignment.copies.iter().chain(&entry.assignment.next_copies);
            results.insert(partition, copies.map(|&node| (node, None)).collect());
            if let Some(active) = entry.active() {
                by_active.entry(active).or_default().push(partition);
            }
        }
        let mark = |partitions| Request::Mark { token, partitions };
        let marked = self.ask_each::<PartitionId>(status, by_active, mark);
        let marked: BTreeSet<_> = marked.into_iter().map(|(_, partition)| partition).collect();

        let (mut last_news, mut efforts) = (Instant::now(), BTreeMap::new());
        loop {
            let mut owed = ByNode::new();
            for (partition, copies) in results.iter().filter(|(id, _)| marked.contains(id)) {
                for node in silent(copies).filter(|&node| answers(status, node)) {
                    owed.entry(node).or_default().push(*partition);
                }
            }
            if owed.is_empty() {
                return results;
            }
            if last_news.elapsed() > patience {
                if !self.any_has_worked(status, &owed, &mut efforts) {
                    return results;
                }
                last_news = Instant::now();
            }
            std::thread::sleep(POLL_INTERVAL);
            let ask = |partitions| Request::Digests { token, partitions };
            for (node, digest) in self.ask_each::<Digest>(status, owed, ask) {
                let slot = results.get_mut(&digest.partition).and_then(|c| c.get_mut(&node));
                if let Some(slot @ None) = slot {
                    *slot = Some(digest);
                    last_news = Instant::now();
                }
            }
        }
    }

    /// Whether one of the nodes has been digesting since `efforts` were read. A large copy takes
    /// longer than any fixed wait, and a new mark would only start it again.
    fn any_has_worked(
        &self,
        status: &ClusterStatus,
        nodes: &ByNode,
        efforts: &mut BTreeMap<NodeId, i64>,
    ) -> bool {
        let readings = in_parallel(nodes.keys(), |&node| {
            let address = status.address_of(node)?;
            Some((node, self.call::<i64>(&address, &Request::DigestEffort, SLOW_TIMEOUT).ok()?))
        });
        let before = efforts.clone();
        efforts.extend(readings.into_iter().flatten());
        *efforts != before
    }

    /// A node that fails to answer contributes nothing, which leaves its partitions for a retry.
    fn ask_each<T: serde::de::DeserializeOwned + Send>(
        &self,
        status: &ClusterStatus,
        by_node: ByNode,
        request: impl Fn(Vec<PartitionId>) -> Request + Sync,
    ) -> Vec<(NodeId, T)> {
        let reachable = by_node.into_iter().filter(|(node, _)| answers(status, *node));
        let answers = in_parallel(reachable, |(node, partitions)| {
            let address = status.address_of(node)?;
            let items: Vec<T> = self.call(&address, &request(partitions), SLOW_TIMEOUT).ok()?;
            Some(items.into_iter().map(move |item| (node, item)))
        });
        answers.into_iter().flatten().flatten().collect()
    }
}

/// Takes up to [`MARKS_PER_NODE`] partitions of each active, with the number of their attempt.
fn take_round(
    status: &ClusterStatus,
    queue: &mut VecDeque<(PartitionId, u32)>,
) -> BTreeMap<PartitionId, u32> {
    let mut round = BTreeMap::new();
    let mut taken = BTreeMap::<_, usize>::new();
    queue.retain(|&(partition, attempt)| {
        let active = status.map.partition(partition).and_then(|entry| entry.active());
        let count = taken.entry(active).or_default();
        *count += 1;
        let fits = active.is_none() || *count <= MARKS_PER_NODE;
        if fits {
            round.insert(partition, attempt);
        }
        !fits
    });
    round
}

/// Another attempt cannot undo a difference, or get a digest out of a node that is down.
fn may_improve(status: &ClusterStatus, copies: &Copies) -> bool {
    !differ(copies) && silent(copies).any(|node| answers(status, node))
}

fn answers(status: &ClusterStatus, node: NodeId) -> bool {
    status.node(node).is_some_and(|node| node.state != NodeState::Down)
}

fn silent(copies: &Copies) -> impl Iterator<Item = NodeId> {
    copies.iter().filter(|(_, digest)| digest.is_none()).map(|(&node, _)| node)
}

fn differ(copies: &Copies) -> bool {
    let first = copies.values().flatten().next();
    copies.values().flatten().any(|digest| Some(digest) != first)
}
