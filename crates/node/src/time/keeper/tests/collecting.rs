//! Busy nodes share their rounds, and each request still has a majority from after it came (rule T5).

use std::collections::BTreeMap;

use braidstream_replication::{Identity, LinkId, Malformed, Seqno, Snapshot};

use super::*;

const MEMBERS: NodeId = 24;

#[derive(Default)]
struct Nothing;

impl State for Nothing {
    type Snapshot = Self;

    fn is_valid_change(_: &[u8]) -> bool {
        true
    }

    fn apply(&mut self, _: Seqno, _: &[u8]) {}

    fn snapshot(&self, _: Seqno) -> Self {
        Self
    }

    fn fork(&self) -> Self {
        Self
    }

    fn absorb(&mut self, _: &[u8]) -> Result<(), Malformed> {
        Ok(())
    }
}

impl Snapshot for Nothing {
    fn since(&self) -> Seqno {
        0
    }

    fn next_chunk(&mut self, _: &mut Vec<u8>) -> bool {
        false
    }
}

struct Member {
    keeper: Timekeeper,
    replicator: Replicator<Nothing>,
    /// By peer, with the bytes that have arrived.
    links: BTreeMap<NodeId, (LinkId, Vec<u8>)>,
    /// The unanswered ones: the round of each, and when it came.
    requests: Vec<(Round, Time)>,
    is_paused: bool,
}

/// A frame takes a millisecond.
struct Cluster {
    map: Map,
    members: Vec<Member>,
    now: Time,
    frames: u64,
    longest_wait: Time,
}

impl Cluster {
    fn new(version: u32) -> Self {
        let mut map = that_have_run(MEMBERS);
        map.apply(&Command::RaiseClusterVersion(version)).unwrap();
        let mut this = Self { map, members: Vec::new(), now: 0, frames: 0, longest_wait: 0 };
        this.members = (0..MEMBERS).map(|node| this.member(node, 1)).collect();
        (0..MEMBERS).for_each(|one| (0..one).for_each(|other| this.connect(other, one)));
        this.run(100, &[]);
        this
    }

    fn clocks(&self) -> Clocks {
        Clocks { monotonic: self.now, wall: NOW + self.now }
    }

    fn member(&self, node: NodeId, incarnation: u64) -> Member {
        let (settings, clocks) = (Settings::default(), self.clocks());
        let mut keeper = Timekeeper::new(node, ClusterClock::new(clocks), &settings, clocks);
        keeper.handle_map(&self.map);
        keeper.is_guess = false;
        keeper.ask_all();
        let identity = Identity { cluster: 1, node, incarnation, partitions: 1, random: 0 };
        let replicator = Replicator::new(identity, settings.replication, self.now as u64);
        Member { keeper, replicator, links: [].into(), requests: Vec::new(), is_paused: false }
    }

    fn connect(&mut self, low: NodeId, high: NodeId) {
        for (node, peer) in [(low, high), (high, low)] {
            let member = &mut self.members[node as usize];
            let link = member.replicator.handle_connected((node == low).then_some(peer));
            member.links.insert(peer, (link, Vec::new()));
        }
    }

    /// Each of the `busy` nodes gets a request in every millisecond.
    fn run(&mut self, duration: Time, busy: &[NodeId]) {
        (self.frames, self.longest_wait) = (0, 0);
        for _ in 0..duration {
            self.now += 1;
            let sent =
                Vec::from_iter((0..MEMBERS).flat_map(|it| self.turn(it, busy.contains(&it))));
            for (from, to, frame) in sent {
                self.members[to as usize].links.get_mut(&from).unwrap().1.extend(frame);
                self.frames += 1;
            }
        }
    }

    fn turn(&mut self, node: NodeId, has_request: bool) -> Vec<(NodeId, NodeId, Vec<u8>)> {
        let (now, clocks) = (self.now, self.clocks());
        let Member { keeper, replicator, links, requests, is_paused: false } =
            &mut self.members[node as usize]
        else {
            return Vec::new();
        };
        replicator.handle_time(now as u64);
        for (link, bytes) in links.values_mut() {
            replicator.handle_bytes(*link, &std::mem::take(bytes));
        }
        replicator.announce_map_version(self.map.version(), |_| 0);
        keeper.exchange(replicator, clocks);
        requests.retain(|&(round, came_at)| {
            self.longest_wait = self.longest_wait.max(now - came_at);
            let bounds = keeper.estimate.bounds.iter().find(|it| it.round >= round);
            bounds.inspect(|it| assert!(it.passed >= NOW + came_at, "a clock was read too early"));
            bounds.inspect(|it| assert!(it.users.is_some())).is_none()
        });
        if has_request {
            let round = keeper.clock.next_round();
            requests.push((round, now));
            keeper.want(0, &Wanted { round, ..Wanted::default() });
        }
        keeper.ask(replicator, || clocks);
        let frame = |(&peer, &(link, _)): (&NodeId, &(LinkId, _))| {
            let mut frame = Vec::new();
            replicator.poll_transmit(link, &mut frame).then_some((node, peer, frame))
        };
        links.iter().filter_map(frame).collect()
    }

    /// Whose turn it is once [`Self::busy`] has returned, and who is its spare.
    fn collectors(&self) -> [NodeId; 2] {
        [0, 1].map(|next| ((NOW + self.now) / 25 + next) as NodeId % MEMBERS)
    }

    /// All have asked for long enough to share their rounds, and a turn has just begun.
    fn busy() -> Self {
        let mut this = Self::new(4);
        this.run(700, &all());
        this
    }
}

fn all() -> Vec<NodeId> {
    (0..MEMBERS).collect()
}

#[test]
fn busy_nodes_send_a_fraction_of_the_frames_once_all_know_how() {
    let [alone, shared] = [3, 4].map(|version| {
        let mut cluster = Cluster::new(version);
        cluster.run(100, &all());
        cluster.run(1_500, &all());
        (cluster.frames, cluster.longest_wait)
    });
    assert!(3 * shared.0 < alone.0, "{shared:?} against {alone:?}");
    assert!(shared.1 <= alone.1 + 4, "{shared:?} against {alone:?}");
}

#[test]
fn a_node_that_alone_is_busy_asks_the_members_itself() {
    let mut cluster = Cluster::new(4);
    cluster.run(1_500, &[5]);
    assert!(cluster.longest_wait <= 3, "{}", cluster.longest_wait);
}

#[test]
fn one_silent_collector_delays_nobody_and_two_only_until_a_round_is_late() {
    let mut cluster = Cluster::busy();
    cluster.run(600, &all());
    let usual = cluster.longest_wait;
    for (silent, limit) in [(1, usual), (2, usual + 20)] {
        let mut cluster = Cluster::busy();
        for &node in &cluster.collectors()[..silent] {
            cluster.members[node as usize].is_paused = true;
        }
        cluster.run(1_300, &all());
        assert!(cluster.longest_wait <= limit, "{} with {silent}", cluster.longest_wait);
    }
}

/// Node 0 has asked node 1 to collect, and that has yet to hear anybody else.
fn with_a_question_at_node_1() -> Cluster {
    let mut cluster = Cluster::new(4);
    cluster.members[2..].iter_mut().for_each(|it| it.is_paused = true);
    let Member { keeper, replicator, .. } = &mut cluster.members[0];
    let (round, asked_at) = (keeper.clock.begin_round(), cluster.now as u64);
    keeper.round = round;
    let question = braidstream_replication::wire::TimeQuestion { round, asked_at };
    replicator.send_time_message(1, TimeMessage::Collect(question));
    cluster.run(5, &[]);
    cluster
}

/// Node 1 hears the others. Returns whether node 0 then hears of them.
fn is_passed_on(mut cluster: Cluster) -> bool {
    let since = cluster.now;
    cluster.members[2..].iter_mut().for_each(|it| it.is_paused = false);
    // It asks nobody itself.
    cluster.members[0].keeper.schedule = Schedule::new(since);
    cluster.run(30, &[]);
    cluster.members[0].keeper.readings.latest.range(2..).any(|(_, it)| it.answered_at > since)
}

#[test]
fn answers_are_not_passed_on_to_a_process_that_did_not_ask() {
    assert!(is_passed_on(with_a_question_at_node_1()));
    let mut cluster = with_a_question_at_node_1();
    let (old, mut new) = (&cluster.members[0], cluster.member(0, 2));
    (new.keeper.round, new.keeper.schedule) = (old.keeper.round, Schedule::new(cluster.now));
    new.links = old.links.keys().map(|&peer| (peer, (LinkId(u64::MAX), Vec::new()))).collect();
    cluster.members[0] = new;
    cluster.connect(0, 1);
    cluster.run(5, &[]);
    assert!(!is_passed_on(cluster));
}

#[test]
fn answers_are_not_passed_on_across_a_forced_election_that_either_end_has_missed() {
    // Node 0 has missed it.
    let mut cluster = with_a_question_at_node_1();
    let forced = cluster.map.version() + 1;
    let require = |member: &mut Member| {
        member.replicator.require_map_version(forced);
        member.replicator.announce_map_version(forced, |_| 0);
    };
    cluster.members[1..].iter_mut().for_each(require);
    assert!(!is_passed_on(cluster));

    // The others have, and node 1 only says that it has the map.
    let mut cluster = with_a_question_at_node_1();
    require(&mut cluster.members[0]);
    cluster.members[1].replicator.announce_map_version(forced, |_| forced);
    assert!(!is_passed_on(cluster));
}

#[test]
fn a_round_from_before_the_question_is_not_passed_on() {
    let mut cluster = with_a_question_at_node_1();
    let Member { keeper, replicator, .. } = &mut cluster.members[1];
    assert!(keeper.estimate.answered() > 0);
    keeper.pass_on_answers(replicator);
    cluster.run(5, &[]);
    let asker = &cluster.members[0].keeper;
    assert!(asker.estimate.answered() < asker.round);
}
