//! The state that the control plane's tasks share, and their start.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use braidstream_cluster::{Map, Settings};
use braidstream_config::Config;
use braidstream_replication::{Incarnation, NodeId};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::admission::Admission;
use crate::broadcasts::Broadcasts;
use crate::feed::{self, Feed};
use crate::guard::RunId;
use crate::heartbeats::{self, Outbox};
use crate::host::{Callers, Disk, Host};
use crate::leader::Leader;
use crate::peers::{CallError, Peers};
use crate::route::Route;
use crate::storage::Store;
use crate::tickets::Tickets;
use crate::voter::{self, Voter};
use crate::wire::{Answer, Question, Reply, Request};
use crate::{Error, RequestError, registration, rivals, server, takeover, waiting};

/// Long enough for an election after a silent failure.
const LEADER_SEARCH: Duration = Duration::from_millis(1200);
const LEADER_SEARCH_STEP: Duration = Duration::from_millis(10);
const QUESTION_PATIENCE: Duration = Duration::from_secs(5);

pub struct Node {
    pub id: NodeId,
    pub run: RunId,
    pub config: Arc<Config>,
    pub host: Arc<dyn Host>,
    pub settings: Settings,
    pub store: Store,
    pub peers: Arc<Peers>,
    pub admission: Arc<Admission>,
    pub route: Arc<Route>,
    pub feed: Feed,
    pub outbox: Outbox,
    pub broadcasts: Broadcasts,
    pub voter: Voter,
    /// Set while this node acts as the leader.
    pub leader: Mutex<Option<Arc<Leader>>>,
    /// 0 until this process has registered.
    pub incarnation: watch::Sender<Incarnation>,
    pub map: watch::Sender<Map>,
    pub tickets: Tickets,
    /// The nodes that `force-election` last listed as missing, until it has been carried out.
    pub listed: Mutex<Option<BTreeSet<NodeId>>>,
    /// When a peer's request last arrived.
    pub called_at: Mutex<Instant>,
    pub failure: OnceLock<Error>,
    pub stopped: CancellationToken,
}

impl Node {
    pub async fn start(
        config: &Config,
        application: &'static str,
        host: Arc<dyn Host>,
        callers: Callers,
        disk: Box<dyn Disk>,
    ) -> Result<Arc<Self>, Error> {
        let config = Arc::new(config.clone());
        let owner = config.clone();
        let open = move || {
            let (store, writer) = Store::open(&owner, disk)?;
            let map = store.state().newest().map;
            Ok((store, writer, map))
        };
        let (store, writer, map) = host.blocking(open).await??;

        let node = Arc::new(Self::new(config, application, store, map, host.clone()));
        for (id, voter) in node.store.state().membership().nodes() {
            node.peers.suggest_address(*id, &voter.addr);
        }
        node.spawn_vital(writer.run(host));
        node.spawn_vital(registration::track_members(node.clone()));
        node.spawn_vital(registration::register_and_publish(node.clone()));
        node.spawn_vital(registration::until_turned_away(node.clone()));
        node.spawn_vital(takeover::keep_map(node.clone()));
        node.spawn_vital(voter::run(node.clone()));
        node.spawn(server::serve(node.clone(), callers));
        node.spawn(heartbeats::send(node.clone()));
        node.spawn(feed::follow(node.clone()));
        node.spawn(rivals::watch(node.clone()));
        node.spawn(waiting::log(node.clone()));
        Ok(node)
    }

    fn new(
        config: Arc<Config>,
        application: &'static str,
        store: Store,
        map_at_start: Map,
        host: Arc<dyn Host>,
    ) -> Self {
        let stopped = CancellationToken::new();
        let rebuild_delay = config.rebuild_delay.as_millis().try_into().unwrap_or(u64::MAX);
        let (run, feed, route) = (rand::random(), Feed::default(), Arc::<Route>::default());
        // A sole survivor's config may list only itself.
        let founders = config.members.len() + map_at_start.given_up().len();
        let view = (store.clone(), feed.clone(), route.clone());
        let admission = Arc::new(Admission::new(
            config.clone(),
            application,
            host.clone(),
            run,
            view,
            map_at_start,
        ));
        Self {
            id: config.node_id,
            run,
            settings: Settings { rebuild_delay, ..Settings::default() },
            store,
            peers: Arc::new(Peers::new(admission.clone(), stopped.clone())),
            admission,
            route,
            feed,
            outbox: Outbox::default(),
            broadcasts: Broadcasts::default(),
            voter: Voter::new(run, founders),
            leader: Mutex::new(None),
            incarnation: watch::Sender::new(0),
            map: watch::Sender::default(),
            tickets: Tickets::new(),
            listed: Mutex::default(),
            called_at: Mutex::new(Instant::now()),
            failure: OnceLock::new(),
            config,
            host,
            stopped,
        }
    }

    /// Runs a task until the control plane stops.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.host.spawn_until(&self.stopped, task);
    }

    /// Runs a task whose failure stops the control plane.
    fn spawn_vital(
        self: &Arc<Self>,
        task: impl Future<Output = Result<Infallible, Error>> + Send + 'static,
    ) {
        let node = self.clone();
        self.spawn(async move {
            let Err(error) = task.await;
            node.failure.set(error).ok();
            node.stopped.cancel();
        });
    }

    /// Asks the leader, and waits until this node's feed, and any map, are as new as the answer.
    pub async fn ask(&self, question: Question) -> Result<Answer, RequestError> {
        let give_up = Instant::now() + LEADER_SEARCH;
        while Instant::now() < give_up {
            if let Some(path) = self.route.path().filter(|_| self.route.fresh_leader().is_some()) {
                let reply = tokio::select! {
                    biased;
                    reply = self.put(path.via, question.clone(), QUESTION_PATIENCE) => reply,
                    () = self.route.find_leader_after(path.leader) => Err(CallError::NoAnswer),
                };
                match reply {
                    Ok(Reply::Leader { next_index, answer, .. }) => {
                        let caught_up = timeout(QUESTION_PATIENCE, self.catch_up(next_index));
                        return caught_up.await.map_err(|_| RequestError::NoAnswer).and(answer);
                    }
                    Ok(Reply::Nothing) => {}
                    _ if matches!(question, Question::Health | Question::Ticket) => {}
                    _ => return Err(RequestError::NoAnswer),
                }
            }
            sleep(LEADER_SEARCH_STEP).await;
        }
        Err(RequestError::NoLeader(self.store.state().membership().voter_ids().collect()))
    }

    async fn catch_up(&self, next_index: u64) {
        self.feed.reach(next_index).await;
        let version = self.feed.latest().map.version();
        let is_current = |map: &Map| !map.is_bootstrapped() || map.version() >= version;
        self.map.subscribe().wait_for(is_current).await.ok();
    }

    /// Puts a question to `via`, which may be this node.
    pub async fn put(
        &self,
        via: NodeId,
        question: Question,
        patience: Duration,
    ) -> Result<Reply, CallError> {
        if via == self.id {
            let reply = timeout(patience, self.answer(question, false));
            return reply.await.map_err(|_| CallError::NoAnswer);
        }
        self.peers.call(via, Request::Leader { question, may_relay: true }, patience).await
    }

    /// Answers as the leader, or relays to it.
    pub async fn answer(&self, question: Question, may_relay: bool) -> Reply {
        let leader = self.leader.lock().clone();
        if let Some(leader) = leader {
            return leader.answer(self, question).await;
        }
        let direct = self.route.path().filter(|path| path.via == path.leader.node_id);
        match direct.filter(|path| may_relay && path.via != self.id) {
            Some(path) => {
                let request = Request::Leader { question, may_relay: false };
                let reply = self.peers.call(path.via, request, QUESTION_PATIENCE).await;
                reply.unwrap_or(Reply::RelayFailed)
            }
            None => Reply::Nothing,
        }
    }
}
