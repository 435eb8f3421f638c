//! A proxy on every route between two nodes.

use anyhow::Result;
use braidstream_config::{Address, Route};
use braidstream_local::Cluster;
pub use braidstream_peer::Trouble;
use braidstream_peer::{Proxy, Side};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Plane {
    Link,
    Control,
}

/// One direction between two nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Path {
    pub from: u32,
    pub to: u32,
    pub plane: Plane,
}

/// Each proxy, with the path from its dialer.
#[derive(Default)]
pub struct Network(Vec<(Path, Proxy)>);

impl Network {
    /// Gives every pair of nodes that lacks them proxies, which each uses from its next start.
    pub fn interpose(&mut self, cluster: &mut Cluster) -> Result<()> {
        for from in cluster.ids() {
            let mut routes = Vec::new();
            for to in cluster.ids().into_iter().filter(|&to| to != from) {
                let peer = cluster.config(to).me();
                let link = self.proxy(Path { from, to, plane: Plane::Link }, &peer.link)?;
                let control =
                    self.proxy(Path { from, to, plane: Plane::Control }, &peer.control)?;
                routes.push(Route { node: to, link: Some(link), control: Some(control) });
            }
            cluster.edit_config(from, |config| config.routes = routes)?;
        }
        Ok(())
    }

    pub(super) fn has_proxies(&self) -> bool {
        !self.0.is_empty()
    }

    pub fn trouble(&self, trouble: Trouble, is_affected: impl Fn(&Path) -> bool) {
        for &(path, ref proxy) in &self.0 {
            let back = Path { from: path.to, to: path.from, ..path };
            for (sender, path) in [(Side::Dialer, path), (Side::Acceptor, back)] {
                if is_affected(&path) {
                    proxy.trouble(sender, trouble);
                }
            }
        }
    }

    pub fn heal(&self) {
        self.heal_where(|_| true);
    }

    /// Heals both directions of the connections that are dialed along these paths.
    pub fn heal_where(&self, is_healed: impl Fn(&Path) -> bool) {
        self.0.iter().filter(|(path, _)| is_healed(path)).for_each(|(_, proxy)| proxy.heal());
    }

    fn proxy(&mut self, path: Path, target: &Address) -> Result<Address> {
        if let Some((_, proxy)) = self.0.iter().find(|(known, _)| *known == path) {
            return Ok(proxy.address().into());
        }
        let proxy = Proxy::start(target.to_string())?;
        let address = proxy.address().into();
        self.0.push((path, proxy));
        Ok(address)
    }
}

impl Path {
    pub fn touches(&self, node: u32) -> bool {
        self.from == node || self.to == node
    }
}
