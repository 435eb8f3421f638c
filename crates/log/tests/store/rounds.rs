//! What checkpoint rounds write, and what they reclaim.

use braidstream_log::FileName;

use crate::model::{Model, PARTITIONS, entry, kind};

fn change_until_rounds_done(model: &mut Model, partitions: &[usize], rounds: u64) {
    for partition in partitions.iter().cycle().take(10_000) {
        if model.stats().checkpoints_done >= rounds {
            return;
        }
        model.change(*partition);
    }
    panic!("checkpoints stalled");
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
    model.change(0);
    change_until_rounds_done(&mut model, &[4], 1);
    assert!(model.files().contains(&FileName::Checkpoint(0)));
    change_until_rounds_done(&mut model, &[4], 5);
    assert!(!model.files().contains(&FileName::Checkpoint(0)));
    assert_eq!(model.images_supplied[0], 2);
}

#[test]
fn a_busy_partition_holds_the_round_open_and_is_asked_again() {
    let mut model = Model::new(1);
    model.busy = Some(0);
    (0..100).for_each(|index| model.change(index % 2));
    assert_eq!((model.stats().checkpoints_done, model.images_supplied), (0, [0, 1, 0, 0, 0]));
    model.busy = None;
    change_until_rounds_done(&mut model, &[1], 1);
    assert_eq!(model.reload(model.synced), []);
}

#[test]
fn an_interrupted_round_resumes_without_rewriting_published_images() {
    let mut model = Model::new(1);
    model.busy = Some(0);
    (0..100).for_each(|index| model.change([0, 3, 4][index % 3]));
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
