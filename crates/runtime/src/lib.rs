//! The threads, sockets and files that drive one node.
//!
//! The workers step the node, its shards and the application's client port. The store has threads of
//! its own. Everything that is not on a request's path runs on a small tokio runtime.

pub mod admin;
mod admin_server;
mod boot_record;
mod client_fence;
mod clock_store;
mod cpu_clock;
mod credentials;
mod dialer;
mod digests;
mod event_log;
mod event_loop;
mod gateway;
mod gauges;
mod heard_marks;
mod holes;
mod idle_meter;
mod link_admission;
mod link_thread;
pub mod logging;
pub mod memory;
mod mending;
pub mod ntp;
mod owner;
mod port;
mod process;
mod read_threads;
mod simple_port;
mod sleepers;
mod status;
mod stopping;
mod storage;
mod timing;
mod usage;
mod user_edits;
mod vm_generation;
mod workers;

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use crate::admin::{NodeStatus, serve_http};
use anyhow::Context;
use braidstream_config::{Config, cores};
use braidstream_control::{Control, Evidence, Service};
use braidstream_net::Poller;
use braidstream_node::{
    Application, Budgets, ClusterClock, Input, Settings, Shard, Table, Workspace,
};
use braidstream_replication::HeardMarks;
use braidstream_replication::Identity;
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use crate::admin_server::{Admin, MAX_QUEUED_COMMANDS};
pub use braidstream_control::Subjects;

pub use crate::boot_record::RUNTIME_DIR_VARIABLE;
use crate::boot_record::{DiskRecord, runtime_dir};
use crate::client_fence::ClientFence;
pub use crate::credentials::Credentials;
use crate::dialer::Dialer;
pub use crate::event_loop::{AnyLoop, EventLoop, Turn};
use crate::gateway::NodeGateway;
use crate::gauges::Gauges;
use crate::idle_meter::IdleMeter;
use crate::link_thread::{Message, Wiring};
pub use crate::port::{AdminAnswer, ClientPort, Gateway, PortContext, SLOW_REQUEST};
pub use crate::process::{NodeArgs, exit_code, handle_panics, make_room_for_connections};
pub use crate::simple_port::{Route, Router, SimplePort};
use crate::stopping::Signals;
use crate::storage::Storage;
use crate::timing::Timing;
pub use crate::usage::NodeUsage;
pub use crate::user_edits::{EditError, Records, UserEdit, UserEditor};
pub use crate::vm_generation::VMCLOCK_VARIABLE;
use crate::vm_generation::VmGeneration;
pub use crate::workers::spawn_thread;
use crate::workers::{ShardStage, Stages, Surroundings, Workers};

const VOUCH_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Runs a node until SIGTERM or SIGINT has stopped it cleanly, or it fails. The process must then
/// exit: threads that may be stuck on the disk are left behind. `path` is the config's file.
/// From now on, a panic aborts the process unless it is [contained](braidstream_node::panics).
pub fn run<A: Application, P: ClientPort>(
    path: &Path,
    config: Config,
    application: A,
    open_port: impl FnOnce(PortContext) -> std::io::Result<P>,
) -> anyhow::Result<()> {
    process::handle_panics();
    braidstream_log::Priority::Requests.apply();
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let runtime = builder.worker_threads(2).thread_name("control").enable_all().build()?;
    let result = runtime.block_on(serve(path, Arc::new(config), application, open_port));
    runtime.shutdown_background();
    result
}

/// Each task ends only by failing.
type Tasks = JoinSet<anyhow::Result<()>>;

async fn serve<A: Application, P: ClientPort>(
    path: &Path,
    config: Arc<Config>,
    application: A,
    open_port: impl FnOnce(PortContext) -> std::io::Result<P>,
) -> anyhow::Result<()> {
    let mut signals = Signals::watch()?;
    let credentials = Arc::new(Credentials::load(&config)?);
    credentials.follow_files(path, &config)?;
    let (transport, access) = (credentials.transport.clone(), credentials.access.clone());
    let folder = storage::open(&config)?;
    owner::claim(&folder, &config.data_dir, A::NAME)?;
    let heard = heard_marks::load(&config.data_dir);
    let link_listener = braidstream_net::listen(config.link_listen())?;
    let (outbox, poller) = Poller::new()?;
    let (command_sender, commands) = mpsc::channel(MAX_QUEUED_COMMANDS);
    let generation = VmGeneration::open();
    let at_start = generation.as_ref().map(|it| it.at_start);
    let record = Arc::new(DiskRecord::open(&runtime_dir(), &config, at_start));
    let was_restored = generation.map(|it| Arc::new(move || it.has_changed()) as _);
    let evidence = Evidence { saved_marks: heard.clone(), was_restored };
    // This waits for the disk, and a client that was let in meanwhile would get no answer.
    let control =
        Control::start(&config, A::NAME, transport.clone(), record.clone(), evidence).await?;
    let (settings, timing) = (settings::<A::Table>(&config), Arc::new(Timing::new()));
    let workers = if config.table_threads() == 0 { 1 } else { cores() };
    let stages = Stages::new(workers, config.client_threads(), settings.shards)?;
    let shards: Vec<_> = (0..settings.shards).map(|it| stages.shard_queue(it)).collect();
    let clock = ClusterClock::new(timing::read_clocks());
    let fence = Arc::<ClientFence>::default();
    let usage = Arc::default();
    tokio::spawn(usage::keep_current(Arc::clone(&usage), outbox.clone()));
    let gateway = Arc::new(NodeGateway {
        usage,
        users: UserEditor::start((control.clone(), tokio::runtime::Handle::current()))?,
        shards: shards.clone(),
        stages: stages.clone(),
        commands: command_sender,
        link: outbox.clone(),
        control: control.clone(),
        fence: fence.clone(),
        timing: timing.clone(),
        clock: clock.clone(),
    });
    let listener = braidstream_net::bind(config.client_listen())?;
    let port: Arc<dyn ClientPort> =
        Arc::new(open_port(PortContext { config: &config, listener, access, gateway })?);
    let (hearer, misser) = (port.clone(), port.clone());
    control
        .on_missed_broadcast(move |sender, has_gateways| misser.note_missed(sender, has_gateways));
    control.on_broadcast(move |note| hearer.hear(note));
    let budgets = Budgets::new(&settings);
    let readers = read_threads::ReadThreads::new();
    let mut tables = Vec::new();
    for (index, queue) in shards.iter().cloned().enumerate() {
        let shard =
            Shard::new(index, config.partitions as usize, settings, budgets.clone(), clock.clone());
        let surroundings = Surroundings {
            queue,
            node: outbox.clone(),
            port: port.clone(),
            readers: Arc::clone(&readers),
        };
        tables.push(ShardStage::new(shard, surroundings));
    }
    let (spools, shared) = (storage::spools(&config), budgets.clone());
    let new_workspace = move || Workspace::new(shared.clone(), spools.clone(), &settings);
    Workers::start(stages.clone(), tables.clone(), timing.clone(), new_workspace)?;
    let admin = Arc::new(Admin {
        blank_status: NodeStatus::new(&config, A::NAME),
        credentials,
        outbox: outbox.clone(),
        control: control.clone(),
        port: Arc::clone(&port),
        storage: Arc::new(Storage::new(record.clone())),
        gauges: Gauges::start(config.node_id, stages.clone(), tables, budgets.replies)?,
        digests: digests::Digests::start()?,
        standby_lag: Default::default(),
        excerpts: Arc::new(mending::StagedExcerpts::new(storage::spools(&config))),
    });

    let mut tasks = Tasks::new();
    let idle = IdleMeter::new(cores(), stages.clone(), timing.clone());
    let wiring = Wiring::new(poller, shards, port.clone(), control.clone(), timing, record, idle);
    clock.set_absence(storage::absence::load(&config.data_dir));
    tokio::spawn(storage::absence::keep_saved(config.data_dir.clone(), clock.clone()));
    let (sender, result) = tokio::sync::oneshot::channel();
    std::thread::Builder::new()
        .name("link".into())
        .spawn(move || sender.send(wiring.run(&stages, settings, clock)))?;
    tasks.spawn(async { result.await?.context("the node must stop") });
    tasks.spawn(Arc::clone(&admin.storage).run(
        folder,
        Arc::clone(&config),
        application,
        outbox.clone(),
    ));
    memory::watch_resident(outbox.clone(), budgets.writes, config.memory_limit())?;
    tokio::spawn(Arc::clone(&admin).serve(commands, admin_server::start_map_encoder()?));
    let http = config.listen.http.map(braidstream_net::listen).transpose()?;
    let http = http.map(|listener| tasks.spawn(serve_status(listener, Arc::clone(&admin))));
    let links = outbox.clone();
    let dialer = Dialer {
        config: Arc::clone(&config),
        transport,
        control: control.clone(),
        hand_over: Arc::new(move |connection| links.send(Message::Connected(connection))),
    };
    let following = follow_maps(Arc::clone(&admin), dialer, link_listener, fence, heard);
    // It ends without an error only with the control plane, which has the reason.
    tasks.spawn(async {
        following.await?;
        std::future::pending().await
    });

    tokio::select! {
        () = signals.stop_cleanly(&admin, &*port) => {}
        error = control.failed() => match error {
            braidstream_control::Error::Removed => {
                tracing::info!("{error}");
                port.note_removed();
                // No health check may send it new clients.
                http.inspect(tokio::task::AbortHandle::abort);
                signals.see_clients_off(&*port).await;
            }
            error => return Err(error.into()),
        },
        Some(failed) = tasks.join_next() => return failed?,
    }
    tokio::task::spawn_blocking(move || port.stop()).await?;
    control.end_broadcasts().await;
    control.stop().await;
    outbox.send(Message::Exit);
    admin.storage.close().await;
    tracing::info!("stopped");
    Ok(())
}

fn settings<T: Table>(config: &Config) -> Settings {
    // A table on disk is slower than the network throughout a catch-up, so its backlog fills up.
    const DURABLE_BACKLOG_BYTES: u64 = 16 << 20;
    let defaults = Settings::default();
    let backlog_bytes = if T::IS_DURABLE { DURABLE_BACKLOG_BYTES } else { defaults.backlog_bytes };
    let (shards, memory_limit_bytes) = (config.table_threads().max(1), config.memory_limit());
    let data_limit_bytes = config.data_limit.map_or(u64::MAX, |limit| limit.as_u64());
    Settings { shards, memory_limit_bytes, data_limit_bytes, backlog_bytes, ..defaults }
}

async fn serve_status<T: Table>(
    listener: tokio::net::TcpListener,
    admin: Arc<Admin<T>>,
) -> anyhow::Result<()> {
    let status = move || {
        let admin = Arc::clone(&admin);
        async move { Some(admin.status(false).await) }
    };
    serve_http(listener, status).await.context("the HTTP port failed")
}

/// The operator may vouch for the disk before its copies have loaded.
async fn pass_on_vouch<T: Table>(admin: Arc<Admin<T>>) {
    admin.control.vouched_for().await;
    while link_thread::call(&admin.outbox, |node, _| node.vouch()).await != Some(true) {
        tokio::time::sleep(VOUCH_RETRY_DELAY).await;
    }
}

/// Once this incarnation is registered, makes links, and passes every map on.
async fn follow_maps<T: Table>(
    admin: Arc<Admin<T>>,
    dialer: Dialer,
    listener: tokio::net::TcpListener,
    fence: Arc<ClientFence>,
    mut heard: HeardMarks,
) -> anyhow::Result<()> {
    let mut service = admin.control.service();
    if *service.wait_for(|&it| it != Service::Starting).await? == Service::Suspended {
        fence.raise(&admin.port);
    }
    let Ok(incarnation) = admin.control.registered().await else { return Ok(()) };
    tracing::info!(incarnation, "registered");
    let (config, mut maps) = (dialer.config.clone(), admin.control.maps());
    let partitions = maps.borrow().partition_count();
    anyhow::ensure!(
        partitions == config.partitions as usize,
        "the config has `partitions = {}`, and the cluster has {partitions}; correct it, and empty `data_dir`",
        config.partitions
    );
    let identity = Identity {
        cluster: config.cluster_id.0,
        node: config.node_id,
        incarnation,
        partitions,
        random: rand::random(),
    };
    tokio::spawn(dialer.clone().accept(listener));
    tokio::spawn(dialer.dial_members(maps.clone()));
    tokio::spawn(heard_marks::keep_saved(
        config.data_dir.clone(),
        heard.clone(),
        admin.outbox.clone(),
    ));
    tokio::spawn(heard_marks::take_relayed(admin.control.clone(), admin.outbox.clone()));
    tokio::spawn(pass_on_vouch(Arc::clone(&admin)));
    let mut last_map = None;
    loop {
        if *service.borrow_and_update() == Service::Suspended {
            fence.raise(&admin.port);
            service.changed().await?;
            continue;
        }
        let map = maps.borrow_and_update().clone();
        // Clients must find the new map when a redirection sends them to look.
        admin.port.publish(&map);
        admin.outbox.send(match last_map.replace(map.clone()) {
            None => Message::Start(identity, map, std::mem::take(&mut heard)),
            Some(older) => {
                event_log::log_member_changes(&map, &older);
                Message::Input(Input::Map(map))
            }
        });
        fence.lower(&*admin.port);
        tokio::select! {
            changed = maps.changed() => changed?,
            changed = service.changed() => changed?,
        }
    }
}
