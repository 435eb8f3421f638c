//! When the edits of the users reached the cluster, so that a delayed one never follows a later one (rule U1).
//!
//! A ticket orders only those who still wait for it. An edit that lay in a paused node's socket gets
//! a fresh one, and its client may have given up long ago, with a close that never came.

use std::time::Duration;

use braidstream_cluster::Users;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// Edits that arrive within this of each other count as simultaneous, and may apply in any order.
const SIMULTANEOUS: Duration = Duration::from_millis(500);
const GROUPS: usize = u64::BITS as usize;
/// A prime, for the hash's sake.
const USER_GROUPS: usize = 61;

/// What an edit is about, as a set of groups. The libraries are the first, since they share their
/// functions' names. The users are spread over the others, which bounds what the leader keeps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subjects(u64);

impl Subjects {
    pub fn of<'a>(records: impl IntoIterator<Item = &'a str>) -> Self {
        let group = |name: &str| match name.starts_with(Users::LIBRARY_PREFIX) {
            true => 0,
            false => 1 + name.bytes().fold(0, |sum, it| (sum * 31 + usize::from(it)) % USER_GROUPS),
        };
        Self(records.into_iter().fold(0, |set, name| set | 1 << group(name)))
    }

    fn groups(self) -> impl Iterator<Item = usize> {
        (0..GROUPS).filter(move |group| self.0 >> group & 1 == 1)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Arrival {
    pub subjects: Subjects,
    /// How long the edit had been at its machine when its ticket came.
    pub age: Duration,
}

/// For each group, how long before a ticket its latest edit had arrived. Empty before cluster version 4.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Precedents(Vec<Duration>);

impl Precedents {
    /// Whether an edit that arrived after this one has been ordered already.
    pub fn have_overtaken(&self, Arrival { subjects, age }: Arrival) -> bool {
        let latest = subjects.groups().filter_map(|group| self.0.get(group)).min();
        latest.is_some_and(|&latest| age.saturating_sub(SIMULTANEOUS) > latest)
    }
}

/// A leader's record of the latest arrival in each group.
pub(crate) struct Arrivals([Instant; GROUPS]);

impl Arrivals {
    /// No edit that an earlier leader ordered may have arrived after `since`.
    pub fn new(since: Instant) -> Self {
        Self([since; GROUPS])
    }

    pub fn note(&mut self, Arrival { subjects, age }: Arrival, ticket_time: Instant) {
        let Some(at) = ticket_time.checked_sub(age) else { return };
        subjects.groups().for_each(|group| self.0[group] = self.0[group].max(at));
    }

    pub fn precedents(&self) -> Precedents {
        Precedents(self.0.iter().map(Instant::elapsed).collect())
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    fn arrival(name: &str, millis: u64) -> Arrival {
        Arrival { subjects: Subjects::of([name]), age: Duration::from_millis(millis) }
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_clearly_later_edit_of_the_same_thing_overtakes() {
        let mut arrivals = Arrivals::new(Instant::now());
        advance(Duration::from_secs(60)).await;
        for edit in [arrival("shop", 1000), arrival("library a", 1000), arrival("shop", 9000)] {
            arrivals.note(edit, Instant::now());
        }
        let is_overtaken = |name, age| arrivals.precedents().have_overtaken(arrival(name, age));
        assert!(is_overtaken("shop", 1501) && is_overtaken("library b", 1501));
        assert!(!is_overtaken("shop", 1500) && !is_overtaken("shop", 0));
        assert!(!is_overtaken("jobs", 60_000));
        assert!(is_overtaken("jobs", 61_000), "an earlier leader may have ordered a later one");
    }
}
