//! Wrong clocks, on the nodes and on the backup's machine.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::path::PathBuf;
use std::thread::sleep;
use std::time::{Duration, Instant};

use braidstream_backup::Time;
use braidstream_bench::client::Client;
use braidstream_chaos::lab::{Knob, Lab};
use braidstream_local::{Process, Signal};
use braidstream_runtime::admin::ProcessTurns;
use braidstream_seats::resp::Value as Reply;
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
    let time_base = || lab.cluster.admin().status().unwrap().map.time_base();
    let before = time_base();
    lab.turn(0, Knob::ClockSeconds, -4).unwrap();
    sleep(Duration::from_millis(300));
    say(&lab.cluster, ["DEL seat"]);
    let (_, later) = site.wait_for_backup("b");
    assert_eq!(time_base(), before, "only the nodes' own turns should show this step");

    let target = site.cluster(1, 2);
    site.refuses(&format!("restore --from b --until {last} {}", node(&target)), "came twice");
    assert_eq!(site.restored(&format!("--from b --until {early}")), expected);
    assert_eq!(site.restored(&format!("--from b --until {later}")), Contents::new());
}

#[test]
fn a_time_that_came_twice_while_the_follower_was_away_is_refused() {
    let site = Site::new();
    let lab = start(&site, 1, 2);
    let follow = || site.spawn(&format!("backup --to b --follow {}", node(&lab.cluster)));
    let mut follower = follow();
    let (early, _) = site.wait_for_backup("b");
    sleep(Duration::from_secs(2));
    site.wait_for_backup("b");
    follower.signal(Signal::TERM).unwrap();
    wait_for(|| follower.try_wait().unwrap());
    // The two keys are in different partitions.
    let twice = Time(now().0 - 500);
    say(&lab.cluster, ["SET a first"]);
    lab.turn(0, Knob::ClockSeconds, -2).unwrap();
    sleep(Duration::from_millis(500));
    say(&lab.cluster, ["SET b second"]);
    sleep(Duration::from_secs(2));
    let _follower = follow();
    let (_, later) = site.wait_for_backup("b");

    let target = site.cluster(1, 2);
    site.refuses(&format!("restore --from b --until {twice} {}", node(&target)), "came twice");
    assert_eq!(site.restored(&format!("--from b --until {early}")), Contents::new());
    assert_eq!(site.restored(&format!("--from b --until {later}")), contents(&lab.cluster));
}

/// The backup has only the first turn, and the process that saw the second has crashed.
#[test]
fn a_time_that_came_twice_is_refused_though_the_nodes_have_restarted() {
    let site = Site::new();
    let mut lab = start(&site, 1, 2);
    let backup = format!("backup --to b {}", node(&lab.cluster));
    site.run(&backup);
    let (early, _) = site.spans("b")[0];
    sleep(Duration::from_millis(3 * STEP_MS));
    site.run(&backup);
    let (_, twice) = site.spans("b").pop().unwrap();
    let step_ms = now().0 - twice.0 + 2 * STEP_MS;
    lab.turn(0, Knob::WallMicros, -1_000 * step_ms as i64).unwrap();
    await_saved_turn(&lab, |[from, to]| from > early.0 && to > twice.0);
    lab.cluster.kill_all().unwrap();
    lab.cluster.start_all().unwrap();
    lab.cluster.wait_healthy(PATIENCE).unwrap();
    site.run(&backup);

    let target = site.cluster(1, 2);
    site.refuses(&format!("restore --from b --until {twice} {}", node(&target)), "came twice");
    assert_eq!(site.restored(&format!("--from b --until {early}")), Contents::new());
}

/// The backup has only the first turn, and the record of the second is gone.
fn a_forgotten_step_back_is_refused(forget: impl Fn(&mut Lab)) {
    let site = Site::new();
    let mut lab = start(&site, 1, 2);
    let backup = format!("backup --to b {}", node(&lab.cluster));
    site.run(&backup);
    let (_, twice) = site.spans("b")[0];
    lab.turn(0, Knob::ClockSeconds, -20).unwrap();
    await_saved_turn(&lab, |[from, to]| from < twice.0 - 10_000 && from <= to);
    say(&lab.cluster, ["SET seat ada"]);
    forget(&mut lab);
    site.run(&backup);
    let (_, later) = site.spans("b").pop().unwrap();

    let (target, until) = (site.cluster(1, 2), format!("--from b --until {twice}"));
    site.refuses(&format!("restore {until} {}", node(&target)), "add --trust-clocks");
    assert_eq!(site.restored(&format!("{until} --trust-clocks")), Contents::new());
    assert_eq!(site.restored(&format!("--from b --until {later}")), contents(&lab.cluster));
}

#[test]
fn a_time_that_may_have_come_twice_is_refused_if_the_nodes_have_lost_their_records() {
    a_forgotten_step_back_is_refused(|lab| {
        lab.cluster.power_off_all().unwrap();
        fs::remove_file(turns_path(lab)).unwrap();
        lab.turn(0, Knob::ClockSeconds, 60).unwrap();
        lab.cluster.start_all().unwrap();
        lab.cluster.wait_healthy(PATIENCE).unwrap();
    });
}

#[test]
fn a_time_that_may_have_come_twice_is_refused_however_many_steps_follow() {
    a_forgotten_step_back_is_refused(|lab| {
        let address = lab.cluster.client_address(0);
        let turn =
            |lab: &Lab| Some(lab.cluster.admin().node_status(&address, false).ok()?.clock_turn);
        for minutes in 1..=18 {
            let before = wait_for(|| turn(lab));
            lab.turn(0, Knob::ClockSeconds, 60 * minutes).unwrap();
            wait_for(|| turn(lab).filter(|&it| it > before));
        }
    });
}

/// The nodes cannot tell it from any other power cut: journal/repeated-times.md.
#[test]
fn a_time_that_came_again_while_the_machines_were_off_is_refused() {
    let site = Site::new();
    let mut lab = start(&site, 1, 2);
    let backup = format!("backup --to b {}", node(&lab.cluster));
    site.run(&backup);
    let (_, twice) = site.spans("b")[0];
    say(&lab.cluster, ["SET seat ada"]);
    lab.cluster.power_off_all().unwrap();
    let step_ms = now().0 - twice.0 + 100;
    lab.turn(0, Knob::WallMicros, -1_000 * step_ms as i64).unwrap();
    sleep(Duration::from_millis(step_ms));
    lab.cluster.start_all().unwrap();
    lab.cluster.wait_healthy(PATIENCE).unwrap();
    site.run(&backup);
    let target = site.cluster(1, 2);
    let restore = format!("restore --from b --until {twice} {}", node(&target));
    site.refuses(&restore, "add --trust-clocks");
    site.run(&format!("{restore} --trust-clocks"));
}

fn turns_path(lab: &Lab) -> PathBuf {
    lab.cluster.data_dir(0).join("turns.json")
}

/// Returns the file, once its last turn `is_wanted`.
fn await_saved_turn(lab: &Lab, is_wanted: impl Fn([u64; 2]) -> bool) -> Vec<u8> {
    wait_for(|| {
        let file = fs::read(turns_path(lab)).ok()?;
        // The node writes it in place, so it may still be empty.
        let mut processes: Vec<ProcessTurns> = serde_json::from_slice(&file).ok()?;
        is_wanted(processes.pop()?.turns.pop()?).then_some(file)
    })
}

/// The backup has only the second turn, since the clock went back while the node was stopped.
fn refuses_the_last_time_before(stop: impl Fn(&mut Lab, Vec<u8>)) -> bool {
    let site = Site::new();
    let mut lab = start(&site, 1, 2);
    let backup = format!("backup --to b {}", node(&lab.cluster));
    site.run(&backup);
    let (_, first) = site.spans("b")[0];
    let saved = await_saved_turn(&lab, |[_, to]| to > first.0);
    say(&lab.cluster, ["SET seat ada"]);
    sleep(Duration::from_millis(400));
    let twice = Time(now().0 - 200);
    stop(&mut lab, saved);
    // However long the start takes, the follower has begun before that time comes again.
    lab.turn(0, Knob::ClockSeconds, -3_600).unwrap();
    lab.cluster.start_all().unwrap();
    lab.cluster.wait_healthy(PATIENCE).unwrap();
    say(&lab.cluster, ["DEL seat"]);
    let _follower = site.spawn(&format!("{backup} --follow"));
    wait_for(|| site.spans("b").pop().filter(|&(_, to)| to < first));
    // The restarted node runs on a guess until it takes its clock. If that is slow, the guess itself
    // passes that time, and a refusal shows nothing unless the node also remembers the first turn.
    let status =
        wait_for(|| lab.cluster.admin().node_status(&lab.cluster.client_address(0), false).ok());
    let has_it =
        |turns: &[[u64; 2]]| turns.iter().any(|&[from, to]| (from..=to).contains(&twice.0));
    let is_luck = has_it(&status.clock_turns)
        && !status.earlier_clock_turns.iter().any(|it| has_it(&it.turns));
    let step_ms = twice.0 - 4 * STEP_MS - (now().0 - 3_600_000);
    lab.turn(0, Knob::WallMicros, 1_000 * step_ms as i64).unwrap();
    wait_for(|| site.spans("b").pop().filter(|&(_, to)| to > twice));
    !is_luck && site.spans("b").iter().all(|&(from, to)| twice < from || to < twice)
}

#[test]
fn a_time_that_came_twice_is_refused_if_the_clocks_were_set_during_a_stop() {
    assert!(refuses_the_last_time_before(|lab, _| {
        lab.cluster.stop(0, PATIENCE).unwrap();
        lab.cluster.power_off_all().unwrap();
    }));
}

#[test]
fn a_time_just_before_a_power_cut_is_refused_if_it_comes_again() {
    let is_refused = refuses_the_last_time_before(|lab, saved| {
        lab.cluster.power_off_all().unwrap();
        // On a slow machine the next save could have come first.
        fs::write(turns_path(lab), saved).unwrap();
    });
    assert!(is_refused, "it means the second turn");
}

#[test]
fn a_step_back_that_fits_between_two_goals_is_noticed() {
    const STEP_MS: u64 = 300;
    let site = Site::new();
    let lab = start(&site, 1, 2);
    let _follower = site.spawn(&format!("backup --to b --follow {}", node(&lab.cluster)));
    for round in 1..=3 {
        site.wait_for_backup("b");
        say(&lab.cluster, [format!("SET {{a}}{round} first")]);
        let twice = Time(now().0 - STEP_MS * (round - 1) - STEP_MS / 2);
        lab.turn(0, Knob::WallMicros, -1_000 * (STEP_MS * round) as i64).unwrap();
        say(&lab.cluster, [format!("SET {{b}}{round} second")]);
        site.wait_for_backup("b");
        let spans = site.spans("b");
        assert!(spans.iter().all(|&(from, to)| twice < from || to < twice), "{twice}: {spans:?}");
    }
    let (_, last) = site.wait_for_backup("b");
    assert_eq!(site.restored(&format!("--from b --until {last}")).len(), 6);
}

#[test]
fn a_drop_keeps_young_moments_while_the_nodes_clocks_are_days_ahead() {
    let site = Site::new();
    let mut lab = start(&site, 1, 2);
    let backup = format!("backup --to b {}", node(&lab.cluster));
    say(&lab.cluster, ["SET seat ada"]);
    (0..2).for_each(|_| drop(site.run(&backup)));
    let moments = site.spans("b");
    // The first step becomes lag, and the second is made while the node is down.
    for days in [8, 16] {
        if days == 16 {
            lab.cluster.power_off_all().unwrap();
        }
        lab.turn(0, Knob::ClockSeconds, days * 86_400).unwrap();
        lab.cluster.start_stopped().unwrap();
        lab.cluster.wait_until(PATIENCE, |it| it.healthy && it.clock_lag_ms() > 0).unwrap();
        site.run(&backup);
        site.run("backup --to b --drop-older-than 7d");
        assert!(site.spans("b").starts_with(&moments));
    }
    site.run("backup --to b --drop-older-than 1ms");
    assert!(site.spans("b")[0].0 > now());
}

/// Between two runs, each node in turn has a wrong clock, which `upset` brings about and mends.
fn wrong_clocks_that_take_turns_cost_no_moment(upset: impl Fn(&mut Lab, u32)) {
    let site = Site::new();
    let mut lab = start(&site, 3, 8);
    let backup = format!("backup --to b {}", node(&lab.cluster));
    for_all_seats(&lab, 0, "SET", &["sold"]);
    site.run(&backup);
    let (expected, (moment, _)) = (contents(&lab.cluster), site.spans("b")[0]);
    for_all_seats(&lab, 0, "DEL", &[]);
    site.run(&backup);
    for id in 0..3 {
        upset(&mut lab, id);
        // By then no peer counts an answer from the wrong clock.
        sleep(Duration::from_secs(1));
        lab.cluster.wait_healthy(PATIENCE).unwrap();
    }
    site.run(&backup);
    site.run("backup --to b --drop-older-than 7d");
    assert_eq!(site.restored(&format!("--from b --until {moment}")), expected);
    assert_eq!(site.restored("--from b"), Contents::new());
}

#[test]
fn nodes_that_boot_days_behind_one_by_one_cost_no_moment() {
    wrong_clocks_that_take_turns_cost_no_moment(|lab, id| {
        lab.cluster.power_off(id).unwrap();
        lab.turn(id, Knob::ClockSeconds, -8 * 86_400).unwrap();
        lab.cluster.start(id).unwrap();
        lab.cluster
            .wait_until(PATIENCE, |it| it.node(id).is_some_and(|it| it.clock_skew_ms < -86_400_000))
            .unwrap();
        lab.turn(id, Knob::ClockSeconds, 0).unwrap();
    });
}

#[test]
fn nodes_that_leap_days_ahead_one_by_one_cost_no_moment() {
    wrong_clocks_that_take_turns_cost_no_moment(|lab, id| {
        lab.turn(id, Knob::MonotonicMicros, 8 * 86_400_000_000).unwrap();
    });
}

/// Restores `moment`, and returns `None` if that is refused for want of detail.
fn restore_if_possible(site: &Site, moment: Time) -> Option<Contents> {
    let target = site.cluster(1, 2);
    match site.attempt(&format!("restore --from b --until {moment} {}", node(&target))) {
        Ok(_) => Some(contents(&target)),
        Err(error) => {
            assert!(error.contains("lacks the detail"), "{error}");
            None
        }
    }
}

/// A seat in each of many slots, so that every node has some.
fn seats() -> impl Iterator<Item = String> {
    (0..60).map(|index| format!("seat:{index}"))
}

fn for_all_seats(lab: &Lab, via: u32, command: &str, rest: &[&str]) {
    let (mut client, seed) = (Client::new(None, PATIENCE), lab.cluster.client_address(via));
    for seat in seats() {
        let words = [&[command, &seat], rest].concat();
        wait_for(|| {
            client.call_via(&seed, &words).ok().filter(|it| !matches!(it, Reply::Error(_)))
        });
    }
}

#[test]
fn a_slow_clock_in_a_bare_majority_puts_no_later_write_into_an_earlier_moment() {
    let site = Site::new();
    let mut lab = start(&site, 3, 8);
    let _follower = site.spawn(&format!("backup --to b --follow {}", node(&lab.cluster)));
    for_all_seats(&lab, 0, "SET", &["sold"]);
    let (expected, (_, early)) = (contents(&lab.cluster), site.wait_for_backup("b"));
    lab.turn(2, Knob::ClockSeconds, -20).unwrap();
    sleep(Duration::from_secs(1));
    lab.cluster.kill(0).unwrap();
    // Its last answer counts for a while.
    sleep(Duration::from_secs(5));
    let moment = now();
    sleep(Duration::from_millis(200));
    for_all_seats(&lab, 1, "DEL", &[]);
    lab.cluster.start(0).unwrap();
    let (_, later) = site.wait_for_backup("b");

    assert_eq!(restore_if_possible(&site, early).as_ref(), Some(&expected));
    assert!(restore_if_possible(&site, moment).is_none_or(|found| found == expected));
    assert_eq!(restore_if_possible(&site, later), Some(Contents::new()));
}

#[test]
fn writes_whose_time_nobody_vouches_for_leave_a_gap_and_are_in_the_newest_state() {
    let site = Site::new();
    let mut lab = start(&site, 3, 8);
    let _follower = site.spawn(&format!("backup --to b --follow {}", node(&lab.cluster)));
    let (_, early) = site.wait_for_backup("b");
    lab.cluster.kill(0).unwrap();
    lab.cluster.wait_until(PATIENCE, |it| !it.map.is_alive(0) && it.without_active == 0).unwrap();
    site.wait_for_backup("b");
    // A frozen machine wakes with all its clocks behind, and nobody can say whose are right.
    lab.freeze(2).unwrap();
    sleep(Duration::from_millis(600));
    lab.thaw(2).unwrap();
    sleep(Duration::from_millis(200));
    let before = now();
    sleep(Duration::from_millis(200));
    for_all_seats(&lab, 1, "SET", &["sold"]);
    sleep(Duration::from_millis(50));
    let after = now();
    wait_for(|| (site.restored("--from b").len() == seats().count()).then_some(()));

    lab.repair().unwrap();
    let (_, later) = site.wait_for_backup("b");
    let count_at = |moment| restore_if_possible(&site, moment).map(|found| found.len());
    assert!(count_at(before).is_none_or(|count| count == 0));
    assert!(count_at(after).is_none_or(|count| count == seats().count()));
    assert_eq!([early, later].map(count_at), [Some(0), Some(seats().count())]);
}

/// `upset` does something to the clocks of node 1, which is paused while the deletions reach it.
fn deletions_fall_between_the_moments_around_them(upset: impl Fn(&mut Lab)) {
    let site = Site::new();
    let mut lab = start(&site, 3, 8);
    lab.cluster.wait_until(PATIENCE, |status| status.is_settled()).unwrap();
    let _follower = site.spawn(&format!("backup --to b --follow {}", node(&lab.cluster)));
    for_all_seats(&lab, 0, "SET", &["sold"]);
    let (expected, _) = (contents(&lab.cluster), site.wait_for_backup("b"));
    let mut deploy = TcpStream::connect(lab.cluster.client_address(1)).unwrap();
    let mut replies = BufReader::new(deploy.try_clone().unwrap()).lines();
    deploy.write_all(b"PING\r\n").unwrap();
    replies.next();

    lab.freeze(1).unwrap();
    sleep(Duration::from_millis(250));
    let before = now();
    sleep(Duration::from_millis(200));
    deploy
        .write_all(String::from_iter(seats().map(|it| format!("DEL {it}\r\n"))).as_bytes())
        .unwrap();
    upset(&mut lab);
    lab.thaw(1).unwrap();
    assert_eq!(replies.take(seats().count()).count(), seats().count());
    for_all_seats(&lab, 0, "DEL", &[]);
    sleep(Duration::from_millis(20));
    let after = now();
    let (_, later) = site.wait_for_backup("b");

    assert!(restore_if_possible(&site, before).is_none_or(|found| found == expected));
    assert!(restore_if_possible(&site, after).is_none_or(|found| found.is_empty()));
    assert_eq!(restore_if_possible(&site, later), Some(Contents::new()));
}

#[test]
fn a_frozen_node_puts_no_later_write_into_an_earlier_moment() {
    deletions_fall_between_the_moments_around_them(|_| {});
}

#[test]
fn a_node_whose_clocks_leap_hides_no_acknowledged_write() {
    deletions_fall_between_the_moments_around_them(|lab| {
        lab.leap(1, Duration::from_secs(3_600)).unwrap();
    });
}
