//! `braidstream vouch`: lets restarted nodes go on without those that have not come back.

use anyhow::Result;
use braidstream_cluster::name_nodes;
use braidstream_config::Address;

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
    let nodes = name_nodes(&credentials.admin(&nodes)?.vouch()?);
    Ok(print(&format!(
        "vouched for {nodes}. Copies that are empty, damaged or known to be old still count as \
         lost. `braidstream status` shows what still waits"
    ))?)
}
