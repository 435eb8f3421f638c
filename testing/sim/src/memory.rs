//! Nodes whose data reaches their memory limit, and what docs/operations.md promises of them (D2).
//!
//! The checks measure the tables themselves, and ask no node whether it is full.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use anyhow::{Result, ensure};
use braidstream_node::Ticket;
use braidstream_replication::{Millis, NodeId, PartitionId};

use crate::check::{Client, Command, Operation};
use crate::coverage::Reached;
use crate::world::{NEVER, World};

/// The size of the values that fill the nodes. All others are a few bytes.
pub const FILLER_BYTES: usize = 1_000;
/// With no fault, the longest from a commit until every active knows what it did to a copy's node.
const NOTICE_TIME: Millis = 250;
/// How old a shard's last report of its size can be, when its node adds up those of all shards.
const REPORT_AGE: Millis = 30;

pub struct MemoryWatch {
    /// The live bytes of each table, by node and then by partition.
    tables: Vec<Vec<u64>>,
    /// For each partition, the most that any of its tables has had.
    largest: Vec<u64>,
    /// The sizes that tables had until lately, each with when it ended.
    earlier_sizes: VecDeque<(Millis, NodeId, PartitionId, u64)>,
    /// For each node that is at its limit, since when.
    full_since: BTreeMap<NodeId, Millis>,
    /// The latest time in which a node held a partition and was at its limit.
    full_holders: BTreeMap<(PartitionId, NodeId), Range<Millis>>,
    was_any_full: bool,
    /// When a client last got an `OOM` with a cause of its own. The writes behind that share it (W9).
    refused_at: BTreeMap<(NodeId, Client, PartitionId), Millis>,
    /// An offered size stands for the new table for a moment, so the map may record it.
    pub was_offer_inflated: bool,
}

impl MemoryWatch {
    pub fn new(nodes: usize, partitions: usize) -> Self {
        let (earlier_sizes, full_since, full_holders, was_any_full) = Default::default();
        Self {
            tables: vec![vec![0; partitions]; nodes],
            largest: vec![0; partitions],
            earlier_sizes,
            full_since,
            full_holders,
            was_any_full,
            refused_at: BTreeMap::new(),
            was_offer_inflated: false,
        }
    }

    /// The node's size, if each of its tables is taken at its largest of late.
    fn recent_peak(&self, node: NodeId) -> u64 {
        let mut peaks = self.tables[node as usize].clone();
        for &(_, _, partition, bytes) in self.earlier_sizes.iter().filter(|it| it.1 == node) {
            let peak = &mut peaks[usize::from(partition)];
            *peak = bytes.max(*peak);
        }
        peaks.iter().sum()
    }
}

impl<const DURABLE: bool> World<DURABLE> {
    /// Takes a table's size after a job or a load.
    pub fn note_table_size(
        &mut self,
        node: NodeId,
        partition: PartitionId,
        bytes: u64,
    ) -> Result<()> {
        let largest = &mut self.memory.largest[usize::from(partition)];
        *largest = bytes.max(*largest);
        let tables = &mut self.memory.tables[node as usize];
        let before = std::mem::replace(&mut tables[usize::from(partition)], bytes);
        if bytes == before {
            return Ok(());
        }
        let (total, limit) = (tables.iter().sum(), self.shape.memory_limits[node as usize]);
        if (total >= limit) != self.memory.full_since.contains_key(&node) {
            trace!(self, "node {node} has {total} bytes, and a limit of {limit}");
        }
        self.memory.earlier_sizes.retain(|&(until, ..)| until + REPORT_AGE >= self.now);
        self.memory.earlier_sizes.push_back((self.now, node, partition, before));
        if total < limit {
            // If one table grows just as another shrinks, the node may count as full for a moment.
            if bytes > before && self.memory.recent_peak(node) >= limit {
                trace!(self, "node {node} may seem full for a moment");
                self.memory.full_since.insert(node, self.now);
                self.note_full_holders();
            }
            self.memory.full_since.remove(&node);
        } else {
            self.coverage
                .count_if(!self.memory.full_since.contains_key(&node), Reached::NodesFilled);
            let since = *self.memory.full_since.entry(node).or_insert(self.now);
            if self.shape.is_filling && bytes > before {
                self.check_memory_bound(node, total, since)?;
            }
        }
        self.note_full_holders();
        Ok(())
    }

    /// A node passes its limit only by what a snapshot may, and by the writes that were on their way.
    fn check_memory_bound(&mut self, node: NodeId, bytes: u64, full_since: Millis) -> Result<()> {
        let limit = self.shape.memory_limits[node as usize];
        let around = full_since.saturating_sub(NOTICE_TIME)..full_since + NOTICE_TIME;
        let tables = self.ledgers.iter().zip(&self.memory.tables[node as usize]);
        let on_their_way: u64 =
            tables.map(|(ledger, &held)| ledger.growth(&around).min(held)).sum();
        let bound = limit + limit / 16 + self.shape.node.table_backlog_bytes + on_their_way;
        ensure!(
            bytes <= bound,
            "{bytes} bytes pass the bound of {bound}, for a limit of {limit} (D2)"
        );
        self.coverage.count(Reached::MemoryBoundsChecked);
        Ok(())
    }

    /// Whether the node's partitions, each at its largest so far, reach its limit.
    fn may_be_outgrown(&self, node: NodeId) -> bool {
        let held = self.partition_ids().filter(|&partition| self.holds(node, partition));
        let bytes: u64 = held.map(|partition| self.memory.largest[usize::from(partition)]).sum();
        bytes >= self.shape.memory_limits[node as usize] || self.memory.was_offer_inflated
    }

    /// Call it when the map or the set of full nodes changes.
    pub fn note_full_holders(&mut self) {
        let is_outgrown = self.control.map.outgrown().iter().any(|&it| self.may_be_outgrown(it));
        let MemoryWatch { full_since, full_holders, was_any_full, .. } = &mut self.memory;
        *was_any_full |= !full_since.is_empty() || is_outgrown;
        let holds = |partition, node| {
            self.control.map.assignment(partition).is_some_and(|it| it.is_held_by(node))
        };
        for (&(partition, node), span) in full_holders.iter_mut() {
            if !(full_since.contains_key(&node) && holds(partition, node)) {
                span.end = span.end.min(self.now);
            }
        }
        for &node in full_since.keys() {
            for partition in (0..self.shape.partitions as PartitionId).filter(|&it| holds(it, node))
            {
                let span = full_holders.entry((partition, node)).or_default();
                if span.end != NEVER {
                    *span = self.now..NEVER;
                }
            }
        }
    }

    /// A partition refuses growth while one of its nodes is full, and only then.
    pub fn check_fullness(&mut self, ticket: Ticket, is_refused: bool) -> Result<()> {
        let operation @ &Operation { node, client, partition, sent_at, .. } =
            self.history.operation(ticket);
        let holders = self.memory.full_holders.range((partition, 0)..=(partition, NodeId::MAX));
        let mut spans = holders.map(|(_, span)| span);
        let may_grow = operation.commands.iter().any(Command::may_grow);
        if is_refused {
            let last = self.memory.refused_at.get(&(node, client, partition)).copied();
            let is_behind_another =
                last >= Some(sent_at) && operation.commands.iter().any(Command::is_write);
            // A fault can delay the news that a node has room for any time.
            let has_cause = match self.shape.is_filling {
                true => spans.any(|span| span.end.saturating_add(NOTICE_TIME) >= sent_at),
                false => self.memory.was_any_full,
            };
            ensure!(
                (may_grow && has_cause) || is_behind_another,
                "OOM has no cause (D2): {operation:?}"
            );
            if may_grow && has_cause {
                self.memory.refused_at.insert((node, client, partition), self.now);
            }
        } else if may_grow && self.shape.is_filling {
            let is_full = spans.any(|span| span.start + NOTICE_TIME < sent_at && span.end == NEVER);
            ensure!(!is_full, "a copy's node is full, yet this ran (D2): {operation:?}");
        }
        Ok(())
    }

    /// Deletes the values that fill the nodes, as an operator would. Returns whether none is left.
    pub fn make_room(&mut self) -> Result<bool> {
        if !self.shape.has_memory_limits() {
            return Ok(true);
        }
        let (mut is_done, may_send) = (true, self.history.is_idle());
        for partition in self.partition_ids() {
            let state = self.ledgers[usize::from(partition)].latest_state().clone();
            let active = self.control.map.partition(partition).and_then(|entry| entry.active());
            for (key, item) in state.into_iter().enumerate() {
                let Some(item) = item.filter(|it| it.value.0.len() >= FILLER_BYTES) else {
                    continue;
                };
                is_done = false;
                if let Some(active) = active.filter(|_| may_send) {
                    self.let_writes_finish();
                    let release = vec![Command::Release { key, expected: item.value }];
                    self.send_requests(active, (0, 0), vec![(partition, release, false)])?;
                }
            }
        }
        Ok(is_done)
    }
}
