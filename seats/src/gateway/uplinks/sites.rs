//! Follows the sales from a cluster to its standby, if the gateway's seeds name both (rule B6).

use std::time::{Duration, Instant};

use braidstream_cluster::LineageId;
use braidstream_node::Refusal;

use crate::gateway::chart::Chart;

/// How often the other site is asked whether it has been promoted, while this one sells.
const WATCH_INTERVAL: Duration = Duration::from_secs(1);

/// What was last found at an address.
#[derive(Default)]
pub struct Sighting {
    lineage: Option<LineageId>,
    asked_at: Option<Instant>,
}

impl Sighting {
    pub fn note(&mut self, chart: &Chart) {
        self.lineage = Some(chart.lineage);
    }

    /// Whether to dial this seed, though the gateway has links to the cluster of `own`.
    pub fn is_due(&mut self, own: &Chart, is_holding: bool) -> bool {
        let now = Instant::now();
        let is_recent = self.asked_at.is_some_and(|it| now < it + WATCH_INTERVAL);
        let is_due = self.lineage != Some(own.lineage) && (is_holding || !is_recent);
        if is_due {
            self.asked_at = Some(now);
        }
        is_due
    }
}

/// While the sales may be on their way to another site, a refusal is not final.
pub fn hold_back(outcome: Result<&[u8], Refusal>, is_holding: bool) -> Result<&[u8], Refusal> {
    match outcome {
        Err(Refusal::Standby) if is_holding => Err(Refusal::Unavailable),
        outcome => outcome,
    }
}
