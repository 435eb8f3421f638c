//! A router and real tables, with each call and each commit in the test's hands. The simulator has
//! the faults that these leave out.

use braidstream_node::{Call as Evaluation, ClusterVersion, Decline, Moment, Settings, Ticket};
use braidstream_replication::{Seqno, State};

use super::*;
use crate::commands::{encode, lookup};
use crate::gateway::header::Verdict;
use crate::resp::ArgsBuf;
use crate::table::Table;

const GATEWAY: GatewayId = 7;

/// One partition, whose copies are one table.
struct World {
    router: Router,
    table: Table,
    seqno: Seqno,
    now: Millis,
    sequence: u32,
    is_full: bool,
    /// What the router has sent, and no node has got.
    calls: Vec<Sent>,
}

struct Sent {
    id: CallId,
    tag: u32,
    body: Vec<u8>,
}

fn request(may_write: bool) -> Request {
    let ticket = Ticket { thread: 0, connection: 0, sequence: 0 };
    let (allows_stale, is_keyless, chain) = Default::default();
    Request { ticket, partition: 0, may_write, allows_stale, is_keyless, chain, tag: 0 }
}

impl World {
    /// Its session is open, and `a` is 1.
    fn new() -> Self {
        let mut router =
            Router::new(GATEWAY, 1, Timeouts::default(), ReplyMemory::new(&Settings::default()));
        router.set_route(0, Route { active: Some(0), history: 0 });
        router.handle_link_up(0);
        let mut world = Self {
            router,
            table: Table::with_notes(),
            seqno: 0,
            now: 0,
            sequence: 0,
            is_full: false,
            calls: Vec::new(),
        };
        world.submit(&["incr a"]);
        assert_eq!(world.finish(), [":1"]);
        world
    }

    fn submit(&mut self, lines: &[&str]) {
        for line in lines {
            let (words, mut program) = (ArgsBuf::from_iter(line.split(' ')), Vec::new());
            let spec = lookup(&words.args()[0]).unwrap();
            let route = encode::command(spec, words.args(), None, &mut program).unwrap();
            let mut request = request(route.writes);
            self.sequence += 1;
            request.ticket.sequence = self.sequence;
            self.router.submit(request, &program);
        }
        self.step();
    }

    fn step(&mut self) {
        self.router.set_time(self.now);
        self.router.step(|_, call| {
            let mut body = Vec::new();
            call.write_body(&mut body);
            self.calls.push(Sent { id: call.id, tag: call.tag, body });
        });
    }

    /// Runs a call and commits its change, and tells nobody.
    fn run(&mut self, call: &Sent) -> Result<Vec<u8>, Refusal> {
        let (time, mut workspace, mut reply) = (Moment::from(1), Default::default(), Vec::new());
        let (request, body, is_stale_read, is_memory_full) =
            (Request { tag: call.tag, ..request(true) }, &call.body, false, self.is_full);
        let declined = &Default::default();
        let call = Evaluation {
            request,
            body,
            now: 1,
            time: &time,
            is_stale_read,
            is_memory_full,
            declined,
        };
        let change =
            braidstream_node::Table::evaluate(&self.table, call, &mut workspace, &mut reply);
        if let Some(Decline::Refused(refusal)) = declined.get() {
            return Err(refusal);
        }
        if let change @ [_, ..] = change.unwrap() {
            self.seqno += 1;
            self.table.stage(self.seqno, change);
            self.table.apply(self.seqno, change);
        }
        Ok(reply)
    }

    /// Returns the calls that were on their way, of which the first `arrived` have run.
    fn break_link(&mut self, arrived: usize) -> Vec<Sent> {
        let mut calls = std::mem::take(&mut self.calls);
        calls.drain(..arrived).for_each(|call| drop(self.run(&call)));
        self.router.handle_link_down(0);
        self.router.handle_link_up(0);
        self.step();
        calls
    }

    fn forget_replies(&mut self) {
        (0..30).for_each(|_| _ = self.table.age_sessions());
    }

    fn forget_sessions(&mut self) {
        self.table.discard_pending();
        self.table.metadata.sessions = Default::default();
    }

    /// Lets every call through, and returns what the client gets.
    fn deliver(&mut self) -> Vec<Answer> {
        while !self.calls.is_empty() {
            let call = self.calls.remove(0);
            let reply = self.run(&call);
            self.router.handle_answer(call.id, reply.map(Reply::from));
            self.step();
        }
        self.router.take_answers()
    }

    fn finish(&mut self) -> Vec<String> {
        let show = |answer: Answer| match answer.outcome {
            Ok(reply) => String::from_utf8_lossy(&reply.bytes).lines().last().unwrap().into(),
            Err(refusal) => format!("{refusal:?}"),
        };
        self.deliver().into_iter().map(show).collect()
    }

    fn call(&mut self, line: &str) -> String {
        self.submit(&[line]);
        self.finish().concat()
    }
}

#[test]
fn wherever_a_link_breaks_a_pipeline_has_the_same_replies_and_effects() {
    let pipeline = ["get a", "incr a", "setnx a 9", "get a", "del a", "get a", "incr a", "get a"];
    for arrived in 0..=pipeline.len() {
        let mut world = World::new();
        world.submit(&pipeline);
        let late = world.break_link(arrived);
        assert_eq!(world.finish(), ["1", ":2", ":0", "2", ":1", "$-1", ":1", "1"], "{arrived}");
        late.iter().for_each(|call| drop(world.run(call)));
        assert_eq!(world.call("get a"), "1");
    }
}

#[test]
fn a_write_does_not_pass_one_that_was_lost() {
    let mut world = World::new();
    world.submit(&["set a 5", "incr a"]);
    world.calls.remove(0);
    world.break_link(1);
    assert_eq!(world.finish(), ["+OK", ":6"]);
}

#[test]
fn no_write_passes_one_that_a_full_node_refuses_and_reads_go_on() {
    let mut world = World::new();
    world.is_full = true;
    world.submit(&["get a", "incr a", "del a", "get a"]);
    world.submit(&["del a"]);
    assert_eq!(world.finish(), ["1", "Full", "Full", "Full", "1"]);
    assert_eq!(world.call("del a"), ":1");
}

#[test]
fn a_site_that_does_not_sell_refuses_a_whole_pipeline_at_once() {
    let (mut world, version) =
        (World::new(), ClusterVersion::new(braidstream_cluster::CLUSTER_VERSION));
    version.set_site(&braidstream_cluster::Site { turn: 1, ..Default::default() });
    world.table.follow_cluster_version(version);
    world.submit(&["incr a", "get a"]);
    assert_eq!(world.finish(), ["Standby"; 2]);
    // Now its fence is refused too.
    world.router.set_route(0, Route { active: Some(0), history: 5 });
    world.submit(&["incr a", "get a"]);
    assert_eq!(world.finish(), ["Standby"; 2]);
}

#[test]
fn a_refused_hold_is_not_taken_by_its_first_sending() {
    let mut world = World::new();
    world.submit(&["setnx a mine"]);
    let late = world.break_link(0);
    assert_eq!([world.finish().concat(), world.call("del a")], [":0", ":1"]);
    world.run(&late[0]).unwrap();
    assert_eq!(world.call("get a"), "$-1");
}

#[test]
fn a_fence_whose_reply_is_lost_loses_no_replies() {
    let mut world = World::new();
    world.submit(&["incr a"]);
    (0..3).for_each(|_| drop(world.break_link(1)));
    assert_eq!([world.finish().concat(), world.call("get a")], [":2", "2"]);
}

#[test]
fn a_copy_that_has_forgotten_says_so_however_often_it_is_asked() {
    for lost_replies in 0..3 {
        let mut world = World::new();
        world.submit(&["incr a"]);
        world.break_link(1);
        world.forget_sessions();
        (0..lost_replies).for_each(|_| drop(world.break_link(1)));
        assert_eq!([world.finish().concat(), world.call("get a")], ["Ambiguous", "2"]);
    }
}

#[test]
fn a_late_fence_does_not_bring_back_a_forgotten_session() {
    let mut world = World::new();
    world.submit(&["incr a"]);
    world.break_link(0);
    let late_fence = world.break_link(0);
    assert_eq!(world.finish(), [":2"]);
    world.submit(&["incr a"]);
    world.break_link(1);
    world.forget_sessions();
    world.run(&late_fence[0]).unwrap();
    assert_eq!([world.finish().concat(), world.call("get a")], ["Ambiguous", "3"]);
}

#[test]
fn a_late_fence_is_refused() {
    let mut world = World::new();
    world.submit(&["incr a"]);
    world.break_link(0);
    let late_fence = world.break_link(0);
    assert_eq!(world.finish(), [":2"]);
    world.submit(&["incr a"]);
    assert_eq!(Verdict::of(&world.run(&late_fence[0]).unwrap()), Verdict::NoSession);
    world.break_link(1);
    assert_eq!([world.finish().concat(), world.call("get a")], [":3", "3"]);
}

#[test]
fn a_session_that_is_forgotten_at_rest_costs_no_error() {
    let mut world = World::new();
    world.forget_sessions();
    assert_eq!(world.call("incr a"), ":2");
}

#[test]
fn after_a_forced_election_a_write_in_doubt_is_ambiguous() {
    let mut world = World::new();
    let before = world.table.fork();
    world.submit(&["incr a"]);
    world.break_link(1);
    (world.table, world.calls) = (before, Vec::new());
    world.router.set_route(0, Route { active: Some(0), history: 5 });
    world.break_link(0);
    assert_eq!([world.finish().concat(), world.call("get a")], ["Ambiguous", "1"]);
}

#[test]
fn a_long_reply_that_is_not_kept_is_read_again_or_else_ambiguous() {
    let (mut world, poster) = (World::new(), "p".repeat(100_000));
    world.call(&format!("set a {poster}"));
    // From now on it has room for such replies.
    world.call("get a");
    world.submit(&["get a", "del a"]);
    world.break_link(2);
    assert!(world.finish() == [&poster, ":1"]);
    world.call(&format!("set a {poster}"));
    world.call("get a");
    world.submit(&["getdel a"]);
    world.break_link(1);
    world.forget_replies();
    assert!(world.finish() == ["Ambiguous"]);
}

#[test]
fn a_long_job_that_was_popped_as_its_link_broke_is_recovered() {
    for bytes in [100_000, 8_000_000] {
        let (mut world, jobs) = (World::new(), ["a", "b"].map(|it| it.repeat(bytes)));
        jobs.iter().for_each(|job| _ = world.call(&format!("rpush jobs {job}")));
        world.call("lpop jobs");
        world.submit(&["lpop jobs"]);
        world.break_link(1);
        assert!(world.finish() == [jobs[1].clone()]);
    }
}

#[test]
fn a_long_reply_that_is_still_on_its_way_after_a_move_is_awaited() {
    let job = "j".repeat(100_000);
    for is_link_lost in [false, true] {
        let mut world = World::new();
        world.call(&format!("rpush jobs {job} {job}"));
        // From now on it has room for such replies.
        world.call("lpop jobs");
        world.submit(&["lpop jobs", "incr a"]);
        let pop = world.calls.remove(0);
        let reply = world.run(&pop);
        world.forget_replies();
        world.calls.clear();
        world.router.handle_link_up(1);
        world.router.set_route(0, Route { active: Some(1), history: 0 });
        for _ in 0..5 {
            world.now += 500;
            world.step();
            assert_eq!(world.finish(), [""; 0]);
        }
        match is_link_lost {
            true => world.router.handle_link_down(0),
            false => world.router.handle_answer(pop.id, reply.map(Reply::from)),
        }
        world.step();
        assert!(world.finish() == [if is_link_lost { "Ambiguous" } else { &job }, ":2"]);
    }
}

#[test]
fn a_call_is_not_sent_again_while_its_link_works_off_a_backlog() {
    let mut world = World::new();
    world.submit(&["get a"]);
    for _ in 0..20 {
        world.now += 1_000;
        world.step();
        world.router.note_backlog(0);
    }
    assert_eq!((world.calls.len(), world.router.take_answers().len()), (1, 0));
    world.now += Timeouts::default().answer;
    world.step();
    assert_eq!(world.finish(), ["Unavailable"]);
}

#[test]
fn a_requests_time_counts_from_its_arrival_at_the_port() {
    let (mut world, mut batch) = (World::new(), RequestBatch::default());
    world.router.handle_link_down(0);
    batch.arrived_at = 1_000;
    batch.push(request(true), &[]);
    world.router.set_time(9_000);
    world.router.submit_all(&batch);
    for (now, refused) in [(10_500, 0), (11_000, 1)] {
        world.now = now;
        world.step();
        assert_eq!(world.finish(), vec!["Unavailable"; refused]);
    }
}

#[test]
fn a_write_that_was_given_up_passes_no_later_one() {
    let mut world = World::new();
    world.submit(&["set a old"]);
    let late = world.break_link(0);
    world.submit(&["set a behind"]);
    world.router.handle_link_down(0);
    (world.now, world.calls) = (Timeouts::default().patience, Vec::new());
    world.step();
    assert_eq!(world.finish(), ["Ambiguous", "Unavailable"]);
    world.router.handle_link_up(0);
    assert_eq!(world.call("set a new"), "+OK");
    world.run(&late[0]).unwrap();
    assert_eq!(world.call("get a"), "new");
}

#[test]
fn acknowledged_replies_are_dropped_and_the_rest_survive_encoding() {
    let mut world = World::new();
    (0..100).for_each(|_| drop(world.call("incr a")));
    world.submit(&["incr a", "incr a"]);
    world.break_link(2);
    let (sessions, mut bytes) = (&world.table.metadata.sessions, Vec::new());
    assert_eq!(sessions.get(GATEWAY).unwrap().requests().len(), 2);
    sessions.write(&mut bytes);
    assert_eq!(&crate::table::sessions::Sessions::read(&bytes).unwrap(), sessions);
}

#[test]
fn long_replies_are_freed_once_they_are_delivered_with_no_further_write() {
    let (mut world, job) = (World::new(), "j".repeat(6_000));
    world.call(&format!("rpush jobs {job} {job}"));
    world.submit(&["lpop jobs"; 3]);
    assert!(world.finish() == [&job, &job, "$-1"]);
    assert!(world.table.session_bytes() > 12_000);
    world.now = world.router.deadline().expect("it has more to do");
    world.step();
    assert!(world.finish().is_empty());
    assert!(world.table.session_bytes() < 1_000 && world.router.deadline().is_none());
    world.submit(&["incr a"]);
    world.break_link(1);
    assert_eq!(world.finish(), [":2"]);
}

#[test]
fn a_write_in_doubt_is_recovered_however_long_its_session_has_logged_nothing() {
    for (seconds, tries_meanwhile) in (0..200).flat_map(|it| [(it, false), (it, true)]) {
        let mut world = World::new();
        for second in 0..seconds {
            world.now += 1_000;
            world.step();
            world.finish();
            world.table.age_sessions();
            if tries_meanwhile && second % 30 == 0 {
                assert_eq!(world.call("setnx a 9"), ":0");
            }
        }
        world.submit(&["incr a"]);
        world.break_link(1);
        // The failover takes as long as the gateway waits.
        (0..14).for_each(|_| _ = world.table.age_sessions());
        assert_eq!(world.finish(), [":2"], "after {seconds} s");
    }
}

#[test]
fn a_write_that_is_on_its_way_when_its_session_is_forgotten_gets_no_error() {
    let mut world = World::new();
    world.submit(&["incr a"]);
    let slow = world.calls.remove(0);
    world.forget_sessions();
    let mut program = Vec::new();
    let words = ArgsBuf::from_iter(["incr", "b"]);
    encode::command(lookup(b"incr").unwrap(), words.args(), None, &mut program).unwrap();
    let ticket = Ticket { thread: 0, connection: 1, sequence: 1 };
    world.router.submit(Request { ticket, ..request(true) }, &program);
    world.step();
    let mut replies = world.finish();
    world.calls.push(slow);
    replies.append(&mut world.finish());
    replies.sort();
    assert_eq!(replies, [":1", ":2"]);
}

#[test]
fn a_write_whose_reply_had_no_room_applies_once_wherever_the_link_breaks() {
    let poster = "p".repeat(20_000);
    for arrived in 0..=3 {
        let mut world = World::new();
        world.call(&format!("rpush queue {poster} last"));
        world.submit(&["incr a", "lpop queue", "lpop queue"]);
        world.break_link(arrived);
        assert!(world.finish() == [":2", &poster, "last"], "{arrived}");
    }
}

#[test]
fn large_replies_are_fetched_only_as_their_client_reads_them_and_not_once_it_has_left() {
    let (mut world, poster) = (World::new(), "p".repeat(7 << 20));
    world.call(&format!("set a {poster}"));
    world.submit(&["get a"; 24]);
    let mut unread = world.deliver();
    assert_eq!(unread.len(), Settings::default().client_reply_bytes / (8 << 20));
    unread.drain(..3);
    world.now += TICK;
    world.step();
    assert_eq!(world.finish().len(), 3);
    world.router.note_departure(0);
    world.now += TICK;
    world.step();
    assert_eq!(world.finish(), ["Overloaded"; 13]);
}

#[test]
fn a_stuck_partition_gives_up_large_requests_early_only_if_they_crowd_out_others() {
    let request = format!("set a {}", "p".repeat(7 << 20));
    for (count, refused) in [(4, 0), (8, 8)] {
        let mut world = World::new();
        world.router.handle_link_down(0);
        world.submit(&vec![request.as_str(); count]);
        for (now, refused) in [(1_500, 0), (2_500, refused)] {
            world.now = now;
            world.step();
            assert_eq!(world.finish(), vec!["Unavailable"; refused]);
        }
    }
}
