//! Group commit, and failures of the log.

use braidstream_log::Error;

use crate::model::{Model, entry, kind};

#[test]
fn queued_batches_share_one_sync_and_their_buffers_come_back() {
    let mut model = Model::new(1);
    (0..3).for_each(|_| model.append(&[(0, entry(kind::CHANGE, 1, 0))]));
    model.commit().unwrap();
    assert_eq!((model.synced, model.stats().syncs, model.stats().queued_bytes), (3, 1, 0));
    let recycled = model.open.store.append(Vec::new(), 4);
    assert!(recycled.is_empty() && recycled.capacity() > 0);
    model.commit().unwrap();
    assert_eq!((model.synced, model.stats().syncs), (4, 1));
}

#[test]
fn a_failed_sync_is_reported_once_and_never_retried() {
    let mut model = Model::new(1);
    model.append(&[(0, entry(kind::CHANGE, 1, 0))]);
    model.disk.fail_next_sync();
    assert!(matches!(model.commit(), Err(Error::Io(_))));
    model.run(200).unwrap();
    assert_eq!(model.synced, 0);
}

#[test]
fn a_full_disk_says_so_and_loses_nothing_synced() {
    let mut model = Model::new(1);
    model.disk.set_capacity(Some(1500));
    let error = model.run(1000).unwrap_err();
    assert!(error.to_string().contains("is full"), "{error}");
    model.disk.set_capacity(None);
    assert_eq!(model.reload(model.synced), []);
}
