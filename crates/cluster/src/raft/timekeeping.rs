//! Polls the members' clocks, and steers this node's cluster time by them (T1).

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use braidstream_replication::NodeId;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, timeout, timeout_at};

use crate::MemberState;
use crate::raft::Error;
use crate::raft::node::Node;
use crate::raft::wire::{Reply, Request};
use crate::time::{self, ClusterClock, MAX_SKEW, MILLISECOND, Nanos};
use crate::time::{Reading, Round, Steering, Trouble};

/// The pause between rounds grows with the cluster, so that a node's work does not.
const PAUSE_PER_PEER: Duration = Duration::from_millis(20);
const MIN_PAUSE: Duration = Duration::from_millis(100);
const MAX_PAUSE: Duration = Duration::from_secs(1);
const PATIENCE: Duration = Duration::from_millis(400);
/// After a round that no peer answered in time.
const SLOW_NETWORK_PATIENCE: Duration = Duration::from_secs(1);
/// How long a round that is already decisive waits for each further answer.
const GRACE: Duration = Duration::from_millis(10);

pub struct Timekeeper {
    pub clock: ClusterClock,
    round_wanted: Notify,
    /// When the last round began, once the clock is set.
    checked_at: watch::Sender<Option<Instant>>,
    trouble: Mutex<Option<Trouble>>,
}

/// A node's wall clock, judged against cluster time.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ClockStatus {
    /// Positive if the wall clock is ahead. 0 until the node has learnt cluster time.
    pub skew_ms: i64,
    /// What is wrong and what to do, worded to follow "node 3".
    pub problem: Option<String>,
}

impl Timekeeper {
    pub fn new() -> Self {
        Self {
            clock: ClusterClock::unset(),
            round_wanted: Notify::new(),
            checked_at: watch::Sender::new(None),
            trouble: Mutex::new(None),
        }
    }

    pub fn read(&self) -> Reading {
        Reading { wall: time::wall(), cluster: self.clock.exact() }
    }

    /// Returns once the clock is set, and a round that began after this call has checked it.
    pub async fn check(&self) {
        let since = Some(Instant::now());
        self.round_wanted.notify_one();
        self.checked_at.subscribe().wait_for(|began| *began >= since).await.ok();
    }

    pub fn status(&self) -> ClockStatus {
        let skew = self.skew();
        let side = if skew > 0 { "ahead of" } else { "behind" };
        let skewed = format!("has a clock {} {side} cluster time", seconds(skew));
        let problem = match *self.trouble.lock() {
            Some(Trouble::ClocksDisagree(apart)) => Some(format!(
                "cannot tell the time: its clock and the only other that answers are {} apart; \
                 set them right, or start a third node",
                seconds(apart)
            )),
            _ if skew.saturating_abs() <= MAX_SKEW => None,
            Some(Trouble::MostClocksSkewed) => Some(format!(
                "{skewed}, and most nodes do; if their clocks are right, stop all nodes and \
                 start them again, which moves the end of every hold by that much"
            )),
            _ => Some(format!("{skewed}; holds are not affected, but set that clock right")),
        };
        ClockStatus { skew_ms: skew / MILLISECOND, problem }
    }

    /// The smaller of two readings, since a pause between reading the two clocks passes for skew.
    fn skew(&self) -> Nanos {
        let skew = |it: Reading| it.cluster.map_or(0, |cluster| it.wall.saturating_sub(cluster));
        std::cmp::min_by_key(skew(self.read()), skew(self.read()), |skew| skew.saturating_abs())
    }
}

fn seconds(nanos: Nanos) -> String {
    format!("{:.1} s", (nanos as f64 / 1e9).abs())
}

pub async fn run(node: Arc<Node>) -> Result<Infallible, Error> {
    let (keeper, mut steering, mut had_problem) = (&node.time, Steering::default(), false);
    let mut patience = PATIENCE;
    loop {
        let peers = member_peers(&node);
        if let Some(peers) = &peers {
            let (began, round) = (Instant::now(), poll(&node, peers, patience).await);
            steering.update(&round, time::monotonic(), node.leader.lock().is_some());
            if let Some(Trouble::AheadOfCluster(lead)) = steering.trouble() {
                return Err(Error::AheadOfClusterTime { ms: lead / MILLISECOND });
            }
            *keeper.trouble.lock() = steering.trouble();
            if let Some(offset) = steering.offset() {
                keeper.clock.set_offset(offset);
                keeper.checked_at.send_replace(Some(began));
            }
            patience = if round.has_company() { PATIENCE } else { SLOW_NETWORK_PATIENCE };
            log_change(keeper.status().problem, &mut had_problem);
        }
        let pause = PAUSE_PER_PEER * peers.map_or(0, |peers| peers.len() as u32);
        timeout(pause.clamp(MIN_PAUSE, MAX_PAUSE), keeper.round_wanted.notified()).await.ok();
    }
}

/// `None` while this node is no member.
fn member_peers(node: &Node) -> Option<Vec<NodeId>> {
    let map = node.feed.latest().map;
    map.member(node.id)?;
    let present = map.members().filter(|member| member.state != MemberState::Lost);
    Some(present.map(|member| member.info.id).filter(|&id| id != node.id).collect())
}

async fn poll(node: &Node, peers: &[NodeId], patience: Duration) -> Round {
    let mut round = Round::new(peers.len() + 1);
    let (asked, reading) = (time::monotonic(), node.time.read());
    round.add(reading, asked, time::monotonic());
    let ask = async |peer: NodeId| {
        let (asked, reply) = (time::monotonic(), node.peers.call(peer, Request::Time, patience));
        (asked, reply.await, time::monotonic())
    };
    let mut calls: FuturesUnordered<_> = peers.iter().copied().map(ask).collect();
    let mut deadline = Instant::now() + patience;
    while let Ok(Some((asked, reply, answered))) = timeout_at(deadline, calls.next()).await {
        if let Ok(Reply::Time(reading)) = reply {
            round.add(reading, asked, answered);
        }
        if round.is_decisive() {
            deadline = Instant::now() + GRACE;
        }
    }
    round
}

fn log_change(problem: Option<String>, had_problem: &mut bool) {
    match (std::mem::replace(had_problem, problem.is_some()), problem) {
        (false, Some(problem)) => tracing::warn!("this node {problem}"),
        (true, None) => tracing::info!("this node's clock agrees with cluster time again"),
        _ => {}
    }
}
