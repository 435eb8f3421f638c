//! A published topology, with what the port derives from it.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;
use std::sync::OnceLock;

use crate::resp::Protocol;

use crate::port::topology::{Member, Topology, partition_of, slots_of};

/// The replies that describe the whole slot map. They can be large, so each is encoded once.
#[derive(Clone, Copy)]
pub(crate) enum Listing {
    Slots,
    PhpredisSlots,
    NodeRedisSlots,
    Copies,
    Shards,
    Nodes,
}

const LISTINGS: usize = 6;

#[derive(Default)]
pub(crate) struct View {
    pub topology: Topology,
    /// The node that clients are sent to for each partition: its active, or the last one it had.
    listed: Vec<Option<u32>>,
    /// Counts the changes to the partitions for which this node is listed.
    pub reshuffles: u64,
    /// For each partition, what `reshuffles` became when it last left this node.
    left_with: Vec<u64>,
    pub certainly_synced: Synced,
    encoded: [[OnceLock<Vec<u8>>; 2]; LISTINGS],
}

/// The copies that have an answered write on disk, whichever majority answered it.
#[derive(Clone, Copy, Default)]
pub(crate) struct Synced {
    pub active: bool,
    pub replicas: u8,
}

impl Synced {
    fn in_every_partition(topology: &Topology) -> Self {
        let copies = (topology.placements.iter())
            .map(|placement| placement.replicas.len() + usize::from(placement.active.is_some()));
        Self {
            // From three copies up, the replicas make a majority by themselves.
            active: copies.clone().max().is_some_and(|most| most < 3),
            replicas: copies.min().map_or(0, |fewest| fewest / 2) as u8,
        }
    }
}

/// Adjacent slots that are listed alike.
pub(crate) struct Run<'a> {
    pub slots: RangeInclusive<u16>,
    pub active: &'a Member,
    pub replicas: Vec<&'a Member>,
}

impl View {
    /// The view that follows this one.
    pub fn succeed(&self, mut topology: Topology) -> Self {
        topology.members.sort_by_key(|member| member.id);
        let mut next = Self { topology, ..Self::default() };
        next.listed = (next.topology.placements.iter().enumerate())
            .map(|(partition, placement)| {
                let last = self.listed.get(partition).copied().flatten();
                let candidates = placement.active.iter().chain(&last).chain(&placement.replicas);
                candidates.copied().find(|id| next.member(*id).is_some())
            })
            .collect();
        next.certainly_synced = Synced::in_every_partition(&next.topology);
        next.reshuffles =
            self.reshuffles + u64::from(next.my_partitions().ne(self.my_partitions()));
        next.note_departures_since(self);
        next
    }

    fn note_departures_since(&mut self, last: &Self) {
        let myself = Some(self.topology.myself);
        for (partition, &to) in self.listed.iter().enumerate() {
            let has_left = to != myself && last.listed.get(partition) == Some(&myself);
            let before = last.left_with.get(partition).copied().unwrap_or(0);
            self.left_with.push(if has_left { self.reshuffles } else { before });
        }
    }

    pub fn member(&self, id: u32) -> Option<&Member> {
        let members = &self.topology.members;
        members.binary_search_by_key(&id, |member| member.id).ok().map(|index| &members[index])
    }

    pub fn is_alive(&self, id: u32) -> bool {
        self.member(id).is_some_and(|member| member.alive)
    }

    pub fn has_map(&self) -> bool {
        self.partitions() > 0
    }

    pub fn partitions(&self) -> usize {
        self.topology.placements.len()
    }

    /// Whether `slot` has left this node since the view with this count, even if it is back.
    pub fn has_left_since(&self, slot: u16, reshuffles: u64) -> bool {
        let left_with = self.left_with.get(usize::from(partition_of(slot, self.partitions())));
        left_with.is_some_and(|&it| it > reshuffles)
    }

    /// This node, if it is the one listed for `slot`.
    pub fn myself_if_serving(&self, slot: u16) -> Option<&Member> {
        self.listed_for(slot).filter(|member| member.id == self.topology.myself)
    }

    pub fn listed_for(&self, slot: u16) -> Option<&Member> {
        self.member((*self.listed.get(usize::from(partition_of(slot, self.partitions())))?)?)
    }

    /// The partitions for which this node is listed, in order.
    pub fn my_partitions(&self) -> impl Iterator<Item = u16> {
        let mine = Some(self.topology.myself);
        (0..).zip(&self.listed).filter(move |(_, id)| **id == mine).map(|(partition, _)| partition)
    }

    pub fn runs(&self, with_replicas: bool) -> Vec<Run<'_>> {
        self.runs_with(|_| with_replicas)
    }

    /// Libraries forget the nodes that a listing leaves out. If one rack has all the actives, its
    /// loss would leave them nobody to ask. So each other node is then listed once, as a replica.
    pub fn runs_naming_survivors(&self) -> Vec<Run<'_>> {
        let mut named = BTreeSet::from_iter(self.listed.iter().flatten().copied());
        self.runs_with(|replica| self.topology.prefers_racks && named.insert(replica))
    }

    fn runs_with(&self, mut lists_replica: impl FnMut(u32) -> bool) -> Vec<Run<'_>> {
        let mut runs: Vec<Run> = Vec::new();
        for ((partition, listed), placement) in
            (0..).zip(&self.listed).zip(&self.topology.placements)
        {
            let Some(active) = listed.and_then(|id| self.member(id)) else { continue };
            let replicas =
                placement.replicas.iter().filter(|id| **id != active.id && lists_replica(**id));
            let replicas: Vec<_> = replicas.filter_map(|id| self.member(*id)).collect();
            let slots = slots_of(partition, self.partitions());
            match runs.last_mut() {
                Some(last)
                    if last.slots.end() + 1 == *slots.start()
                        && last.active.id == active.id
                        && last.replicas == replicas =>
                {
                    last.slots = *last.slots.start()..=*slots.end();
                }
                _ => runs.push(Run { slots, active, replicas }),
            }
        }
        runs
    }

    /// The encoded listing, which `encode` makes on first use.
    pub fn cached(
        &self,
        listing: Listing,
        protocol: Protocol,
        encode: impl FnOnce() -> Vec<u8>,
    ) -> &[u8] {
        self.encoded[listing as usize][protocol as usize].get_or_init(encode)
    }
}
