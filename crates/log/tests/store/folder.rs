//! Real files and threads.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use braidstream_log::{
    Disk, Error, Event, FakeDisk, FileName, Folder, Identity, LoadProgress, Loaded, Offer, Options,
    Threads, load,
};
use braidstream_replication::journal::{Image, Replay, put_entry};

use crate::model::{Digest, PARTITIONS, entry, kind, load_tiny};

const IDENTITY: Identity = Identity { cluster: u128::MAX - 7, node: 3, partitions: PARTITIONS };
const PATIENCE: Duration = Duration::from_secs(60);

#[test]
fn threads_log_checkpoint_and_reload_on_real_files() {
    let root = tempfile::tempdir().unwrap();
    let options = Options {
        segment_bytes: 64 << 10,
        transfer_bytes: 8 << 10,
        checkpoint_file_bytes: 32 << 10,
        log_floor_bytes: 128 << 10,
        ..Options::new(PARTITIONS, 1)
    };
    let mut expected = [Digest::default(); PARTITIONS];
    for loading_threads in [1, 2, 8] {
        let folder = Folder::open(root.path().join("new/data"), IDENTITY).unwrap();
        let (progress, watch) = (LoadProgress::default(), folder.watch());
        let Loaded { copies, damage, mut store, log, checkpointer, .. } =
            load::<Digest, _>(folder, options, loading_threads, &progress).unwrap();
        assert_eq!((&copies[..], &damage[..]), (&expected[..], &[][..]));
        assert_eq!(progress.bytes_done(), progress.bytes_total());
        assert_eq!(progress.bytes_total() > 0, loading_threads > 1);

        let (sender, events) = mpsc::channel();
        let threads = Threads::spawn(log, checkpointer, move |event| _ = sender.send(event));
        let mut token = 0;
        while store.monitor().stats().checkpoints_done < 2 {
            token += 1;
            let (partition, mut batch) = (token as usize % PARTITIONS, Vec::new());
            let change = entry(kind::CHANGE, token, token as usize * 997 % 20_000);
            put_entry(&mut batch, partition as u16, &change);
            expected[partition].replay(&change).unwrap();
            store.append(batch, token);
            watch.check().expect("the store's own work is no change");
            loop {
                match events.recv_timeout(PATIENCE).unwrap() {
                    Event::Synced(..) => break,
                    Event::Failed(error) => panic!("{error}"),
                    Event::ImageWanted
                    | Event::Damaged(_)
                    | Event::CommitTook(_)
                    | Event::LogFull(_) => {}
                }
                while let Some(wanted) = store.wanted_image().map(|it| it.partition) {
                    let image =
                        Digest { parts_missing: 400, imaged: 0, ..expected[usize::from(wanted)] };
                    store.supply_image(wanted, Offer::Image(Box::new(image)));
                }
            }
        }
        drop(threads.unwrap());
        let stats = store.monitor().stats();
        assert_eq!(stats.syncs, token);
        assert!(stats.sync_micros > 0);
    }
}

/// It is ready when it is asked for the fourth time, and then tells how soon that followed the third.
struct LateImage {
    asked_at: Vec<Instant>,
    waits: mpsc::Sender<Duration>,
}

impl Image for LateImage {
    fn is_ready(&mut self) -> bool {
        self.asked_at.push(Instant::now());
        self.asked_at.len() >= 4
    }

    fn next_entry(&mut self, out: &mut Vec<u8>) -> bool {
        _ = self.waits.send(self.asked_at[3] - self.asked_at[2]);
        Digest::default().next_entry(out)
    }
}

/// A busy machine can lengthen any wait, so one short one is enough.
#[test]
fn a_round_does_not_sleep_for_milliseconds_on_each_image() {
    let Loaded { mut store, log, checkpointer, .. } = load_tiny(&FakeDisk::new(), 1, 1).unwrap();
    let _threads = Threads::spawn(log, checkpointer, |_| {}).unwrap();
    let ((sender, waits), began) = (mpsc::channel(), Instant::now());
    for token in 1.. {
        let mut batch = Vec::new();
        put_entry(&mut batch, 0, &entry(kind::CHANGE, token, 4096));
        store.append(batch, token);
        std::thread::sleep(Duration::from_millis(10));
        if store.wanted_image().is_some() {
            let image = LateImage { asked_at: Vec::new(), waits: sender.clone() };
            store.supply_image(0, Offer::Image(Box::new(image)));
            if waits.recv_timeout(PATIENCE).unwrap() < Duration::from_millis(2) {
                return;
            }
        }
        assert!(began.elapsed() < PATIENCE, "every wait for an image took 2 ms or more");
    }
}

#[test]
fn threads_report_a_failure_once() {
    let disk = FakeDisk::new();
    let Loaded { mut store, log, checkpointer, .. } = load_tiny(&disk, 1, 1).unwrap();
    let (sender, events) = mpsc::channel();
    let threads = Threads::spawn(log, checkpointer, move |event| _ = sender.send(event));
    disk.fail_next_sync();
    store.append(vec![0, 0], 1);
    assert!(matches!(events.recv_timeout(PATIENCE), Ok(Event::Failed(_))));
    store.append(vec![0, 0], 2);
    drop(threads.unwrap());
    assert!(events.recv().is_err());
}

#[test]
fn a_folder_in_use_is_refused() {
    let root = tempfile::tempdir().unwrap();
    let first = Folder::open(&root, IDENTITY).unwrap();
    assert!(matches!(Folder::open(&root, IDENTITY), Err(Error::Locked(_))));
    drop(first);
    Folder::open(&root, IDENTITY).unwrap();
}

#[test]
fn another_nodes_folder_is_refused() {
    let root = tempfile::tempdir().unwrap();
    assert_eq!(Folder::identity(&root).unwrap(), None);
    Folder::open(&root, IDENTITY).unwrap();
    for other in [
        Identity { cluster: 1, ..IDENTITY },
        Identity { node: 4, ..IDENTITY },
        Identity { partitions: 64, ..IDENTITY },
    ] {
        let message = Folder::open(&root, other).unwrap_err().to_string();
        assert!(message.ends_with(&format!("belongs to {IDENTITY}, but this is {other}")));
    }
    assert_eq!(Folder::identity(&root).unwrap(), Some(IDENTITY));
}

#[test]
fn a_newer_or_unidentified_folder_is_refused() {
    let root = tempfile::tempdir().unwrap();
    let identity = root.path().join("identity.json");
    fs::write(&identity, r#"{"format": 8, "owner": []}"#).unwrap();
    assert!(matches!(Folder::open(&root, IDENTITY), Err(Error::UnknownFormat { found: 8, .. })));
    fs::write(&identity, "{").unwrap();
    assert!(matches!(Folder::open(&root, IDENTITY), Err(Error::UnknownOwner { .. })));
    fs::remove_file(&identity).unwrap();
    fs::write(root.path().join("manifest"), "").unwrap();
    assert!(matches!(Folder::open(&root, IDENTITY), Err(Error::UnknownOwner { .. })));
}

#[test]
fn a_folder_of_format_1_is_marked_as_format_3_even_after_an_interrupted_attempt() {
    let root = tempfile::tempdir().unwrap();
    let (path, cluster) = (root.path().join("identity.json"), IDENTITY.cluster);
    let old = format!(r#"{{"format": 1, "cluster": "{cluster:x}", "node": 3, "partitions": 5}}"#);
    fs::write(&path, &old).unwrap();
    fs::write(root.path().join("identity.json.new"), r#"{"format": 2, "clu"#).unwrap();
    assert!(Folder::open(&root, Identity { node: 4, ..IDENTITY }).is_err());
    assert_eq!(Folder::identity(&root).unwrap(), Some(IDENTITY));
    assert_eq!(fs::read_to_string(&path).unwrap(), old);

    Folder::open(&root, IDENTITY).unwrap().watch().check().unwrap();
    assert!(fs::read_to_string(&path).unwrap().contains(r#""format": 7"#));
    assert_eq!(Folder::identity(&root).unwrap(), Some(IDENTITY));
}

#[test]
fn only_the_owner_can_read_the_data() {
    let root = tempfile::tempdir().unwrap();
    let (path, segment) = (root.path().join("data"), FileName::Segment(1));
    Folder::open(&path, IDENTITY).unwrap().create(segment).unwrap();
    for path in [path.join(segment.to_string()), path] {
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o077, 0, "{path:?}");
    }
}

#[test]
fn a_folder_can_be_listed_and_checked_while_a_segment_is_renamed() {
    use braidstream_log::{Disk, FileName::Segment};

    let root = tempfile::tempdir().unwrap();
    let folder = Folder::open(root.path().join("data"), IDENTITY).unwrap();
    folder.create(Segment(0)).unwrap();
    folder.create(Segment(1)).unwrap();
    std::thread::scope(|scope| {
        let rename = |at| folder.rename(Segment(at), Segment(at + 1)).unwrap();
        let renaming = scope.spawn(move || (1..3_000).for_each(rename));
        while !renaming.is_finished() {
            assert!(folder.list().unwrap().contains(&(Segment(0), 0)));
            folder.watch().check().unwrap();
        }
    });
}

#[test]
fn a_checkpoint_beneath_an_arriving_snapshot_is_no_foreign_change() {
    let root = tempfile::tempdir().unwrap();
    let options = Options { log_floor_bytes: 128 << 10, ..Options::new(PARTITIONS, 1) };
    let open = || {
        let folder = Folder::open(root.path(), IDENTITY).unwrap();
        (folder.watch(), load::<Digest, _>(folder, options, 1, &LoadProgress::default()).unwrap())
    };
    let (watch, Loaded { mut store, mut log, mut checkpointer, .. }) = open();
    let (mut expected, mut token) = (Digest::default(), 0);
    // The log stays in one segment, so each round reads the file that is being written.
    while store.monitor().stats().checkpoints_done < 2 {
        let kind = if token == 0 { kind::SNAPSHOT_START } else { kind::SNAPSHOT_CHUNK };
        let (chunk, mut batch) = (entry(kind, token, 40_000), Vec::new());
        put_entry(&mut batch, 0, &chunk);
        expected.replay(&chunk).unwrap();
        token += 1;
        store.append(batch, token);
        log.write().unwrap();
        log.sync().unwrap();
        while checkpointer.step().unwrap() {}
        while let Some(wanted) = store.wanted_image().map(|it| it.partition) {
            let is_start = |entry: &[u8]| entry[0] == kind::SNAPSHOT_START;
            let offer = match wanted {
                0 if store.takes_image_beneath() => Offer::Beneath(Box::new(expected), is_start),
                0 => Offer::Busy,
                _ => Offer::NoCopy,
            };
            store.supply_image(wanted, offer);
        }
        watch.check().expect("the store's own work is no change");
    }
    drop((store, log, checkpointer));
    assert_eq!(open().1.copies[0], expected);
}

#[test]
fn reading_a_file_hides_no_foreign_change() {
    let root = tempfile::tempdir().unwrap();
    let (folder, segment) = (Folder::open(&root, IDENTITY).unwrap(), FileName::Segment(1));
    folder.create(segment).unwrap();
    let foreign = fs::File::open(root.path().join(segment.to_string())).unwrap();
    foreign.set_modified(std::time::UNIX_EPOCH).unwrap();
    folder.open_to_read(segment).unwrap();
    assert!(matches!(folder.watch().check(), Err(Error::Changed { how: "modified", .. })));
}

/// Whether a check fails, if another program changes a file `during` a commit or else after it.
fn notices_a_change_to_the_open_file(during: bool) -> bool {
    let root = tempfile::tempdir().unwrap();
    let (folder, segment) = (Folder::open(&root, IDENTITY).unwrap(), FileName::Segment(1));
    let file = folder.create(segment).unwrap();
    let commit = |between: &dyn Fn()| {
        file.truncate(0).unwrap();
        between();
        file.sync().unwrap();
    };
    // A write would set the time too, but perhaps to the same tick.
    let foreign = fs::File::open(root.path().join(segment.to_string())).unwrap();
    let change = || foreign.set_modified(std::time::UNIX_EPOCH).unwrap();
    commit(&|| {});
    commit(&|| {});
    folder.watch().check().unwrap();
    if during {
        commit(&change)
    } else {
        change()
    }
    commit(&|| {});
    folder.watch().check().is_err()
}

#[test]
fn a_foreign_write_to_the_open_file_is_noticed_though_commits_follow() {
    assert!(notices_a_change_to_the_open_file(false));
}

#[test]
#[should_panic(expected = "known bug:")]
fn a_foreign_write_during_a_commit_is_noticed() {
    assert!(notices_a_change_to_the_open_file(true), "known bug: the write goes unnoticed");
}
