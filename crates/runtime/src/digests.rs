//! The thread that digests copies for `verify`.
//!
//! One thread leaves the other cores to clients. It also reuses its read buffers' memory, which the
//! allocator keeps apart for each thread.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};

use braidstream_node::Digest as Mark;
use braidstream_node::panics::contain;
use braidstream_replication::PartitionId;
use parking_lot::Mutex;

use crate::admin::Digest;

/// Each partition's latest digest, with its mark's token.
type Done = Mutex<BTreeMap<PartitionId, (u64, Digest)>>;

#[derive(Clone)]
pub struct Digests {
    marks: Sender<(PartitionId, Mark)>,
    done: Arc<Done>,
}

impl Digests {
    pub fn start() -> io::Result<Self> {
        let ((marks, arriving), done) = (mpsc::channel(), Arc::<Done>::default());
        let digests = Self { marks, done: Arc::clone(&done) };
        std::thread::Builder::new().name("digest".into()).spawn(move || serve(&arriving, &done))?;
        Ok(digests)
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
