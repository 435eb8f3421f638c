//! Nodes that are well, and far apart.

use std::time::{Duration, Instant};

use braidstream_bench::client::{Client, hash_tags};
use braidstream_chaos::lab::network::Trouble;

use crate::rig::{PATIENCE, Rig};

#[test]
fn waiting_for_the_members_time_is_no_queue() {
    let rig = Rig::start(3, |_| {});
    rig.lab.network.trouble(Trouble::Delay(Duration::from_millis(35)), |_| true);
    let (seed, end) = (rig.lab.cluster.client_address(0), Instant::now() + Duration::from_secs(5));
    std::thread::scope(|scope| {
        for tag in hash_tags(32) {
            let (mut client, seed) = (Client::new(None, PATIENCE), &seed);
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
    rig.finish();
}
