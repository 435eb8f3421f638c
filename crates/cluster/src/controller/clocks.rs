//! Follows most wall clocks when they are set forward (rule T3).
//!
//! Cluster time never jumps ahead, since that would end holds early. The map's lag grows instead.
//! A process starts at its wall clock's time less the lag, so the lag must follow a step at once.

use braidstream_replication::{Millis, NodeId};

use super::view::{NodeTracker, View};
use crate::Command;

/// A new process's steady clock may be this far ahead of cluster time.
const TOLERANCE: i64 = 30;
/// A step is believed once it has lasted for some heartbeats, so that no single reading can raise
/// the lag. If it is taken back after that, every hold lasts longer by its size.
const DISBELIEF: Millis = 300;

#[derive(Default)]
pub(super) struct WallClocks {
    ahead_since: Option<Millis>,
}

impl WallClocks {
    pub fn poll(&mut self, view: &View) -> Option<Command> {
        let lead = |id: NodeId| {
            let is_heard = view.nodes.get(&id).is_some_and(|it| view.is_responsive(it));
            view.vitals(id).filter(|_| is_heard).map(|it| it.wall_lead_ms)
        };
        let mut leads: Vec<_> = view.map.counted().map(|member| lead(member.info.id)).collect();
        leads.sort_unstable();
        let lead_of_most = leads.get(leads.len().saturating_sub(1) / 2).copied().flatten();
        let error =
            lead_of_most.map_or(0, |lead| lead.saturating_sub_unsigned(view.map.clock_lag()));
        if error <= TOLERANCE {
            self.ahead_since = None;
            return None;
        }
        let (error, since) = (error.unsigned_abs(), *self.ahead_since.get_or_insert(view.now));
        (view.now - since >= DISBELIEF).then(|| {
            self.ahead_since = Some(view.now);
            Command::RaiseClockLag { to: view.map.clock_lag() + error }
        })
    }

    /// Whether a stopping node must stay, since a step may be known only to the running processes.
    ///
    /// Its own step counts until the others' heartbeats have had time to show theirs. Without it,
    /// a step of most clocks could look like a minority's.
    pub fn needs(&self, view: &View, node: NodeId) -> bool {
        let may_have_stepped = view.vitals(node).is_none_or(|vitals| {
            vitals.wall_lead_ms.saturating_sub_unsigned(view.map.clock_lag()) > TOLERANCE
        });
        let has_just_asked = |it: &NodeTracker| view.now - it.state_since < 2 * DISBELIEF;
        self.ahead_since.is_some()
            || (may_have_stepped && view.nodes.get(&node).is_some_and(has_just_asked))
    }
}
