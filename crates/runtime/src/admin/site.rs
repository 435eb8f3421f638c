//! What the `standby` commands ask of a cluster, and what its status says of a standby.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use braidstream_cluster::{Lineage, Map, Site, SiteChange, SiteRole, Users};
use braidstream_replication::{Branch, NodeId, PartitionId, Seqno};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::admin::client::{SLOW_TIMEOUT, STATUS_TIMEOUT, all_failed, in_parallel};
use crate::admin::{Admin, ClusterStatus, NodeState, Operation, Request};

/// `status` lists a standby that is further behind among its problems.
const LAG_LIMIT: Duration = Duration::from_secs(30);

/// The part of a map that is about sites. It is small, and quick to fetch over a long link.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SiteView {
    pub map_version: u64,
    pub lineage: Lineage,
    pub partitions: usize,
    /// The members' client addresses.
    pub addresses: Vec<String>,
    pub site: Site,
    pub users: Users,
    /// See [`Map::last_forced`].
    #[serde(default)]
    pub last_forced: u64,
}

impl SiteView {
    pub fn of(map: &Map) -> Result<Self> {
        let lineage = map.lineage().context("it has no cluster map yet")?.clone();
        ensure!(map.knows_sites(), "some of its nodes have yet to be upgraded");
        let members = map.members().filter(|it| !map.was_given_up(it.info.id));
        Ok(Self {
            map_version: map.version(),
            lineage,
            partitions: map.partition_count(),
            addresses: members.map(|it| it.info.client_address.clone()).collect(),
            site: map.site().clone(),
            users: Users::clone(map.users()),
            last_forced: map.last_forced(),
        })
    }
}

/// What a node has heard from its follower. It is kept only in memory.
pub(crate) struct StandbyLag {
    started: Instant,
    /// A moment by which the standby has all that its source had acknowledged. That holds for one turn,
    /// and until an election is forced.
    complete: Mutex<Option<((u64, u64), Instant)>>,
}

impl Default for StandbyLag {
    fn default() -> Self {
        Self { started: Instant::now(), complete: Mutex::default() }
    }
}

impl StandbyLag {
    pub fn note(&self, turn: u64, last_forced: u64, lag_ms: u64) {
        let moment = Instant::now().checked_sub(Duration::from_millis(lag_ms));
        let mut complete = self.complete.lock();
        *complete = complete.max(moment.map(|it| ((last_forced, turn), it)));
    }

    pub fn status(&self, map: &Map) -> Option<StandbyStatus> {
        let site = map.site();
        let complete = self.complete.lock().filter(|it| it.0 == (map.last_forced(), site.turn));
        let since = complete.map_or(self.started, |(_, moment)| moment);
        let lag_seconds = since.elapsed().as_millis() as f64 / 1e3;
        site.is_standby().then_some(StandbyStatus { lag_seconds, is_known: complete.is_some() })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct StandbyStatus {
    /// The standby has every write that its source acknowledged longer ago than this.
    pub lag_seconds: f64,
    /// If not, no follower has reported since the node started, and the lag counts from then.
    pub is_known: bool,
}

impl ClusterStatus {
    pub(super) fn judge_site(&mut self) {
        self.site = self.map.site().clone();
        let known = self.nodes.iter().filter_map(|it| it.standby).filter(|it| it.is_known);
        self.standby_lag_seconds = known.map(|it| it.lag_seconds).min_by(f64::total_cmp);
        let problem = match (self.site.role, self.standby_lag_seconds) {
            (SiteRole::Selling, _) => return,
            (SiteRole::Following, Some(lag)) if lag < LAG_LIMIT.as_secs_f64() => return,
            (SiteRole::Following, _) => "the standby is behind; see that `standby follow` runs",
            (SiteRole::Joining | SiteRole::Copying, _) => {
                "the standby is not a whole copy yet; see that `standby follow` runs"
            }
            (SiteRole::Leaving, _) => {
                "a switchover has stopped the sales; if it was interrupted, run `standby switch` \
                 again, or with --cancel. If the standby is lost and that fails, run `standby promote` here"
            }
            (SiteRole::Fenced, _) => {
                "a forced promotion has replaced this cluster; run `standby lost`, then `standby follow`. \
                 If the other site does not sell, run `standby promote` again"
            }
        };
        self.problems.push(problem.into());
    }

    /// For a cluster that does not sell, such as "a standby of a:7000, 0.4 s behind".
    pub fn describe_site(&self) -> Option<String> {
        let lag = match self.standby_lag_seconds {
            _ if !self.site.is_standby() => String::new(),
            Some(lag) => format!(", {lag:.1} s behind"),
            None => ", and its lag is unknown".into(),
        };
        Some(format!("this cluster {}{lag}", self.site.closure()?))
    }
}

impl Admin {
    /// The newest that any member has. It may be out of date.
    pub fn site(&self) -> Result<SiteView> {
        let map = self.newest_map.lock().expect("no holder panics").clone();
        let Some(lineage) = map.lineage() else { return self.site_afresh() };
        let live = map.members().filter(|it| it.state.is_alive());
        let answers = in_parallel(live, |member| {
            self.call::<SiteView>(&member.info.client_address, &Request::Site, STATUS_TIMEOUT)
        });
        let ours = answers.into_iter().flatten().filter(|it| it.lineage.id == lineage.id);
        let views = Vec::from_iter(ours);
        let has_most = 2 * views.len() > map.members().count();
        let newest = views.into_iter().max_by_key(|it| it.map_version).filter(|_| has_most);
        newest.map_or_else(|| self.site_afresh(), Ok)
    }

    fn site_afresh(&self) -> Result<SiteView> {
        let status = self.status()?;
        let mut nodes =
            Vec::from_iter(status.nodes.iter().filter(|it| it.state != NodeState::Down));
        nodes.sort_by_key(|it| std::cmp::Reverse(it.map_version));
        let mut errors = Vec::new();
        for address in nodes.iter().filter_map(|it| status.address_of(it.id)) {
            match self.call(&address, &Request::Site, STATUS_TIMEOUT) {
                Ok(view) => return Ok(view),
                Err(error) => errors.push(error),
            }
        }
        errors.truncate(1);
        Err(all_failed(errors))
    }

    pub fn change_site(&self, change: SiteChange) -> Result<()> {
        self.order(Operation::ChangeSite(Box::new(change)))
    }

    /// Tells the nodes that answer how far behind they are.
    pub fn report_lag(&self, view: &SiteView, complete: Instant) {
        in_parallel(&view.addresses, |address| {
            let lag_ms = complete.elapsed().as_millis() as u64;
            let request =
                Request::StandbyLag { turn: view.site.turn, last_forced: view.last_forced, lag_ms };
            self.call::<()>(address, &request, STATUS_TIMEOUT).ok()
        });
    }

    /// The branch that each record is on, in its active's log. `None` if that has no such record.
    pub fn branches(&self, records: &[(PartitionId, Seqno)]) -> Result<Vec<Option<Branch>>> {
        let status = self.status_of_the_living(false)?;
        let mut shares = BTreeMap::<NodeId, Vec<usize>>::new();
        for (index, &(partition, _)) in records.iter().enumerate() {
            let active = status.map.partition(partition).and_then(|it| it.active());
            let active = active.with_context(|| format!("partition {partition} has no active"))?;
            shares.entry(active).or_default().push(index);
        }
        let answers = in_parallel(&shares, |(&node, indexes)| {
            let request = Request::Branches(indexes.iter().map(|&it| records[it]).collect());
            let address = status.address_of(node).context("an active is not a member")?;
            self.call::<Vec<Option<Branch>>>(&address, &request, SLOW_TIMEOUT)
        });
        let mut branches = vec![None; records.len()];
        for (indexes, answer) in shares.values().zip(answers) {
            indexes.iter().zip(answer?).for_each(|(&index, branch)| branches[index] = branch);
        }
        Ok(branches)
    }
}

#[cfg(test)]
mod tests {
    use braidstream_cluster::{Command, LineageId, NodeInfo};

    use super::*;

    #[test]
    fn a_lag_from_before_a_recovery_is_not_shown() {
        let (mut map, members) = (Map::default(), vec![NodeInfo::default()]);
        map.apply(&Command::Bootstrap { members: members.clone(), partitions: 1 }).unwrap();
        let site = Site { revision: 1, turn: 1, role: SiteRole::Following, ..Site::default() };
        map.apply(&Command::ChangeSite(SiteChange { site, users: None }.into())).unwrap();
        let lag = StandbyLag::default();
        lag.note(1, 0, 100);
        assert!(lag.status(&map).unwrap().is_known);
        map.recover(Lineage::new(LineageId(2)), &members, Lineage::ERA);
        lag.note(1, 0, 100);
        assert!(!lag.status(&map).unwrap().is_known);
    }
}
