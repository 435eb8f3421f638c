use std::collections::BTreeSet;

use braidstream_rig::{PATIENCE, Rig, until};

use crate::support::SHUFFLE;

#[test]
fn clusterscan_misses_no_key_through_moves_and_a_kill() {
    let mut rig = Rig::start(4);
    let mut keys = BTreeSet::new();
    // Each tag has more keys than one step visits.
    for tag in 0..16 {
        let section = Vec::from_iter((0..1_500).map(|n| format!("{{{tag}}}{n}")));
        assert_eq!(rig.prepare(&format!("MSET {} v", section.join(" v "))), "OK");
        keys.extend(section);
    }
    let (mut cursor, mut found, mut steps) = ("0".to_owned(), BTreeSet::new(), 0);
    while steps == 0 || cursor != "0" {
        steps += 1;
        match steps {
            3 | 8 | 14 | 21 => drop(rig.run(SHUFFLE)),
            27 => {
                rig.cluster.kill(3).unwrap();
                rig.cluster.start(3).unwrap();
                rig.cluster.wait_healthy(PATIENCE).unwrap();
            }
            _ => {}
        }
        until("the next page comes", || {
            let page = rig.try_say(&format!("CLUSTERSCAN {cursor}"));
            let Some(page) = page.filter(|page| !page.starts_with('-')) else { return false };
            let mut words = page.split_whitespace().map(str::to_owned);
            cursor = words.next().unwrap();
            found.extend(words);
            true
        });
    }
    assert!(steps > 27 && found == keys, "{} of {} in {steps} steps", found.len(), keys.len());
}
