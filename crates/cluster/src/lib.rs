//! The cluster map and the decisions that change it, free of I/O.
//!
//! - The [`Map`] is the replicated state machine. Only [`Map::apply`] changes it.
//! - Each node feeds its copies' reports to a [`Reporter`], which builds its [`Heartbeat`]s.
//! - The Raft leader runs a [`Controller`], which turns heartbeats into [`Command`]s to propose.
//! - [`plan_rebalance_within`] turns an operator's request into a [`Plan`], which is also its dry run.
//!
//! Nothing here reads a clock or draws a random number, so a simulation replays exactly.

mod balance;
mod command;
mod controller;
mod heartbeat;
mod lineage;
mod load;
mod map;
mod member;
mod partition;
mod placement;
mod policy;
mod racks;
mod settings;
mod slowness;
mod space;
mod succession;
mod time_base;
mod tolerance;
mod voters;

pub use balance::{Loads, PartitionLoad, Returning, Shedding};
pub use command::{Command, CommandError, PartitionStep};
pub use controller::{
    Controller, ForcePlan, Health, PossibleLoss, Risk, WaitReason, Waiting, name_nodes,
    no_write_is_lost_unless, nothing_is_lost_unless,
};
pub use heartbeat::{CheckpointProgress, Delays, Heartbeat, HeartbeatReply, Reporter, Vitals};
pub use lineage::{Lineage, LineageId};
pub use load::{
    Cores, FULL_LOAD, FULL_WEIGHT, Load, LoadReport, LowWeight, VITALS_PER_LOAD_REPORT, WeightCause,
};
pub use map::{
    CLUSTER_VERSION, MAX_PARTITIONS, MAX_USERS_BYTES, Map, MoveCounts, OLDEST_PEER_VERSION, Peer,
    Provenance, Registrations, Site, SiteChange, SiteRole, UserChanges, UserRecord, Users,
};
pub use member::{Member, MemberState, NodeInfo};
pub use partition::{Move, Partition, Phase, Placement, Step, is_majority};
pub use placement::{
    Plan, PlanError, Rebalance, Room, first_layout, plan_rebalance, plan_rebalance_within,
};
pub use policy::{COPIES, COPY_COUNTS, Policy};
pub use racks::{Forecast, RackRisk, forecast, rack_risks};
pub use settings::Settings;
pub use slowness::{Overload, OverloadMeter, SlowCause, Slowness};
pub use space::{Capacity, SizeChanges, Space};
pub use succession::Succession;
pub use time_base::{
    ClockLeads, ClockReport, MAX_CLOCK_SKEW, MAX_CLOCK_SPREAD, MAX_RIGHT_LEAD, MAX_STEP_BACK,
    MAX_UNRECORDED_LEAD, TimeBase, step_forward,
};
pub use tolerance::{CopiesLeft, Tolerance};
pub use voters::{MAX_VOTERS, awaited_voters, voters, voters_without};
