//! Asks the members for their clocks, answers them, and keeps this node's clock with most of theirs.

mod absence;
mod asking;
mod catch_up;
mod collecting;
mod reboots;
mod relay;
mod reset;
mod status;
mod steering;

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use arrayvec::ArrayVec;
use braidstream_cluster::{ClockLeads, ClockReport, MAX_RIGHT_LEAD, MAX_STEP_BACK, Map, TimeBase};
use braidstream_replication::wire::{TimeAnswer, TimeGuess, TimeMessage};
use braidstream_replication::{NodeId, PartitionId, Replicator, State};
use foldhash::HashMap;
use smallvec::SmallVec;

pub use self::absence::Absence;
use self::catch_up::CatchUp;
use self::collecting::Collecting;
use self::relay::Relay;
pub use self::reset::ResetRefusal;
pub use self::status::ClockStatus;
use super::clock::Estimate;
use super::readings::{Reading, Readings};
use super::schedule::{Schedule, Wanted};
use super::turns::Turns;
use super::{Bounds, Clocks, ClusterClock, LEEWAY, Round, SLACK, SavedClock, TOLERANCE, Time};
use crate::Settings;

/// A wall clock further ahead of the lag than this may be one of most that have stepped.
const MAX_LEAD: Time = TOLERANCE as Time + 30;
/// No steady clock starts after this. Cluster time would never come back from there, and tables
/// search for overdue keys only until 2109.
const YEAR_2100: Time = 4_102_444_800_000;

pub(crate) struct Timekeeper {
    node: NodeId,
    clock: ClusterClock,
    estimate: Estimate,
    clocks: Clocks,
    /// The map's: see [`TimeBase::floor`].
    floor: Time,
    /// The map's.
    recorded: ClockLeads,
    /// What an earlier process has left, and when this one started.
    earlier_absence: (Absence, Time),
    /// The versions of the map that are known to have the same users as this node's.
    same_users: RangeInclusive<u64>,
    /// The steady clock may move by a millisecond this often, to make up for its oscillator.
    correction_interval: Time,
    corrected_at: Time,
    /// When most members first agreed with the steady clock.
    agreed_at: Option<Time>,
    /// See [`TimeAnswer::guess`].
    is_guess: bool,
    /// See [`SavedClock::agreed_offsets`].
    agreed_offsets: Option<[Time; 2]>,
    /// The newest round that had an answer when the readings began to call for a correction.
    disputed_in: Option<Round>,
    /// The same for a step back to a clock that kept running, while that waits for later answers.
    guesses_disputed_in: Option<Round>,
    saved: Option<SavedClock>,
    /// No reply waits longer than this.
    answer_timeout: Time,
    /// A member that leaves a question unanswered for this long is not waited for.
    unresponsive_after: Time,
    /// The other members whose clocks count.
    peers: Vec<NodeId>,
    /// Those of them that may have kept running while this machine was off.
    possible_survivors: Vec<NodeId>,
    readings: Readings,
    /// Some have come that matter only if they complete a round.
    has_routine_answers: bool,
    /// The last round that each peer has answered, whether or not its clock counts.
    answered_by: HashMap<NodeId, Round>,
    /// The last round of questions, and when it was asked.
    round: Round,
    asked_at: Time,
    schedule: Schedule,
    /// The first partitions that wait for the next round.
    wanted_for: ArrayVec<PartitionId, 2>,
    /// The peers that it must go to, since requests wait to be sent there (rule W9).
    wanted_of: BTreeSet<NodeId>,
    /// The last round that was asked before the lag changed.
    round_before_lag: Round,
    reviewed_at: Time,
    /// How long most members took to answer the last round that they have.
    round_trip: Time,
    catch_up: CatchUp,
    collecting: Collecting,
    relay: Relay,
    turns: Turns,
    /// What each shard awaits of any round, and of one to all members.
    shards: Vec<[Awaited; 2]>,
}

/// The round that a shard waits for, and the last that it was woken for.
#[derive(Clone, Copy, Default)]
struct Awaited {
    wanted: Round,
    told: Round,
}

impl Awaited {
    fn take_news(&mut self, answered: Round) -> bool {
        let has_news = self.told < answered.min(self.wanted);
        if has_news {
            self.told = answered;
        }
        has_news
    }
}

impl Timekeeper {
    pub fn new(node: NodeId, clock: ClusterClock, settings: &Settings, clocks: Clocks) -> Self {
        Self {
            node,
            estimate: clock.estimate(),
            earlier_absence: (clock.absence(), clock.started_at()),
            clock,
            clocks,
            floor: 0,
            recorded: ClockLeads::default(),
            same_users: 0..=0,
            correction_interval: (1_000_000 / Time::from(settings.clock_correction_ppm.max(1)))
                .max(1),
            corrected_at: clocks.monotonic,
            agreed_at: None,
            is_guess: true,
            agreed_offsets: None,
            disputed_in: None,
            guesses_disputed_in: None,
            saved: None,
            answer_timeout: 2 * settings.answer_limit as Time,
            unresponsive_after: settings.unresponsive_after as Time,
            peers: Vec::new(),
            possible_survivors: Vec::new(),
            readings: Readings::default(),
            has_routine_answers: false,
            answered_by: HashMap::default(),
            round: 0,
            asked_at: clocks.monotonic,
            schedule: Schedule::new(clocks.monotonic),
            wanted_for: ArrayVec::new(),
            wanted_of: BTreeSet::new(),
            round_before_lag: 0,
            reviewed_at: clocks.monotonic,
            round_trip: 0,
            catch_up: CatchUp::default(),
            collecting: Collecting::new(settings),
            relay: Relay::default(),
            turns: Turns::default(),
            shards: vec![Default::default(); settings.shards],
        }
    }

    pub fn handle_map(&mut self, map: &Map) {
        let TimeBase { lag, floor } = map.time_base();
        let (before, is_lag_new) = (self.own_unix_time(), self.estimate.lag != lag);
        (self.estimate.lag, self.floor) = (lag, floor);
        self.same_users = map.users().revision..=map.version();
        self.recorded.clone_from(map.clock_leads());
        if let Some(saved) = self.estimate.saved.take() {
            (self.estimate.own_offset, self.corrected_at) = (saved.offset, saved.corrected_at);
            // The clock ran on while no process did, so that time counts toward a guess's wait.
            let guess_ends_at = saved.guess_ends_at.unwrap_or(self.clocks.monotonic);
            self.agreed_at = Some(guess_ends_at - self.answer_timeout);
            self.is_guess = self.clocks.monotonic < guess_ends_at;
            self.agreed_offsets = saved.agreed_offsets;
        } else if self.estimate.version == 0 {
            let lead = map.clock_leads().of(self.node);
            let by_wall = self.clocks.monotonic + self.estimate.own_offset - lag - lead;
            // A huge step back that was undone in a reboot would pass for an outage of years.
            let is_set_right = lag < -MAX_STEP_BACK && by_wall - floor > -lag / 2;
            let start =
                if by_wall < YEAR_2100 && !is_set_right { by_wall.max(floor) } else { floor };
            self.estimate.own_offset = start.max(1) - self.clocks.monotonic;
        } else if is_lag_new {
            self.turns.jump(before, self.own_unix_time(), self.max_silence());
        }
        // A new lag sets steady clocks back, which outdates their readings.
        if is_lag_new {
            (self.round_before_lag, self.catch_up.small_step) = (self.round, 0);
            self.ask_all();
        }
        self.peers = map.counted().map(|it| it.info.id).filter(|&id| id != self.node).collect();
        self.possible_survivors =
            reboots::possible_survivors(map).filter(|&id| id != self.node).collect();
        self.schedule.peers = self.peers.len();
        self.collecting.handle_map(map);
        self.readings.omits_own = !map.counts(self.node);
        self.readings.latest.retain(|peer, _| self.peers.contains(peer));
        self.review();
    }

    pub fn ask_all(&mut self) {
        self.schedule.want_all();
    }

    pub fn want(&mut self, shard: usize, wanted: &Wanted) {
        let [any, to_all] = &mut self.shards[shard];
        (any.wanted, to_all.wanted) = (wanted.round, wanted.round_to_all);
        self.schedule.want(wanted);
        if wanted.round > self.round {
            wanted.partitions.iter().for_each(|&it| _ = self.wanted_for.try_push(it));
        }
    }

    /// Has the peer asked in the next round, unless it has answered this one or a later.
    pub fn want_of(&mut self, peer: NodeId, round: Round) {
        if self.answered_by(peer) < round {
            self.wanted_of.insert(peer);
            self.schedule.want(&Wanted { round: self.round + 1, ..Wanted::default() });
        }
    }

    pub fn answered_by(&self, peer: NodeId) -> Round {
        self.answered_by.get(&peer).copied().unwrap_or(0)
    }

    /// Whether a round has been answered that the shard may be waiting for.
    pub fn take_news_for(&mut self, shard: usize) -> bool {
        let ([any, to_all], answered) = (&mut self.shards[shard], self.estimate.answered());
        any.take_news(answered) | to_all.take_news(answered)
    }

    /// Deals with the peers' messages.
    pub fn exchange<S: State>(&mut self, replicator: &mut Replicator<S>, clocks: Clocks) {
        self.clocks = clocks;
        let (Clocks { monotonic: now, wall }, mut has_news) = (self.clocks, false);
        // After a long pause the drift is made up for first, or a hold that starts now would lose it.
        if now - self.corrected_at >= SLACK * self.correction_interval {
            self.review();
        }
        while let Some((peer, message)) = replicator.poll_time_message() {
            has_news |= matches!(message, TimeMessage::Bound(_) | TimeMessage::Passed(_));
            match message {
                TimeMessage::Question(question) => {
                    let [steady, wall] =
                        [now + self.estimate.own_offset, wall].map(|it| it.max(0) as u64);
                    let margins = self.margins().map(|it| it.map(Time::unsigned_abs));
                    let (lag, guess) =
                        (self.estimate.lag, self.is_guess.then_some(TimeGuess { margins }));
                    let answer = TimeAnswer { question, steady, wall, lag, guess };
                    replicator.answer_time(peer, answer);
                    self.judge_asker(peer, question);
                    self.collecting.note_question(peer, now);
                }
                TimeMessage::Collect(question) => {
                    self.take_question_to_collect(peer, replicator.link_to(peer), question);
                    self.collecting.note_question(peer, now);
                }
                TimeMessage::Collected(answer) => {
                    has_news |= self.take_collected(peer, answer, replicator);
                }
                TimeMessage::Bound(bound) => self.take_upper(peer, bound),
                TimeMessage::Passed(bound) => self.take_passed(peer, bound),
                TimeMessage::Answer(answer) if answer.question.round > self.round => {
                    has_news = true
                }
                TimeMessage::Answer(answer) => {
                    self.answered_by.insert(peer, answer.question.round);
                    has_news |= self.take_reading(
                        peer,
                        Reading::new(answer, replicator.peer_map_version(peer), now),
                    );
                }
            }
        }
        if has_news || self.has_answered_a_round() {
            self.review();
            self.relay_bounds(|peer, bound| replicator.send_time_message(peer, bound));
            self.pass_on_answers(replicator);
        }
    }

    /// Returns whether it calls for a review, even if it completes no round. A large cluster's answers
    /// come in many steps, and a review goes through them all. A doubt brings a round to all members.
    fn take_reading(&mut self, peer: NodeId, reading: Reading) -> bool {
        let is_plain = |it: &Reading| {
            it.round >= self.schedule.last_round_to_all() && !it.is_guess && self.agrees_with(it)
        };
        let is_routine = self.collecting.is_large(self.peers.len())
            && self.readings.latest.get(&peer).is_some_and(|known| {
                is_plain(known)
                    && is_plain(&reading)
                    && (known.lag, known.map_version) == (reading.lag, reading.map_version)
            });
        // A collector's answer to a later round may have overtaken it.
        match self.readings.latest.get_mut(&peer) {
            Some(known) if known.round > reading.round => known.round_trip = reading.round_trip,
            _ if !self.peers.contains(&peer) => {}
            _ => _ = self.readings.latest.insert(peer, self.judged(peer, reading)),
        }
        self.has_routine_answers |= is_routine;
        !is_routine
    }

    fn has_answered_a_round(&mut self) -> bool {
        let answered = self.estimate.answered();
        std::mem::take(&mut self.has_routine_answers)
            && self.readings.those(|it| it.round > answered).values((), |_| ()).count()
                >= self.majority()
    }

    /// The part of a request's wait that was for the members, and not for its turn.
    pub fn round_trip(&self) -> u64 {
        self.round_trip.max(0) as u64
    }

    fn max_silence(&self) -> Time {
        self.schedule.routine_pause() + self.unresponsive_after
    }

    fn members(&self) -> usize {
        self.peers.len() + usize::from(!self.readings.omits_own)
    }

    fn majority(&self) -> usize {
        self.members() / 2 + 1
    }

    fn review(&mut self) {
        let last_asked =
            self.clocks.monotonic - self.answer_timeout - self.schedule.routine_pause();
        self.reviewed_at = self.clocks.monotonic;
        self.readings.latest.retain(|_, reading| reading.answered_at >= last_asked);
        self.extend_turn();
        let was_behind = self.steer();
        self.confirm_guess();
        let (own, lag) = (self.own_reading(), self.estimate.lag);
        let answered = self.estimate.answered();
        self.estimate.bounds = self.bounds(&own);
        let newest = self.estimate.answered();
        self.estimate.steady_gap = self.gap(&own, |it| it.steady);
        self.estimate.gap = self.gap(&own, |it| it.reached(lag));
        let is_disputed = was_behind || self.estimate.steady_gap > TOLERANCE;
        if newest > answered || is_disputed {
            self.turns.note_answers(self.own_unix_time(), is_disputed, self.max_silence());
        }
        self.schedule.note_answered(newest);
        if newest > answered
            && let Some(reading) = self.readings.latest.values().find(|it| it.round == newest)
        {
            self.round_trip = self.clocks.monotonic - reading.asked_at;
        }
        self.estimate.version += 1;
        self.clock.publish(&self.estimate);
    }

    fn extend_turn(&mut self) {
        let (now, majority) = (self.own_unix_time(), self.majority());
        let unix_time = |it: &Reading| it.steady + self.estimate.lag;
        if let Some(floor) = self.readings.floor(majority, now, unix_time)
            && let Some(ceiling) = self.readings.ceiling(majority, now, unix_time)
        {
            self.turns.note_most(now, [floor, ceiling]);
        }
    }

    fn own_unix_time(&self) -> Time {
        self.clocks.monotonic + self.estimate.own_offset + self.estimate.lag
    }

    fn own_reading(&self) -> Reading {
        let Clocks { monotonic, wall } = self.clocks;
        let steady = monotonic + self.estimate.own_offset;
        let (round, lag, is_guess) = (self.round, self.estimate.lag, self.is_guess);
        let (margins, asked_at, answered_at) = (self.margins(), monotonic, monotonic);
        let map_version = Some(*self.same_users.end());
        Reading {
            round,
            steady,
            wall,
            lag,
            is_guess,
            margins,
            map_version,
            asked_at,
            answered_at,
            round_trip: 0,
        }
    }

    /// It compares the times in the answers as they are. By clocks' offsets, a leap could hide a freeze.
    fn bounds(&self, own: &Reading) -> SmallVec<[Bounds; 4]> {
        let (readings, majority, lag) = (&self.readings, self.majority(), self.estimate.lag);
        let rounds = readings.latest.values().map(|it| (it.round, it.asked_at));
        let mut rounds: SmallVec<[_; 8]> = rounds.chain([(self.round, self.asked_at)]).collect();
        rounds.sort_unstable();
        rounds.dedup_by_key(|it| it.0);
        // Guesses that are further ahead are about to go back, and must end no hold before they do.
        let limit = self.limit_for_guesses().map_or(Time::MAX, |it| own.answered_at + it + SLACK);
        // A clock that has yet to answer may be behind them by any amount.
        let last_end = if self.awaits_a_survivor() { 0 } else { limit };
        let bounds_from = |(round, asked_at)| {
            let fresh = readings.those(|it| it.round >= round);
            // This node's clock was read both when it asked and now, and either is an answer.
            let when_asked = asked_at + self.estimate.own_offset;
            let wall_when_asked = asked_at + self.own_wall();
            let [least_lead, greatest_lead] = self.leads(own, |it| it.round >= round)?;
            // A wall clock that is behind may be one of most that were set back (rule T3).
            let passed = fresh.floor(majority, own.reached(lag), |it| it.reached(lag))?;
            let wall_reached = fresh.floor(majority, own.wall, |it| it.wall)? - lag;
            let has_same_users =
                |it: &Reading| it.map_version.is_some_and(|it| self.same_users.contains(&it));
            let agreeing = fresh.values(true, has_same_users).filter(|&it| it).count();
            Some(Bounds {
                round,
                users: (agreeing >= majority).then_some(*self.same_users.start()),
                is_lag_in_doubt: least_lead > TOLERANCE as Time
                    || greatest_lead > MAX_LEAD
                    || wall_reached < 0,
                is_start_in_doubt: self.unrecorded_lead(own, round) > TOLERANCE as Time,
                upper: fresh.ceiling(majority, when_asked, |it| it.steady)?,
                wall_upper: fresh.ceiling(majority, wall_when_asked, |it| it.wall - lag)?,
                reached: fresh.floor(majority, own.steady, |it| it.steady)?.min(limit),
                wall_reached,
                passed: passed.min(last_end),
            })
        };
        rounds.into_iter().map_while(bounds_from).collect()
    }

    /// How far most wall clocks are ahead of the lag, at least and at most.
    fn leads(&self, own: &Reading, are_chosen: impl Fn(&Reading) -> bool) -> Option<[Time; 2]> {
        let (chosen, majority, lag) =
            (self.readings.those(are_chosen), self.majority(), self.estimate.lag);
        // A new process's steady clock has taken up any step, so most members' must show it.
        let offset = chosen.floor(majority, own.greatest_offset(), Reading::greatest_offset)?;
        let lead = |it: &Reading| it.wall - lag - it.steady.min(it.answered_at + offset);
        let least = chosen.floor(majority, lead(own), lead)?;
        let greatest = chosen.ceiling(majority, lead(own), lead)?;
        // The lag waits for the earliest right clock, and the others may be this far ahead of that.
        let have_all_answered = chosen.values((), |_| ()).count() == self.members();
        if have_all_answered && greatest <= MAX_RIGHT_LEAD + SLACK {
            return Some([0; 2]);
        }
        Some([least, greatest])
    }

    /// How far most machines would be ahead of the answers from `round` on, if they booted now. Older
    /// answers count too, since the quickest majority may have one wall clock that stood still.
    fn unrecorded_lead(&self, own: &Reading, round: Round) -> Time {
        let (majority, lag) = (self.majority(), self.estimate.lag);
        let fresh = self.readings.those(|it| it.round >= round);
        let Some(offset) = fresh.floor(majority, own.greatest_offset(), Reading::greatest_offset)
        else {
            return 0;
        };
        let lead = |(&node, it): (&NodeId, &Reading)| {
            it.wall - lag - self.recorded.of(node) - it.steady.min(it.answered_at + offset)
        };
        let own = (!self.readings.omits_own).then_some((&self.node, own));
        let mut leads: SmallVec<[_; 16]> =
            self.readings.latest.iter().chain(own).map(lead).collect();
        *leads.select_nth_unstable_by(majority - 1, |a, b| b.cmp(a)).1
    }

    /// How far the least start that most members would allow is surely ahead of the greatest `time`
    /// that most have reached, even once all that are still responsive have answered.
    fn gap(&self, own: &Reading, time: impl Fn(&Reading) -> Time) -> u64 {
        let lately = own.answered_at - self.max_silence();
        let (heard, majority) =
            (self.readings.those(|it| it.answered_at >= lately), self.majority());
        let start = heard.ceiling(majority, own.least_offset(), Reading::least_offset);
        let reached = heard.floor(majority, time(own) - own.asked_at, |it| time(it) - it.asked_at);
        start.zip(reached).map_or(0, |(start, reached)| (start - reached).max(0) as u64)
    }

    /// The wall clock minus cluster time. The controller follows most nodes' (rule T3).
    ///
    /// Two halves of the cluster cannot outvote each other, so then the earlier half counts. The
    /// lag that this brings about makes the later half go back, which ends no hold early.
    fn wall_lead(&self) -> Time {
        let (own, readings) = (self.estimate.own_offset, &self.readings);
        let earlier_half = (readings.floor(self.majority(), own, Reading::greatest_offset))
            .filter(|_| readings.latest.len() == self.peers.len());
        self.own_lead(self.clocks) + earlier_half.map_or(0, |offset| (own - offset).max(0))
    }

    pub fn report(&self) -> ClockReport {
        // The process may have started at the floor, and a member that knows better may yet answer.
        let may_be_behind = !self.is_agreed() && !self.hears_all();
        ClockReport { wall: self.clocks.wall, lead: self.wall_lead(), may_be_behind }
    }

    fn hears_all(&self) -> bool {
        self.readings.latest.len() == self.peers.len()
    }

    /// Whether most members' steady clocks are not far ahead of this node's, and most not far behind.
    fn is_agreed(&self) -> bool {
        let (own, majority) = (self.estimate.own_offset, self.majority());
        let ahead = self.readings.ceiling(majority, own, Reading::least_offset).map(|it| it - own);
        let behind =
            self.readings.floor(majority, own, Reading::greatest_offset).map(|it| own - it);
        ahead.max(behind).is_some_and(|distance| distance <= (TOLERANCE + LEEWAY) as Time)
    }

    /// The steady clock, if it has changed. One that most members have never agreed with came from
    /// this machine's wall clock alone, so the next process does better to read that again.
    pub fn take_unsaved(&mut self) -> Option<SavedClock> {
        let clock = SavedClock {
            offset: self.estimate.own_offset,
            corrected_at: self.corrected_at,
            guess_ends_at: self
                .agreed_at
                .filter(|_| self.is_guess)
                .map(|it| it + self.answer_timeout),
            agreed_offsets: self.agreed_offsets.filter(|_| self.is_guess),
        };
        (self.agreed_at.is_some() && self.saved.replace(clock) != Some(clock)).then_some(clock)
    }

    /// This node does not count yet, and most members have not answered it, so its clock may be
    /// uncorrected. It gets no copy until they have.
    pub fn is_unconfirmed(&self) -> bool {
        self.readings.omits_own && self.readings.latest.len() < self.majority()
    }

    fn own_lead(&self, clocks: Clocks) -> Time {
        clocks.wall - clocks.monotonic - self.estimate.own_offset
    }
}

#[cfg(test)]
mod tests;
