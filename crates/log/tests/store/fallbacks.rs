//! A log or manifest that one start cannot read, and a later one can.

use braidstream_log::{Disk, Error, FakeDisk, FileName, LoadProgress, Options, Restore, load};
use braidstream_replication::Malformed;
use braidstream_replication::journal::{Replay, Standing};

use crate::model::{Digest, Model, PARTITIONS};

#[derive(Default)]
struct WithStanding(Digest);

impl Restore for WithStanding {}

impl Replay for WithStanding {
    fn replay(&mut self, entry: &[u8]) -> Result<(), Malformed> {
        self.0.replay(entry)
    }

    fn mark_damaged(&mut self) {
        self.0.mark_damaged();
    }

    fn standing(&self) -> Option<Standing> {
        Some(Standing { end: (0, self.0.hash), is_damaged: self.0.damaged })
    }
}

fn start(disk: &FakeDisk, seed: u64) -> Result<Vec<Digest>, Error> {
    let loaded = load(disk.clone(), Options::tiny(PARTITIONS, seed), 1, &LoadProgress::default())?;
    Ok(loaded.copies.iter().map(|&WithStanding(digest)| digest).collect())
}

/// The disks that a power loss before each of a start's changes, or after the last, may leave.
fn after_cut_starts(disk: &FakeDisk, unreadable: Option<FileName>, seed: u64) -> Vec<FakeDisk> {
    let mut disks = Vec::new();
    loop {
        let (cut, changes) = (disk.fork(), disks.len() as u64);
        cut.set_unreadable(unreadable);
        cut.fail_after(Some(changes));
        let copies = start(&cut, seed);
        cut.power_loss(seed + changes);
        cut.fail_after(None);
        cut.set_unreadable(None);
        disks.push(cut);
        if let Ok(copies) = copies {
            assert!(unreadable.is_none() || copies.iter().any(|it| it.damaged));
            return disks;
        }
    }
}

#[test]
fn no_power_loss_costs_what_a_start_could_not_read() {
    for seed in 0..5 {
        let mut model = Model::new(seed);
        (0..100 + seed as usize).for_each(|change| model.change(change % PARTITIONS));
        let names = model.disk.list().unwrap().into_iter().map(|(name, _)| name);
        let mut segments = Vec::from_iter(names.filter(|it| matches!(it, FileName::Segment(_))));
        segments.sort();
        let head = segments[segments.len() - 2];
        for name in [FileName::Manifest, head] {
            for damaged in after_cut_starts(&model.disk, Some(name), 100 + seed) {
                for disk in after_cut_starts(&damaged, None, 200 + seed) {
                    // This one may only finish what the damaged start began.
                    start(&disk, 299).unwrap();
                    assert_eq!(start(&disk, 300).unwrap(), model.latest(), "{name}, seed {seed}");
                }
            }
        }
    }
}
