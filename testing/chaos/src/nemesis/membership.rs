//! Adds nodes and removes them, while other faults strike.

use std::fs;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use braidstream_cluster::{NodeInfo, Rebalance};
use braidstream_control::node_info;
use braidstream_local::Process;

use super::Nemesis;

/// A removed node must exit by itself within this time.
const EXIT_TIME: Duration = Duration::from_secs(30);

impl Nemesis {
    /// Adds a node and then removes another. `strike` is called while each is under way.
    pub(super) fn replace_node(
        &mut self,
        mut strike: impl FnMut(&mut Self, &str) -> Result<()>,
    ) -> Result<()> {
        self.finish_moves()?;
        let ([leaving], newcomer) = (self.pick()?, self.start_newcomer()?);
        self.note_fault(self.history.now(), "add-node", "alone", &[newcomer.id])?;
        self.even_out(vec![newcomer], Vec::new())?;
        strike(self, "in an addition")?;
        self.finish_moves()?;

        self.note_fault(self.history.now(), "remove-node", "alone", &[leaving])?;
        self.even_out(Vec::new(), vec![leaving])?;
        let data = self.lab.cluster.data_dir(leaving);
        let process = self.lab.cluster.release(leaving).context("the node is not running")?;
        strike(self, "in a removal")?;
        self.finish_moves()?;
        self.await_exit(leaving, process)?;
        Ok(fs::remove_dir_all(data)?)
    }

    /// The node never comes back, so nothing else may fail until its copies are rebuilt.
    pub(super) fn replace_dead_node(&mut self) -> Result<()> {
        self.finish_moves()?;
        let ([dead], newcomer) = (self.pick()?, self.start_newcomer()?);
        self.note_fault(self.history.now(), "replace-dead-node", "alone", &[dead, newcomer.id])?;
        let data = self.lab.cluster.data_dir(dead);
        drop(self.lab.cluster.release(dead));
        fs::remove_dir_all(data)?;
        self.wait_until("fail over", |it| !it.map.is_alive(dead) && it.raft_leader.is_some())?;
        self.even_out(vec![newcomer], vec![dead])?;
        self.finish_moves()
    }

    fn start_newcomer(&mut self) -> Result<NodeInfo> {
        let node = self.lab.add_node()?;
        self.lab.cluster.start(node)?;
        Ok(node_info(self.lab.cluster.config(node).me()))
    }

    /// Returns once the map has the plan.
    fn even_out(&mut self, add: Vec<NodeInfo>, remove: Vec<u32>) -> Result<()> {
        let admin = self.lab.cluster.admin();
        let before = admin.status()?.map.plan_id();
        admin.rebalance(Rebalance::EvenOut { add, remove }, false)?;
        self.wait_until("take up a plan", |it| it.map.plan_id() > before)?;
        self.sleep_between(0, 500)
    }

    pub(super) fn finish_moves(&mut self) -> Result<()> {
        self.heal()?;
        self.wait_until("finish its moves", |it| {
            it.moves.remaining() == 0 && !it.map.members().any(|member| member.removing)
        })?;
        self.heal()
    }

    fn await_exit(&self, node: u32, mut process: Process) -> Result<()> {
        let deadline = Instant::now() + EXIT_TIME;
        while process.try_wait()?.is_none() && Instant::now() < deadline {
            self.sleep(10)?;
        }
        let (status, log) = (process.try_wait()?, self.lab.cluster.log_tail(node));
        ensure!(
            status.is_some_and(|it| it.success()),
            "removed node {node} did not exit cleanly ({status:?}):\n{log}"
        );
        Ok(())
    }
}
