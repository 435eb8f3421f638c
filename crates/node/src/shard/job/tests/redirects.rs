//! When a shard sends a request to another node (rule W9).

use braidstream_replication::{Millis, NodeId};

use super::waiting::{Host, shard};
use super::*;
use crate::messages::{Admission, Gate, Order};
use crate::time::Round;
use crate::{Refusal, Shard, ShardInput, Tasks};

const ACTIVE: NodeId = 1;
/// The first that is asked after the request came.
const ROUND: Round = 5;

/// The refusal that the shard makes on this input, if any.
fn step(
    shard: &mut Shard<ColdClock>,
    now: Millis,
    input: ShardInput<ColdClock>,
) -> Option<Refusal> {
    shard.now = now * 1_000_000;
    shard.take_inputs(&mut Host { input: Some(input), ..Host::default() });
    shard.replies.drain().flat_map(|it| it.1).next().and_then(|it| it.outcome.err())
}

fn answer(peer: NodeId, round: Round) -> ShardInput<ColdClock> {
    ShardInput::Tasks(Tasks { answers: vec![(peer, round)], ..Tasks::default() })
}

fn moved_to(active: NodeId) -> ShardInput<ColdClock> {
    let gate = Gate { admission: Admission::Moved(active), ..Gate::closed(0) };
    let orders = vec![(0, Order::Gate { gate, ends_tenure: false }, 0..0)];
    ShardInput::Tasks(Tasks { orders, ..Tasks::default() })
}

fn shard_with_a_request() -> Shard<ColdClock> {
    let (mut shard, mut batch) = (shard(), RequestBatch::default());
    let ticket = Ticket { thread: 0, connection: 0, sequence: 0 };
    let (partition, may_write, allows_stale, is_keyless, chain, tag) = Default::default();
    batch.push(Request { ticket, partition, may_write, allows_stale, is_keyless, chain, tag }, &[]);
    batch.round = ROUND;
    step(&mut shard, 0, moved_to(ACTIVE));
    assert_eq!(step(&mut shard, 0, ShardInput::Requests(batch)), None);
    shard
}

#[test]
fn a_redirection_waits_for_an_answer_of_the_active_from_after_the_request() {
    let mut shard = shard_with_a_request();
    assert_eq!(shard.targets.take_wanted(), [(ACTIVE, ROUND)].into());
    assert_eq!(step(&mut shard, 100, answer(ACTIVE, ROUND - 1)), None);
    assert_eq!(step(&mut shard, 200, answer(2, ROUND)), None);
    assert_eq!(step(&mut shard, 300, answer(ACTIVE, ROUND)), Some(Refusal::Moved(ACTIVE)));
}

#[test]
fn a_request_for_a_silent_active_goes_to_its_successor() {
    let mut shard = shard_with_a_request();
    assert_eq!(step(&mut shard, 100, moved_to(2)), None);
    assert_eq!(step(&mut shard, 200, answer(2, ROUND)), Some(Refusal::Moved(2)));
}

#[test]
fn a_request_for_a_silent_active_is_refused_in_time() {
    let limit = Settings::default().hold_limit;
    let refusal = step(&mut shard_with_a_request(), limit, answer(2, ROUND));
    assert_eq!(refusal, Some(Refusal::Unavailable));
}
