//! Rule T3: most wall clocks were wrong, and are set right.

use std::thread::sleep;
use std::time::{Duration, Instant};

use super::sale::{ABSOLUTE, BRIEF, FIVE_MINUTES, Sale, Terms};
use super::{TEN_MINUTES, set_clock, wait_for_time};
use crate::rig::Rig;

const ERROR_SECONDS: i64 = 4;
/// For the nodes to hear of each other's clocks, and for the test to ask them.
const NOTICING_TIME: Duration = Duration::from_secs(2);

/// Sets the clocks right. Holds from before, and from meanwhile, are all seen to their end.
pub fn assert_mends(mut rig: Rig, sale: Sale, error: Duration) {
    let spanning = sale.sell(Terms::Relative(2 * error.as_millis() as i64));
    let brief = sale.sell(BRIEF);
    rig.lab.repair().unwrap();
    let (set_right_at, absolute) = (Instant::now(), sale.offer(ABSOLUTE));
    wait_for_time(&mut rig, 0);
    let took = set_right_at.elapsed();
    assert!(took <= 2 * error + NOTICING_TIME, "it took {took:?} to mend {error:?}");
    [spanning, brief, absolute].iter().for_each(|block| sale.resell(block));
    sale.close_in_service();
}

fn start_with_all_clocks_off(seconds: i64) -> (Rig, Sale) {
    let mut rig = Rig::new(3);
    (0..3).for_each(|node| set_clock(&rig, node, seconds));
    rig.start_all();
    wait_for_time(&mut rig, seconds);
    let sale = Sale::open(&rig);
    sale.sell(FIVE_MINUTES);
    (rig, sale)
}

#[test]
fn a_cluster_that_started_ahead_mends_its_time() {
    let (rig, sale) = start_with_all_clocks_off(ERROR_SECONDS);
    assert_mends(rig, sale, Duration::from_secs(ERROR_SECONDS as u64));
}

#[test]
fn a_cluster_that_started_behind_mends_its_time() {
    let (rig, sale) = start_with_all_clocks_off(-ERROR_SECONDS);
    assert_mends(rig, sale, Duration::from_secs(ERROR_SECONDS as u64));
}

#[test]
fn an_absolute_expiry_means_the_wall_clocks_time_while_the_cluster_is_far_ahead() {
    let (rig, sale) = start_with_all_clocks_off(TEN_MINUTES);
    (0..3).for_each(|node| rig.lab.set_clock_right(node).unwrap());
    sale.offer(Terms::Absolute(300_000));
    sleep(Duration::from_secs(2));
    // Those may be refused until the time is mended, but not every hold.
    sale.sell(FIVE_MINUTES);
    sale.close();
}
