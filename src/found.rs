//! `braidstream found`: the one way in which blank nodes become a cluster.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;
use braidstream_net::HANDSHAKE_TIMEOUT;

use crate::target::Target;
use crate::terminal::print;

/// For founders that were started a moment ago.
const START_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The members of a running cluster keep dialing their absent peers, and a dial may hang for the
/// whole timeout. After this long they have reached the founders, if they can.
const LISTENING_TIME: Duration = HANDSHAKE_TIMEOUT.saturating_add(Duration::from_millis(500));

#[derive(clap::Args)]
pub struct Args {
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
    if is_new {
        sleep(LISTENING_TIME);
        is_new = admin.found(false)?;
    }
    Ok(print(if is_new {
        "founded the cluster"
    } else {
        "the cluster already exists; nothing was changed"
    })?)
}
