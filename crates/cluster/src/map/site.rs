//! Whether the cluster sells, or is another's standby (rules B1 to B4).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{Map, UserRecord, Users};
use crate::{CommandError, LineageId};

/// The first cluster version at which every member knows of sites.
const FIRST_VERSION_WITH_SITES: u32 = 3;
const FIRST_VERSION_WITH_FORMER_PEERS: u32 = 4;

/// The default is that of a cluster that has never had a standby.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Site {
    /// Rises with each change.
    pub revision: u64,
    /// Even while the cluster sells, and odd while it does not. It never falls.
    pub turn: u64,
    pub role: SiteRole,
    /// Rises with each takeover. Of two sites that both sell, the lower has been replaced.
    pub generation: u64,
    /// The cluster that it follows, is leaving its sales to, or has taken them from. Otherwise its standby.
    pub peer: Option<Peer>,
    /// The one switchover that may take place: a random number that both sites must have. The source
    /// names it only once it has stopped, and the standby has all its writes.
    pub switch: Option<u64>,
    /// It keeps its deletions for a standby that may be away.
    pub has_standby: bool,
    /// The [`Users::revision`] at the source that its users are a copy of.
    pub users_revision: u64,
    /// The peers that it and its sources have had before. One of them may have yet to be fenced.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub former_peers: BTreeSet<LineageId>,
    /// How often `mend` has given up keys at the source. A standby has the count that it has accepted.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub losses: u64,
}

fn is_zero(count: &u64) -> bool {
    *count == 0
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SiteRole {
    #[default]
    Selling,
    /// It becomes a standby if it turns out to be empty.
    Joining,
    /// A standby that is not yet a whole copy.
    Copying,
    Following,
    /// It has stopped for a switchover.
    Leaving,
    /// It has stopped for a forced promotion, and may have writes that its peer lacks.
    Fenced,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Peer {
    pub lineage: LineageId,
    /// Of its nodes' client ports.
    pub addresses: Vec<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SiteChange {
    /// It must have the next revision.
    pub site: Site,
    /// If set, they replace the present users.
    pub users: Option<BTreeMap<String, UserRecord>>,
}

impl Site {
    pub fn is_selling(&self) -> bool {
        self.role == SiteRole::Selling
    }

    pub fn is_standby(&self) -> bool {
        matches!(self.role, SiteRole::Copying | SiteRole::Following)
    }

    pub(super) fn is_default(&self) -> bool {
        self.revision == 0
    }

    /// Begins the next turn if the cluster starts or stops selling.
    pub fn set_role(&mut self, role: SiteRole) {
        self.turn += u64::from(self.is_selling() != (role == SiteRole::Selling));
        self.role = role;
    }

    /// Keeps on record the peers that `other` has, or has had.
    pub fn remember_peers_of(&mut self, other: &Self) {
        self.former_peers
            .extend(other.former_peers.iter().chain(other.peer.iter().map(|it| &it.lineage)));
    }

    /// The peer's addresses, for an operator.
    pub fn peer_name(&self) -> String {
        self.peer.as_ref().map_or("another cluster".into(), |peer| peer.addresses.join(","))
    }

    /// Why it does not sell, worded to follow "this cluster".
    pub fn closure(&self) -> Option<String> {
        let what = match self.role {
            SiteRole::Selling => return None,
            SiteRole::Joining | SiteRole::Copying | SiteRole::Following => "is a standby of",
            SiteRole::Leaving => "is switching over to",
            SiteRole::Fenced => "has been replaced by",
        };
        Some(format!("{what} {}", self.peer_name()))
    }
}

impl Map {
    pub fn site(&self) -> &Site {
        &self.site
    }

    pub(super) fn set_site(&mut self, change: &SiteChange) -> Result<(), CommandError> {
        let SiteChange { site, users } = change;
        let is_next = site.revision == self.site.revision + 1
            && site.turn >= self.site.turn
            && site.turn.is_multiple_of(2) == site.is_selling();
        // Where the site sells, only an edit changes the users, since that checks its author (rule U1).
        if !is_next || users.is_some() && self.site.is_selling() && self.knows_edits() {
            return Err(CommandError::Stale);
        }
        if let Some(users) = users {
            self.users = Arc::new(Users { revision: self.version + 1, by_name: users.clone() });
        }
        let mut site = site.clone();
        // A member of an earlier version skips these fields, and every map must be the same.
        if self.cluster_version < FIRST_VERSION_WITH_FORMER_PEERS {
            (site.former_peers, site.losses) = Default::default();
        }
        self.site = Arc::new(site);
        Ok(())
    }

    /// Whether every member can take a [`SiteChange`].
    pub fn knows_sites(&self) -> bool {
        self.cluster_version >= FIRST_VERSION_WITH_SITES
    }

    /// A change that was made for the map before a recovery must not fit one after it.
    pub(super) fn restart_site(&mut self, start: u64) {
        if !self.site.is_default() {
            Arc::make_mut(&mut self.site).revision = start;
        }
    }

    /// A drill must not fence its original's source, or answer for a switchover.
    pub(super) fn forget_peer(&mut self) {
        let site = Arc::make_mut(&mut self.site);
        (site.peer, site.switch, site.has_standby) = (None, None, false);
        site.former_peers.clear();
    }
}
