//! Gives the application each of its peers' notes once, and tells it of gaps.

use std::collections::HashMap;
use std::sync::OnceLock;

use braidstream_replication::NodeId;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::Batch;
use crate::guard::RunId;

type Listener = Box<dyn Fn(&[u8]) + Send + Sync>;
type GapListener = Box<dyn Fn(NodeId, bool) + Send + Sync>;

#[derive(Default)]
pub struct Incoming {
    pub listener: OnceLock<Listener>,
    pub gap_listener: OnceLock<GapListener>,
    senders: Mutex<HashMap<RunId, Progress>>,
}

#[derive(Default)]
struct Progress {
    next: u64,
    heard_at: Option<Instant>,
    has_sent_all: bool,
}

impl Incoming {
    pub fn take(&self, batch: &Batch) {
        // Held to the end, since a repeated call can run beside the first.
        let mut senders = self.senders.lock();
        let progress = senders.entry(batch.run).or_default();
        if batch.first > progress.next {
            self.report_gap(batch.sender, batch.has_gateways);
        }
        let repeated = progress.next.saturating_sub(batch.first) as usize;
        self.deliver(batch.notes.get(repeated..).unwrap_or_default());
        progress.next = progress.next.max(batch.first.saturating_add(batch.notes.len() as u64));
        progress.has_sent_all |= batch.is_last;
        progress.heard_at = Some(Instant::now());
    }

    pub fn heard_at(&self, run: RunId) -> Option<Instant> {
        self.senders.lock().get(&run)?.heard_at
    }

    fn deliver(&self, notes: &[Bytes]) {
        if let Some(listener) = self.listener.get() {
            notes.iter().for_each(|note| listener(note));
        }
    }

    /// The map no longer has this process as a live member.
    pub fn note_end(&self, sender: NodeId, run: RunId, has_gateways: bool) {
        if !self.senders.lock().get(&run).is_some_and(|it| it.has_sent_all) {
            self.report_gap(sender, has_gateways);
        }
    }

    fn report_gap(&self, sender: NodeId, has_gateways: bool) {
        self.gap_listener.get().inspect(|listener| listener(sender, has_gateways));
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    /// Notes are their numbers, and a gap is `-`.
    fn heard(batches: &[(std::ops::Range<u8>, bool)]) -> String {
        let (incoming, (notes, heard)) = (Incoming::default(), mpsc::channel());
        let gaps = notes.clone();
        incoming
            .listener
            .get_or_init(|| Box::new(move |it| notes.send(it[0].to_string()).unwrap()));
        incoming.gap_listener.get_or_init(|| Box::new(move |_, _| gaps.send("-".into()).unwrap()));
        for (numbers, is_last) in batches.iter().cloned() {
            let (first, notes) = (numbers.start.into(), numbers.map(|n| vec![n].into()).collect());
            incoming.take(&Batch {
                sender: 1,
                run: 7,
                receiver: 0,
                first,
                notes,
                is_last,
                has_gateways: false,
            });
        }
        incoming.note_end(1, 7, false);
        heard.try_iter().collect()
    }

    #[test]
    fn repeated_and_late_notes_are_heard_once() {
        assert_eq!(heard(&[(0..2, false), (0..3, false), (0..1, false), (3..4, true)]), "0123");
    }

    #[test]
    fn a_gap_is_reported_before_the_notes_that_follow_it() {
        assert_eq!(heard(&[(0..1, false), (2..3, false), (1..2, false), (5..5, true)]), "0-2-");
    }

    #[test]
    fn a_process_that_ends_without_naming_its_last_note_leaves_a_gap() {
        assert_eq!(heard(&[]), "-");
        assert_eq!(heard(&[(0..2, false)]), "01-");
    }
}
