//! What can be wrong with a node that is running.

use braidstream_config::ByteSize;
use braidstream_replication::NodeId;
use serde::Serialize;

use crate::admin::NodeStatus;
use crate::admin::lag::LAGGING_MS;

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Condition {
    pub node: NodeId,
    pub kind: ConditionKind,
    /// The rest of a sentence about the node.
    pub detail: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ConditionKind {
    Slow,
    Full,
    Skewed,
    Lagging,
}

impl ConditionKind {
    pub fn name(self) -> &'static str {
        match self {
            Self::Slow => "slow",
            Self::Full => "full",
            Self::Skewed => "skewed",
            Self::Lagging => "lagging",
        }
    }
}

impl NodeStatus {
    pub fn conditions(&self) -> Vec<Condition> {
        let (limit, lag) = (self.usage.memory_limit_bytes, self.caused_lag_ms);
        let slow = self.slow.map(|slowness| format!("is slow: {slowness}"));
        let full = (limit > 0 && self.usage.memory_bytes >= limit).then(|| {
            format!("is full: it refuses writes at its memory_limit of {}", ByteSize::b(limit))
        });
        let lagging =
            (lag >= LAGGING_MS).then(|| format!("is lagging: it holds copies back by {lag} ms"));
        let details = [
            (ConditionKind::Slow, slow),
            (ConditionKind::Full, full),
            (ConditionKind::Skewed, self.clock_problem.clone()),
            (ConditionKind::Lagging, lagging),
        ];
        let present = details.into_iter().filter_map(|(kind, detail)| Some((kind, detail?)));
        present.map(|(kind, detail)| Condition { node: self.id, kind, detail }).collect()
    }
}
