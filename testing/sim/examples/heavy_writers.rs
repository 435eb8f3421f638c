//! What a loader and other clients get on slow disks, late disks and narrow lines.

use braidstream_replication::{Millis, NodeId};
use braidstream_sim::{Load, Rates, Scenario};

const DURATION: Millis = 8_000;
const MB: u64 = 1_000_000;

fn main() -> anyhow::Result<()> {
    let disk = |rate| Rates { disk: rate * MB, ..Rates::UNLIMITED };
    let line = |rate| Rates { uplink: rate * MB, ..Rates::UNLIMITED };
    // Each has the nodes, the partitions that the loader writes, the rates, and the longest sync.
    let cases = [
        ("disks of 4 MB/s", 3, 12, disk(4), 1),
        ("disks of 10 MB/s", 3, 12, disk(10), 1),
        ("disks of 40 MB/s", 3, 12, disk(40), 1),
        ("8 nodes, disks of 10 MB/s", 8, 12, disk(10), 1),
        ("the same, one partition", 8, 1, disk(10), 1),
        ("syncs of up to 300 ms", 3, 12, Rates::UNLIMITED, 300),
        ("syncs of up to 600 ms", 3, 12, Rates::UNLIMITED, 600),
        ("10 MB/s and up to 300 ms", 3, 12, disk(10), 300),
        ("uplinks of 3 MB/s", 3, 12, line(3), 1),
        ("uplinks of 10 MB/s", 3, 12, line(10), 1),
        ("8 nodes, uplinks of 3 MB/s", 8, 12, line(3), 1),
        ("the same, one partition", 8, 1, line(3), 1),
    ];
    println!("| Case | Seed | Values stored | Refused | Small writes | Failed | p50 | p99 |");
    for (name, nodes, loaded, rates, sync_delay) in cases {
        let scenario = (0..nodes as NodeId)
            .fold(Scenario::new(nodes, 24), |it, node| it.rates(0, node, rates))
            .delays(1, sync_delay)
            .load(Load::writes((0..24).step_by(2).take(loaded)).pool(32, 500_000))
            .load(Load::writes((1..24).step_by(2)).pool(8, 100));
        // Other traffic keeps the links busy that the loader does not use.
        let others = Load { value_bytes: 3_000, ..Load::writes((1..24).step_by(2)) };
        let scenario = if nodes > 3 { scenario.load(others) } else { scenario };
        for seed in 0..2 {
            let outcome = scenario.run(seed, DURATION)?;
            let (loader, small) = (&outcome.loads[0], &outcome.loads[1]);
            let [stored, written] = [loader, small].map(|it| it.successes());
            let [refused, failed] = [loader, small].map(|it| it.failures());
            let [p50, p99] = [50, 99].map(|percentile| small.latency(percentile, 0));
            println!(
                "| {name} | {seed} | {stored} | {refused} | {written} | {failed} | {p50} | {p99} |"
            );
        }
    }
    Ok(())
}
