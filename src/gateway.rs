//! `braidstream gateway`: one address for plain Redis clients.

use std::io::Write;
use std::net::{SocketAddr, TcpListener, ToSocketAddrs};
use std::path::PathBuf;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Context, Result};
use braidstream_config::{ClientTls, LogFormat};
use braidstream_net::{ClientAccess, ClientCredentials, PortTls};
use braidstream_runtime::admin::Admin;
use braidstream_runtime::logging;
use braidstream_seats::Database;
use braidstream_seats::gateway::{Gateway, Options};

use crate::target::Target;
use crate::terminal::{interrupt_flag, print, warn};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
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

    /// Serve clients with TLS, and this certificate
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_cert: Option<PathBuf>,

    /// That certificate's key
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    tls_key: Option<PathBuf>,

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
    let files = args.tls_cert.zip(args.tls_key).map(|(cert, key)| ClientTls { cert, key });
    let tls = files.map(|files| PortTls::load_for_any_name(&files)).transpose()?;
    let (has_tls, cores) = (tls.is_some(), std::thread::available_parallelism()?.get());
    let threads = args.threads.map_or(cores.min(MAX_DEFAULT_THREADS), usize::from);
    let options =
        Options { database: args.database, ..options(args.target.admin()?, tls, threads)? };
    let address = args.listen.to_socket_addrs().context("--listen needs HOST:PORT")?.next();
    let listener = braidstream_net::bind(address.context("--listen names no address")?)?;

    let (mut gateway, mut last_reason) = (None, String::new());
    while !interrupted.load(Ordering::Relaxed) {
        if gateway.is_none() {
            match Gateway::start(&listener, options.clone()) {
                Ok(started) => {
                    gateway = Some(started);
                    print(&format!("ready: the gateway is at {}", listener.local_addr()?))?;
                }
                Err(error) => {
                    let reason = format!("waiting: {error:#}");
                    if std::mem::replace(&mut last_reason, reason) != last_reason {
                        warn(&last_reason);
                    }
                    turn_away(&listener, has_tls);
                }
            }
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(())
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
