//! `braidstream force-election`: the one way to trade acknowledged writes for availability.

use anyhow::{Result, ensure};

use crate::target::Target;
use crate::terminal::print;

#[derive(clap::Args)]
pub struct Args {
    /// Go ahead. Without this, only list what may be lost
    #[arg(long)]
    accept_data_loss: bool,

    #[command(flatten)]
    target: Target,
}

pub fn run(args: Args) -> Result<()> {
    let losses = args.target.admin()?.force_elections(!args.accept_data_loss)?;
    if losses.is_empty() {
        return Ok(print("no partition is waiting for a lost copy; nothing was changed")?);
    }
    for loss in &losses {
        print(&loss.to_string())?;
    }
    ensure!(
        args.accept_data_loss,
        "nothing was changed. Starting the missing nodes ends the wait with no loss. \
         To give up their writes for these {} partitions instead, add --accept-data-loss",
        losses.len()
    );
    Ok(print(&format!("forced the elections of {} partitions", losses.len()))?)
}
