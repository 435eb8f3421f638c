//! All of a router's flows. A request of an unpipelined client makes one and ends it, so they are kept
//! for reuse, with their buffers, in one place that stays in the processor's cache.

use std::ops::{Index, IndexMut};

use braidstream_node::Request;
use braidstream_replication::PartitionId;
use braidstream_replication::prefetch::prefetch_all;
use foldhash::HashMap;

use super::Context;
use super::flow::Flow;

/// Beyond this many spare flows, their buffers are freed.
const MAX_SPARE: usize = 16 << 10;

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct FlowId(u32);

/// A connection's number on its port thread, and a lane's partition.
type Key = (u32, Option<PartitionId>);

#[derive(Default)]
pub struct Flows {
    all: Vec<(Key, Flow)>,
    spare: Vec<FlowId>,
    ids: HashMap<Key, FlowId>,
}

impl Flows {
    /// A new one is empty.
    #[inline]
    pub fn find_or_start(&mut self, request: Request, partition: Option<PartitionId>) -> FlowId {
        let key = (request.ticket.connection, partition);
        *self.ids.entry(key).or_insert_with(|| {
            let id = self.spare.pop().unwrap_or_else(|| {
                self.all.push(Default::default());
                FlowId(self.all.len() as u32 - 1)
            });
            self.all[id.0 as usize].0 = key;
            id
        })
    }

    /// The one that would be started after so many others.
    #[inline]
    pub fn spare(&self, place: usize) -> Option<FlowId> {
        self.spare.iter().nth_back(place).copied()
    }

    #[inline]
    pub fn prefetch(&self, id: FlowId) {
        prefetch_all(&self.all[id.0 as usize]);
    }

    /// The map offers no prefetch, but lookups that follow each other closely overlap too.
    #[inline]
    pub fn load_for_end(&self, id: FlowId) {
        std::hint::black_box(self.ids.get(&self.all[id.0 as usize].0));
    }

    /// [Fails](Flow::fail) the requests that it still has.
    #[inline]
    pub fn end(&mut self, id: FlowId, context: &mut Context) {
        let (key, flow) = &mut self.all[id.0 as usize];
        self.ids.remove(key);
        flow.fail(context);
        if self.spare.len() >= MAX_SPARE {
            *flow = Flow::default();
        }
        self.spare.push(id);
    }
}

impl Index<FlowId> for Flows {
    type Output = Flow;

    #[inline]
    fn index(&self, id: FlowId) -> &Flow {
        &self.all[id.0 as usize].1
    }
}

impl IndexMut<FlowId> for Flows {
    #[inline]
    fn index_mut(&mut self, id: FlowId) -> &mut Flow {
        &mut self.all[id.0 as usize].1
    }
}
