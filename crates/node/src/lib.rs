//! The threads, sockets and files that drive one node.

/// Runs a node until it is stopped.
pub fn run(_config: braidstream_config::Config) -> anyhow::Result<()> {
    anyhow::bail!("the node is not written yet")
}
