//! Follows most wall clocks when they are set (rule T3).
//!
//! - A step forward raises the map's lag, since a jump of cluster time would end holds early. After
//!   a reboot, a node starts at its wall clock less the lag, so the lag must follow at once.
//! - The nodes follow a step back by themselves, so that no absolute expiry comes before the wall
//!   clocks show it. They stop at the map's floor, so that may have to be lowered.
//! - A huge step back lowers the lag instead, or holds would last for years.
//! - What is too small for the lag is recorded for each member, so that no reboot takes it up.

use std::collections::BTreeMap;

use braidstream_replication::{Millis, NodeId};

use super::view::{NodeTracker, View};
use crate::time_base::{LEAD_NOISE, LEADS_INTERVAL};
use crate::{
    ClockLeads, ClockReport, Command, MAX_CLOCK_SKEW, MAX_CLOCK_SPREAD, MAX_RIGHT_LEAD,
    MAX_STEP_BACK, Map, TimeBase,
};

/// A step is believed once it has lasted for some heartbeats, so that no single reading can raise
/// the lag. If it is taken back after that, every hold lasts longer by its size.
const DISBELIEF: Millis = 300;
/// How often the floor is raised. Machines that all boot with absurd clocks lose this much time.
const FLOOR_INTERVAL: i64 = 600_000;

#[derive(Default)]
pub(super) struct WallClocks {
    off_since: Option<Millis>,
    floor_raised_at: Option<Millis>,
    /// The revision of the leads that was last proposed, and when.
    proposed_leads: Option<(u64, Millis)>,
}

impl WallClocks {
    pub fn poll(&mut self, view: &View) -> Option<Command> {
        let reports = Reports::of(view);
        self.set_time_base(view, &reports).or_else(|| self.record_leads(view, &reports))
    }

    fn record_leads(&mut self, view: &View, reports: &Reports) -> Option<Command> {
        let leads = reports.changed_leads(&view.map)?;
        // A first lead must be taken before its clock can move, so it waits only for the last proposal.
        let has_first = leads.first_leads != view.map.clock_leads().first_leads;
        let is_due = |(revision, at)| {
            view.now - at >= LEADS_INTERVAL || (has_first && leads.revision > revision)
        };
        self.proposed_leads.is_none_or(is_due).then_some(())?;
        self.proposed_leads = Some((leads.revision, view.now));
        Some(Command::SetClockLeads(leads))
    }

    fn set_time_base(&mut self, view: &View, reports: &Reports) -> Option<Command> {
        let from = view.map.time_base();
        let Some(to) = reports.step_forward(&view.map).or_else(|| reports.step_back(from)) else {
            self.off_since = None;
            let floor = reports.passed(from.lag).filter(|&it| it >= from.floor + FLOOR_INTERVAL)?;
            self.floor_raised_at.is_none_or(|at| view.now - at >= DISBELIEF).then_some(())?;
            self.floor_raised_at = Some(view.now);
            return Some(Command::SetTimeBase { from, to: TimeBase { floor, ..from } });
        };
        (view.now - *self.off_since.get_or_insert(view.now) >= DISBELIEF).then(|| {
            self.off_since = Some(view.now);
            Command::SetTimeBase { from, to }
        })
    }

    /// Whether a stopping node must stay, since its machine may reboot and forget a step.
    ///
    /// Its own step counts until the others' heartbeats have had time to show theirs. Without it,
    /// a step of most clocks could look like a minority's.
    pub fn needs(&self, view: &View, node: NodeId) -> bool {
        let may_have_stepped = (view.vitals(node).and_then(|vitals| vitals.clocks))
            .is_none_or(|it| it.lead.saturating_sub(view.map.clock_lag()) > MAX_CLOCK_SPREAD);
        let has_just_asked = |it: &NodeTracker| view.now - it.state_since < 2 * DISBELIEF;
        self.off_since.is_some()
            || (may_have_stepped && view.nodes.get(&node).is_some_and(has_just_asked))
    }
}

/// From the members that count, and that were heard lately.
struct Reports {
    clocks: BTreeMap<NodeId, ClockReport>,
    members: usize,
    majority: usize,
}

impl Reports {
    fn of(view: &View) -> Self {
        let is_heard = |id: &NodeId| view.nodes.get(id).is_some_and(|it| view.is_responsive(it));
        let heard = view.map.counted().map(|member| member.info.id).filter(is_heard);
        let clocks = heard.filter_map(|id| Some((id, view.vitals(id)?.clocks?))).collect();
        let members = view.map.counted().count();
        Self { clocks, members, majority: members / 2 + 1 }
    }

    /// `None` if the map's are near enough.
    fn changed_leads(&self, map: &Map) -> Option<ClockLeads> {
        let (from, mut to) = (map.clock_leads(), map.clock_leads().clone());
        let differ = |old: i64, new: i64| (old - new).abs() > LEAD_NOISE / 2;
        for (&id, report) in self.clocks.iter().filter(|(_, it)| !it.may_be_behind) {
            // A clock that is further off is wrong, and a reboot is likely to set it right.
            const LIMIT: i64 = MAX_CLOCK_SKEW + MAX_CLOCK_SPREAD;
            let lead = report.lead.saturating_sub(map.clock_lag());
            if !(-LIMIT..=LIMIT).contains(&lead) {
                to.leads.remove(&id);
                continue;
            }
            to.first_leads.entry(id).or_insert(lead);
            if differ(from.of(id), lead) {
                to.leads.insert(id, lead);
            }
        }
        // A member that died before it had a first lead may have stepped since, with most others.
        for dead in map.counted().filter(|it| it.incarnation > 0 && !it.state.is_alive()) {
            to.first_leads.entry(dead.info.id).or_insert(0);
        }
        to.leads.retain(|&id, _| map.counts(id));
        to.first_leads.retain(|&id, _| map.counts(id));
        to.spread = self.spread().filter(|&it| differ(from.spread, it)).unwrap_or(from.spread);
        (to != *from).then_some(ClockLeads { revision: from.revision + 1, ..to })
    }

    /// See [`ClockLeads::spread`].
    fn spread(&self) -> Option<i64> {
        let mut leads = self.sorted(|it| (!it.may_be_behind).then_some(it.lead));
        let median = *leads.get(self.members / 2).filter(|_| leads.len() == self.members)?;
        leads.retain(|lead| lead.abs_diff(median) <= MAX_CLOCK_SKEW as u64);
        Some(leads.last()? - leads.first()?)
    }

    fn step_forward(&self, map: &Map) -> Option<TimeBase> {
        let base = map.time_base();
        let leads = self.sorted(|it| Some(it.lead.saturating_sub(base.lag)));
        let step = crate::step_forward(&leads, self.members, map.clock_leads().silent_spread())
            .or_else(|| self.step_of_most(map, &leads))?;
        Some(self.with_lag(base, base.lag + step))
    }

    /// Some clock has stayed behind, so most must have been seen to move, and by about as much.
    fn step_of_most(&self, map: &Map, leads: &[i64]) -> Option<i64> {
        let step = *leads.iter().nth_back(self.majority - 1)?;
        let moved = self.clocks.iter().filter(|(id, report)| {
            let lead = report.lead.saturating_sub(map.clock_lag());
            let first = map.clock_leads().first_leads.get(id);
            lead.abs_diff(step) <= MAX_CLOCK_SKEW as u64
                && first.is_some_and(|&first| lead > first.max(0) + MAX_RIGHT_LEAD)
        });
        (moved.count() >= self.majority).then_some(step)
    }

    /// Only a step to before the floor needs a decision.
    fn step_back(&self, base: TimeBase) -> Option<TimeBase> {
        let time = self.sorted(|it| Some(it.wall)).get(self.majority - 1)?.saturating_sub(base.lag);
        if time >= base.floor {
            return None;
        }
        // Members that return can outvote those by which the floor was set, and then it must fall.
        let steady =
            *self.sorted(|it| Some(it.wall.saturating_sub(it.lead))).get(self.majority - 1)?;
        if time >= (base.floor.min(steady) - MAX_STEP_BACK).max(0) {
            return Some(TimeBase { floor: time, ..base });
        }
        let is_back = |it: &ClockReport| it.wall.saturating_sub(base.lag) < base.floor;
        let leads = self.sorted(|it| (is_back(it) && !it.may_be_behind).then_some(it.lead));
        let lag = *leads.get(self.majority - 1)?;
        (lag < base.lag).then(|| self.with_lag(base, lag))
    }

    fn with_lag(&self, base: TimeBase, lag: i64) -> TimeBase {
        TimeBase { lag, floor: self.passed(lag).map_or(base.floor, |it| it.max(base.floor)) }
    }

    /// The cluster time that most members have reached by both of their clocks.
    fn passed(&self, lag: i64) -> Option<i64> {
        let times = self.sorted(|it| Some(it.wall.saturating_sub(it.lead.max(lag))));
        times.into_iter().nth_back(self.majority - 1)
    }

    fn sorted(&self, value: impl Fn(&ClockReport) -> Option<i64>) -> Vec<i64> {
        let mut values = Vec::from_iter(self.clocks.values().filter_map(value));
        values.sort_unstable();
        values
    }
}
