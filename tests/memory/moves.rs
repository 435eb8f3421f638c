//! Moves that wait for room.

use std::process::Command;
use std::time::Duration;

use braidstream_cluster::Rebalance;
use braidstream_rig::program;
use braidstream_runtime::admin::ClusterStatus;

use crate::cases::fill_to;
use crate::limits::{Size, TIMEOUT, limited, set_limits, usage};
use crate::writer::{Request, send_each, spread_key};

const SIZE: Size = Size::SHORT;
/// The controller has heard of a write by then.
const REPORTING_TIME: Duration = Duration::from_secs(2);

fn is_waiting(status: &ClusterStatus) -> bool {
    status.healthy
        && status.moves.running == 0
        && status.problems.iter().any(|it| it.contains("wait for room"))
}

#[test]
fn a_node_that_returns_with_an_empty_disk_stays_within_its_limit() {
    let mut rig = limited(5, SIZE.partitions, SIZE.limit).start();
    fill_to(&rig, 5, 85);
    std::thread::sleep(REPORTING_TIME);
    let removal = Rebalance::EvenOut { add: Vec::new(), remove: vec![4] };
    rig.cluster.admin().rebalance(removal, false).unwrap();
    rig.wait_until(is_waiting);
    rig.cluster.kill(0).unwrap();
    std::fs::remove_dir_all(rig.cluster.data_dir(0)).unwrap();
    rig.cluster.start(0).unwrap();
    let has_refilled = |it: &ClusterStatus| {
        it.node(0).is_some_and(|it| it.actives > 0 && it.usage.data_bytes > SIZE.limit / 2)
    };
    let is_over = |it: &ClusterStatus| it.nodes[0].usage.data_bytes > SIZE.limit / 100 * 95;
    let has_ended = |it: &ClusterStatus| is_over(it) || (has_refilled(it) && is_waiting(it));
    let status = rig.wait_until(has_ended);
    assert!(!is_over(&status), "moves took the room of its own copies");
    let hold = |number| Some(Request::set(&spread_key(&rig, "hold", number), "buyer"));
    assert_eq!(send_each(&rig, SIZE.partitions.into(), hold), 0);
}

#[test]
fn a_rebalance_ends_and_says_why_when_the_added_node_has_filled() {
    let mut rig = limited(3, SIZE.partitions, SIZE.limit).start();
    fill_to(&rig, 3, 50);
    std::thread::sleep(REPORTING_TIME);
    let cluster = &mut rig.cluster;
    let id = cluster.add_node().unwrap();
    cluster.edit_config(id, |it| set_limits(it, SIZE.limit / 4)).unwrap();
    cluster.start(id).unwrap();
    let (seed, new) = (cluster.client_address(0), cluster.client_address(id));
    let rebalance = |words: &[&str]| {
        let mut command = Command::new("timeout");
        command.arg(TIMEOUT.as_secs().to_string()).arg(program());
        command.args(["rebalance", "--node", &seed]).args(words).output().unwrap()
    };
    let output = rebalance(&["--add", &new]);
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(
        output.status.code() == Some(1) && said.contains("no room for them on node 3"),
        "{said}"
    );
    assert_eq!(rig.status().moves.remaining(), 0);

    let delete = |number| {
        let key = spread_key(&rig, "sold", number);
        Some(Request::new(&key, &["DEL", &key]))
    };
    assert_eq!(send_each(&rig, usage(&rig).iter().map(|it| it.keys).sum(), delete), 0);
    rig.wait_until(|it| it.map.assigned_bytes()[&0] < SIZE.limit / 100);
    let output = rebalance(&[]);
    assert!(output.status.success(), "{output:?}");
    assert_eq!(rig.status().map.partitions_using(id).count(), 48);
}
