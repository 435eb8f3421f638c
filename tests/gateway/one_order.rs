//! Edits, logins, calls and messages take effect in one order, while nodes and a gateway fail (rules
//! U1 and U2). The seed is in `BRAIDSTREAM_EDITS_SEED`.

use std::thread::sleep;
use std::time::Duration;

use braidstream_chaos::edits::{Outcome, edit_through};
use braidstream_chaos::lab::network::Plane;
use braidstream_local::Signal;
use braidstream_peer::Trouble;
use braidstream_rig::{Rig, Setup, until};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::support::Gateway;

/// Longer than the clients wait.
const FAULT: Duration = Duration::from_millis(1200);

fn cause_fault(kind: u32, node: u32, rig: &mut Rig, gateway: &mut Gateway) {
    match kind {
        0 => rig.cluster.pause(node).unwrap(),
        1 => rig.cluster.kill(node).unwrap(),
        2 => rig.network.trouble(Trouble::Drop, |it| it.touches(node)),
        _ => gateway.process.pause().unwrap(),
    }
    sleep(FAULT);
    match kind {
        0 => rig.cluster.resume(node).unwrap(),
        1 => rig.cluster.start(node).unwrap(),
        2 => rig.network.heal(),
        _ => gateway.process.signal(Signal::CONT).unwrap(),
    }
}

#[test]
fn edits_logins_and_calls_have_one_order_through_faults() {
    let seed: u64 = std::env::var("BRAIDSTREAM_EDITS_SEED").map_or(0, |it| it.parse().unwrap());
    let mut rig = Setup::nodes(3).partitions(8).shim_and_proxies().start();
    let mut gateway = Gateway::start(&rig);
    let (nodes, gateways) = (rig.addresses(), [gateway.address.clone()]);
    let outcome = edit_through((&nodes, &gateways), seed, |histories| {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        for kind in (0..4).cycle().take(8) {
            for (history, outcome) in
                histories.iter().flat_map(|it| [(it, Outcome::Confirmed), (it, Outcome::Held)])
            {
                let before = history.count(outcome);
                until("edits and calls go on", || history.count(outcome) >= before + 5);
            }
            cause_fault(kind, random.random_range(0..3), &mut rig, &mut gateway);
            rig.wait_until(|it| it.raft_leader.is_some() && (0..3).all(|id| it.map.is_alive(id)));
        }
    });
    outcome.unwrap_or_else(|it| panic!("seed {seed}: {it:#}"));
}

/// The leader then has each edit long before most members do.
#[test]
fn no_request_goes_by_an_edit_that_only_the_leader_has() {
    let mut rig = Setup::nodes(3).partitions(8).shim_and_proxies().start();
    let leader = rig.settle().raft_leader.unwrap();
    let delay = Trouble::Delay(Duration::from_millis(15));
    rig.network.trouble(delay, |it| it.plane == Plane::Control);
    let nodes = [rig.addresses(), vec![rig.address(leader); 5]].concat();
    let outcome = edit_through((&nodes, &[]), 0, |[_, user]| {
        for count in 1..=60 {
            until("edits go on", || user.count(Outcome::Confirmed) >= count);
        }
    });
    outcome.unwrap();
}
