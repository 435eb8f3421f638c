//! Follows most wall clocks when they are set forward (rule T3).
//!
//! Cluster time never jumps ahead, since that would end holds early. The map's lag grows instead,
//! which changes only what a Unix time from a client means.

use braidstream_replication::Millis;

use super::view::View;
use crate::{Command, MemberState};

/// Absolute expiries may be this late before the lag is mended.
const TOLERANCE: i64 = 100;
/// A step is believed once it has lasted as long as it is large, or this long. If it is taken back
/// after that, every hold lasts longer by its size.
const MAX_DISBELIEF: Millis = 10 * 60 * 1000;

#[derive(Default)]
pub(super) struct WallClocks {
    ahead_since: Option<Millis>,
}

impl WallClocks {
    pub fn poll(&mut self, view: &View) -> Option<Command> {
        let members = view.map.members().filter(|member| member.state != MemberState::Lost);
        let lead = |id| view.vitals(id).filter(|_| view.is_up(id)).map(|it| it.wall_lead_ms);
        let mut leads: Vec<_> = members.map(|member| lead(member.info.id)).collect();
        leads.sort_unstable();
        let lead_of_most = leads.get(leads.len().saturating_sub(1) / 2).copied().flatten();
        let error =
            lead_of_most.map_or(0, |lead| lead.saturating_sub_unsigned(view.map.clock_lag()));
        if error <= TOLERANCE {
            self.ahead_since = None;
            return None;
        }
        let (error, since) = (error.unsigned_abs(), *self.ahead_since.get_or_insert(view.now));
        (view.now - since >= error.min(MAX_DISBELIEF)).then(|| {
            self.ahead_since = None;
            Command::RaiseClockLag { to: view.map.clock_lag() + error }
        })
    }
}
