//! Status and verify, against fake nodes.

mod fake;

use braidstream_cluster::{CLUSTER_VERSION, Command, MemberState, PartitionStep, Step};
use braidstream_runtime::admin::{MARKS_PER_NODE, NodeState, NodeStatus};
use fake::{FakeCluster, PARTITIONS};

#[test]
fn one_address_is_enough_to_find_the_whole_cluster() {
    let status = FakeCluster::start().admin().status().unwrap();
    assert!(status.is_settled() && status.problems.is_empty(), "{:?}", status.problems);
    assert_eq!((status.links, status.max_lag_ms, status.raft_leader), (6, 3, Some(1)));

    let json = serde_json::to_value(&status).unwrap();
    assert_eq!((&json["healthy"], &json["max_lag_ms"]), (&true.into(), &3.into()));
    let node = &json["nodes"][2];
    assert_eq!((&node["id"], &node["state"]), (&2.into(), &"up".into()));
    for key in ["actives", "replicas", "links_opened", "catch_up_bytes_received"] {
        assert!(node[key].is_u64(), "{key}");
    }
}

#[test]
fn any_doubt_about_one_node_makes_the_cluster_unhealthy() {
    type Spoil = fn(&mut NodeStatus);
    let cases: [(Spoil, &str); 11] = [
        (|node| node.stopped_partitions = 2, "2 partitions have no active"),
        (|node| node.state = NodeState::Loading, "node 2 is loading"),
        (|node| node.usage.is_full = true, "node 2 is full"),
        (|node| node.clock_problem = Some("has a bad clock".into()), "node 2 has a bad clock"),
        (|node| node.unproven = 1, "1 copies that have not caught up"),
        (|node| (node.unproven, node.diverged) = (1, 1), "writes that their actives lack"),
        (|node| node.not_in_step = 1, "1 partitions have a copy that is not in step"),
        (|node| node.absence_ms = 1000, "has yet to record the return of node 2"),
        (|node| node.incarnation += 9, "have not heard from it"),
        (|node| node.replicas -= 1, "has not yet taken up"),
        (|node| node.cluster_id = "other".into(), "another cluster"),
    ];
    for (spoil, expected) in cases {
        let cluster = FakeCluster::start();
        spoil(cluster.world().statuses.get_mut(&2).unwrap());
        let status = cluster.admin().status().unwrap();
        assert!(!status.healthy, "{expected}");
        let problem = &status.problems[0];
        assert!(problem.contains(expected), "{problem}");
    }
}

#[test]
fn a_member_that_has_gone_back_to_an_earlier_version_is_named() {
    let cluster = FakeCluster::start();
    cluster.world().map.apply(&Command::RaiseClusterVersion(CLUSTER_VERSION)).unwrap();
    for (&id, node) in &mut cluster.world().statuses {
        node.cluster_version = (id != 2).then_some(CLUSTER_VERSION);
    }
    let problems = cluster.admin().status().unwrap().problems.join("\n");
    assert!(problems.starts_with("the version on node 2 cannot run"), "{problems}");
}

#[test]
fn two_voters_are_unhealthy_while_a_third_could_join() {
    let cluster = FakeCluster::start();
    cluster.world().statuses.get_mut(&1).unwrap().raft_voters = vec![0, 1];
    let status = cluster.admin().status().unwrap();
    assert!(!status.healthy);
    assert_eq!(status.problems, ["the Raft leader has yet to give a vote to nodes 2, 3"]);
}

#[test]
fn a_partition_that_lacks_a_copy_makes_the_cluster_unhealthy() {
    let cluster = FakeCluster::start();
    {
        let map = &mut cluster.world().map;
        let before = map.assignment(0).unwrap().clone();
        let (epoch, active) = (before.epoch, before.active.unwrap());
        let copies = before.copies.iter().copied().take(2).collect();
        let publish = Step::Publish { active, excluded: Default::default() };
        let steps = (epoch..).zip([Step::Raise, Step::Force { copies }, publish]);
        let steps = steps.map(|(epoch, step)| PartitionStep { partition: 0, epoch, step });
        map.apply(&Command::Steps(steps.collect())).unwrap();
    }
    let status = cluster.admin().status().unwrap();
    assert!(!status.healthy);
    assert_eq!(status.problems, ["1 partitions have fewer than 3 copies"]);
}

#[test]
fn lag_is_blamed_on_the_node_that_the_lagging_links_share() {
    let cases: [&[(u32, u32)]; 3] =
        [&[(0, 2), (1, 2), (3, 2)], &[(2, 0), (2, 1), (2, 3)], &[(0, 2)]];
    for lagging in cases {
        let cluster = FakeCluster::start();
        for (&active, node) in &mut cluster.world().statuses {
            let links = node.links.iter_mut().filter(|link| lagging.contains(&(active, link.peer)));
            links.for_each(|link| link.lag_ms = 5000);
        }
        let status = cluster.admin().status().unwrap();
        assert!(!status.healthy);
        assert_eq!(status.problems, ["node 2 is lagging: it holds copies back by 5000 ms"]);
    }
}

#[test]
fn status_outlives_its_seed_and_the_leader_and_names_the_nodes_awaited() {
    let cluster = FakeCluster::start();
    let admin = cluster.admin();
    admin.status().unwrap();
    {
        let mut world = cluster.world();
        world.paused = [0, 1].into();
        let revision = world.map.member(0).unwrap().revision;
        let death = Command::SetState { node: 0, revision, state: MemberState::Down };
        world.map.apply(&death).unwrap();
        world.statuses.get_mut(&3).unwrap().map_version += 1;
    }
    let status = admin.status().unwrap();
    let states: Vec<_> = status.nodes.iter().map(|node| node.state).collect();
    assert_eq!(states, [NodeState::Down, NodeState::Down, NodeState::Up, NodeState::Up]);
    assert_eq!((status.healthy, status.raft_leader, status.links), (false, None, 1));
    let problems = status.problems.join("\n");
    assert!(status.without_active > 0 && problems.contains("[0, 1] are not up"), "{problems}");
    assert!(admin.cancel_moves().unwrap_err().to_string().contains("has no leader"));
}

#[test]
fn verify_marks_a_few_partitions_at_a_time_and_retries_a_skipped_mark() {
    let cluster = FakeCluster::start();
    let copy = cluster.world().map.assignment(7).unwrap().copies[1];
    cluster.world().skipping.insert((copy, 7));
    let verification = cluster.admin().verify(|_, _| {}).unwrap();
    verification.verdict().unwrap();
    assert_eq!(verification.equal, PARTITIONS as usize);
    assert_eq!(cluster.world().most_marks_at_once, MARKS_PER_NODE);
}

#[test]
fn verify_waits_for_a_digest_for_as_long_as_its_node_works() {
    let cluster = FakeCluster::start();
    let copy = cluster.world().map.assignment(7).unwrap().copies[1];
    cluster.world().large.insert((copy, 7), 4);
    cluster.admin().verify(|_, _| {}).unwrap().verdict().unwrap();
    assert_eq!(cluster.world().marks[&7].len(), 1, "a new mark would start the digest again");
}

#[test]
fn verify_fails_on_one_diverged_copy() {
    let cluster = FakeCluster::start();
    let copy = cluster.world().map.assignment(300).unwrap().copies[2];
    cluster.world().diverged.insert((copy, 300));
    let verification = cluster.admin().verify(|_, _| {}).unwrap();
    assert_eq!(Vec::from_iter(verification.different.keys()), [&300]);
    assert!(verification.verdict().unwrap_err().to_string().contains("starting with 300"));
}

#[test]
fn verify_does_not_pass_copies_that_it_could_not_see() {
    let cluster = FakeCluster::start();
    cluster.world().statuses.get_mut(&3).unwrap().cluster_id = "other".into();
    let verification = cluster.admin().verify(|_, _| {}).unwrap();
    assert_eq!(verification.unchecked.len(), PARTITIONS as usize * 3 / 4);
    assert!(verification.different.is_empty() && verification.verdict().is_err());
}
