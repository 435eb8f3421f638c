//! Holds the link thread's reports and health figures until the next heartbeat takes them to the
//! leader.

use std::time::Duration;

use braidstream_cluster::{Heartbeat, HeartbeatReply, Overload, OverloadMeter, Reporter, Vitals};
use braidstream_replication::wire::LogMark;
use braidstream_replication::{HeardMarks, Incarnation, Millis, NodeId, PartitionId, Report};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

/// A link thread that has not set its vitals for this long is stuck.
const STUCK_AFTER: Duration = Duration::from_millis(400);

#[derive(Default)]
pub struct Outbox {
    state: Mutex<State>,
    pub news: Notify,
    marks_came: Notify,
}

#[derive(Default)]
struct State {
    /// `None` until the node has registered.
    reporter: Option<Reporter>,
    incarnation: Incarnation,
    vitals: Option<(Vitals, Instant)>,
    meter: OverloadMeter,
}

impl Outbox {
    /// The saved `marks` go with the first heartbeat, since an election may not wait for the link
    /// thread's first vitals.
    pub fn open(&self, node: NodeId, incarnation: Incarnation, marks: HeardMarks) {
        let mut state = self.state.lock();
        // A process that is recovered before it has served registers again, and keeps its
        // incarnation. The new leader may have had its heartbeats, so their numbers must go on.
        if std::mem::replace(&mut state.incarnation, incarnation) == incarnation {
            return;
        }
        let mut reporter = Reporter::new(node, incarnation);
        let starting = Vitals { marks, ..Vitals::default() };
        reporter.set_vitals(state.vitals.clone().map_or(starting, |(vitals, _)| vitals));
        state.reporter = Some(reporter);
        self.news.notify_one();
    }

    pub fn report(&self, reports: impl IntoIterator<Item = (PartitionId, Report)>) {
        self.update(|reporter| {
            reports.into_iter().for_each(|(partition, report)| reporter.record(partition, report));
        });
    }

    pub fn set_vitals(&self, vitals: Vitals) {
        {
            let (mut state, now) = (self.state.lock(), Instant::now());
            let elapsed = state.vitals.as_ref().map_or(Duration::ZERO, |(_, at)| now - *at);
            if let Some(cores) = vitals.load.as_ref().and_then(|it| it.cores) {
                state.meter.note_cores(cores);
            }
            state.meter.add(&vitals.delays, elapsed.as_millis() as Millis);
            state.vitals = Some((vitals.clone(), now));
        }
        self.update(|reporter| reporter.set_vitals(vitals));
    }

    pub fn handle_reply(&self, reply: HeartbeatReply) {
        let has_marks = !reply.marks.is_empty();
        self.update(|reporter| reporter.handle_reply(reply));
        if has_marks {
            self.marks_came.notify_one();
        }
    }

    pub async fn relayed_marks(&self) -> Vec<LogMark> {
        loop {
            self.marks_came.notified().await;
            let marks = self.state.lock().reporter.as_mut().and_then(Reporter::take_relayed_marks);
            if let Some(marks) = marks {
                return marks;
            }
        }
    }

    /// See [`Vitals::marks`].
    pub fn untold_mark(&self, peer: NodeId) -> Option<LogMark> {
        self.state.lock().vitals.as_ref()?.0.marks.get(&peer).copied()
    }

    pub fn untold_marks(&self) -> HeardMarks {
        self.state.lock().vitals.as_ref().map(|(it, _)| it.marks.clone()).unwrap_or_default()
    }

    pub fn overload(&self) -> Option<Overload> {
        self.state.lock().meter.overload()
    }

    pub fn update(&self, change: impl FnOnce(&mut Reporter)) {
        let Some(reporter) = &mut self.state.lock().reporter else { return };
        change(reporter);
        if reporter.has_news() {
            self.news.notify_one();
        }
    }

    pub fn take(&self) -> Option<Heartbeat> {
        let mut state = self.state.lock();
        let is_stuck = state.vitals.as_ref().is_some_and(|(_, at)| at.elapsed() > STUCK_AFTER);
        state.reporter.as_mut().filter(|_| !is_stuck).map(Reporter::heartbeat)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_heartbeat_has_the_saved_marks() {
        let marks = HeardMarks::from([(1, LogMark { incarnation: 2, position: 300 })]);
        let outbox = Outbox::default();
        outbox.open(0, 3, marks.clone());
        assert_eq!(outbox.take().unwrap().vitals.marks, marks);
    }
}
