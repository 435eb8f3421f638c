//! Rule N2 on the control port: which process may speak for a node.
//!
//! A copy of a node has its id, its certificate and its disk, so none of those tells it from the
//! original. Both ends of a connection therefore check that the other belongs to the same
//! deployment, and that no other process still answers under its name.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use braidstream_cluster::{Command, Map, is_majority};
use braidstream_config::{Config, Member};
use braidstream_net::HANDSHAKE_TIMEOUT;
use braidstream_replication::NodeId;
use futures_util::future::join_all;
use parking_lot::Mutex;
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use crate::directory::Directory;
use crate::feed::Feed;
use crate::framing::{self, invalid};
use crate::guard::RunId;
use crate::handshake::{self, Denial, Introduction, OtherProtocol};
use crate::host::{Connection, Host};
use crate::objections::Objections;
use crate::route::Route;
use crate::side::Side;
use crate::storage::{Change, Store};
use crate::types::FoundingId;
use crate::wire::Envelope;

pub struct Admission {
    pub host: Arc<dyn Host>,
    pub directory: Directory,
    pub objections: Objections,
    /// Cancelled when a peer says that a newer process has registered as this node.
    pub superseded: CancellationToken,
    /// Cancelled when a peer says that this process's node has been removed.
    pub removed: CancellationToken,
    /// Cancelled when a peer says that the cluster was taken over without this node (N3).
    pub given_up: CancellationToken,
    config: Arc<Config>,
    application: &'static str,
    run: RunId,
    store: Store,
    feed: Feed,
    route: Arc<Route>,
    /// The newest that the disk had. It may be old, or never have been committed.
    pub map_at_start: Map,
    /// Whatever still runs at that map's addresses is of another deployment.
    has_cluster_moved: bool,
    /// The peers whose folders, when last met, had run where this node's map says that they did not.
    strange_folders: Mutex<BTreeSet<NodeId>>,
    has_heard_of_cluster: AtomicBool,
    /// Held while the founding id is being set.
    founding_lock: tokio::sync::Mutex<()>,
    /// The peer that last turned this process away, until that peer admits it.
    denial: Mutex<Option<(NodeId, Denial)>>,
}

/// What listens at an address.
#[derive(PartialEq)]
enum Occupant {
    /// No process of this deployment runs there as the node in question.
    None,
    /// The address cannot be reached. Its machine may be gone, or only cut off.
    Unknown,
    Run(RunId),
    /// Takes connections but says nothing, as a paused process does.
    Silent,
}

impl Admission {
    pub fn new(
        config: Arc<Config>,
        application: &'static str,
        host: Arc<dyn Host>,
        run: RunId,
        (store, feed, route): (Store, Feed, Arc<Route>),
        map_at_start: Map,
    ) -> Self {
        let is_old = |it: &Member| {
            map_at_start.members().any(|old| old.info.control_address == it.control.to_string())
        };
        let has_cluster_moved = !config.members.iter().chain([config.me()]).any(is_old);
        Self {
            has_cluster_moved,
            map_at_start,
            directory: Directory::new(&config),
            objections: Objections::default(),
            superseded: CancellationToken::new(),
            removed: CancellationToken::new(),
            given_up: CancellationToken::new(),
            config,
            application,
            host,
            run,
            store,
            feed,
            route,
            strange_folders: Mutex::default(),
            has_heard_of_cluster: AtomicBool::new(false),
            founding_lock: tokio::sync::Mutex::default(),
            denial: Mutex::default(),
        }
    }

    /// Connects to `node` at the first of its addresses where each side admits the other.
    pub async fn dial(&self, node: NodeId) -> io::Result<(Connection, Introduction)> {
        let mut errors = Vec::new();
        for address in self.routes(node, self.directory.addresses(node)) {
            match self.dial_at(node, &address).await {
                Err(error) => errors.push(error),
                connected => return connected,
            }
        }
        let mut causes = errors.iter().filter_map(io::Error::get_ref);
        self.directory.set_incompatible(node, causes.any(|cause| cause.is::<OtherProtocol>()));
        // A wrong answer says more than none.
        errors.sort_by_key(|error| error.kind() != io::ErrorKind::InvalidData);
        Err(errors.into_iter().next().unwrap_or(io::ErrorKind::NotFound.into()))
    }

    async fn dial_at(&self, node: NodeId, at: &str) -> io::Result<(Connection, Introduction)> {
        let mut stream = self.host.connect(at).await?.await?;
        let peer = timeout(HANDSHAKE_TIMEOUT, self.introduce(&mut stream, false)).await??;
        if peer.node != node {
            return Err(invalid(format!("{at} belongs to node {}", peer.node)));
        }
        if let Err(denial) = self.check_deployment(&peer) {
            *self.denial.lock() = Some((node, denial.clone()));
            return Err(denial.into());
        }
        self.admit(&peer, Some(at)).await?;
        let verdict: Result<(), Denial> =
            timeout(HANDSHAKE_TIMEOUT, framing::read(&mut stream)).await??;
        if self.has_cluster_moved {
            self.objections.hear(node, &verdict);
        }
        match &verdict {
            Ok(()) => drop(self.denial.lock().take_if(|(by, _)| *by == node)),
            Err(Denial::Superseded) => self.superseded.cancel(),
            // There is no feed yet to say so, but a node that was removed has no say here.
            Err(Denial::GivenUp)
                if self.feed.next_index() == 0 && self.map_at_start.was_removed(node) => {}
            Err(Denial::GivenUp) => _ = self.stop_if(|own| !own.outranks(&peer.side)),
            Err(Denial::Removed { map_version }) if self.was_member_before(*map_version) => {
                self.removed.cancel()
            }
            Err(denial) => *self.denial.lock() = Some((node, denial.clone())),
        }
        Ok(verdict.map(|()| (stream, peer))?)
    }

    /// Tells a caller whether it is admitted.
    pub async fn answer(&self, stream: &mut Connection, caller: &Introduction) -> io::Result<()> {
        let verdict = self.admit(caller, None).await;
        timeout(HANDSHAKE_TIMEOUT, framing::write(stream, &verdict)).await??;
        Ok(verdict?)
    }

    pub async fn introduce(
        &self,
        stream: &mut Connection,
        is_probe: bool,
    ) -> io::Result<Introduction> {
        let (node, run) = (self.config.node_id, self.run);
        let incarnation = self.feed.latest().map.incarnation_of(node, run).unwrap_or(0);
        let own = Introduction {
            node,
            run,
            application: self.application.into(),
            incarnation,
            address: self.config.me().control.to_string(),
            founders: self.founders(),
            founding: self.founding_to_send(),
            is_probe,
            side: self.side(),
        };
        handshake::exchange(stream, self.config.cluster_id, &own).await
    }

    pub fn side(&self) -> Side {
        Side::of(&self.newest_map(), self.is_current())
    }

    /// Stops this node if its side `loses`, and returns whether it has stopped.
    ///
    /// The record of a first write may stop the other side. So a voter that has logged it waits for
    /// the commit while it has a leader, and one that has stopped acknowledges nothing more.
    pub fn stop_if(&self, loses: impl Fn(Side) -> bool) -> bool {
        let (mut map, has_leader) = (self.newest_map(), self.is_current());
        if loses(Side::of(&map, has_leader)) {
            let state = self.store.state();
            if has_leader {
                let splits = state.newest().map.splits_written_after();
                map.apply(&Command::NoteWrite { splits }).ok();
            }
            if loses(Side::of(&map, has_leader)) {
                self.given_up.cancel();
            }
        }
        self.given_up.is_cancelled()
    }

    /// A restarted voter's feed begins with its last snapshot.
    fn newest_map(&self) -> Map {
        let heard = self.feed.latest().map;
        let is_newer = heard.version() >= self.map_at_start.version() || self.is_registered();
        if is_newer { heard } else { self.map_at_start.clone() }
    }

    pub fn is_registered(&self) -> bool {
        self.feed.latest().map.incarnation_of(self.config.node_id, self.run).is_some()
    }

    fn is_current(&self) -> bool {
        self.is_registered() && self.route.fresh_leader().is_some()
    }

    /// `dialed` is where this node found the peer, unless the peer called.
    async fn admit(&self, peer: &Introduction, dialed: Option<&str>) -> Result<(), Denial> {
        self.check_deployment(peer)?;
        self.check_not_removed(peer.node)?;
        if self.side().is_stranger(peer.node, &peer.side) {
            return Err(Denial::GivenUp);
        }
        if self.directory.admitted(peer.node) == Some(peer.run) {
            return Ok(());
        }
        if !self.is_named_by_map(peer)? {
            self.check_name_is_free(peer, dialed).await?;
        }
        self.directory.admit(peer.node, peer.run, &peer.address);
        Ok(())
    }

    fn check_not_removed(&self, node: NodeId) -> Result<(), Denial> {
        let map = self.feed.latest().map;
        // The disk knows before there is a feed, which the lost side could otherwise supply.
        if map.was_given_up(node) || self.store.state().was_given_up(node) {
            Err(Denial::GivenUp)
        } else if map.was_removed(node) {
            Err(Denial::Removed { map_version: map.version() })
        } else {
            Ok(())
        }
    }

    /// A node that was added again may meet a peer whose map still shows the removal.
    fn was_member_before(&self, map_version: u64) -> bool {
        let (node, heard) = (self.config.node_id, self.feed.latest().map);
        if heard.is_bootstrapped() {
            return heard.member(node).is_some() && heard.version() < map_version;
        }
        let stored = &self.map_at_start;
        stored.was_removed(node) || stored.member(node).is_some() && stored.version() < map_version
    }

    pub fn check_deployment(&self, peer: &Introduction) -> Result<(), Denial> {
        if peer.application != self.application {
            let (theirs, own) = (peer.application.clone(), self.application.into());
            return Err(Denial::OtherApplication { theirs, own });
        }
        // A cluster's configs list the same founders, give or take a few that have moved.
        if !self.founders().iter().any(|address| peer.founders.contains(address)) {
            return Err(Denial::OtherDeployment);
        }
        self.check_founding(peer.founding)?;
        self.check_folder(peer)
    }

    /// A copy of the cluster that has run has recorded addresses that the original never had, or had
    /// left by then. Its logs go on with the original's terms and epochs, but with other contents.
    ///
    /// To a node that missed a move and the move back, the real folders look the same. So it gives
    /// way once most of the voters have such folders, unless this very process has been registered.
    fn check_folder(&self, peer: &Introduction) -> Result<(), Denial> {
        if !self.has_strange_folder(peer) {
            self.strange_folders.lock().remove(&peer.node);
            return Ok(());
        }
        let voters = Vec::from_iter(self.store.state().membership().voter_ids());
        let is_registered = self.is_registered();
        let mut strange = self.strange_folders.lock();
        strange.insert(peer.node);
        if !is_registered && is_majority(&voters, |id| strange.contains(&id)) {
            Ok(())
        } else if is_registered {
            Err(Denial::CopysFolderToRegistered(peer.node))
        } else {
            Err(Denial::CopysFolder(peer.node))
        }
    }

    fn has_strange_folder(&self, peer: &Introduction) -> bool {
        let (map, recorded) = (self.newest_map(), &peer.side.members);
        let is_strange = |id, at: &str| {
            map.member(id).is_some() && !map.may_have_had(id, at, peer.side.last_elected)
        };
        // While the cluster moves, this node's own disk may be the one that is out of date.
        let here = self.config.me().control.to_string();
        let is_in_place =
            map.member(self.config.node_id).is_some_and(|me| me.info.control_address == here);
        let has_come_from_afar = recorded
            .get(&peer.node)
            .is_some_and(|at| *at != peer.address && is_strange(peer.node, at));
        // One alone may be a move that was never committed.
        let strange = recorded.iter().filter(|(id, at)| is_strange(**id, at)).count();
        is_in_place && has_come_from_afar && strange >= recorded.len().min(2)
    }

    fn check_founding(&self, theirs: Option<FoundingId>) -> Result<(), Denial> {
        match (self.store.state().founding, theirs) {
            (Some(own), Some(theirs)) if own != theirs => Err(Denial::OtherFounding),
            _ => Ok(()),
        }
    }

    /// Whether the map shows this very process as alive. Fails if the map rules it out.
    fn is_named_by_map(&self, peer: &Introduction) -> Result<bool, Denial> {
        let in_use = |address: String| Denial::NameInUse { node: peer.node, address };
        if peer.node == self.config.node_id {
            return Err(in_use(self.config.me().control.to_string()));
        }
        let map = self.feed.latest().map;
        let Some(member) = map.member(peer.node) else { return Ok(false) };
        if (1..member.incarnation).contains(&peer.incarnation) {
            return Err(Denial::Superseded);
        }
        // The leader may hear a holder that this node cannot reach. It declares deaths only while
        // some registered node is heard, so until this one is, the map may be long out of date.
        let is_alive = self.is_current() && member.state.is_alive();
        if is_alive && member.token != peer.run && member.info.control_address != peer.address {
            return Err(in_use(member.info.control_address.clone()));
        }
        Ok(is_alive && member.token == peer.run)
    }

    /// The peer must answer at its own address, and no other process at any that its node has had.
    async fn check_name_is_free(
        &self,
        peer: &Introduction,
        dialed: Option<&str>,
    ) -> Result<(), Denial> {
        let mut addresses = self.directory.addresses(peer.node);
        addresses.extend(dialed.is_none().then(|| peer.address.clone()));
        let mut addresses = self.routes(peer.node, addresses);
        addresses.retain(|address| Some(address.as_str()) != dialed);
        let occupants = join_all(addresses.iter().map(|at| self.probe(peer.node, at))).await;
        let mut is_reachable = dialed.is_some();
        for (address, occupant) in addresses.into_iter().zip(occupants) {
            match occupant {
                Occupant::None | Occupant::Unknown => {}
                Occupant::Run(run) if run == peer.run => is_reachable = true,
                _ => return Err(Denial::NameInUse { node: peer.node, address }),
            }
        }
        if is_reachable { Ok(()) } else { Err(Denial::Unreachable(peer.address.clone())) }
    }

    /// Whether a process other than `run` is found running as `node` at `address`.
    pub async fn is_occupied(&self, node: NodeId, address: &str, run: RunId) -> bool {
        match self.probe(node, &self.config.control_route(node, address)).await {
            Occupant::None | Occupant::Unknown => false,
            Occupant::Run(found) => found != run,
            Occupant::Silent => true,
        }
    }

    /// Whether `peer` has a new address. A process at the recorded one may be out of reach, and if
    /// there is none, one may start there at any time.
    pub async fn may_have_twin(&self, peer: &Introduction) -> bool {
        let old = self.moved_from(peer).filter(|_| !self.has_moved_with_cluster(peer));
        let Some(old) = old else { return false };
        let occupant = self.probe(peer.node, &self.config.control_route(peer.node, &old)).await;
        occupant != Occupant::Run(peer.run)
    }

    /// Whether `peer` has moved, and is still recorded in the deployment that this node has left.
    pub fn has_moved_with_cluster(&self, peer: &Introduction) -> bool {
        let at_start = self.map_at_start.member(peer.node).map(|it| &it.info.control_address);
        self.has_cluster_moved && self.moved_from(peer).is_some_and(|old| Some(&old) == at_start)
    }

    fn moved_from(&self, peer: &Introduction) -> Option<String> {
        self.directory.recorded(peer.node).filter(|old| *old != peer.address)
    }

    /// The process that runs as `node` at `address`.
    pub async fn look_at(&self, node: NodeId, address: &str) -> Option<Introduction> {
        let opening = self.host.connect(&self.config.control_route(node, address)).await.ok()?;
        let ask = async { self.introduce(&mut opening.await?, true).await };
        let found = timeout(HANDSHAKE_TIMEOUT, ask).await.ok()?.ok()?;
        (found.node == node && self.check_deployment(&found).is_ok()).then_some(found)
    }

    async fn probe(&self, node: NodeId, address: &str) -> Occupant {
        let opening = match self.host.connect(address).await {
            Ok(opening) => opening,
            Err(error) if error.kind() == io::ErrorKind::ConnectionRefused => {
                return Occupant::None;
            }
            Err(_) => return Occupant::Unknown,
        };
        let ask = async { self.introduce(&mut opening.await?, true).await };
        match timeout(HANDSHAKE_TIMEOUT, ask).await.unwrap_or_else(|late| Err(late.into())) {
            Ok(found) if found.node == node && self.check_deployment(&found).is_ok() => {
                Occupant::Run(found.run)
            }
            Err(error) if error.kind() == io::ErrorKind::TimedOut => Occupant::Silent,
            Err(error) if error.kind() != io::ErrorKind::InvalidData => Occupant::Unknown,
            _ => Occupant::None,
        }
    }

    /// What to dial for these addresses of `node`, without repeats.
    fn routes(&self, node: NodeId, addresses: Vec<String>) -> Vec<String> {
        let mut routes = Vec::new();
        for route in addresses.iter().map(|address| self.config.control_route(node, address)) {
            if !routes.contains(&route) {
                routes.push(route);
            }
        }
        routes
    }

    /// Whether `founder` was removed before the cluster moved. Its entry is easily left as it was,
    /// and must not tie a copy to its original. But a last founder that moves alone looks like a
    /// cluster that has moved, and shares only such entries with its peers.
    pub fn has_left_behind(&self, founder: NodeId) -> bool {
        let was_removed = |id| self.map_at_start.was_removed(id);
        let remaining = self.config.members.iter().filter(|it| !was_removed(it.id));
        self.has_cluster_moved && was_removed(founder) && remaining.count() >= 2
    }

    /// Their addresses in the config, and where they have been found since it was read.
    fn founders(&self) -> Vec<String> {
        let founders = self.config.members.iter().filter(|it| !self.has_left_behind(it.id));
        let founders = Vec::from_iter(founders);
        let mut found = self.directory.found();
        found.retain(|(id, at)| {
            founders.iter().any(|it| it.id == *id && it.control.to_string() != *at)
        });
        let listed = founders.iter().map(|founder| founder.control.to_string());
        listed.chain(found.into_iter().map(|(_, address)| address)).collect()
    }

    /// Every message passes here, since a connection may outlast its peer's claim to the name, or
    /// predate the founding. A blank node joins the first founding that it hears of.
    pub async fn open<T>(
        &self,
        peer: &Introduction,
        Envelope { call, founding, body }: Envelope<T>,
    ) -> io::Result<(u64, T)> {
        // A leader could otherwise still commit, while it marks its folder.
        if self.given_up.is_cancelled() {
            return Err(io::ErrorKind::Interrupted.into());
        }
        if self.directory.admitted(peer.node) != Some(peer.run) {
            return Err(io::Error::other("another process now speaks for its node"));
        }
        self.check_not_removed(peer.node)?;
        if let Some(founding) = founding.filter(|_| !self.has_heard_of_cluster()) {
            let _guard = self.founding_lock.lock().await;
            if self.store.state().founding.is_none() {
                self.store.change(Change::Founding(founding), None).await?;
            }
            self.has_heard_of_cluster.store(true, Ordering::Release);
        }
        self.check_founding(founding)?;
        Ok((call, body))
    }

    pub fn seal<T>(&self, call: u64, body: T) -> Envelope<T> {
        Envelope { call, founding: self.founding_to_send(), body }
    }

    /// A founding that has not reached this node's disk may yet come to nothing.
    fn founding_to_send(&self) -> Option<FoundingId> {
        let state = self.store.state();
        state.founding.filter(|_| state.has_history())
    }

    /// Whether this node has been part of the cluster, or has heard from a node that has.
    pub fn knows_cluster(&self) -> bool {
        self.has_heard_of_cluster() || self.store.state().has_history()
    }

    fn has_heard_of_cluster(&self) -> bool {
        self.has_heard_of_cluster.load(Ordering::Acquire)
    }

    /// Takes part in a founding, unless the cluster is known to exist. Returns whether it does so.
    pub async fn join_founding(&self, founding: FoundingId) -> bool {
        let _guard = self.founding_lock.lock().await;
        !self.knows_cluster() && self.store.change(Change::Founding(founding), None).await.is_ok()
    }

    /// Whether this node has moved with its cluster, and its config names none of the members.
    pub fn has_no_address_to_try(&self) -> bool {
        let is_member = |founder: &Member| self.map_at_start.member(founder.id).is_some();
        self.has_cluster_moved
            && self.map_at_start.is_bootstrapped()
            && !self.config.members.iter().any(is_member)
            && self.directory.found().is_empty()
    }

    pub fn denial(&self) -> Option<(NodeId, Denial)> {
        self.denial.lock().clone()
    }
}
