//! `braidstream vouch`: lets restarted nodes go on without those that have not come back.

use anyhow::{Result, ensure};
use braidstream_cluster::name_nodes;
use braidstream_config::Address;
use braidstream_runtime::admin::Vouched;

use crate::target::Credentials;
use crate::terminal::print;

#[derive(clap::Args)]
pub struct Args {
    /// The client address of each node whose disk you know to be intact: not replaced, restored or
    /// reverted since the cluster was last healthy, nor left out by `recover` or `force-election`.
    /// A wrong statement can lose acknowledged writes
    #[arg(long, required = true, value_name = "HOST:PORT,...", value_delimiter = ',')]
    nodes: Vec<Address>,

    #[command(flatten)]
    credentials: Credentials,
}

pub fn run(Args { nodes, credentials }: Args) -> Result<()> {
    let Vouched { nodes, old } = credentials.admin(&nodes)?.vouch()?;
    if !nodes.is_empty() {
        print(&format!(
            "vouched for {}. Copies that are empty, damaged or known to be old still count as \
             lost. `braidstream status` shows what still waits",
            name_nodes(&nodes)
        ))?;
    }
    ensure!(
        old.is_empty(),
        "your word does not hold for {}, whose data lacks some of what was synced there, and so is \
         old or damaged. If the cluster still waits, start the missing nodes, or put the latest \
         data back",
        name_nodes(&old)
    );
    Ok(())
}
