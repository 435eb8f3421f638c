//! The moments that a backup can restore.
//!
//! About twice a second, the backup learns that it has every write that was acknowledged by some
//! time. Between two such times it can stop at any moment, unless a snapshot stood in for changes,
//! a change came whose time nobody vouches for, or the clocks may have been set.

use std::ops::RangeInclusive;
use std::time::Duration;

use anyhow::{Result, bail};
use serde::{Deserialize, Serialize};

use crate::Time;
use crate::turns::{Passage, Sighting, length};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Timeline {
    spans: Vec<Span>,
    #[serde(default)]
    gaps: Vec<Gap>,
    /// So many spans are from before a way that the nodes had forgotten. Their times may have come again.
    #[serde(default)]
    unchecked_spans: usize,
    pub last_sighting: Option<Sighting>,
    /// No snapshot has come since the last span ended, so it can grow.
    is_open: bool,
    /// The last time by which every write is held, even if that moment cannot be told apart.
    complete: Option<Point>,
}

/// Any moment from `from` to `to` can be restored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    pub from: Time,
    pub to: Time,
    /// The segments up to here are wholly before `from`.
    after: u64,
    /// Those from there to here hold only changes, with all that were acknowledged by `to`.
    through: u64,
    clock_lag: i64,
}

/// A stretch that is known to have passed outside any span.
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Gap {
    times: RangeInclusive<Time>,
    spans_before: usize,
}

/// What to replay for one moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Point {
    pub time: Time,
    /// The segments up to here count whole.
    pub whole: u64,
    /// In those from there to here, each partition stops at its first change after `time`.
    pub through: u64,
    /// Unix time minus the cluster time that the segments are in.
    pub clock_lag: i64,
    /// The segments after this one are past the last goal, and may end while a partition that was
    /// emptied is still being filled.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_goal: Option<u64>,
}

impl Point {
    pub fn new(time: Time, whole: u64, through: u64, clock_lag: i64) -> Self {
        Self { time, whole, through, clock_lag, last_goal: None }
    }
}

impl Span {
    fn has(&self, time: Time) -> bool {
        (self.from..=self.to).contains(&time)
    }

    fn at(&self, time: Time) -> Point {
        Point::new(time, self.after, self.through, self.clock_lag)
    }
}

impl Timeline {
    /// What follows cannot be told apart moment by moment.
    pub fn interrupt(&mut self) {
        self.is_open = false;
    }

    /// Every write that was acknowledged by this time is in the segments so far, unless it is 0.
    pub fn covered(&self) -> Time {
        self.open_span().map_or(Time(0), |span| span.to)
    }

    pub fn open_span(&self) -> Option<&Span> {
        self.spans.last().filter(|_| self.is_open)
    }

    /// Notes that `point` is held. If it `is_exact`, no snapshot lies after its whole segments.
    pub fn reach(&mut self, point: Point, is_exact: bool, passage: &Passage) {
        let Point { time, whole, through, clock_lag, .. } = point;
        let last = self.complete.replace(Point { whole: through, ..point });
        let is_in_order = |last: &Point| last.time <= time && last.clock_lag == clock_lag;
        match (passage, last.filter(is_in_order)) {
            (Passage::Steady, Some(_)) if is_exact && self.is_open => {
                let span = self.spans.last_mut().expect("one is open");
                (span.to, span.through) = (time, through);
            }
            (Passage::Steady, Some(last)) => {
                self.add_gap(Time(last.time.0 + 1)..=Time(time.0.saturating_sub(is_exact.into())));
                let span = Span { from: time, to: time, after: whole, through, clock_lag };
                self.spans.extend(is_exact.then_some(span));
                self.is_open = is_exact;
            }
            // The clocks may have been set. These segments belong to neither side.
            (Passage::Steady, None) => self.is_open = false,
            (Passage::Broken(stretches) | Passage::Forgotten(stretches), _) => {
                stretches.iter().for_each(|times| self.add_gap(times.clone()));
                self.is_open = false;
            }
        }
        if matches!(passage, Passage::Forgotten(_)) {
            self.unchecked_spans = self.spans.len();
        }
    }

    fn add_gap(&mut self, times: RangeInclusive<Time>) {
        let spans_before = self.spans.len();
        match self.gaps.last_mut().filter(|gap| gap.spans_before == spans_before) {
            // What came before the backup's first moment makes none of its moments ambiguous.
            _ if times.is_empty() || spans_before == 0 => {}
            Some(gap) if gap.times.end().0 + 1 == times.start().0 => {
                gap.times = *gap.times.start()..=*times.end();
            }
            _ => self.gaps.push(Gap { times, spans_before }),
        }
    }

    /// Notes that these segments hold every write up to a later time, which is not known.
    pub fn reach_untimed(&mut self, through: u64) {
        self.complete = self.complete.map(|point| Point { whole: through, through, ..point });
    }

    /// The stretches that can be restored, in the order in which they were added. A time that came
    /// twice, because the clocks were set back, is in none.
    pub fn moments(&self) -> Vec<RangeInclusive<Time>> {
        let mut moments = Vec::new();
        for (index, span) in self.spans.iter().enumerate() {
            let others = self.stretches().enumerate().filter(|it| it.0 != index).map(|it| it.1);
            let mut rivals =
                Vec::from_iter(others.filter(|&(from, to)| from <= span.to && span.from <= to));
            rivals.sort();
            let mut from = span.from;
            for (start, end) in rivals {
                moments.extend((from < start).then(|| from..=Time(start.0 - 1)));
                from = from.max(Time(end.0 + 1));
            }
            moments.extend((from <= span.to).then_some(from..=span.to));
        }
        moments
    }

    pub fn came_twice(&self, time: Time) -> bool {
        self.stretches().filter(|&(from, to)| from <= time && time <= to).count() > 1
    }

    /// Whether `time` may have come again, with no node left to say so.
    pub fn is_unchecked(&self, time: Time) -> bool {
        self.spans.iter().take(self.unchecked_spans).any(|span| span.has(time))
    }

    /// Whether the newest time came twice, and one that is `wait` later has not come yet.
    pub fn is_repeat_over_within(&self, wait: Duration) -> bool {
        self.complete.is_some_and(|Point { time, .. }| {
            let later = Time(time.0 + wait.as_millis() as u64);
            self.came_twice(time)
                && !self.stretches().any(|(from, to)| (from..=to).contains(&later))
        })
    }

    /// The ends of each span, and then of each gap.
    fn stretches(&self) -> impl Iterator<Item = (Time, Time)> {
        let gaps = self.gaps.iter().map(|gap| gap.times.clone().into_inner());
        self.spans.iter().map(|span| (span.from, span.to)).chain(gaps)
    }

    /// The newest state, given that there are this many segments.
    pub fn latest(&self, segments: u64) -> Option<Point> {
        let point = self.complete?;
        Some(Point { whole: segments, through: segments, last_goal: Some(point.through), ..point })
    }

    /// Leaves out what is before `point`.
    pub fn start_at(&mut self, point: Point) {
        let has_it = |span: &Span| span.after <= point.whole && span.has(point.time);
        let first = self.spans.iter().rposition(has_it).unwrap_or(0);
        self.spans.drain(..first);
        self.unchecked_spans = self.unchecked_spans.saturating_sub(first);
        self.gaps.retain(|gap| gap.spans_before > first);
        self.gaps.iter_mut().for_each(|gap| gap.spans_before -= first);
        if let Some(span) = self.spans.first_mut() {
            span.from = span.from.max(point.time);
        }
    }

    /// The last moment that is at least `age` older than the newest. Only time that is known to
    /// have passed counts, since the clocks may have jumped.
    pub fn aged(&self, age: Duration) -> Option<Point> {
        let mut left = u64::try_from(age.as_millis()).ok()?;
        for (index, span) in self.spans.iter().enumerate().rev() {
            let Some(rest) = left.checked_sub(length(&(span.from..=span.to))) else {
                return Some(span.at(Time(span.to.0 - left)));
            };
            let gaps = self.gaps.iter().filter(|gap| gap.spans_before == index);
            left = rest.saturating_sub(gaps.map(|gap| length(&gap.times)).sum());
        }
        None
    }

    pub fn at(&self, time: Time) -> Result<Point> {
        let twice = self.came_twice(time);
        if let Some(span) = self.spans.iter().find(|span| span.has(time) && !twice) {
            return Ok(span.at(time));
        }
        let moments = self.moments();
        let before = moments.iter().map(|it| *it.end()).filter(|&to| to < time).max();
        let after = moments.iter().map(|it| *it.start()).filter(|&from| from > time).min();
        match (before, after) {
            _ if twice => bail!(
                "{time} came twice, or may have, because the cluster's clocks were set back or most \
                 nodes had just crashed; the nearest times that the backup has are {}",
                Vec::from_iter(before.into_iter().chain(after).map(|it| it.to_string()))
                    .join(" and ")
            ),
            (Some(before), Some(after)) => bail!(
                "the backup lacks the detail for {time}, because it was away or behind, or the \
                 nodes' clocks disagreed; the nearest times that it has are {before} and {after}"
            ),
            (Some(before), None) => {
                bail!("the backup does not reach {time}; the nearest time that it has is {before}")
            }
            (None, Some(after)) => {
                bail!("the backup starts after {time}; the nearest time that it has is {after}")
            }
            (None, None) => bail!("the backup has no exact moment; restore it without --until"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn point(time: u64, whole: u64, through: u64) -> Point {
        Point::new(Time(time), whole, through, 0)
    }

    fn latest(time: u64, last_goal: u64, segments: u64) -> Option<Point> {
        Some(Point { last_goal: Some(last_goal), ..point(time, segments, segments) })
    }

    #[test]
    fn a_snapshot_leaves_a_gap_whose_ends_are_named() {
        let mut line = Timeline::default();
        line.reach(point(1, 0, 3), false, &Passage::Steady);
        assert!(line.at(Time(1)).is_err());
        assert_eq!(line.latest(4), latest(1, 3, 4));
        line.reach(point(10, 3, 4), true, &Passage::Steady);
        line.reach(point(20, 4, 5), true, &Passage::Steady);
        assert_eq!(line.latest(6), latest(20, 5, 6));
        line.interrupt();
        assert_eq!(line.latest(7), latest(20, 5, 7));
        line.reach(point(30, 8, 9), true, &Passage::Steady);

        assert_eq!(line.at(Time(15)).unwrap(), point(15, 3, 5));
        assert_eq!(line.at(Time(30)).unwrap(), point(30, 8, 9));
        let refusal = |time| line.at(Time(time)).unwrap_err().to_string();
        assert!(refusal(25).ends_with(&format!("are {} and {}", Time(20), Time(30))));
        assert!(refusal(9).ends_with(&format!("is {}", Time(10))));
        assert!(refusal(31).ends_with(&format!("is {}", Time(30))));

        line.start_at(point(15, 4, 4));
        assert!(line.at(Time(14)).is_err() && line.at(Time(15)).is_ok());
        line.start_at(point(30, 8, 8));
        assert!(line.at(Time(20)).is_err() && line.at(Time(30)).is_ok());
    }

    #[test]
    fn a_time_that_came_twice_is_refused() {
        let mut line = Timeline::default();
        line.reach(point(1, 0, 0), false, &Passage::Steady);
        for (segment, time) in (0..).zip([10, 30, 11, 12, 20]) {
            line.reach(point(time, segment, segment + 1), true, &Passage::Steady);
        }
        assert_eq!(line.moments(), [Time(10)..=Time(11), Time(21)..=Time(30)]);
        let refusal = line.at(Time(15)).unwrap_err().to_string();
        assert!(refusal.ends_with(&format!("are {} and {}", Time(11), Time(21))), "{refusal}");
        assert_eq!(line.at(Time(25)).unwrap(), point(25, 0, 2));
    }

    /// Reaches each time in turn, after the stretches that have passed before it if there was a jump.
    fn line_of(goals: &[(u64, Option<&[[u64; 2]]>)]) -> Timeline {
        let mut line = Timeline::default();
        for (segment, (time, stretches)) in (0..).zip(goals) {
            let stretches = stretches.map(|it| it.iter().map(|&[from, to]| Time(from)..=Time(to)));
            let passage = stretches.map_or(Passage::Steady, |it| Passage::Broken(it.collect()));
            line.reach(point(*time, segment, segment + 1), true, &passage);
        }
        line
    }

    #[test]
    fn a_time_is_refused_even_if_its_other_turn_was_not_recorded() {
        let step = Some(&[[31, 50], [25, 40]][..]);
        let mut line =
            line_of(&[(1, None), (10, None), (30, None), (40, step), (45, None), (60, None)]);
        assert_eq!(line.moments(), [Time(10)..=Time(24), Time(51)..=Time(60)]);
        assert!(line.at(Time(25)).is_err() && line.at(Time(50)).is_err());
        line.start_at(line.aged(Duration::from_millis(12)).unwrap());
        assert_eq!(line.moments(), [Time(48)..=Time(60)]);
    }

    #[test]
    fn only_moments_before_a_forgotten_way_are_unchecked() {
        let mut line = line_of(&[(1, None), (10, None), (20, None)]);
        line.reach(point(30, 3, 4), true, &Passage::Forgotten(Vec::new()));
        line.reach(point(40, 4, 5), true, &Passage::Steady);
        assert_eq!([15, 40].map(|time| line.is_unchecked(Time(time))), [true, false]);
        line.start_at(line.at(Time(40)).unwrap());
        assert!(!line.is_unchecked(Time(40)));
    }

    #[test]
    fn only_a_repeat_that_ends_soon_is_worth_waiting_for() {
        let line = line_of(&[(1, None), (10, None), (40, Some(&[[11, 90]])), (45, None)]);
        let is_over = |wait| line.is_repeat_over_within(Duration::from_millis(wait));
        assert_eq!([45, 46].map(is_over), [false, true]);
    }

    #[test]
    fn a_jump_forward_ages_no_moment() {
        let step = Some(&[[31, 35], [9_035, 9_040]][..]);
        let line = line_of(&[(1, None), (10, None), (30, None), (9_040, step), (9_050, None)]);
        let aged = |age| line.aged(Duration::from_millis(age)).map(|point| point.time.0);
        assert_eq!([0, 5, 26, 99].map(aged), [Some(9_050), Some(30), Some(25), None]);
    }
}
