//! What waiters cost the writers of their keys.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

use super::*;

fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

/// The least CPU time of an `XADD`, while one `XREAD` waits for this many later ids of its stream.
fn cost_of_a_write(ids: usize) -> Duration {
    let (mut world, number, mut program) = (World::default(), Waiter::next_number(), Vec::new());
    let later_ids = String::from_iter((0..ids).map(|it| format!(" 9-{it}")));
    let line = format!("XREAD BLOCK 0 STREAMS{}{later_ids}", " log".repeat(ids));
    let words = ArgsBuf::from_iter(line.split(' '));
    encode::attempt(number, lookup(b"xread").unwrap(), words.args(), &mut program).unwrap();
    let _waiter = Waiter::new(number, program.clone(), Box::new(|_, _| {}));
    assert_eq!(world.evaluate(&program).0[0], STILL_WAITING);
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
#[should_panic(expected = "known bug:")]
fn a_write_pays_nothing_for_the_ids_that_it_does_not_reach() {
    let [one, many] = [1, 30_000].map(cost_of_a_write);
    assert!(many < 20 * one, "known bug: a write takes {many:?} instead of {one:?}");
}
