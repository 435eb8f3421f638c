//! A gateway takes a watch along to the next active (rule W11).

use braidstream_rig::{Rig, Setup, Wire};

use crate::support::Gateway;

fn watcher(gateway: &Gateway, seat: &str) -> (Wire, String) {
    let mut wire = gateway.wire();
    assert_eq!([wire.call("auth watch any"), wire.call(&format!("watch {seat}"))], ["OK", "OK"]);
    (wire, seat.to_owned())
}

fn buy((mut wire, seat): (Wire, String)) -> String {
    assert_eq!([wire.call("multi"), wire.call(&format!("set {seat} ann"))], ["OK", "QUEUED"]);
    wire.call("exec")
}

/// Of three watched seats, one stays free, one is sold, and one is held and released.
fn assert_watches_outlast(rig: &mut Rig, gateway: &Gateway, event: impl FnOnce(&mut Rig)) {
    let mut rival = gateway.wire();
    rival.call("del {a}free {a}sold");
    let buyers = ["{a}free", "{a}sold", "{a}released"].map(|seat| watcher(gateway, seat));
    assert_eq!(rival.call("mset {a}sold bob {a}released bob"), "OK");
    assert_eq!(rival.call("del {a}released"), "1");
    for round in 0..10 {
        let keys = Vec::from_iter((0..500).map(|it| format!("{{a}}cached:{round}:{it}")));
        assert_eq!(rival.call(&format!("mset {} 1", keys.join(" 1 "))), "OK");
        assert_eq!(rival.call(&format!("del {}", keys.join(" "))), "500");
    }
    event(rig);
    assert_eq!(buyers.map(buy), ["OK", "Null", "Null"]);
}

#[test]
fn a_watch_outlasts_other_keys_deletions_a_drain_and_a_kill() {
    let mut rig = Setup::nodes(4).partitions(8).start();
    let gateway = Gateway::start(&rig);
    assert_watches_outlast(&mut rig, &gateway, |_| {});
    let first = rig.active_of("{a}");
    assert_watches_outlast(&mut rig, &gateway, |rig| _ = rig.run(&format!("drain {first}")));
    rig.run(&format!("drain --undo {first}"));
    rig.settle();
    assert_watches_outlast(&mut rig, &gateway, |rig| {
        let active = rig.active_of("{a}");
        rig.cluster.kill(active).unwrap();
    });
}

/// Its client may have read, after the watch, a write that is now lost.
#[test]
fn a_forced_election_ends_a_watch() {
    let mut rig = Setup::nodes(5).partitions(16).start();
    let gateway = Gateway::start(&rig);
    let mut seats = (0..16).map(|partition| rig.key(partition, "seat"));
    let seat = seats.find(|seat| !rig.holders(seat)[..2].contains(&0)).unwrap();
    let (buyer, lost) = (watcher(&gateway, &seat), rig.holders(&seat));
    rig.cluster.pause(lost[1]).unwrap();
    lost[..2].iter().for_each(|&node| rig.cluster.kill(node).unwrap());
    rig.wait_until(|status| status.waiting.iter().any(|it| it.nodes.len() == 2));
    rig.run("force-election --accept-data-loss");
    rig.wait_until(|status| status.without_active == 0);
    assert_eq!(gateway.wire().call(&format!("get {seat}")), "Null");
    assert_eq!(buy(buyer), "Null");
    assert_eq!(buy(watcher(&gateway, &seat)), "OK");
}
