//! `braidstream upgrade`: the operator's word that folders of 0.5.0 or earlier are the current ones.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;
use braidstream_runtime::admin::OutcomeUnknown;

use crate::target::Target;
use crate::terminal::print;

/// For nodes that were started a moment ago.
const START_TIMEOUT: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
}

pub fn run(args: Args) -> Result<()> {
    let (admin, started) = (args.target.admin()?, Instant::now());
    let has_changed = loop {
        match admin.upgrade() {
            Err(error) if error.is::<OutcomeUnknown>() => return Err(error),
            Err(_) if started.elapsed() < START_TIMEOUT => sleep(POLL_INTERVAL),
            answer => break answer?,
        }
    };
    Ok(print(if has_changed {
        "upgraded the cluster"
    } else {
        "the cluster needs no upgrade; nothing was changed"
    })?)
}
