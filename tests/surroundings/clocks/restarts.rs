//! After all nodes were down, the wrong clocks are the first to come back.

use std::thread::sleep;
use std::time::Duration;

use super::sale::{FIVE_MINUTES, Sale};
use super::{TEN_MINUTES, set_clock, wait_for_time};
use crate::rig::Rig;

#[test]
fn three_wrong_clocks_of_eight_do_not_set_the_time_by_starting_first() {
    let mut rig = Rig::running(8);
    let sale = Sale::open(&rig);
    sale.sell(FIVE_MINUTES);
    // The Raft voters, which can change the map without the rest.
    let first = rig.start_all().nodes[0].raft_voters.clone();
    let wrong = &first[..3];
    wrong.iter().for_each(|&node| set_clock(&rig, node, TEN_MINUTES));
    rig.lab.cluster.kill_all().unwrap();
    first.iter().for_each(|&node| rig.lab.cluster.start(node).unwrap());
    rig.wait_until(|status| status.raft_leader.is_some());
    sleep(Duration::from_secs(5));
    sale.check();

    let problems = rig.start_all().problems;
    sale.close_in_service();
    for node in rig.lab.cluster.ids() {
        let is_blamed = problems.iter().any(|it| it.contains(&format!("node {node} has a clock")));
        assert_eq!(is_blamed, wrong.contains(&node), "node {node}: {problems:?}");
    }
    wrong.iter().for_each(|&node| set_clock(&rig, node, 0));
    wait_for_time(&mut rig, 0);
}
