//! Asks the members for their clocks, answers them, and keeps this node's clock with most of theirs.

use braidstream_cluster::{Map, Member, MemberState};
use braidstream_replication::wire::{TimeAnswer, TimeMessage, TimeQuestion};
use braidstream_replication::{NodeId, Outcome, Replicator, State};

use super::claims::{Claims, MAX_WITNESSES};
use super::clock::Estimate;
use super::readings::{Reading, Readings};
use super::{Clocks, ClusterClock, SLACK, START_TOLERANCE, Time};
use crate::Settings;

/// A wall clock further than this from cluster time is reported.
const MAX_SKEW: Time = 500;
/// When nothing waits for a round, each is this much later for every member, so that an idle node's
/// work does not grow with the cluster.
const PAUSE_PER_MEMBER: Time = 25;
/// How soon a round is repeated while a start is unconfirmed. A quicker trip may confirm it.
const RETRY_AFTER: Time = START_TOLERANCE / 2;
/// How long a quicker trip is hoped for. The hold's partition commits nothing meanwhile.
const GIVE_UP_AFTER: Time = 10 * RETRY_AFTER;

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
    /// The last round of questions, when it was asked, and when all peers last were.
    round: u64,
    asked_at: Time,
    all_asked_at: Time,
    wanted: Option<Audience>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Audience {
    /// The peers that this node sends changes to anyway.
    Consumers,
    All,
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
    /// The steady clock starts from the wall clock, and counts for as little as any other.
    pub fn new(node: NodeId, clock: ClusterClock, settings: &Settings, clocks: Clocks) -> Self {
        Self {
            node,
            clock,
            estimate: Estimate {
                own_offset: clocks.wall - clocks.monotonic,
                ..Estimate::default()
            },
            clocks,
            patience: 2 * settings.answer_limit as Time,
            started_at: clocks.monotonic,
            peers: Vec::new(),
            readings: Readings::default(),
            claims: Claims::default(),
            round: 0,
            asked_at: clocks.monotonic,
            all_asked_at: clocks.monotonic,
            wanted: None,
        }
    }

    pub fn handle_map(&mut self, map: &Map) {
        if self.estimate.version == 0 {
            self.estimate.own_offset -= map.clock_lag() as Time;
            self.started_at = self.clocks.monotonic;
        }
        self.estimate.lag = map.clock_lag();
        // A founder counts before it runs, so that the first few cannot agree on a time alone.
        let has_joined = |member: &Member| member.incarnation > 0 || map.plan_id() == 0;
        let counted = map.members().filter(|it| has_joined(it) && it.state != MemberState::Lost);
        self.peers = counted.map(|member| member.info.id).filter(|&id| id != self.node).collect();
        self.readings.latest.retain(|peer, _| self.peers.contains(peer));
        self.review();
    }

    /// The last round asked, and the last that most members have answered.
    pub fn rounds(&self) -> (u64, u64) {
        let answered =
            self.readings.floor(self.majority(), self.round as Time, |it| it.round as Time);
        (self.round, answered.unwrap_or(0) as u64)
    }

    /// A request is in doubt, or a link has come up.
    pub fn ask_all(&mut self) {
        self.wanted = Some(Audience::All);
    }

    /// Notes that holds were started by `offset`. Returns the round to ask the outcome of.
    pub fn claim(&mut self, offset: Time) -> u64 {
        self.wanted = self.wanted.max(Some(Audience::Consumers));
        self.claims.make(self.round + 1, offset, self.clocks.monotonic);
        self.round + 1
    }

    #[inline]
    pub fn outcome(&self, round: u64) -> Outcome {
        self.claims.outcome(round)
    }

    /// A round whose [`outcome`](Self::outcome) has been decided since it was last claimed.
    pub fn poll_decided(&mut self) -> Option<u64> {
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
                    let (reading, round) = (Reading::new(answer, now), answer.question.round);
                    self.claims.note_answer(peer, round.min(self.round), &reading);
                    self.readings.insert(peer, reading);
                    has_news = true;
                }
                TimeMessage::Answer(_) => {}
            }
        }
        if self.time_to_next_round() == 0 {
            self.ask_all();
        }
        if let Some(audience) = self.wanted.take() {
            self.ask(audience, replicator);
            has_news |= audience == Audience::All || self.peers.is_empty();
        }
        if has_news {
            self.review();
        }
    }

    /// From the last exchange.
    pub fn time_to_next_round(&self) -> u64 {
        let routine = self.all_asked_at + self.routine_pause();
        let due = match self.wanted {
            Some(Audience::All) => return 0,
            _ if !self.claims.is_waiting() || self.wanted.is_some() => routine,
            _ => routine.min(self.asked_at + RETRY_AFTER),
        };
        (due - self.clocks.monotonic).max(0) as u64
    }

    fn routine_pause(&self) -> Time {
        PAUSE_PER_MEMBER * (self.peers.len() as Time + 1).max(8)
    }

    fn ask<S: State>(&mut self, audience: Audience, replicator: &mut Replicator<S>) {
        (self.round, self.asked_at) = (self.round + 1, self.clocks.monotonic);
        let question = TimeQuestion { round: self.round, asked_at: self.asked_at as u64 };
        let is_for_all = audience == Audience::All || self.peers.len() < 2 * MAX_WITNESSES;
        if is_for_all {
            self.all_asked_at = self.asked_at;
        }
        replicator.ask_time(question, is_for_all);
    }

    fn majority(&self) -> usize {
        self.peers.len().div_ceil(2) + 1
    }

    fn review(&mut self) {
        let oldest = self.clocks.monotonic - self.patience;
        let last_asked = oldest - self.routine_pause();
        self.readings.latest.retain(|_, reading| reading.answered_at >= last_asked);
        self.claims.forget_before(oldest);
        let (own, majority) = (self.corrected_offset(), self.majority());
        let (readings, witnesses) = (&self.readings, majority.min(MAX_WITNESSES));
        self.claims.confirm(witnesses, own);
        // On a slow network, or while nobody can be outvoted, holds start later than now.
        let confirmable = readings.ceiling(witnesses, own, |it| it.expected_offset);
        if let Some(offset) = confirmable {
            self.claims.give_up_before(self.clocks.monotonic - GIVE_UP_AFTER, offset);
        }
        // A wall clock that is behind may be one of most that were set back, so it holds ends back.
        let (Clocks { monotonic, wall }, lag) = (self.clocks, self.estimate.lag as Time);
        let own_wall = if wall - lag + SLACK < monotonic + own { wall - lag } else { Time::MAX };
        let own_end = own.min(own_wall.saturating_sub(monotonic));
        let reached_by = |count| readings.floor(count, own_end, |it| it.reached(lag) - it.asked_at);
        // Those whose first answers are still to come may outvote a wrong clock, either way.
        let is_new = self.started_at >= oldest;
        let unheard = if is_new { self.peers.len() - readings.latest.len() } else { 0 };
        let earliest = readings
            .ceiling(witnesses.saturating_sub(unheard).max(1), own, |it| it.expected_offset);
        let is_settled = |&start: &Time| unheard == 0 || Some(start - START_TOLERANCE) <= earliest;
        let awaited_offset = match majority.saturating_sub(unheard) {
            _ if unheard == 0 => None,
            0 => Some(Time::MAX),
            heard => reached_by(heard),
        };
        self.estimate = Estimate {
            version: self.estimate.version + 1,
            own_offset: own,
            start_offset: confirmable
                .map(|offset| own.max(offset - START_TOLERANCE / 2))
                .filter(is_settled),
            asked_at: readings
                .floor(majority, self.clocks.monotonic, |it| it.asked_at)
                .unwrap_or(0),
            likely_offset: reached_by(majority).unwrap_or(own),
            awaited_offset,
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
        if let Some(passed) = readings.floor(majority, monotonic + own, |reading| reading.steady) {
            own = own.max(passed - monotonic);
        }
        let walls = readings.ceiling(majority, wall - monotonic, |it| it.wall - it.asked_at);
        let walls = walls.map(|offset| offset - self.estimate.lag as Time);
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
        let mut keeper = Timekeeper::new(0, ClusterClock::default(), &Settings::default(), clocks);
        keeper.handle_map(&map);
        keeper
    }

    fn hear(keeper: &mut Timekeeper, peer: NodeId, wall: Time) -> Moment {
        keeper.readings.insert(peer, Reading { steady: NOW, wall, ..Reading::default() });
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
            keeper.readings.insert(1, Reading { steady: time, wall: time, ..Reading::default() });
            keeper.review();
            assert_eq!(keeper.estimate.start_offset, None);
            assert_eq!(hear(&mut keeper, 2, NOW).start, Some(NOW as u64));
        }
    }

    #[test]
    fn holds_start_later_on_a_slow_network_but_not_after_a_pause() {
        let mut keeper = founder(2);
        hear(&mut keeper, 1, NOW);
        let mut delay_after = |asked_at, answered_at| {
            let (steady, wall) = (NOW + answered_at, NOW + answered_at);
            keeper.clocks = Clocks { monotonic: answered_at, wall };
            let reading = Reading { steady, wall, asked_at, answered_at, ..Reading::default() };
            keeper.readings.insert(1, reading);
            keeper.review();
            keeper.estimate.start_offset.unwrap() - NOW
        };
        let paused = [delay_after(100, 101), delay_after(200, 2_500), delay_after(400, 2_501)];
        assert_eq!(paused, [0; 3]);
        assert_eq!(delay_after(2_600, 2_730), 100);
    }

    /// The node that is down may have been set back too.
    #[test]
    fn a_wall_clock_that_went_back_holds_ends_back_until_it_is_outvoted() {
        let (mut keeper, deadline) = (founder(3), NOW as u64 - 1_000);
        assert!(!hear(&mut keeper, 1, NOW - 60_000).is_after(deadline));
        assert!(hear(&mut keeper, 2, NOW).is_after(deadline));
    }
}
