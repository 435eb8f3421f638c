//! The threads, sockets and files that drive one node.
//!
//! The data thread runs the engine and the links. The client port, the tables and the store have
//! threads of their own. Everything that is not on a request's path runs on a small tokio runtime.

pub mod admin;
mod admin_server;
mod credentials;
mod data_thread;
mod dialer;
mod event_log;
mod inbox;
pub mod memory;
mod pacer;
mod status;
mod stopping;
mod storage;
mod topology;

use std::path::Path;
use std::sync::Arc;
use std::time::Instant;

use crate::admin::{NodeStatus, serve_http};
use anyhow::Context;
use braidstream_cluster::raft::Control;
use braidstream_cluster::time::ClusterClock;
use braidstream_config::Config;
use braidstream_net::{ClientAccess, Login};
use braidstream_replication::Identity;
use braidstream_seats::port::{EngineEnd, Port};
use mio::{Poll, Waker};
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use crate::admin_server::{Admin, MAX_QUEUED_COMMANDS};
pub use crate::credentials::Credentials;
use crate::data_thread::{WAKER, Wiring};
use crate::dialer::Dialer;
use crate::inbox::{Inbox, Message, Outbox};
use crate::stopping::Signals;
use crate::storage::Storage;

/// Retired tables and snapshots that wait to be dropped off the data thread.
const MAX_QUEUED_GARBAGE: usize = 4096;

/// Runs a node until SIGTERM or SIGINT has stopped it cleanly, or it fails. The process must then
/// exit: threads that may be stuck on the disk are left behind. `path` is the config's file.
pub fn run(path: &Path, config: Config) -> anyhow::Result<()> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let runtime = builder.worker_threads(2).thread_name("control").enable_all().build()?;
    let result = runtime.block_on(serve(path, Arc::new(config)));
    runtime.shutdown_background();
    result
}

/// Each task ends only by failing.
type Tasks = JoinSet<anyhow::Result<()>>;

async fn serve(path: &Path, config: Arc<Config>) -> anyhow::Result<()> {
    let signals = Signals::watch()?;
    let credentials = Arc::new(Credentials::load(&config)?);
    credentials.follow_files(path, &config)?;
    let (transport, access) = (credentials.transport.clone(), credentials.access.clone());
    let folder = storage::open(&config)?;
    let link_listener = braidstream_net::listen(config.link_listen())?;
    let poll = Poll::new()?;
    let waker = Arc::new(Waker::new(poll.registry(), WAKER)?);
    let (outbox, inbox) = inbox::channel(Arc::clone(&waker));
    let (command_sender, commands) = mpsc::channel(MAX_QUEUED_COMMANDS);
    // This waits for the disk, and a client that was let in meanwhile would get no answer.
    let control = Control::start(&config, transport.clone()).await?;
    let (port, clients) = start_port(&config, control.clock(), access, waker, command_sender)?;
    let admin = Arc::new(Admin {
        blank_status: NodeStatus::new(&config),
        credentials,
        outbox: outbox.clone(),
        control: control.clone(),
        port: port.handle(),
        storage: Arc::new(Storage::default()),
        digests: Default::default(),
    });

    let mut tasks = Tasks::new();
    start_data_thread(
        &mut tasks,
        &config,
        poll,
        (outbox.clone(), inbox),
        clients,
        control.clone(),
    )?;
    tasks.spawn(Arc::clone(&admin.storage).run(folder, Arc::clone(&config), outbox.clone()));
    tokio::spawn(Arc::clone(&admin).serve(commands));
    if let Some(address) = config.listen.http {
        tasks.spawn(serve_status(braidstream_net::listen(address)?, Arc::clone(&admin)));
    }
    let dialer = Dialer { config: Arc::clone(&config), transport, outbox: outbox.clone() };
    tokio::spawn(follow_maps(admin, dialer, link_listener));

    tokio::select! {
        () = signals.stop_cleanly(&config, &control, &outbox) => {}
        error = control.failed() => match error {
            braidstream_cluster::raft::Error::Removed => tracing::info!("{error}"),
            error => return Err(error.into()),
        },
        Some(failed) = tasks.join_next() => return failed?,
    }
    tokio::task::spawn_blocking(|| port.stop()).await?;
    control.stop().await;
    outbox.send(Message::Exit);
    tracing::info!("stopped");
    Ok(())
}

fn start_port(
    config: &Config,
    clock: ClusterClock,
    access: ClientAccess,
    waker: Arc<Waker>,
    commands: mpsc::Sender<(Vec<u8>, Login, braidstream_seats::port::AdminReply)>,
) -> anyhow::Result<(Port, EngineEnd)> {
    let port_config = braidstream_seats::port::Config {
        threads: config.client_threads(),
        max_connections: config.max_connections,
        clock: Arc::new(move || clock.now()),
        access,
    };
    let listener = braidstream_net::bind(config.client_listen())?;
    let on_command = move |json: &[u8], login: &Login, reply| {
        drop(commands.try_send((json.to_vec(), login.clone(), reply)))
    };
    Ok(Port::start(listener, port_config, waker, Box::new(on_command))?)
}

fn start_data_thread(
    tasks: &mut Tasks,
    config: &Config,
    poll: Poll,
    (outbox, inbox): (Outbox, Inbox),
    clients: EngineEnd,
    control: Control,
) -> anyhow::Result<()> {
    let (garbage, retired) = crossbeam_channel::bounded(MAX_QUEUED_GARBAGE);
    std::thread::Builder::new().name("garbage".into()).spawn(move || retired.iter().count())?;
    let (table_threads, started) = (config.table_threads(), Instant::now());
    let wiring = Wiring { poll, inbox, outbox, clients, control, garbage, table_threads, started };
    let identity = Identity {
        cluster: config.cluster_id.0,
        node: config.node_id,
        incarnation: 0,
        partitions: config.partitions as usize,
        random: rand::random(),
    };
    let memory_limit_bytes = config.memory_limit();
    let settings = braidstream_node::Settings { memory_limit_bytes, ..Default::default() };
    let (sender, result) = tokio::sync::oneshot::channel();
    let body = move || sender.send(data_thread::run(wiring, identity, settings));
    std::thread::Builder::new().name("data".into()).spawn(body)?;
    tasks.spawn(async { result.await?.context("the data thread failed") });
    Ok(())
}

async fn serve_status(listener: tokio::net::TcpListener, admin: Arc<Admin>) -> anyhow::Result<()> {
    let status = move || {
        let admin = Arc::clone(&admin);
        async move { Some(admin.status(false).await) }
    };
    serve_http(listener, status).await.context("the HTTP port failed")
}

/// Once this incarnation is registered, makes links, and passes every map on.
async fn follow_maps(admin: Arc<Admin>, dialer: Dialer, listener: tokio::net::TcpListener) {
    let Ok(incarnation) = admin.control.registered().await else { return };
    tracing::info!(incarnation, "registered");
    let (node, mut maps) = (dialer.config.node_id, admin.control.maps());
    tokio::spawn(dialer.clone().accept(listener));
    tokio::spawn(dialer.dial_members(maps.clone()));
    loop {
        let map = maps.borrow_and_update().clone();
        // Clients must find the new map when a redirection sends them to look.
        admin.port.publish(topology::topology(&map, node));
        admin.outbox.send(Message::Map(map, incarnation));
        if maps.changed().await.is_err() {
            return;
        }
    }
}
