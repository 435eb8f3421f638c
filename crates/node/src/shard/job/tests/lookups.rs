//! What becomes of a request while its key is looked up.

use super::waiting::Host;
use super::*;
use crate::messages::{Admission, Order};
use crate::{ClusterClock, Lookup, Next, Shard, ShardInput, Tasks};

/// One active partition, whose requests have lately lacked blocks.
struct Scene {
    shard: Shard<ColdClock>,
    host: Host,
    lookups: Vec<Lookup>,
}

impl Scene {
    fn new() -> Self {
        let (settings, mut tasks) =
            (Settings { shards: 1, ..Settings::default() }, Tasks::default());
        let mut shard =
            Shard::new(0, 1, settings, Budgets::new(&settings), ClusterClock::answered());
        let table = ColdClock { stack: stack_with_one_block(), reads: Reads::default() };
        tasks.orders.push((0, Order::Load { table: Box::new(table), has_failed: false }, 0..0));
        shard.slots[0].gate.admission = Admission::Open { tenure: 1, after: 0 };
        shard.lookups.note_lack();
        let mut scene = Self { shard, host: Host::default(), lookups: Vec::new() };
        scene.take(ShardInput::Tasks(tasks));
        scene
    }

    /// Returns the tickets of the requests that have been evaluated, and whether each was answered.
    fn take(&mut self, input: ShardInput<ColdClock>) -> Vec<(u32, u32, bool)> {
        let (settings, mut evaluated) = (Settings::default(), Vec::new());
        let mut space = Workspace::new(Budgets::new(&settings), Spools::in_memory(0), &settings);
        self.host.input = Some(input);
        loop {
            match self.shard.next_work(0, &mut self.host) {
                None => return evaluated,
                Some(Next::Batch) => unreachable!("nothing is cheap"),
                Some(Next::Lookups(lookups)) => self.lookups.extend(lookups),
                Some(Next::Job(job)) => {
                    let (request, finished) = (job.request(), job.run(&mut space));
                    let is_answered = matches!(finished.outcome, Ok(Outcome::Evaluated(_)));
                    let ticket = request.map(|it| it.ticket);
                    evaluated.extend(ticket.map(|it| (it.connection, it.sequence, is_answered)));
                    self.shard.finish(finished, 0, None);
                }
            }
        }
    }

    fn send(&mut self, connection: u32, sequence: u32, body: &[u8]) -> Vec<(u32, u32, bool)> {
        let ticket = Ticket { thread: 0, connection, sequence };
        let (partition, may_write, allows_stale, is_keyless, tag) = Default::default();
        let request =
            Request { ticket, partition, may_write, allows_stale, is_keyless, chain: None, tag };
        let mut batch = RequestBatch::default();
        batch.push(request, body);
        self.take(ShardInput::Requests(batch))
    }

    fn end_lookups(&mut self, end: fn(&mut braidstream_log::run::Lookup)) -> Vec<(u32, u32, bool)> {
        let mut lookups = std::mem::take(&mut self.lookups);
        lookups.iter_mut().for_each(|it| end(it.as_mut()));
        self.take(ShardInput::LookedUp(lookups))
    }
}

#[test]
fn only_its_own_connection_waits_and_then_it_is_evaluated_once() {
    let mut scene = Scene::new();
    assert_eq!(scene.send(0, 0, KEY), []);
    assert_eq!(scene.send(0, 1, b"hot"), []);
    assert_eq!(scene.send(1, 0, b"hot"), [(1, 0, true)]);
    assert_eq!(scene.end_lookups(|it| it.run()), [(0, 0, true), (0, 1, true)]);
    assert!(scene.host.reads.is_empty());
}

#[test]
fn it_asks_for_the_block_if_its_lookup_is_given_up() {
    let mut scene = Scene::new();
    scene.send(0, 0, KEY);
    assert_eq!(scene.end_lookups(|_| {}), [(0, 0, false)]);
    assert_eq!((scene.lookups.len(), scene.host.reads.len()), (1, 0));
    assert_eq!(scene.end_lookups(|it| it.run()), [(0, 0, true)]);
}

#[test]
fn the_blocks_of_many_jobs_wait_for_room_and_take_no_thread() {
    let mut scene = Scene::new();
    (0..300).for_each(|connection| _ = scene.send(connection, 0, b""));
    let answered = [(); 3].map(|()| scene.end_lookups(|it| it.run()).len());
    assert!(answered.iter().sum::<usize>() == 300 && answered[0] < 300, "{answered:?}");
    assert!(scene.host.reads.is_empty());
}

#[test]
fn a_thread_reads_a_block_whose_lookup_is_given_up() {
    let mut scene = Scene::new();
    assert_eq!(scene.send(0, 0, b""), [(0, 0, false)]);
    assert_eq!(scene.end_lookups(|_| {}), []);
    let done = scene.host.reads.pop().unwrap().run();
    assert_eq!(scene.take(ShardInput::ReadDone(done)), [(0, 0, true)]);
}

#[test]
fn it_is_not_given_an_entry_of_runs_that_the_table_has_left() {
    let mut scene = Scene::new();
    scene.send(0, 0, KEY);
    let table = &mut scene.shard.slots[0].tables.as_mut().unwrap().current;
    *table = ColdClock { stack: stack_with_one_block(), reads: Reads::default() };
    assert_eq!(scene.end_lookups(|it| it.run()), [(0, 0, false)]);
}
