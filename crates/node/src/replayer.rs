//! The thread that reads the log back, in one pass for all the streams that lag.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::thread::sleep;
use std::time::{Duration, Instant};

use braidstream_replication::journal::entries;
use braidstream_replication::{ReplayJob, Replayed};
use braidstream_store::LogReader;
use crossbeam_channel::Receiver;

use crate::inbox::{Message, Outbox};

/// Records that have been read and wait for credit.
const MAX_QUEUED_BYTES: usize = 16 << 20;
const BATCH_BYTES: usize = 32 << 10;
/// A pass starts once no further stream has asked for this long.
const GATHER_TIME: Duration = Duration::from_millis(30);
/// A pass follows the log's end for this long, for streams that have yet to reach memory.
const FOLLOW_TIME: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(2);

pub struct Replayer {
    pub log: LogReader,
    pub outbox: Outbox,
    pub partitions: usize,
    pub queued_bytes: Arc<AtomicUsize>,
}

impl Replayer {
    pub fn run(self, requests: &Receiver<Vec<ReplayJob>>) {
        while let Ok(first) = requests.recv() {
            let more = std::iter::from_fn(|| requests.recv_timeout(GATHER_TIME).ok());
            let mut jobs: Vec<Vec<ReplayJob>> = (0..self.partitions).map(|_| Vec::new()).collect();
            for job in first.into_iter().chain(more.flatten()) {
                jobs[usize::from(job.partition)].push(job);
            }
            let (started, streams) = (Instant::now(), jobs.iter().flatten().count());
            let read = self.pass(&mut jobs);
            tracing::info!(streams, ?read, elapsed = ?started.elapsed(), "replayed the log");
            self.send(jobs.into_iter().flatten().map(ReplayJob::give_up).collect());
        }
    }

    /// Returns the bytes read.
    fn pass(&self, jobs: &mut [Vec<ReplayJob>]) -> std::io::Result<usize> {
        let (mut pass, mut read, mut end_reached) = (self.log.start_pass(), 0, None);
        while jobs.iter().any(|jobs| !jobs.is_empty())
            && end_reached.is_none_or(|at: Instant| at.elapsed() < FOLLOW_TIME)
        {
            let is_at_end = self.log.read(&mut pass, |batch| {
                read += batch.len();
                self.read_batch(batch, jobs);
            })?;
            jobs.iter_mut().for_each(|jobs| jobs.retain(ReplayJob::is_wanted));
            if is_at_end {
                let rest = jobs.iter_mut().flatten().map(|job| job.take(1, &self.queued_bytes));
                self.send(rest.flatten().collect());
                if self.queued_bytes.load(Relaxed) == 0 {
                    end_reached.get_or_insert_with(Instant::now);
                }
                sleep(POLL_INTERVAL);
            }
        }
        Ok(read)
    }

    fn read_batch(&self, batch: &[u8], jobs: &mut [Vec<ReplayJob>]) {
        let mut ready = Vec::new();
        for (partition, entry) in entries(batch).flatten() {
            let jobs = &mut jobs[usize::from(partition)];
            let failed = jobs.extract_if(.., |job| job.read(entry).is_err());
            ready.extend(failed.map(ReplayJob::give_up));
            ready.extend(
                jobs.iter_mut().filter_map(|job| job.take(BATCH_BYTES, &self.queued_bytes)),
            );
        }
        self.send(ready);
    }

    fn send(&self, ready: Vec<Replayed>) {
        if ready.is_empty() {
            return;
        }
        self.outbox.send(Message::Call(Box::new(|data| {
            ready.into_iter().for_each(|it| data.engine.replicator.handle_replayed(it));
        })));
        while self.queued_bytes.load(Relaxed) > MAX_QUEUED_BYTES {
            sleep(POLL_INTERVAL);
        }
    }
}
