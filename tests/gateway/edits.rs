//! An edit of the users or the libraries keeps its place, and holds for every later request.

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, sleep};
use std::time::Duration;

use braidstream_chaos::lab::network::{Plane, Trouble};
use braidstream_cluster::{Site, SiteChange};
use braidstream_local::Signal;
use braidstream_rig::{Rig, Setup, Wire, assert_says, show, until, was_closed};
use braidstream_runtime::admin::{Operation, Request};

use crate::functions::{library, load};
use crate::support::Gateway;

const SHOP: &str = "acl setuser shop on >secret ~* &* alldbs +@all";

fn load_version(wire: &mut Wire, version: u32) -> String {
    load(wire, &["REPLACE"], &library("shop", "version", version))
}

fn as_shop(mut wire: Wire) -> Wire {
    assert_eq!(wire.call("auth shop secret"), "OK");
    wire
}

/// The Raft leader, and another node.
fn leader_and_other(rig: &mut Rig) -> (u32, u32) {
    let leader = rig.settle().raft_leader.unwrap();
    (leader, (leader + 1) % 3)
}

#[test]
fn a_confirmed_edit_holds_at_once_at_every_node_and_gateway() {
    let rig = Rig::start(3);
    let gateway = Gateway::start(&rig);
    let mut wires = [rig.wire(0), rig.wire(1), rig.wire(2), gateway.wire()];
    for version in 1..=100 {
        let (editor, caller) = (version as usize % 4, version as usize / 4 % 4);
        assert_eq!(load_version(&mut wires[editor], version), "shop");
        assert_eq!(wires[caller].call("fcall version 0"), version.to_string());
        let rules = format!("acl setuser shop on resetpass >{version} ~* +@all");
        assert_eq!(wires[editor % 3].call(&rules), "OK");
        let mut new = if caller == 3 { gateway.wire() } else { rig.wire(caller as u32) };
        assert_eq!(new.call(&format!("auth shop {version}")), "OK");
    }
    // The table finds that this program is old, and gives it the new code.
    let [_, node, _, caller] = &mut wires;
    assert_eq!([caller.call("multi"), caller.call("fcall version 1 a")], ["OK", "QUEUED"]);
    assert_eq!(load_version(node, 101), "shop");
    assert_eq!(caller.call("exec"), "101");

    // A stale read's table cannot, so that is refused.
    let reader = "#!lua name=reader\nredis.register_function{function_name='read', \
                  callback=function() return 1 end, flags={'no-writes'}}";
    assert_eq!([load(node, &[], reader), node.call("readonly stale")], ["reader", "OK"]);
    assert_eq!([node.call("multi"), node.call("fcall_ro read 0")], ["OK", "QUEUED"]);
    assert_eq!(caller.call("function delete reader"), "OK");
    assert_says(&node.call("exec"), "-EXECABORT");
}

#[test]
fn a_node_that_gets_no_maps_goes_by_no_old_rules_though_its_links_work() {
    let mut rig = Setup::nodes(3).shim_and_proxies().start();
    let (leader, behind) = leader_and_other(&mut rig);
    let mut admin = rig.wire(leader);
    assert_eq!([admin.call(SHOP), load_version(&mut admin, 1)], ["OK", "shop"]);
    let lines = ["publish news x", "function flush", "dbsize", "get a"];
    let mut users = lines.map(|_| as_shop(rig.wire(behind)));
    assert_eq!(users[3].call("readonly stale"), "OK");

    rig.network.trouble(Trouble::Cut, |it| it.touches(behind) && it.plane == Plane::Control);
    assert_eq!([admin.call("acl deluser shop"), load_version(&mut admin, 2)], ["1", "shop"]);
    let mut others = [rig.wire(behind), rig.wire(behind)];
    let lines = lines.into_iter().chain(["auth shop secret", "fcall version 0"]);
    let mut wires = Vec::from_iter(users.iter_mut().chain(&mut others));
    wires.iter_mut().zip(lines).for_each(|(wire, line)| wire.send(line));
    wires.iter_mut().for_each(|wire| assert_says(&wire.receive(), "nothing was applied"));

    rig.network.heal();
    until("it has the new library", || others[1].call("fcall version 0") == "2");
    assert_says(&others[0].call("auth shop secret"), "-WRONGPASS");
}

#[test]
fn an_edit_that_its_client_has_given_up_never_follows_a_later_one() {
    let mut rig = Rig::start(3);
    let ((leader, paused), mut gateway) = (leader_and_other(&mut rig), Gateway::start(&rig));
    let (mut at_node, mut at_gateway, mut admin) =
        (rig.wire(paused), gateway.wire(), rig.wire(leader));
    assert_eq!([at_node.call("ping"), at_gateway.call("ping")], ["PONG"; 2]);
    rig.cluster.pause(paused).unwrap();
    gateway.process.pause().unwrap();
    at_node.send(SHOP);
    at_gateway.send("function flush");
    // This is what the other side sees of a close, and it leaves their replies to wait for.
    let mut gone = [at_node, at_gateway];
    gone.iter().for_each(|it| it.0.stream().shutdown(std::net::Shutdown::Write).unwrap());
    assert_eq!([admin.call(SHOP), admin.call("acl deluser shop")], ["OK", "1"]);
    assert_eq!(load_version(&mut admin, 1), "shop");

    rig.cluster.resume(paused).unwrap();
    gateway.process.signal(Signal::CONT).unwrap();
    gone.iter_mut().for_each(|it| assert_says(&it.receive(), "nothing was"));
    assert_eq!([admin.call("acl users"), admin.call("fcall version 0")], ["default", "1"]);
}

#[test]
fn a_deleted_admin_cannot_make_itself_again() {
    let rig = Rig::start(3);
    let own_rules = format!("{SHOP} role=admin");
    for node in (0..3).cycle().take(12) {
        let mut admin = rig.wire(node);
        assert_eq!(admin.call(&own_rules), "OK");
        let mut users = [0, 1, 2].map(|it| as_shop(rig.wire(it)));
        for user in &mut users {
            user.0.send_raw(format!("{own_rules}\n").repeat(200).as_bytes()).unwrap();
            assert_eq!(user.receive(), "OK");
        }
        assert_eq!(admin.call("acl deluser shop"), "1");
        for user in &mut users {
            (1..200).map_while(|_| user.0.receive().ok()).for_each(drop);
        }
        assert_eq!(admin.call("acl users"), "default");
    }
}

#[test]
fn no_admin_request_sets_the_users_past_the_check_of_its_author() {
    let rig = Setup::nodes(1).init("").start();
    let (mut admin, mut named) = (rig.wire(0), rig.wire(0));
    admin.0.authenticate(None, &rig.read("admin-password")).unwrap();
    assert_eq!(admin.call(&format!("{SHOP} role=admin")), "OK");
    assert_eq!(named.call("auth shop secret"), "OK");
    let ask = |wire: &mut Wire, request: Request| {
        show(&wire.0.call(&[&b"BRAID"[..], &request.to_json()]).unwrap())
    };
    assert_says(&ask(&mut named, Request::EditTurn), "admin password");
    until("its version is raised", || rig.status().map.knows_edits());
    for (users, reply) in [(Some(Default::default()), "the cluster changed"), (None, "null")] {
        let change = SiteChange { site: Site { revision: 1, ..Site::default() }, users };
        let request = Request::Operate(Operation::ChangeSite(Box::new(change)));
        assert_says(&ask(&mut named, request), reply);
    }
}

#[test]
fn a_crowd_of_loads_is_served_and_keeps_no_admin_out() {
    let mut rig = Rig::start(3);
    let ((leader, other), gateway) = (leader_and_other(&mut rig), Gateway::start(&rig));
    let mut crowd = Vec::from_iter((0..300).map(|_| gateway.wire()));
    let request = ["FUNCTION", "LOAD", "REPLACE", &library("shop", "version", 0)];
    crowd.iter_mut().for_each(|it| it.0.send(&request).unwrap());
    let mut threads = 0;
    for wire in &mut crowd {
        threads = threads.max(gateway.memory_bytes("Threads") >> 10);
        assert_eq!(wire.receive(), "shop");
    }
    assert!(threads < 50, "{threads} threads");

    let is_over = AtomicBool::new(false);
    let replies = thread::scope(|scope| {
        for first in 0..4 {
            let (mut loader, is_over) = (rig.wire(leader), &is_over);
            let versions = (first..).step_by(4).take_while(|_| !is_over.load(Ordering::Relaxed));
            scope.spawn(move || versions.for_each(|it| drop(load_version(&mut loader, it))));
        }
        let mut admin = rig.wire(other);
        let replies = [(); 10].map(|()| [admin.call(SHOP), admin.call("acl deluser shop")]);
        is_over.store(true, Ordering::Relaxed);
        replies
    });
    assert_eq!(replies, [["OK", "1"]; 10]);
}

#[test]
fn a_tools_load_applies_only_if_nothing_has_changed_since_its_listing() {
    let rig = Rig::start(1);
    let mut tool = rig.wire(0);
    let load_old = |tool: &mut Wire| load(tool, &["BULKREPLACE"], &library("shop", "version", 1));
    assert_says(&load_old(&mut tool), "have changed");
    tool.call("function list");
    assert_eq!(load_version(&mut rig.wire(0), 2), "shop");
    assert_says(&load_old(&mut tool), "have changed");
    assert_says(&tool.call("function list withcode"), "return 2");
    assert_eq!([load_old(&mut tool), tool.call("fcall version 0")], ["shop", "1"]);
}

#[test]
fn a_gateway_loads_a_library_without_its_seed() {
    let mut rig = Rig::start(3);
    let gateway = Gateway::start_by(rig.command_to(0, "gateway --listen 127.0.0.1:0"));
    rig.cluster.kill(0).unwrap();
    rig.wait_until(|it| it.raft_leader.is_some() && !it.map.is_alive(0));
    assert_eq!(load_version(&mut gateway.wire(), 1), "shop");
}

#[test]
fn a_gateway_that_was_paused_serves_its_named_users_by_the_new_rules() {
    let rig = Rig::start(3);
    let (mut gateway, mut admin) = (Gateway::start(&rig), rig.wire(0));
    assert_eq!(admin.call(SHOP), "OK");
    let mut users = [(); 3].map(|()| as_shop(gateway.wire()));
    gateway.process.pause().unwrap();
    // Its links time out meanwhile.
    sleep(Duration::from_secs(4));
    assert_eq!(admin.call("acl setuser shop resetkeys ~jobs -function"), "OK");
    let lines = ["rpush jobs a", "set seat mine", "function flush"];
    users.iter_mut().zip(lines).for_each(|(user, line)| user.send(line));
    gateway.process.signal(Signal::CONT).unwrap();
    for (user, reply) in users.iter_mut().zip(["1", "-NOPERM", "-NOPERM"]) {
        let given = user.receive();
        assert!(given.starts_with(reply), "{given}");
    }
}

#[test]
fn a_gateway_follows_a_cluster_that_has_gone_back_to_old_folders() {
    let mut rig = Rig::start(3);
    let gateway = Gateway::start(&rig);
    assert_eq!(load_version(&mut gateway.wire(), 1), "shop");
    rig.cluster.kill_all().unwrap();
    let folders = [0, 1, 2].map(|it| (rig.cluster.data_dir(it), rig.path(&format!("old{it}"))));
    for (data, old) in &folders {
        let copied = std::process::Command::new("cp").arg("-a").args([data, old]).status();
        assert!(copied.unwrap().success());
    }
    rig.start_all();
    assert_eq!(rig.wire(0).call(SHOP), "OK");
    (2..60).for_each(|it| assert_eq!(load_version(&mut gateway.wire(), it), "shop"));
    rig.cluster.power_off_all().unwrap();
    for (data, old) in &folders {
        std::fs::remove_dir_all(data).and_then(|()| std::fs::rename(old, data)).unwrap();
    }
    rig.start_all();
    assert_says(&gateway.wire().call("auth shop secret"), "-WRONGPASS");
    assert_says(&gateway.wire().call("function list withcode"), "return 1 end");
    assert_eq!(gateway.wire().call("fcall version 1 seat"), "1");
}

#[test]
fn a_node_that_gets_no_maps_takes_no_plain_write_once_its_user_must_watch() {
    let mut rig = Setup::nodes(3).shim_and_proxies().start();
    let (leader, behind) = leader_and_other(&mut rig);
    let mut admin = rig.wire(leader);
    assert_eq!(admin.call(SHOP), "OK");
    let mut shop = as_shop(rig.wire(behind));
    let write =
        (0..100).map(|it| format!("set {it} ada")).find(|it| shop.call(it) == "OK").unwrap();

    rig.network.trouble(Trouble::Cut, |it| it.touches(behind) && it.plane == Plane::Control);
    assert_eq!(admin.call("acl setuser shop watch=required"), "OK");
    shop.send(&write);
    // The table holds the write until it has the new rules.
    sleep(Duration::from_millis(100));
    rig.network.heal();
    assert_says(&shop.receive(), "-");
}

#[test]
fn an_edit_that_waited_in_a_paused_process_never_follows_a_later_one_though_no_close_came() {
    let mut rig = Rig::start(5);
    let mut gateway = Gateway::start(&rig);
    // The leader that orders the later edits may be gone when the earlier ones wake.
    for is_leader_lost in [false, true] {
        let leader = rig.settle().raft_leader.unwrap();
        let [paused, other] = [1, 2].map(|it| (leader + it) % 5);
        let (mut admin, mut gone) =
            (rig.wire(other), [rig.wire(paused), rig.wire(paused), gateway.wire()]);
        assert_eq!(load_version(&mut admin, 1), "shop");
        gone.iter_mut().for_each(|it| assert_eq!(it.call("ping"), "PONG"));
        rig.cluster.pause(paused).unwrap();
        gateway.process.pause().unwrap();
        gone.iter_mut()
            .zip([SHOP, "acl setuser jobs", "function flush"])
            .for_each(|(it, line)| it.send(line));
        // Their clients time out, and make sure elsewhere. Neither edit has anything to change.
        sleep(Duration::from_secs(1));
        assert_eq!([admin.call("acl deluser shop"), load_version(&mut admin, 1)], ["0", "shop"]);
        if is_leader_lost {
            rig.cluster.kill(leader).unwrap();
        }

        rig.cluster.resume(paused).unwrap();
        gateway.process.signal(Signal::CONT).unwrap();
        let replies = gone.each_mut().map(Wire::receive);
        until("it answers", || admin.call("acl users").contains("default"));
        assert!(!admin.call("acl users").contains("shop"), "{replies:?}");
        assert_says(&admin.call("function list"), "version");
        assert!(
            is_leader_lost || !replies[1].contains("later change"),
            "nobody else has edited it"
        );
    }
}

#[test]
#[should_panic(expected = "known bug:")]
fn an_edit_whose_clients_close_is_lost_never_follows_a_later_one() {
    let mut rig = Rig::start(3);
    // A node that has just woken may refuse the edit for another reason.
    for _ in 0..10 {
        let (leader, paused) = leader_and_other(&mut rig);
        let (mut gone, mut admin) = (rig.wire(paused), rig.wire(leader));
        assert_eq!(gone.call("ping"), "PONG");
        rig.cluster.pause(paused).unwrap();
        gone.send(SHOP);
        assert_eq!([admin.call(SHOP), admin.call("acl deluser shop")], ["OK", "1"]);
        rig.cluster.resume(paused).unwrap();
        gone.receive();
        assert!(!admin.call("acl users").contains("shop"), "known bug: the deleted user is back");
    }
}

#[test]
fn a_deleted_user_gets_no_message_at_a_node_that_lacks_the_edit() {
    // The node closes its subscribers after a second, which a slow round can take.
    for _ in 0..10 {
        let mut rig = Setup::nodes(3).shim_and_proxies().start();
        let (leader, behind) = leader_and_other(&mut rig);
        let (mut admin, mut shop) = (rig.wire(leader), rig.wire(behind));
        assert_eq!(admin.call(SHOP), "OK");
        until("it logs in", || shop.call("auth shop secret") == "OK");
        until("it subscribes", || shop.call("subscribe news") == "subscribe news 1");
        rig.network.trouble(Trouble::Cut, |it| it.touches(behind) && it.plane == Plane::Control);
        assert_eq!(admin.call("acl deluser shop"), "1");
        (0..3).for_each(|node| drop(rig.wire(node).0.call(&["PUBLISH", "news", "secret"])));
        // Otherwise it would wait for 10 s, until its node gives up on the rules.
        sleep(Duration::from_millis(200));
        rig.network.heal();
        assert!(was_closed(&shop.0.receive()), "it goes by its node's old rules");
    }
}

#[test]
fn a_subscriber_misses_no_event_of_a_key_that_it_was_just_allowed() {
    let mut rig = Setup::nodes(3).shim_and_proxies().start();
    let (leader, behind) = leader_and_other(&mut rig);
    let (mut admin, mut writer) = (rig.wire(leader), rig.wire(behind));
    assert_eq!(admin.call(&format!("{SHOP} resetkeys")), "OK");
    let key = (0..100).find(|it| writer.call(&format!("del {it}")) == "0").unwrap();
    let mut shop = as_shop(rig.wire(behind));
    assert_says(&shop.call("subscribe __keyevent@0__:set"), "subscribe");

    rig.network.trouble(Trouble::Cut, |it| it.touches(behind) && it.plane == Plane::Control);
    assert_eq!(admin.call("acl setuser shop allkeys"), "OK");
    writer.call(&format!("set {key} ada"));
    // The event comes about 50 ms after the reply.
    sleep(Duration::from_millis(200));
    rig.network.heal();
    // On a slow machine the node counts as cut off, and closes its subscribers.
    let heard = shop.0.receive();
    let event = format!("message __keyevent@0__:set {key}");
    assert!(was_closed(&heard) || heard.is_ok_and(|it| show(&it) == event), "it is deaf, and open");
}

#[test]
fn named_subscribers_get_every_message_in_order_while_the_users_change() {
    let rig = Rig::start(3);
    let (gateway, mut admin) = (Gateway::start(&rig), rig.wire(0));
    assert_eq!(admin.call(SHOP), "OK");
    let mut subscribers = [rig.wire(1), gateway.wire(), gateway.wire()].map(as_shop);
    subscribers.iter_mut().for_each(|it| assert_eq!(it.call("subscribe news"), "subscribe news 1"));
    for number in 0..200 {
        admin.call(&format!("publish news {number}"));
        if number % 10 == 0 {
            assert_eq!(admin.call(&format!("acl setuser other >{number}")), "OK");
        }
    }
    for subscriber in &mut subscribers {
        (0..200).for_each(|it| assert_eq!(subscriber.receive(), format!("message news {it}")));
    }
}

#[test]
fn later_input_does_not_renew_an_edit_that_waits_in_a_paused_node() {
    let mut rig = Rig::start(3);
    let (leader, paused) = leader_and_other(&mut rig);
    let (mut gone, mut admin) = (rig.wire(paused), rig.wire(leader));
    assert_eq!(gone.call("ping"), "PONG");
    rig.cluster.pause(paused).unwrap();
    gone.send(SHOP);
    sleep(Duration::from_millis(1500));
    assert_eq!(admin.call("acl deluser shop"), "0");
    gone.send("ping");
    rig.cluster.resume(paused).unwrap();
    let reply = gone.receive();
    assert_eq!(admin.call("acl users"), "default", "{reply}");
}

#[test]
fn a_pipeline_of_edits_that_takes_seconds_is_served() {
    let mut rig = Setup::nodes(3).shim_and_proxies().start();
    let (_, other) = leader_and_other(&mut rig);
    rig.network.trouble(Trouble::Delay(Duration::from_millis(5)), |it| it.plane == Plane::Control);
    let (mut admin, lines) = (rig.wire(other), (0..100).map(|it| format!("acl setuser u{it}\n")));
    admin.0.send_raw(String::from_iter(lines).as_bytes()).unwrap();
    (0..100).for_each(|it| assert_eq!(admin.receive(), "OK", "{it}"));
}

#[test]
#[should_panic(expected = "known bug:")]
fn an_edit_that_waits_behind_a_blocking_command_never_follows_a_later_one() {
    let rig = Rig::start(1);
    // A busy machine can have the edit refused for another reason.
    for _ in 0..5 {
        let (mut kept, mut admin) = (rig.wire(0), rig.wire(0));
        kept.send("blpop gate 0");
        kept.send(SHOP);
        sleep(Duration::from_secs(2));
        assert_eq!([admin.call(SHOP), admin.call("acl deluser shop")], ["OK", "1"]);
        kept.send("ping");
        admin.call("rpush gate open");
        (0..3).for_each(|_| _ = kept.receive());
        assert!(!admin.call("acl users").contains("shop"), "known bug: the deleted user is back");
    }
}
