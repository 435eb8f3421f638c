//! The gateway's rules of 0.8.0, apart from its links.

use braidstream_cluster::{Lineage, LineageId, Site};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Standing {
    pub lineage: LineageId,
    pub replaces: Vec<LineageId>,
    pub is_selling: bool,
    pub generation: u64,
    pub peer: Option<LineageId>,
}

impl Standing {
    pub fn of(lineage: &Lineage, site: &Site) -> Self {
        Self {
            lineage: lineage.id,
            replaces: lineage.replaces.iter().copied().collect(),
            is_selling: site.is_selling(),
            generation: site.generation,
            peer: site.peer.as_ref().map(|it| it.lineage),
        }
    }

    fn continues(&self, lineage: LineageId) -> bool {
        self.lineage == lineage || self.replaces.contains(&lineage)
    }

    pub fn is_paired_with(&self, other: &Self) -> bool {
        let names = |a: &Self, b: &Self| a.peer.is_some_and(|peer| b.continues(peer));
        !self.continues(other.lineage) && (names(self, other) || names(other, self))
    }

    pub fn outranks(&self, other: &Self) -> bool {
        self.is_paired_with(other) && self.is_selling && self.rank() > other.rank()
    }

    pub fn rank(&self) -> u64 {
        2 * self.generation + u64::from(self.is_selling)
    }
}

#[derive(Default)]
pub struct Lookout {
    has_other_site: bool,
    is_outranked: bool,
}

impl Lookout {
    pub fn choose(seen: &[Standing]) -> Option<usize> {
        (0..seen.len()).reduce(|old, new| if seen[new].outranks(&seen[old]) { new } else { old })
    }

    pub fn note(&mut self, own: &Standing, _: &str, seen: Standing) -> bool {
        if !seen.is_paired_with(own) {
            return false;
        }
        let moves = self.is_holding(own) && seen.outranks(own);
        self.has_other_site = true;
        self.is_outranked = !moves && (self.is_outranked || seen.outranks(own));
        moves
    }

    pub fn is_holding(&self, own: &Standing) -> bool {
        self.is_outranked || (self.has_other_site && !own.is_selling)
    }
}
