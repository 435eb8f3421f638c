//! Starting, steering and stopping the port.

use std::io::{self, ErrorKind};
use std::net::TcpListener;
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use braidstream_cluster::Map;
use braidstream_config::{DefaultWatchMode, Listings};
use braidstream_net::audit::Actor;
use braidstream_net::mailbox::Outbox;
use braidstream_net::{ClientAccess, Door, Poller};
use braidstream_node::{Answer, Request};
use braidstream_runtime::admin::ClientActivity;
use braidstream_runtime::{AnyLoop, ClientPort, Gateway, PortContext};

use crate::Database;
use crate::commands::summarise;
use crate::gateway::relay::{self, Relay};
use crate::gateway::uplinks;
use crate::port::shared::{LOST_MESSAGES, Role, Shared, ThreadShare, lock};
use crate::port::worker::{Message, Worker};
use crate::port::{Counters, Topology, acceptor};
use crate::pubsub::courier::{self, Audience, drop_subscribers};
use crate::pubsub::{stamps, unanswered};

/// The most that tickets can tell apart, beside the relay.
const MAX_THREADS: usize = u8::MAX as usize;

#[derive(Clone)]
pub struct Config {
    /// From 1 to 255.
    pub threads: usize,
    /// Clients past this many are refused with an error. Keep it below the limit on open files.
    pub max_connections: usize,
    /// With a password, a connection must send `AUTH` or `HELLO ... AUTH` first.
    pub access: ClientAccess,
    pub watch: DefaultWatchMode,
    pub listings: Listings,
    /// Where connections start.
    pub database: Database,
    pub node: u32,
    pub partitions: usize,
    /// The node's. Clients' buffers may take a twentieth as much, and 128 MiB.
    pub memory_limit: u64,
}

/// The port's threads. Dropping it stops them.
pub struct Port {
    shared: Arc<Shared>,
    running: Mutex<(Option<Door>, Vec<JoinHandle<()>>)>,
    /// The map of a node's present topology.
    published: Mutex<Map>,
}

impl Port {
    /// Starts the port of a node, as its config says.
    pub fn open(
        PortContext { config, listener, access, gateway }: PortContext,
    ) -> io::Result<Self> {
        let config = Config {
            threads: config.client_threads(),
            max_connections: config.max_connections,
            access,
            watch: config.watch,
            database: Database::ZERO,
            listings: config.listings,
            node: config.node_id,
            partitions: config.partitions as usize,
            memory_limit: config.memory_limit(),
        };
        Self::start(listener, config, gateway)
    }

    pub fn start(
        listener: TcpListener,
        config: Config,
        gateway: Arc<dyn Gateway>,
    ) -> io::Result<Self> {
        let (relay, poller) = Poller::new()?;
        let port = Self::with_threads(config, gateway, Role::Node(relay))?;
        // It has a thread of its own, so that a node with no gateways spends nothing on it.
        let mut relay = Relay::new(port.shared.clone(), poller);
        port.spawn("relay".into(), move || relay.run())?;
        port.accept(listener)?;
        Ok(port)
    }

    /// The port of a gateway process, which has yet to [accept](Self::accept) clients.
    pub(crate) fn of_gateway(
        config: Config,
        cluster: Arc<dyn Gateway>,
        listener: Outbox<uplinks::Message>,
    ) -> io::Result<Self> {
        Self::with_threads(config, cluster, Role::Gateway(listener))
    }

    fn with_threads(config: Config, gateway: Arc<dyn Gateway>, role: Role) -> io::Result<Self> {
        if !(1..=MAX_THREADS).contains(&config.threads) {
            let problem = format!("the client port needs from 1 to {MAX_THREADS} threads");
            return Err(io::Error::new(ErrorKind::InvalidInput, problem));
        }
        let loops = (0..config.threads).map(|_| Poller::new()).collect::<io::Result<Vec<_>>>()?;
        let shares = loops.iter().map(|(outbox, _)| ThreadShare::new(outbox.clone())).collect();
        let shared = Arc::new(Shared::new(config, gateway, shares, role)?);
        let (running, published) = Default::default();
        let port = Self { shared: shared.clone(), running, published };
        for (index, (_, poller)) in loops.into_iter().enumerate() {
            let worker = Worker::new(index, shared.clone(), poller);
            let gateway = shared.gateway.clone();
            port.spawn(format!("port-{index}"), move || gateway.run(Box::new(worker)))?;
        }
        Ok(port)
    }

    fn spawn(
        &self,
        name: String,
        run: impl FnOnce() -> io::Result<()> + Send + 'static,
    ) -> io::Result<()> {
        let run = move || run().expect("cannot poll the clients");
        lock(&self.running).1.push(thread::Builder::new().name(name).spawn(run)?);
        Ok(())
    }

    pub(crate) fn accept(&self, listener: TcpListener) -> io::Result<()> {
        lock(&self.running).0 = Some(acceptor::accept(listener, self.shared.clone())?);
        Ok(())
    }

    fn tell_relay(&self, message: relay::Message) {
        self.shared.relay().inspect(|relay| relay.send(message));
    }

    /// Replaces what clients are told. It is cheap: replies are encoded on first use.
    pub fn set_topology(&self, topology: Topology) {
        self.shared.publish(topology);
    }

    /// For the logins from now on.
    pub(crate) fn set_watch_mode(&self, mode: DefaultWatchMode) {
        self.shared.set_watch_mode(mode);
    }

    /// At a gateway: what a node says when its cluster does not sell.
    pub(crate) fn set_closure(&self, words: String) {
        self.shared.set_closure(Some(words));
    }

    pub fn counters(&self) -> Counters {
        self.shared.counters()
    }
}

impl ClientPort for Port {
    fn deliver(&self, thread: usize, answers: Vec<Answer>) {
        if unanswered::settle(&answers) {
            self.shared.declare_messages_lost("a write that published was answered AMBIGUOUS");
        }
        match self.shared.threads.get(thread) {
            Some(thread) => thread.outbox.send(Message::Answers(answers)),
            None => self.tell_relay(relay::Message::Answers(answers)),
        }
    }

    fn publish(&self, map: &Map) {
        let (mut older, node) = (lock(&self.published), self.shared.config.node);
        self.shared.custody.follow(map, &older);
        stamps::follow_tenures(map, &older, node);
        let words = |it| format!("STANDBY this cluster {it}, and serves only READONLY STALE reads");
        self.shared.set_closure(map.site().closure().map(words));
        if !map.site().is_selling() {
            drop_subscribers(Audience::All, "this site does not sell");
        }
        self.set_topology(self.shared.view().topology.following(map, &older, node));
        older.clone_from(map);
        self.tell_relay(relay::Message::Map(Box::new(map.clone())));
    }

    fn set_cut_off_from(&self, members: &[u32]) {
        *self.shared.cut_off_from() = members.to_vec();
        self.shared.custody.set_cut_off(!members.is_empty());
        if !members.is_empty() {
            drop_subscribers(Audience::All, "this node is cut off");
        }
    }

    fn set_lacks_majority(&self, lacks_majority: bool) {
        self.shared.custody.set_lacks_majority(lacks_majority);
    }

    fn note_removed(&self) {
        self.shared.note_removed();
        drop_subscribers(Audience::All, "this node has been removed");
    }

    fn set_fenced(&self, is_fenced: bool) {
        self.shared.set_fenced(is_fenced);
        if is_fenced {
            drop_subscribers(Audience::All, "this node is fenced");
        }
    }

    fn connections(&self) -> u64 {
        self.shared.connections() as u64
    }

    fn has_clients_to_redirect(&self) -> bool {
        self.shared.regulars.count() > 0
    }

    fn activity(&self) -> ClientActivity {
        self.shared.activity()
    }

    fn note_slow(&self, Request { ticket, .. }: Request, program: &[u8], time: Duration) {
        let words = summarise(program);
        match self.shared.threads.get(usize::from(ticket.thread)) {
            _ if words.is_empty() => {}
            Some(thread) => thread.outbox.send(Message::SlowRequest(ticket, words, time)),
            None => self.tell_relay(relay::Message::SlowRequest(ticket, words, time)),
        }
    }

    fn note_denial(&self, actor: &Actor, request: &str) {
        crate::acl::log::note_admin_denial(actor, request);
    }

    fn hear(&self, messages: &[u8]) {
        if messages == LOST_MESSAGES {
            let audience = Audience::Broadcasts { with_sharded: true };
            return drop_subscribers(audience, "another node lost messages");
        }
        courier::send_heard(messages);
    }

    fn note_missed(&self, sender: u32, has_gateways: bool) {
        let reason = format_args!("not all broadcasts of node {sender} are known to have arrived");
        // Only a gateway's sharded messages travel between nodes.
        drop_subscribers(Audience::Broadcasts { with_sharded: has_gateways }, reason);
    }

    /// Waits at most 8 s at a node.
    fn stop(&self) {
        let (door, threads) = std::mem::take(&mut *self.running.lock().expect("a panic aborts"));
        // First, so that whoever finds the door shut also finds its connections stopping.
        self.shared.threads.iter().for_each(|thread| thread.outbox.send(Message::Stop));
        drop(door);
        self.tell_relay(relay::Message::Stop);
        for thread in threads {
            if thread.join().is_err() {
                tracing::error!("a client port thread panicked");
            }
        }
        braidstream_net::audit::flush();
    }
}

impl Drop for Port {
    fn drop(&mut self) {
        self.stop();
    }
}
