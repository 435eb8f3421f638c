//! Each check passes a history that keeps its promise, and fails a near twin that breaks it.

use braidstream_chaos::history::ChartRequest::*;
use braidstream_chaos::history::Reply::{self, *};
use braidstream_chaos::history::Request::{self, *};
use braidstream_chaos::history::{
    self, Absence, Death, FIRST_CHART, Life, Medium, Note, Operation, Section, Sighting, Trial,
    Writer, digest,
};
use braidstream_chaos::{Promise, check};

const HOLD: Request = Hold { seat: 0, life: Life::Long };
const BRIEF_HOLD: Request = Hold { seat: 0, life: Life::Brief };
const SECOND: u64 = 1_000_000;
const PASS: [Promise; 0] = [];

fn seen(seats: [u8; 2], count: u32) -> Reply {
    Contents(history::Contents { seats, count })
}

/// One after the other, each on its own connection. The first is buyer 1.
fn in_turn(steps: &[(Request, Reply)]) -> Vec<Operation> {
    let operation = |(connection, &(request, reply))| {
        let sent_at = u64::from(connection) * 100;
        Operation { request, reply, node: 0, connection, is_stray: false, sent_at, took: 10 }
    };
    (1..).zip(steps).map(operation).collect()
}

fn at_once(steps: &[(Request, Reply)]) -> Vec<Operation> {
    in_turn(steps).into_iter().map(|it| Operation { sent_at: 100, ..it }).collect()
}

fn end(has_all_faults: bool) -> Note {
    Note::End { load_time: SECOND, has_all_faults, equal_partitions: 1 }
}

fn final_read(reply: Reply) -> Note {
    Note::FinalReads(vec![(0, reply)])
}

fn broken_with(operations: Vec<Operation>, notes: &[Note]) -> Vec<Promise> {
    broken_in(&[Section { id: 0, partition: 0, operations }], notes)
}

fn broken_in(sections: &[Section], notes: &[Note]) -> Vec<Promise> {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("history");
    let writer = Writer::create(&path).unwrap();
    sections.iter().for_each(|section| writer.section(section).unwrap());
    notes.iter().for_each(|note| writer.note(note).unwrap());
    check(&path).unwrap().violations.into_keys().collect()
}

fn broken(operations: Vec<Operation>, at_the_end: Reply) -> Vec<Promise> {
    broken_with(operations, &[final_read(at_the_end), end(true)])
}

#[test]
fn a_seat_is_not_held_twice() {
    let race = |second| at_once(&[(HOLD, Holder(0)), (HOLD, second)]);
    assert_eq!(broken(race(Holder(1)), seen([1, 0], 0)), PASS);
    assert_eq!(broken(race(Holder(0)), seen([2, 0], 0)), [Promise::Linearizability]);
}

#[test]
fn a_read_sees_every_write_that_was_acknowledged_before_it() {
    let steps = [(Count, Counted(1)), (Read, seen([0, 0], 0))];
    assert_eq!(broken(at_once(&steps), seen([0, 0], 1)), PASS);
    assert_eq!(broken(in_turn(&steps), seen([0, 0], 1)), [Promise::Linearizability]);
}

#[test]
fn an_acknowledged_write_is_there_at_the_end() {
    let steps = in_turn(&[(Count, Counted(1)), (HOLD, Holder(0))]);
    assert_eq!(broken(steps.clone(), seen([2, 0], 1)), PASS);
    assert_eq!(broken(steps, seen([0, 0], 1)), [Promise::Durability]);
}

#[test]
fn an_unknown_write_applies_at_most_once_and_then_stays() {
    let steps =
        |read| in_turn(&[(HOLD, Holder(0)), (Count, Ambiguous), (Read, seen([1, 0], read))]);
    for (read, last) in [(0, 0), (0, 1), (1, 1)] {
        assert_eq!(broken(steps(read), seen([1, 0], last)), PASS);
    }
    assert_eq!(broken(steps(1), seen([1, 0], 0)), [Promise::Durability]);
    assert_eq!(broken(steps(2), seen([1, 0], 2)), [Promise::Linearizability]);
}

#[test]
fn an_expired_hold_does_not_return() {
    let steps = |first, second| {
        in_turn(&[
            (BRIEF_HOLD, Holder(0)),
            (Read, seen([first, 0], 0)),
            (Read, seen([second, 0], 0)),
        ])
    };
    assert_eq!(broken(steps(1, 0), seen([0, 0], 0)), PASS);
    assert_eq!(broken(steps(0, 1), seen([0, 0], 0)), [Promise::Linearizability]);
}

/// A hold of 1 s whose own request takes 50 ms, and one more request of 50 ms.
fn after_a_timed_hold(sent_at: u64, request: Request, reply: Reply) -> Vec<Operation> {
    let hold = Hold { seat: 0, life: Life::Millis(1000) };
    let mut steps = in_turn(&[(hold, Holder(0)), (request, reply)]);
    steps[0] = Operation { sent_at: 0, took: 50_000, ..steps[0] };
    steps[1] = Operation { sent_at, took: 50_000, ..steps[1] };
    steps
}

#[test]
fn a_hold_does_not_end_over_100_ms_early() {
    let (free, release) = (seen([0, 0], 0), Release { seat: 0, holder: 1 });
    for (request, reply, last) in
        [(HOLD, Holder(0), seen([2, 0], 0)), (Read, free, free), (release, Applied(false), free)]
    {
        assert_eq!(broken(after_a_timed_hold(850_000, request, reply), last), PASS);
        assert_eq!(broken(after_a_timed_hold(849_999, request, reply), last), [Promise::Expiry]);
    }
}

#[test]
fn a_hold_does_not_end_over_100_ms_late() {
    let (free, confirm) = (seen([0, 0], 0), Confirm { seat: 0, holder: 1 });
    for (request, reply, last) in [
        (HOLD, Holder(1), free),
        (HoldBoth { life: Life::Long }, Applied(false), free),
        (Read, seen([1, 0], 0), free),
        (confirm, Applied(true), seen([2, 0], 0)),
    ] {
        assert_eq!(broken(after_a_timed_hold(1_150_000, request, reply), last), PASS);
        assert_eq!(broken(after_a_timed_hold(1_150_001, request, reply), last), [Promise::Expiry]);
    }
}

#[test]
fn a_freeze_or_a_leap_excuses_no_hold() {
    let late = 5 * SECOND;
    let notes = [Note::Doubt(0..2 * late), final_read(seen([0, 0], 0)), end(true)];
    for (sent_at, reply) in [(late, seen([1, 0], 0)), (849_999, seen([0, 0], 0))] {
        let history = after_a_timed_hold(sent_at, Read, reply);
        assert_eq!(broken_with(history, &notes), [Promise::Expiry]);
    }
}

#[test]
fn a_stale_read_shows_a_hold_gone_only_if_it_stays_gone() {
    let (held, free, confirm) = (seen([1, 0], 0), seen([0, 0], 0), Confirm { seat: 0, holder: 1 });
    let judge = |stale, request, reply, last| {
        let mut steps = after_a_timed_hold(950_000, request, reply);
        let read = |sent_at, reply| Operation {
            request: StaleRead,
            reply,
            connection: 3,
            sent_at,
            ..steps[1]
        };
        steps.extend([read(960_000, held), read(1_020_000, stale)]);
        broken(steps, last)
    };
    assert_eq!(judge(held, confirm, Applied(true), seen([2, 0], 0)), PASS);
    assert_eq!(judge(free, confirm, Applied(false), free), PASS);
    assert_eq!(judge(free, confirm, Applied(true), seen([2, 0], 0)), [Promise::StaleReads]);
}

#[test]
fn only_a_stale_read_may_show_an_overdue_hold() {
    let judge = |request| {
        let mut steps = after_a_timed_hold(2 * SECOND, Count, Counted(1));
        let reply = seen([1, 0], 1);
        steps.push(Operation { request, reply, connection: 3, sent_at: 3 * SECOND, ..steps[1] });
        broken(steps, seen([0, 0], 1))
    };
    assert_eq!(judge(StaleRead), PASS);
    assert_eq!(judge(Read), [Promise::Expiry]);
}

#[test]
fn a_stale_read_does_not_show_a_hold_whose_holder_was_told_that_it_is_over() {
    for request in [Confirm { seat: 0, holder: 1 }, Release { seat: 0, holder: 1 }] {
        let judge = |seats| {
            let mut steps = after_a_timed_hold(2 * SECOND, request, Applied(false));
            let later = |request, reply, sent_at| Operation { request, reply, sent_at, ..steps[1] };
            steps.extend([
                later(Count, Counted(1), 3 * SECOND),
                Operation { connection: 3, ..later(StaleRead, seen(seats, 1), 4 * SECOND) },
            ]);
            broken(steps, seen([0, 0], 1))
        };
        assert_eq!(judge([0, 0]), PASS);
        assert_eq!(judge([1, 0]), [Promise::StaleReads]);
    }
}

/// As when a node that was frozen dates a request by its stopped clock.
#[test]
fn a_hold_is_not_acknowledged_when_it_has_already_ended() {
    let hold = Hold { seat: 0, life: Life::Millis(3000) };
    let judge = |first_sent_at| {
        let mut steps = in_turn(&[(hold, Holder(0)), (HOLD, Holder(0))]);
        steps[0] =
            Operation { sent_at: first_sent_at, took: 6 * SECOND - first_sent_at, ..steps[0] };
        steps[1].sent_at = 6 * SECOND + 1;
        let freeze = Note::Pause(Absence { node: 0, from: 0, until: 6 * SECOND });
        broken_with(steps, &[freeze, final_read(seen([2, 0], 0)), end(true)])
    };
    assert_eq!(judge(3 * SECOND), PASS, "its time counts from when it was sent");
    assert_eq!(judge(5 * SECOND), [Promise::Expiry]);
}

#[test]
fn a_confirmed_hold_does_not_expire() {
    let confirm = Confirm { seat: 0, holder: 1 };
    let steps = |applied| in_turn(&[(BRIEF_HOLD, Holder(0)), (confirm, Applied(applied))]);
    assert_eq!(broken(steps(false), seen([0, 0], 0)), PASS);
    assert_eq!(broken(steps(true), seen([0, 0], 0)), [Promise::Durability]);
}

#[test]
fn a_write_to_several_keys_is_all_or_nothing() {
    for (request, whole) in [(HoldBoth { life: Life::Long }, 1), (Assign, 2)] {
        let steps = |read| in_turn(&[(Count, Counted(1)), (request, Unanswered), (Read, read)]);
        let last = seen([2, 2], whole);
        assert_eq!(broken(steps(last), last), PASS);
        assert_eq!(broken(steps(seen([2, 0], whole)), last), [Promise::Linearizability]);
    }
}

#[test]
fn a_refused_write_is_never_applied() {
    for refusal in [Moved, Refused, Unavailable] {
        let steps = in_turn(&[(Count, Counted(1)), (HOLD, refusal)]);
        assert_eq!(broken(steps.clone(), seen([0, 0], 1)), PASS);
        assert_eq!(broken(steps, seen([2, 0], 1)), [Promise::Refusals]);
    }
}

#[test]
fn pipelined_requests_take_effect_in_order() {
    let swapped = at_once(&[(Count, Counted(2)), (Count, Counted(1))]);
    let passed = at_once(&[(Count, Ambiguous), (Count, Counted(1))]);
    for mut steps in [swapped, passed] {
        assert_eq!(broken(steps.clone(), seen([0, 0], 2)), PASS);
        steps[1].connection = steps[0].connection;
        assert_eq!(broken(steps, seen([0, 0], 2)), [Promise::ConnectionOrder]);
    }
}

/// A write, and then two requests in one pipeline.
fn with_a_pipeline(pipeline: [(Request, Reply); 2], burst: u8, count: u32) -> Vec<Promise> {
    let mut steps = in_turn(&[(Count, Counted(1)), pipeline[0], pipeline[1]]);
    (steps[2].connection, steps[2].sent_at) = (steps[1].connection, steps[1].sent_at);
    broken_with(steps, &[Note::Bursts(burst), final_read(seen([0, 0], count)), end(true)])
}

#[test]
fn nothing_runs_behind_a_refused_request_of_its_pipeline() {
    for refusal in [Moved, Unavailable, Refused] {
        let pipeline = [(Read, refusal), (Count, Counted(2))];
        assert_eq!(with_a_pipeline(pipeline, 2, 2), PASS, "they left in two writes");
        assert_eq!(with_a_pipeline(pipeline, 3, 2), [Promise::Resends]);
    }
    for unknown in [Ambiguous, Unanswered] {
        let pipeline = [(Read, Moved), (Count, unknown)];
        assert_eq!(with_a_pipeline(pipeline, 3, 1), PASS);
        assert_eq!(with_a_pipeline(pipeline, 3, 2), [Promise::Refusals]);
    }
}

#[test]
fn a_request_with_another_behind_it_is_not_told_to_try_again() {
    let judge = |refusal| with_a_pipeline([(Count, refusal), (Count, refusal)], 3, 1);
    assert_eq!([judge(Moved), judge(Unavailable)], [PASS, PASS]);
    assert_eq!(judge(Refused), [Promise::Resends]);
}

#[test]
fn a_read_is_ambiguous_only_ahead_of_a_write() {
    let judge = |behind| with_a_pipeline([(Read, Ambiguous), (behind, Unanswered)], 3, 1);
    assert_eq!(judge(Count), PASS);
    assert_eq!(judge(Read), [Promise::Sound]);
}

#[test]
fn a_stale_read_may_be_old_but_not_uncommitted_torn_or_older_than_the_last() {
    let steps = |first, second| {
        let writes = [(Assign, Counted(1)), (Assign, Ambiguous)];
        in_turn(&[writes, [(StaleRead, first), (StaleRead, second)]].concat())
    };
    let (old, new) = (seen([0, 0], 0), seen([1, 1], 1));
    assert_eq!(broken(steps(old, new), new), PASS);
    for second in [seen([2, 2], 2), seen([1, 0], 1), old] {
        assert_eq!(broken(steps(new, second), new), [Promise::StaleReads]);
    }
    let mut two_replicas = steps(new, old);
    two_replicas[3].node = 1;
    assert_eq!(broken(two_replicas, new), PASS);
}

#[test]
fn only_a_node_that_was_not_running_may_answer_late() {
    let judge = |absence: Note, has_all_faults| {
        let mut steps = in_turn(&[(Count, Counted(1))]);
        steps[0].took = 2 * SECOND + 1;
        broken_with(steps, &[absence, final_read(seen([0, 0], 1)), end(has_all_faults)])
    };
    let absence = |node| Absence { node, from: SECOND, until: 2 * SECOND };
    assert_eq!(judge(Note::Pause(absence(0)), true), PASS);
    assert_eq!(judge(Note::Silence(absence(0)), false), PASS);
    assert_eq!(judge(Note::Pause(absence(1)), true), [Promise::TimelyAnswers]);
    assert_eq!(judge(Note::Silence(absence(0)), true), [Promise::TimelyAnswers]);
}

#[test]
fn a_request_needs_no_answer_only_if_its_own_process_was_dead_within_2_s() {
    let judge = |death, reply, made_by| {
        let mut steps = in_turn(&[(Count, Counted(1)), (Read, reply)]);
        steps[1] = Operation { sent_at: SECOND, took: 3 * SECOND, ..steps[1] };
        let hangup = Note::Hangup { connection: steps[1].connection, made_by };
        broken_with(steps, &[Note::Death(death), hangup, final_read(seen([0, 0], 1)), end(false)])
    };
    let (death, late) =
        (Death { node: 0, connected_by: SECOND, dead_by: 3 * SECOND }, [Promise::TimelyAnswers]);
    assert_eq!(judge(death, Unanswered, SECOND), PASS);
    assert_eq!(judge(Death { dead_by: 3 * SECOND + 1, ..death }, Unanswered, SECOND), late);
    assert_eq!(judge(Death { node: 1, ..death }, Unanswered, SECOND), late);
    assert_eq!(judge(death, Unanswered, SECOND + 1), late, "it may be to the next process");
    assert_eq!(judge(death, Refused, SECOND), late);
}

#[test]
fn a_history_of_version_1_is_still_checked() {
    let findings = check(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/history-1").as_ref()).unwrap();
    assert!(findings.violations.is_empty() && findings.writes() > 100, "{findings}");
}

#[test]
fn a_trial_fails_on_a_long_gap_or_a_bystanders_error() {
    let judge = |gap_limit, is_spared| {
        let steps = in_turn(&[(Count, Counted(1)), (Count, Refused), (Count, Counted(2))]);
        let (name, is_spared) = ("kill".into(), vec![is_spared]);
        let trial = Note::Trial(Trial { name, from: 0, until: 400, gap_limit, is_spared });
        broken_with(steps, &[trial, final_read(seen([0, 0], 2)), end(true)])
    };
    assert_eq!(judge(200, false), PASS);
    assert_eq!(judge(199, false), [Promise::Recovery]);
    assert_eq!(judge(200, true), [Promise::Recovery]);
}

#[test]
fn a_strange_reply_or_a_noted_failure_is_no_pass() {
    let (steps, last) = (in_turn(&[(Count, Counted(1)), (Read, Unexpected)]), seen([0, 0], 1));
    assert_eq!(broken(steps.clone(), last), [Promise::Sound]);
    let notes = [Note::Failure("copies differ".into()), final_read(last), end(true)];
    assert_eq!(broken_with(steps[..1].to_vec(), &notes), [Promise::Sound]);
}

#[test]
fn a_history_without_its_end_or_its_final_read_is_no_pass() {
    for note in [end(true), final_read(seen([0, 0], 1))] {
        assert_eq!(broken_with(in_turn(&[(Count, Counted(1))]), &[note]), [Promise::Complete]);
    }
}

#[test]
fn a_history_that_the_checker_cannot_finish_is_no_pass() {
    let mut steps = vec![(Count, Ambiguous); 40];
    steps.push((Count, Counted(1)));
    assert_eq!(broken(in_turn(&steps), seen([0, 0], 1)), [Promise::Complete]);
}

#[test]
fn a_file_that_is_not_a_whole_history_of_this_version_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("history");
    for (bytes, cause) in [
        (&b"hello"[..], "not a history"),
        (b"BRAIDHST\x09\0\0\0", "format 9"),
        (b"BRAIDHST\x01\0\0\0\x01\x09\0\0\0abc", "cut short"),
        (b"BRAIDHST\x01\0\0\0\x07\0\0\0\0", "damaged"),
    ] {
        std::fs::write(&path, bytes).unwrap();
        let error = format!("{:#}", check(&path).unwrap_err());
        assert!(error.contains(cause), "{error}");
    }
}

const fn announce(is_sharded: bool, is_undone: bool) -> Request {
    Request::Chart(Announce { is_script: true, is_sharded, is_undone })
}

/// A chart that starts with a plain and a sharded announcement, of which every witness has told.
/// `steps` follow, from buyer 3 on.
struct ChartCase {
    steps: Vec<(Request, Reply)>,
    last: Reply,
    notes: Vec<Note>,
}

impl ChartCase {
    fn new(steps: &[(Request, Reply)], string: &[u8], receipts: u64) -> Self {
        let start = [(announce(false, false), Number(1)), (announce(true, false), Number(2))];
        let last = Reply::Chart { digest: digest(string), receipts };
        Self { steps: [&start, steps].concat(), last, notes: vec![] }
            .told(1, Medium::Message, 0)
            .told(1, Medium::ShardMessage, 1)
            .told(1, Medium::KeyEvent, 0)
            .scanned(2, 0, &[0])
    }

    fn told(mut self, witness: u32, medium: Medium, index: u8) -> Self {
        let sightings = vec![Sighting { medium, chart: FIRST_CHART, index }];
        self.notes.push(Note::Sightings { witness, sightings });
        self
    }

    fn scanned(mut self, witness: u32, from: u64, found: &[u8]) -> Self {
        self.notes.push(Note::Scanned { witness, from });
        found.iter().fold(self, |case, index| case.told(witness, Medium::Scan, *index))
    }

    fn broken(mut self) -> Vec<Promise> {
        let seats = Section { id: 0, partition: 0, operations: in_turn(&[(Count, Counted(1))]) };
        let chart = Section { id: FIRST_CHART, partition: 0, operations: in_turn(&self.steps) };
        let reads = Note::FinalReads(vec![(0, seen([0, 0], 1)), (FIRST_CHART, self.last)]);
        self.notes.extend([reads, end(true)]);
        broken_in(&[seats, chart], &self.notes)
    }
}

#[test]
fn each_command_on_a_part_of_a_string_has_one_right_answer() {
    let steps = [
        (Append, Number(3)),
        (SetRange { offset: 4 }, Number(5)),
        (SetBit { offset: 0, bit: true }, Number(0)),
        (SetBit { offset: 7, bit: false }, Number(1)),
        (GetRange { first: 2, last: 9 }, Part(digest(&[3, 0, 4]))),
        (GetBit { offset: 14 }, Number(1)),
        (BitCount, Number(5)),
        (BitPos { bit: false }, Number(1)),
    ];
    let steps = steps.map(|(request, reply)| (Request::Chart(request), reply));
    let string = [0x80, 2, 3, 0, 4];
    assert_eq!(ChartCase::new(&steps, &string, 0b11).broken(), PASS);
    for wrong in 0..steps.len() {
        let mut steps = steps;
        steps[wrong].1 =
            if let Number(right) = steps[wrong].1 { Number(right ^ 1) } else { Part(0) };
        assert_eq!(ChartCase::new(&steps, &string, 0b11).broken(), [Promise::Linearizability]);
    }
    assert_eq!(ChartCase::new(&steps, &string[..4], 0b11).broken(), [Promise::Durability]);
}

#[test]
fn each_command_on_a_sorted_set_or_a_list_has_one_right_answer() {
    use history::QueueRequest::*;
    let steps = [
        (Join { fan: 1, score: 3 }, Number(1)),
        (Join { fan: 2, score: 2 }, Number(1)),
        (Join { fan: 1, score: 1 }, Number(0)),
        (Rank { fan: 2 }, Number(1)),
        (Admit, Part(digest(&[1, b'1']))),
        (Pop, Number(-1)),
        (Push, Number(1)),
        (Push, Number(2)),
        (List, Part(digest(&[9, 10]))),
        (Pop, Part(digest(&[9]))),
    ];
    let steps = steps.map(|(request, reply)| (Request::Chart(Queue(request)), reply));
    let end = [1, 2, 2, b'2', 10];
    assert_eq!(ChartCase::new(&steps, &end, 0b11).broken(), PASS);
    for wrong in 0..steps.len() {
        let mut steps = steps;
        steps[wrong].1 = Number(7);
        assert_eq!(ChartCase::new(&steps, &end, 0b11).broken(), [Promise::Linearizability]);
    }
    let popped_twice = [&steps[..], &steps[9..]].concat();
    assert_eq!(ChartCase::new(&popped_twice, &end, 0b11).broken(), [Promise::Linearizability]);
    assert_eq!(ChartCase::new(&steps, &end[..4], 0b11).broken(), [Promise::Durability]);
}

#[test]
fn an_announcement_is_all_or_nothing_and_one_that_is_undone_is_nothing() {
    let judge = |is_undone, reply, string, receipts| {
        ChartCase::new(&[(announce(false, is_undone), reply)], string, receipts).broken()
    };
    assert_eq!(judge(false, Ambiguous, &[1, 2, 3], 0b111), PASS);
    assert_eq!(judge(false, Ambiguous, &[1, 2, 3], 0b011), [Promise::Durability]);
    assert_eq!(judge(true, Undone, &[1, 2], 0b011), PASS);
    assert_eq!(judge(true, Undone, &[1, 2, 3], 0b111), [Promise::Durability]);
}

#[test]
fn nobody_is_told_of_a_change_that_did_not_commit() {
    for (medium, promise) in [
        (Medium::Message, Promise::Messages),
        (Medium::ShardMessage, Promise::Messages),
        (Medium::KeyEvent, Promise::KeyEvents),
        (Medium::Scan, Promise::Scans),
    ] {
        let judge = |is_undone, reply, string, receipts| {
            let request = announce(medium == Medium::ShardMessage, is_undone);
            ChartCase::new(&[(request, reply)], string, receipts).told(3, medium, 2).broken()
        };
        assert_eq!(judge(false, Unanswered, &[1, 2, 3], 0b111), PASS);
        for (is_undone, reply) in [(false, Unanswered), (false, Refused), (true, Undone)] {
            assert_eq!(judge(is_undone, reply, &[1, 2], 0b11), [promise]);
        }
    }
}

#[test]
fn an_ambiguous_request_that_commits_has_its_event_but_no_message() {
    let case = || ChartCase::new(&[(announce(false, false), Ambiguous)], &[1, 2, 3], 0b111);
    assert_eq!(case().told(1, Medium::KeyEvent, 2).broken(), PASS);
    assert_eq!(case().told(1, Medium::Message, 2).broken(), [Promise::Messages]);
}

#[test]
fn a_subscriber_hears_each_message_once_and_on_its_own_kind_of_channel() {
    let judge =
        |witness, medium| ChartCase::new(&[], &[1, 2], 0b11).told(witness, medium, 0).broken();
    assert_eq!(judge(3, Medium::Message), PASS);
    assert_eq!(judge(1, Medium::Message), [Promise::Messages]);
    assert_eq!(judge(1, Medium::KeyEvent), [Promise::KeyEvents]);
    assert_eq!(judge(3, Medium::ShardMessage), [Promise::Messages]);
}

#[test]
fn a_scan_may_repeat_a_key_but_misses_none_that_was_there_before_it() {
    let judge = |from, found| ChartCase::new(&[], &[1, 2], 0b11).scanned(3, from, found).broken();
    assert_eq!(judge(210, &[0]), PASS);
    assert_eq!(judge(211, &[0, 1, 0]), PASS);
    assert_eq!(judge(211, &[0]), [Promise::Scans]);
}

#[test]
fn charts_whose_subscribers_or_scans_did_nothing_are_no_pass() {
    let case = || ChartCase::new(&[], &[1, 2], 0b11);
    for missing in 0..case().notes.len() {
        let mut case = case();
        case.notes.remove(missing);
        assert_eq!(case.broken(), [Promise::Complete]);
    }
    let mut case = case();
    let sightings = vec![Sighting { medium: Medium::Message, chart: FIRST_CHART + 1, index: 0 }];
    case.notes.push(Note::Sightings { witness: 1, sightings });
    assert_eq!(case.broken(), [Promise::Complete], "no such chart was written");
}
