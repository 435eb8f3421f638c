//! What runs while a script that has read the clock waits for the disk, for memory or for the clocks.

use super::waiting::Host;
use super::*;
use crate::admission::Wait;
use crate::messages::{Admission, Order};
use crate::shard::NANOS_PER_MILLI;
use crate::{ClusterClock, Reservation, Shard, ShardInput, Tasks};

const COLD: &[u8] = b"";
const HOT: &[u8] = b"hot";

/// One active partition, whose expiry is always due. Time begins at 1,000.
struct Scene {
    shard: Shard<ColdClock>,
    host: Host,
    clock: ClusterClock,
    round: u64,
    now: UnixMillis,
    /// Each reply's connection and time, in the order in which they took effect.
    told: Vec<(u32, UnixMillis)>,
    expiries: usize,
    budgets: Budgets,
    /// How far the earliest clocks trail `now`.
    doubt: UnixMillis,
}

impl Scene {
    fn new() -> Self {
        let settings = Settings { shards: 1, expiry_interval: 1, ..Settings::default() };
        let (clock, mut tasks) = (ClusterClock::answered(), Tasks::default());
        let budgets = Budgets::new(&settings);
        let mut shard = Shard::new(0, 1, settings, budgets.clone(), clock.clone());
        let table = ColdClock { stack: stack_with_one_block(), reads: Reads::default() };
        tasks.orders.push((0, Order::Load { table: Box::new(table), has_failed: false }, 0..0));
        shard.slots[0].gate.admission = Admission::Open { tenure: 1, after: 0 };
        let host = Host { input: Some(ShardInput::Tasks(tasks)), ..Host::default() };
        let (now, told, expiries, doubt) = Default::default();
        let mut scene = Self { shard, host, clock, round: 1, now, told, expiries, budgets, doubt };
        scene.run_at(1_000);
        scene
    }

    /// Connection 0 has been told 1,000, and waits for its block.
    fn with_a_waiting_script() -> Self {
        let mut scene = Self::new();
        scene.send(0, COLD);
        assert!(scene.told.is_empty() && scene.host.reads.len() == 1);
        scene
    }

    fn run_at(&mut self, now: UnixMillis) {
        (self.round, self.now) = (self.round + 1, now);
        self.clock.answer_between(self.round, (now - self.doubt) as i64, now as i64);
        let settings = Settings::default();
        let mut space = Workspace::new(self.budgets.clone(), Spools::in_memory(0), &settings);
        while let Some(job) = self.shard.next_job(now * NANOS_PER_MILLI, &mut self.host) {
            let finished = job.run(&mut space);
            match &finished.outcome {
                Ok(Outcome::Evaluated(Evaluated { queued, reply, .. })) => {
                    let time = UnixMillis::from_le_bytes(reply.bytes[..8].try_into().unwrap());
                    self.told.push((queued.request().ticket.connection, time));
                }
                outcome => {
                    self.expiries += usize::from(matches!(outcome, Ok(Outcome::Expired { .. })))
                }
            }
            self.shard.finish(finished, now * NANOS_PER_MILLI, None);
        }
    }

    fn send(&mut self, connection: u32, body: &[u8]) {
        let (ticket, may_write) = (Ticket { thread: 0, connection, sequence: 1 }, body != HOT);
        let (partition, allows_stale, is_keyless, tag) = Default::default();
        let mut batch = RequestBatch::default();
        batch.push(
            Request { ticket, partition, may_write, allows_stale, is_keyless, chain: None, tag },
            body,
        );
        (batch.arrived_at, batch.round) = (self.now, self.round);
        self.host.input = Some(ShardInput::Requests(batch));
        self.run_at(self.now);
    }

    /// Takes reply memory for a request before any that the connection sends.
    fn leave_unread(&self, connection: u32, bytes: usize) -> Option<Reservation> {
        self.budgets.replies.reserve(Ticket { thread: 0, connection, sequence: 0 }, bytes, true)
    }

    /// Leaves room for small changes only.
    fn fill_write_budget(&self) -> Vec<Permit> {
        let conditions = self.shard.slots[0].conditions(self.shard.pressure, self.now);
        std::iter::from_fn(|| self.budgets.writes.admit((0, 9), 1 << 20, conditions)).collect()
    }

    /// A later request comes while connection 0 waits for what `held` takes.
    fn assert_time_is_kept<H>(&mut self, held: H) {
        self.run_at(1_100);
        self.send(1, HOT);
        assert_eq!(self.told, []);
        drop(held);
        self.run_at(1_200);
        assert_eq!(self.told, [(0, 1_000), (1, 1_200)]);
    }

    fn end_the_read(&mut self) {
        self.host.input = Some(ShardInput::ReadDone(self.host.reads.remove(0).run()));
        self.run_at(self.now);
    }
}

#[test]
fn only_requests_that_are_soon_after_it_overtake_a_script_that_has_read_the_clock() {
    let mut scene = Scene::with_a_waiting_script();
    for (connection, now) in [(1, 1_040), (2, 1_041), (3, 1_300)] {
        scene.run_at(now);
        scene.send(connection, HOT);
    }
    assert_eq!(scene.told, [(1, 1_040)]);
    scene.end_the_read();
    scene.told[2..].sort_unstable();
    assert_eq!(scene.told, [(1, 1_040), (0, 1_000), (2, 1_300), (3, 1_300)]);
}

#[test]
fn expiry_goes_on_meanwhile_and_does_not_cost_the_script_its_time() {
    let mut scene = Scene::with_a_waiting_script();
    scene.expiries = 0;
    scene.run_at(1_300);
    assert!(scene.expiries > 0);
    scene.end_the_read();
    assert_eq!(scene.told, [(0, 1_000)]);
}

/// Its time must fit the data, even if the shard has failed to hold that request back.
#[test]
fn it_gets_a_new_time_once_a_much_later_request_has_overtaken_it() {
    let mut scene = Scene::with_a_waiting_script();
    scene.shard.slots[0].kept_times.clear();
    scene.run_at(1_300);
    scene.send(1, HOT);
    scene.end_the_read();
    assert_eq!(scene.told, [(1, 1_300), (0, 1_300)]);
}

#[test]
fn it_keeps_its_time_while_it_waits_for_memory() {
    let mut scene = Scene::with_a_waiting_script();
    let client = Ticket { thread: 0, connection: 0, sequence: 0 }.client();
    let script = scene.shard.flows.aside_of(0, client).unwrap();
    let blocks = scene.shard.flows[script].awaits.replace(Wait::ReplyMemory(1 << 40));
    scene.run_at(1_300);
    scene.send(1, HOT);
    scene.shard.flows[script].awaits = blocks;
    scene.end_the_read();
    let (_, time) = scene.told.iter().find(|(connection, _)| *connection == 0).unwrap();
    assert_eq!(*time, 1_000);
}

#[test]
fn a_read_that_hangs_holds_the_partition_only_until_its_script_is_refused() {
    let mut scene = Scene::with_a_waiting_script();
    scene.run_at(2_000);
    scene.send(1, HOT);
    assert_eq!(scene.told, []);
    let refused_at = 1_000 + Settings::default().hold_limit;
    scene.run_at(refused_at);
    assert_eq!(scene.told, [(1, refused_at)]);
}

#[test]
fn a_script_keeps_its_time_while_it_waits_for_reply_memory() {
    let mut scene = Scene::new();
    let held = scene.leave_unread(9, 1 << 30);
    scene.send(0, LARGE_REPLY);
    scene.assert_time_is_kept(held);
}

#[test]
fn a_script_keeps_its_time_while_it_waits_for_the_write_budget() {
    let mut scene = Scene::new();
    let held = scene.fill_write_budget();
    scene.send(0, LARGE_WRITE);
    scene.assert_time_is_kept(held);
}

#[test]
fn it_does_not_wait_for_the_turn_of_a_writer_that_waits_for_it() {
    let mut scene = Scene::new();
    let held = scene.fill_write_budget();
    scene.run_at(1_060);
    scene.send(0, LARGE_WRITE);
    assert_eq!(scene.told, []);
    drop(held);
    scene.run_at(1_120);
    assert_eq!(scene.told, [(0, 1_060)]);
}

#[test]
fn a_script_keeps_its_time_until_the_clocks_settle_whether_its_hold_had_ended() {
    let mut scene = Scene::new();
    scene.doubt = 20;
    scene.send(0, ENDING_HOLD);
    assert_eq!(scene.told, []);
    scene.run_at(1_030);
    assert_eq!(scene.told, [(0, 1_000)]);
}

#[test]
fn a_client_that_does_not_read_holds_up_nobody_and_draws_anew_whatever_it_drew() {
    for body in [HOT, LARGE_REPLY] {
        let mut scene = Scene::new();
        let held = scene.leave_unread(0, Settings::default().client_reply_bytes);
        scene.send(0, body);
        scene.run_at(1_100);
        scene.send(1, HOT);
        assert_eq!(scene.told, [(1, 1_100)]);
        drop(held);
        scene.run_at(1_200);
        assert_eq!(scene.told[1..], [(0, 1_200)]);
    }
}

#[test]
fn a_script_keeps_its_time_when_later_answers_are_a_little_earlier_but_not_after_a_step_back() {
    for (time, told) in [(990, 1_000), (970, 970)] {
        let mut scene = Scene::new();
        scene.doubt = 20;
        scene.run_at(1_000);
        scene.send(0, COLD);
        scene.doubt = 0;
        scene.run_at(time);
        scene.send(1, HOT);
        scene.end_the_read();
        assert_eq!(scene.told, [(1, time), (0, told)]);
    }
}
