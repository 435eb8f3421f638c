//! Starts a gateway, and stands where the client port expects its node.

use std::cell::OnceCell;
use std::io;
use std::net::{TcpListener, ToSocketAddrs};
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, ensure};
use braidstream_config::{Address, CONTROL_PORT_OFFSET, Listings, Secret};
use braidstream_net::mailbox::Outbox;
use braidstream_net::{Asker, ClientAccess, ClientCredentials};
use braidstream_node::{ReplyMemory, RequestBatch, Settings, UnixMillis};
use braidstream_replication::Millis;
use braidstream_runtime::admin::{Admin, GatewayStatus};
use braidstream_runtime::{AdminAnswer, AnyLoop, ClientPort, Turn, UserEdit, UserEditor};
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::Errno;

use crate::Database;
use crate::gateway::chart::Chart;
use crate::gateway::dial::dial;
use crate::gateway::link::SILENCE;
use crate::gateway::uplinks::terms::commonest;
use crate::gateway::uplinks::{Message, Uplinks, publisher};
use crate::gateway::wire::{Logins, Welcome};
use crate::port::{Config, Port};
use crate::standing::Lookout;

/// A pipeline's replies come from many nodes, and may wait this long to leave together.
const SEND_PERIOD: Duration = Duration::from_micros(200);
const REREAD_PERIOD: Duration = Duration::from_secs(1);
const NO_PASSWORD: &str = "other machines can reach this gateway, and the cluster has no password; \
    set `password` in every node's config, or listen on loopback";

#[derive(Clone)]
pub struct Options {
    /// The nodes to ask first, with the admin password.
    pub admin: Admin,
    /// The gateway's own certificate. Its passwords become the nodes'.
    pub access: ClientAccess,
    /// Where connections start.
    pub database: Database,
    /// If set, it says that it is a cluster of one node, at this address.
    pub cluster_address: Option<Address>,
    pub threads: usize,
    pub max_connections: usize,
    /// Clients' buffers may take a twentieth of it, and 128 MiB.
    pub memory_limit: u64,
}

/// Dropping it [stops](Self::stop) it.
pub struct Gateway {
    port: Arc<Port>,
    cluster: Arc<Cluster>,
}

/// What one thread found at its last heartbeat.
#[derive(Clone, Copy)]
pub(super) struct Reach {
    pub at: Instant,
    pub members: usize,
    pub linked_members: usize,
    pub unreachable_partitions: usize,
}

/// What a gateway's threads share.
pub(super) struct Cluster {
    pub admin: Admin,
    /// That of `admin`, once it has been read again.
    pub password: Mutex<Option<Secret>>,
    pub first_chart: Chart,
    pub reply_memory: ReplyMemory,
    /// By the order in which their uplinks were made.
    pub reaches: Mutex<Vec<Reach>>,
    /// The live members' client addresses.
    members: Mutex<Vec<String>>,
    cluster_address: Option<Address>,
    access: ClientAccess,
    /// Other machines can reach its port.
    is_exposed: bool,
    started: Instant,
    port: OnceLock<Weak<Port>>,
}

/// The cluster, as the port sees it.
struct Backend {
    cluster: Arc<Cluster>,
    editor: UserEditor,
    /// Each port thread takes one as it starts.
    spare: Mutex<Vec<Uplinks>>,
    /// Each port thread's, once it has sent a request. Another thread may send a waiter's next attempt.
    by_thread: Vec<OnceLock<Outbox<Message>>>,
}

thread_local! {
    /// Of this port thread's own links.
    static UPLINKS: OnceCell<Outbox<Message>> = const { OnceCell::new() };
}

impl Gateway {
    /// Fails if no node lets it in. From then on it outlasts any outage.
    pub fn start(listener: &TcpListener, options: Options) -> Result<Self> {
        let Options {
            admin,
            access,
            database,
            cluster_address,
            threads,
            max_connections,
            memory_limit,
        } = options;
        let welcome = with_usual_terms(&admin, greet_seeds(&admin)?);
        let is_exposed = !listener.local_addr()?.ip().is_loopback();
        ensure!(!is_exposed || has_password(&welcome.logins), NO_PASSWORD);
        let config = Config {
            threads,
            max_connections,
            access: access.clone(),
            watch: welcome.watch,
            listings: Listings::Guarded,
            database,
            node: 0,
            partitions: welcome.chart.routes.len(),
            memory_limit,
        };
        let (first_chart, started, port) = (welcome.chart, Instant::now(), OnceLock::new());
        let (members, unreachable_partitions) =
            (first_chart.members.len(), first_chart.routes.len());
        let reach = Reach { at: started, members, linked_members: 0, unreachable_partitions };
        let cluster = Arc::new(Cluster {
            admin,
            password: Mutex::default(),
            members: first_chart.live_addresses().into(),
            first_chart,
            reaches: vec![reach; threads].into(),
            cluster_address,
            reply_memory: ReplyMemory::new(&Settings::default()),
            access,
            is_exposed,
            started,
            port,
        });
        cluster.take_logins(&welcome.logins);
        let reader = Arc::downgrade(&cluster);
        std::thread::Builder::new()
            .name("password".into())
            .spawn(move || follow_password(&reader))?;
        let spare = (0..threads).map(|index| Uplinks::new(cluster.clone(), index));
        let spare = spare.collect::<io::Result<Vec<_>>>()?;
        let listener_thread = spare.first().ok_or_else(|| anyhow!("it needs a thread"))?.outbox();
        let by_thread = (0..threads).map(|_| OnceLock::new()).collect();
        let known = cluster.clone();
        let editor = cluster.admin.user_editor(move || known.members.lock().clone())?;
        let backend = Backend { cluster: cluster.clone(), editor, spare: spare.into(), by_thread };
        let port = Arc::new(Port::of_gateway(config, Arc::new(backend), listener_thread)?);
        port.set_topology(cluster.first_chart.front.topology(cluster.cluster_address.as_ref()));
        cluster.port.get_or_init(|| Arc::downgrade(&port));
        let gateway = Self { port, cluster };
        gateway.port.accept(listener.try_clone()?)?;
        Ok(gateway)
    }

    /// `None` if a thread is stuck.
    pub fn status(&self) -> Option<GatewayStatus> {
        let (reaches, counters) = (self.cluster.reaches.lock().clone(), self.port.counters());
        if reaches.iter().any(|it| it.at.elapsed() > SILENCE) {
            return None;
        }
        let worst = reaches
            .iter()
            .max_by_key(|it| (it.members - it.linked_members, it.unreachable_partitions))?;
        Some(GatewayStatus {
            is_stopping: false,
            members: worst.members as u64,
            linked_members: worst.linked_members as u64,
            unreachable_partitions: worst.unreachable_partitions as u64,
            connections: counters.connections,
            blocked_connections: counters.blocked,
            refused_connections: counters.connections_refused,
            evicted_connections: counters.connections_evicted,
            requests: counters.requests,
            open_requests: counters.requests_in_flight,
            reserved_reply_bytes: self.cluster.reply_memory.reserved_bytes() as u64,
            error_replies: self.port.activity().error_replies,
            request_times: counters.request_times,
            certificate_expires_at: self.cluster.access.certificate_end(),
        })
    }

    /// Answers every request that it has started, even through a failover, and closes each connection
    /// once its client has read the last reply. So a library may send the others again, to another gateway.
    pub fn stop(&self) {
        self.port.stop();
    }
}

impl Drop for Gateway {
    fn drop(&mut self) {
        self.stop();
    }
}

impl Cluster {
    pub fn port(&self) -> Arc<Port> {
        self.port.wait().upgrade().expect("it outlives its threads")
    }

    /// Only the first thread calls it, or the port could get an older chart after a newer one.
    pub fn show(&self, chart: &Chart, is_front_new: bool) {
        *self.members.lock() = chart.live_addresses();
        if is_front_new {
            self.port().set_topology(chart.front.topology(self.cluster_address.as_ref()));
        }
    }

    pub fn take_logins(&self, logins: &Logins) {
        if self.is_exposed && !has_password(logins) {
            return tracing::warn!("keeping the old passwords: {NO_PASSWORD}");
        }
        self.access.change(|credentials| logins.apply_to(credentials));
    }

    pub fn millis(&self, instant: Instant) -> Millis {
        (instant - self.started).as_millis() as Millis
    }

    pub fn instant(&self, millis: Millis) -> Instant {
        self.started + Duration::from_millis(millis)
    }
}

/// It has a thread of its own, since the file's disk may hang.
fn follow_password(cluster: &Weak<Cluster>) {
    while let Some(cluster) = cluster.upgrade() {
        if let Ok(password) = cluster.admin.password() {
            *cluster.password.lock() = password;
        }
        drop(cluster);
        std::thread::sleep(REREAD_PERIOD);
    }
}

fn greet(admin: &Admin, addresses: &[String]) -> Vec<Result<Welcome, String>> {
    std::thread::scope(|scope| {
        let ask = |seed| dial(admin, seed).map(|it| it.1).map_err(|it| format!("{seed}: {it:#}"));
        let threads = Vec::from_iter(addresses.iter().map(|it| scope.spawn(move || ask(it))));
        Vec::from_iter(threads.into_iter().map(|it| it.join().expect("it does not panic")))
    })
}

/// A seed may be the one node that still has an old config file.
fn with_usual_terms(admin: &Admin, mut welcome: Welcome) -> Welcome {
    let all = Vec::from_iter(greet(admin, &welcome.chart.live_addresses()).into_iter().flatten());
    commonest(all.iter().map(|it| &it.logins)).inspect(|&it| welcome.logins = it.clone());
    commonest(all.iter().map(|it| &it.watch)).inspect(|&&it| welcome.watch = it);
    welcome
}

/// The welcome of the site that has the sales.
fn greet_seeds(admin: &Admin) -> Result<Welcome> {
    let answers = greet(admin, admin.seeds());
    let failures = Vec::from_iter(answers.iter().filter_map(|it| it.as_ref().err().cloned()));
    let silent = Vec::from_iter(
        admin.seeds().iter().zip(&answers).filter(|it| it.1.is_err()).map(|it| it.0),
    );
    let mut welcomes = Vec::from_iter(answers.into_iter().flatten());
    match Lookout::choose(&Vec::from_iter(welcomes.iter().map(|it| it.chart.standing()))) {
        Some(chosen) => {
            ensure_hides_no_site(admin, &welcomes[chosen].chart, silent)?;
            Ok(welcomes.swap_remove(chosen))
        }
        None if welcomes.is_empty() => Err(anyhow!(failures.join("; "))),
        None => Err(anyhow!(
            "--node names two clusters that both sell, or of which neither is the other's standby; \
             run `standby follow` between them, or name only one"
        )),
    }
}

/// A cluster with no peer may have been deployed to become a standby, whatever it holds. Any silent
/// seed that is not its own may then be the site that sells.
fn ensure_hides_no_site(admin: &Admin, chart: &Chart, mut silent: Vec<&String>) -> Result<()> {
    silent.retain(|&seed| chart.members.iter().all(|it| it.1 != *seed));
    if silent.is_empty() || !chart.standing().has_had_no_peer() {
        return Ok(());
    }
    // Of the members that have left, the map has only the control addresses.
    let left = admin.status_of_the_living(false)?.map.abandoned_addresses().into_iter();
    let left = left.filter_map(|(_, control)| {
        let Address { host, port } = control.parse().ok()?;
        Some(Address::new(host, port.checked_sub(CONTROL_PORT_OFFSET)?).to_string())
    });
    let own = Vec::from_iter(chart.members.iter().map(|it| it.1.clone()).chain(left));
    let resolve = |address: &String| address.to_socket_addrs().into_iter().flatten();
    silent.retain(|seed| !own.contains(seed));
    for seed in silent {
        let sockets = Vec::from_iter(resolve(seed));
        ensure!(
            own.iter().flat_map(resolve).any(|it| sockets.contains(&it)),
            "{seed} does not answer, and is no node of the cluster that does, so it may be a site \
             that sells; start it, or leave it out of --node"
        );
    }
    Ok(())
}

fn has_password(logins: &Logins) -> bool {
    let mut credentials = ClientCredentials::default();
    logins.apply_to(&mut credentials);
    credentials.password.is_some()
}

fn own_uplinks() -> Outbox<Message> {
    UPLINKS.with(|it| it.get().expect("this is a port thread").clone())
}

impl braidstream_runtime::Gateway for Backend {
    fn shards(&self) -> usize {
        1
    }

    fn submit(&self, _: usize, batch: RequestBatch) {
        let thread = usize::from(batch.get(0).0.ticket.thread);
        self.by_thread[thread].get_or_init(own_uplinks).send(Message::Requests(batch));
    }

    fn note_departure(&self, connection: u32) {
        own_uplinks().send(Message::Departed(connection));
    }

    fn broadcast(&self, note: Vec<u8>) {
        own_uplinks().send(Message::Published(note));
    }

    fn are_broadcasts_behind(&self) -> bool {
        publisher::is_behind()
    }

    fn ask_admin(&self, _: &[u8], _: Asker, answer: AdminAnswer) {
        answer.send(Err("this is a gateway; send admin commands to a node".into()));
    }

    fn edit_users(&self, edit: Box<dyn UserEdit>) {
        self.editor.submit(edit);
    }

    fn millis(&self, instant: Instant) -> Millis {
        self.cluster.millis(instant)
    }

    fn unix_time(&self) -> UnixMillis {
        0
    }

    fn send_period(&self) -> Duration {
        SEND_PERIOD
    }

    /// The port and its links take turns on one thread, so a request crosses no other.
    fn run(&self, mut port: Box<dyn AnyLoop>) -> io::Result<()> {
        let mut uplinks = self.spare.lock().pop().expect("each thread has one");
        UPLINKS.with(|it| drop(it.set(uplinks.outbox())));
        let descriptors = [uplinks.descriptor()?, port.descriptor()?];
        loop {
            let now = Instant::now();
            let until = uplinks.prepare_to_sleep(now).min(port.prepare_to_sleep(now));
            let timeout = Timespec::try_from(until.saturating_duration_since(now)).ok();
            let mut polled = descriptors.each_ref().map(|it| PollFd::new(it, PollFlags::IN));
            match poll(&mut polled, timeout.as_ref()) {
                Ok(_) | Err(Errno::INTR) => {}
                Err(error) => return Err(error.into()),
            }
            uplinks.mark_awake();
            port.mark_awake();
            let [has_answers, has_requests] = polled.map(|it| !it.revents().is_empty());
            _ = uplinks.take(Turn::Whole, has_answers)?;
            let flow = port.take(Turn::Whole, has_requests)?;
            _ = uplinks.take(Turn::Whole, false)?;
            if flow.is_break() {
                return uplinks.say_goodbye();
            }
        }
    }
}
