//! `braidstream tail`: prints committed changes as JSON lines.

use std::ffi::OsString;
use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use braidstream_config::LogFormat;
use braidstream_net::Transport;
use braidstream_runtime::logging;
use braidstream_seats::Database;
use braidstream_tail::{Consumer, LineageId, Output};
use signal_hook::consts::{SIGINT, SIGTERM};

use crate::target::Target;

const SIGNAL_CHECK_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct Args {
    // Off, since it needs a file of its own, and syncs it; use it when a change must not be seen
    // twice. Cost not measured by itself. See journal/tail.md.
    /// Append to this file, each change exactly once, and keep the position in FILE.position
    #[arg(long, value_name = "FILE", conflicts_with = "position")]
    output: Option<PathBuf>,

    // Spares a restart the snapshots, and may repeat changes. Off, since it needs a file; use it
    // when the reader of a pipe keeps its state. Gain not measured. See journal/tail.md.
    /// Resume from the position in this file, and keep it up to date
    #[arg(long, value_name = "FILE")]
    position: Option<PathBuf>,

    /// Print only the keys of this database
    #[arg(long, value_name = "N")]
    database: Option<Database>,

    /// Print only the keys that start with this. May be repeated
    #[arg(long, value_name = "TEXT")]
    prefix: Vec<OsString>,

    // Off, since only the operator can tell an upgraded cluster from an upgraded copy of it. Give it
    // once, when the command asks for it. See journal/recover-command.md.
    /// State that a position from before 0.6.0 belongs to this lineage
    #[arg(long, value_name = "LINEAGE")]
    lineage: Option<LineageId>,

    #[command(flatten)]
    link_tls: LinkTls,

    #[command(flatten)]
    target: Target,
}

#[derive(clap::Args)]
pub struct LinkTls {
    // Off, since it needs a certificate; give it whenever the nodes have `[tls]`. Cost not
    // measured. See journal/access.md.
    /// For links with TLS: the `observer` folder that `init` wrote
    #[arg(long, value_name = "DIR")]
    link_tls: Option<PathBuf>,
}

impl LinkTls {
    pub fn transport(&self) -> Result<Transport> {
        Ok(match &self.link_tls {
            Some(folder) => Transport::mutual_tls(&crate::init::authority::files_in(folder))?,
            None => Transport::default(),
        })
    }
}

pub fn run(args: Args) -> Result<()> {
    logging::start_writer()?;
    logging::subscribe("info", LogFormat::Text)?;
    let transport = args.link_tls.transport()?;
    let (mut output, mut position) = match &args.output {
        Some(path) => Output::file(path)?,
        None => Output::stdout(args.position.as_deref())?,
    };
    let prefixes = Vec::from_iter(args.prefix.iter().map(|prefix| prefix.as_encoded_bytes()));
    let database = output.choose_keys(args.database, &prefixes)?;
    let admin = args.target.admin()?;
    if let Some((position, lineage)) = position.as_mut().zip(args.lineage) {
        position.adopt_lineage(lineage, &admin.status()?);
    }
    let mut consumer = Consumer::start(admin, transport, position)?;

    // The first signal lets the batch finish and its position be saved. A second does not wait.
    let is_stopping = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register_conditional_default(signal, Arc::clone(&is_stopping))?;
        signal_hook::flag::register(signal, Arc::clone(&is_stopping))?;
    }
    while !is_stopping.load(Relaxed) {
        let Some(batch) = consumer.next_batch(SIGNAL_CHECK_INTERVAL)? else { continue };
        match output
            .write(batch.in_database(database).with_prefixes(&prefixes), consumer.position())
        {
            Err(error) if has_reader_left(&error) => break,
            written => written?,
        }
    }
    Ok(())
}

fn has_reader_left(error: &anyhow::Error) -> bool {
    error.downcast_ref::<io::Error>().is_some_and(|error| error.kind() == ErrorKind::BrokenPipe)
}
