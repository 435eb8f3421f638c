//! Lookups in a run on real file systems.

use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use rustix::event::{EventfdFlags, eventfd};

use super::*;
use crate::files::Files;
use crate::image_file::ImageWriter;
use crate::{FileName, Folder, Identity, Options};

const SEATS: u64 = 20_000;
/// It is a collection's head.
const QUEUE: u64 = 7_000;

fn with_seat<T>(seat: u64, visit: impl FnOnce(Entry) -> T) -> T {
    let (key, mut value) = (format!("seat:{seat:06}"), format!("buyer {:090}", seat / 2));
    let kind = if seat == QUEUE { 3 } else { u8::from(!seat.is_multiple_of(9)) };
    value.truncate(usize::from(kind) * 99);
    let (key, value, deadline) = (key.as_bytes(), value.as_bytes(), (kind == 1).then_some(seat));
    visit(Entry { key, subkey: None, seqno: 1 + seat, deadline, kind, value, existed: false })
}

fn run_in(folder: &Path) -> Arc<Run> {
    let folder = Folder::open(folder, Identity { cluster: 1, node: 0, partitions: 1 }).unwrap();
    let files = Files::new(Arc::new(folder), Options::new(1, 0), 0);
    let mut run = RunWriter::new(Footer { seqno: SEATS, ..Footer::default() });
    (0..SEATS).for_each(|seat| with_seat(seat, |entry| run.push(&entry)));
    run.finish();
    let mut writer = ImageWriter::new(&files);
    let mut layer = writer.end();
    std::iter::from_fn(|| run.take_block()).for_each(|it| writer.put_run_block(&mut layer, &it));
    writer.end_layer(&mut layer);
    writer.write().unwrap();
    let run = Run::open(&files, layer, None).unwrap();
    // Only this opens the file.
    run.read(run.block_count() - 1).unwrap();
    run
}

fn block_of(run: &Run, seat: u64) -> usize {
    with_seat(seat, |entry| run.seek(entry.key, None))
}

struct Numbered(usize, Lookup);

impl AsMut<Lookup> for Numbered {
    fn as_mut(&mut self) -> &mut Lookup {
        &mut self.1
    }
}

/// The seats that each request finds. Their entries are checked.
fn look_up(run: &Arc<Run>, requests: &[&[u64]]) -> Vec<Vec<u64>> {
    let lookups = requests.iter().enumerate().map(|(number, seats)| {
        let mut lookup = Lookup::default();
        for &seat in *seats {
            with_seat(seat, |entry| lookup.add(run, block_of(run, seat), entry.key));
        }
        Numbered(number, lookup)
    });
    let (mut queue, bell) = (LookupQueue::default(), eventfd(0, EventfdFlags::empty()).unwrap());
    queue.start(lookups.collect(), bell.as_fd());
    let mut ended = queue.collect();
    while ended.len() < requests.len() {
        rustix::io::read(&bell, &mut [0; 8]).unwrap();
        ended.extend(queue.collect());
    }
    assert_eq!(run.files.disk.read_delay().unfinished, Duration::ZERO);
    ended.sort_by_key(|it| it.0);
    let seats_in = |entries: DataBlock| {
        let mut seats = Vec::from_iter((0..entries.len()).map(|at| {
            let found = entries.entry(at);
            with_seat(found.seqno - 1, |entry| assert_eq!(found, entry));
            found.seqno - 1
        }));
        seats.sort();
        seats
    };
    ended.into_iter().map(|it| seats_in(it.1.into_entries())).collect()
}

fn on_each_medium(check: impl Fn(&Arc<Run>, &Path)) {
    for folder in [braidstream_folders::in_memory(), braidstream_folders::on_disk()] {
        check(&run_in(folder.path()), folder.path());
    }
}

#[test]
fn each_request_gets_its_own_entries() {
    on_each_medium(|run, _| {
        let requests: [&[u64]; _] =
            [&[0], &[9, 10, 11], &[1, 5_000, 12_345], &[5_000], &[5_000, 5_001], &[SEATS - 1]];
        assert_eq!(look_up(run, &requests), requests);
        assert_eq!(look_up(run, &[&[300, SEATS + 1]]), [[300]]);
    });
}

#[test]
fn a_block_is_cached_only_if_it_is_read_again_or_has_a_wanted_head() {
    on_each_medium(|run, _| {
        let reads_of = |seat| {
            let before = run.files.block_reads.load(Relaxed);
            look_up(run, &[&[seat]]);
            run.files.block_reads.load(Relaxed) - before
        };
        assert_eq!([500; 3].map(reads_of), [1, 1, 0]);
        assert_eq!([QUEUE; 2].map(reads_of), [1, 0]);
        assert_eq!(look_up(run, &[&[500, QUEUE]]), [[500]]);
    });
}

#[test]
fn lookups_show_how_quickly_the_disk_reads() {
    on_each_medium(|run, _| {
        let least = || run.files.disk.read_delay().least;
        // The reads that opened the run are soon forgotten.
        while !least().is_zero() {
            std::thread::sleep(Duration::from_millis(100));
        }
        for seat in [1_000, 2_000, 3_000, 4_000] {
            look_up(run, &[&[seat]]);
        }
        assert!(!least().is_zero());
    });
}

#[test]
fn a_late_look_at_ended_reads_is_not_held_against_the_disk() {
    let folder = braidstream_folders::on_disk();
    let (run, late) = (run_in(folder.path()), Duration::from_millis(60));
    let (mut queue, bell) = (LookupQueue::default(), eventfd(0, EventfdFlags::empty()).unwrap());
    // Only a read that has ended by the first look tells anything.
    let mut has_ended_by_then = |&seat: &u64| {
        let mut lookup = Lookup::default();
        with_seat(seat, |entry| lookup.add(&run, block_of(&run, seat), entry.key));
        queue.start(vec![Numbered(0, lookup)], bell.as_fd());
        let looks = std::iter::repeat_with(|| {
            std::thread::sleep(late);
            queue.collect()
        });
        looks.take_while(Vec::is_empty).count() == 0
    };
    assert_eq!((0..SEATS).step_by(200).filter(&mut has_ended_by_then).take(4).count(), 4);
    assert!(run.files.disk.read_delay().least < late / 2);
}

#[test]
fn a_bad_block_gives_nothing_and_is_left_for_a_read_to_report() {
    on_each_medium(|run, folder| {
        let (bad, name) = (block_of(run, 2_000), FileName::Checkpoint(run.layer.file));
        let file =
            std::fs::File::options().write(true).open(folder.join(name.to_string())).unwrap();
        file.write_all_at(b"!", run.part(bad).end - 1).unwrap();
        file.set_len(run.part(block_of(run, 15_000)).end - 1).unwrap();
        file.sync_all().unwrap();
        assert_eq!(look_up(run, &[&[1_000, 2_000], &[15_000, 16_000]]), [vec![1_000], vec![]]);
        assert!(!run.is_damaged() && run.read(bad).is_err() && run.is_damaged());
    });
}

#[test]
fn whole_blocks_are_the_cached_ones_and_come_all_or_not_at_all() {
    let folder = braidstream_folders::in_memory();
    let run = run_in(folder.path());
    let (list, held) = (run.due_blocks()[0].number, run.read(3).unwrap());
    let lookup = || Lookup::of_blocks(&[3, 7, list].map(|it| (Arc::clone(&run), it))).unwrap();
    let (mut ended, mut given_up) = (lookup(), lookup());
    assert!(given_up.take_cached(0) && given_up.into_blocks().is_none());
    ended.run();
    let (blocks, cached) = (ended.into_blocks().unwrap(), |it| run.cached(it).unwrap());
    assert!(
        blocks.iter().map(Arc::as_ptr).eq([held, cached(7), cached(list)].iter().map(Arc::as_ptr))
    );
}

#[test]
fn a_key_is_told_from_those_that_begin_like_it_and_from_rows() {
    // All words of up to five letters, of which a block has some. Each of those has some as its rows.
    let word =
        |bits: u32| Vec::from_iter((0..bits.ilog2()).map(|at| b'a' + (bits >> at & 1) as u8));
    let mut words = Vec::from_iter((1..64).map(word));
    words.sort();
    for step in 1..6 {
        let (present, mut encoder) =
            (Vec::from_iter(words.iter().skip(step).step_by(step)), data::Encoder::default());
        let entry = |key| {
            let (subkey, deadline, existed) = Default::default();
            Entry { key, subkey, seqno: 1, deadline, kind: 1, value: key, existed }
        };
        encoder.start(present[0]);
        for key in &present {
            encoder.push(&entry(key));
            words
                .iter()
                .step_by(9)
                .for_each(|it| encoder.push(&Entry { subkey: Some(it), ..entry(key) }));
        }
        for key in &words {
            assert_eq!(
                Entries(&encoder.bytes).find(key),
                present.contains(&key).then(|| entry(key))
            );
        }
    }
}

#[test]
fn a_file_is_closed_with_its_last_run() {
    let folder = braidstream_folders::in_memory();
    let run = run_in(folder.path());
    let (files, number) = (Arc::clone(&run.files), run.layer.file);
    assert!(files.kept.get(number).is_some());
    drop(run);
    assert!(files.kept.get(number).is_none());
}
