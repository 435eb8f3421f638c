//! Carries out the [verdict](crate::verdict) on control connections.
//!
//! One check needs the network. A clone with an unchanged config says all that its original does,
//! so a process is admitted only if it is the one that answers at its address.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use braidstream_cluster::{CLUSTER_VERSION, Map, NodeInfo, OLDEST_PEER_VERSION};
use braidstream_config::Config;
use braidstream_net::HANDSHAKE_TIMEOUT;
use braidstream_replication::NodeId;
use parking_lot::Mutex;
use tokio::io::AsyncReadExt;
use tokio::sync::SetOnce;
use tokio::time::timeout;

use crate::directory::Directory;
use crate::feed::Feed;
use crate::framing::{self, invalid};
use crate::guard::RunId;
use crate::handshake::{self, Denial, Introduction, OtherProtocol};
use crate::host::{Connection, Host};
use crate::identity::Identity;
use crate::process::Process;
use crate::roster::node_info;
use crate::verdict::{self, Consequence};
use crate::wire::Envelope;

pub struct Admission {
    pub host: Arc<dyn Host>,
    pub directory: Directory,
    /// The first that a meeting has had. It ends this node's part in its lineage.
    pub consequence: SetOnce<Consequence>,
    pub process: Arc<Process>,
    config: Arc<Config>,
    info: NodeInfo,
    application: &'static str,
    run: RunId,
    identity: Arc<Identity>,
    feed: Feed,
    /// The peer that last turned this process away, until that peer admits it.
    denial: Mutex<Option<(NodeId, Denial)>>,
    /// The most that any peer of this lineage has shown to be committed.
    departures: AtomicU64,
}

impl Admission {
    pub fn new(process: &Arc<Process>, identity: Arc<Identity>, feed: Feed) -> Self {
        Self {
            host: process.host.clone(),
            directory: Directory::new(&process.config, &identity, feed.clone()),
            consequence: SetOnce::new(),
            process: process.clone(),
            config: process.config.clone(),
            info: node_info(process.config.me()),
            application: process.application,
            run: process.run,
            identity,
            feed,
            denial: Mutex::default(),
            departures: AtomicU64::new(0),
        }
    }

    /// Connects to `node` at the first of its addresses where each side admits the other.
    pub async fn dial(&self, node: NodeId) -> io::Result<(Connection, Introduction)> {
        let addresses = self.directory.addresses(node);
        let mut routes = Vec::from_iter(addresses.iter().map(|at| self.route(node, at)));
        routes.dedup();
        let mut errors = Vec::new();
        for route in routes {
            match self.dial_at(node, &route).await {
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
        if peer.id() != node {
            return Err(invalid(format!("{at} belongs to node {}", peer.id())));
        }
        let mut verdict = self.check(&peer, Some(at)).await;
        if verdict.is_ok() {
            verdict = timeout(HANDSHAKE_TIMEOUT, framing::read(&mut stream)).await??;
            // Only the peer's verdict is about this process. This node's own is about the peer,
            // whose introduction may arrive after it has restarted.
            if verdict == Err(Denial::Superseded) {
                self.consequence.set(Consequence::Superseded).ok();
            }
        }
        match &verdict {
            Ok(()) => drop(self.denial.lock().take_if(|(by, _)| *by == node)),
            Err(denial) => *self.denial.lock() = Some((node, denial.clone())),
        }
        verdict?;
        self.admit(&peer).await?;
        Ok((stream, peer))
    }

    /// Tells a caller whether it is admitted.
    pub async fn answer(&self, stream: &mut Connection, caller: &Introduction) -> io::Result<()> {
        let verdict = self.check(caller, None).await;
        if verdict.is_ok() {
            self.admit(caller).await?;
        }
        timeout(HANDSHAKE_TIMEOUT, framing::write(stream, &verdict)).await??;
        Ok(verdict?)
    }

    /// Begins a connection that this node has dialed.
    async fn introduce(&self, stream: &mut Connection, is_probe: bool) -> io::Result<Introduction> {
        let own = Introduction { is_probe, ..self.introduction() };
        handshake::write(stream, self.config.cluster_id, &own).await?;
        handshake::read_header(stream, self.config.cluster_id).await?;
        self.meet(stream).await
    }

    /// Begins one that it has accepted. A caller of another protocol is answered too, so that it can
    /// name the cause.
    pub async fn receive(&self, stream: &mut Connection) -> io::Result<Introduction> {
        let header = handshake::read_header(stream, self.config.cluster_id).await;
        handshake::write(stream, self.config.cluster_id, &self.introduction()).await?;
        header?;
        self.meet(stream).await
    }

    /// Every handshake ends here, so every meeting has its consequence.
    async fn meet(&self, stream: &mut Connection) -> io::Result<Introduction> {
        let peer = handshake::read_introduction(stream).await?;
        let own = self.introduction();
        if verdict::knows_more_departures(&peer, &own) {
            self.departures.fetch_max(peer.roster.committed_departures, Ordering::Relaxed);
        }
        if let Some(consequence) = verdict::consequence(&own, &peer) {
            self.consequence.set(consequence).ok();
        }
        Ok(peer)
    }

    pub fn introduction(&self) -> Introduction {
        Introduction {
            info: self.info.clone(),
            run: self.run,
            application: self.application.into(),
            cluster_version: CLUSTER_VERSION,
            incarnation: self.feed.latest().map.incarnation_of(self.info.id, self.run).unwrap_or(0),
            standing: self.identity.standing(),
            roster: self.directory.roster(),
            provenance: self.identity.provenance(),
            has_unaccounted_runs: self.identity.has_unaccounted_runs(),
            heard_departures: self.heard_departures(),
            abandoned: self.abandoned_addresses(),
            has_run_elsewhere: self.identity.has_run_elsewhere,
            is_probe: false,
        }
    }

    /// The control addresses of the nodes that this folder's cluster has gone on without.
    pub fn former_addresses(&self) -> BTreeSet<(NodeId, String)> {
        let (map, roster) = (self.identity.newest_map(), self.directory.roster());
        let mut addresses = map.abandoned_addresses();
        // A takeover of an earlier release may have recorded none. A copy has no origin, so the
        // original's addresses in its config do not count.
        if self.identity.standing().lineage().is_some_and(|it| it.origin.is_some()) {
            let members = map.members().map(|it| it.info.clone());
            let listed = members.chain(self.config.members.iter().map(node_info));
            let given_up = listed.filter(|it| map.was_given_up(it.id));
            addresses.extend(given_up.map(|it| (it.id, it.control_address)));
        }
        addresses.retain(|(id, at)| !at.is_empty() && !roster.has_control_address(*id, at));
        addresses
    }

    /// Those that it fences. Until the upgrade it may be an old drill, which gave up the real nodes.
    pub fn abandoned_addresses(&self) -> BTreeSet<(NodeId, String)> {
        let has_lineage = self.identity.newest_map().lineage().is_some();
        if has_lineage { self.former_addresses() } else { BTreeSet::new() }
    }

    pub fn heard_departures(&self) -> u64 {
        self.departures.load(Ordering::Relaxed)
    }

    /// If so, `map` is behind the cluster's, or is that of old snapshots which run by themselves.
    pub fn has_missed_departures(&self, map: &Map) -> bool {
        map.departures() < self.heard_departures()
    }

    /// Whether the newest roster that this node knows has it at its configured addresses.
    pub fn is_in_place(&self) -> bool {
        self.directory.roster().has(&self.info)
    }

    /// `dialed` is where this node found the peer, unless the peer called.
    async fn check(&self, peer: &Introduction, dialed: Option<&str>) -> Result<(), Denial> {
        verdict::admission(&self.introduction(), peer)?;
        let (node, address) = (peer.id(), &peer.info.control_address);
        // It could not even read the entry that tells it to stop.
        if peer.cluster_version < self.feed.latest().map.cluster_version().max(OLDEST_PEER_VERSION)
        {
            return Err(Denial::EarlierVersion(node));
        }
        // A new process votes before it registers. If the old one still runs, and came back in on
        // the map's word, the two would keep taking the vote from each other.
        if self.directory.admitted(node) == Some(peer.run)
            || self.is_named_by_map(peer)? && !self.directory.was_displaced(node, peer.run)
            || dialed == Some(&self.route(node, address))
        {
            return Ok(());
        }
        match self.probe(node, address).await {
            Ok(found) if found.run == peer.run => Ok(()),
            Ok(found) if found.id() == node => {
                Err(Denial::NameInUse { node, address: address.clone() })
            }
            _ => Err(Denial::Unreachable(address.clone())),
        }
    }

    /// Whether the map shows this very process as alive. Fails if the map has a newer one.
    fn is_named_by_map(&self, peer: &Introduction) -> Result<bool, Denial> {
        let map = self.feed.latest().map;
        let Some(member) = map.member(peer.id()) else { return Ok(false) };
        if (1..member.incarnation).contains(&peer.incarnation) {
            return Err(Denial::Superseded);
        }
        Ok(member.state.is_alive()
            && member.token == peer.run
            && map.incarnation_of(self.info.id, self.run).is_some())
    }

    async fn admit(&self, peer: &Introduction) -> io::Result<()> {
        if let Some(lineage) = peer.standing.lineage() {
            self.identity.adopt(lineage).await?;
        }
        // A blank node may have taken another peer's lineage since the check.
        verdict::admission(&self.introduction(), peer)?;
        self.directory.learn(&peer.roster);
        let registered = self.identity.newest_map().member(peer.id()).map(|it| it.token);
        self.directory.admit(peer, registered);
        Ok(())
    }

    /// Exchanges introductions with whatever runs at that address of `node`, and no more.
    pub async fn probe(&self, node: NodeId, address: &str) -> io::Result<Introduction> {
        let opening = self.host.connect(&self.route(node, address)).await?;
        timeout(HANDSHAKE_TIMEOUT, async { self.introduce(&mut opening.await?, true).await })
            .await?
    }

    /// As [`Self::probe`], but also under a former CA. Returns whether a node of this cluster may
    /// be running there, and not fenced.
    pub async fn visit(&self, node: NodeId, address: &str) -> bool {
        use io::ErrorKind::{BrokenPipe, ConnectionReset, InvalidData};
        match self.probe(node, address).await {
            Ok(peer) => peer.id() == node && !peer.standing.is_suspended(),
            Err(error) if error.get_ref().is_some_and(|it| it.is::<OtherProtocol>()) => true,
            Err(error) if matches!(error.kind(), InvalidData | BrokenPipe | ConnectionReset) => {
                let told = timeout(HANDSHAKE_TIMEOUT, self.tell_under_former_ca(node, address));
                // A node of another protocol may hang up before its header has been read.
                matches!(told.await, Ok(Ok(()))) || error.kind() != InvalidData
            }
            Err(_) => false,
        }
    }

    /// Introduces this node to one that has missed a change of the CA, and throws the answer away.
    async fn tell_under_former_ca(&self, node: NodeId, address: &str) -> io::Result<()> {
        let mut stream = self.host.dial_former(&self.route(node, address)).await?;
        let own = Introduction { is_probe: true, ..self.introduction() };
        handshake::write(&mut stream, self.config.cluster_id, &own).await?;
        // To hang up on unread bytes would reset the connection before the peer has read these.
        let mut answer = stream.take(handshake::MAX_INTRODUCTION_BYTES as u64);
        tokio::io::copy(&mut answer, &mut tokio::io::sink()).await.ok();
        Ok(())
    }

    fn route(&self, node: NodeId, address: &str) -> String {
        self.config.control_route(node, address)
    }

    /// Every message passes here, since a connection may outlast the reasons for admitting its peer.
    pub async fn open<T>(
        &self,
        peer: &Introduction,
        Envelope { call, log, heard, body, .. }: Envelope<T>,
    ) -> io::Result<(u64, T)> {
        if self.consequence.initialized() {
            return Err(io::ErrorKind::Interrupted.into());
        }
        if self.directory.admitted(peer.id()) != Some(peer.run) {
            return Err(io::Error::other("another process now speaks for its node"));
        }
        let roster = self.directory.roster();
        if !roster.has(&peer.info) {
            return Err(io::Error::other("its node has been moved or removed"));
        }
        if roster.departures < self.heard_departures() {
            return Err(Denial::BothBehind.into());
        }
        if let Some(log) = log
            && !self.identity.takes_message_of(log).await
        {
            return Err(io::Error::other("it has taken a lineage since the handshake"));
        }
        self.process.check_for_revert(heard).map_err(io::Error::other)?;
        Ok((call, body))
    }

    pub fn seal<T>(&self, to: NodeId, call: u64, body: T) -> io::Result<Envelope<T>> {
        self.process.check_for_revert(None).map_err(io::Error::other)?;
        let (log, heard) = (self.identity.log(), self.process.mark_of(to));
        Ok(Envelope { call, log, heard, told: None, body })
    }

    pub fn denial(&self) -> Option<(NodeId, Denial)> {
        self.denial.lock().clone()
    }
}
