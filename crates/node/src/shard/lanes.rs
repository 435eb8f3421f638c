//! Shares a shard's time among kinds of work (rule I3).
//!
//! A connection's requests go in the lane that suits their recent cost. Within a lane they are then
//! alike enough to take turns by count, and only the few lanes need to be shared by time.

use braidstream_replication::Millis;

use super::Nanos;
use super::rest::Rest;
use crate::request::ClientId;
use crate::{Request, Ticket};

/// The mean costs that end each lane.
const QUICK: Nanos = 100_000;
const MIDDLING: Nanos = 8 * QUICK;
const SLOW: Nanos = 8 * MIDDLING;
/// A connection that has sent this many requests more by the time that one is run has a pipeline.
const PIPELINED: f32 = 32.0;
/// A longer job has been left to its own thread, and takes no more of the shard.
const MAX_CHARGE: Nanos = 10_000_000;
/// A mean is of about this many jobs. A job is also long when its thread loses its core, and a few
/// of those must not put a cheap connection behind a costly crowd.
const REMEMBERED_JOBS: u32 = 32;
/// No reply waits for upkeep, so its time counts this many times. The requests that a pause has
/// held up then go ahead of the changes that it has held up (`journal/slowest-requests.md`)...
const UPKEEP_YIELD: Nanos = 8;
/// ...until upkeep has had work for this long without a break.
const UPKEEP_PATIENCE: Nanos = 200_000_000;
/// No library sends more requests than this as it connects.
const HANDSHAKE_REQUESTS: u32 = 16;

/// A login asks a table, and is cheap. If that counted, a costly crowd would start in the quick lane.
#[inline]
pub(super) fn may_be_handshake(request: Request) -> bool {
    request.is_keyless && request.ticket.sequence < HANDSHAKE_REQUESTS
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Lane {
    Quick,
    /// As quick, but with many requests waiting. A client that sends a few does not wait behind them.
    Pipelined,
    Middling,
    /// Connections of which nothing is known. A crowd of them may be costly.
    New,
    /// The node's tasks, expiry and compaction.
    Upkeep,
    Slow,
    Costly,
}

impl Lane {
    /// In the order that breaks a tie.
    pub const ALL: [Self; 7] = [
        Self::Quick,
        Self::Pipelined,
        Self::Middling,
        Self::New,
        Self::Upkeep,
        Self::Slow,
        Self::Costly,
    ];

    #[inline]
    pub fn is_quick(self) -> bool {
        matches!(self, Self::Quick | Self::Pipelined)
    }

    /// It starts no job while this many slow ones have threads of their own, so that those leave
    /// the cores to the rest of the node (rule P4).
    pub fn max_running(self) -> usize {
        match self {
            Self::Costly => 1,
            Self::New | Self::Slow => 2,
            Self::Quick | Self::Pipelined | Self::Middling => 8,
            Self::Upkeep => usize::MAX,
        }
    }
}

#[derive(Default)]
pub(super) struct Lanes {
    used: [Nanos; Lane::ALL.len()],
    /// Since when upkeep has had work at each of its turns, and whether that is over its patience.
    upkeep_busy_since: Option<Nanos>,
    is_upkeep_behind: bool,
    /// What pipelines have taken since their last rest began.
    pipelines_time: Nanos,
    pipelines_rest: Rest,
    /// By port thread, and then by connection.
    costs: Vec<Vec<Cost>>,
}

/// What a connection's requests have lately cost.
#[derive(Clone, Copy, Default)]
struct Cost {
    mean: f32,
    mean_depth: f32,
    jobs: u32,
    last_sequence: u32,
    /// So many more of its requests must be timed, before a batch may take any.
    probation: u32,
}

impl Cost {
    #[inline]
    fn lane(self) -> Lane {
        match self.mean as Nanos {
            _ if self.jobs == 0 => Lane::New,
            ..QUICK if self.mean_depth < PIPELINED => Lane::Quick,
            ..QUICK => Lane::Pipelined,
            QUICK..MIDDLING => Lane::Middling,
            MIDDLING..SLOW => Lane::Slow,
            SLOW.. => Lane::Costly,
        }
    }
}

impl Lanes {
    #[inline]
    pub fn lane_of(&self, (thread, connection): ClientId) -> Lane {
        let costs = self.costs.get(usize::from(thread));
        costs.and_then(|costs| costs.get(connection as usize)).map_or(Lane::New, |it| it.lane())
    }

    /// Whether a batch may take its cheap requests, which nothing then times.
    #[inline]
    pub fn is_trusted(&self, (thread, connection): ClientId) -> bool {
        let costs = self.costs.get(usize::from(thread));
        let cost = costs.and_then(|costs| costs.get(connection as usize));
        cost.is_some_and(|it| it.probation == 0 && it.lane().is_quick())
    }

    /// Its connection had a part in a slow batch.
    pub fn suspect(&mut self, ticket: Ticket) {
        self.cost_of(ticket.client()).probation = REMEMBERED_JOBS;
    }

    /// Whether its connection has sent the shard nothing after it.
    #[inline]
    pub fn is_latest(&mut self, ticket: Ticket) -> bool {
        self.cost_of(ticket.client()).last_sequence == ticket.sequence
    }

    /// The least used first.
    pub fn in_turn(&self) -> [Lane; Lane::ALL.len()] {
        let mut lanes = Lane::ALL;
        lanes.sort_by_key(|&lane| self.used[lane as usize]);
        lanes
    }

    /// The lanes that were passed over had nothing to do, and earn no credit for being idle.
    pub fn note_chosen(&mut self, lane: Lane) {
        let floor = self.used[lane as usize];
        self.used.iter_mut().for_each(|used| *used = floor.max(*used));
    }

    /// Call it whenever upkeep is offered a turn.
    pub fn note_upkeep(&mut self, has_work: bool, now: Nanos) {
        self.upkeep_busy_since = has_work.then(|| self.upkeep_busy_since.unwrap_or(now));
        self.is_upkeep_behind =
            self.upkeep_busy_since.is_some_and(|it| now >= it + UPKEEP_PATIENCE);
    }

    /// Upkeep that is behind needs a full share, since every write is applied on each of its copies.
    #[inline]
    pub fn charge(&mut self, lane: Lane, time: Nanos) {
        self.pipelines_time += if lane == Lane::Pipelined { time } else { 0 };
        let yields = lane == Lane::Upkeep && !self.is_upkeep_behind;
        let time = if yields { time * UPKEEP_YIELD } else { time };
        self.used[lane as usize] += time.clamp(1, MAX_CHARGE);
    }

    /// Whether pipelines must rest now, for `factor` times as long as they have run.
    #[inline]
    pub fn brakes_pipelines(&mut self, factor: u8, has_any: bool, now: Nanos) -> bool {
        if let time @ 1.. = std::mem::take(&mut self.pipelines_time) {
            self.pipelines_rest.begin(time, factor, now);
        }
        self.pipelines_rest.holds_back(factor > 0 && has_any, now)
    }

    pub fn next_deadline(&self) -> Millis {
        self.pipelines_rest.next_deadline()
    }

    /// Ports reuse a connection's number. The next one counts its requests from the start again, and
    /// must not inherit the cost. A short past, which this can miss, is soon outweighed.
    #[inline]
    pub fn note_arrival(&mut self, ticket: Ticket) {
        let cost = self.cost_of(ticket.client());
        let repeats_the_first = cost.jobs == 1 && ticket.sequence == cost.last_sequence;
        if repeats_the_first || ticket.precedes(Ticket { sequence: cost.last_sequence, ..ticket }) {
            *cost = Cost::default();
        }
        cost.last_sequence = ticket.sequence;
    }

    #[inline]
    pub fn note_cost(&mut self, ticket: Ticket, time: Nanos) {
        self.note_costs(ticket, time, 1);
    }

    /// For `count` requests that took `time` each, of which this was the last.
    #[inline]
    pub fn note_costs(&mut self, ticket: Ticket, time: Nanos, count: u32) {
        let cost = self.cost_of(ticket.client());
        cost.jobs = REMEMBERED_JOBS.min(cost.jobs + count);
        cost.probation = cost.probation.saturating_sub(count);
        // A whole turn of cheap requests must not wipe out the memory of costly ones.
        let weight = count as f32 / (cost.jobs + count - 1) as f32;
        cost.mean += (time.min(MAX_CHARGE) as f32 - cost.mean) * weight;
        let depth = cost.last_sequence.wrapping_sub(ticket.sequence).cast_signed().max(0);
        cost.mean_depth += (depth as f32 - cost.mean_depth) * weight;
    }

    #[inline]
    fn cost_of(&mut self, (thread, connection): ClientId) -> &mut Cost {
        fn grown_to<T: Default>(items: &mut Vec<T>, index: usize) -> &mut T {
            if index >= items.len() {
                items.resize_with(index + 1, T::default);
            }
            &mut items[index]
        }
        grown_to(grown_to(&mut self.costs, thread.into()), connection as usize)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CHEAP: Nanos = 5_000;
    const LONG: Nanos = 20_000_000;

    fn ticket(sequence: u32) -> Ticket {
        Ticket { thread: 0, connection: 0, sequence }
    }

    fn after(times: impl IntoIterator<Item = Nanos>) -> Lanes {
        let mut lanes = Lanes::default();
        for (sequence, time) in (0..).zip(times) {
            lanes.note_arrival(ticket(sequence));
            lanes.note_cost(ticket(sequence), time);
        }
        lanes
    }

    #[test]
    fn under_the_brake_pipelines_get_their_part_of_the_time_and_are_woken_for_it() {
        const BATCH: Nanos = 100_000;
        let batches_in_a_second = |factor| {
            let (mut lanes, mut now, mut batches) = (Lanes::default(), 0, 0);
            while now < 1_000_000_000 {
                if lanes.brakes_pipelines(factor, true, now) {
                    now = lanes.next_deadline() * 1_000_000;
                } else {
                    lanes.charge(Lane::Pipelined, BATCH);
                    lanes.charge(Lane::Quick, BATCH);
                    (now, batches) = (now + BATCH, batches + 1);
                }
            }
            batches
        };
        assert_eq!([0, 1, 9].map(|factor| (batches_in_a_second(factor) + 50) / 100), [100, 50, 10]);
    }

    #[test]
    fn a_connection_inherits_no_cost_from_one_that_sent_a_single_request() {
        let mut lanes = after([LONG]);
        lanes.note_arrival(ticket(0));
        assert_eq!(lanes.lane_of((0, 0)), Lane::New);
    }

    #[test]
    fn a_lost_core_does_not_make_a_connection_costly() {
        assert_eq!(after([LONG]).lane_of((0, 0)), Lane::Costly);
        assert_eq!(after([CHEAP, LONG]).lane_of((0, 0)), Lane::Slow);
        assert_eq!(
            after([CHEAP; 100].into_iter().chain([LONG; 2])).lane_of((0, 0)),
            Lane::Middling
        );
    }

    #[test]
    fn cheap_requests_in_between_do_not_hide_costly_ones() {
        let mixed = [LONG, CHEAP, CHEAP, CHEAP, CHEAP].into_iter().cycle().take(100);
        assert_eq!(after(mixed).lane_of((0, 0)), Lane::Slow);
    }

    #[test]
    fn after_a_slow_batch_a_connection_is_trusted_again_only_if_it_proves_cheap() {
        for (time, is_trusted) in [(CHEAP, true), (LONG / 20, false)] {
            let mut lanes = after([CHEAP; 100]);
            lanes.suspect(ticket(99));
            for _ in 0..REMEMBERED_JOBS {
                assert!(!lanes.is_trusted((0, 0)));
                lanes.note_cost(ticket(99), time);
            }
            assert_eq!(lanes.is_trusted((0, 0)), is_trusted);
        }
    }

    #[test]
    fn upkeep_yields_to_requests_until_it_has_long_been_behind() {
        const TURN: Nanos = 100_000;
        let (mut lanes, mut now) = (Lanes::default(), 0);
        let mut upkeep_percent = |lanes: &mut Lanes, span: Nanos| {
            let is_upkeeps_turn = |_: &Nanos| {
                let has_work = |lane: &Lane| matches!(lane, Lane::Quick | Lane::Upkeep);
                let lane = lanes.in_turn().into_iter().find(has_work).unwrap();
                if lane == Lane::Upkeep {
                    lanes.note_upkeep(true, now);
                }
                lanes.note_chosen(lane);
                lanes.charge(lane, TURN);
                now += TURN;
                lane == Lane::Upkeep
            };
            (0..span / TURN).filter(is_upkeeps_turn).count() as u64 * 100 * TURN / span
        };
        assert_eq!(upkeep_percent(&mut lanes, UPKEEP_PATIENCE), 11);
        assert!((49..=50).contains(&upkeep_percent(&mut lanes, UPKEEP_PATIENCE)));
        lanes.note_upkeep(false, 0);
        assert_eq!(upkeep_percent(&mut lanes, UPKEEP_PATIENCE), 11);
    }

    #[test]
    fn a_deep_pipeline_leaves_the_quick_lane() {
        let mut lanes = after([CHEAP; 100]);
        assert_eq!(lanes.lane_of((0, 0)), Lane::Quick);
        (100..1_100).for_each(|sequence| lanes.note_arrival(ticket(sequence)));
        (100..104).for_each(|sequence| lanes.note_cost(ticket(sequence), CHEAP));
        assert_eq!(lanes.lane_of((0, 0)), Lane::Pipelined);
    }

    #[test]
    fn a_connection_does_not_inherit_the_cost_of_its_number() {
        let mut lanes = after([LONG; 10]);
        lanes.note_arrival(ticket(2));
        assert_eq!(lanes.lane_of((0, 0)), Lane::New);
    }
}
