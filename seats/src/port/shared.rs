//! What all the port's threads see.

use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Instant;

use braidstream_config::DefaultWatchMode;
use braidstream_net::mailbox::Outbox;
use braidstream_node::Refusal;
use braidstream_replication::PartitionId;
use braidstream_runtime::Gateway;
use braidstream_runtime::admin::ClientActivity;

use crate::acl::Accounts;
use crate::blocking::SharedLines;
use crate::caching::{Custody, registry};
use crate::functions::Functions;
use crate::gateway::{relay, uplinks};
use crate::port::budget::Budget;
use crate::port::counters::Counters;
use crate::port::hot_keys::{self, HotKeys};
use crate::port::parting::Regulars;
use crate::port::scripts::ScriptCache;
use crate::port::server::Config;
use crate::port::session::{ClientList, SlowLog};
use crate::port::topology::Topology;
use crate::port::view::View;
use crate::port::worker::Message;
use crate::pubsub::courier::{self, Audience, drop_subscribers};
use crate::pubsub::messages;
use crate::pubsub::unconfirmed::RulesCheck;
use crate::rules::PortRules;

/// A broadcast with no messages says that its sender has lost some.
pub(crate) const LOST_MESSAGES: &[u8] = &[];

/// Whose port it is.
pub(crate) enum Role {
    /// With the thread that serves gateways.
    Node(Outbox<relay::Message>),
    /// With the thread that keeps it subscribed at the nodes.
    Gateway(Outbox<uplinks::Message>),
}

pub(crate) struct Shared {
    pub config: Config,
    pub gateway: Arc<dyn Gateway>,
    pub threads: Vec<ThreadShare>,
    pub role: Role,
    pub started: Instant,
    pub clients: ClientList,
    pub budget: Budget,
    pub accounts: Accounts,
    pub functions: Functions,
    pub rules: PortRules,
    pub rules_check: Arc<RulesCheck>,
    pub custody: Custody,
    pub regulars: Regulars,
    /// By partition.
    lines: Vec<SharedLines>,
    slow_log: Mutex<SlowLog>,
    scripts: Mutex<ScriptCache>,
    view: Mutex<Arc<View>>,
    cut_off_from: Mutex<Vec<u32>>,
    closure: Mutex<Option<String>>,
    /// The default user's. A gateway's follows its nodes.
    watch_mode: Mutex<DefaultWatchMode>,
    is_removed: AtomicBool,
    is_fenced: AtomicBool,
    last_client_id: AtomicU64,
}

/// What others see of one thread.
pub(crate) struct ThreadShare {
    pub outbox: Outbox<Message>,
    pub connections: Arc<AtomicUsize>,
    counters: Mutex<Counters>,
    hot_keys: Mutex<HotKeys>,
}

impl ThreadShare {
    pub fn new(outbox: Outbox<Message>) -> Self {
        let (connections, counters, hot_keys) = Default::default();
        Self { outbox, connections, counters, hot_keys }
    }

    pub fn connections(&self) -> usize {
        self.connections.load(Ordering::Relaxed)
    }

    pub fn report(&self, counters: Counters) {
        *lock(&self.counters) = counters;
    }

    pub fn report_hot_keys(&self, keys: HotKeys) {
        *lock(&self.hot_keys) = keys;
    }
}

impl Shared {
    pub fn new(
        config: Config,
        gateway: Arc<dyn Gateway>,
        threads: Vec<ThreadShare>,
        role: Role,
    ) -> io::Result<Self> {
        registry::configure(config.partitions, config.memory_limit);
        let first = threads[0].outbox.clone();
        Ok(Self {
            rules_check: RulesCheck::new(move || first.send(Message::CheckRules)).into(),
            budget: Budget::new(config.memory_limit),
            lines: (0..config.partitions).map(|_| SharedLines::default()).collect(),
            watch_mode: config.watch.into(),
            config,
            gateway,
            threads,
            role,
            started: Instant::now(),
            clients: ClientList::start()?,
            accounts: Accounts::default(),
            functions: Functions::default(),
            rules: PortRules::default(),
            custody: Custody::default(),
            regulars: Regulars::default(),
            slow_log: Mutex::default(),
            scripts: Mutex::default(),
            view: Mutex::default(),
            cut_off_from: Mutex::default(),
            closure: Mutex::default(),
            is_removed: AtomicBool::default(),
            is_fenced: AtomicBool::default(),
            last_client_id: AtomicU64::new(0),
        })
    }

    /// Whether this port is a gateway's, and not a node's.
    pub fn is_gateway(&self) -> bool {
        self.relay().is_none()
    }

    pub fn relay(&self) -> Option<&Outbox<relay::Message>> {
        if let Role::Node(relay) = &self.role { Some(relay) } else { None }
    }

    /// A gateway says that it is no cluster, unless it has an address to list.
    pub fn is_cluster(&self) -> bool {
        !self.is_gateway() || self.view().topology.members.iter().any(|it| it.port != 0)
    }

    /// As `HELLO` and `INFO` give it.
    pub fn mode(&self) -> &'static str {
        if self.is_cluster() { "cluster" } else { "standalone" }
    }

    /// Gives messages to their subscribers, here and elsewhere. Returns how many bytes it has sent on.
    pub fn send_messages(&self, messages: &[u8]) -> usize {
        let mut leaving = Vec::new();
        if self.is_gateway() {
            // Its own subscribers get them back from a node.
            leaving = messages.to_vec();
        } else {
            courier::send_messages(messages);
            messages::read(messages)
                .filter(|it| !it.is_sharded)
                .for_each(|it| it.put(&mut leaving));
        }
        let bytes = leaving.len();
        if bytes > 0 {
            self.gateway.broadcast(leaving);
        }
        bytes
    }

    /// Disconnects all who could have heard some messages of this node's (rule E1).
    pub fn declare_messages_lost(&self, reason: &str) {
        drop_subscribers(Audience::Messages, reason);
        self.gateway.broadcast(LOST_MESSAGES.into());
    }

    pub fn view(&self) -> Arc<View> {
        lock(&self.view).clone()
    }

    pub fn publish(&self, topology: Topology) {
        if !topology.placements.is_empty() {
            self.rules.follow(&topology.users, topology.cluster_version, || {
                self.accounts.follow(&topology.users);
                self.functions.follow(&topology.users);
            });
        }
        let mut view = lock(&self.view);
        *view = Arc::new(view.succeed(topology));
    }

    /// The members out of reach. Empty unless the node is cut off.
    pub fn cut_off_from(&self) -> MutexGuard<'_, Vec<u32>> {
        lock(&self.cut_off_from)
    }

    /// The words of [`Refusal::Standby`], which name the site that sells. A partition's log can be
    /// ahead of the map, which then names none.
    pub fn closure(&self) -> String {
        lock(&self.closure).clone().unwrap_or_else(|| Refusal::Standby.message())
    }

    /// Whether this is a node of a site that does not sell. The messages are then at another.
    pub fn has_stopped_selling(&self) -> bool {
        !self.is_gateway() && lock(&self.closure).is_some()
    }

    pub fn watch_mode(&self) -> DefaultWatchMode {
        *lock(&self.watch_mode)
    }

    pub fn set_watch_mode(&self, mode: DefaultWatchMode) {
        *lock(&self.watch_mode) = mode;
    }

    pub fn set_closure(&self, words: Option<String>) {
        *lock(&self.closure) = words;
    }

    pub fn note_removed(&self) {
        self.is_removed.store(true, Ordering::Relaxed);
    }

    pub fn is_removed(&self) -> bool {
        self.is_removed.load(Ordering::Relaxed)
    }

    pub fn set_fenced(&self, is_fenced: bool) {
        self.is_fenced.store(is_fenced, Ordering::Relaxed);
    }

    pub fn is_fenced(&self) -> bool {
        self.is_fenced.load(Ordering::Relaxed)
    }

    pub fn lines(&self, partition: PartitionId) -> SharedLines {
        self.lines[partition as usize].clone()
    }

    pub fn scripts(&self) -> MutexGuard<'_, ScriptCache> {
        lock(&self.scripts)
    }

    pub fn slow_log(&self) -> MutexGuard<'_, SlowLog> {
        lock(&self.slow_log)
    }

    pub fn activity(&self) -> ClientActivity {
        let (counters, slow_requests) = (self.counters(), self.slow_log().total);
        ClientActivity {
            request_times: counters.request_times,
            error_replies: counters.errors.by_kind().map(|(kind, n)| (kind.into(), n)).collect(),
            slow_requests,
            hot_keys: hot_keys::merge(
                self.threads.iter().flat_map(|it| lock(&it.hot_keys).clone()),
            ),
        }
    }

    pub fn next_client_id(&self) -> u64 {
        self.last_client_id.fetch_add(1, Ordering::Relaxed) + 1
    }

    pub fn connections(&self) -> usize {
        self.threads.iter().map(ThreadShare::connections).sum()
    }

    /// What a connection may have outstanding, if memory is short.
    pub fn ration(&self) -> Option<usize> {
        self.budget.ration(|| self.connections())
    }

    pub fn counters(&self) -> Counters {
        let open = Counters { connections: self.connections() as u64, ..Counters::default() };
        self.threads.iter().fold(open, |sum, thread| sum + *lock(&thread.counters))
    }
}

pub(crate) fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
