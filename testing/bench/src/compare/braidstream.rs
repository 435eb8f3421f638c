//! A Braidstream cluster, driven only through its command line, so that any version can take part.

use std::fs;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use braidstream_local::{Folder, Process, Signal};
use rustix::process::{Pid, kill_process};

use super::cores::Program;
use super::servers::{
    MOVED_PARTITIONS, SHARDS, Servers, VICTIM, check_running, spawn_logged, wait_for,
};

pub(super) struct Braidstream {
    program: Program,
    folder: Folder,
    base_port: u16,
    dev: Process,
    /// The nodes that `dev` started and that have not been killed.
    dev_nodes: Vec<u32>,
    restarted: Option<Process>,
}

impl Braidstream {
    pub fn start(program: &Program, dir: &Path, base_port: u16) -> Result<Self> {
        let (folder, log) = (Folder(dir.join("cluster")), dir.join("dev.log"));
        let mut command = program.confine(Command::new(&program.path));
        command.args([
            "dev",
            "--nodes",
            &SHARDS.to_string(),
            "--base-port",
            &base_port.to_string(),
        ]);
        command.arg("--dir").arg(&folder.0);
        let mut dev = spawn_logged(command, &log)?;
        wait_for("Braidstream to be ready", || {
            check_running(&mut dev, &log)?;
            Ok(fs::read_to_string(&log)?.lines().any(|line| line.starts_with("ready")))
        })?;
        let pid = |node: u16| -> Result<u32> {
            Ok(fs::read_to_string(folder.node_dir(node.into()).join("pid"))?.trim().parse()?)
        };
        let dev_nodes = (0..SHARDS).map(pid).collect::<Result<_>>().context("bad pid file")?;
        Ok(Self { program: program.clone(), folder, base_port, dev, dev_nodes, restarted: None })
    }
}

impl Servers for Braidstream {
    fn pids(&self) -> Vec<u32> {
        self.dev_nodes.iter().copied().chain(self.restarted.as_ref().map(Process::id)).collect()
    }

    fn rebalance(&mut self) -> Result<()> {
        let (node, count) = (format!("127.0.0.1:{}", self.base_port), MOVED_PARTITIONS.to_string());
        let arguments = ["rebalance", "--shuffle", &count, "--node", &node];
        let mut command = Command::new(&self.program.path);
        let output = command.args(arguments).env_remove("BRAIDSTREAM_PASSWORD").output()?;
        let complaint = String::from_utf8_lossy(&output.stderr);
        ensure!(output.status.success(), "the rebalance failed: {}", complaint.trim());
        Ok(())
    }

    fn kill_victim(&mut self) -> Result<()> {
        let pid = Pid::from_raw(self.dev_nodes.remove(VICTIM).try_into()?).context("bad pid")?;
        Ok(kill_process(pid, Signal::KILL)?)
    }

    fn restart_victim(&mut self) -> Result<()> {
        let command = self.folder.node_command(&self.program.path, VICTIM as u32)?;
        let command = self.program.confine(command);
        self.restarted = Some(spawn_logged(command, &self.folder.log_path(VICTIM as u32))?);
        Ok(())
    }
}

impl Drop for Braidstream {
    /// The next run needs the nodes' ports and memory, which are free once `dev` has ended.
    /// If it does not end, dropping it kills it, and its nodes with it.
    fn drop(&mut self) {
        if self.dev.signal(Signal::TERM).is_ok() {
            let _ = wait_for("Braidstream to stop", || Ok(self.dev.try_wait()?.is_some()));
        }
    }
}
