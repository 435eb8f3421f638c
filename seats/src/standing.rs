//! Which of two sites has the sales. The `standby` commands and the gateway go by the same rules
//! (B4 and B6).

use std::cmp::Ordering;
use std::collections::BTreeMap;

use braidstream_cluster::{Lineage, LineageId, Site};

/// A promotion that cannot fence the other site goes to the next multiple of this generation. So it
/// outranks whatever was under way there. The site moves on from it once its peer has given way.
pub const BLIND_STEP: u64 = 100;

/// Whether a promotion that could not reach the other site has led to this generation, and that site
/// may not know of it yet.
fn is_blind(generation: u64) -> bool {
    generation > 0 && generation.is_multiple_of(BLIND_STEP)
}

/// What a cluster's map says of its place in a pair. See [`Site`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Standing {
    pub lineage: LineageId,
    /// The lineages that recoveries have replaced by this one.
    pub replaces: Vec<LineageId>,
    pub is_selling: bool,
    pub generation: u64,
    /// With its former ones, which a gateway is not told.
    pub peers: Vec<LineageId>,
}

impl Standing {
    pub fn of(lineage: &Lineage, site: &Site) -> Self {
        Self {
            lineage: lineage.id,
            replaces: lineage.replaces.iter().copied().collect(),
            is_selling: site.is_selling(),
            generation: site.generation,
            peers: site.peer.iter().map(|it| it.lineage).chain(site.former_peers.clone()).collect(),
        }
    }

    fn continues(&self, lineage: LineageId) -> bool {
        self.lineage == lineage || self.replaces.contains(&lineage)
    }

    fn is_same_site_as(&self, other: &Self) -> bool {
        self.continues(other.lineage) || other.continues(self.lineage)
    }

    /// Whether the two are different sites, of which one is or was the other's standby.
    pub fn is_paired_with(&self, other: &Self) -> bool {
        let names = |a: &Self, b: &Self| a.peers.iter().any(|&peer| b.continues(peer));
        !self.is_same_site_as(other) && (names(self, other) || names(other, self))
    }

    /// Whether the sales are here, and not at `other`.
    pub fn outranks(&self, other: &Self) -> bool {
        self.is_paired_with(other)
            && self.is_selling
            && self.rank() > other.rank()
            && !other.sells_blindly()
    }

    /// Whether each was promoted out of the other's reach. Nothing says which was last.
    pub fn ties_with(&self, other: &Self) -> bool {
        self.is_paired_with(other)
            && (self.is_selling && other.is_selling)
            && match self.generation.cmp(&other.generation) {
                Ordering::Less => self.sells_blindly(),
                Ordering::Equal => true,
                Ordering::Greater => other.sells_blindly(),
            }
    }

    /// Such a site may have been promoted after any other, whatever their generations: a recovery can
    /// take a map back, and a second promotion changes nothing.
    pub fn sells_blindly(&self) -> bool {
        self.is_selling && is_blind(self.generation)
    }

    /// Whether `other` is a second standby of the site that this one has taken the sales from.
    fn has_left_behind(&self, other: &Self) -> bool {
        self.is_selling
            && !other.is_selling
            && self.generation > other.generation
            && self.peers.iter().any(|peer| other.peers.contains(peer))
    }

    pub fn rank(&self) -> u64 {
        2 * self.generation + u64::from(self.is_selling)
    }

    /// As a cluster that was just deployed to become a standby.
    pub(crate) fn has_had_no_peer(&self) -> bool {
        self.peers.is_empty() && self.generation == 0
    }
}

/// What a gateway last found at each address.
#[derive(Default)]
pub struct Lookout(BTreeMap<String, Standing>);

impl Lookout {
    /// Which of its seeds' answers a gateway starts with. `None` if they leave that in doubt.
    pub fn choose(seen: &[Standing]) -> Option<usize> {
        let is_better = |new: &Standing, old: &Standing| {
            new.outranks(old) || new.has_left_behind(old) || new.replaces.contains(&old.lineage)
        };
        let better = |old, new| if is_better(&seen[new], &seen[old]) { new } else { old };
        let best = (0..seen.len()).reduce(better)?;
        let own = &seen[best];
        let gives_way = |it| {
            own.is_same_site_as(it)
                || own.has_left_behind(it)
                || (own.is_paired_with(it) && !own.ties_with(it))
        };
        seen.iter().all(gives_way).then_some(best)
    }

    /// Returns whether to move to the site that was seen. It takes an earlier sighting to hold the
    /// requests first, since the other site cannot tell what became of one that is in flight.
    pub fn note(&mut self, own: &Standing, address: &str, seen: Standing) -> bool {
        let moves = self.is_holding(own) && seen.outranks(own);
        self.0.insert(address.into(), seen);
        moves
    }

    /// Whether the sales may be at another site, or on their way there.
    pub fn is_holding(&self, own: &Standing) -> bool {
        let casts_doubt = |other: &Standing| match own.is_paired_with(other) {
            true => !own.is_selling || other.outranks(own) || other.ties_with(own),
            false if own.is_same_site_as(other) => false,
            // The sales may have gone on to a third site.
            false if other.is_selling && other.generation > own.generation => true,
            false => own.has_had_no_peer() && !other.has_had_no_peer(),
        };
        self.0.values().any(casts_doubt)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn site(lineage: u64, peer: u64, generation: u64, is_selling: bool) -> Standing {
        let (lineage, peers) = (LineageId(lineage), vec![LineageId(peer)]);
        Standing { lineage, replaces: Vec::new(), is_selling, generation, peers }
    }

    #[test]
    fn a_gateway_starts_beside_the_old_sources_second_standby() {
        let sites = [site(1, 2, 1, false), site(2, 1, 1, true), site(3, 1, 0, false)];
        for order in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
            let chosen = Lookout::choose(&order.map(|at| sites[at].clone()));
            assert_eq!(chosen.map(|at| order[at]), Some(1), "{order:?}");
        }
    }

    #[test]
    fn a_gateway_does_not_start_beside_a_third_site_that_may_have_the_sales() {
        let (seller, promoted) = (site(2, 1, 1, true), site(3, 1, 1, true));
        for third in [promoted, site(3, 1, 2, false), site(3, 4, 0, false)] {
            assert_eq!(Lookout::choose(&[seller.clone(), third.clone()]), None);
            assert_eq!(Lookout::choose(&[third, seller.clone()]), None);
        }
    }
}
