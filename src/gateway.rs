//! `braidstream gateway`: one address for plain Redis clients.

use std::io::Write;
use std::net::{SocketAddr, TcpListener, ToSocketAddrs};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use braidstream_config::{Address, ClientTls, LogFormat};
use braidstream_net::{ClientAccess, ClientCredentials, PortTls};
use braidstream_runtime::admin::{Admin, GatewayStatus, spawn_http};
use braidstream_runtime::logging;
use braidstream_seats::Database;
use braidstream_seats::gateway::{Gateway, Options};

use crate::target::Target;
use crate::terminal::{interrupt_flag, print, warn};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// After a signal it goes on serving for this long, while `/ready` tells its balancer.
const NOTICE: Duration = Duration::from_secs(5);
/// Each thread has a session with every partition, so more of them cost the nodes memory.
const MAX_DEFAULT_THREADS: usize = 4;
const MAX_CONNECTIONS: usize = 100_000;
/// Clients' buffers then take 333 MiB at most, however large the machine is.
const MAX_MEMORY_LIMIT: u64 = 4 << 30;
const NO_CLUSTER: &[u8] = b"-LOADING the gateway has not reached its cluster yet; see its log\r\n";

#[derive(clap::Args)]
pub struct Args {
    /// Where clients connect. They log in as they would at a node
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:6379")]
    listen: String,

    /// The database that connections start in. Each of 1 to 15 acts as one server, in one partition
    #[arg(long, value_name = "N", default_value_t)]
    database: Database,

    // Gives cluster clients one address, and writes that apply once. Off, since it must be told what
    // clients call it, and tools then take it for a cluster; use it for programs that have only a
    // cluster client. Nothing to measure. See journal/gateway.md.
    /// Let cluster clients connect too: say that this is a cluster of one node, at this address
    #[arg(long, value_name = "HOST:PORT")]
    cluster_address: Option<Address>,

    // Off, since several gateways may share a machine; use it behind a balancer, or for Prometheus.
    // Nothing to measure. See journal/gateway.md.
    /// Serve /metrics, /health and /ready here, with no password
    #[arg(long, value_name = "HOST:PORT")]
    http: Option<String>,

    /// Serve clients with TLS, and this certificate. A new one in the file is taken up
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_cert: Option<PathBuf>,

    /// That certificate's key
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    tls_key: Option<PathBuf>,

    /// Let in only clients with a certificate that this CA has signed
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    tls_client_ca: Option<PathBuf>,

    // Saves TLS's CPU time. Off, since the passwords and the data then cross the network in clear;
    // use it on a network that you trust. See the config key of the same name.
    /// Let other machines connect with no TLS
    #[arg(long, conflicts_with = "tls_cert")]
    plaintext_clients: bool,

    /// [default: one for each core, and 4 at most]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u8).range(1..))]
    threads: Option<u8>,

    #[command(flatten)]
    target: Target,
}

pub fn run(args: Args) -> Result<()> {
    let interrupted = interrupt_flag()?;
    logging::start_writer()?;
    logging::subscribe("info", LogFormat::default())?;
    braidstream_runtime::handle_panics();
    let client_ca = args.tls_client_ca;
    let files =
        args.tls_cert.zip(args.tls_key).map(|(cert, key)| ClientTls { cert, key, client_ca });
    let mut certificate =
        files.map(|files| Certificate { files, contents: None, failure: String::new() });
    let tls = certificate.as_mut().and_then(Certificate::load_if_changed).transpose()?;
    let cores = std::thread::available_parallelism()?.get();
    let threads = args.threads.map_or(cores.min(MAX_DEFAULT_THREADS), usize::from);
    let (listener, gateway) = (bind(&args.listen).context("--listen")?, Arc::new(OnceLock::new()));
    ensure!(
        listener.local_addr()?.ip().is_loopback() || tls.is_some() || args.plaintext_clients,
        "--listen is {}, so the passwords and the data would cross the network in clear; give \
         --tls-cert and --tls-key, or --plaintext-clients if you trust the network",
        args.listen
    );
    let Args { database, cluster_address, .. } = args;
    let options =
        Options { database, cluster_address, ..options(args.target.admin()?, tls, threads)? };
    if let Some(address) = &args.http {
        let (gateway, interrupted) = (gateway.clone(), interrupted.clone());
        spawn_http(bind(address).context("--http")?, move || status(gateway.get(), &interrupted))?;
    }

    let mut last_reason = String::new();
    while !interrupted.load(Ordering::Relaxed) {
        match certificate.as_mut().and_then(Certificate::load_if_changed) {
            Some(Ok(tls)) => options.access.change(|it| it.tls = Some(tls)),
            Some(Err(error)) => warn(&format!("keeping the old certificate: {error:#}")),
            None => {}
        }
        if gateway.get().is_none() {
            match Gateway::start(&listener, options.clone()) {
                Ok(started) => {
                    gateway.get_or_init(|| started);
                    print(&format!("ready: the gateway is at {}", listener.local_addr()?))?;
                }
                Err(error) => {
                    let reason = format!("waiting: {error:#}");
                    if std::mem::replace(&mut last_reason, reason) != last_reason {
                        warn(&last_reason);
                    }
                    turn_away(&listener, certificate.is_some());
                }
            }
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    drop(listener);
    if let Some(gateway) = gateway.get() {
        std::thread::sleep(if args.http.is_some() { NOTICE } else { Duration::ZERO });
        gateway.stop();
    }
    Ok(())
}

fn bind(address: &str) -> Result<TcpListener> {
    let address = address.to_socket_addrs().context("it needs HOST:PORT")?.next();
    Ok(braidstream_net::bind(address.context("it names no address")?)?)
}

fn status(gateway: Option<&Gateway>, is_stopping: &AtomicBool) -> Option<GatewayStatus> {
    let status = gateway.map_or(Some(GatewayStatus::default()), Gateway::status)?;
    Some(GatewayStatus { is_stopping: is_stopping.load(Ordering::Relaxed), ..status })
}

struct Certificate {
    files: ClientTls,
    /// What they held when they were last taken up.
    contents: Option<Vec<Option<Vec<u8>>>>,
    /// Why the last try failed.
    failure: String,
}

impl Certificate {
    /// Bad files are tried again, since a certificate may only be early. Each reason is given once.
    fn load_if_changed(&mut self) -> Option<Result<PortTls>> {
        // A pipe can be read only once.
        let read = |file: &PathBuf| file.is_file().then(|| std::fs::read(file).ok())?;
        let contents = Some(self.files.files().map(read).collect());
        (contents != self.contents).then_some(())?;
        let loaded = PortTls::load_for_any_name(&self.files).map_err(anyhow::Error::from);
        let failure = loaded.as_ref().err().map(|it| format!("{it:#}")).unwrap_or_default();
        let is_news = std::mem::replace(&mut self.failure, failure) != self.failure;
        if loaded.is_ok() {
            self.contents = contents;
        }
        (loaded.is_ok() || is_news).then_some(loaded)
    }
}

/// For `dev`, whose cluster is up.
pub fn start_local(address: SocketAddr, admin: Admin) -> Result<Gateway> {
    Gateway::start(&braidstream_net::bind(address)?, options(admin, None, 1)?)
}

fn options(admin: Admin, tls: Option<PortTls>, threads: usize) -> Result<Options> {
    Ok(Options {
        admin,
        access: ClientAccess::new(ClientCredentials { tls, ..ClientCredentials::default() }),
        database: Database::ZERO,
        cluster_address: None,
        threads,
        max_connections: braidstream_runtime::make_room_for_connections(
            MAX_CONNECTIONS,
            threads,
            0,
        )?,
        memory_limit: braidstream_config::default_memory_limit().min(MAX_MEMORY_LIMIT),
    })
}

/// Until it has the nodes' passwords, it can let nobody in.
fn turn_away(listener: &TcpListener, has_tls: bool) {
    while let Ok((mut client, _)) = listener.accept() {
        _ = client.write_all(if has_tls { &[] } else { NO_CLUSTER });
    }
}
