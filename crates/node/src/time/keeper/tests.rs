mod absences;
mod agreed_guesses;
mod collecting;
mod corrections;
mod far_survivors;
mod freezes;
mod late_holds;
mod limits;
mod refusals;
mod relay;
mod small_errors;
mod unrecorded_leads;
mod users;

use braidstream_cluster::{Command, MAX_CLOCK_SPREAD, NodeInfo};

use super::*;
use crate::Moment;
use crate::time::Timeline;

const NOW: Time = 1_000_000;
const MINUTE: Time = 60_000;

fn map_of(founders: NodeId, lag: Time) -> Map {
    let info = |id| NodeInfo { id, client_address: format!("node:{id}"), ..Default::default() };
    let (mut map, members) = (Map::default(), (0..founders).map(info).collect());
    map.apply(&Command::Bootstrap { members, partitions: 1 }).unwrap();
    map.apply(&Command::RaiseClockLag { to: lag as u64 }).unwrap();
    map
}

fn that_have_run(founders: NodeId) -> Map {
    let mut map = map_of(founders, 0);
    for info in Vec::from_iter(map.members().map(|it| it.info.clone())) {
        map.apply(&Command::Register { info, token: 1, replaces: 0 }).unwrap();
    }
    map
}

/// Node 0 of a new cluster, and one of its shards. Times are given as distances from `NOW`.
struct Asker(Timekeeper, Timeline);

impl Asker {
    /// It has just asked round 1.
    fn one_of(founders: NodeId) -> Self {
        Self::with_lag(founders, 0)
    }

    fn with_lag(founders: NodeId, lag: Time) -> Self {
        Self::booted_at(lag, &map_of(founders, lag))
    }

    fn booted_at(wall: Time, map: &Map) -> Self {
        let clocks = Clocks { monotonic: 0, wall: NOW + wall };
        let mut keeper =
            Timekeeper::new(0, ClusterClock::new(clocks), &Settings::default(), clocks);
        keeper.handle_map(map);
        keeper.round = 1;
        Self(keeper, Timeline::default())
    }

    fn wait_until(&mut self, time: Time) {
        self.0.clocks = Clocks { monotonic: time, wall: NOW + time };
    }

    fn ask(&mut self) {
        (self.0.round, self.0.asked_at) = (self.0.round + 1, self.0.clocks.monotonic);
    }

    /// Takes an answer to the last round.
    fn hear(&mut self, peer: NodeId, steady: Time, wall: Time) {
        self.hear_with_lag(peer, steady, wall, self.0.estimate.lag);
    }

    fn hear_with_lag(&mut self, peer: NodeId, steady: Time, wall: Time, lag: Time) {
        self.take(peer, self.reading(steady, wall, lag));
    }

    /// From a machine that has just booted.
    fn hear_guess(&mut self, peer: NodeId, time: Time) {
        self.take(peer, Reading { is_guess: true, ..self.reading(time, time, 0) });
    }

    fn reading(&self, steady: Time, wall: Time, lag: Time) -> Reading {
        let Timekeeper { round, asked_at, clocks, .. } = self.0;
        let (steady, wall, answered_at) = (NOW + steady, NOW + wall, clocks.monotonic);
        Reading { round, steady, wall, lag, asked_at, answered_at, ..Reading::default() }
    }

    fn take(&mut self, peer: NodeId, reading: Reading) {
        self.0.readings.latest.insert(peer, self.0.judged(peer, reading));
        self.0.review();
        self.1.follow(&self.0.clock);
    }

    /// What a request that came before `round` is told. `None` if it must wait.
    fn tell<R>(&self, round: Round, ask: impl Fn(&Moment) -> R) -> Option<R> {
        let moment = self.1.moment(round)?;
        Some(ask(&moment)).filter(|_| moment.shortfall() == 0)
    }

    fn start(&self, round: Round) -> Option<Time> {
        self.tell(round, |it| it.start() as Time - NOW)
    }

    fn is_after(&self, round: Round, deadline: Time) -> Option<bool> {
        self.tell(round, |it| it.is_after((NOW + deadline) as u64))
    }

    fn stamp(&self, round: Round) -> Option<Option<Time>> {
        self.tell(round, |it| {
            it.note_change();
            it.stamp().map(|time| time as Time - NOW)
        })
    }
}

#[test]
fn only_a_reply_that_says_a_time_has_come_needs_a_ping() {
    let tells_time = |ask: fn(&Moment)| {
        let (moment, clone) = (Moment::from(100), Moment::from(100));
        ask(&clone);
        moment.merge(&clone);
        moment.tells_time()
    };
    assert!(!tells_time(|it| _ = (it.start(), it.is_after(100))), "a refused hold");
    assert!(tells_time(|it| _ = it.is_after(99)));
    assert!(tells_time(|it| _ = it.starts_after(99)));
    assert!(tells_time(|it| _ = it.present()));
    assert!(tells_time(|it| _ = it.unix_time()));
}

#[test]
fn a_request_that_is_overtaken_starts_a_hold_but_tells_no_old_time() {
    let mut asker = Asker::one_of(3);
    asker.hear(1, 0, -700);
    asker.wait_until(700);
    asker.ask();
    asker.hear(1, 700, 0);
    let following = |latest: Time| asker.1.moment_following(1, (NOW + latest) as u64).unwrap();
    let is_sure = |latest, ask: fn(&Moment) -> bool| {
        let moment = following(latest);
        ask(&moment) && moment.shortfall() == 0
    };
    const END: u64 = NOW as u64 + 200;
    for latest in [0, 100, 700] {
        assert!(is_sure(latest, |it| it.start() <= NOW as u64 + TOLERANCE));
        assert!(is_sure(latest, |it| !it.starts_after(it.start() + 1)));
        assert_eq!(is_sure(latest, |it| !it.is_after(END)), latest < 700);
        assert_eq!(is_sure(latest, |it| it.present() == it.start()), latest < 700);
        assert_eq!(is_sure(latest, |it| it.unix_time() == it.start()), latest < 700);
    }
    // A time from before a step back is forgotten.
    assert_eq!(following(MINUTE).latest(), NOW as u64 + 700);
}

#[test]
#[should_panic(expected = "known bug:")]
fn a_read_of_many_holds_that_keep_ending_is_served_on_a_busy_partition() {
    let is_served = |is_busy: bool| {
        let mut asker = Asker::one_of(3);
        (0..150).map(|step| 10 * step).any(|time| {
            asker.wait_until(time);
            asker.hear(1, time, time - 300);
            asker.ask();
            let latest = if is_busy { (NOW + time) as u64 } else { 0 };
            let moment = asker.1.moment_following(1, latest).unwrap();
            (0..500).for_each(|seat| _ = moment.is_after(NOW as u64 - 1000 + 20 * seat));
            moment.shortfall() == 0
        })
    };
    assert!(is_served(false));
    assert!(is_served(true), "known bug: some hold is always in doubt");
}

#[test]
fn the_first_founders_to_run_start_no_hold_alone() {
    let mut asker = Asker::one_of(5);
    asker.hear(1, 0, 0);
    assert_eq!(asker.start(1), None);
    asker.hear(2, 0, 0);
    assert_eq!(asker.start(1), Some(0));
}

#[test]
fn half_of_the_members_decide_nothing_at_any_size() {
    for members in [4, 10, 12, 48] {
        let mut asker = Asker::one_of(members);
        for _ in 0..3 {
            (1..members).for_each(|peer| asker.hear(peer, 0, 0));
            asker.ask();
        }
        (1..members / 2).for_each(|peer| asker.hear(peer, 0, 0));
        assert_eq!(asker.tell(asker.0.round, |_| ()), None);
        asker.hear(members / 2, 0, 0);
        assert_eq!(asker.start(asker.0.round), Some(0));
    }
}

#[test]
fn a_round_goes_to_a_majority_and_a_spare_that_are_prompt_and_agree() {
    let (mut asker, silent, wrong, copies) = (Asker::one_of(12), 2, 5, [5, 9]);
    (1..12).for_each(|peer| asker.hear(peer, 0, 0));
    asker.hear(wrong, 700, 700);
    let sources = (1..12).map(|peer| (peer, if peer == silent { 50 } else { 0 }, false));
    let chosen = asker.0.choose(sources, |peer| copies.contains(&peer)).unwrap();
    assert_eq!(Vec::from_iter(chosen.iter().map(|it| it.peer)), [9, 1, 3, 4, 6, 7, 8]);
}

/// The machine may have been frozen in between.
#[test]
fn an_answer_to_an_earlier_question_decides_nothing() {
    let mut asker = Asker::one_of(3);
    asker.hear(1, 0, 0);
    asker.ask();
    assert_eq!(asker.start(2), None);
    asker.hear(2, 600, 600);
    assert_eq!((asker.start(2), asker.is_after(2, 300), asker.stamp(2)), (None, None, None));
    asker.hear(1, 600, 600);
    assert_eq!((asker.start(2), asker.is_after(2, 300)), (Some(600), Some(true)));
    assert_eq!(asker.stamp(2), Some(Some(600)));
}

#[test]
fn a_bare_majority_whose_steady_clocks_disagree_starts_no_hold_and_stamps_no_change() {
    for lead in [MINUTE, -MINUTE] {
        let mut asker = Asker::one_of(3);
        asker.hear(1, lead, lead);
        assert_eq!((asker.start(1), asker.is_after(1, lead / 2)), (None, None));
        assert_eq!(asker.stamp(1), Some(None));
        assert_eq!(asker.is_after(1, 2 * MINUTE), Some(false));
        assert_eq!(asker.is_after(1, -2 * MINUTE), Some(true));
        asker.hear(2, 0, 0);
        assert_eq!((asker.start(1), asker.stamp(1)), (Some(0), Some(Some(0))));
    }
}

/// The node that is down may have been set back too.
#[test]
fn a_wall_clock_that_went_back_leaves_starts_and_ends_in_doubt_until_it_is_outvoted() {
    let mut asker = Asker::one_of(3);
    asker.hear(1, 0, -MINUTE);
    assert_eq!((asker.is_after(1, -1_000), asker.tell(1, Moment::unix_time)), (None, None));
    assert_eq!((asker.start(1), asker.stamp(1)), (None, Some(Some(0))));
    asker.hear(2, 0, 0);
    assert_eq!((asker.start(1), asker.is_after(1, -1_000)), (Some(0), Some(true)));
}

#[test]
fn no_wall_clock_puts_a_streams_time_in_doubt() {
    for wall in [-MINUTE, MINUTE] {
        let mut asker = Asker::one_of(3);
        asker.hear(1, 0, wall);
        assert_eq!(asker.tell(1, Moment::unix_time), None);
        assert_eq!(asker.tell(1, Moment::label_time), Some(NOW as u64));
    }
}

#[test]
fn an_overtaken_request_gives_a_stream_no_old_time() {
    let mut asker = Asker::one_of(3);
    asker.hear(1, 0, -MINUTE);
    let moment = asker.1.moment(1).unwrap().following(NOW as u64 + 700);
    assert_eq!(moment.label_time(), moment.latest() - LEEWAY);
    assert_ne!(moment.shortfall(), 0, "most steady clocks have yet to show that time");
}

#[test]
#[should_panic(expected = "known bug:")]
fn a_stream_has_a_time_while_two_steady_clocks_are_apart() {
    let mut asker = Asker::one_of(3);
    asker.hear(1, MINUTE, MINUTE);
    assert!(asker.tell(1, Moment::label_time).is_some(), "known bug: job queues stop");
}

#[test]
fn a_slow_link_costs_one_round_trip() {
    let mut asker = Asker::one_of(3);
    asker.wait_until(150);
    asker.hear(1, 75, 75);
    assert_eq!(asker.tell(1, Moment::unix_time), Some(NOW as u64 + 75));
}

#[test]
fn answers_that_were_given_far_apart_cost_a_second_round_and_no_stamp() {
    let mut asker = Asker::one_of(5);
    for asked_at in [0, 400] {
        assert_eq!((asker.start(1), asker.stamp(1)), (None, None));
        asker.hear(1, asked_at, asked_at);
        asker.wait_until(asked_at + 400);
        asker.hear(2, asked_at + 200, asked_at + 200);
        asker.ask();
    }
    assert_eq!((asker.start(1), asker.stamp(1)), (Some(400), Some(Some(400))));
}

#[test]
fn no_unix_time_is_converted_while_most_wall_clocks_may_be_ahead_of_the_lag() {
    let mut asker = Asker::one_of(3);
    asker.hear(1, 0, MINUTE);
    assert_eq!((asker.tell(1, Moment::lag), asker.start(1)), (None, Some(0)));
    asker.hear(2, 0, 0);
    assert_eq!(asker.tell(1, Moment::lag), Some(0));
    asker.hear(2, 0, 100);
    assert_eq!(asker.tell(1, Moment::lag), None);
}

/// The one that is ahead may have started after a step that the third member has had too.
#[test]
fn no_unix_time_is_converted_while_a_member_that_is_ahead_by_both_clocks_is_not_outvoted() {
    for lead in [MINUTE, -MINUTE] {
        let mut asker = Asker::one_of(3);
        asker.hear(1, lead, lead);
        assert_eq!(asker.tell(1, Moment::lag), None);
        asker.hear(2, 0, 0);
        assert_eq!(asker.tell(1, Moment::lag), Some(0));
    }
}

#[test]
fn a_process_that_starts_before_the_lag_catches_up_before_it_has_that_lowered() {
    let mut asker = Asker::one_of(3);
    (asker.0.estimate.lag, asker.0.estimate.own_offset) = (2 * NOW, 1);
    assert!(asker.0.report().may_be_behind);
    asker.hear(1, 0, 2 * NOW);
    assert!(asker.0.report().may_be_behind);
    asker.hear(2, 0, 0);
    assert_eq!((asker.0.report().may_be_behind, asker.0.wall_lead()), (false, 0));
}

#[test]
fn a_clock_that_is_behind_sets_no_lag_however_long_the_missing_members_stay_away() {
    let mut asker = Asker::one_of(6);
    (asker.0.estimate.lag, asker.0.estimate.own_offset) = (2 * NOW, NOW - MINUTE);
    asker.wait_until(MINUTE);
    asker.ask();
    (1..4).for_each(|peer| asker.hear(peer, MINUTE, MINUTE));
    let report = asker.0.report();
    assert!(
        report.may_be_behind || report.lead == 0,
        "the leader would take the lag from this clock: {report:?}"
    );
}

#[test]
fn a_huge_step_back_beside_a_slow_clock_moves_no_steady_clock() {
    let mut asker = Asker::one_of(3);
    asker.hear(1, 0, 0);
    asker.hear(2, 0, -1_336);
    assert_eq!(asker.0.estimate.own_offset, NOW);
    asker.0.clocks.wall -= 3 * MAX_STEP_BACK;
    asker.hear(2, 0, -1_336);
    assert_eq!(asker.0.estimate.own_offset, NOW, "it follows the slow clock");
}

#[test]
fn a_process_starts_no_earlier_than_1970() {
    let clocks = Clocks { monotonic: 5, wall: NOW };
    let mut keeper = Timekeeper::new(0, ClusterClock::new(clocks), &Settings::default(), clocks);
    keeper.handle_map(&map_of(3, 2 * NOW));
    assert_eq!(keeper.own_reading().steady, 1);
}

#[test]
fn a_process_that_starts_in_the_floors_millisecond_is_not_ahead() {
    let mut map = map_of(3, 0);
    let (from, to) = (map.time_base(), TimeBase { lag: 0, floor: NOW });
    map.apply(&Command::SetTimeBase { from, to }).unwrap();
    assert_eq!(Asker::booted_at(0, &map).steady(), 0);
}

/// Cluster time has not followed them, so the lag is too high.
#[test]
fn no_unix_time_is_converted_while_most_wall_clocks_are_before_the_lag() {
    let mut asker = Asker::with_lag(3, 2 * NOW);
    asker.0.clocks.wall = NOW;
    [1, 2].into_iter().for_each(|peer| asker.hear(peer, 0, 0));
    assert_eq!(asker.tell(1, Moment::lag), None);
}

/// The wall clocks have stepped back by `NOW`, and less this lag they have just reached 1970.
const OLD_LAG: Time = 2 * NOW;
const WALL: Time = OLD_LAG + 1 - NOW;

/// The leader has proposed a lower lag, which would leave cluster time where it was.
fn after_a_step_to_1970() -> Asker {
    let mut asker = Asker::with_lag(3, OLD_LAG);
    asker.0.clocks.wall = NOW + WALL;
    asker
}

impl Asker {
    fn steady(&self) -> Time {
        self.0.own_reading().steady - NOW
    }

    fn lower_lag(&mut self) {
        self.0.handle_map(&map_of(3, WALL));
    }

    fn hear_anew(&mut self, steady: [Time; 2]) {
        self.ask();
        (1..).zip(steady).for_each(|(peer, steady)| self.hear(peer, steady, WALL));
    }
}

/// A peer may have gone back since, and started a hold with this node.
#[test]
fn a_node_that_went_back_catches_up_with_no_answer_from_before_a_lower_lag() {
    let mut asker = after_a_step_to_1970();
    asker.hear_anew([0, 0]);
    asker.lower_lag();
    assert_eq!(asker.steady(), 1 - NOW);
    asker.hear_anew([0, 0]);
    assert_eq!(asker.steady(), 0);
}

/// The third node stays where it was.
#[test]
fn a_lower_lag_that_reaches_the_nodes_one_by_one_ends_no_hold() {
    let [mut first, mut second] = [after_a_step_to_1970(), after_a_step_to_1970()];
    first.hear_anew([0, 0]);
    let late_answer = first.steady();
    first.lower_lag();
    first.ask();
    first.hear_with_lag(1, second.steady(), WALL, OLD_LAG);
    first.hear(2, 0, WALL);

    second.hear(1, late_answer, WALL);
    let start = second.start(1).unwrap();
    second.lower_lag();
    second.hear_anew([first.steady(), 0]);
    let has_ended = second.is_after(second.0.round, start + MINUTE).unwrap();
    assert!(!has_ended, "a hold of a minute has ended at once");
}

/// Its wall clock may pass 1970 before the lower lag reaches it.
#[test]
fn a_node_catches_up_with_no_peer_that_still_waits_for_a_lower_lag() {
    let mut asker = after_a_step_to_1970();
    asker.hear_anew([0, 0]);
    asker.lower_lag();
    asker.ask();
    asker.hear_with_lag(1, 0, WALL - 10, OLD_LAG);
    asker.hear(2, 0, WALL);
    assert_eq!(asker.steady(), 1 - NOW);
    asker.hear(1, 0, WALL);
    assert_eq!(asker.steady(), 0);
}

/// It would catch up again with the next answers, and a hold may have started from it by then.
#[test]
fn a_node_goes_back_only_once_most_wall_clocks_were_read_past_1970() {
    let mut asker = after_a_step_to_1970();
    asker.0.clocks.monotonic = 50;
    for peer in [1, 2] {
        asker.hear(peer, 50, WALL - 10);
        assert_eq!(asker.steady(), 50);
    }
    asker.hear_anew([50, 50]);
    assert_eq!(asker.steady(), 1 - NOW);
}

#[test]
fn a_node_follows_a_step_back_only_if_that_stays_after_the_floor() {
    let steady_with = |floor| {
        let (mut asker, mut map) = (Asker::one_of(3), map_of(3, 0));
        let (from, to) = (map.time_base(), TimeBase { lag: 0, floor: NOW + floor });
        map.apply(&Command::SetTimeBase { from, to }).unwrap();
        asker.0.handle_map(&map);
        asker.0.clocks.wall -= MINUTE;
        [1, 2].into_iter().for_each(|peer| asker.hear(peer, 0, -MINUTE));
        asker.steady()
    };
    assert_eq!([-MINUTE / 2, -2 * MINUTE].map(steady_with), [0, -MINUTE]);
}

#[test]
fn a_frozen_node_catches_up_before_it_hears_of_a_higher_lag() {
    let mut asker = Asker::one_of(3);
    [1, 2].into_iter().for_each(|peer| asker.hear_with_lag(peer, 300, MINUTE + 300, MINUTE));
    assert_eq!(asker.steady(), 300);
}

#[test]
fn status_blames_neither_of_two_steady_clocks_that_disagree() {
    for (steady, wall) in [(-200, -200), (-200, 0), (200, 200)] {
        let mut asker = Asker::one_of(3);
        asker.hear(1, steady, wall);
        assert_eq!(asker.tell(1, Moment::lag), None);
        let problem = asker.0.status(asker.0.clocks).problem.unwrap();
        assert!(problem.contains("0.2 s apart") && problem.contains("reset-clock"), "{problem}");
        asker.hear(2, 0, 0);
        assert_eq!(asker.0.status(asker.0.clocks).problem, None);
    }
}

#[test]
fn status_says_whose_wall_clock_is_behind_and_what_that_costs() {
    let problem = |asker: &Asker| asker.0.status(asker.0.clocks).problem.unwrap();
    let [mut right, mut slow] = [Asker::one_of(3), Asker::one_of(3)];
    right.hear(1, 0, -MINUTE);
    slow.0.clocks.wall -= MINUTE;
    slow.hear(1, 0, 0);
    assert_eq!((right.start(1), slow.start(1)), (None, None));
    assert!(problem(&right).starts_with("hears a wall clock that is 60.0 s behind, and no"));
    assert!(problem(&slow).starts_with("has a clock 60.0 s behind cluster time, and no"));
    assert!(
        problem(&slow)
            .ends_with("wait or are refused until the wall clocks agree, or more nodes answer")
    );
    slow.hear(2, 0, 0);
    assert_eq!(slow.start(1), Some(0));
    assert!(problem(&slow).contains("refused if another node or a link fails"));
}

#[test]
fn status_asks_for_no_more_nodes_when_all_answer() {
    for (steady, wall) in [(0, -MINUTE), (0, MINUTE), (MINUTE, MINUTE)] {
        let mut asker = Asker::one_of(2);
        asker.hear(1, steady, wall);
        let problem = asker.0.status(asker.0.clocks).problem.unwrap();
        assert!(problem.contains("outvote") && !problem.contains("answer"), "{problem}");
    }
}

/// Node 1's lead over its own steady clock is too small for the controller to raise the lag.
#[test]
fn status_says_why_equal_wall_clocks_convert_no_unix_time() {
    let mut asker = Asker::one_of(3);
    asker.0.clocks.wall += 75;
    asker.hear(1, 50, 75);
    assert_eq!(asker.tell(1, Moment::lag), None);
    let problem = asker.0.status(asker.0.clocks).problem.unwrap();
    assert!(problem.contains("TIME and absolute expiries are refused"), "{problem}");
}

#[test]
#[should_panic(expected = "known bug:")]
fn a_hold_starts_beside_one_slow_wall_clock_without_the_third_answer() {
    let mut asker = Asker::one_of(3);
    asker.hear(1, 0, -MINUTE);
    let without_the_third = asker.start(1);
    asker.hear(2, 0, 0);
    assert_eq!(asker.start(1), Some(0));
    assert!(without_the_third.is_some(), "known bug: it waits for the slower link");
}

#[test]
#[should_panic(expected = "known bug:")]
fn equal_wall_clocks_convert_unix_times_beside_a_dead_node() {
    let mut asker = Asker::one_of(3);
    asker.0.clocks.wall += 75;
    asker.hear(1, 50, 75);
    assert!(asker.tell(1, Moment::lag).is_some(), "known bug: TIME is refused");
}

/// The third member, which has yet to answer, may have stepped too.
#[test]
fn no_unix_time_is_converted_just_after_a_small_step() {
    let mut asker = Asker::one_of(3);
    asker.hear(1, 0, 400);
    assert_eq!(asker.start(1), Some(0));
    assert_eq!(asker.tell(1, Moment::lag), None);
    assert!(asker.0.status(asker.0.clocks).problem.is_some());
    asker.hear(2, 0, 0);
    assert_eq!(asker.tell(1, Moment::lag), Some(0));
    assert_eq!(asker.0.status(asker.0.clocks).problem, None);
}

/// The lag may lack 30 ms of what most wall clocks have gained.
#[test]
fn a_bare_majority_of_right_clocks_converts_unix_times() {
    let mut asker = Asker::one_of(3);
    asker.0.clocks.wall += 30;
    asker.hear(1, 0, 30 + TOLERANCE as Time);
    assert_eq!(asker.tell(1, Moment::lag), Some(0));
}

/// Hears both peers over links of 40 ms each way, when its monotonic clock has lost `lost`, and
/// its wall clock is `lead` ahead. Returns its steady clock's error.
fn steer(asker: &mut Asker, lost: Time, lead: Time) -> Time {
    asker.ask();
    let monotonic = asker.0.clocks.monotonic + 80;
    let truth = monotonic + lost;
    asker.0.clocks = Clocks { monotonic, wall: NOW + truth + lead };
    [1, 2].into_iter().for_each(|peer| asker.hear(peer, truth - 40, truth - 40));
    asker.0.own_unix_time() - NOW - truth
}

#[test]
fn a_node_that_was_frozen_gets_back_the_links_delay_from_its_wall_clock() {
    let mut asker = Asker::one_of(3);
    assert_eq!([-300, MINUTE, 0].map(|lead| steer(&mut asker, 300, lead)), [-40, -40, 0]);
}

#[test]
fn a_small_step_forward_is_not_followed_even_after_a_freeze() {
    let mut asker = Asker::one_of(3);
    assert_eq!(steer(&mut asker, 0, 30), 0);
    assert_eq!([0, 30].map(|lead| steer(&mut asker, 300, lead)), [0, 0]);
}

#[test]
fn a_step_forward_of_all_wall_clocks_moves_no_steady_clock() {
    let mut asker = Asker::one_of(3);
    asker.0.clocks = Clocks { monotonic: 80, wall: NOW + MINUTE + 80 };
    [1, 2].into_iter().for_each(|peer| asker.hear(peer, 40, MINUTE + 40));
    assert_eq!(asker.0.own_unix_time(), NOW + 80);
}

/// Lets ten minutes pass on the oscillator, in which all wall clocks gain `gain` on it, and the peers'
/// steady clocks do as this one. Returns what that has gained.
fn gain_in_ten_minutes(gain: Time) -> Time {
    let mut asker = Asker::one_of(3);
    for time in (200..=10 * MINUTE).step_by(200) {
        let wall = time + gain * time / (10 * MINUTE);
        asker.0.clocks = Clocks { monotonic: time, wall: NOW + wall };
        asker.ask();
        [1, 2].into_iter().for_each(|peer| asker.hear(peer, asker.steady(), wall));
    }
    assert_eq!(asker.0.turns.number, 0, "a backup would take this for a step");
    asker.steady() - 10 * MINUTE
}

#[test]
fn an_oscillators_drift_is_made_up_for_and_a_slew_is_not_followed() {
    assert_eq!([-55, 0, 55, 300, 50_000].map(gain_in_ten_minutes), [-55, 0, 55, 60, 60]);
}

#[test]
fn a_clock_is_saved_only_once_most_members_have_agreed_with_it() {
    let mut asker = Asker::one_of(3);
    assert_eq!(asker.0.take_unsaved(), None);
    asker.hear(1, MINUTE, MINUTE);
    assert_eq!(asker.0.take_unsaved(), None);
    asker.hear(2, MINUTE, MINUTE);
    assert_eq!(asker.0.take_unsaved().map(|it| it.offset), Some(NOW + MINUTE));
    assert_eq!(asker.0.take_unsaved(), None);
}

#[test]
fn a_restored_clock_takes_up_a_days_drift_but_no_step() {
    const DAY: Time = 24 * 60 * MINUTE;
    let gain = |wall_gain: Time| {
        let clocks = Clocks { monotonic: DAY, wall: NOW + DAY + wall_gain };
        let clock = ClusterClock::new(clocks);
        clock.restore(Some(SavedClock {
            offset: NOW,
            corrected_at: 0,
            guess_ends_at: None,
            agreed_offsets: None,
        }));
        let mut keeper = Timekeeper::new(0, clock, &Settings::default(), clocks);
        keeper.handle_map(&map_of(3, 0));
        keeper.estimate.own_offset - NOW
    };
    assert_eq!([-4_000, 4_000, MINUTE].map(gain), [-4_000, 4_000, 0]);
}

#[test]
fn no_real_date_is_converted_while_the_wall_clocks_show_1970() {
    const TODAY: Time = 1_800_000_000_000;
    for (lag, expected) in [(0, None), (TODAY - NOW, Some(Some(NOW + MINUTE)))] {
        let mut asker = Asker::with_lag(3, lag);
        asker.hear(1, 0, lag);
        assert_eq!(asker.tell(1, |it| it.deadline_at(TODAY + MINUTE)), expected);
    }
}

#[test]
fn a_wrong_clock_beside_right_ones_that_differ_puts_no_time_in_doubt() {
    let mut asker = Asker::one_of(3);
    asker.0.clocks.wall += 10;
    asker.hear(2, 0, MINUTE);
    assert_eq!(asker.tell(1, Moment::lag), None);
    asker.hear(1, 0, 70);
    assert_eq!(asker.tell(1, Moment::lag), Some(0));
    // From here on, `TIME` would be too far from most clocks.
    asker.hear(1, 0, 80);
    assert_eq!(asker.tell(1, Moment::lag), None);
}

/// Of three nodes, where node 0's wall clock is `lead` ahead.
fn map_with_leads(lead: Time, spread: Time) -> Map {
    let (mut map, leads) = (map_of(3, 0), [(0, lead)].into());
    map.apply(&Command::SetClockLeads(ClockLeads {
        revision: 1,
        leads,
        spread,
        ..Default::default()
    }))
    .unwrap();
    map
}

#[test]
fn a_reboot_takes_up_no_lead_that_the_map_has() {
    for lead in [-400, 40, 400] {
        let clocks = Clocks { monotonic: 5, wall: NOW + lead };
        let mut keeper =
            Timekeeper::new(0, ClusterClock::new(clocks), &Settings::default(), clocks);
        keeper.handle_map(&map_with_leads(lead, 0));
        assert_eq!(keeper.own_reading().steady, NOW);
    }
}

#[test]
fn cluster_time_goes_back_past_no_silent_clock_that_may_be_right() {
    let steady = |spread| {
        let mut asker = Asker::one_of(3);
        asker.0.handle_map(&map_with_leads(0, spread));
        asker.0.clocks.wall -= 400;
        asker.hear(1, 0, -400);
        asker.steady()
    };
    assert_eq!([0, 400].map(steady), [-400, 0]);
}
