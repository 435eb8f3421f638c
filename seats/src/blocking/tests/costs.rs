//! What waiters cost the writers of their keys.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

use super::*;

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

/// The least CPU time of an `XADD`, while one `XREAD` waits for this many later ids of its stream.
fn cost_of_a_write(ids: usize) -> Duration {
    let mut world = World::default();
    let later_ids = String::from_iter((0..ids).map(|it| format!(" 9-{it}")));
    let line = format!("XREAD BLOCK 0 STREAMS{}{later_ids}", " log".repeat(ids));
    world.block_in(&line, &[]);
    world.run_attempt(0, None);
    assert_eq!(world.replies[0].1[0], STILL_WAITING);
    let costs = (1..=10).map(|id| {
        let start = cpu_time();
        let (reply, change) = world.command(&format!("XADD log 1-{id} seat sold"));
        assert_eq!(reply[0], b'$');
        world.commit(&change);
        cpu_time() - start
    });
    costs.min().unwrap()
}

#[test]
fn a_write_pays_nothing_for_the_ids_that_it_does_not_reach() {
    let [one, many] = [1, 30_000].map(cost_of_a_write);
    assert!(many < 20 * one, "a write takes {many:?} instead of {one:?}");
}

/// The least CPU time of an attempt that finds nothing, behind this many waiters for its 100 keys.
fn cost_of_an_attempt(waiters: usize) -> Duration {
    let mut world = World::default();
    let line = format!("BRPOP{} 0", String::from_iter((0..100).map(|it| format!(" {{q}}{it}"))));
    let costs = (0..waiters + 10).map(|_| {
        world.block_in(&line, &[]);
        let start = cpu_time();
        world.run_attempt(0, None);
        let cost = cpu_time() - start;
        world.answer(0);
        cost
    });
    Vec::from_iter(costs)[waiters..].iter().copied().min().unwrap()
}

#[test]
fn an_attempt_pays_little_for_the_waiters_ahead_of_it() {
    let [few, many] = [0, 200].map(cost_of_an_attempt);
    assert!(many < 3 * few, "an attempt takes {many:?} instead of {few:?}");
}
