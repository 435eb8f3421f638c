//! `braidstream found`: the one way in which blank nodes become a cluster.

use std::path::PathBuf;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use braidstream_net::HANDSHAKE_TIMEOUT;
use braidstream_runtime::admin::{Founders, FoundingToken};

use crate::target::Target;
use crate::terminal::{print, warn};

/// For founders that were started a moment ago.
const START_TIMEOUT: Duration = Duration::from_secs(10);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The members of a running cluster keep dialing their absent peers, and a dial may hang for the
/// whole timeout. After this long they have reached the founders, if they can.
const LISTENING_TIME: Duration = HANDSHAKE_TIMEOUT.saturating_add(Duration::from_millis(500));

#[derive(clap::Args)]
pub struct Args {
    /// The founding token that `init` wrote, which this uses up [default: founding-token, beside the
    /// password file or else the CA's]
    #[arg(long, value_name = "FILE")]
    token: Option<PathBuf>,

    // It lets an operator start over with the same files. It is off because founders that have lost
    // their disks would serve an empty cluster: journal/founding-token.md.
    /// Found an empty cluster with no token, although it may have been founded before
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
    if is_new {
        sleep(LISTENING_TIME);
    }
    // They are named first, so that it is these processes that are then found to be blank.
    let founders = Founders::of(&admin.status()?)?;
    is_new = is_new && admin.found(true)?;
    let beside_credentials = args.target.credentials_file().map(|it| FoundingToken::beside(it));
    let token = args.token.map(FoundingToken).or(beside_credentials);
    if is_new {
        let given = token.as_ref().context("no --token was given");
        let spent = given.and_then(|token| token.spend(&founders));
        spent.or_else(|why| if args.again { Ok(()) } else { Err(refusal(&why)) })?;
        is_new = admin.found(false)?;
    }
    let discarded = token.map_or(Ok(()), |token| token.discard(founders.cluster));
    if let Err(error) = discarded.context("delete the token, so that nobody founds with it again") {
        warn(&format!("warning: {error:#}"));
    }
    Ok(print(if is_new {
        "founded the cluster"
    } else {
        "the cluster already exists; nothing was changed"
    })?)
}

fn refusal(why: &anyhow::Error) -> anyhow::Error {
    anyhow!(
        "nothing was changed: {why:#}. If this cluster has been founded before, its founders have \
         lost their data: start or reconnect its other nodes. If it is new, name the token that \
         `init` wrote with --token, in a folder that can be written to. To begin with no keys all \
         the same, as before a `restore`, add --again"
    )
}
