//! What waiting jobs keep from the others.

use super::*;
use crate::messages::{Admission, Gate, Order};
use crate::shard::lanes::Lane;
use crate::{Clocks, ClusterClock, Read, Replies, Results, Shard, ShardHost, ShardInput, Tasks};

const CLOCKS: Clocks = Clocks { monotonic: 0, wall: 0 };

#[derive(Default)]
pub(super) struct Host {
    pub input: Option<ShardInput<ColdClock>>,
    /// A node's threads take them in this order.
    pub reads: Vec<Read>,
}

impl ShardHost<ColdClock> for Host {
    fn poll_input(&mut self) -> Option<ShardInput<ColdClock>> {
        self.input.take()
    }

    fn clocks(&mut self) -> Clocks {
        CLOCKS
    }

    fn send_results(&mut self, _: Results) {}

    fn send_replies(&mut self, _: &mut Replies) {}

    fn start_read(&mut self, read: Read) {
        self.reads.push(read);
    }
}

pub(super) fn shard() -> Shard<ColdClock> {
    let settings = Settings { shards: 1, ..Settings::default() };
    Shard::new(0, 2, settings, Budgets::new(&settings), ClusterClock::new(CLOCKS))
}

pub(super) fn lack_of(blocks: usize) -> Lack {
    let mut run = RunWriter::new(Footer { seqno: 1, ..Footer::default() });
    let ((subkey, deadline, existed), value) = (Default::default(), &[7; 5_000]);
    for key in (0..blocks).map(usize::to_be_bytes) {
        run.push(&Entry { key: &key, seqno: 1, kind: 1, subkey, deadline, value, existed });
    }
    run.finish();
    let stack = Stack::default().with_run(std::iter::from_fn(|| run.take_block()).collect());
    let mut reads = Reads::default();
    reads.defer();
    assert!((0..blocks).all(|index| reads.block(&stack.runs()[0], index).is_none()));
    *reads.resume().unwrap()
}

#[test]
fn an_expiry_lets_go_of_its_blocks_when_its_active_moves() {
    let (mut shard, mut host) = (shard(), Host::default());
    let mut admit = |shard: &mut Shard<_>, admission, ends_tenure| {
        let order = Order::Gate { gate: Gate { admission, ..Gate::closed(0) }, ends_tenure };
        let tasks = Tasks { orders: vec![(0, order, 0..0)], ..Tasks::default() };
        host.input = Some(ShardInput::Tasks(tasks));
        shard.take_inputs(&mut host);
        assert_eq!(shard.slots[0].gate.admission, admission);
    };
    admit(&mut shard, Admission::Open { tenure: 1, after: 0 }, false);
    shard.await_blocks(0, (Work::Expire, None, lack_of(1)));
    assert!(shard.reads[0].is_wanted());
    admit(&mut shard, Admission::Moved(1), true);
    assert!(!shard.reads[0].is_wanted(), "its pins stay until the active returns");
}

#[test]
fn a_small_read_does_not_wait_for_all_the_blocks_of_a_large_one() {
    let (mut shard, mut host) = (shard(), Host::default());
    for (partition, blocks) in [(0, 6_000), (1, 1)] {
        let ticket = Ticket { thread: 0, connection: partition.into(), sequence: 0 };
        let (may_write, allows_stale, is_keyless, tag) = Default::default();
        let mut batch = RequestBatch::default();
        batch.push(
            Request { ticket, partition, may_write, allows_stale, is_keyless, chain: None, tag },
            &[],
        );
        let queued = Queued::new(Arc::new(batch), 0);
        let work = Work::Request { queued, is_stale_read: false, is_latest: true };
        shard.await_blocks(partition, (work, None, lack_of(blocks)));
        shard.flush(&mut host);
    }
    let ahead = host.reads.iter().position(|read| read.partition == 1).unwrap();
    assert!(ahead <= 64, "{ahead} reads of one request go first");
}

#[test]
fn a_request_that_runs_out_of_time_leaves_its_many_blocks_to_a_resend() {
    for (blocks, was_running) in [(1_000, false), (1_000, true), (10, false), (10, true)] {
        let (mut shard, mut batch) = (shard(), RequestBatch::default());
        let table = ColdClock { stack: Stack::default(), reads: Reads::default() };
        shard.slots[0].tables = Some(Tables::new(table));
        let ticket = Ticket { thread: 0, connection: 0, sequence: 0 };
        let (partition, may_write, allows_stale, is_keyless, chain, tag) = Default::default();
        let request =
            Request { ticket, partition, may_write, allows_stale, is_keyless, chain, tag };
        batch.push(request, &[]);
        let queued = Queued::new(Arc::new(batch), 0);
        let work = Work::Request { queued, is_stale_read: false, is_latest: true };
        let job = (work, None, lack_of(blocks));
        let is_read_at = |shard: &mut Shard<ColdClock>, millis: u64| {
            shard.now = millis * 1_000_000;
            shard.sweep();
            shard.reads.iter().any(Read::is_wanted)
        };
        if was_running {
            is_read_at(&mut shard, 1_500);
            let (tables, outcome) = (shard.slots[0].tables.take().unwrap(), Box::new(job));
            let (position, change, latest_time) = Default::default();
            let outcome = Ok(Outcome::LacksBlocks(outcome));
            let finished = Finished { partition, tables, position, change, latest_time, outcome };
            shard.take_back(finished, 0, true);
        } else {
            shard.await_blocks(partition, job);
        }
        assert_eq!(is_read_at(&mut shard, 1_500), blocks > 10);
        assert_eq!(is_read_at(&mut shard, 2_999), blocks > 10);
        assert!(!is_read_at(&mut shard, 3_000), "no resend has come");
    }
}

/// Which of its jobs `is_wanted`, if each of 1,000 actives has tasks queued and is always due for a
/// search for overdue keys. `last` comes behind all those tasks.
fn place_on_a_busy_shard(last: Task<ColdClock>, is_wanted: fn(&Work<ColdClock>) -> bool) -> usize {
    const PARTITIONS: PartitionId = 1_000;
    let (settings, mut host) = (Settings { shards: 1, ..Settings::default() }, Host::default());
    let clock = ClusterClock::answered();
    let mut shard = Shard::new(0, PARTITIONS.into(), settings, Budgets::new(&settings), clock);
    let mut tasks = Tasks::default();
    (tasks.pressure.is_memory_short, tasks.pressure.eviction) = (true, Some(Eviction::All));
    for partition in 0..PARTITIONS {
        let table = ColdClock { stack: Stack::default(), reads: Reads::default() };
        tasks.orders.push((
            partition,
            Order::Load { table: Box::new(table), has_failed: false },
            0..0,
        ));
        tasks.orders.extend((0..3).map(|_| (partition, Order::Work(Task::DiscardStaged), 0..0)));
        shard.slots[usize::from(partition)].gate.admission =
            Admission::Open { tenure: 1, after: 0 };
    }
    tasks.orders.push((PARTITIONS - 1, Order::Work(last), 0..0));
    host.input = Some(ShardInput::Tasks(tasks));
    let mut workspace = Workspace::new(Budgets::new(&settings), Spools::in_memory(0), &settings);
    let is_next = |millis: u64| {
        let job = shard.next_job(millis * 1_000_000, &mut host).unwrap();
        let is_next = is_wanted(&job.work);
        shard.finish(job.run(&mut workspace), millis * 1_000_000, None);
        is_next
    };
    (1..10_000).position(is_next).unwrap_or(usize::MAX)
}

#[test]
fn a_checkpoint_waits_only_for_its_own_tables_tasks() {
    let is_stack =
        |work: &Work<_>| matches!(work, Work::Task(TaskWithBytes { task: Task::TakeStack(_), .. }));
    let place = place_on_a_busy_shard(Task::TakeStack(Stack::default()), is_stack);
    assert!(place < 20, "{place} jobs went first");
}

#[test]
fn eviction_does_not_wait_for_the_search_for_overdue_keys() {
    let place = place_on_a_busy_shard(Task::DiscardStaged, |it| matches!(it, Work::Evict(_)));
    assert!(place < 4, "{place} jobs went first");
}

#[test]
fn a_second_attempt_of_a_blocking_read_is_not_taken_for_a_new_connection() {
    let lane_of_repeat = |sequence, repeats_tickets| {
        let (mut shard, ticket) = (shard(), Ticket { thread: 0, connection: 0, sequence });
        shard.lanes.note_arrival(ticket);
        (0..=sequence).for_each(|_| shard.lanes.note_cost(ticket, 5_000));
        let (partition, may_write, allows_stale, is_keyless, tag) = Default::default();
        let mut batch = RequestBatch::default();
        batch.push(
            Request { ticket, partition, may_write, allows_stale, is_keyless, chain: None, tag },
            &[],
        );
        batch.repeats_tickets = repeats_tickets;
        let input = Some(ShardInput::Requests(batch));
        shard.take_inputs(&mut Host { input, ..Host::default() });
        shard.lanes.lane_of(ticket.client())
    };
    assert_eq!(lane_of_repeat(0, false), Lane::New);
    assert_eq!([0, 2].map(|sequence| lane_of_repeat(sequence, true)), [Lane::Quick; 2]);
}
