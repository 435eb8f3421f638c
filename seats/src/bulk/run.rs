//! One run of `restore` or `import`, and the fences that keep its writes from outliving it.
//!
//! A run first takes the cluster's marker. Then it puts its name in one key of each partition, the
//! fence, which every write of the run must find there. It ends by deleting the fences and then the
//! marker. A later run replaces them all, so that ends a run that was killed or is paused.
//!
//! Each of these keys is set only if it is unchanged since it was read, and a fence is read before the
//! marker is checked. So a request that arrives late cannot open a fence again.

use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use braidstream_runtime::admin::{Admin, NodeStatus};
use serde::Serialize;

use super::pipeline::Pipeline;
use super::{BulkWriter, RELEASE};
use crate::port::partition_of;
use crate::resp::{Args, OwnedReply, key_slot};

/// It is in the cluster from before a run's first key is written until after its last.
const MARKER_KEY: &[u8] = b"braidstream:unfinished-restore";
const FENCE_PREFIX: &str = "braidstream:fence:";
/// Enough for a failover. A run that has failed may have waited for the cluster already.
const ABANDON_TIMEOUT: Duration = Duration::from_secs(3);
const TAKEN_OVER: &str = "another restore or import has taken this one's place";

pub struct Run<'a> {
    pub(super) admin: &'a Admin,
    pub(super) name: String,
    marker: Vec<u8>,
    /// By partition.
    fences: Vec<String>,
}

#[derive(Serialize)]
struct Marker<'a, T> {
    run: &'a str,
    #[serde(flatten)]
    purpose: T,
}

/// A key's value, with what tells whether it has changed.
struct Versioned {
    value: Option<Vec<u8>>,
    version: i64,
}

impl<'a> Run<'a> {
    /// The marker is JSON, with the fields of `purpose`. `approve` is given the marker that this
    /// replaces, if any. No other run begins or ends between its verdict and this one's start.
    pub fn begin(
        admin: &'a Admin,
        purpose: impl Serialize,
        approve: impl Fn(Option<&[u8]>) -> Result<()>,
    ) -> Result<Self> {
        let name = format!("{:032x}", rand::random::<u128>());
        let marker = serde_json::to_vec(&Marker { run: &name, purpose })?;
        let status = admin.status()?;
        ensure_same_release(&status.nodes)?;
        let partitions = status.partitions;
        ensure!(partitions > 0, "the cluster has no map yet; see `braidstream status`");
        let run = Self { admin, name, marker, fences: fence_keys(partitions) };
        let mut pipeline = Pipeline::new(admin);
        run.take_marker(&mut pipeline, approve)?;
        run.open_fences(&mut pipeline)?;
        Ok(run)
    }

    /// Use one for each thread.
    pub fn writer(&self) -> BulkWriter<'_> {
        BulkWriter::new(self)
    }

    /// Once this has succeeded, no write of this run or of an earlier one can take effect.
    pub fn finish(&self) -> Result<()> {
        let mut pipeline = Pipeline::new(self.admin);
        self.close_fences(&mut pipeline)?;
        self.ensure_marker(&mut pipeline)?;
        let deleted = pipeline.call(&[b"DELIFEQ", MARKER_KEY, &self.marker])?;
        // An earlier attempt may have deleted it.
        let is_gone = deleted.as_integer() == Some(1) || marker(&mut pipeline)?.is_none();
        ensure!(is_gone, TAKEN_OVER);
        Ok(())
    }

    /// Finishes if the writing went well. Otherwise it leaves the marker, and ends the run in the
    /// partitions that can be reached. The next run ends it in the others.
    ///
    /// An error starts with `advice`, unless another run has taken over and clients may be back.
    pub fn end<T>(self, written: Result<T>, advice: &'static str) -> Result<T> {
        written.and_then(|written| self.finish().map(|()| written)).map_err(|error| {
            let mut pipeline = Pipeline::new(self.admin);
            pipeline.stall_timeout = ABANDON_TIMEOUT;
            match self.close_fences(&mut pipeline).and_then(|()| marker(&mut pipeline)) {
                Ok(found) if found.as_ref() != Some(&self.marker) => anyhow!(TAKEN_OVER),
                _ => error.context(advice),
            }
        })
    }

    pub(super) fn fence_of(&self, slot: u16) -> &str {
        &self.fences[usize::from(partition_of(slot, self.fences.len()))]
    }

    fn take_marker(
        &self,
        pipeline: &mut Pipeline,
        approve: impl Fn(Option<&[u8]>) -> Result<()>,
    ) -> Result<()> {
        loop {
            let found = Versioned::of(pipeline.call(&Versioned::request(MARKER_KEY))?)?;
            if found.value.as_ref() == Some(&self.marker) {
                return Ok(());
            }
            approve(found.value.as_deref())?;
            found.replace(pipeline, MARKER_KEY, &self.marker);
            if pipeline.send()?[0].as_integer() == Some(1) {
                return Ok(());
            }
        }
    }

    fn open_fences(&self, pipeline: &mut Pipeline) -> Result<()> {
        loop {
            self.fences.iter().for_each(|key| pipeline.push(&Versioned::request(key.as_bytes())));
            let replies = pipeline.send()?;
            self.ensure_marker(pipeline)?;
            for (key, reply) in self.fences.iter().zip(replies) {
                let found = Versioned::of(reply)?;
                if found.value.as_deref() != Some(self.name.as_bytes()) {
                    found.replace(pipeline, key.as_bytes(), self.name.as_bytes());
                }
            }
            if pipeline.send()?.iter().all(|reply| reply.as_integer() == Some(1)) {
                return Ok(());
            }
        }
    }

    fn close_fences(&self, pipeline: &mut Pipeline) -> Result<()> {
        for key in &self.fences {
            pipeline.push(&[b"DELIFEQ", key.as_bytes(), self.name.as_bytes()]);
        }
        pipeline.send().map(drop)
    }

    pub(super) fn ensure_marker(&self, pipeline: &mut Pipeline) -> Result<()> {
        ensure!(marker(pipeline)?.as_ref() == Some(&self.marker), TAKEN_OVER);
        Ok(())
    }
}

impl Versioned {
    fn request(key: &[u8]) -> [&[u8]; 3] {
        [b"BULKFENCE", key, RELEASE.as_bytes()]
    }

    fn of(reply: OwnedReply) -> Result<Self> {
        let parse = || {
            let [value, version] = reply.as_array()? else { return None };
            Some(Self { value: value.as_bytes().map(Vec::from), version: version.as_integer()? })
        };
        parse().with_context(|| format!("a node answered {reply:?} to BULKFENCE"))
    }

    /// Queues a write that takes effect only if the key is unchanged.
    fn replace(&self, pipeline: &mut Pipeline, key: &[u8], value: &[u8]) {
        pipeline.push(&[b"BULKFENCE", key, self.version.to_string().as_bytes(), value]);
    }
}

/// Nodes check this too, but only once they are written to, which a dry run never does.
pub(super) fn ensure_same_release(nodes: &[NodeStatus]) -> Result<()> {
    match nodes.iter().find(|node| !["", RELEASE].contains(&&*node.version)) {
        Some(NodeStatus { id, version, .. }) => bail!(
            "node {id} runs version {version}, and this program is {RELEASE}, so nothing was \
             written; use one version for the nodes and for this command"
        ),
        None => Ok(()),
    }
}

/// The marker of a run that has not finished. Fails if the nodes' release would refuse a run.
pub fn read_marker(admin: &Admin) -> Result<Option<Vec<u8>>> {
    ensure_same_release(&admin.status()?.nodes)?;
    marker(&mut Pipeline::new(admin))
}

fn marker(pipeline: &mut Pipeline) -> Result<Option<Vec<u8>>> {
    Ok(pipeline.call(&[b"GET", MARKER_KEY])?.as_bytes().map(Vec::from))
}

/// Whether a `BULKFENCE` request takes the marker, as every run does before it writes.
pub(crate) fn begins_run(args: Args) -> bool {
    args.len() == 4 && args[1] == *MARKER_KEY
}

/// Only a run can write such keys. A backup that was taken during one holds them.
#[inline]
pub fn is_own_key(key: &[u8]) -> bool {
    key == MARKER_KEY || key.starts_with(FENCE_PREFIX.as_bytes())
}

/// A hash in the fence's slot. Each collection is one of its fields from its first part until its
/// last, even if a client writes to that key meanwhile.
pub(crate) fn intents_key(fence: &[u8]) -> Vec<u8> {
    [FENCE_PREFIX.as_bytes(), b"{", fence, b"}intents"].concat()
}

/// For each partition, the first numbered key that falls in it. Every run must choose the same ones.
pub(super) fn fence_keys(partitions: usize) -> Vec<String> {
    let (mut keys, mut missing) = (vec![String::new(); partitions], partitions);
    let mut candidates = (0u64..).map(|number| format!("{FENCE_PREFIX}{number}"));
    while missing > 0 {
        let key = candidates.next().expect("the numbers do not end");
        let place = &mut keys[usize::from(partition_of(key_slot(key.as_bytes()), partitions))];
        if place.is_empty() {
            (*place, missing) = (key, missing - 1);
        }
    }
    keys
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::resp::SLOT_COUNT;

    #[test]
    fn a_node_of_another_release_is_named_and_one_that_is_down_is_passed_over() {
        let node = |id, version: &str| NodeStatus { id, version: version.into(), ..<_>::default() };
        let nodes = [node(0, RELEASE), node(1, ""), node(2, "0.3.0")];
        ensure_same_release(&nodes[..2]).unwrap();
        let error = ensure_same_release(&nodes).unwrap_err().to_string();
        assert!(error.starts_with("node 2 runs version 0.3.0"), "{error}");
    }

    #[test]
    fn every_slot_can_have_a_fence_of_its_own() {
        let slots = fence_keys(SLOT_COUNT).into_iter().map(|key| key_slot(key.as_bytes()));
        assert!(slots.eq(0..SLOT_COUNT as u16));
    }
}
