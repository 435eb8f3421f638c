//! Keeps redis-rs and redis-rb from applying part of a pipeline twice.
//!
//! If one request says "send me again", they send its whole pipeline again. So such a reply waits
//! for the rest of the pipeline. If any of that has written, it becomes an error that they raise.

use std::collections::{BTreeMap, BTreeSet};

use braidstream_node::Reply;

use super::Session;
use crate::commands::{Keys, Route, Spec};
use crate::port::refusal::is_resent;

/// It names itself only if it is given this as its `id`.
pub(super) const REDIS_RB: &str = "redis-rb";
const SPLIT_PIPELINE: &[u8] = b"-ERR this request is refused for now, but other requests of its \
    pipeline may have been applied\r\n";
/// redis-rb acts on a pipeline's first error. After a `MOVED`, only a malformed reply stops it.
const MALFORMED: &[u8] = b"?this write may have been applied, after a MOVED for its slot\r\n";
/// About what a map spends on a slot.
const BYTES_PER_SLOT: usize = 16;

/// A request's sequence number, and what to answer.
pub(crate) type DueReply = (u32, Reply);

#[derive(Clone, Copy)]
struct Pipelined {
    route: Route,
    /// Its `MOVED` is no sign of a move.
    may_be_astray: bool,
}

/// Whether redis-rb may send the command to any node. It finds no key in an array, nor after a count.
fn may_go_astray(spec: &Spec) -> bool {
    const ROUTED: [&str; 9] = [
        "del",
        "eval",
        "evalsha",
        "pfmerge",
        "sdiffstore",
        "sinterstore",
        "sunionstore",
        "zinterstore",
        "zunionstore",
    ];
    match spec.info.keys {
        Keys::None | Keys::One | Keys::Range { last: 0.., .. } | Keys::Streams => false,
        _ => !ROUTED.contains(&spec.info.name),
    }
}

/// Requests that arrived together, and so may be one pipeline.
#[derive(Default)]
struct Burst {
    unanswered: usize,
    has_written: bool,
    /// The replies after which the library would send it all again.
    held: Vec<(Pipelined, DueReply)>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Fate {
    Written,
    Redirected,
}

#[derive(Default)]
pub(super) struct Pipelines {
    /// By the sequence number of their first request.
    bursts: BTreeMap<u32, Burst>,
    /// The burst that the next request may join, with its slot.
    latest: Option<(u32, Option<u16>)>,
    /// Each with its burst.
    unanswered: BTreeMap<u32, (u32, Pipelined)>,
    /// The bursts that hold replies.
    refused: BTreeSet<u32>,
    /// What last happened to a request for each slot. redis-rb sends a pipeline's requests one by
    /// one, with pauses of any length, so that request may be of the same pipeline as the next.
    fates: BTreeMap<Option<u16>, Fate>,
}

impl Pipelines {
    pub fn allocated_bytes(&self) -> usize {
        self.fates.len() * BYTES_PER_SLOT
    }

    fn end_latest(&mut self) {
        if let Some((first, _)) = self.latest.take() {
            self.forget_if_over(first);
        }
    }

    fn forget_if_over(&mut self, first: u32) {
        let is_latest = self.latest.is_some_and(|(latest, _)| latest == first);
        if !is_latest && self.bursts[&first].unanswered == 0 && !self.refused.contains(&first) {
            self.bursts.remove(&first);
        }
    }
}

impl Session {
    pub(super) fn is_redis_rb(&self) -> bool {
        self.identity.library == REDIS_RB
    }

    fn is_redis_rs(&self) -> bool {
        self.identity.library.starts_with("redis-rs")
    }

    /// For a request with no key. If it ran after its pipeline's slot had left, redis-rs could never
    /// be told of the move. One that comes alone has no slot, since its plain client follows no `MOVED`.
    pub(super) fn slot_of_pipeline(&self) -> Option<u16> {
        self.pipelines.latest.filter(|_| self.is_redis_rs())?.1
    }

    /// A transaction has no `spec`.
    pub(super) fn note_pipelined(&mut self, sequence: u32, route: Route, spec: Option<&Spec>) {
        if self.is_redis_rs() {
            // Its callers share a connection, and each pipeline has one slot.
            let is_another = |(_, slot)| route.slot.is_some() && slot != route.slot;
            if self.pipelines.latest.is_some_and(is_another) {
                self.pipelines.end_latest();
            }
        } else if !self.is_redis_rb() {
            return;
        }
        let Pipelines { bursts, latest, unanswered, .. } = &mut self.pipelines;
        let (first, _) = *latest.get_or_insert((sequence, route.slot));
        bursts.entry(first).or_default().unanswered += 1;
        let may_be_astray = spec.is_some_and(may_go_astray);
        unanswered.insert(sequence, (first, Pipelined { route, may_be_astray }));
    }

    /// Every request that has arrived has been started. While some are unanswered, more of their
    /// pipeline may come. But a refused burst must end, or a busy connection would never hear of it.
    pub fn note_input_drained(&mut self) {
        let Pipelines { bursts, latest, .. } = &self.pipelines;
        let burst = latest.and_then(|(first, _)| bursts.get(&first));
        if burst.is_some_and(|burst| burst.unanswered == 0 || !burst.held.is_empty()) {
            self.pipelines.end_latest();
        }
    }

    /// A blocked request's reply gets a new place in the output.
    pub fn renumber_pipelined(&mut self, old: u32, new: u32) {
        let request = self.pipelines.unanswered.remove(&old);
        self.pipelines.unanswered.extend(request.map(|it| (new, it)));
    }

    /// Takes every reply, and gives it back unless it is held for now.
    #[inline]
    pub fn hold_pipelined(&mut self, sequence: u32, mut reply: Reply) -> Option<Reply> {
        self.note_tracked_reply(sequence);
        let Some((first, request @ Pipelined { route, .. })) =
            self.pipelines.unanswered.remove(&sequence)
        else {
            return Some(reply);
        };
        let is_redis_rb = self.is_redis_rb();
        let Pipelines { bursts, refused, fates, .. } = &mut self.pipelines;
        let burst = bursts.entry(first).or_default();
        burst.unanswered -= 1;
        let is_refused = is_resent(&reply.bytes);
        if is_refused && (!is_redis_rb || reply.bytes.starts_with(b"-MOVED ")) {
            burst.held.push((request, (sequence, reply)));
            refused.insert(first);
            return None;
        }
        if route.writes && !is_refused {
            burst.has_written = true;
            if is_redis_rb && fates.insert(route.slot, Fate::Written) == Some(Fate::Redirected) {
                reply = MALFORMED.to_vec().into();
            }
        }
        self.pipelines.forget_if_over(first);
        Some(reply)
    }

    /// The held replies whose bursts are over. The latest is not, while more requests can start.
    #[inline]
    pub fn release_pipelined(&mut self, can_start_more: bool) -> Vec<DueReply> {
        let mut due = Vec::new();
        let is_redis_rb = !self.pipelines.refused.is_empty() && self.is_redis_rb();
        for first in self.pipelines.refused.clone() {
            let Pipelines { bursts, latest, refused, fates, .. } = &mut self.pipelines;
            let burst = bursts.entry(first).or_default();
            if burst.unanswered > 0 || (can_start_more && latest.is_some_and(|it| it.0 == first)) {
                continue;
            }
            let mut is_split = burst.has_written;
            for (Pipelined { route, may_be_astray }, _) in burst.held.iter().filter(|_| is_redis_rb)
            {
                // A `PUBLISH` has no slot, so it may be in any request's pipeline.
                for slot in [route.slot].into_iter().chain((!may_be_astray).then_some(None)) {
                    is_split |= fates.insert(slot, Fate::Redirected) == Some(Fate::Written);
                }
            }
            due.extend(burst.held.drain(..).map(|(_, (sequence, reply))| {
                (sequence, if is_split { SPLIT_PIPELINE.to_vec().into() } else { reply })
            }));
            refused.remove(&first);
            self.pipelines.forget_if_over(first);
        }
        due
    }
}
