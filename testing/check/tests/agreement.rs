//! The search and the log give the same verdict on each history: a right one, and its wrong twins.

use braidstream_check::logged::{self, Causes, Lifetime, Record, Request, Window};
use braidstream_check::model::{COUNTER, Item, Reply, Value};
use braidstream_check::replies::{Exchange, Outcome};
use braidstream_check::search::{self, Call, Verdict};
use braidstream_check::seats::{Command, Life, Seats, Transaction};

const LIFE_MS: u16 = 1_000;
const GET: Command = Command::Get(0);

/// A request that is sent at this millisecond and answered in the next, unless its reply is `None`.
type Step = (u64, Command, Option<Reply<u32>>);
/// A commit at this millisecond, with the first seat's holder and deadline, and the count.
type Commit = (u64, Option<(u32, u64)>, u32);

struct Entry {
    at: u64,
    state: logged::State,
    is_claimed: bool,
}

impl Record for Entry {
    fn state(&self) -> &logged::State {
        &self.state
    }

    fn is_claimed(&self) -> bool {
        self.is_claimed
    }
}

fn hold(value: u32) -> Command {
    Command::Hold { key: 0, value, lifetime: Life::Millis(LIFE_MS) }
}

fn text(value: u32) -> logged::Value {
    Value::from_count(value.into())
}

fn passes_search(steps: &[Step]) -> bool {
    let call = |(connection, &(at, command, reply)): (u64, &Step)| Call {
        exchange: Exchange {
            connection,
            partition: 0,
            pipeline: 0,
            is_write: command.is_write(),
            sent_at: at * 1_000,
            ended_at: (at + 1) * 1_000,
            outcome: if reply.is_some() { Outcome::Answered } else { Outcome::Ambiguous },
        },
        stale_at: None,
        action: Transaction(vec![(command, reply)]),
    };
    search::judge::<Seats>(&Vec::from_iter((0..).zip(steps).map(call))) == Verdict::Legal
}

fn log_of(commits: &[Commit]) -> Vec<Entry> {
    let entry = |&(at, held, count): &Commit| {
        let mut state = logged::State::default();
        state[0] = held.map(|(buyer, due)| Item { value: text(buyer), expires_at: Some(due) });
        state[COUNTER] = (count > 0).then(|| Item { value: text(count), expires_at: None });
        Entry { at, state, is_claimed: false }
    };
    [(0, None, 0)].iter().chain(commits).map(entry).collect()
}

fn passes_log(steps: &[Step], commits: &[Commit]) -> bool {
    let mut log = log_of(commits);
    let mut possible_causes = vec![Vec::new(); log.len()];
    for (number, &(at, command, reply)) in (0..).zip(steps) {
        let commands = &[match command {
            Command::Get(key) => logged::Command::Get(key),
            Command::Hold { key, value, .. } => {
                let lifetime = Lifetime::For(LIFE_MS.into());
                logged::Command::Hold { key, value: text(value), lifetime }
            }
            Command::Increment => logged::Command::Increment,
            other => panic!("no history here has {other:?}"),
        }];
        let last_by = |time| log.iter().rposition(|it| it.at <= time).unwrap() as u64;
        let window = &Window { now: at..=at + 1, latest_start: at + 1, lags: vec![0] };
        let (floor, ceiling) = (last_by(at), last_by(at + 1));
        let request = Request { commands, is_stale: false, floor, ceiling, window };
        let reply = match reply {
            Some(Reply::Nil) => "$-1\r\n".into(),
            Some(Reply::Ok) => "+OK\r\n".into(),
            Some(Reply::Integer(number)) => format!(":{number}\r\n"),
            Some(Reply::Value(digit)) => format!("$1\r\n{digit}\r\n"),
            None => {
                let made = (1..log.len()).filter(|&seqno| request.may_have_made(seqno, &log));
                made.for_each(|seqno| possible_causes[seqno].push(number));
                continue;
            }
        };
        let Some(place) = request.place(reply.as_bytes(), &log) else { return false };
        log[place.floor as usize].is_claimed |= place.is_change;
    }
    let mut causes = Causes::default();
    log.array_windows().zip(possible_causes.drain(1..)).all(|([before, after], candidates)| {
        after.is_claimed
            || logged::is_expiry([&before.state, &after.state], after.at)
            || causes.add(candidates)
    })
}

#[track_caller]
fn is_legal(steps: &[Step], commits: &[Commit]) -> bool {
    let verdict = passes_search(steps);
    assert_eq!(verdict, passes_log(steps, commits), "the search and the log disagree");
    verdict
}

#[test]
fn a_seat_is_not_held_twice() {
    let race = |second| [(10, hold(1), Some(Reply::Ok)), (10, hold(2), Some(second))];
    let first = (11, Some((1, 1_010)), 0);
    assert!(is_legal(&race(Reply::Nil), &[first]));
    assert!(!is_legal(&race(Reply::Ok), &[first, (11, Some((2, 1_010)), 0)]));
}

#[test]
fn a_read_sees_what_was_acknowledged_before_it() {
    let steps = |read_at| [(10, hold(1), Some(Reply::Ok)), (read_at, GET, Some(Reply::Nil))];
    let commits = [(11, Some((1, 1_010)), 0)];
    assert!(is_legal(&steps(10), &commits));
    assert!(!is_legal(&steps(20), &commits));
}

#[test]
fn two_requests_do_not_make_one_change() {
    let steps = |second| [1, second].map(|n| (10, Command::Increment, Some(Reply::Integer(n))));
    assert!(is_legal(&steps(2), &[(11, None, 1), (11, None, 2)]));
    assert!(!is_legal(&steps(1), &[(11, None, 1)]));
}

#[test]
fn an_unknown_write_applies_at_most_once() {
    let read = |reply| (50, Command::Get(COUNTER), Some(reply));
    let steps = |reply| [(10, Command::Increment, None), read(reply)];
    assert!(is_legal(&steps(Reply::Nil), &[]));
    assert!(is_legal(&steps(Reply::Value(1)), &[(20, None, 1)]));
    assert!(!is_legal(&steps(Reply::Value(2)), &[(20, None, 1), (30, None, 2)]));
}

#[test]
fn a_hold_ends_neither_early_nor_late() {
    let steps = |read_at, reply| [(10, hold(1), Some(Reply::Ok)), (read_at, GET, Some(reply))];
    let held = (11, Some((1, 1_010)), 0);
    assert!(is_legal(&steps(800, Reply::Value(1)), &[held]));
    assert!(is_legal(&steps(1_200, Reply::Nil), &[held, (1_100, None, 0)]));
    assert!(!is_legal(&steps(800, Reply::Nil), &[held, (700, None, 0)]));
    assert!(!is_legal(&steps(1_200, Reply::Value(1)), &[held]));
}
