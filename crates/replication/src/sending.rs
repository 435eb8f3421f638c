//! A snapshot as its producer reads it out. It outlives its stream, so that the next can resume it.

use std::collections::VecDeque;

use crate::wire::{Data, Resume, SnapshotName};
use crate::{History, Incarnation, Millis, NodeId, Seqno, Snapshot, State, Urgency};

pub(crate) struct SendingSnapshot<T> {
    pub to: Seqno,
    pub advanced_at: Millis,
    /// Since when its state has kept its next message waiting.
    unready_since: Option<Millis>,
    stage: Stage,
    /// `None` once its last chunk has been read.
    unread: Option<T>,
    /// The newest chunks that were read. Credit keeps the consumer from lacking any older one.
    kept: VecDeque<Vec<u8>>,
    kept_bytes: u64,
    /// The numbers of the first of those, and of the next to send.
    first_kept: u64,
    next: u64,
}

enum Stage {
    /// With the history up to `to`.
    Unstarted(History),
    Started(SnapshotName),
}

pub(crate) struct Interrupted<S: State> {
    pub consumer: (NodeId, Incarnation),
    pub snapshot: Box<SendingSnapshot<S::Snapshot>>,
}

impl<T: Snapshot> SendingSnapshot<T> {
    pub fn new(snapshot: T, to: Seqno, history: History, now: Millis) -> Self {
        Self {
            to,
            advanced_at: now,
            unready_since: None,
            stage: Stage::Unstarted(history),
            unread: Some(snapshot),
            kept: VecDeque::new(),
            kept_bytes: 0,
            first_kept: 0,
            next: 0,
        }
    }

    fn chunks_read(&self) -> u64 {
        self.first_kept + self.kept.len() as u64
    }

    /// Whether the next message has to be read from the state. The others cost next to nothing.
    pub fn reads_next(&self) -> bool {
        matches!(self.stage, Stage::Started(_))
            && self.unread.is_some()
            && self.next == self.chunks_read()
    }

    pub fn set_urgency(&mut self, urgency: Urgency) {
        self.unread.iter_mut().for_each(|snapshot| snapshot.set_urgency(urgency));
    }

    pub fn is_ready(&mut self, now: Millis) -> bool {
        let is_ready =
            self.next < self.chunks_read() || self.unread.as_mut().is_none_or(Snapshot::is_ready);
        self.unready_since = (!is_ready).then(|| self.unready_since.unwrap_or(now));
        is_ready
    }

    /// Since when it has got nowhere. An observer that was reading at `read_at` excuses the wait for
    /// its credit, but not that for the state.
    pub fn stalled_since(&self, read_at: Millis) -> Millis {
        self.advanced_at.max(self.unready_since.unwrap_or(read_at).min(read_at))
    }

    /// The next message, if there is one yet, and the snapshot if that has been read to its end.
    /// It takes `name` if this is its start.
    pub fn next_message(
        &mut self,
        name: SnapshotName,
        window_bytes: u64,
        now: Millis,
    ) -> (Option<Data<'_>>, Option<T>) {
        self.advanced_at = now;
        if let (Stage::Unstarted(history), Some(snapshot)) = (&mut self.stage, &self.unread) {
            let (since, history) = (snapshot.since(), std::mem::take(history));
            self.stage = Stage::Started(name);
            return (Some(Data::SnapshotStart { since, to: self.to, history }), None);
        }
        let finished = match (self.next < self.chunks_read(), &self.unread) {
            (true, _) => None,
            (false, Some(_)) => self.read_chunk(window_bytes),
            (false, None) => return (Some(Data::SnapshotEnd), None),
        };
        let chunk = self.kept.get((self.next - self.first_kept) as usize);
        self.next += u64::from(chunk.is_some());
        (chunk.map(|chunk| Data::SnapshotChunk(chunk)), finished)
    }

    fn read_chunk(&mut self, window_bytes: u64) -> Option<T> {
        let mut chunk = Vec::new();
        let finished = self.unread.take_if(|snapshot| !snapshot.next_chunk(&mut chunk));
        if !chunk.is_empty() {
            let is_spare = |oldest: &Vec<u8>, kept: u64| kept - oldest.len() as u64 >= window_bytes;
            while let Some(oldest) = self.kept.pop_front_if(|it| is_spare(it, self.kept_bytes)) {
                self.kept_bytes -= oldest.len() as u64;
                self.first_kept += 1;
            }
            self.kept_bytes += chunk.len() as u64;
            self.kept.push_back(chunk);
        }
        finished
    }

    /// Makes the first chunk that the consumer lacks the next. Returns whether it could.
    pub fn go_back_to(&mut self, Resume { snapshot, chunks }: Resume, now: Millis) -> bool {
        let is_possible = matches!(self.stage, Stage::Started(name) if name == snapshot)
            && (self.first_kept..=self.chunks_read()).contains(&chunks);
        if is_possible {
            (self.next, self.advanced_at) = (chunks, now);
        }
        is_possible
    }
}
