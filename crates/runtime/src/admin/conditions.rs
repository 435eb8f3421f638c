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
    Overloaded,
    Full,
    Skewed,
    Lagging,
}

impl ConditionKind {
    /// A skewed clock does clients no harm, and in an overload no other node would serve them better.
    /// A full node must stay in reach for the deletions that mend it.
    pub(crate) fn makes_unready(self) -> bool {
        !matches!(self, Self::Skewed | Self::Overloaded | Self::Full)
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Slow => "slow",
            Self::Overloaded => "overloaded",
            Self::Full => "full",
            Self::Skewed => "skewed",
            Self::Lagging => "lagging",
        }
    }
}

impl NodeStatus {
    pub fn conditions(&self) -> Vec<Condition> {
        let (usage, lag) = (&self.usage, self.caused_lag_ms);
        let slow = self.slow.map(|slowness| format!("is slow: {slowness}"));
        let overload = self.overload.filter(|_| slow.is_none());
        let full = usage.is_full.then(|| {
            let is_data = usage.data_bytes >= usage.data_capacity_bytes
                && usage.memory_bytes < usage.memory_limit_bytes;
            let (limit, bytes) = match is_data {
                true => ("what its disk and data_limit allow, which is", usage.data_capacity_bytes),
                false => ("its memory_limit of", usage.memory_limit_bytes),
            };
            format!("is full: its partitions refuse writes at {limit} {}", ByteSize::b(bytes))
        });
        let lagging =
            (lag >= LAGGING_MS).then(|| format!("is lagging: it holds copies back by {lag} ms"));
        let details = [
            (ConditionKind::Slow, slow),
            (ConditionKind::Overloaded, overload.map(|why| format!("is overloaded: {why}"))),
            (ConditionKind::Full, full),
            (ConditionKind::Skewed, self.clock_problem.clone()),
            (ConditionKind::Lagging, lagging),
        ];
        let present = details.into_iter().filter_map(|(kind, detail)| Some((kind, detail?)));
        present.map(|(kind, detail)| Condition { node: self.id, kind, detail }).collect()
    }
}
