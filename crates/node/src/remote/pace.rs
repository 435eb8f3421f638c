//! How much of a node's time goes to reading snapshots out of its runs (rule D1).
//!
//! That also paces the nodes that receive them. `journal/short-absences.md` has the measurements.

use braidstream_log::Debt;
use braidstream_replication::Urgency;

/// What snapshots get on a node without requests...
const IDLE_CORES: f64 = 4.0;
/// ...falls to what their debt gives them, by the time that requests take this much of each shard.
const BUSY_LOAD: f64 = 0.1;

/// `None` if there is no limit. `request_load` is the part of the shards' time that requests take.
pub(super) fn cores_for_snapshots(urgency: Urgency, request_load: f64) -> Option<f64> {
    let debt = match urgency {
        Urgency::Low => Debt::default(),
        Urgency::Raised => Debt::of(1, &[0, 2]),
        Urgency::Highest => return None,
    };
    Some(debt.share().max(IDLE_CORES * (1.0 - request_load / BUSY_LOAD)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn snapshots_give_way_to_requests_unless_commits_wait_for_them() {
        let cores = |load| [Urgency::Low, Urgency::Raised].map(|it| cores_for_snapshots(it, load));
        assert_eq!(cores(0.0), [Some(IDLE_CORES); 2]);
        let [for_move, for_repair] = cores(0.5);
        assert!(Some(0.0) < for_move && for_move < for_repair && for_repair < Some(1.0));
        assert_eq!(cores_for_snapshots(Urgency::Highest, 1.0), None);
    }
}
