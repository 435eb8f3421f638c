//! `braidstream flush`: deletes all keys, through moves and failovers.

use anyhow::{Context, Result, ensure};
use braidstream_seats::bulk;

use crate::target::Target;
use crate::terminal::print;

#[derive(clap::Args)]
pub struct Args {
    /// Go ahead. Without this, only show which cluster would be emptied
    #[arg(long)]
    yes: bool,

    #[command(flatten)]
    target: Target,
}

pub fn run(Args { yes, target }: Args) -> Result<()> {
    let admin = target.admin()?;
    let map = admin.status()?.map;
    let nodes = Vec::from_iter(map.members().map(|it| it.info.client_address.as_str())).join(", ");
    ensure!(yes, "nothing was changed. To delete every key of the cluster on {nodes}, add --yes");
    bulk::flush(&admin).context("some keys may be left")?;
    Ok(print("deleted every key that has not been written since the start")?)
}
