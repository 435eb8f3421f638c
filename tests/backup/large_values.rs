//! Restoring values that are near the limit of their size.

use std::fs;
use std::time::Duration;

use braidstream_bench::client::Client;
use braidstream_local::{Cluster, until};
use braidstream_seats::resp::Value;

use crate::rig::{PATIENCE, Site, contents, node};

/// Sends each line until it succeeds, since so large a write can time out on a busy disk.
fn insist(cluster: &Cluster, lines: impl IntoIterator<Item = String>) {
    let (mut client, seed) = (Client::new(None, PATIENCE), cluster.client_address(0));
    for line in lines {
        let words = Vec::from_iter(line.split(' '));
        until("a write succeeds", || match client.call(&seed, &words) {
            Err(error) if error.to_string().contains("AMBIGUOUS") => false,
            reply => !matches!(reply.unwrap(), Value::Error(_)),
        });
    }
}

/// What the keys take, once all of them count.
fn memory_bytes(cluster: &mut Cluster, at_least: u64) -> u64 {
    let status =
        cluster.wait_until(PATIENCE, |it| it.nodes[0].usage.data_bytes >= at_least).unwrap();
    status.nodes[0].usage.data_bytes
}

#[test]
fn restored_hashes_take_no_more_memory_than_they_did() {
    let site = Site::new();
    let (mut source, mut target) = (site.cluster(1, 2), site.cluster(1, 2));
    // Sizes that a hash which grew piece by piece would round up by different amounts.
    let sizes = [12_000, 13_000, 14_000, 16_000];
    let lines = sizes.map(|size| {
        let fields = (0..size).map(|seat| format!(" {seat} {}", "x".repeat(500)));
        format!("HSET map:{size}{}", String::from_iter(fields))
    });
    insist(&source, lines);
    site.run(&format!("backup --to b {}", node(&source)));
    site.run(&format!("restore --from b {}", node(&target)));
    assert!(contents(&target) == contents(&source));

    let values = 500 * sizes.iter().sum::<u64>();
    let [before, after] = [&mut source, &mut target].map(|it| memory_bytes(it, values));
    assert!(after <= before + before / 100, "{before} bytes became {after}");
}

#[test]
fn a_restore_with_little_memory_does_not_hold_the_whole_backup() {
    const KEYS: usize = 64;
    let mut site = Site::new();
    // By default the allocator keeps freed memory for a time, so the peak would depend on the speed.
    site.environment.push(("MIMALLOC_PURGE_DELAY", "0".into()));
    let (source, mut target) = (site.cluster(1, 32), site.cluster(1, 2));
    insist(&source, (0..KEYS).map(|key| format!("SETRANGE poster:{key} 4000000 x")));
    site.run(&format!("backup --to b {}", node(&source)));

    let mut restore = site.spawn(&format!("restore --from b --memory 32MiB {}", node(&target)));
    let mut peak_kib = 0;
    while restore.try_wait().unwrap().is_none() {
        let status = fs::read_to_string(format!("/proc/{}/status", restore.id())).unwrap();
        // A process that has just ended has no such line.
        if let Some(peak) = status.lines().find_map(|line| line.strip_prefix("VmHWM:")) {
            peak_kib = peak.trim_end_matches("kB").trim().parse().unwrap();
        }
        std::thread::sleep(Duration::from_millis(10));
    }
    assert!(restore.try_wait().unwrap().unwrap().success());
    memory_bytes(&mut target, KEYS as u64 * 4_000_000);
    assert!((1..224 << 10).contains(&peak_kib), "it took {} MiB", peak_kib >> 10);
}

/// A node may read a block for each row of a part, and refuses a request that needs too many.
#[test]
fn short_members_and_deadlines_are_restored_a_few_thousand_at_a_time() {
    let site = Site::new();
    let source = site.cluster(1, 2);
    for (write, value, length, later_rows) in [
        ("SADD seats", "", "SCARD", 40_000),
        ("HSETEX seats EX 3600 FIELDS 8000", " x", "HLEN", 120_000),
    ] {
        let words = |from| (from..from + 8_000).map(|seat| format!(" {seat}{value}"));
        let line = |from| write.to_owned() + &String::from_iter(words(from));
        insist(&source, ["DEL seats".into()]);
        insist(&source, (0..80_000).step_by(8_000).map(line));
        site.run(&format!("backup --to b {}", node(&source)));
        let target = site.cluster(1, 2);
        site.run(&format!("restore --from b {}", node(&target)));
        let (mut client, seed) = (Client::new(None, PATIENCE), target.client_address(0));
        assert_eq!(client.call_via(&seed, &[length, "seats"]).unwrap().as_integer(), Some(80_000));
        let info = client.call(&seed, &["INFO", "commandstats"]).unwrap();
        let calls = info.as_str().unwrap().split_once("bulkset:calls=").unwrap().1;
        let parts: usize = calls.split_once(',').unwrap().0.parse().unwrap();
        assert!(parts > later_rows / 5_000, "{parts} parts");
    }
}
