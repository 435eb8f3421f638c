//! A layout being edited, with the tallies that placement decisions need.

use std::cmp::Reverse;

use arrayvec::ArrayVec;
use braidstream_replication::{MAX_COPIES, NodeId, PartitionId};

use super::Room;
use crate::{COPIES, Member, NodeInfo, Placement, Policy};

/// Batches shrink when they are spread over many links, so layouts aim for no more peers than this.
const MAX_PEERS: usize = 16;
const UNEVEN_ONE_IN: usize = 40;

/// A node's place in [`Draft::nodes`].
pub(super) type Slot = usize;

pub(super) struct DraftNode {
    pub info: NodeInfo,
    /// See [`Policy::tier`].
    pub tier: usize,
    /// It may keep the copies it has.
    pub stays: bool,
    /// It may be given more.
    pub receives: bool,
    /// It held nothing when the draft began.
    is_new: bool,
    pub homes: usize,
    pub copies: usize,
    /// For each node, how many replicas it holds of the partitions whose home is this one.
    pub replicas_on: Vec<usize>,
    /// For each node, how many partitions it shares with this one.
    pub shared_with: Vec<usize>,
}

/// A partition's nodes, with its home first.
pub(super) type Team = ArrayVec<Slot, MAX_COPIES>;

pub(super) struct Draft {
    pub nodes: Vec<DraftNode>,
    teams: Vec<Team>,
    policy: Policy,
    room: Room,
    /// What is left of that beside the copies that [`Self::find_room`] has sent elsewhere.
    room_left: Room,
    /// A small change to a large cluster: load is passed along between nodes that are peers already.
    keeps_peers: bool,
    /// No data exists yet, so a move costs nothing.
    is_blank: bool,
}

impl DraftNode {
    pub fn peers(&self) -> usize {
        self.shared_with.iter().filter(|&&shared| shared > 0).count()
    }
}

impl Draft {
    /// Starts from a placement for each partition. `members` are in id order.
    pub fn new<'a>(
        layout: impl IntoIterator<Item = Placement>,
        policy: &Policy,
        members: impl Iterator<Item = &'a Member>,
        stays: impl Fn(&Member) -> bool,
    ) -> Self {
        let members: Vec<&Member> = members.collect();
        let node_for = |member: &&Member| DraftNode {
            info: member.info.clone(),
            tier: policy.tier(&member.info),
            stays: stays(member),
            receives: stays(member),
            is_new: false,
            homes: 0,
            copies: 0,
            replicas_on: vec![0; members.len()],
            shared_with: vec![0; members.len()],
        };
        let nodes = members.iter().map(node_for).collect();
        let (policy, (teams, room, room_left)) = (policy.clone(), Default::default());
        let mut draft =
            Self { nodes, teams, policy, room, room_left, keeps_peers: false, is_blank: false };
        for (partition, to) in layout.into_iter().enumerate() {
            let mut team: Team = to.copies.iter().filter_map(|&id| draft.slot_of(id)).collect();
            team.sort_by_key(|&slot| draft.nodes[slot].info.id != to.home);
            draft.teams.push(Team::new());
            draft.set_team(partition, team);
        }
        draft.nodes.iter_mut().for_each(|node| node.is_new = node.copies == 0);
        let changing = draft.nodes.iter().filter(|node| node.is_new || !node.stays).count();
        draft.keeps_peers = members.len() > MAX_PEERS + 1 && changing * 8 <= members.len();
        draft
    }

    /// For a layout that holds no data: evens it out exactly, and among peers only.
    pub fn blank(self) -> Self {
        Self { keeps_peers: true, is_blank: true, ..self }
    }

    pub fn within(self, room: Room) -> Self {
        Self { room_left: room.clone(), room, ..self }
    }

    /// Whether `node` has the room for this one copy. Data is smaller on a disk than it counts as,
    /// so to add up a whole plan's copies would rule out plans that fit.
    pub fn fits(&self, partition: usize, node: Slot) -> bool {
        self.room.fits(partition as PartitionId, self.nodes[node].info.id)
    }

    /// If the copy in place `index` does not fit on its node, gives it to one where it does. With
    /// `keeps_racks`, that may not raise its [`Self::rack_cost`].
    pub fn find_room(&mut self, partition: usize, index: usize, keeps_racks: bool) {
        let from = self.teams[partition][index];
        if self.fits(partition, from) {
            return;
        }
        let cost = |slot| self.rack_cost(partition, index, slot);
        let helps = |slot: Slot| {
            self.room_left.fits(partition as PartitionId, self.nodes[slot].info.id)
                && !(keeps_racks && cost(slot) > cost(from))
        };
        if let Some(to) = self.best_for(partition, index, helps) {
            self.room_left.take(partition as PartitionId, self.nodes[to].info.id);
            self.put(partition, index, to);
        }
    }

    /// Keeps further copies off the nodes that have not said how much room they have.
    pub fn avoid_unknown_room(&mut self) {
        self.nodes.iter_mut().for_each(|node| node.receives &= self.room.is_known(node.info.id));
    }

    /// Whether the nodes have few enough peers on average.
    pub fn has_few_peers(&self) -> bool {
        let peers: usize = self.nodes.iter().map(DraftNode::peers).sum();
        peers <= MAX_PEERS * self.receivers().count()
    }

    pub fn into_placements(self) -> Vec<Placement> {
        let id_of = |&slot: &Slot| self.nodes[slot].info.id;
        let placement = |team: &Team| Placement {
            home: id_of(&team[0]),
            copies: team.iter().map(id_of).collect(),
        };
        self.teams.iter().map(placement).collect()
    }

    pub fn avoid(&mut self, is_unfit: impl Fn(NodeId) -> bool) {
        self.nodes.iter_mut().for_each(|node| node.receives &= !is_unfit(node.info.id));
    }

    pub fn policy(&self) -> &Policy {
        &self.policy
    }

    pub fn partition_count(&self) -> usize {
        self.teams.len()
    }

    pub fn team(&self, partition: usize) -> &Team {
        &self.teams[partition]
    }

    pub fn receivers(&self) -> impl Iterator<Item = Slot> {
        (0..self.nodes.len()).filter(|&slot| self.nodes[slot].receives)
    }

    pub fn partitions_at_home(&self, slot: Slot) -> Vec<usize> {
        (0..self.teams.len()).filter(|&partition| self.teams[partition][0] == slot).collect()
    }

    /// Puts `node` in place `index` of a partition's team, or at its end.
    pub fn put(&mut self, partition: usize, index: usize, node: Slot) {
        let mut team = self.teams[partition].clone();
        match team.get_mut(index) {
            Some(place) => *place = node,
            None => team.push(node),
        }
        self.set_team(partition, team);
    }

    /// Makes the copy in place `index` the home.
    pub fn promote(&mut self, partition: usize, index: usize) {
        let mut team = self.teams[partition].clone();
        team.swap(0, index);
        self.set_team(partition, team);
    }

    /// Makes a copy in the best tier the home. Among equals, one that prolongs a run goes first.
    pub fn promote_preferred(&mut self, partition: usize) {
        let team = &self.teams[partition];
        let neighbour = partition.checked_sub(1).map(|before| self.teams[before][0]);
        let node = |index: usize| &self.nodes[team[index]];
        let better = (1..team.len()).filter(|&it| node(it).stays && node(it).tier < node(0).tier);
        if let Some(best) = better.min_by_key(|&it| (node(it).tier, Some(team[it]) != neighbour)) {
            self.promote(partition, best);
        }
    }

    /// How badly the rack of `node` suits place `index`. Racks with no other copy that stays are the
    /// best, in order of preference. Then come those with one such copy, and so on.
    pub fn rack_cost(&self, partition: usize, index: usize, node: Slot) -> usize {
        let info = &self.nodes[node].info;
        let clashes = self
            .others(partition, index)
            .map(|other| &self.nodes[other])
            .filter(|other| other.stays && info.shares_rack_with(&other.info))
            .count();
        match clashes {
            0 => self.nodes[node].tier,
            _ => self.policy.preferred_racks.len() + clashes,
        }
    }

    /// Whether `node` may take place `index` without spreading partitions over too many links.
    pub fn keeps_peers_few(&self, partition: usize, index: usize, node: Slot) -> bool {
        if !self.keeps_peers {
            return true;
        }
        let (node, new_peers) = (&self.nodes[node], self.new_peers(partition, index, node));
        // A ring's peers are enough for three copies. Further ones would crowd onto a few of them.
        let team = &self.teams[partition];
        let may_spread = index >= team.len().max(COPIES)
            && team.iter().all(|&other| self.nodes[other].peers() < MAX_PEERS);
        new_peers == 0 || ((node.is_new || may_spread) && node.peers() + new_peers <= MAX_PEERS)
    }

    /// How far apart two peers' counts may stay. Passing load along costs a move at every step.
    pub fn tolerated_gap(&self, share: usize) -> usize {
        if self.keeps_peers && !self.is_blank { (share / UNEVEN_ONE_IN).max(1) } else { 1 }
    }

    /// The best node for place `index`, among the outsiders that pass `test`.
    pub fn best_for(
        &self,
        partition: usize,
        index: usize,
        test: impl Fn(Slot) -> bool,
    ) -> Option<Slot> {
        let team = &self.teams[partition];
        let fair_share = self.fair_share_of_copies();
        self.receivers().filter(|&slot| !team.contains(&slot) && test(slot)).min_by_key(|&slot| {
            let node = &self.nodes[slot];
            (
                self.rack_cost(partition, index, slot),
                !self.keeps_peers_few(partition, index, slot),
                !(node.copies >= fair_share
                    && self.prolongs_preferred_block(partition, index, slot)),
                node.copies.saturating_sub(fair_share - 1),
                self.new_peers(partition, index, slot),
                !self.prolongs_block(partition, slot),
                self.nodes[team[0]].replicas_on[slot],
                node.copies,
            )
        })
    }

    /// Whether `node` has the previous partition of the same block. Replicas become homes when their
    /// rack is preferred, and scattered ones would make the clients' slot maps long.
    fn prolongs_block(&self, partition: usize, node: Slot) -> bool {
        let block = (self.teams.len() / (self.nodes.len() * MAX_PEERS)).max(1);
        // The default policy's replicas come from the ring, which has them in blocks already.
        self.policy != Policy::default()
            && !partition.is_multiple_of(block)
            && self.teams[partition - 1].contains(&node)
    }

    /// A preferred rack needs a copy of every partition, even if that is over its nodes' share. They
    /// then take turns by the block. Where peers are kept few, that makes long runs already.
    fn prolongs_preferred_block(&self, partition: usize, index: usize, node: Slot) -> bool {
        let is_needed = self.rack_cost(partition, index, node) < self.policy.preferred_racks.len();
        is_needed && !self.keeps_peers && self.prolongs_block(partition, node)
    }

    /// The copies per receiving node, rounded up.
    pub fn fair_share_of_copies(&self) -> usize {
        let copies = self.policy.copies;
        (self.teams.len() * copies).div_ceil(self.receivers().count().max(copies))
    }

    /// Replaces the partition's copies on nodes that do not stay, and adds missing ones, as far
    /// as there are nodes to take them. Drops those that are too many. A home that does not stay
    /// yields to `active`, unless another copy's rack is preferred.
    pub fn replace_leavers(&mut self, partition: usize, active: Option<NodeId>) {
        let team = &self.teams[partition];
        let heir = (0..team.len()).max_by_key(|&index| {
            let node = &self.nodes[team[index]];
            (node.stays, Some(node.info.id) == active, Reverse(node.homes))
        });
        if let Some(heir) = heir.filter(|&heir| self.nodes[team[heir]].stays)
            && !self.nodes[team[0]].stays
            && self.best_for(partition, 0, |_| true).is_some()
        {
            self.promote(partition, heir);
        }
        while self.teams[partition].len() > self.policy.copies {
            self.drop_worst_replica(partition);
        }
        for index in 0..self.policy.copies {
            if self.teams[partition].get(index).is_none_or(|&slot| !self.nodes[slot].stays)
                && let Some(node) = self.best_for(partition, index, |_| true)
            {
                self.put(partition, index, node);
            }
        }
        self.promote_preferred(partition);
    }

    fn drop_worst_replica(&mut self, partition: usize) {
        let mut team = self.teams[partition].clone();
        let worst = (1..team.len()).max_by_key(|&index| {
            let (slot, node) = (team[index], &self.nodes[team[index]]);
            (
                !node.stays,
                self.rack_cost(partition, index, slot),
                !node.receives || !self.fits(partition, slot),
                self.nodes[team[0]].replicas_on[slot],
                node.copies,
            )
        });
        team.remove(worst.expect("a team that is too large has replicas"));
        self.set_team(partition, team);
    }

    /// Makes do with fewer copies, unless that leaves none.
    pub fn drop_copies(&mut self, partition: usize, is_gone: impl Fn(NodeId) -> bool) {
        let mut team = self.teams[partition].clone();
        team.retain(|slot| !is_gone(self.nodes[*slot].info.id));
        if !team.is_empty() && team != self.teams[partition] {
            self.set_team(partition, team);
        }
    }

    fn new_peers(&self, partition: usize, index: usize, node: Slot) -> usize {
        let is_new = |&other: &Slot| other != node && self.nodes[node].shared_with[other] == 0;
        self.others(partition, index).filter(is_new).count()
    }

    fn others(&self, partition: usize, index: usize) -> impl Iterator<Item = Slot> {
        let team = &self.teams[partition];
        (0..team.len()).filter(move |&place| place != index).map(|place| team[place])
    }

    fn slot_of(&self, id: NodeId) -> Option<Slot> {
        self.nodes.binary_search_by_key(&id, |node| node.info.id).ok()
    }

    fn set_team(&mut self, partition: usize, team: Team) {
        self.tally(&team, |count| *count += 1);
        let former = std::mem::replace(&mut self.teams[partition], team);
        self.tally(&former, |count| *count -= 1);
    }

    fn tally(&mut self, team: &[Slot], change: fn(&mut usize)) {
        let Some((&home, replicas)) = team.split_first() else { return };
        change(&mut self.nodes[home].homes);
        replicas.iter().for_each(|&replica| change(&mut self.nodes[home].replicas_on[replica]));
        for &slot in team {
            let node = &mut self.nodes[slot];
            change(&mut node.copies);
            team.iter().filter(|&&o| o != slot).for_each(|&o| change(&mut node.shared_with[o]));
        }
    }
}

/// Splits ascending partition numbers into their contiguous runs.
pub(super) fn runs(partitions: &[usize]) -> Vec<&[usize]> {
    partitions.chunk_by(|a, b| a + 1 == *b).collect()
}
