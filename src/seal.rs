//! `braidstream seal`: stops a cluster for good before it moves, so that the old hosts never serve.

use anyhow::Result;
use braidstream_config::Address;

use crate::recover::parse_lineage;
use crate::target::Credentials;
use crate::terminal::print;

#[derive(clap::Args)]
pub struct Args {
    /// The cluster's lineage, as `status` shows it
    #[arg(value_parser = parse_lineage)]
    lineage: String,

    /// The client address of every member
    #[arg(long, required = true, value_name = "HOST:PORT,...", value_delimiter = ',')]
    nodes: Vec<Address>,

    #[command(flatten)]
    credentials: Credentials,
}

pub fn run(Args { lineage, nodes, credentials }: Args) -> Result<()> {
    credentials.admin(&nodes)?.seal(&lineage)?;
    Ok(print(&format!(
        "sealed: these nodes, and copies of their folders, serve nothing until \
         `braidstream recover --replace {lineage}`"
    ))?)
}
