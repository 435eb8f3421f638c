//! The flags of subcommands that start a cluster and then throw it away.

use std::path::PathBuf;

use anyhow::{Context, Result};
use tempfile::TempDir;

use crate::Plan;

#[derive(clap::Args)]
pub struct Scratch {
    /// Where to make the temporary folder. It should be a real disk
    #[arg(long, env = "TMPDIR", default_value = "/var/tmp")]
    dir: PathBuf,

    /// The first of the nodes' 1,000 ports [default: a free block]
    #[arg(long, value_name = "PORT")]
    base_port: Option<u16>,
}

impl Scratch {
    /// Makes a folder whose name starts with `prefix`, and plans a cluster of this program in it.
    pub fn plan(&self, prefix: &str, nodes: u32, partitions: u32) -> Result<(TempDir, Plan)> {
        let folder = tempfile::Builder::new().prefix(prefix).tempdir_in(&self.dir);
        let folder =
            folder.context("cannot make a temporary folder; choose another place with --dir")?;
        let plan = Plan {
            nodes: Some(nodes),
            partitions: Some(partitions),
            base_port: self.base_port,
            ..Plan::new(std::env::current_exe()?, folder.path())
        };
        Ok((folder, plan))
    }
}
