//! Crashes and power losses lose nothing synced, and are never taken for damage.

use braidstream_log::{FakeDisk, FileName};
use rand::RngExt;

use crate::model::{Digest, Model, PARTITIONS, entry, for_each_seed, kind, load_tiny};

#[test]
fn power_loss_before_any_disk_operation_keeps_all_synced_batches() {
    for seed in 0..12 {
        for changes in 0.. {
            let mut model = Model::new(seed);
            model.disk.fail_after(Some(changes));
            if model.run(600).is_ok() {
                assert!(model.stats().checkpoints_done >= 2);
                break;
            }
            model.lose_power();
            assert_eq!(model.reload(model.synced), [], "seed {seed}, change {changes}");
        }
    }
}

#[test]
fn repeated_kills_and_power_losses_keep_everything_synced_or_loaded() {
    for_each_seed(1500, |mut model| {
        for _ in 0..8 {
            model.disk.fail_after(Some(model.random.random_range(0..120)));
            let steps = model.random.random_range(0..400);
            _ = model.run(steps);
            // Some restarts die in the middle of loading.
            loop {
                if model.random.random() {
                    model.lose_power();
                }
                if model.random.random_ratio(2, 3) {
                    break;
                }
                model.disk.fail_after(Some(model.random.random_range(0..16)));
                _ = load_tiny(&model.disk, model.random.random(), 1);
            }
            model.disk.fail_after(None);
            assert_eq!(model.reload(model.synced), []);
        }
    });
}

#[test]
fn power_losses_keep_the_entries_of_copies_that_give_no_image() {
    for_each_seed(300, |mut model| {
        for _ in 0..6 {
            model.disk.fail_after(Some(model.random.random_range(0..1500)));
            _ = model.run_without_images(4000);
            model.lose_power();
            model.disk.fail_after(None);
            assert_eq!(model.reload(model.synced), []);
        }
    });
}

#[test]
fn an_interrupted_first_start_is_not_damage() {
    for (changes, seed) in (0..16).flat_map(|changes| (0..20).map(move |seed| (changes, seed))) {
        let disk = FakeDisk::new();
        disk.fail_after(Some(changes));
        _ = load_tiny(&disk, seed, 1);
        disk.power_loss(seed);
        assert_eq!(load_tiny(&disk, seed, 1).unwrap().copies, [Digest::default(); PARTITIONS]);
    }
}

#[test]
fn a_torn_frame_that_later_reads_intact_stays_gone() {
    let mut model = Model::new(1);
    model.change(0);
    model.append(&[(0, entry(kind::CHANGE, 7, 0))]);
    model.open.log.write().unwrap();
    let flip = |disk: &FakeDisk| disk.edit(FileName::Segment(1), |bytes| bytes[100] ^= 1);
    flip(&model.disk);
    let before_the_tear = model.states[1];
    assert_eq!(model.reload(1), []);
    assert_eq!(model.latest(), before_the_tear);

    flip(&model.disk);
    model.change(0);
    assert_eq!(model.reload(1), []);
}

#[test]
#[should_panic(expected = "synced data was lost")]
fn the_model_notices_an_old_disk() {
    let mut model = Model::new(1);
    let old_disk = model.disk.fork();
    model.change(0);
    model.disk = old_disk;
    model.reload(model.synced);
}
