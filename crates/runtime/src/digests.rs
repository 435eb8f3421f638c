//! The thread that digests copies for `verify`.
//!
//! One thread leaves the other cores to clients. It also reuses its read buffers' memory, which the
//! allocator keeps apart for each thread.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::Duration;

use braidstream_node::Digest as Mark;
use braidstream_node::panics::contain;
use braidstream_replication::PartitionId;
use parking_lot::Mutex;

use crate::admin::Digest;
use crate::cpu_clock::CpuClock;

/// Each partition's latest digest, with its mark's token.
type Done = Mutex<BTreeMap<PartitionId, (u64, Digest)>>;

#[derive(Clone)]
pub struct Digests {
    marks: Sender<(PartitionId, Mark)>,
    done: Arc<Done>,
    cpu: CpuClock,
}

impl Digests {
    pub fn start() -> io::Result<Self> {
        let ((marks, arriving), done) = (mpsc::channel(), Arc::<Done>::default());
        let ((started, clock), results) = (mpsc::channel(), Arc::clone(&done));
        std::thread::Builder::new().name("digest".into()).spawn(move || {
            started.send(CpuClock::of_this_thread(0)).ok();
            serve(&arriving, &results);
        })?;
        Ok(Self { marks, done, cpu: clock.recv().map_err(io::Error::other)? })
    }

    /// The thread's CPU time. It stands still while there is no mark, or a disk hangs.
    pub fn effort(&self) -> Duration {
        Duration::from_nanos(self.cpu.since_reading())
    }

    /// It replaces the partition's earlier mark, if that is still waiting.
    pub fn add(&self, partition: PartitionId, mark: Mark) {
        self.marks.send((partition, mark)).expect("the thread outlives its senders");
    }

    pub fn finished(&self, token: u64, partitions: &[PartitionId]) -> Vec<Digest> {
        let done = self.done.lock();
        let latest = partitions.iter().filter_map(|partition| done.get(partition));
        latest.filter(|(marked_with, _)| *marked_with == token).map(|&(_, digest)| digest).collect()
    }
}

/// The newest mark goes first, since `verify` may have given up on the older ones.
fn serve(arriving: &Receiver<(PartitionId, Mark)>, done: &Done) {
    for first in arriving {
        let mut waiting = vec![first];
        while let Some((partition, Mark { token, seqno, compute })) = waiting.pop() {
            if let Ok(Some(digest)) = contain(compute) {
                done.lock().insert(partition, (token, Digest { partition, seqno, digest }));
            }
            for (partition, mark) in arriving.try_iter() {
                waiting.retain(|&(other, _)| other != partition);
                waiting.push((partition, mark));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn effort_grows_while_a_digest_is_unfinished() {
        let (digests, (_keep_going, stop)) = (Digests::start().unwrap(), mpsc::channel::<()>());
        let compute = Box::new(move || {
            while stop.try_recv() == Err(mpsc::TryRecvError::Empty) {}
            None
        });
        digests.add(0, Mark { token: 1, seqno: 1, compute });
        let has_grown = (0..6_000).any(|_| {
            std::thread::sleep(Duration::from_millis(10));
            digests.effort() > Duration::from_millis(20)
        });
        assert!(has_grown && digests.finished(1, &[0]).is_empty());
    }

    #[test]
    fn a_new_attempt_does_not_wait_for_the_marks_of_the_last() {
        let ((marks, arriving), (computed, order)) = (mpsc::channel(), mpsc::channel());
        for (partition, token) in [(0, 1), (1, 1), (2, 1), (0, 2), (1, 2)] {
            let computed = computed.clone();
            let compute = Box::new(move || computed.send((partition, token)).ok().map(|()| 0));
            marks.send((partition, Mark { token, seqno: token, compute })).unwrap();
        }
        drop(marks);
        serve(&arriving, &Done::default());
        assert_eq!(Vec::from_iter(order.try_iter()), [(0, 1), (1, 2), (0, 2), (2, 1)]);
    }
}
