//! `braidstream found`: the one way in which blank nodes become a cluster.

use std::path::PathBuf;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use braidstream_net::HANDSHAKE_TIMEOUT;
use braidstream_runtime::admin::Admin;

use crate::init::authority::save;
use crate::target::Target;
use crate::terminal::{print, warn};

/// For founders that were started a moment ago.
const START_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The members of a running cluster keep dialing their absent peers, and a dial may hang for the
/// whole timeout. After this long they have reached the founders, if they can.
const LISTENING_TIME: Duration = HANDSHAKE_TIMEOUT.saturating_add(Duration::from_millis(500));
const RECORD_TEXT: &str = "While this file exists, `braidstream found` needs --again.\n";

#[derive(clap::Args)]
pub struct Args {
    // It lets an operator start over with the same files. It is off because founders that have lost
    // their disks would serve an empty cluster: journal/bugs/new-founded-twice.md.
    /// Found an empty cluster although this one has been founded before
    #[arg(long)]
    again: bool,

    #[command(flatten)]
    target: Target,
}

pub fn run(args: Args) -> Result<()> {
    let (admin, started) = (args.target.admin()?, Instant::now());
    let mut is_new = loop {
        match admin.found(true) {
            Err(_) if started.elapsed() < START_TIMEOUT => sleep(POLL_INTERVAL),
            answer => break answer?,
        }
    };
    let record = record_path(&args.target, &admin)?;
    if is_new {
        sleep(LISTENING_TIME);
        is_new = match record.as_ref().filter(|it| it.exists() && !args.again) {
            None => admin.found(false)?,
            Some(_) if !admin.found(true)? => false,
            Some(record) => bail!(
                "nothing was changed: {} shows that this cluster has been founded before, so its \
                 founders have lost their data. Start or reconnect its other nodes. To begin again \
                 with no keys, as before a `restore`, add --again",
                record.display()
            ),
        };
    }
    if let Some(Err(error)) = record.map(|path| save(&path, RECORD_TEXT)) {
        warn(&format!("warning: {error:#}, so a second `found` will not be refused"));
    }
    Ok(print(if is_new {
        "founded the cluster"
    } else {
        "the cluster already exists; nothing was changed"
    })?)
}

/// Emptied founders remember nothing, so the record is kept with the operator's own files.
fn record_path(target: &Target, admin: &Admin) -> Result<Option<PathBuf>> {
    let Some(file) = target.credentials_file() else { return Ok(None) };
    let mut ids = admin.status()?.nodes.into_iter().map(|node| node.cluster_id);
    let cluster = ids.find(|id| !id.is_empty()).context("nothing was changed: no node answers")?;
    Ok(Some(file.with_file_name(format!("founded-{cluster}"))))
}
