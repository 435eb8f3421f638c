//! Asks the members for their clocks, answers them, and keeps this node's clock with most of theirs.

use braidstream_cluster::Map;
use braidstream_replication::wire::{TimeAnswer, TimeMessage, TimeQuestion};
use braidstream_replication::{Condition, NodeId, Outcome, Replicator, State};

use super::claims::Claims;
use super::clock::Estimate;
use super::readings::{Reading, Readings};
use super::{Clocks, ClusterClock, SLACK, START_TOLERANCE, Time};
use crate::Settings;

/// A wall clock further than this from cluster time is reported.
const MAX_SKEW: Time = 500;
/// When nothing waits for a round, each is this much later for every member, so that an idle node's
/// work does not grow with the cluster.
const PAUSE_PER_MEMBER: Time = 25;
/// When something does, rounds are this far apart for every 8 peers, for a like reason.
const GAP_PER_EIGHT_PEERS: Time = 2;

pub(crate) struct Timekeeper {
    node: NodeId,
    clock: ClusterClock,
    estimate: Estimate,
    clocks: Clocks,
    /// No reply waits longer than this.
    patience: Time,
    /// When it got its first map.
    started_at: Time,
    /// The other members whose clocks count.
    peers: Vec<NodeId>,
    readings: Readings,
    claims: Claims,
    /// The last round of questions, and when it was asked.
    round: u64,
    asked_at: Time,
    is_round_wanted: bool,
    reviewed_at: Time,
}

/// A node's wall clock, judged against cluster time.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ClockStatus {
    /// Positive if the wall clock is ahead.
    pub skew_ms: i64,
    /// What is wrong and what to do, worded to follow "node 3".
    pub problem: Option<String>,
}

impl Timekeeper {
    pub fn new(node: NodeId, clock: ClusterClock, settings: &Settings, clocks: Clocks) -> Self {
        Self {
            node,
            estimate: clock.estimate(),
            clock,
            clocks,
            patience: 2 * settings.answer_limit as Time,
            started_at: clocks.monotonic,
            peers: Vec::new(),
            readings: Readings::default(),
            claims: Claims::default(),
            round: 0,
            asked_at: clocks.monotonic,
            is_round_wanted: false,
            reviewed_at: clocks.monotonic,
        }
    }

    pub fn handle_map(&mut self, map: &Map) {
        if self.estimate.version == 0 {
            self.estimate.own_offset -= map.clock_lag() as Time;
            self.started_at = self.clocks.monotonic;
        }
        // A new lag sets steady clocks back, which outdates their readings.
        self.is_round_wanted |= self.estimate.lag != map.clock_lag();
        self.estimate.lag = map.clock_lag();
        self.peers = map.counted().map(|it| it.info.id).filter(|&id| id != self.node).collect();
        self.readings.omits_own = !map.counts(self.node);
        self.readings.latest.retain(|peer, _| self.peers.contains(peer));
        self.review();
    }

    /// A request is in doubt, or a link has come up.
    pub fn ask_all(&mut self) {
        self.is_round_wanted = true;
    }

    /// Notes that a hold counts from `start`. Returns the claim to ask the outcome of.
    #[inline]
    pub fn claim(&mut self, start: Time) -> Condition {
        self.is_round_wanted = true;
        self.claims.make(self.round + 1, start, self.clocks.monotonic)
    }

    #[inline]
    pub fn outcome(&self, claim: Condition) -> Outcome {
        self.claims.outcome(claim)
    }

    /// A claim whose [`outcome`](Self::outcome) is no longer pending.
    pub fn poll_decided(&mut self) -> Option<Condition> {
        self.claims.decided.pop()
    }

    /// Deals with the peers' messages, and asks what is due. `clocks` must be read after they came.
    pub fn exchange<S: State>(&mut self, replicator: &mut Replicator<S>, clocks: Clocks) {
        self.clocks = clocks;
        let (now, mut has_news) = (clocks.monotonic, false);
        while let Some((peer, message)) = replicator.poll_time_message() {
            match message {
                TimeMessage::Question(question) => {
                    let [steady, wall] =
                        [now + self.estimate.own_offset, clocks.wall].map(|it| it.max(0) as u64);
                    replicator.answer_time(peer, TimeAnswer { question, steady, wall });
                }
                TimeMessage::Answer(answer) if self.peers.contains(&peer) => {
                    let reading = Reading::new(answer, now);
                    self.claims.note_answer(peer, reading.round.min(self.round), reading.steady);
                    self.readings.latest.insert(peer, reading);
                    has_news = true;
                }
                TimeMessage::Answer(_) => {}
            }
        }
        if self.time_to_next_round() == 0 {
            (self.round, self.asked_at, self.is_round_wanted) = (self.round + 1, now, false);
            replicator.ask_time(TimeQuestion { round: self.round, asked_at: now as u64 });
            // Old answers must be dropped even if no new one comes.
            has_news |= self.reviewed_at + self.routine_pause() <= now || self.peers.is_empty();
        }
        if has_news {
            self.review();
        }
    }

    /// From the last exchange.
    pub fn time_to_next_round(&self) -> u64 {
        let gap = GAP_PER_EIGHT_PEERS * (self.peers.len() / 8) as Time;
        let pause =
            if self.is_round_wanted { gap.min(START_TOLERANCE / 4) } else { self.routine_pause() };
        (self.asked_at + pause - self.clocks.monotonic).max(0) as u64
    }

    fn routine_pause(&self) -> Time {
        PAUSE_PER_MEMBER * (self.peers.len() as Time + 1).max(8)
    }

    fn majority(&self) -> usize {
        (self.peers.len() + usize::from(!self.readings.omits_own)) / 2 + 1
    }

    fn review(&mut self) {
        let Clocks { monotonic, wall } = self.clocks;
        let oldest = monotonic - self.patience;
        let last_asked = oldest - self.routine_pause();
        self.reviewed_at = monotonic;
        self.readings.latest.retain(|_, reading| reading.answered_at >= last_asked);
        self.claims.forget_before(oldest);
        let (own, majority) = (self.corrected_offset(), self.majority());
        let (readings, lag) = (&self.readings, self.estimate.lag as Time);

        // Those whose first answers are still to come may outvote a wrong clock, either way.
        let is_new = self.started_at >= oldest;
        let unheard = if is_new { self.peers.len() - readings.latest.len() } else { 0 };
        let heard = majority.saturating_sub(unheard);

        // While nobody can be outvoted, holds start by the later clock.
        let start_by = |count| readings.ceiling(count, own, Reading::least_offset);
        let is_settled =
            |&it: &Time| unheard == 0 || Some(it - START_TOLERANCE) <= start_by(heard.max(1));
        let start_offset = start_by(majority).map(|it| it.max(own)).filter(is_settled);
        let start = start_offset.unwrap_or(own);
        let latest_allowed = monotonic + start + START_TOLERANCE;
        let vouched_at = |it: &Reading| if it.steady <= latest_allowed { it.asked_at } else { 0 };
        let reach = readings.ceiling(majority, own, Reading::greatest_offset);
        let answered = readings.floor(majority, Time::MAX, |it| it.round.min(self.round) as Time);
        self.claims.decide(majority, answered.unwrap_or(0) as u64, monotonic, start);
        // After a refutation the members are asked first, until they have vouched for a start again.
        let start_vouched_at = readings.floor(majority, monotonic, vouched_at).unwrap_or(0);
        let is_prompt = reach.is_some_and(|reach| reach <= start + START_TOLERANCE / 2)
            && self.claims.refuted_at < Some(start_vouched_at);

        // A wall clock that is behind may be one of most that were set back, so it holds ends back.
        let own_wall = if wall - lag + SLACK < monotonic + own { wall - lag } else { Time::MAX };
        let own_end = own.min(own_wall.saturating_sub(monotonic));
        let reached_by = |count| match count {
            0 => Some(Time::MAX),
            _ => readings.floor(count, own_end, |it| it.reached(lag) - it.asked_at),
        };
        self.estimate = Estimate {
            version: self.estimate.version + 1,
            own_offset: own,
            start_offset,
            start_vouched_at,
            is_prompt,
            asked_at: readings.floor(majority, monotonic, |it| it.asked_at).unwrap_or(0),
            likely_offset: reached_by(majority).unwrap_or(own),
            awaited_offset: if unheard == 0 { None } else { reached_by(heard) },
            passed: readings.floor(majority, own_wall, |it| it.reached(lag)).unwrap_or(0),
            lag: self.estimate.lag,
        };
        *self.clock.0.lock() = self.estimate;
    }

    /// Moves only as far as most members show to be needed, so never past a right clock. Going back
    /// makes holds last longer, so most wall clocks may ask for that too (rule T3).
    fn corrected_offset(&self) -> Time {
        let (Clocks { monotonic, wall }, readings) = (self.clocks, &self.readings);
        let (mut own, majority) = (self.estimate.own_offset, self.majority());
        // A peer whose wall clock is behind its steady one may have gone back since it answered.
        let lag = self.estimate.lag as Time;
        if let Some(passed) = readings.floor(majority, monotonic + own, |it| it.reached(lag)) {
            own = own.max(passed - monotonic);
        }
        let walls = readings.ceiling(majority, wall - monotonic, |it| it.wall - it.asked_at);
        let walls = walls.map(|offset| offset - lag);
        let steady = readings.ceiling(majority, own, Reading::greatest_offset);
        walls.into_iter().chain(steady).filter(|&most| own > most + SLACK).fold(own, Time::min)
    }

    /// The wall clock minus cluster time. The controller follows most nodes' (rule T3).
    ///
    /// Two halves of the cluster cannot outvote each other, so then the earlier half counts. The
    /// lag that this brings about makes the later half go back, which ends no hold early.
    pub fn wall_lead(&self) -> Time {
        let (own, readings) = (self.estimate.own_offset, &self.readings);
        let earlier_half = (readings.floor(self.majority(), own, Reading::greatest_offset))
            .filter(|_| readings.latest.len() == self.peers.len());
        self.own_lead(self.clocks) + earlier_half.map_or(0, |offset| (own - offset).max(0))
    }

    /// This node does not count yet, and might be ahead of most members. It gets no copy until then.
    pub fn is_unconfirmed(&self) -> bool {
        let (own, readings) = (self.estimate.own_offset, &self.readings);
        let of_most = readings.floor(self.majority(), own, Reading::greatest_offset);
        readings.omits_own && of_most.is_none_or(|most| own > most + START_TOLERANCE)
    }

    fn own_lead(&self, clocks: Clocks) -> Time {
        clocks.wall - clocks.monotonic - self.estimate.own_offset
    }

    pub fn status(&self, clocks: Clocks) -> ClockStatus {
        let (readings, lag) = (&self.readings, self.estimate.lag as Time);
        let (own, own_lead) = (self.estimate.own_offset, self.own_lead(clocks));
        let skew_ms = own_lead - lag;
        let latest = readings.ceiling(self.majority(), own, Reading::least_offset);
        let gap = latest.map_or(0, |latest| latest - self.estimate.likely_offset);
        let most_lead = readings.floor(self.majority(), own_lead, |it| it.wall - it.steady);
        let side = if skew_ms > 0 { "ahead of" } else { "behind" };
        let skewed = format!("has a clock {} {side} cluster time", seconds(skew_ms));
        let problem = if gap > MAX_SKEW {
            Some(format!(
                "hears clocks that are {} apart, and too few to outvote either side; holds \
                 last that much longer until more nodes answer, or the wrong ones are set right \
                 and restarted",
                seconds(gap)
            ))
        } else if skew_ms.abs() <= MAX_SKEW {
            None
        } else if skew_ms > 0 && most_lead.is_some_and(|lead| lead - lag > MAX_SKEW) {
            Some(format!("{skewed}, and most nodes do; the cluster will follow them by itself"))
        } else {
            Some(format!("{skewed}; holds are not affected, but set that clock right"))
        };
        ClockStatus { skew_ms, problem }
    }
}

fn seconds(millis: Time) -> String {
    format!("{:.1} s", millis.abs() as f64 / 1e3)
}

#[cfg(test)]
mod tests {
    use braidstream_cluster::{Command, NodeInfo};

    use super::*;
    use crate::Moment;

    const NOW: Time = 1_000_000;

    /// Node 0 of a new cluster. Its monotonic clock stays at 0.
    fn founder(founders: NodeId) -> Timekeeper {
        let info = |id| NodeInfo { id, client_address: format!("node:{id}"), ..Default::default() };
        let (mut map, members) = (Map::default(), (0..founders).map(info).collect());
        map.apply(&Command::Bootstrap { members, partitions: 1 }).unwrap();
        let clocks = Clocks { monotonic: 0, wall: NOW };
        let mut keeper =
            Timekeeper::new(0, ClusterClock::new(clocks), &Settings::default(), clocks);
        keeper.handle_map(&map);
        keeper
    }

    fn hear(keeper: &mut Timekeeper, peer: NodeId, wall: Time) -> Moment {
        keeper.readings.latest.insert(peer, Reading { steady: NOW, wall, ..Reading::default() });
        keeper.review();
        keeper.estimate.at(0)
    }

    #[test]
    fn the_first_founders_to_run_start_no_hold_alone() {
        let mut keeper = founder(5);
        assert_eq!(hear(&mut keeper, 1, NOW).start, None);
        assert_eq!(hear(&mut keeper, 2, NOW).start, Some(NOW as u64));
    }

    #[test]
    fn a_key_is_in_doubt_while_first_answers_could_outvote_a_slow_clock() {
        let is_in_doubt =
            |time: Moment| !time.is_after(NOW as u64 - 1_000) && time.is_in_doubt.get();
        let mut keeper = founder(3);
        assert!(is_in_doubt(hear(&mut keeper, 1, NOW - 60_000)));
        keeper.started_at -= keeper.patience + 1;
        assert!(!is_in_doubt(hear(&mut keeper, 1, NOW - 60_000)));
    }

    #[test]
    fn no_hold_starts_while_first_answers_could_outvote_a_fast_clock() {
        for (own_lead, peer_lead) in [(0, 60_000), (60_000, 0)] {
            let mut keeper = founder(3);
            keeper.estimate.own_offset += own_lead;
            keeper.clocks.wall += own_lead;
            let time = NOW + peer_lead;
            keeper
                .readings
                .latest
                .insert(1, Reading { steady: time, wall: time, ..Reading::default() });
            keeper.review();
            assert_eq!(keeper.estimate.start_offset, None);
            assert_eq!(hear(&mut keeper, 2, NOW).start, Some(NOW as u64));
        }
    }

    #[test]
    fn on_a_slow_network_the_members_are_asked_before_a_hold_starts() {
        let mut keeper = founder(2);
        keeper.clocks = Clocks { monotonic: 300, wall: NOW + 300 };
        let mut start_after = |way_there, seen_at| {
            let time = NOW + 100 + way_there;
            let reading =
                Reading { round: 0, steady: time, wall: time, asked_at: 100, answered_at: 300 };
            keeper.readings.latest.insert(1, reading);
            keeper.review();
            let moment = keeper.estimate.for_request(keeper.estimate.at(300), seen_at);
            moment.start();
            (moment.is_in_doubt.get(), moment.unconfirmed_start())
        };
        assert_eq!(start_after(10, 100), (false, Some(NOW + 300)));
        assert_eq!(start_after(90, 100), (true, None));
        assert_eq!(start_after(90, 99), (false, None));
    }

    /// The node that is down may have been set back too.
    #[test]
    fn a_wall_clock_that_went_back_holds_ends_back_until_it_is_outvoted() {
        let (mut keeper, deadline) = (founder(3), NOW as u64 - 1_000);
        assert!(!hear(&mut keeper, 1, NOW - 60_000).is_after(deadline));
        assert!(hear(&mut keeper, 2, NOW).is_after(deadline));
    }
}
