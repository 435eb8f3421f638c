//! Reads every section once more at the end, so that a write lost at any time shows.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rayon::prelude::*;

use super::probe::PROBE_INTERVAL;
use super::{HEALING_TIME, Run};
use crate::history::{FREE, Node, Note, Reply, Request};

const BATCH_SECTIONS: usize = 16_384;
const PIPELINE_DEPTH: usize = 512;
const TIMEOUT: Duration = Duration::from_secs(5);

impl Run {
    pub(super) fn read_finally(&self, sections: &[u64]) -> Result<()> {
        sections.par_chunks(BATCH_SECTIONS).try_for_each(|ids| {
            let mut reads: Vec<_> = ids.iter().map(|&id| (id, Reply::NotSent)).collect();
            let deadline = Instant::now() + HEALING_TIME;
            while !reads.iter().all(|(_, reply)| reply.is_answer()) {
                ensure!(Instant::now() < deadline, "some sections cannot be read at the end");
                for node in 0..self.routes.nodes.count() as Node {
                    // What a broken connection left unread is tried again.
                    self.read_from(node, &mut reads).ok();
                }
                std::thread::sleep(PROBE_INTERVAL);
            }
            self.history.note(&Note::FinalReads(reads))
        })
    }

    fn read_from(&self, node: Node, reads: &mut [(u64, Reply)]) -> Result<()> {
        let copies = self.routes.copies();
        let is_due = |(id, reply): &&mut (u64, Reply)| {
            !reply.is_answer() && copies[self.keys.partition_of(*id)][0] == node
        };
        let mut due: Vec<_> = reads.iter_mut().filter(is_due).collect();
        let mut client = self.client(TIMEOUT);
        let connection = client.connection(&self.routes.nodes.name(node))?;
        for batch in due.chunks_mut(PIPELINE_DEPTH) {
            let keys: Vec<_> = batch.iter().map(|(id, _)| self.keys.section(*id)).collect();
            let mut requests = Vec::new();
            for keys in &keys {
                keys.encode(Request::Read, FREE, &mut requests);
            }
            connection.send_raw(&requests)?;
            for (keys, (_, reply)) in keys.iter().zip(batch) {
                *reply = keys.decode(Request::Read, &connection.receive()?);
            }
        }
        Ok(())
    }
}
