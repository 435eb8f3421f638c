//! Wrong clocks, on the nodes and on the backup's machine.

use std::fs;
use std::thread::sleep;
use std::time::{Duration, Instant};

use braidstream_chaos::lab::{Knob, Lab};
use braidstream_local::{Process, Signal};
use serde_json::Value;

use crate::rig::{Contents, PATIENCE, Site, contents, fill, node, now, say, wait_for};

const STEP_MS: u64 = 2_000;
const DEADLINE: i64 = 99_999_999_999_999;

fn start(site: &Site, nodes: u32, partitions: u32) -> Lab {
    let mut lab = Lab::without_proxies(site.plan(nodes, partitions)).unwrap();
    lab.cluster.start_all().unwrap();
    lab.cluster.wait_healthy(PATIENCE).unwrap();
    lab
}

/// After the wall clocks were set forward, cluster time trails Unix time for good.
#[test]
fn backup_and_tail_give_unix_times_while_cluster_time_lags() {
    let site = Site::new();
    let mut lab = start(&site, 1, 2);
    let source = node(&lab.cluster);
    let _follower = site.spawn(&format!("backup --to b --follow {source}"));
    site.wait_for_backup("b");
    lab.turn(0, Knob::ClockSeconds, STEP_MS as i64 / 1_000).unwrap();
    lab.cluster.wait_until(PATIENCE, |status| status.clock_lag_ms() > 0).unwrap();
    let wall = || now().0 + STEP_MS;
    let wait_for_backup = || {
        let wanted = wall();
        wait_for(|| site.spans("b").pop().filter(|(_, to)| to.0 > wanted)).1
    };
    let _tail = site.spawn(&format!("tail --output lines --prefix seat {source}"));
    let lines = |count: usize| {
        wait_for(|| {
            let text = fs::read_to_string(site.path("lines")).ok()?;
            let lines = text.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
            Some(Vec::from_iter(lines.filter(|line| line["type"] == "change")))
                .filter(|changes| changes.len() >= count)
        })
    };
    say(&lab.cluster, ["SET seat 0"]);
    wait_for(|| fs::read_to_string(site.path("lines")).ok().filter(|it| it.contains("seat")));
    let earlier = lines(0).len();

    let sent = wall();
    say(&lab.cluster, ["SET cart 1".into(), format!("SET seat ada PXAT {DEADLINE}")]);
    let (answered, moment) = (wall(), wait_for_backup());
    sleep(Duration::from_millis(100));
    say(&lab.cluster, ["SET seat bob PX 1"]);
    let [held, _, expired] = &lines(earlier + 3)[earlier..] else { panic!("cart was printed") };
    assert_eq!(held["effects"][0]["expires_at"], DEADLINE);
    assert!((sent - 100..answered + 100).contains(&held["time"].as_u64().unwrap()), "{held}");
    assert_eq!(expired["effects"].to_string(), r#"[{"expired":true,"key":"seat","op":"delete"}]"#);

    wait_for_backup();
    let restored = site.restored(&format!("--from b --until {moment}"));
    assert_eq!(restored["seat"], (vec!["ada".to_owned()], DEADLINE));
}

#[test]
fn a_frozen_follower_puts_no_later_write_into_an_earlier_moment() {
    let site = Site::new();
    let (source, mut machine) = (site.cluster(1, 16), site.machine());
    let follow =
        site.command_on(&mut machine, &format!("backup --to b --follow {}", node(&source)));
    let mut follower = Process::spawn(follow).unwrap();
    fill(&source, "a");
    let (expected, (start, _)) = (contents(&source), site.wait_for_backup("b"));

    follower.pause().unwrap();
    let frozen_at = Instant::now();
    sleep(Duration::from_millis(1_000));
    let moment = now();
    sleep(Duration::from_millis(200));
    say(&source, expected.keys().map(|key| format!("DEL {key}")));
    // These fill a segment before the follower can ask the time again.
    say(&source, (0..60).map(|index| format!("SET cart:{index} {}", "x".repeat(100_000))));
    for knob in [Knob::MonotonicMicros, Knob::WallMicros] {
        machine.turn(0, knob, 1_000 - frozen_at.elapsed().as_micros() as i64).unwrap();
    }
    follower.signal(Signal::CONT).unwrap();
    assert_eq!(site.wait_for_backup("b").0, start);
    assert!(site.restored(&format!("--from b --until {moment}")) == expected);
}

#[test]
fn a_time_that_came_twice_is_refused_and_the_others_are_not() {
    let site = Site::new();
    let lab = start(&site, 1, 2);
    let _follower = site.spawn(&format!("backup --to b --follow {}", node(&lab.cluster)));
    say(&lab.cluster, ["SET seat ada"]);
    let (expected, (_, early)) = (contents(&lab.cluster), site.wait_for_backup("b"));
    sleep(Duration::from_secs(5));
    let (_, last) = site.wait_for_backup("b");
    lab.turn(0, Knob::ClockSeconds, -4).unwrap();
    sleep(Duration::from_millis(300));
    say(&lab.cluster, ["DEL seat"]);
    let (_, later) = site.wait_for_backup("b");

    let target = site.cluster(1, 2);
    site.refuses(&format!("restore --from b --until {last} {}", node(&target)), "came twice");
    assert_eq!(site.restored(&format!("--from b --until {early}")), expected);
    assert_eq!(site.restored(&format!("--from b --until {later}")), Contents::new());
}
