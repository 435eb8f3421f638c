//! Reads the Raft file of releases up to 0.5.0.
//!
//! That format is postcard, which has fields and variants by position. The types here are frozen
//! copies of its layout, and must never change. Each serializes with the names of today's type.

use std::collections::{BTreeMap, BTreeSet};

use braidstream_cluster::{Lineage, LineageId};
use braidstream_config::ClusterId;
use openraft::{BasicNode, Membership};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::stored::{self, Fence};
use crate::packing;
use crate::types::{LogId, StoredMembership, Vote};

/// `is_given_up` says whether the folder has the mark of a node that a takeover left out.
pub fn read(frames: &[&[u8]], is_given_up: bool) -> Option<stored::Stored> {
    let (first, rest) = frames.split_first()?;
    let (old, mut tail): (Stored, _) = postcard::take_from_bytes(first).ok()?;
    let mut stored: stored::Stored = convert(&old)?;
    for frame in rest {
        for change in postcard::from_bytes::<Vec<Change>>(frame).ok()? {
            stored.apply(convert(&change)?);
        }
    }
    // Clusters of the first release have the id 0.
    let founding = take_addition::<Option<u64>>(&mut tail)?.flatten().unwrap_or(0);
    if let Some(heard) = take_addition::<Applied>(&mut tail)? {
        stored.heard = convert(&heard)?;
    }
    stored.lineage = Some(Lineage::provisional(LineageId(founding)));
    stored.fence = is_given_up.then_some(Fence::default());
    Some(stored)
}

/// Some releases added a field at the end of the first frame. An earlier one's file has none there.
fn take_addition<T: DeserializeOwned>(tail: &mut &[u8]) -> Option<Option<T>> {
    if tail.is_empty() {
        return Some(None);
    }
    let (value, rest) = postcard::take_from_bytes(tail).ok()?;
    *tail = rest;
    Some(Some(value))
}

fn convert<T: DeserializeOwned>(old: &impl Serialize) -> Option<T> {
    packing::decode(&rmp_serde::to_vec_named(old).ok()?).ok()
}

#[derive(Serialize, Deserialize)]
struct Stored {
    owner: (ClusterId, u32),
    vote: Vote,
    snapshot: Applied,
    purged: Option<LogId>,
    entries: Vec<Entry>,
    heard_membership: StoredMembership,
}

/// Two later variants always started the file anew, and so were never stored.
#[derive(Serialize, Deserialize)]
enum Change {
    Vote(Vote),
    Append(Vec<Entry>),
    Truncate(u64),
    Purge(LogId),
    Snapshot(Box<Applied>),
    Membership(StoredMembership),
}

#[derive(Serialize, Deserialize)]
struct Entry {
    log_id: LogId,
    payload: Payload,
}

#[derive(Serialize, Deserialize)]
enum Payload {
    Blank,
    Normal(LoggedCommand),
    Membership(Membership<u32, BasicNode>),
}

#[derive(Serialize, Deserialize)]
struct LoggedCommand(#[serde(deserialize_with = "command")] Command);

#[derive(Serialize, Deserialize)]
enum Command {
    Bootstrap {
        members: Vec<NodeInfo>,
        partitions: u32,
    },
    #[serde(rename(serialize = "RegisterAt"))]
    Register {
        info: NodeInfo,
        token: u64,
        replaces: u64,
    },
    SetState {
        node: u32,
        revision: u64,
        state: MemberState,
    },
    Forget {
        node: u32,
    },
    Steps(Vec<PartitionStep>),
    Rebalance(Plan),
    CancelMoves {
        plan_id: u64,
    },
    SetSlow {
        node: u32,
        incarnation: u64,
        slow: Option<Slowness>,
    },
    SetDrained {
        node: u32,
        drained: bool,
    },
    RaiseClockLag {
        to: u64,
    },
    Found {
        members: Vec<NodeInfo>,
        layout: Vec<Placement>,
    },
    Grow(Plan),
    SetAbsence {
        node: u32,
        revision: u64,
        absence: u64,
    },
    NoteWrite {
        splits: usize,
    },
    LowerClockLag {
        from: u64,
        to: u64,
    },
    #[serde(rename(serialize = "RegisterAt"))]
    RegisterInPlaceOf {
        info: NodeInfo,
        token: u64,
        replaces: u64,
        other: u32,
    },
    SetTimeBase {
        from: TimeBase,
        to: TimeBase,
    },
}

/// All that is left of `NoteWrite` is that it raised the map's version.
fn command<'de, D: serde::Deserializer<'de>>(from: D) -> Result<Command, D::Error> {
    Ok(match Command::deserialize(from)? {
        Command::NoteWrite { .. } => Command::Steps(Vec::new()),
        command => command,
    })
}

#[derive(Serialize, Deserialize)]
struct TimeBase {
    lag: i64,
    floor: i64,
}

#[derive(Serialize, Deserialize)]
struct PartitionStep {
    partition: u16,
    epoch: u64,
    step: Step,
}

#[derive(Serialize, Deserialize)]
enum Step {
    Raise,
    Publish { active: Appointment, excluded: Vec<u32> },
    MarkEstablished,
    Readmit(Appointment),
    StartMove,
    HandOver(Option<u32>),
    EnterJoint,
    EndJoint,
    UndoJoint,
    FinishMove,
    Force { copies: Vec<u32> },
}

#[derive(Serialize, Deserialize)]
struct Plan {
    replaces: u64,
    evens_out: bool,
    added: Vec<NodeInfo>,
    removed: Vec<u32>,
    moves: Vec<(u16, Placement)>,
    copies_to_build: usize,
    actives_to_move: usize,
}

#[derive(Serialize, Deserialize)]
struct Applied {
    log_id: Option<LogId>,
    membership: StoredMembership,
    map: Map,
}

#[derive(Serialize, Deserialize)]
#[serde(try_from = "(FirstMap, StoredAdditions)")]
struct Map {
    #[serde(flatten)]
    first: FirstMap,
    #[serde(flatten)]
    additions: Additions,
}

/// The fields that the map of 0.1.0 had.
#[derive(Serialize, Deserialize)]
struct FirstMap {
    version: u64,
    members: BTreeMap<u32, Member>,
    chunks: Vec<Vec<Partition>>,
    last_incarnation: u64,
    plan_id: u64,
    planned_moves: usize,
}

/// Version 0.1.0 stored `share_owed` here. Its `false` and `true` read as the first two variants.
#[derive(Deserialize)]
enum StoredAdditions {
    None,
    ShareOwed,
    Departures { share_owed: bool, removed: BTreeSet<u32> },
    Json(String),
}

/// The JSON also has the members' former addresses, which nothing needs any more.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
struct Additions {
    share_owed: bool,
    removed: BTreeSet<u32>,
    clock_lag: i64,
    clock_floor: i64,
    given_up: BTreeSet<u32>,
    absences: BTreeMap<u32, u64>,
    #[serde(rename(deserialize = "splits"), deserialize_with = "given_up_addresses")]
    abandoned_addresses: BTreeSet<(u32, String)>,
}

/// The record of a takeover.
#[derive(Deserialize)]
struct Split {
    given_up: BTreeMap<u32, String>,
}

fn given_up_addresses<'de, D: serde::Deserializer<'de>>(
    from: D,
) -> Result<BTreeSet<(u32, String)>, D::Error> {
    Ok(Vec::<Split>::deserialize(from)?.into_iter().flat_map(|it| it.given_up).collect())
}

impl TryFrom<(FirstMap, StoredAdditions)> for Map {
    type Error = serde_json::Error;

    fn try_from((first, stored): (FirstMap, StoredAdditions)) -> Result<Self, Self::Error> {
        let none = Additions::default();
        let additions = match stored {
            StoredAdditions::None => none,
            StoredAdditions::ShareOwed => Additions { share_owed: true, ..none },
            StoredAdditions::Departures { share_owed, removed } => {
                Additions { share_owed, removed, ..none }
            }
            StoredAdditions::Json(json) => serde_json::from_str(&json)?,
        };
        Ok(Self { first, additions })
    }
}

#[derive(Serialize, Deserialize)]
#[serde(from = "StoredMember")]
struct Member {
    info: NodeInfo,
    incarnation: u64,
    token: u64,
    state: MemberState,
    revision: u64,
    removing: bool,
    drained: bool,
    slow: Option<Slowness>,
    is_new: bool,
}

type StoredMember = (NodeInfo, u64, u64, MemberState, u64, Flags);

/// Version 0.1.0 stored `removing` here. Its `false` and `true` read as the first two variants.
#[derive(Deserialize)]
enum Flags {
    None,
    Removing,
    All(bool, bool, Option<Slowness>),
    New(bool, bool, Option<Slowness>),
}

impl From<StoredMember> for Member {
    fn from((info, incarnation, token, state, revision, flags): StoredMember) -> Self {
        let is_new = matches!(flags, Flags::New(..));
        let (removing, drained, slow) = match flags {
            Flags::None => (false, false, None),
            Flags::Removing => (true, false, None),
            Flags::All(removing, drained, slow) | Flags::New(removing, drained, slow) => {
                (removing, drained, slow)
            }
        };
        Self { info, incarnation, token, state, revision, removing, drained, slow, is_new }
    }
}

#[derive(Serialize, Deserialize)]
struct NodeInfo {
    id: u32,
    client_address: String,
    link_address: String,
    control_address: String,
    rack: Option<String>,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum MemberState {
    Up,
    Stopping,
    Stopped,
    Down,
    Lost,
}

#[derive(Serialize, Deserialize)]
struct Slowness {
    cause: SlowCause,
    delay_ms: u64,
    peers_ms: u64,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum SlowCause {
    Process,
    Disk,
    Tables,
    Network,
}

#[derive(Serialize, Deserialize)]
struct Partition {
    assignment: Assignment,
    home: u32,
    last_active: Option<u32>,
    movement: Option<Move>,
    /// A flag at first. Its 0 and 1 are true as epochs too.
    established: u64,
    successor: Option<u32>,
    witnesses: Witnesses,
    forcing: Option<u64>,
}

#[derive(Serialize, Deserialize)]
struct Assignment {
    epoch: u64,
    active: Option<Appointment>,
    copies: Vec<u32>,
    next_copies: Vec<u32>,
    learners: Vec<u32>,
    excluded: Vec<u32>,
    handover_to: Option<u32>,
    forced_epoch: u64,
}

#[derive(Serialize, Deserialize)]
struct Appointment {
    node: u32,
    incarnation: u64,
}

#[derive(Serialize, Deserialize)]
struct Move {
    to: Placement,
    cancelled: bool,
}

#[derive(Serialize, Deserialize)]
struct Placement {
    home: u32,
    copies: Vec<u32>,
}

#[derive(Serialize, Deserialize)]
struct Witnesses {
    since: u64,
    nodes: Vec<u32>,
}

#[cfg(test)]
mod tests {
    use std::fmt::Debug;

    use braidstream_cluster as today;

    use super::*;
    use crate::tests::unhex;

    fn check<Old, New>(bytes: &[u8], json: &str)
    where
        Old: Serialize + DeserializeOwned,
        New: DeserializeOwned + PartialEq + Debug,
    {
        let read: New = convert(&postcard::from_bytes::<Old>(bytes).unwrap()).unwrap();
        assert_eq!(read, serde_json::from_str(json).unwrap());
    }

    /// Each line has a type, bytes that the old code wrote, and what they mean today.
    #[test]
    fn every_variant_is_read_with_its_meaning() {
        for line in include_str!("format1.txt").lines() {
            let [name, hex, json] = Vec::from_iter(line.splitn(3, ' '))[..] else {
                panic!("{line}")
            };
            let check = match name {
                "Applied" => check::<Applied, crate::types::Applied>,
                "Command" => check::<LoggedCommand, today::Command>,
                "Step" => check::<Step, today::Step>,
                "MemberState" => check::<MemberState, today::MemberState>,
                "SlowCause" => check::<SlowCause, today::SlowCause>,
                _ => panic!("{line}"),
            };
            check(&unhex(hex), json);
        }
    }

    #[test]
    fn the_addresses_that_a_takeover_gave_up_are_read() {
        let json = r#"{"splits":[{"survivors":[0],"given_up":{"1":"h:1"}}]}"#;
        let bytes = postcard::to_stdvec(&([0_u8; 6], 3_u8, json)).unwrap();
        check::<Map, today::Map>(&bytes, r#"{"abandoned_addresses":[[1,"h:1"]]}"#);
    }

    #[test]
    fn the_flags_of_the_first_releases_are_read() {
        for flag in [false, true] {
            let bytes = postcard::to_stdvec(&((3, "a", "b", "c", false), 7, 99, 0, 12_u64, flag));
            let member: Member = postcard::from_bytes(&bytes.unwrap()).unwrap();
            assert_eq!((member.revision, member.removing, member.drained), (12, flag, false));
            let json = format!(r#"{{"share_owed":{flag}}}"#);
            check::<Map, today::Map>(&[0, 0, 0, 0, 0, 0, flag.into()], &json);
        }
        let json = r#"{"share_owed":true,"removed":[7]}"#;
        check::<Map, today::Map>(&[0, 0, 0, 0, 0, 0, 2, 1, 1, 7], json);
    }
}
