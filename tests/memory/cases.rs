//! Each way in which a node once outgrew its limit, or refused writes that it had room for.

use std::io::Write;
use std::net::TcpStream;
use std::time::{Duration, Instant};

use braidstream_bench::client::Client;
use braidstream_config::Config;
use braidstream_local::Process;
use braidstream_rig::{Rig, within};
use braidstream_seats::resp::Value;

use crate::huge_pages;
use crate::limits::{
    MIB, Size, TIMEOUT, check_peak_resident, fullest_percent, limit_of, limited, limited_on_disk,
    most_bytes, usage,
};
use crate::writer::{Request, Writer, send_each, spread_key};

/// About what a key here is counted as, beside its value.
const ITEM_BYTES: u64 = 68;

pub fn a_full_replica_stops_only_its_own_partitions(size: Size) {
    const VALUE_BYTES: u64 = 1_900;
    const REPLICA: u32 = 0;
    let rig = limited_on_disk(5, size.partitions, size.limit).start();
    let tag_where = |wanted: &dyn Fn(u32, &[u32]) -> bool| {
        let mut partitions = rig.map.partitions();
        let found = partitions.find(|(_, it)| wanted(it.active().unwrap(), &it.assignment.copies));
        found.map(|(id, _)| rig.tags[usize::from(id)])
    };
    let on_replica =
        |node| tag_where(&|active, copies| active == node && copies.contains(&REPLICA));
    let large: Vec<_> = (1..5).filter_map(on_replica).collect();
    assert!(large.len() > 2, "no active may fill up by itself");
    let key = |number: u64| format!("{{{}}}{number}", large[number as usize % large.len()]);
    let (value, fit) = ("v".repeat(VALUE_BYTES as usize), size.limit / (VALUE_BYTES + ITEM_BYTES));
    let fill =
        |from, count| send_each(&rig, count, |it| Some(Request::set(&key(from + it), &value)));

    assert_eq!(fill(0, fit * 85 / 100), 0, "refused under 85% of the limit");
    let refused = fill(fit, 2 * fit);
    within(TIMEOUT, "the replica is full", || fullest_percent(&rig) >= 100);
    // Long enough for an overfilled replica to show it.
    std::thread::sleep(Duration::from_millis(500));
    let status = rig.status();
    let held = status.nodes.iter().map(|node| node.usage.data_bytes).max().unwrap();
    println!("{refused} refused; a copy holds {}% of the limit", held * 100 / size.limit);
    // What was on its way still arrives.
    assert!(held < size.limit + 32 * MIB);
    assert!(refused > 0 && !status.healthy);
    check_peak_resident(&rig);

    let full = status.nodes.iter().filter(|node| node.usage.data_bytes >= size.limit);
    let full: Vec<_> = full.map(|node| node.id).collect();
    let elsewhere = tag_where(&|_, copies| !copies.iter().any(|node| full.contains(node))).unwrap();
    assert_eq!(
        Writer::new(rig.address(0)).send(&[Request::set(&format!("{{{elsewhere}}}"), "v")]),
        0
    );

    let delete = |number| Some(Request::new(&key(number), &["DEL", &key(number)]));
    assert_eq!(send_each(&rig, 3 * fit, delete), 0);
    within(TIMEOUT, "writes are taken again", || fill(0, 100) == 0);
}

pub fn waves_of_other_sizes_reuse_memory_and_give_it_back(size: Size) {
    let rig = limited_on_disk(1, size.partitions, size.limit_for_waves).start();
    let (mut kept, mut refused, mut waves) = (0, 0, Vec::new());
    for bytes in [500, 1_000, 2_000, 4_000, 20_000] {
        let count = (limit_of(&rig) * 84 / 100 - kept) / (bytes + ITEM_BYTES);
        let (kind, value) = (bytes.to_string(), "v".repeat(bytes as usize));
        refused +=
            send_each(&rig, count, |it| Some(Request::set(&spread_key(&rig, &kind, it), &value)));
        // Every page of the allocator, and every partition, keeps a few.
        refused += send_each(&rig, count, |number| {
            let key = spread_key(&rig, &kind, number);
            (number % 11 != 0).then(|| Request::new(&key, &["PEXPIRE", &key, "200"]))
        });
        std::thread::sleep(Duration::from_millis(200));
        kept += count.div_ceil(11) * (bytes + ITEM_BYTES);
        println!("after {bytes}-byte values: {} MiB resident", most_bytes(&rig, "VmRSS") / MIB);
        waves.push((kind, value, count));
    }
    println!("{refused} refused");
    check_peak_resident(&rig);
    assert_eq!(refused, 0);

    let enough = (2 * kept + 1024 * MIB).min(limit_of(&rig) + 256 * MIB);
    within(TIMEOUT, "memory is given back", || most_bytes(&rig, "VmRSS") < enough);
    println!("{} MiB resident for {} of data", most_bytes(&rig, "VmRSS") / MIB, kept / MIB);
    // Left alone, the kernel would take some twenty minutes over it.
    within(TIMEOUT, "the kernel cannot take it again", || {
        let bytes = huge_pages::bytes_that_the_kernel_may_add(rig.cluster.pid(0).unwrap());
        bytes < most_bytes(&rig, "VmRSS") / 16 + 16 * MIB
    });
    let (mut client, seed) = (Client::new(None, TIMEOUT), rig.address(0));
    for (kind, value, count) in waves {
        for number in (0..count).step_by(11 * (count as usize / 2_000).max(1)) {
            let reply = client.call(&seed, &["GET", &spread_key(&rig, &kind, number)]).unwrap();
            assert!(reply == Value::Bulk(value.clone().into()));
        }
    }
}

pub fn clients_that_do_not_read_cost_no_writes(size: Size) {
    let rig = limited_on_disk(1, size.partitions, size.limit)
        .edit(|it| it.client_threads = Some(4))
        .start();
    // The node itself budgets only for replies of over 4 KiB.
    assert_eq!(Writer::new(rig.address(0)).send(&[Request::set("k", &"v".repeat(4_000))]), 0);
    let pipeline = "GET k\r\n".repeat(20_000);
    let connect = |_| {
        let mut socket = TcpStream::connect(rig.address(0)).unwrap();
        socket.set_write_timeout(Some(Duration::from_millis(100))).unwrap();
        _ = socket.write(pipeline.as_bytes());
        socket
    };
    let _deaf: Vec<_> = (0..60).map(connect).collect();
    let (mut writer, began) = (Writer::new(rig.address(0)), Instant::now());
    while began.elapsed() < size.duration {
        assert_eq!(writer.send(&[Request::set("other", "v")]), 0, "a write was refused");
        std::thread::sleep(Duration::from_millis(10));
    }
    check_peak_resident(&rig);
}

/// Gives each of `nodes` nodes this percentage of its limit.
pub fn fill_to(rig: &Rig, nodes: u64, percent: u64) {
    let value = "v".repeat(1_900);
    let count = limit_of(rig) * percent / 100 * nodes / 3 / (1_900 + ITEM_BYTES);
    assert_eq!(
        send_each(rig, count, |it| Some(Request::set(&spread_key(rig, "sold", it), &value))),
        0
    );
}

pub fn tombstones_go_before_a_write_is_refused(size: Size) {
    let mut rig = limited_on_disk(4, size.partitions, size.limit).start();
    fill_to(&rig, 4, 71);
    rig.cluster.kill(3).unwrap();
    // Their tombstones would take 60% of each limit. No more than a twentieth is live at a time.
    let (kind, rounds) = ("h".repeat(200), 40);
    let count = size.limit * 60 / 100 * 4 / 3 / (200 + ITEM_BYTES) / rounds;
    let mut refused = 0;
    for round in 0..rounds {
        let began = Instant::now();
        refused += send_each(&rig, count, |number| {
            let key = spread_key(&rig, &kind, round * count + number);
            Some(Request::new(&key, &["SET", &key, "buyer", "PX", "100"]))
        });
        std::thread::sleep(Duration::from_millis(100).saturating_sub(began.elapsed()));
    }
    println!("{refused} of {} refused", count * rounds);
    assert_eq!(refused, 0);
    rig.cluster.start(3).unwrap();
    rig.cluster.wait_healthy(TIMEOUT).unwrap();
    check_peak_resident(&rig);
}

pub fn expiry_keeps_up_with_holds_of_many_seats(size: Size) {
    const SEATS: u64 = 20;
    const ROUNDS_PER_SECOND: u64 = 10;
    let rig = limited(3, size.partitions, size.limit).start();
    let (count, live) = (size.holds_per_second / ROUNDS_PER_SECOND, size.holds_per_second * SEATS);
    let mut most_stored = Vec::new();
    for sections in [rig.tags.len(), 1] {
        let (began, mut most) = (Instant::now(), 0);
        let rounds = size.duration.as_secs() * ROUNDS_PER_SECOND;
        for round in 0..rounds {
            let refused = send_each(&rig, count, |number| {
                let hold = round * count + number;
                let tag = rig.tags[hold as usize % sections];
                let mut words = vec!["MSETEX".to_owned(), SEATS.to_string()];
                words.extend(
                    (0..SEATS).flat_map(|it| [format!("{{{tag}}}{hold}:{it}"), "b".into()]),
                );
                words.extend(["PX".into(), "1000".into()]);
                Some(Request::new(&words[2], &words))
            });
            assert_eq!(refused, 0);
            if round % ROUNDS_PER_SECOND == 0 {
                most = most.max(usage(&rig).iter().map(|usage| usage.keys).sum());
            }
            let due = Duration::from_secs(round + 1) / ROUNDS_PER_SECOND as u32;
            std::thread::sleep(due.saturating_sub(began.elapsed()));
        }
        let rate = (rounds * count) as f64 / began.elapsed().as_secs_f64();
        println!("{sections} sections, {rate:.0} holds/s: at most {most} keys for {live} live");
        most_stored.push(most);
    }
    // A key is found within a second and a quarter of its end.
    assert!(most_stored.iter().all(|&most| most < 3 * live));
    check_peak_resident(&rig);
}

pub fn a_restart_makes_no_room_for_a_rebuild(size: Size) {
    let soon = |config: &mut Config| config.rebuild_delay = Duration::from_secs(3);
    let mut rig = limited_on_disk(4, size.partitions, size.limit).edit(soon).start();
    fill_to(&rig, 4, 80);
    rig.cluster.kill(3).unwrap();
    let await_rest = |rig: &Rig| {
        within(TIMEOUT, "the rebuild waits", || {
            let status = rig.status();
            let percent = fullest_percent(rig);
            assert!(percent < 95, "a rebuild filled a node to {percent}%");
            (0..3).all(|id| status.node(id).is_some_and(|it| it.actives > 0))
                && (status.without_active, status.moves.running) == (0, 0)
                && status.problems.iter().any(|it| it.contains("wait for room"))
        });
    };
    await_rest(&rig);
    for id in 0..3 {
        rig.cluster.kill(id).unwrap();
        rig.cluster.start(id).unwrap();
        await_rest(&rig);
    }
    let hold = |number| Some(Request::set(&spread_key(&rig, "hold", number), "buyer"));
    assert_eq!(send_each(&rig, size.partitions.into(), hold), 0, "a rebuild made writes fail");
}

pub fn a_rebuild_waits_for_room(size: Size) {
    let soon = |config: &mut Config| {
        config.rebuild_delay = Duration::from_secs(1);
    };
    let mut rig = limited_on_disk(4, size.partitions, size.limit).edit(soon).start();
    // Three nodes would each need 107% of their limit.
    fill_to(&rig, 4, 80);
    rig.cluster.kill(3).unwrap();
    within(TIMEOUT, "copies are rebuilt", || fullest_percent(&rig) >= 85);
    let began = Instant::now();
    while began.elapsed() < size.duration / 2 {
        let touch = |number| Some(Request::set(&spread_key(&rig, "hold", number), "buyer"));
        assert_eq!(send_each(&rig, size.partitions.into(), touch), 0, "a rebuild made writes fail");
        let percent = fullest_percent(&rig);
        assert!(percent < 95, "a rebuild filled a node to {percent}%");
    }
    let problems = || rig.status().problems;
    within(TIMEOUT, "status says why", || problems().iter().any(|it| it.contains("wait for room")));
    println!("the rebuild stopped at {}% of the limit", fullest_percent(&rig));

    let id = rig.cluster.add_node().unwrap();
    rig.cluster.start(id).unwrap();
    let rebalance = |words: &[&str]| {
        let mut command = rig.command("rebalance");
        command.args(words);
        let mut process = Process::spawn(command).unwrap();
        within(TIMEOUT, "the command ends", || process.try_wait().unwrap().is_some());
        assert!(process.try_wait().unwrap().unwrap().success(), "{words:?}");
    };
    rebalance(&["--cancel"]);
    rebalance(&["--add", &rig.address(id), "--remove", "3"]);
    rig.settle();
    check_peak_resident(&rig);
}
