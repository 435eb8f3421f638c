//! Damage is reported, leaves no hole, is remembered, and can be repaired.

use std::collections::BTreeSet;

use braidstream_log::{Cause, Damage, Disk, FileName, encode_frame, parse_segment};
use rand::RngExt;
use rand::seq::IndexedRandom;

use crate::model::{Digest, Model, entry, for_each_seed, kind, load_tiny};

/// Commits twice more, so that no batch with entries is in the log's last frame.
fn seal(model: &mut Model) -> usize {
    model.commit().unwrap();
    model.commit().unwrap();
    let synced = model.synced;
    let spare = load_tiny(&Default::default(), 0, 1).unwrap().log;
    std::mem::replace(&mut model.open.log, spare).close().unwrap();
    synced
}

/// Any harm but cutting off the end of the log, which no store can tell from an old disk.
fn harm(model: &mut Model) {
    let files = model.disk.list().unwrap();
    let &(name, length) = files.choose(&mut model.random).unwrap();
    let is_segment = |name: &&FileName| matches!(name, FileName::Segment(_));
    let is_newest = model.files().iter().rev().filter(is_segment).take(2).any(|at| *at == name);
    let offset = model.random.random_range(0..length.max(1)) as usize;
    match model.random.random_range(0..8) {
        0 => model.disk.lose(name),
        1 => model.disk.set_unreadable(Some(name)),
        2 if !is_newest => model.disk.edit(name, |bytes| bytes.truncate(offset)),
        _ if length > 0 => model.disk.edit(name, |bytes| bytes[offset] ^= 0x10),
        _ => {}
    }
}

#[test]
fn synced_batches_are_never_lost_without_a_mark() {
    let mut causes = BTreeSet::new();
    for_each_seed(2000, |mut model| {
        for _ in 0..6 {
            let steps = model.random.random_range(0..300);
            model.run(steps).unwrap();
            let synced = seal(&mut model);
            harm(&mut model);
            causes.extend(model.reload(synced).iter().map(|damage| match damage.cause {
                Cause::File(FileName::Segment(_)) => "segment",
                Cause::File(FileName::Checkpoint(_)) => "checkpoint",
                _ => "manifest",
            }));
            model.disk.set_unreadable(None);
            if model.random.random() {
                let steps = model.random.random_range(0..2) * 100;
                model.run(steps).unwrap();
                model.lose_power();
                assert_eq!(model.reload(model.synced), [], "old damage was reported again");
            }
        }
    });
    assert_eq!(causes.len(), 3);
}

#[test]
fn a_crash_while_loading_does_not_hide_damage() {
    for_each_seed(3000, |mut model| {
        model.run(200).unwrap();
        let synced = seal(&mut model);
        harm(&mut model);
        model.disk.fail_after(Some(model.random.random_range(0..20)));
        _ = load_tiny(&model.disk, model.random.random(), 1);
        model.lose_power();
        model.open = load_tiny(&model.disk, model.random.random(), 1).unwrap();
        let copies = model.open.copies.clone();
        model.accept(synced, |partition| copies[partition].damaged);
    });
}

#[test]
fn any_corruption_after_a_power_loss_leaves_no_hole() {
    for_each_seed(2000, |mut model| {
        for _ in 0..4 {
            model.run(150).unwrap();
            model.lose_power();
            for _ in 0..model.random.random_range(1..4) {
                model.disk.corrupt(model.random.random());
            }
            model.reload(0);
        }
    });
}

#[test]
fn a_bad_frame_keeps_the_prefix_and_later_repairs_replay() {
    let mut model = Model::new(1);
    (0..3).for_each(|_| model.change(0));
    let prefix = model.states[1][0];
    model.disk.edit(FileName::Segment(1), |bytes| bytes[150] ^= 1);
    let damage = model.reload(3);
    assert_eq!(model.latest()[0], Digest { damaged: true, ..prefix });
    assert_eq!(
        damage[0].to_string(),
        "the log is missing or corrupt in or just after log-0000000001; \
         partitions affected: 5, [0, 1, 2, 3, 4]"
    );

    model.append(&[(0, entry(kind::REPAIR, 0, 0))]);
    model.change(0);
    assert_eq!(model.reload(2), []);
    assert!(!model.latest()[0].damaged && model.latest()[1].damaged);
}

#[test]
fn losing_any_number_of_the_newest_segments_is_damage() {
    for lost in 1..=3 {
        let mut model = Model::new(1);
        (0..7).for_each(|_| model.change(0));
        model.files().iter().rev().take(lost).for_each(|name| model.disk.lose(*name));
        assert_eq!(model.reload(7).len(), 1);
    }
}

#[test]
fn an_interrupted_load_does_not_cover_up_missing_segments() {
    for changes in 0..20 {
        let mut model = Model::new(1);
        (0..7).for_each(|_| model.change(0));
        model.files().iter().rev().take(2).for_each(|name| model.disk.lose(*name));
        model.disk.fail_after(Some(changes));
        _ = load_tiny(&model.disk, 2, 1);
        model.lose_power();
        assert!(load_tiny(&model.disk, 3, 1).unwrap().copies[0].damaged, "change {changes}");
    }
}

#[test]
fn a_refused_entry_resets_only_its_partition() {
    let mut model = Model::new(1);
    model.change(1);
    model.append(&[(1, entry(kind::REFUSED, 0, 0)), (2, entry(kind::CHANGE, 9, 0))]);
    model.change(1);
    assert_eq!(model.reload(3), [Damage { cause: Cause::Refused, partitions: vec![1] }]);
    assert_eq!(model.latest()[1], Digest { damaged: true, ..Digest::default() });
    model.change(1);
    assert_eq!(model.reload(1), []);
}

#[test]
fn one_bad_copy_of_the_manifest_costs_nothing() {
    let mut model = Model::new(1);
    model.change(0);
    model.disk.edit(FileName::Manifest, |bytes| bytes[40] ^= 1);
    assert_eq!(model.reload(1), []);
}

#[test]
fn a_flipped_bit_drops_exactly_the_frame_that_holds_it() {
    let frames = [(0, vec![1; 32]), (32, vec![2; 640]), (672, vec![])];
    let encoded = frames.clone().map(|(position, payload)| encode_frame(position, &payload));
    assert_eq!(parse_segment(&encoded.concat()).unwrap(), frames);
    for (index, frame) in encoded.iter().enumerate() {
        for bit in 0..frame.len() * 8 {
            let (mut harmed, mut expected) = (encoded.clone(), frames.to_vec());
            harmed[index][bit / 8] ^= 1 << (bit % 8);
            expected.remove(index);
            assert_eq!(parse_segment(&harmed.concat()).unwrap(), expected);
        }
    }
}
