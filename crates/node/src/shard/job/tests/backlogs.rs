//! How a table gets through the changes that have queued for it.

use braidstream_replication::Changes;
use braidstream_replication::wire::Record;

use super::waiting::{Host, lack_of, shard};
use super::*;
use crate::messages::{Gate, Order};
use crate::shard::lanes::Lane;
use crate::{Shard, ShardInput, Tasks};

/// Its table has a task for each of these changes, and a gate behind the one numbered `gate_after`.
fn shard_behind_by(
    seqnos: impl IntoIterator<Item = Seqno>,
    change_bytes: usize,
    gate_after: Option<Seqno>,
) -> Shard<ColdClock> {
    let (mut shard, mut tasks) = (shard(), Tasks::default());
    let table = ColdClock { stack: Stack::default(), reads: Reads::default() };
    tasks.orders.push((0, Order::Load { table: Box::new(table), has_failed: false }, 0..0));
    for seqno in seqnos {
        let start = tasks.bytes.len();
        Record::Prepare(&vec![0; change_bytes]).put(&mut tasks.bytes);
        tasks.orders.push((0, Order::Work(Task::Apply(seqno - 1)), start..tasks.bytes.len()));
        if gate_after == Some(seqno) {
            tasks.orders.push((0, Order::Gate { gate: Gate::closed(0), ends_tenure: false }, 0..0));
        }
    }
    shard.take_inputs(&mut Host { input: Some(ShardInput::Tasks(tasks)), ..Host::default() });
    shard
}

/// The seqnos that each of its jobs applies.
fn jobs_of(shard: &mut Shard<ColdClock>) -> Vec<Vec<Seqno>> {
    let (settings, mut jobs) = (Settings::default(), Vec::new());
    let mut workspace = Workspace::new(Budgets::new(&settings), Spools::in_memory(0), &settings);
    while let Some(job) = shard.next_job(0, &mut Host::default()) {
        if let Work::Task(TaskWithBytes { task: Task::Apply(after), buffer, bytes }) = &job.work {
            let changes = Changes { after: *after, records: &buffer[bytes.clone()] };
            jobs.push(changes.map(|(seqno, _)| seqno).collect());
        }
        shard.finish(job.run(&mut workspace), 0, None);
    }
    jobs
}

#[test]
fn a_table_that_is_behind_applies_many_changes_in_one_turn_but_not_a_great_many() {
    let mut shard = shard_behind_by(1..=100, 1_000, None);
    let queued: u64 = shard.slots[0].tasks.iter().map(|it| weight(it.bytes.len())).sum();
    let jobs = jobs_of(&mut shard);
    assert_eq!(jobs.concat(), Vec::from_iter(1..=100));
    assert!((4..=10).contains(&jobs.len()), "it took {} turns", jobs.len());
    assert_eq!([shard.weight_done, shard.slots[0].weight_done], [queued; 2]);
}

#[test]
fn one_turn_passes_neither_an_aborted_change_nor_a_gate() {
    let mut shard = shard_behind_by([1, 2, 4, 5, 6, 7], 10, Some(5));
    assert_eq!(jobs_of(&mut shard), [[1, 2], [4, 5], [6, 7]]);
}

#[test]
fn requests_wait_for_the_blocks_of_a_change_only_if_it_came_before_their_gate() {
    let must_wait = |gate_after, has_gate_in_job| {
        let mut shard = shard_behind_by([1], 10, gate_after);
        let task = shard.slots[0].take_task().unwrap();
        if has_gate_in_job {
            shard.slots[0].set_gate(Gate::closed(0));
        }
        shard.await_blocks(0, (Work::Task(task), None, lack_of(1)));
        !shard.slots[0].is_current()
    };
    assert!(must_wait(Some(1), false) && must_wait(None, true));
    assert!(!must_wait(None, false));
}

#[test]
fn a_change_is_not_applied_only_after_every_waiting_write_has_been_tried_again() {
    let mut shard = shard_behind_by([1], 10, None);
    for connection in 0..1_000 {
        let ticket = Ticket { thread: 0, connection, sequence: 0 };
        let (partition, allows_stale, is_keyless, tag) = Default::default();
        let request = Request {
            ticket,
            partition,
            may_write: true,
            allows_stale,
            is_keyless,
            chain: None,
            tag,
        };
        let mut batch = RequestBatch::default();
        batch.push(request, &[]);
        shard.set_aside(Queued::new(Arc::new(batch), 0));
    }
    let job = shard.next_job(0, &mut Host::default()).unwrap();
    assert!(matches!(job.work, Work::Task(_)));
    let untried = std::iter::from_fn(|| shard.flows.pop(Lane::New)).count();
    assert!(untried > 900, "{} waiting writes went first", 1_000 - untried);
}

#[test]
fn a_table_that_takes_megabytes_tells_its_size_without_being_asked() {
    for (changes, tells) in [(1, false), (20, true)] {
        let mut shard = shard_behind_by(1..=changes, 100_000, None);
        jobs_of(&mut shard);
        assert_eq!(shard.slots[0].reported_bytes.is_some(), tells);
    }
}
