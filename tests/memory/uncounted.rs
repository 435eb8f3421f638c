//! What requests, observers and a returning node make a process hold beside its tables.

use std::time::{Duration, Instant};

use braidstream_cluster::Map;
use braidstream_local::Turn;
use braidstream_peer::Peer;
use braidstream_replication::wire::{Hello, Open, ToProducer};
use braidstream_replication::{FIRST_OBSERVER_ID, History};
use braidstream_rig::{Rig, within};
use braidstream_runtime::admin::ClusterStatus;
use braidstream_seats::resp::{MAX_VALUE_BYTES, Value};

use crate::limits::{
    MIB, Size, TIMEOUT, check_peak_resident, fullest_percent, leave_without_limit, limited,
    limited_in_turn, limited_on_disk, most_bytes, resident_bound, usage,
};
use crate::writer::{Request, Writer, send_each, spread_key};

const LIMIT: u64 = Size::SHORT.limit;

/// Gives a tag about this many bytes of data, and returns how many writes got `OOM`.
fn fill_tag(rig: &Rig, tag: u32, bytes: u64) -> u64 {
    let value = "v".repeat(16_000);
    send_each(rig, bytes / 16_100, |it| Some(Request::set(&format!("{{{tag}}}{it}"), &value)))
}

#[test]
fn one_value_for_many_keys_stops_near_the_limit_while_replicas_stall() {
    // With two of five paused, most members still answer questions about the time.
    let mut rig = limited_on_disk(5, 8, LIMIT).start();
    let entry = rig.map.partition(0).unwrap();
    let active = entry.active().unwrap();
    let replicas =
        Vec::from_iter(entry.assignment.copies.iter().copied().filter(|&it| it != active));
    // Each call stores 1 MB, by a change of 10 KB.
    let script = "for n = 1, 100 do redis.call('SET', KEYS[1] .. n, ARGV[1]) end";
    let (mut client, value) = (rig.connect(active), "v".repeat(10_000));
    let keys = Vec::from_iter((0..200).map(|it| format!("{{{}}}{it}:", rig.tags[0])));
    let calls = Vec::from_iter(keys.iter().map(|key| ["EVAL", script, "1", key, &value]));

    replicas.iter().for_each(|&it| rig.cluster.pause(it).unwrap());
    calls.iter().for_each(|call| client.send(call).unwrap());
    std::thread::sleep(Duration::from_millis(400));
    replicas.iter().for_each(|&it| rig.cluster.resume(it).unwrap());
    calls.iter().for_each(|_| drop(client.receive().unwrap()));
    // Some were refused for waiting.
    Writer::new(rig.address(0))
        .send(&Vec::from_iter(calls.iter().map(|call| Request::new(call[3], call))));
    within(TIMEOUT, "the data reaches the limit", || fullest_percent(&rig) >= 100);
    let bytes = fullest_percent(&rig) * LIMIT / 100;
    assert!(bytes < LIMIT + 32 * MIB, "a copy holds {} MiB", bytes / MIB);
}

#[test]
fn small_requests_for_large_values_stop_near_the_limit() {
    const PARTITIONS: u64 = 64;
    let rig =
        limited_on_disk(1, PARTITIONS as u32, LIMIT).edit(|it| it.table_threads = Some(16)).start();
    let last_bit = (8 * MAX_VALUE_BYTES - 1).to_string();
    let for_each_key = |words: &[&str]| {
        let request = |key: String| Request::new(&key, &[&[words[0], &key], &words[1..]].concat());
        Writer::new(rig.address(0))
            .send(&Vec::from_iter((0..PARTITIONS).map(|it| request(spread_key(&rig, "map", it)))))
    };
    // How many get in is a race with the first commits.
    for _ in 0..30 {
        let taken = PARTITIONS - for_each_key(&["SETBIT", &last_bit, "1"]);
        // One whose answer was late may have applied, and got `OOM` when it was repeated.
        let bytes = usage(&rig)[0].data_bytes.max(taken * MAX_VALUE_BYTES as u64);
        println!("{taken} succeeded, and the data is {} MiB", bytes / MIB);
        assert!(bytes < LIMIT + 32 * MIB, "{} MiB were taken", bytes / MIB);
        assert_eq!(for_each_key(&["DEL"]), 0);
        within(TIMEOUT, "there is room again", || fill_tag(&rig, 0, 20_000) == 0);
    }
}

#[test]
fn large_requests_stay_within_the_bound() {
    const CONNECTIONS: u64 = 8;
    // The values that stay take 122 MiB.
    let setup = limited_in_turn(Turn::alone(), 1, CONNECTIONS as u32, 144 * MIB).on_disk();
    let rig = setup.edit(|it| (it.table_threads, it.client_threads) = (Some(8), Some(1))).start();
    let (rig, deadline) = (&rig, Instant::now() + TIMEOUT);
    let mut values = [vec![0; 8_000_000], vec![0; 8_000_000]];
    values.iter_mut().for_each(|value| rand::fill(&mut value[..]));
    let [first, second] = &values;
    let rewrite = |partition| {
        let keys = [spread_key(rig, "a", partition), spread_key(rig, "b", partition)];
        let words: [&[u8]; _] = [b"MSET", keys[0].as_bytes(), first, keys[1].as_bytes(), second];
        let (mut client, mut has_written) = (rig.connect(0), false);
        while most_bytes(rig, "VmHWM") < resident_bound(rig)
            && !(has_written && Instant::now() > deadline)
        {
            assert!(Instant::now() < deadline + TIMEOUT, "a connection never got to write");
            // The port may close it to keep to its budget.
            match client.send(&words).and_then(|()| client.receive()) {
                Ok(reply) => has_written |= !matches!(reply, Value::Error(_)),
                Err(_) => client = rig.connect(0),
            }
        }
    };
    std::thread::scope(|scope| {
        (0..CONNECTIONS).for_each(|it| drop(scope.spawn(move || rewrite(it))))
    });
    check_peak_resident(rig);
}

const AWAY: u32 = 4;
/// A node asks for a copy that it has declined once a second.
const A_FEW_OFFERS: Duration = Duration::from_secs(3);
const TAG_BYTES: u64 = LIMIT * 80 / 100;

/// Has `AWAY` leave. Also returns two partitions that meet only there.
fn without_a_node(leave: fn(&mut Rig, u32)) -> (Rig, [u16; 2]) {
    let mut rig = limited(5, 64, LIMIT).start();
    let copies = |partition| &rig.map.assignment(partition).unwrap().copies;
    let mut pairs = (0..64).flat_map(|one| (0..one).map(move |other| [one, other]));
    let meet_only_there = |&[one, other]: &[_; 2]| {
        copies(one).iter().filter(|it| copies(other).contains(it)).eq([&AWAY])
    };
    let partitions = pairs.find(meet_only_there).unwrap();
    leave(&mut rig, AWAY);
    // Until then the actives keep records for it, which at this size would be the whole data.
    let is_left_out = |map: &Map, partition| !map.assignment(partition).unwrap().counts(AWAY);
    let is_away = |it: &ClusterStatus| partitions.iter().all(|&id| is_left_out(&it.map, id));
    rig.wait_until(is_away);
    (rig, partitions)
}

#[test]
fn partitions_stop_at_the_limit_of_a_node_that_is_away_so_that_no_later_fault_overfills_it() {
    let (mut rig, partitions) = without_a_node(|rig, node| rig.cluster.kill(node).unwrap());
    let tags = partitions.map(|it| rig.tags[usize::from(it)]);
    assert_eq!(tags.map(|tag| fill_tag(&rig, tag, LIMIT * 48 / 100)), [0, 0]);
    fill_tag(&rig, tags[0], LIMIT * 56 / 100);
    for tag in tags {
        within(TIMEOUT, "growth is refused", || fill_tag(&rig, tag, 20_000) > 0);
        fill_tag(&rig, tag, TAG_BYTES);
    }
    rig.wait_until(|it| it.problems.concat().contains("have reached its `data_limit`"));

    rig.cluster.start(AWAY).unwrap();
    let counts = |map: &Map, partition| map.assignment(partition).unwrap().counts(AWAY);
    let status = rig.wait_until(|it| {
        partitions.iter().all(|&id| counts(&it.map, id)) && it.node(AWAY).unwrap().usage.is_full
    });
    let percent = status.node(AWAY).unwrap().usage.data_bytes * 100 / LIMIT;
    assert!(percent <= 105, "with all its copies, the node holds {percent}% of its limit");
    empty_partition(&rig, partitions[0]);
    within(TIMEOUT, "there is room again", || fill_tag(&rig, tags[1], 20_000) == 0);
}

/// Two partitions each grow to most of the limit that `AWAY` will return with.
fn outgrow_a_node() -> (Rig, [u16; 2]) {
    let (rig, partitions) = without_a_node(leave_without_limit);
    for partition in partitions {
        assert_eq!(fill_tag(&rig, rig.tags[usize::from(partition)], TAG_BYTES), 0);
    }
    (rig, partitions)
}

/// The 512 MiB that any process may add would hide too much at this size, so it looks at the data.
fn return_within_the_limit(rig: &mut Rig, watched_for: Duration) {
    rig.cluster.start(AWAY).unwrap();
    let percent = || usage(rig)[AWAY as usize].data_bytes * 100 / LIMIT;
    within(TIMEOUT, "it has taken one partition", || percent() >= 75);
    let deadline = Instant::now() + watched_for;
    while Instant::now() < deadline {
        assert!(percent() < 130, "the node holds {}% of its limit", percent());
        std::thread::sleep(Duration::from_millis(100));
    }
    let problems = || rig.status().problems.concat();
    within(TIMEOUT, "`status` says why", || problems().contains("no room to catch up 1 copies"));
}

fn empty_partition(rig: &Rig, partition: u16) {
    let key = |it| format!("{{{}}}{it}", rig.tags[usize::from(partition)]);
    let delete = |it| Some(Request::new(&key(it), &["DEL", &key(it)]));
    assert_eq!(send_each(rig, TAG_BYTES / 16_100, delete), 0);
}

#[test]
fn a_node_that_returns_takes_no_more_than_it_has_room_for() {
    let (mut rig, partitions) = outgrow_a_node();
    return_within_the_limit(&mut rig, TIMEOUT);
    rig.cluster.kill(AWAY).unwrap();
    return_within_the_limit(&mut rig, A_FEW_OFFERS);
    assert_eq!(
        send_each(&rig, 64, |it| Some(Request::set(&spread_key(&rig, "seat", it), "ada"))),
        0
    );
    empty_partition(&rig, partitions[0]);
    rig.settle();
}

#[test]
fn a_copy_that_commits_need_is_taken_whatever_the_room() {
    let (mut rig, partitions) = outgrow_a_node();
    return_within_the_limit(&mut rig, A_FEW_OFFERS);
    for partition in partitions {
        // Node 0 tells the writers where the partitions are.
        let copies = rig.map.assignment(partition).unwrap().copies.clone();
        rig.cluster.kill(*copies.iter().find(|it| ![0, AWAY].contains(it)).unwrap()).unwrap();
    }
    let tags = partitions.map(|it| rig.tags[usize::from(it)]);
    // It changes the key, and takes no memory.
    let keep =
        |tag| Request::new(&format!("{{{tag}}}"), &["EXPIRE", &format!("{{{tag}}}0"), "9999"]);
    assert_eq!(Writer::new(rig.address(0)).send(&tags.map(keep)), 0);
    partitions.into_iter().for_each(|it| empty_partition(&rig, it));
    within(TIMEOUT, "there is room again", || fill_tag(&rig, tags[0], 20_000) == 0);
}

#[test]
fn slow_observers_cost_no_writes() {
    const DATA_BYTES: u64 = 64 * MIB;
    let rig = limited_on_disk(1, 1, 2 * DATA_BYTES).start();
    // Together they could keep twice what the process may hold.
    let observers = 2 * resident_bound(&rig) / DATA_BYTES;
    let (stop, stopped) = tokio::sync::watch::channel(());
    std::thread::scope(|scope| {
        let _stop = stop;
        assert_eq!(fill_tag(&rig, 0, DATA_BYTES), 0);
        for number in 0..observers as u32 {
            let (mut observer, stopped) = (SlowObserver::open(&rig, number), stopped.clone());
            scope.spawn(move || {
                while stopped.has_changed().is_ok() {
                    observer.take_a_little();
                }
            });
            let refused = fill_tag(&rig, 0, DATA_BYTES);
            println!("{number}: {refused} refused, {} MiB", most_bytes(&rig, "VmRSS") / MIB);
            assert_eq!(refused, 0, "`OOM` at {}% of the limit", fullest_percent(&rig));
        }
    });
    let count = rig.connect(0).call(&["DBSIZE"]).unwrap();
    assert!(count == Value::Integer((DATA_BYTES / 16_100) as i64));
}

/// Reads the first partition's snapshot at 128 KiB a second.
struct SlowObserver {
    peer: Peer,
    credit: u64,
}

impl SlowObserver {
    fn open(rig: &Rig, number: u32) -> Self {
        let config = rig.cluster.config(0);
        let hello = Hello {
            lineage: 0,
            cluster: config.cluster_id.0,
            partitions: config.partitions.into(),
            node: FIRST_OBSERVER_ID + number,
            incarnation: 1,
            dialed: 0,
            attempt: 1,
            credit: u64::MAX,
        };
        let mut peer = Peer::connect(&config.me().link.to_string(), hello).unwrap();
        let (epoch, history) = (rig.map.assignment(0).unwrap().epoch, History::default());
        let open = Open { epoch, last: 0, commit: 0, credit: 1, history, resume: None };
        peer.request(&[(0, 1, ToProducer::Open(open))]).unwrap();
        peer.round_trip().unwrap();
        Self { peer, credit: 1 }
    }

    fn take_a_little(&mut self) {
        self.credit += 16 << 10;
        self.peer.request(&[(0, 1, ToProducer::Ack { synced: 0, credit: self.credit })]).unwrap();
        self.peer.round_trip().unwrap();
        std::thread::sleep(Duration::from_millis(125));
    }
}
