//! Tells an operator, before a cluster takes a shape, which racks it could then not lose.

use anyhow::Result;
use braidstream_cluster::{NodeInfo, foresee_rack_risks};

use crate::terminal::warn;

pub fn warn_of_risks(nodes: impl IntoIterator<Item = NodeInfo>, partitions: u32) -> Result<()> {
    for risk in foresee_rack_risks(nodes.into_iter().collect(), partitions)? {
        warn(&format!("warning: {risk}"));
    }
    Ok(())
}
