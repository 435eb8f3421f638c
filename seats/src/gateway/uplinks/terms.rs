//! What a gateway takes from the nodes' config files. Those are edited one by one, and a node that was
//! down can return with an old one, so the gateway goes by most members'.

use std::collections::BTreeMap;

use braidstream_config::{DefaultWatchMode, Secret};
use braidstream_replication::NodeId;

use super::Links;
use crate::gateway::chart::Chart;
use crate::gateway::process::Cluster;
use crate::gateway::wire::{self, Logins};

/// What each node said last.
#[derive(Default)]
pub(super) struct Terms {
    logins: BTreeMap<NodeId, Logins>,
    pub watch: BTreeMap<NodeId, DefaultWatchMode>,
    /// The gateway's own password, as it last gave it to each.
    given: BTreeMap<NodeId, Secret>,
}

impl Terms {
    pub fn hear_logins(&mut self, node: NodeId, logins: Logins) {
        self.logins.insert(node, logins);
        // It may now take a password that it ignored before.
        self.given.remove(&node);
    }

    /// A node ends the links that logged in with a password that is withdrawn.
    pub fn renew_logins(&mut self, links: &mut Links, cluster: &Cluster) {
        let Some(password) = cluster.password.lock().clone() else { return };
        for (&node, link) in links {
            if self.given.get(&node) != Some(&password) {
                wire::put_password(&mut link.output, &password);
                self.given.insert(node, password.clone());
            }
        }
    }

    pub fn apply(&self, chart: &Chart, cluster: &Cluster) {
        usual(&self.logins, chart).inspect(|logins| cluster.take_logins(logins));
        usual(&self.watch, chart).inspect(|&&mode| cluster.port().set_watch_mode(mode));
    }
}

/// The first links may be to the only nodes that are out of date, so most live members must agree.
fn usual<'a, T: PartialEq>(said: &'a BTreeMap<NodeId, T>, chart: &Chart) -> Option<&'a T> {
    let values = chart.members.iter().filter_map(|(node, _)| said.get(node));
    let live = chart.members.iter().filter(|(node, _)| chart.live.contains(node));
    commonest(values.clone())
        .filter(|&first| 2 * values.filter(|&it| it == first).count() > live.count())
}

/// `None` in a tie, so that the gateway keeps what it has.
pub fn commonest<'a, T: PartialEq>(values: impl Iterator<Item = &'a T> + Clone) -> Option<&'a T> {
    let count = |value: &T| values.clone().filter(|&it| it == value).count();
    let first = values.clone().max_by_key(|it| count(it))?;
    values.clone().all(|it| it == first || count(it) < count(first)).then_some(first)
}
