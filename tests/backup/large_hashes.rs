//! Restoring hashes that are near the limit of their size.

use braidstream_local::Cluster;

use crate::rig::{PATIENCE, Site, contents, node, say};

/// What the keys take, once all of them count.
fn memory_bytes(cluster: &mut Cluster, at_least: u64) -> u64 {
    let status =
        cluster.wait_until(PATIENCE, |it| it.nodes[0].usage.memory_bytes >= at_least).unwrap();
    status.nodes[0].usage.memory_bytes
}

#[test]
fn restored_hashes_take_no_more_memory_than_they_did() {
    let site = Site::new();
    let (mut source, mut target) = (site.cluster(1, 2), site.cluster(1, 2));
    // Sizes that a hash which grew piece by piece would round up by different amounts.
    let sizes = [12_000, 13_000, 14_000, 16_000];
    let lines = sizes.map(|size| {
        let fields = (0..size).map(|seat| format!(" {seat} {}", "x".repeat(500)));
        format!("HSET map:{size}{}", String::from_iter(fields))
    });
    say(&source, lines);
    site.run(&format!("backup --to b {}", node(&source)));
    site.run(&format!("restore --from b {}", node(&target)));
    assert!(contents(&target) == contents(&source));

    let values = 500 * sizes.iter().sum::<u64>();
    let [before, after] = [&mut source, &mut target].map(|it| memory_bytes(it, values));
    assert!(after <= before + before / 100, "{before} bytes became {after}");
}
