//! Links that carry less than the clients would write, and late disks, which look like those.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use braidstream_bench::client::{Client, hash_tags};
use braidstream_chaos::lab::Knob;
use braidstream_chaos::lab::network::{Path, Plane, Trouble};
use braidstream_cluster::WeightCause;
use braidstream_local::Turn;
use braidstream_rig::Setup;
use braidstream_runtime::admin::ClusterStatus;
use braidstream_seats::resp::Value;

use crate::under_load::{TIMEOUT, finish, start_in_turn, start_with_load};

const WATCHING: Duration = Duration::from_secs(6);

/// How often each kind of reply came.
type Replies = BTreeMap<String, usize>;

/// A key in each of the partitions that the node serves.
fn keys_of(status: &ClusterStatus, node: u32) -> Vec<String> {
    let tags = hash_tags(status.map.partition_count());
    let served = status.map.partitions().filter(|(_, it)| it.active() == Some(node));
    served.map(|(id, _)| format!("{{{}}}value", tags[usize::from(id)])).collect()
}

/// Has one connection for each key write it over and over, until `stop`.
fn write(seed: &str, keys: &[String], value_bytes: usize, stop: &AtomicBool) -> Replies {
    write_in_turn(
        seed,
        &Vec::from_iter(keys.iter().map(|key| vec![key.clone()])),
        value_bytes,
        stop,
    )
}

/// The same with one connection for each list of keys.
fn write_in_turn(
    seed: &str,
    keys: &[Vec<String>],
    value_bytes: usize,
    stop: &AtomicBool,
) -> Replies {
    let (value, replies) = ("v".repeat(value_bytes), std::sync::Mutex::new(Replies::new()));
    let write_one = |keys: &[String]| {
        let mut client = Client::new(None, TIMEOUT);
        for key in keys.iter().cycle().take_while(|_| !stop.load(Relaxed)) {
            let kind = match client.call_via(seed, &["SET", key, &value]).unwrap() {
                Value::Error(text) => text.escape_ascii().to_string(),
                _ => "OK".into(),
            };
            let word = kind.split(' ').next().unwrap().into();
            *replies.lock().unwrap().entry(word).or_default() += 1;
            sleep(Duration::from_millis(20));
        }
    };
    scope(|scope| keys.iter().for_each(|keys| drop(scope.spawn(|| write_one(keys)))));
    replies.into_inner().unwrap()
}

/// Connections write large values to some of node 0's partitions, and buyers to its others.
fn only_the_heavy_writers_wait(partitions: usize, connections: usize, value_bytes: usize) {
    const RATE: u32 = 5_000_000;
    // Other tests would share its disk and its proxies' threads, and a late commit is `AMBIGUOUS`.
    let (rig, load) =
        start_in_turn(Setup::nodes(3).edit(|it| it.table_threads = Some(2)), Turn::alone());
    let epochs = |status: &ClusterStatus| {
        Vec::from_iter(status.map.partitions().map(|(_, partition)| partition.assignment.epoch))
    };
    let (before, seed) = (rig.status(), rig.address(0));
    let keys = keys_of(&before, 0);
    let (loaded, bought) = keys.split_at(partitions);
    let loaded = Vec::from_iter(loaded.iter().cycle().take(connections).cloned());
    rig.network.trouble(Trouble::Rate(RATE), |path| path.plane == Plane::Link);

    let stop = AtomicBool::new(false);
    let (mut loader, buyers) = scope(|scope| {
        let loader = scope.spawn(|| write(&seed, &loaded, value_bytes, &stop));
        let buyers = scope.spawn(|| write(&seed, bought, 10, &stop));
        sleep(WATCHING);
        stop.store(true, Relaxed);
        (loader.join().unwrap(), buyers.join().unwrap())
    });
    assert!(buyers.keys().eq(["OK"]), "the buyers got {buyers:?}");
    assert_eq!(epochs(&rig.status()), epochs(&before), "actives moved");
    loader.remove("TRYAGAIN");
    assert!(loader.keys().eq(["OK"]), "more was admitted than the links carry: {loader:?}");
    let capacity = RATE as usize * WATCHING.as_secs() as usize;
    assert!(loader["OK"] * value_bytes > capacity / 4, "the links were idle: {loader:?}");
    finish(rig, load);
}

#[test]
fn a_loader_that_outruns_the_links_delays_only_itself() {
    only_the_heavy_writers_wait(6, 48, 500_000);
}

#[test]
fn a_hot_tag_that_fills_its_links_stays_where_it_is() {
    only_the_heavy_writers_wait(1, 8, 2 << 20);
}

/// With 1 MiB in flight, three commits in turn are needed, and the last writes are refused.
#[test]
fn late_disks_take_several_large_writes_at_once() {
    let (rig, load) = start_with_load(Setup::nodes(3));
    let (keys, seed) = (keys_of(&rig.status(), 0), rig.address(0));
    let (value, give_up) = ("v".repeat(400_000), Instant::now() + TIMEOUT);
    let write_each = || {
        let is_stored = |key| {
            let reply = Client::new(None, TIMEOUT).call_via(&seed, &["SET", key, &value]);
            !matches!(reply.unwrap(), Value::Error(_))
        };
        scope(|scope| {
            let writes = Vec::from_iter(keys[..8].iter().map(|key| scope.spawn(|| is_stored(key))));
            writes.into_iter().filter_map(|write| write.join().unwrap().then_some(())).count()
        })
    };
    (0..3).for_each(|node| rig.turn(node, Knob::SyncMillis, 300).unwrap());
    while let stored @ ..8 = write_each() {
        assert!(Instant::now() < give_up, "only {stored} of 8 writes were stored");
    }
    finish(rig, load);
}

fn four_for_each_node(keys: [Vec<String>; 3]) -> Vec<Vec<String>> {
    keys.into_iter().flat_map(|keys| keys.into_iter().take(4)).map(|key| vec![key]).collect()
}

#[test]
fn a_node_whose_links_carry_less_than_its_peers_do_gives_up_its_actives() {
    a_narrow_line_is_named(|path| path.from == 0, four_for_each_node);
}

#[test]
fn a_node_whose_links_bring_less_than_its_peers_do_gives_up_its_actives() {
    a_narrow_line_is_named(|path| path.to == 0, four_for_each_node);
}

/// The peers get seven writes for node 0's eight.
#[test]
fn a_line_that_was_narrow_before_a_pool_of_waiting_clients_came_is_named() {
    a_narrow_line_is_named(
        |path| path.from == 0,
        |[own, second, third]| {
            let in_turn = (0..7).flat_map(|n| [&own[n], &second[n], &third[n]]);
            let keys = Vec::from_iter(in_turn.chain([&own[7]]).cloned());
            Vec::from_iter((0..keys.len()).map(|first| [&keys[first..], &keys[..first]].concat()))
        },
    );
}

/// The peers get two writes for node 0's three, and never as many. The simulator has a tight bound.
#[test]
fn a_narrow_line_with_more_of_a_pools_writes_is_always_named() {
    let connections = |[own, second, third]: [Vec<String>; 3]| {
        let round = |n: usize| {
            [&own[n], &own[n + 1], &second[n], &third[n], &own[n + 2], &second[n], &third[n]]
                .map(String::clone)
                .to_vec()
        };
        Vec::from_iter((0..6).cycle().take(24).map(round))
    };
    // One stall of the machine is an overload, after which nothing moves for 10 s.
    let taken = a_narrow_line_is_named(|path| path.from == 0, connections);
    assert!(taken < Duration::from_secs(30), "{taken:?}");
}

#[test]
fn a_line_that_replies_to_clients_fill_is_not_narrow() {
    clients_take_most_of_the_line(|path| path.from == 0, |key, _| vec!["GET", key]);
}

#[test]
fn a_line_that_requests_from_clients_fill_is_not_narrow() {
    clients_take_most_of_the_line(|path| path.to == 0, |key, value| vec!["SET", key, value, "NX"]);
}

/// Node 0's links get as little as in the tests above, but its clients move far more than any link.
/// Its network is full, so it may lose weight. It must not be called slow, and lose all its actives.
fn clients_take_most_of_the_line(
    is_shared: fn(Path) -> bool,
    request: for<'a> fn(&'a str, &'a str) -> Vec<&'a str>,
) {
    let (rig, load) = start_with_load(Setup::nodes(3));
    let (status, seed) = (rig.status(), rig.address(0));
    let keys = four_for_each_node([0, 1, 2].map(|node| keys_of(&status, node)));
    let (hot_key, value) = (keys_of(&status, 0).pop().unwrap(), "v".repeat(500_000));
    let (mut client, give_up) = (Client::new(None, TIMEOUT), Instant::now() + TIMEOUT);
    while let Value::Error(text) = client.call_via(&seed, &["SET", &hot_key, &value]).unwrap() {
        assert!(Instant::now() < give_up, "{}", text.escape_ascii());
    }
    rig.network.trouble(Trouble::Rate(500_000), |it| is_shared(*it) && it.plane == Plane::Link);
    let stop = AtomicBool::new(false);
    let ask = || {
        let mut client = Client::new(None, TIMEOUT);
        while !stop.load(Relaxed) {
            client.call_via(&seed, &request(&hot_key, &value)).unwrap();
            sleep(Duration::from_millis(20));
        }
    };
    let blamed = scope(|scope| {
        (0..8).for_each(|_| drop(scope.spawn(ask)));
        scope.spawn(|| write_in_turn(&seed, &keys, 30_000, &stop));
        let end = Instant::now() + WATCHING;
        let looks = std::iter::from_fn(|| {
            sleep(Duration::from_millis(100));
            (Instant::now() < end).then(|| rig.cluster.admin().status())
        });
        // A busy machine may delay a ping, but only a backlog gets this old.
        let mut marks = looks.filter_map(|status| status.ok()?.map.slowness(0));
        let blamed = marks.find(|it| it.cause.name() == "network" && it.delay_ms >= 700);
        stop.store(true, Relaxed);
        blamed
    });
    assert_eq!(blamed, None);
    finish(rig, load);
}

/// Gives each connection's keys, from those that each node serves.
type Connections = fn([Vec<String>; 3]) -> Vec<Vec<String>>;

/// Node 0 must be named, and give up its actives. Returns how long that took.
fn a_narrow_line_is_named(is_narrow: fn(Path) -> bool, connections: Connections) -> Duration {
    let (rig, load) = start_with_load(Setup::nodes(3));
    let (status, seed) = (rig.status(), rig.address(1));
    let keys = connections([0, 1, 2].map(|node| keys_of(&status, node)));
    rig.network.trouble(Trouble::Rate(500_000), |it| is_narrow(*it) && it.plane == Plane::Link);
    let (stop, give_up) = (AtomicBool::new(false), Instant::now() + TIMEOUT);
    // The line has room for about one writer.
    let loaded_actives = |status: &ClusterStatus| {
        keys_of(status, 0).iter().filter(|key| keys.iter().any(|it| it.contains(key))).count()
    };
    let is_relieved = |status: &ClusterStatus| {
        let is_slow = status.map.slowness(0).is_some_and(|it| it.cause.name() == "network");
        let is_light = status.map.low_weight(0).is_some_and(|it| it.cause == WeightCause::Network);
        (is_slow || is_light) && loaded_actives(status) <= 1
    };
    let was_relieved = scope(|scope| {
        scope.spawn(|| write_in_turn(&seed, &keys, 30_000, &stop));
        let mut looks = std::iter::from_fn(|| {
            sleep(Duration::from_millis(100));
            (Instant::now() < give_up).then(|| rig.cluster.admin().status())
        });
        let was_relieved = looks.any(|status| status.as_ref().is_ok_and(is_relieved));
        stop.store(true, Relaxed);
        was_relieved
    });
    let taken = (give_up - TIMEOUT).elapsed();
    assert!(was_relieved, "{}", rig.run("status"));
    finish(rig, load);
    taken
}
