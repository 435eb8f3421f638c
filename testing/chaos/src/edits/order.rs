//! Checks that the edits of one thing, and all that goes by them, fit one order.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Instant;

use anyhow::{Result, ensure};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The first three are an edit's, which sets the version.
    Confirmed,
    Refused,
    Unknown,
    /// A request has found that the version was in force, or that another one was.
    Held,
    DidNotHold,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Event {
    /// The command, and the port that it went to.
    #[expect(dead_code, reason = "a failure prints it")]
    pub source: (&'static str, u16),
    pub version: u32,
    pub outcome: Outcome,
    pub start: Instant,
    pub end: Instant,
}

/// Edits come one after another, with rising versions. None may apply after a later one, even if its
/// client has given up. So the order exists if each request can have a version that fits its reply,
/// had been sent by its end, and is no lower than that of any request that ended before its start.
/// Each takes the lowest such version, which leaves the most room for the later ones.
pub(super) fn check(events: &[Event]) -> Result<()> {
    use Outcome::{Confirmed, DidNotHold, Held, Refused, Unknown};
    let may_apply = events.iter().filter(|it| matches!(it.outcome, Confirmed | Unknown));
    let sent_at = BTreeMap::from_iter(may_apply.map(|it| (it.version, it.start)));
    let mut by_start = Vec::from_iter(events);
    by_start.sort_by_key(|it| it.start);
    // Version 0 stands for the time before any edit.
    let (mut least, mut witness, mut open) = (0, None, BTreeSet::<(Instant, u32, usize)>::new());
    for (index, &event @ &Event { version, outcome, start, end, .. }) in by_start.iter().enumerate()
    {
        while let Some(&(_, seen, index)) = open.first().filter(|it| it.0 < start) {
            open.pop_first();
            if seen > least {
                (least, witness) = (seen, Some(by_start[index]));
            }
        }
        let sent = sent_at.range(least..).take_while(|it| *it.1 < end).map(|it| *it.0);
        let mut possible = (least == 0).then_some(0).into_iter().chain(sent);
        let lowest = match outcome {
            Refused | Unknown => continue,
            Confirmed => Some(version),
            Held => possible.find(|&it| it >= version).filter(|&it| it == version),
            DidNotHold => possible.find(|&it| it != version),
        };
        ensure!(lowest.is_some(), "{event:?}, after version {least} was shown by {witness:?}");
        open.extend(lowest.map(|it| (end, it, index)));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::Outcome::{Confirmed, DidNotHold, Held, Refused, Unknown};
    use super::*;

    /// Each step has its start and end, and follows a confirmed version 1.
    fn has_order(steps: impl Iterator<Item = (u32, Outcome, [u64; 2])>) -> bool {
        let origin = Instant::now();
        let event = |(version, outcome, ticks): (_, _, [u64; 2])| {
            let [start, end] = ticks.map(|it| origin + Duration::from_secs(it));
            Event { source: ("test", 0), version, outcome, start, end }
        };
        check(&Vec::from_iter([(1, Confirmed, [0, 1])].into_iter().chain(steps).map(event))).is_ok()
    }

    fn is_ordered(steps: &[(u32, Outcome)]) -> bool {
        has_order((1..).zip(steps).map(|(it, step)| (step.0, step.1, [2 * it, 2 * it + 1])))
    }

    #[test]
    fn the_check_finds_each_break_of_the_order() {
        assert!(is_ordered(&[
            (2, Unknown),
            (1, Held),
            (2, DidNotHold),
            (2, Held),
            (1, DidNotHold)
        ]));
        assert!(!is_ordered(&[(2, Confirmed), (1, Held)]), "old rules");
        assert!(!is_ordered(&[(2, Confirmed), (2, DidNotHold)]), "new rules that are missing");
        assert!(!is_ordered(&[(2, Unknown), (2, Held), (1, Held)]), "old rules after the new");
        assert!(!is_ordered(&[(2, Unknown), (1, DidNotHold), (1, Held)]), "a right that returns");
        assert!(!is_ordered(&[(2, Unknown), (3, Confirmed), (2, Held)]), "a late edit");
        assert!(!is_ordered(&[(2, Refused), (2, Held)]), "a refused edit");
        assert!(!is_ordered(&[(2, Held), (2, Confirmed)]), "rules that nobody had sent");
        assert!(!is_ordered(&[(0, Held)]), "no rules at all");
    }

    #[test]
    fn requests_that_overlap_may_see_either_version() {
        let with_old_read = |ticks| [(2, Confirmed, [2, 9]), (2, Held, [3, 5]), (1, Held, ticks)];
        assert!(has_order(with_old_read([4, 8]).into_iter()));
        assert!(!has_order(with_old_read([6, 8]).into_iter()));
    }
}
