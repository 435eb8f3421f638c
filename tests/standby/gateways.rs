//! A gateway that was given both sites (rule B6).

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{self, sleep};
use std::time::Duration;

use braidstream_local::Process;
use braidstream_rig::{Rig, assert_says, command, until};

use crate::gateway::Gateway;
use crate::sites::{attempt, catch_up, follow, setup, start_both};

fn gateway_of(first: &Rig, second: &Rig) -> Gateway {
    let nodes = [first.address(0), second.address(0)].join(",");
    Gateway::start_by(command(&format!("gateway --listen 127.0.0.1:0 --threads 2 --node {nodes}")))
}

#[track_caller]
fn assert_waits(first: &Rig, second: &Rig, reason: &str) {
    let nodes = [first.address(0), second.address(0)].join(",");
    let mut start = command(&format!("gateway --listen 127.0.0.1:0 --node {nodes}"));
    start.stderr(std::fs::File::create(first.path("gateway")).unwrap());
    let _waiting = Process::spawn(start).unwrap();
    until("it refuses to start", || first.read("gateway").contains(reason));
}

#[test]
fn a_gateways_clients_see_no_error_in_a_switchover() {
    let (mut source, mut standby) = start_both(setup(3), setup(1));
    source.say("ACL SETUSER ada on >secret ~* +@all");
    let mut _follower = follow(&source, &standby);
    catch_up(&standby);
    let (gateway, lone) = (gateway_of(&standby, &source), Gateway::start(&source));
    let (is_over, tags) = (AtomicBool::new(false), source.tags.clone());
    let count = |tag: &u32| {
        let mut wire = gateway.wire();
        assert_eq!(wire.call("AUTH ada secret"), "OK");
        for sale in (1..).step_by(2).take_while(|_| !is_over.load(Relaxed)) {
            wire.send(&format!("INCR {{{tag}}}n\nGET {{{tag}}}n\nINCR {{{tag}}}n"));
            let replies = [(); 3].map(|()| wire.receive());
            assert_eq!(replies, [sale, sale, sale + 1].map(|it: u64| it.to_string()));
        }
    };
    let mut blocked = gateway.wire();
    blocked.send("BLPOP queue 0");
    thread::scope(|scope| {
        let switches = scope.spawn(|| {
            for round in 0..3 {
                sleep(Duration::from_millis(500));
                attempt("switch", &source, &standby).unwrap();
                std::mem::swap(&mut source, &mut standby);
                _follower = follow(&source, &standby);
                source.say(&format!("ACL SETUSER bob{round} on >secret"));
                let login = format!("AUTH bob{round} secret");
                until("it has the new site's users", || gateway.wire().call(&login) == "OK");
            }
        });
        tags.iter().for_each(|tag| drop(scope.spawn(move || count(tag))));
        let switched = switches.join();
        is_over.store(true, Relaxed);
        switched.unwrap();
    });
    source.say("RPUSH queue job");
    assert_eq!(blocked.receive(), "queue job");
    for line in ["SET seat ada", "GET seat"] {
        assert_says(&lone.wire().call(line), "STANDBY this cluster is a standby of");
    }
}

#[test]
fn a_gateway_leaves_a_source_that_was_replaced_but_not_fenced() {
    let (mut old, new) = start_both(setup(1), setup(1));
    let follower = follow(&old, &new);
    catch_up(&new);
    drop(follower);
    let early = gateway_of(&old, &new);
    assert_eq!(early.wire().call("SET site old"), "OK");
    old.cluster.pause(0).unwrap();
    new.attempt("standby promote --accept-data-loss").unwrap();
    old.cluster.resume(0).unwrap();
    assert_eq!(new.say("SET site new"), "OK");
    until("the old source serves again", || old.say("GET site") == "old");
    assert_eq!(gateway_of(&old, &new).wire().call("GET site"), "new");
    until("it moves", || early.wire().call("GET site") == "new");
}

#[test]
fn a_gateway_does_not_choose_between_unrelated_clusters() {
    let (source, mut empty) = start_both(setup(1), setup(1));
    source.say("SET seat ada");
    assert_waits(&empty, &source, "names two clusters");

    empty.cluster.kill(0).unwrap();
    assert_waits(&empty, &source, "may be a site that sells");
}

#[test]
fn a_gateway_stays_at_the_site_that_sells_when_a_new_one_starts() {
    let (mut lost, mut seller) = new_site_and_silent_seller();
    lost.cluster.kill(0).unwrap();
    seller.start_all();
    let gateway = gateway_of(&lost, &seller);
    lost.start_all();
    assert_eq!(gateway.wire().call("SET seat bob NX GET"), "ada");
}

#[test]
fn a_gateway_with_a_stale_seed_starts_while_some_partitions_wait() {
    let mut rig = setup(5).partitions(16).start();
    for tag in rig.tags.clone() {
        assert_eq!(rig.say(&format!("SET {{{tag}}}seat ada")), "OK");
    }
    [3, 4].into_iter().for_each(|node| rig.cluster.pause(node).unwrap());
    [3, 4].into_iter().for_each(|node| rig.cluster.kill(node).unwrap());
    rig.wait_until(|it| it.nodes.iter().filter(|node| it.map.is_alive(node.id)).count() == 3);
    let stale = rig.address(4).replace("127.0.0.1", "localhost");
    let start =
        format!("gateway --listen 127.0.0.1:0 --threads 1 --node {},{stale}", rig.address(0));
    let gateway = Gateway::start_by(command(&start));
    let is_served = |tag: &u32| gateway.wire().call(&format!("GET {{{tag}}}seat")) == "ada";
    let status = rig.status();
    assert!(status.nodes.iter().map(|it| it.actives as usize).sum::<usize>() < status.partitions);
    assert!(rig.tags.iter().any(is_served));
}

/// A lost site that was deployed anew, and its promoted standby, which has a sale and is down.
fn new_site_and_silent_seller() -> (Rig, Rig) {
    let (mut lost, mut seller) = start_both(setup(1), setup(1));
    lost.say("SET seat ada");
    let follower = follow(&lost, &seller);
    catch_up(&seller);
    drop(follower);
    lost.cluster.kill(0).unwrap();
    seller.attempt("standby promote --accept-data-loss").unwrap();
    assert_eq!(seller.say("GET seat"), "ada");

    std::fs::remove_dir_all(lost.cluster.data_dir(0)).unwrap();
    lost.cluster.issue_token().unwrap();
    lost.start_all();
    seller.cluster.kill(0).unwrap();
    (lost, seller)
}

#[test]
fn a_gateway_that_reaches_only_an_empty_site_sells_nothing_there() {
    let (lost, seller) = new_site_and_silent_seller();
    assert_waits(&lost, &seller, "may be a site that sells");
}

#[test]
fn a_gateway_that_reaches_only_a_new_site_with_a_key_sells_no_seat_again() {
    let (lost, mut seller) = new_site_and_silent_seller();
    lost.disconnect();
    lost.say("SET shop open");
    assert_waits(&lost, &seller, "may be a site that sells");
    seller.start_all();
    assert_waits(&lost, &seller, "names two clusters");
}

#[test]
fn a_gateway_starts_though_it_lists_a_removed_node() {
    let mut rig = setup(4).start();
    rig.say("SET seat ada");
    let seeds = [rig.address(3), rig.address(0)].join(",");
    rig.cluster.kill(3).unwrap();
    rig.wait_until(|it| !it.map.is_alive(3));
    rig.attempt("rebalance --remove 3").unwrap();
    rig.wait_until(|it| it.map.member(3).is_none());
    let start = format!("gateway --listen 127.0.0.1:0 --threads 1 --node {seeds}");
    assert_eq!(Gateway::start_by(command(&start)).wire().call("GET seat"), "ada");
}
