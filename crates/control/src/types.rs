//! How openraft is instantiated, and the state that its log builds.

use std::fmt;
use std::sync::Arc;

use braidstream_cluster::{Command, CommandError, Map};
use braidstream_replication::NodeId;
use openraft::{EntryPayload, alias};
use serde::{Deserialize, Serialize};

openraft::declare_raft_types!(pub Types: D = Proposal, R = Result<(), CommandError>, NodeId = NodeId);

pub type Raft = openraft::Raft<Types, crate::storage::Machine>;
/// A term and its candidate. Ballots are totally ordered, so votes never split: of two candidates
/// in one term, the higher id wins. Each ballot has at most one leader.
pub type Ballot = alias::LeaderIdOf<Types>;
pub type Vote = alias::VoteOf<Types>;
pub type LogId = alias::LogIdOf<Types>;
pub type Entry = alias::EntryOf<Types>;
/// The members of the Raft group, and the entry that named them.
pub type StoredMembership = alias::StoredMembershipOf<Types>;
pub type DurableState = crate::guard::DurableState<Ballot, Option<LogId>>;
pub type Recovery = crate::guard::Recovery<Ballot, Option<LogId>>;

pub const ERA: u64 = braidstream_cluster::Lineage::ERA;

/// Heartbeats share the connection, and must not wait long behind a batch of entries.
const MAX_BATCH_BYTES: usize = 1 << 20;

pub fn era_of(log_id: LogId) -> u64 {
    log_id.index / ERA
}

#[derive(Clone, Debug, Deserialize)]
#[serde(from = "Command")]
pub struct Proposal {
    command: Arc<Command>,
    bytes: usize,
}

impl From<Command> for Proposal {
    fn from(mut command: Command) -> Self {
        if let Command::SetUsers(changes) = &mut command {
            changes.shrink();
        }
        let bytes = rmp_serde::to_vec_named(&command).map_or(0, |it| it.len());
        Self { command: Arc::new(command), bytes }
    }
}

impl Serialize for Proposal {
    fn serialize<S: serde::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        self.command.serialize(to)
    }
}

/// About what an entry takes in a message.
pub fn bytes_of(entry: &Entry) -> usize {
    if let EntryPayload::Normal(proposal) = &entry.payload { proposal.bytes } else { 0 }
}

pub fn is_edit(entry: &Entry) -> bool {
    matches!(&entry.payload, EntryPayload::Normal(it) if matches!(*it.command, Command::SetUsers(_)))
}

/// How many of the first entries make one message: at least one, and more only within a bound.
pub fn batch_len<'a>(entries: impl Iterator<Item = &'a Entry>) -> usize {
    let mut bytes = 0;
    let fits = |(index, entry): &(usize, &Entry)| {
        bytes += bytes_of(entry);
        *index == 0 || bytes <= MAX_BATCH_BYTES
    };
    entries.enumerate().take_while(fits).count()
}

impl fmt::Display for Proposal {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a map change")
    }
}

/// The result of the committed log up to `log_id`. Cheap to clone.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Applied {
    pub log_id: Option<LogId>,
    pub membership: Arc<StoredMembership>,
    pub map: Map,
}

impl Applied {
    pub fn apply(&mut self, entry: &Entry) -> Result<(), CommandError> {
        self.log_id = Some(entry.log_id);
        match &entry.payload {
            EntryPayload::Blank => {}
            EntryPayload::Normal(proposal) => self.execute(&proposal.command)?,
            EntryPayload::Membership(members) => {
                self.membership = Arc::new(StoredMembership::new(self.log_id, members.clone()));
            }
        }
        Ok(())
    }

    pub fn execute(&mut self, command: &Command) -> Result<(), CommandError> {
        match command {
            // Its process at the old address may only be cut off, and the two would both vote.
            Command::Move(to) if self.membership.get_node(&to.id).is_some() => {
                self.map.clone().apply(command).and(Err(CommandError::StillVotes(to.id)))
            }
            command => self.map.apply(command),
        }
    }

    pub fn next_index(&self) -> u64 {
        self.log_id.map_or(0, |id| id.index.saturating_add(1))
    }
}
