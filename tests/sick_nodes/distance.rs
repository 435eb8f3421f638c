//! Nodes that are well, and far apart.

use std::time::{Duration, Instant};

use braidstream_bench::client::{Client, hash_tags};
use braidstream_chaos::lab::network::Trouble;
use braidstream_rig::{Setup, actives_on};

use crate::under_load::{TIMEOUT, finish, start_with_load};

#[test]
fn waiting_for_the_members_time_is_no_queue() {
    let (rig, load) = start_with_load(Setup::nodes(3));
    rig.network.trouble(Trouble::Delay(Duration::from_millis(35)), |_| true);
    let (seed, end) = (rig.address(0), Instant::now() + Duration::from_secs(5));
    std::thread::scope(|scope| {
        for tag in hash_tags(32) {
            let (mut client, seed) = (Client::new(None, TIMEOUT), &seed);
            scope.spawn(move || {
                while Instant::now() < end {
                    client.call_via(seed, &["GET", &tag.to_string()]).unwrap();
                }
            });
        }
        while Instant::now() < end {
            let problems = rig.status().problems.join("; ");
            assert!(!problems.contains("its tables kept requests waiting"), "{problems}");
            std::thread::sleep(Duration::from_millis(200));
        }
    });
    finish(rig, load);
}

/// A handover takes two round trips, which is more than its first attempt gets.
#[test]
fn a_node_is_drained_between_far_racks() {
    // With few partitions, each has writes in flight at all times.
    let (rig, load) = start_with_load(Setup::nodes(3).partitions(4));
    let far = (rig.status().raft_leader.unwrap() + 1) % 3;
    rig.network.trouble(Trouble::Delay(Duration::from_millis(100)), |_| true);
    let epochs = || rig.status().map.partitions().map(|(_, it)| it.assignment.epoch).sum::<u64>();
    let (before, actives) = (epochs(), actives_on(&rig.status(), far) as u64);
    rig.run(&format!("drain {far}"));
    assert_eq!(actives_on(&rig.status(), far), 0);
    assert!(epochs() <= before + actives, "an election followed a handover that had failed");
    finish(rig, load);
}
