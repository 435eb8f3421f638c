//! The moments that a backup can restore.
//!
//! About twice a second, the backup learns that it has every write that was acknowledged by some
//! time. Between two such times it can stop at any moment, unless a snapshot stood in for changes,
//! or a change came whose time nobody vouches for.

use std::ops::RangeInclusive;

use anyhow::{Result, bail};
use serde::{Deserialize, Serialize};

use crate::Time;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Timeline {
    pub spans: Vec<Span>,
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
    clock_lag: u64,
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
    pub clock_lag: u64,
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
    pub fn reach(&mut self, point: Point, is_exact: bool) {
        let Point { time, whole, through, clock_lag } = point;
        self.complete = Some(Point { whole: through, ..point });
        match self.spans.last_mut().filter(|_| self.is_open) {
            _ if !is_exact => self.is_open = false,
            Some(span) if span.to <= time && span.clock_lag == clock_lag => {
                (span.to, span.through) = (time, through);
            }
            // The clocks were set. These segments belong to neither side.
            Some(_) => self.is_open = false,
            None => {
                self.spans.push(Span { from: time, to: time, after: whole, through, clock_lag });
                self.is_open = true;
            }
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
            let others = self.spans[..index].iter().chain(&self.spans[index + 1..]);
            let mut rivals =
                Vec::from_iter(others.filter(|it| it.from <= span.to && span.from <= it.to));
            rivals.sort_by_key(|rival| rival.from);
            let mut from = span.from;
            for rival in rivals {
                moments.extend((from < rival.from).then(|| from..=Time(rival.from.0 - 1)));
                from = from.max(Time(rival.to.0 + 1));
            }
            moments.extend((from <= span.to).then_some(from..=span.to));
        }
        moments
    }

    pub fn came_twice(&self, time: Time) -> bool {
        self.spans.iter().filter(|span| (span.from..=span.to).contains(&time)).count() > 1
    }

    /// The newest state, given that there are this many segments.
    pub fn latest(&self, segments: u64) -> Option<Point> {
        let all = |point| Point { whole: segments, through: segments, ..point };
        self.complete.map(|point| if self.is_open { all(point) } else { point })
    }

    /// Leaves out what is before `point`.
    pub fn start_at(&mut self, point: Point) {
        let first = self.spans.iter().rposition(|span| span.after <= point.whole).unwrap_or(0);
        self.spans.drain(..first);
        if let Some(span) = self.spans.first_mut() {
            span.from = span.from.max(point.time);
        }
    }

    /// The last moment that is not after `time`.
    pub fn at_or_before(&self, time: Time) -> Option<Point> {
        let spans = self.spans.iter().filter(|span| span.from <= time);
        let span = spans.max_by_key(|span| span.to.min(time))?;
        let Span { after: whole, through, clock_lag, .. } = *span;
        Some(Point { time: span.to.min(time), whole, through, clock_lag })
    }

    pub fn at(&self, time: Time) -> Result<Point> {
        let twice = self.came_twice(time);
        if let Some(point) = self.at_or_before(time).filter(|it| it.time == time && !twice) {
            return Ok(point);
        }
        let moments = self.moments();
        let before = moments.iter().map(|it| *it.end()).filter(|&to| to < time).max();
        let after = moments.iter().map(|it| *it.start()).filter(|&from| from > time).min();
        match (before, after) {
            _ if twice => bail!(
                "{time} came twice, because the cluster's clocks were set back; the nearest times \
                 that the backup has are {}",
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
        Point { time: Time(time), whole, through, clock_lag: 0 }
    }

    #[test]
    fn a_snapshot_leaves_a_gap_whose_ends_are_named() {
        let mut line = Timeline::default();
        line.reach(point(1, 0, 3), false);
        assert!(line.at(Time(1)).is_err());
        assert_eq!(line.latest(4), Some(point(1, 3, 3)));
        line.reach(point(10, 3, 4), true);
        line.reach(point(20, 4, 5), true);
        assert_eq!(line.latest(6), Some(point(20, 6, 6)));
        line.interrupt();
        assert_eq!(line.latest(7), Some(point(20, 5, 5)));
        line.reach(point(30, 8, 9), true);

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
        for (segment, time) in (0..).zip([10, 30, 11, 12, 20]) {
            line.reach(point(time, segment, segment + 1), true);
        }
        assert_eq!(line.moments(), [Time(10)..=Time(11), Time(21)..=Time(30)]);
        let refusal = line.at(Time(15)).unwrap_err().to_string();
        assert!(refusal.ends_with(&format!("are {} and {}", Time(11), Time(21))), "{refusal}");
        assert_eq!(line.at(Time(25)).unwrap(), point(25, 0, 2));
    }
}
