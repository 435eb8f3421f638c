//! Runs that stay on disk: merges, transfers, the scrubber and a disk that fills.

mod model;

use std::collections::BTreeSet;

use braidstream_log::run::{Census, IsValid};
use braidstream_log::{Disk, Error, FakeDisk, FileName, Options, Stats};
use rand::RngExt;

use self::model::{Change, Model, PARTITIONS, load_sized, load_tiny, read};

#[test]
fn power_loss_before_any_disk_operation_of_a_merge_or_an_install_loses_nothing() {
    for changes in 0.. {
        let mut model = Model::new(1);
        model.disk.fail_after(Some(changes));
        if model.run(1_500).is_ok() {
            return assert!(
                model.stats().merges_done >= 3 && model.stats().received_run_bytes > 1_000
            );
        }
        model.lose_power();
    }
}

#[test]
fn merges_keep_keys_rows_and_their_counts_through_repeated_power_losses() {
    for seed in 0..60 {
        let mut model = Model::new(seed);
        for _ in 0..8 {
            model.disk.fail_after(Some(model.random.random_range(0..800)));
            assert!(model.run(10_000).is_err());
            model.lose_power();
        }
    }
}

#[test]
fn stacks_stay_shallow_and_one_that_is_held_stays_readable() {
    let mut model = Model::new(1);
    (0..200).for_each(|key| model.change(key, false));
    let held = model.open.copies[0].stack.clone();
    let before = read(held.runs());
    for key in 200..2_000 {
        model.change(key, false);
        assert!(model.stats().deepest_stack <= 12);
    }
    assert!(model.stats().checkpoints_done > 60 && !before.is_empty());
    assert_eq!(read(held.runs()), before);
    model.check();
}

#[test]
fn rounds_are_longer_only_while_most_keys_have_deadlines() {
    let mut model = Model::new(1);
    let [most, few, none] = [2, 1, 0].map(|with_deadlines| {
        for (partition, table) in model.open.copies.iter_mut().enumerate() {
            table.deadline = (partition < with_deadlines).then_some(1);
        }
        let before = model.stats().checkpoints_done;
        (0..600).for_each(|key| model.change(key, false));
        model.stats().checkpoints_done - before
    });
    assert!(most > 0 && 4 * most < 3 * few.min(none), "{most}, {few} and {none} rounds");
}

#[test]
fn deleting_a_collection_frees_its_rows() {
    let mut model = Model::new(1);
    for row in 0..500 {
        model.append(0, Change { key: 0, row: Some(row), deletes: false });
        model.settle();
    }
    let before = model.stats().checkpoint_bytes;
    model.open.store.set_memory_short(true);
    model.change(0, true);
    assert!(model.stats().checkpoint_bytes < before / 50, "{:?}", model.stats());
    model.check();
}

#[test]
fn purged_tombstones_that_hide_nothing_are_waste() {
    let mut model = Model::new(1);
    (0..300).for_each(|key| model.change(key, false));
    let before = model.stats().checkpoint_bytes;
    let [kept, purged] = [(true, 300..4_000), (false, 4_000..4_050)].map(|(keeps, keys)| {
        model.open.copies.iter_mut().for_each(|table| table.keeps_tombstones = keeps);
        keys.for_each(|key| [false, true].into_iter().for_each(|it| model.change(key, it)));
        model.stats().checkpoint_bytes * 100 / before
    });
    assert!(kept > 250 && purged < 160, "the files took {kept}%, and then {purged}%");
}

#[test]
fn the_purged_tombstones_of_an_idle_partition_are_freed() {
    let mut model = Model::new(1);
    model.open.copies[0].keeps_tombstones = true;
    for (key, deletes) in (0..2_000).flat_map(|key| [(key, false), (key, true)]) {
        model.append(0, Change { key, row: None, deletes });
        model.settle();
    }
    let [kept, idle] = [0, u64::MAX].map(|purged| {
        model.open.copies[0].stack.allow_purge(purged);
        model.settle();
        model.open.copies[0].stack.runs().iter().map(|it| it.stored_bytes()).sum::<u64>()
    });
    assert!(idle < kept / 2, "{idle} of {kept} bytes stay until a write");
    model.lose_power();
    assert!(model.open.copies[0].stack.purged() > 3_900, "a start expects those tombstones");
}

/// Its files are so large that no merge is due for the disk's sake.
fn with_room_for_waste() -> Model {
    Model::with(Options { checkpoint_file_bytes: 1 << 20, ..Options::tiny(PARTITIONS, 1) })
}

#[test]
fn dead_keys_leave_the_memory_with_no_further_write() {
    for is_crowded in [true, false] {
        let mut model = with_room_for_waste();
        model.open.copies.iter_mut().for_each(|table| table.keeps_tombstones = true);
        for deletes in [false, true] {
            (0..1_500).for_each(|key| model.change(key, deletes));
        }
        let full_bytes = model.stats().index_bytes;
        model.open.copies.iter().for_each(|table| table.stack.allow_purge(u64::MAX));
        model.open.store.set_memory_limit(if is_crowded { full_bytes } else { 1 << 30 });
        model.settle();
        if !is_crowded {
            assert_eq!(
                model.stats().index_bytes,
                full_bytes,
                "a busy node has merged for so little"
            );
            (0..200).for_each(|_| model.settle());
        }
        let Stats { runs, index_bytes, .. } = model.stats();
        assert!(
            runs == 3 && index_bytes < full_bytes / 4,
            "{index_bytes} of {full_bytes} bytes stay"
        );
        let merges = model.stats().merges_done;
        (0..200).for_each(|_| model.settle());
        assert_eq!(model.stats().merges_done, merges, "the merges never end");
        model.lose_power();
    }
}

#[test]
fn a_quiet_node_writes_what_it_has_deleted() {
    let mut model = with_room_for_waste();
    model.change(0, true);
    let rounds = [0, 1_000].map(|unwritten_bytes| {
        model.open.store.set_unwritten_bytes(unwritten_bytes);
        (0..400).for_each(|_| model.settle());
        model.stats().checkpoints_done
    });
    assert_eq!(rounds, [0, 1]);
}

#[test]
fn small_runs_are_merged_sooner_where_they_take_much_of_the_memory() {
    let [plenty, little] = [1 << 30, 64 << 10].map(|limit| {
        let mut model = with_room_for_waste();
        model.open.store.set_memory_limit(limit);
        let runs = (0..600).map(|key| {
            model.append(usize::from(key) % PARTITIONS, Change { key, row: None, deletes: false });
            model.settle();
            model.stats().runs
        });
        runs.max().unwrap()
    });
    assert!(
        plenty > 5 * PARTITIONS as u64 && little <= 2 * PARTITIONS as u64,
        "{plenty}, {little}"
    );
}

#[test]
fn a_table_that_asks_gets_a_census_of_all_its_runs() {
    let mut model = with_room_for_waste();
    let mut keys = 0..;
    while model.open.copies[0].stack.runs().len() < 3 {
        model.change(3 * keys.next().unwrap(), false);
    }
    model.open.copies[0].stack.ask_for_census();
    model.settle();
    model.lose_power();
    let [run] = model.open.copies[0].stack.runs() else { panic!("they were not merged") };
    let keys = run.footer().seqno;
    assert_eq!(run.census(), Some(Census { keys, rows: 0, bytes: 42 * keys }));
}

#[test]
fn blocks_that_were_pinned_leave_a_full_cache_with_no_further_read() {
    let mut model = Model::new(1);
    (0..300).for_each(|key| model.change(key, false));
    model.open.store.set_cache_bytes(1 << 20);
    let runs = model.open.copies.iter().flat_map(|table| table.stack.runs());
    let pinned = Vec::from_iter(runs.map(|run| run.read(0).unwrap()));
    model.open.store.set_cache_bytes(16);
    model.open.checkpointer.scrub();
    assert!(model.stats().cache_bytes > 1_000);
    drop(pinned);
    model.open.checkpointer.scrub();
    assert_eq!(model.stats().cache_bytes, 0);
}

fn with_bad_block() -> Model {
    let mut model = Model::new(1);
    (0..150).for_each(|key| model.change(key, false));
    let files = model.disk.list().unwrap().into_iter();
    let checkpoints = files.filter(|(name, _)| matches!(name, FileName::Checkpoint(_)));
    model.disk.edit(checkpoints.max_by_key(|it| it.1).unwrap().0, |bytes| bytes[100] ^= 1);
    model
}

#[test]
#[should_panic(expected = "known bug:")]
fn a_restart_remembers_a_bad_block() {
    let model = with_bad_block();
    let [found, remembered] = [100, 0].map(|scrubs| {
        let mut open = load_tiny(&model.disk, 2 + scrubs);
        (0..scrubs).for_each(|_| open.checkpointer.scrub());
        open.checkpointer.step().unwrap();
        open.copies.iter().any(|table| table.stack.is_damaged())
    });
    assert!(found);
    assert!(remembered, "known bug: the copy passes for sound until the block is read again");
}

#[test]
fn a_start_reads_no_data_block_and_the_scrubber_finds_the_bad_one() {
    let model = with_bad_block();
    let mut open = load_tiny(&model.disk, 2);
    assert_eq!(open.damage, []);
    assert!(open.store.poll_stack().is_none());
    (0..100).for_each(|_| open.checkpointer.scrub());
    open.checkpointer.step().unwrap();
    let (partition, stack) = open.store.poll_stack().expect("its table is told");
    let bad = stack.runs().iter().find(|run| run.is_damaged()).unwrap();
    assert!(bad.read(0).is_err() && bad.cached(0).is_none());
    for (other, table) in (0..).zip(&open.copies) {
        assert_eq!(table.stack.is_damaged(), other == partition);
    }
}

#[test]
fn the_bad_run_of_a_copy_that_is_dropped_goes_with_no_further_write() {
    let mut model = with_bad_block();
    (0..100).for_each(|_| model.open.checkpointer.scrub());
    let bad = model.open.copies.iter().position(|table| table.stack.is_damaged()).unwrap();
    (model.busy, model.dropped) = (Some(bad as u16), Some(bad as u16));
    model.open.store.set_memory_short(true);
    (0..50).for_each(|_| model.settle());
    model.open.store.set_memory_short(false);
    let rounds = model.stats().checkpoints_done;
    (0..50).for_each(|_| model.settle());
    assert!(model.open.checkpointer.has_damaged_run() && model.stats().checkpoints_done == rounds);
    model.busy = None;
    model.append(bad, Change { key: 0, row: None, deletes: true });
    (0..50).for_each(|_| model.settle());
    assert!(!model.open.checkpointer.has_damaged_run());
}

#[test]
fn a_full_disk_has_room_for_overwrites_and_deletions_and_gets_their_space_back() {
    let mut model = Model::new(1);
    model.disk.set_capacity(Some(60_000));
    let mut keys = 0;
    while model.open.store.disk_room() > 0 {
        model.change(keys, false);
        keys += 1;
    }
    assert!(keys > 600, "only {keys} keys of 45 bytes fit");
    (0..3 * keys).for_each(|key| model.change(key % keys, false));
    (0..keys / 2).for_each(|key| model.change(key, true));
    let deleted_bytes = u64::from(keys / 2) * 45;
    assert!(model.open.store.disk_room() > deleted_bytes * 3 / 4, "{:?}", model.stats());
    model.check();
}

/// The proportions are those of a real store on 1 GiB.
const SMALL_DISK_BYTES: usize = 128 << 10;

fn small_disk_options() -> Options {
    let (segment_bytes, log_floor_bytes, checkpoint_file_bytes) = (8 << 10, 32 << 10, 32 << 10);
    let tiny = Options::tiny(PARTITIONS, 1);
    Options { segment_bytes, log_floor_bytes, checkpoint_file_bytes, ..tiny }
}

/// Returns the disk's room.
fn change_in_turn(model: &mut Model, key: u16, deletes: bool) -> u64 {
    model.append(usize::from(key) % PARTITIONS, Change { key, row: None, deletes });
    if key.is_multiple_of(16) {
        model.settle();
    }
    model.open.store.disk_room()
}

/// With the number of its keys.
fn full_small_disk() -> (Model, u16) {
    let mut model = Model::with(small_disk_options());
    model.disk.set_capacity(Some(SMALL_DISK_BYTES));
    let keys = (0..).take_while(|&key| change_in_turn(&mut model, key, false) > 0).count() as u16;
    assert!(keys > 1_000, "only {keys} keys fit");
    (model, keys)
}

/// A file is freed only when every partition has left it.
#[test]
fn a_full_disk_whose_files_are_shared_gets_its_space_back() {
    let (mut model, keys) = full_small_disk();
    assert!((0..keys).map(|key| change_in_turn(&mut model, key, true)).max() > Some(16 << 10));
}

#[test]
#[should_panic(expected = "known bug:")]
fn a_full_disk_has_room_for_its_refill_after_its_manifest_could_not_be_read() {
    let (model, _) = full_small_disk();
    let is_refilled = |disk: &FakeDisk| {
        let open = load_sized(disk, small_disk_options());
        let arriving = Vec::from_iter((0..).zip(&model.open.copies).map(|(partition, table)| {
            let incoming = open.store.inlet().begin(partition, 0, |_| true);
            table.chunks().iter().for_each(|chunk| incoming.push(chunk));
            incoming
        }));
        let mut intake = open.checkpointer.intake();
        while intake.step().unwrap() {}
        arriving.iter().all(|incoming| incoming.receipt(u64::MAX).is_some())
    };
    let (empty, damaged) = (FakeDisk::new(), model.disk.fork());
    empty.set_capacity(Some(SMALL_DISK_BYTES));
    assert!(is_refilled(&empty));
    damaged.set_unreadable(Some(FileName::Manifest));
    assert!(is_refilled(&damaged), "known bug: the old files stay until all copies are replaced");
}

#[test]
fn rounds_and_merges_wait_while_another_program_has_filled_the_disk() {
    let mut model = Model::new(1);
    for key in 0..300 {
        model.append(0, Change { key, row: None, deletes: false });
        model.run_out_of_space_after(usize::from(key) % 23);
        model.settle();
    }
    assert!(model.stats().merges_done > 0);
    model.check();
}

#[test]
fn a_run_that_is_not_whole_and_in_order_gets_no_receipt_and_leaves_no_file() {
    let mut model = Model::new(1);
    (0..300).for_each(|key| model.change(3 * key, false));
    let (chunks, files) = (model.open.copies[0].chunks(), model.disk.list().unwrap());
    let mut send = |order: &[usize], is_valid: IsValid, seqno| {
        let incoming = model.open.store.inlet().begin(1, 0, is_valid);
        order.iter().for_each(|&index| incoming.push(&chunks[index]));
        while model.intake.step().unwrap() {}
        let has_receipt = incoming.receipt(seqno).is_some();
        drop(incoming);
        model.intake.step().unwrap();
        (has_receipt, model.disk.list().unwrap().iter().all(|file| files.contains(file)))
    };
    for order in [&[0, 1, 2][..], &[0, 2, 1, 3, 4], &[0, 1, 1, 2, 3, 4]] {
        assert_eq!(send(order, |_| true, 300), (false, true), "{order:?}");
    }
    let all = [0, 1, 2, 3, 4];
    assert_eq!(send(&all, |entry| entry.seqno != 200, 300), (false, true));
    assert!(!send(&[0, 1, 2, 3, 4, 4], |_| true, 300).0, "a chunk follows the last");
    assert!(!send(&all, |_| true, 299).0, "it is newer than its snapshot");
    assert!(send(&all, |_| true, 300).0);
}

#[test]
fn rounds_that_leave_partitions_for_later_keep_their_log_through_power_losses() {
    for seed in 0..30 {
        let options = Options { log_floor_bytes: 16 << 10, ..Options::tiny(PARTITIONS, seed) };
        let mut model = Model::with(options);
        model.changes_that_fit = Some(12);
        for _ in 0..6 {
            model.open.store.set_memory_limit(4 << 10);
            model.disk.fail_after(Some(model.random.random_range(0..1_500)));
            assert!(model.run(20_000).is_err());
            model.lose_power_with(options);
        }
    }
}

#[test]
fn rounds_for_memory_write_quiet_partitions_less_often() {
    // A round leaves nothing out while little of the limit is unwritten.
    let [whole, partial] = [1 << 30, 64 << 10].map(|memory_limit| {
        let tiny = Options::tiny(PARTITIONS, 1);
        let sizes = Options { checkpoint_file_bytes: 1 << 20, log_floor_bytes: 1 << 20, ..tiny };
        let mut model = Model::with(Options { segment_bytes: 64 << 10, ..sizes });
        model.open.store.set_memory_limit(memory_limit);
        model.changes_that_fit = Some(100);
        let mut seqnos = BTreeSet::new();
        for key in 0..4_000 {
            let partition = if key % 4 == 0 { key / 4 % 8 } else { 0 };
            model.append(partition.into(), Change { key, row: None, deletes: false });
            model.settle();
            seqnos.extend(model.open.copies[1].stack.runs().first().map(|it| it.footer().seqno));
        }
        model.check();
        seqnos.len()
    });
    assert!(whole >= 39 && partial <= whole / 3 * 2, "{partial} runs, against {whole}");
}

/// Rounds leave small changes for later only while their memory is not needed.
#[test]
#[should_panic(expected = "known bug:")]
fn the_same_keys_in_many_partitions_take_neither_much_more_memory_nor_upkeep() {
    let sell = |partitions: u16, memory_limit| {
        let tiny = Options::tiny(PARTITIONS, 1);
        let sizes = Options { checkpoint_file_bytes: 1 << 20, log_floor_bytes: 1 << 20, ..tiny };
        let mut model = Model::with(Options { segment_bytes: 64 << 10, ..sizes });
        model.open.store.set_memory_limit(memory_limit);
        model.open.store.set_memory_short(true);
        let mut index_bytes = 0;
        for key in 0..4_000 {
            // Three keys of four are in one partition.
            let partition = if key % 4 == 0 { key / 4 % partitions } else { 0 };
            model.append(partition.into(), Change { key, row: None, deletes: false });
            if key % 100 == 99 {
                model.settle();
                index_bytes = index_bytes.max(model.stats().index_bytes);
            }
        }
        (index_bytes, model.stats().checkpoint_written_bytes)
    };
    let limit = sell(1, 1 << 30).0 * 5 / 2;
    let [(_, few_written), (index_bytes, written)] = [1, 16].map(|it| sell(it, limit));
    assert!(
        index_bytes <= limit / 2 && written <= 2 * few_written,
        "known bug: {index_bytes} bytes of indexes in {limit}, and {written} written for {few_written}"
    );
}

#[test]
#[should_panic(expected = "known bug:")]
fn a_disk_that_another_program_fills_between_two_measurements_stops_nothing() {
    let mut model = Model::new(1);
    model.change(0, false);
    model.disk.set_capacity(Some(0));
    for key in 1..100 {
        model.append(0, Change { key, row: None, deletes: false });
        let outcome = model.open.log.write().and_then(|_| model.open.log.sync());
        assert!(!matches!(outcome, Err(Error::DiskFull(_))), "known bug: the node stops");
    }
}
