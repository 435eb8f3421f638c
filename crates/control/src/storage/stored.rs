//! What a node keeps for Raft, and the ways in which it changes.

use std::collections::{BTreeMap, VecDeque};

use braidstream_cluster::{Lineage, LineageId, MAX_VOTERS, Provenance};
use braidstream_config::{ClusterId, Config, Member};
use braidstream_replication::NodeId;
use openraft::{BasicNode, EntryPayload, LogIdOptionExt, Membership};
use serde::{Deserialize, Serialize};

use crate::guard::{Run, Runs};
use crate::types::{Applied, Ballot, DurableState, Entry, LogId, StoredMembership, Vote};

/// The first entry of every log. All nodes derive it from their config, so that a first start is
/// a restart of the whole group, and goes through the same guard. A log that ends here is blank.
pub const FOUNDING: LogId = LogId { leader_id: Ballot { term: 0, node_id: 0 }, index: 0 };

#[derive(Clone, Serialize, Deserialize)]
pub struct Stored {
    pub owner: (ClusterId, NodeId),
    pub vote: Vote,
    pub snapshot: Applied,
    pub purged: Option<LogId>,
    pub entries: VecDeque<Entry>,
    /// The newest committed voters heard of. A non-voter gets no log, and would otherwise
    /// vouch for voters that were replaced long ago.
    pub heard_membership: StoredMembership,
    /// The map as a non-voter last heard it, in case all the voters are lost. A voter keeps the one
    /// with the last move or removal.
    #[serde(default)]
    pub heard: Applied,
    pub lineage: Option<Lineage>,
    /// The last lineage that the data path has served. It lags only just after a recovery.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub data_lineage: Option<Lineage>,
    pub fence: Option<Fence>,
    /// The first state of a lineage that `recover` has not begun yet.
    pub prepared: Option<Applied>,
    /// Those that it had prepared before that one. Any of them may have begun on another node.
    #[serde(default)]
    pub prepared_earlier: Vec<LineageId>,
    #[serde(default)]
    pub runs: Runs,
    /// The last run that voted, or was about to, with this disk.
    pub own_run: Option<Run>,
    /// Set once it has served in this lineage, at cluster version 3 or later.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub provenance: Option<Provenance>,
    /// Set if a voter has begun a run since that provenance: the index at which the log then ended.
    /// The run may be that of an old snapshot, and no registration would show it yet (N3).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub unaccounted_from: Option<u64>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Fence {
    /// `None` while no lineage is known to have replaced this one.
    pub by: Option<Lineage>,
    /// It comes from an operator's `seal`, and no lineage has replaced this one yet.
    #[serde(default)]
    pub is_seal: bool,
    /// The folder has served with old snapshots, apart from the real cluster of its lineage.
    #[serde(default)]
    pub has_forked: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub enum Change {
    Vote(Vote),
    Append(Vec<Entry>),
    /// Drops the entries from this index on.
    Truncate(u64),
    /// Drops the entries up to this one.
    Purge(LogId),
    Snapshot(Applied),
    Membership(StoredMembership),
    Lineage(Lineage),
    Heard(Applied),
    /// Keeps those that are newer.
    Runs(Runs),
    OwnRun(Run),
    DataLineage(Lineage),
    Provenance(Provenance),
}

/// The founders that vote in a new cluster, by id.
pub fn first_voters(config: &Config) -> Vec<&Member> {
    let mut founders: Vec<_> = config.members.iter().collect();
    founders.sort_by_key(|founder| founder.id);
    founders.truncate(MAX_VOTERS);
    founders
}

impl Stored {
    pub fn blank(config: &Config) -> Self {
        let founders = first_voters(config);
        let voters = founders.iter().map(|founder| (founder.id, BasicNode::new(&founder.control)));
        let membership = Membership::from(voters.collect::<BTreeMap<_, _>>());
        Self {
            owner: (config.cluster_id, config.node_id),
            vote: Vote::new(0, NodeId::MAX),
            snapshot: Applied::default(),
            purged: None,
            entries: [Entry { log_id: FOUNDING, payload: EntryPayload::Membership(membership) }]
                .into(),
            heard_membership: StoredMembership::default(),
            lineage: None,
            data_lineage: None,
            fence: None,
            prepared: None,
            prepared_earlier: Vec::new(),
            heard: Applied::default(),
            runs: Runs::default(),
            own_run: None,
            provenance: None,
            unaccounted_from: None,
        }
    }

    pub fn apply(&mut self, change: Change) {
        self.unaccounted_from = match (&change, self.unaccounted_from) {
            (Change::Provenance(_), _) => None,
            (Change::Truncate(from), Some(index)) => Some(index.min(*from)),
            (Change::Runs(runs), None) if self.runs.covers(runs) => None,
            (Change::Runs(_) | Change::OwnRun(_), None) if self.provenance.is_some() => {
                Some(self.last_log().next_index())
            }
            (_, unchanged) => unchanged,
        };
        match change {
            Change::Vote(vote) => self.vote = vote,
            Change::Append(entries) => self.entries.extend(entries),
            Change::Truncate(from) => self.entries.retain(|entry| entry.log_id.index < from),
            Change::Purge(upto) => {
                self.entries.retain(|entry| entry.log_id.index > upto.index);
                self.purged = Some(upto);
            }
            Change::Snapshot(snapshot) => self.keep_snapshot(snapshot),
            Change::Membership(membership) => self.heard_membership = membership,
            Change::Lineage(lineage) => self.lineage = Some(lineage),
            Change::DataLineage(lineage) => self.data_lineage = Some(lineage),
            Change::Heard(applied) if applied.log_id > self.heard.log_id => self.heard = applied,
            Change::Heard(_) => {}
            Change::Runs(runs) => self.runs.merge(&runs),
            Change::OwnRun(run) => self.own_run = Some(run),
            Change::Provenance(provenance) => self.provenance = Some(provenance),
        }
    }

    /// Whether this node has had a run that this disk has missed.
    pub fn is_replaced(&self) -> bool {
        self.runs.get(self.owner.1) > self.own_run
    }

    /// Whether it is known to have lost something, and no process has registered with it since.
    pub fn has_gone_back(&self) -> bool {
        self.own_run == Some(Run::ZERO)
    }

    /// It then counts as a disk that has missed every run of its node.
    pub fn accuse(&mut self) {
        self.own_run = Some(Run::ZERO);
    }

    /// A lineage that has left nothing on this disk does not outlast a restart. It may be that of a
    /// founding which failed.
    pub fn lasting_lineage(&self) -> Option<&Lineage> {
        self.lineage.as_ref().filter(|_| self.has_history())
    }

    /// Such a disk may join another lineage after a restart, where its runs would outbid the voters.
    /// No voter has relied on its record of them, since a blank disk is no witness (F5).
    pub fn forget_runs_if_blank(&mut self) {
        if !self.has_history() {
            (self.runs, self.own_run) = Default::default();
        }
    }

    /// Drops the entries and runs that may come from old snapshots, and counts as an old disk.
    ///
    /// Snapshots can draw a ballot of the real cluster, and Raft would then take their entries for
    /// its own. The disk has missed a committed entry, whose holders have all that came before it.
    pub fn rewind(&mut self) {
        let Some(from) = self.unaccounted_from.take() else { return };
        self.apply(Change::Truncate(from.max(self.snapshot.next_index())));
        self.runs = Runs::default();
        self.accuse();
    }

    /// Whether this Raft file can be the one that belongs with data of that lineage.
    pub fn fits_data_of(&self, lineage: &Lineage) -> bool {
        let fits = |own: &Lineage| own.shares_log_with(lineage);
        self.lasting_lineage().is_none_or(fits) || self.data_lineage.as_ref().is_some_and(fits)
    }

    pub fn prepared_lineage(&self) -> Option<&Lineage> {
        self.prepared.as_ref()?.map.lineage()
    }

    pub fn fence(&mut self, by: Option<Lineage>) {
        self.fence = Some(Fence { by, is_seal: false, ..self.fence.take().unwrap_or_default() });
    }

    pub fn fence_as_forked(&mut self) {
        self.fence = Some(Fence { has_forked: true, ..Fence::default() });
    }

    pub fn seal(&mut self) {
        self.fence = Some(Fence { is_seal: true, ..Fence::default() });
    }

    pub fn prepare(&mut self, start: Applied) {
        self.prepared_earlier.extend(self.prepared_lineage().map(|it| it.id));
        self.prepared = Some(start);
    }

    /// Starts the prepared lineage's log, and keeps nothing of the old one.
    pub fn begin_prepared(&mut self) {
        let Some(start) = self.prepared.take() else { return };
        let Ballot { term, node_id } = start.log_id.unwrap_or(FOUNDING).leader_id;
        *self = Self {
            owner: self.owner,
            vote: Vote::new_committed(term, node_id),
            purged: start.log_id,
            entries: VecDeque::new(),
            heard_membership: StoredMembership::default(),
            heard: Applied::default(),
            lineage: start.map.lineage().cloned(),
            data_lineage: self.data_lineage.take(),
            fence: None,
            prepared: None,
            prepared_earlier: Vec::new(),
            runs: Runs::default(),
            own_run: None,
            provenance: None,
            unaccounted_from: None,
            snapshot: start,
        };
    }

    pub fn keep_snapshot(&mut self, snapshot: Applied) {
        if snapshot.log_id > self.snapshot.log_id {
            self.snapshot = snapshot;
        }
    }

    pub fn last_log(&self) -> Option<LogId> {
        self.entries.back().map(|entry| entry.log_id).or(self.purged)
    }

    /// The newest map on this disk. The log's last entries may not have been committed.
    pub fn newest(&self) -> Applied {
        let mut applied = self.snapshot.clone();
        for entry in &self.entries {
            if entry.log_id.index == applied.next_index() {
                applied.apply(entry).ok();
            }
        }
        if applied.log_id > self.heard.log_id { applied } else { self.heard.clone() }
    }

    /// The moves and removals that this disk knows to be committed.
    pub fn committed_departures(&self) -> u64 {
        self.snapshot.map.departures().max(self.heard.map.departures())
    }

    /// Whether a leader's entries have ever reached this disk.
    pub fn has_history(&self) -> bool {
        self.last_log().max(self.snapshot.log_id).max(self.heard.log_id) > Some(FOUNDING)
            || self.heard_membership.log_id().is_some()
    }

    /// The newest membership that this node knows.
    pub fn membership(&self) -> StoredMembership {
        let in_log = self.entries.iter().rev().find_map(|entry| match &entry.payload {
            EntryPayload::Membership(members) => {
                Some(StoredMembership::new(Some(entry.log_id), members.clone()))
            }
            _ => None,
        });
        let known = [&*self.snapshot.membership, &self.heard_membership].into_iter().chain(&in_log);
        known.max_by_key(|membership| membership.log_id()).cloned().unwrap_or_default()
    }

    /// Whether the group may need this node. Until the entry that takes it out is known to be
    /// committed, its log may be the newest, and then only it can lead.
    pub fn may_be_needed(&self) -> bool {
        let newest = self.membership();
        let committed = self.heard_membership.log_id().max(self.snapshot.membership.log_id());
        newest.get_node(&self.owner.1).is_some()
            || *newest.log_id() > Some(FOUNDING).max(*committed)
    }

    pub fn durable_state(&self) -> DurableState {
        let (membership, own_log) = (self.membership(), self.last_log().max(self.snapshot.log_id));
        DurableState {
            promised: self.vote.leader_id,
            last_log: own_log.max(*membership.log_id()),
            committed: Some(self.heard.log_id.max(self.snapshot.log_id)),
            voter_sets: membership.get_joint_config().clone(),
            is_blank: own_log <= Some(FOUNDING) || self.is_replaced(),
            is_outbid: false,
        }
    }
}
