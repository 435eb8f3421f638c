//! What checkpoint rounds write, and what they reclaim.

use braidstream_log::{FileName, Offer};
use braidstream_replication::journal::Image;

use crate::model::{Model, PARTITIONS, entry, kind, load_tiny};

fn change_until_rounds_done(model: &mut Model, partitions: &[usize], rounds: u64) {
    for partition in partitions.iter().cycle().take(10_000) {
        if model.stats().checkpoints_done >= rounds {
            return;
        }
        model.change(*partition);
    }
    panic!("checkpoints stalled");
}

fn change_until_a_round_waits_for(model: &mut Model, busy: u16, partitions: &[usize]) {
    model.busy = Some(busy);
    for partition in partitions.iter().cycle().take(100) {
        model.change(*partition);
        if model.stats().checkpoint_running {
            while model.supply() | model.open.checkpointer.step().unwrap() {}
            return;
        }
    }
    panic!("no round began");
}

#[test]
fn disk_use_levels_off() {
    let mut model = Model::new(1);
    let mut peak_of = |changes: usize| {
        let used = (0..changes).map(|index| {
            model.change(index % PARTITIONS);
            model.disk.used_bytes()
        });
        used.max().unwrap()
    };
    let (early, late) = (peak_of(300), peak_of(5000));
    assert!(late <= early + 1024, "{early} grew to {late}");
}

#[test]
fn restarts_alone_do_not_pile_up_files() {
    let mut model = Model::new(1);
    for _ in 0..50 {
        model.change(0);
        model.reload(1);
    }
    assert!(model.files().len() < 12, "{:?}", model.files());
}

#[test]
fn an_idle_partition_is_written_once_and_does_not_pin_the_log() {
    let mut model = Model::new(1);
    model.change(4);
    change_until_rounds_done(&mut model, &[0], 20);
    assert_eq!(model.images_supplied, [20, 0, 0, 0, 1]);
    assert!(model.stats().log_bytes < 2048);
    assert_eq!(model.reload(model.synced), []);
}

#[test]
fn a_small_idle_image_is_moved_out_of_a_dead_file() {
    let mut model = Model::new(1);
    model.gives_deltas = false;
    model.change(0);
    change_until_rounds_done(&mut model, &[4], 1);
    assert!(model.files().contains(&FileName::Checkpoint(0)));
    change_until_rounds_done(&mut model, &[4], 5);
    assert!(!model.files().contains(&FileName::Checkpoint(0)));
    assert_eq!(model.images_supplied[0], 2);
}

#[test]
fn a_small_idle_image_stays_until_a_merge_leaves_its_file_dead() {
    let mut model = Model::new(1);
    model.change(0);
    while model.images_supplied[4] - model.deltas_supplied[4] < 2 {
        assert!(model.images_supplied[0] <= 1 && model.stats().checkpoints_done < 6);
        model.change(4);
    }
    let merged_in = model.stats().checkpoints_done;
    change_until_rounds_done(&mut model, &[4], merged_in + 2);
    assert!(!model.files().contains(&FileName::Checkpoint(0)));
    assert_eq!(model.images_supplied[0], 2);
}

#[test]
fn a_partition_that_is_busy_for_a_moment_is_asked_again() {
    let mut model = Model::new(1);
    change_until_a_round_waits_for(&mut model, 0, &[0, 1]);
    assert_eq!((model.stats().checkpoints_done, model.images_supplied), (0, [0, 1, 0, 0, 0]));
    model.busy = None;
    change_until_rounds_done(&mut model, &[1], 1);
    assert_eq!(model.images_supplied, [1, 1, 0, 0, 0]);
    assert_eq!(model.reload(model.synced), []);
}

#[test]
fn a_partition_that_stays_busy_does_not_pin_the_log() {
    let mut model = Model::new(1);
    model.busy = Some(0);
    for index in 0..2000 {
        model.change(usize::from(index % 50 > 0));
        assert!(model.stats().log_bytes < 4096);
    }
    assert_eq!(model.images_supplied[0], 0);
    model.lose_power();
    assert_eq!(model.reload(model.synced), []);
}

#[test]
fn hung_tables_do_not_pin_the_log_and_give_whole_images_if_they_wake() {
    for hung in [vec![0], vec![0, 1, 2, 3]] {
        let mut model = Model::new(1);
        change_until_rounds_done(&mut model, &[0, 1, 2, 3, 4], 2);
        model.hung = hung;
        for index in 0..2000 {
            model.change(if index < 200 { index % PARTITIONS } else { 4 });
            assert!(model.stats().log_bytes < 8192);
        }
        let before_waking = model.disk.fork();
        let copies = load_tiny(&before_waking, 1, 1).unwrap().copies;
        assert_eq!(copies, model.latest());
        model.hung.clear();
        let rounds = model.stats().checkpoints_done;
        change_until_rounds_done(&mut model, &[0, 1, 2, 3, 4], rounds + 2);
        assert_eq!(model.reload(model.synced), []);
    }
}

/// The image of a table that failed before it could be frozen.
struct Abandoned;

impl Image for Abandoned {
    fn is_ready(&mut self) -> bool {
        false
    }

    fn has_failed(&self) -> bool {
        true
    }

    fn next_entry(&mut self, _: &mut Vec<u8>) -> bool {
        unreachable!("it is not ready")
    }
}

#[test]
fn a_round_ends_without_an_abandoned_image_though_nothing_more_is_logged() {
    let mut model = Model::new(1);
    change_until_rounds_done(&mut model, &[0], 2);
    model.append(&[(0, entry(kind::CHANGE, 1, 40))]);
    model.commit().unwrap();
    model.open.store.set_memory_short(true);
    while model.open.checkpointer.step().unwrap() {}
    model.open.store.supply_image(0, Offer::Image(Box::new(Abandoned)));
    while model.open.checkpointer.step().unwrap() {}
    assert_eq!(model.stats().checkpoints_done, 3);
    model.lose_power();
    assert_eq!(model.reload(model.synced), []);
}

#[test]
fn the_carried_layers_of_a_copy_that_stays_busy_are_merged() {
    let mut model = Model::new(1);
    model.busy = Some(0);
    for index in 0..6000 {
        model.change(usize::from(index % 20 > 0));
        assert!(model.files().len() < 150, "at {index}");
    }
    assert!(model.stats().checkpoints_done > 200);
    assert_eq!(model.reload(model.synced), []);
}

#[test]
fn a_copy_that_takes_one_snapshot_after_another_keeps_only_the_last_few() {
    let mut model = Model::new(1);
    let mut peak_of = |snapshots: u64| {
        let used = (0..snapshots * 30).map(|step| {
            let kinds: &[u8] = match step % 30 {
                0 => &[kind::SNAPSHOT_END, kind::SNAPSHOT_START],
                _ => &[kind::SNAPSHOT_CHUNK],
            };
            model.append(&kinds.iter().map(|&it| (0, entry(it, step, 40))).collect::<Vec<_>>());
            model.change(1);
            model.disk.used_bytes()
        });
        used.max().unwrap()
    };
    let (early, late) = (peak_of(20), peak_of(200));
    assert!(late <= early + early / 4, "{early} grew to {late}");
    assert_eq!(model.reload(model.synced), []);
}

#[test]
fn the_log_counts_only_what_was_written_to_it_across_restarts() {
    let mut model = Model::new(1);
    for changes in 1..=12 {
        // No round runs.
        model.append(&[(0, entry(kind::CHANGE, 1, 40))]);
        model.commit().unwrap();
        assert_eq!(model.stats().log_bytes, changes * 96);
        if changes > 7 {
            model.reload(model.synced);
            assert_eq!(model.stats().log_bytes, changes * 96);
        }
    }
}

#[test]
fn carried_entries_keep_a_mark_of_damage_and_its_repair() {
    for is_repaired in [false, true] {
        let mut model = Model::new(1);
        model.busy = Some(0);
        (0..3).for_each(|_| model.change(0));
        model.disk.edit(FileName::Segment(1), |bytes| bytes[150] ^= 1);
        assert_eq!(model.reload(3).len(), 1);
        model.append(&[(0, entry(if is_repaired { kind::REPAIR } else { kind::CHANGE }, 1, 0))]);
        change_until_rounds_done(&mut model, &[0, 1], 3);
        assert_eq!(model.reload(model.synced), []);
        assert_eq!((model.latest()[0].damaged, model.images_supplied[0]), (!is_repaired, 0));
    }
}

#[test]
fn entries_are_not_carried_out_of_a_log_that_has_rotted() {
    let mut model = Model::new(1);
    model.busy = Some(0);
    (0..3).for_each(|_| model.change(0));
    model.disk.edit(FileName::Segment(1), |bytes| bytes[150] ^= 1);
    (0..100).for_each(|_| model.change(1));
    assert_eq!(model.stats().checkpoints_done, 0);
    model.busy = None;
    change_until_rounds_done(&mut model, &[1], 1);
    assert_eq!(model.reload(model.synced), []);
}

#[test]
fn most_images_are_deltas_and_some_are_merged() {
    let mut model = Model::new(1);
    change_until_rounds_done(&mut model, &[4], 40);
    assert!((20..38).contains(&model.deltas_supplied[4]), "{:?}", model.deltas_supplied);
    assert_eq!(model.reload(model.synced), []);
}

#[test]
fn a_log_that_compresses_well_is_checkpointed_as_often() {
    let mut model = Model::new(1);
    for _ in 0..4 {
        model.append(&[(0, entry(kind::CHANGE, 1, 5_000))]);
        model.commit().unwrap();
        while model.supply() | model.open.checkpointer.step().unwrap() {}
    }
    assert_eq!(model.stats().checkpoints_done, 3);
}

#[test]
fn a_round_starts_when_much_data_is_deleted() {
    let mut model = Model::new(1);
    model.open.store.set_data_bytes(1 << 20);
    change_until_rounds_done(&mut model, &[4], 1);
    model.append(&[(4, entry(kind::DROP, 0, 0))]);
    model.commit().unwrap();
    model.open.store.set_data_bytes(0);
    while model.supply() | model.open.checkpointer.step().unwrap() {}
    assert_eq!(model.stats().checkpoint_bytes, 0);
}

#[test]
fn an_interrupted_round_resumes_without_rewriting_published_images() {
    let mut model = Model::new(1);
    change_until_a_round_waits_for(&mut model, 0, &[0, 3, 4]);
    // Entries newer than their images would make a fresh round want these two again.
    model.append(&[3, 4].map(|partition| (partition, entry(kind::CHANGE, 1, 40))));
    model.commit().unwrap();
    model.lose_power();
    model.reload(model.synced);
    (model.busy, model.images_supplied) = (None, [0; PARTITIONS]);
    while model.stats().checkpoints_done == 0 {
        assert!(model.supply() | model.open.checkpointer.step().unwrap());
    }
    assert_eq!(model.images_supplied, [1, 0, 0, 0, 0]);
}

#[test]
fn only_a_few_images_are_frozen_at_a_time() {
    let mut model = Model::new(1);
    for index in 0..40 {
        model.append(&[(index % PARTITIONS, entry(kind::CHANGE, 1, 40))]);
        model.commit().unwrap();
    }
    model.open.checkpointer.step().unwrap();
    assert_eq!((0..PARTITIONS).filter(|_| model.supply()).count(), 3);
}

#[test]
fn the_log_is_freed_as_a_round_proceeds() {
    let mut model = Model::new(1);
    model.gives_deltas = false;
    let mut freed_early = 0;
    // Each image follows the last by a segment or two.
    for value in 0..100 {
        for partition in 0..PARTITIONS {
            model.append(&[(partition, entry(kind::CHANGE, value, 100))]);
            model.commit().unwrap();
        }
        let before = model.stats();
        model.supply();
        while model.open.checkpointer.step().unwrap() {}
        let after = model.stats();
        if after.checkpoints_done == before.checkpoints_done && after.log_bytes < before.log_bytes {
            freed_early += 1;
            let loaded = load_tiny(&model.disk.fork(), value, 1).unwrap();
            assert_eq!((&loaded.copies[..], loaded.damage), (&model.latest()[..], vec![]));
        }
    }
    assert!(freed_early >= 10, "only {freed_early} files freed any of the log");
}

#[test]
fn the_log_from_before_a_restart_is_freed_as_a_round_proceeds_too() {
    let mut freed_early = 0;
    for restart_at in 20..40 {
        let mut model = Model::new(restart_at);
        model.gives_deltas = false;
        for value in 0..restart_at {
            for partition in 0..PARTITIONS {
                model.append(&[(partition, entry(kind::CHANGE, value, 100))]);
                model.commit().unwrap();
            }
            model.supply();
            while model.open.checkpointer.step().unwrap() {}
        }
        model.reload(model.synced);
        let loaded_bytes = model.stats().log_bytes;
        while model.open.checkpointer.step().unwrap() {}
        while model.supply() {
            while model.open.checkpointer.step().unwrap() {}
            let stats = model.stats();
            if stats.checkpoints_done == 0 && stats.log_bytes < loaded_bytes {
                freed_early += 1;
                let loaded = load_tiny(&model.disk.fork(), restart_at, 1).unwrap();
                assert_eq!((&loaded.copies[..], loaded.damage), (&model.latest()[..], vec![]));
            }
        }
    }
    assert!(freed_early >= 10, "only {freed_early} files freed any of the log");
}
