//! Dropping a backup's past.

use braidstream_backup::Time;

use crate::rig::{Site, contents, fill, node, now, say};

#[test]
fn old_segments_are_dropped_beside_a_follower_and_later_moments_stay() {
    let site = Site::new();
    let source = site.cluster(1, 4);
    let _follower = site.spawn(&format!("backup --to b --follow {}", node(&source)));
    site.wait_for_backup("b");
    let mut states = Vec::new();
    for round in 0..3 {
        fill(&source, &round.to_string());
        say(&source, [format!("DEL 0:sold:{round}"), format!("HSET 0:order:0 round {round}")]);
        states.push((contents(&source), site.wait_for_backup("b").1));
        // Keeps the next round clear of that moment.
        std::thread::sleep(std::time::Duration::from_millis(100));
    }
    let files = site.segments("b");
    site.run("backup --to b --drop-older-than 1h");
    assert_eq!(site.segments("b"), files);

    // The command's own start counts towards the age, so this lands at or after the first state.
    site.run(&format!("backup --to b --memory 1 --drop-older-than {}ms", now().0 - states[0].1.0));
    let (start, _) = site.spans("b")[0];
    assert!(!files[0].exists() && start >= states[0].1);
    let too_early = format!("restore --from b --until {} {}", Time(start.0 - 1), node(&source));
    site.refuses(&too_early, &format!("the nearest time that it has is {start}"));
    for (expected, time) in states.iter().filter(|(_, time)| *time >= start) {
        assert_eq!(&site.restored(&format!("--from b --until {time}")), expected);
    }

    site.run("backup --to b --drop-older-than 0s");
    assert_eq!(site.segments("b").len(), 1);
    say(&source, ["DEL 1:sold:1"]);
    site.wait_for_backup("b");
    site.run("backup --to b --check");
    assert_eq!(site.restored("--from b"), contents(&source));
}
