//! What admin commands ask a node, what it answers, and what they make of the answers.
//!
//! A [`Request`] travels to a node's client port as `BRAID <json>`. The answer is a bulk string
//! with the JSON of a [`Response`], or an error. [`Admin`] is the asking side.

mod activity;
mod advice;
mod client;
mod clock;
mod cluster_status;
mod conditions;
mod credential_status;
mod force;
mod found;
pub mod framing;
mod gateway_status;
mod histogram;
mod http;
mod lag;
mod last_good;
mod mend;
mod metrics;
mod node_status;
mod recover;
mod request;
mod site;
mod strangers;
mod survey;
mod token;
mod user_edits;
mod verify;
mod watched;

pub use braidstream_log::run::{DataBlock, KeyRange};

pub use crate::admin::activity::{ClientActivity, HotKey, HotPartition, WorstDelays};
pub use crate::admin::client::{Admin, OutcomeUnknown, Stream};
pub use crate::admin::cluster_status::{ClusterStatus, STATUS_FORMAT};
pub use crate::admin::conditions::{Condition, ConditionKind};
pub use crate::admin::credential_status::CredentialStatus;
pub use crate::admin::gateway_status::GatewayStatus;
pub use crate::admin::histogram::Histogram;
pub use crate::admin::http::{Status, serve_http, spawn_http};
pub use crate::admin::metrics::metrics;
pub use crate::admin::node_status::{
    Counters, LinkStatus, NodeState, NodeStatus, PartitionStatus, ProcessTurns, Role, Usage,
};
pub use crate::admin::recover::Vouched;
pub(crate) use crate::admin::request::DROPPED;
pub use crate::admin::request::{Digest, ExcerptPage, Operation, Request, Response};
pub(crate) use crate::admin::site::StandbyLag;
pub use crate::admin::site::{SiteView, StandbyStatus};
pub use crate::admin::token::{Founders, FoundingToken};
pub use crate::admin::verify::{MARKS_PER_NODE, Verification};
