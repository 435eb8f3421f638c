//! Whether a folder still has all that was synced.

use braidstream_log::{FakeDisk, SyncMark};

use crate::model::{Model, entry, kind, load_tiny};

fn commit(model: &mut Model) -> SyncMark {
    model.append(&[(0, entry(kind::CHANGE, 1, 0))]);
    model.commit().unwrap();
    model.open.log.sync_mark()
}

fn keeps_origin(disk: &FakeDisk, mark: SyncMark, seed: u64) -> bool {
    let mut loaded = load_tiny(disk, seed, 1).unwrap();
    let is_whole = loaded.continue_from(mark);
    assert_eq!(loaded.store.origin(), loaded.log.sync_mark().origin);
    assert_eq!(loaded.store.origin() == mark.origin, is_whole);
    is_whole
}

#[test]
fn only_a_log_that_reaches_the_mark_keeps_its_origin() {
    let mut model = Model::new(1);
    commit(&mut model);
    let older = model.disk.fork();
    let mark = commit(&mut model);
    // The second load stands for the start after one that was killed before its first sync.
    assert!(keeps_origin(&model.disk, mark, 7) && keeps_origin(&model.disk, mark, 8));
    assert!(!keeps_origin(&older, mark, 9) && !keeps_origin(&FakeDisk::new(), mark, 9));

    let mut other = Model::new(2);
    while commit(&mut other).position < mark.position {}
    assert!(!keeps_origin(&other.disk, mark, 9));
}

/// As when a node runs for a while with another boot record, and then with the first again.
#[test]
fn a_log_that_has_only_gone_forward_reaches_the_mark_after_checkpoints() {
    let mut model = Model::new(1);
    let mark = commit(&mut model);
    for _ in 0..3 {
        model.reload(0);
        model.run(2000).unwrap();
    }
    let loaded = load_tiny(&model.disk, 7, 1).unwrap();
    assert!(loaded.reaches(mark));
    assert!(!loaded.reaches(SyncMark { position: mark.position + 1, ..mark }));
}
