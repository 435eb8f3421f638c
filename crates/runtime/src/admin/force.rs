//! Going on without some nodes. That is safe only if they are off, so each plan looks for them.

use std::collections::BTreeMap;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use braidstream_cluster::name_nodes;
use braidstream_control::{Forcing, Takeover};
use braidstream_replication::NodeId;

use crate::admin::client::{SLOW_TIMEOUT, in_parallel};
use crate::admin::survey::is_same_deployment;
use crate::admin::{Admin, NodeStatus, Operation, Request};

/// As long as a node's peers wait before they give it up.
const LOOK_TIMEOUT: Duration = Duration::from_secs(3);
/// An election takes far less, unless a copy is loading.
const ANSWERS_TIMEOUT: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// A takeover waits for the lost nodes, and then for the survivors' disks.
const TAKEOVER_TIMEOUT: Duration = SLOW_TIMEOUT.saturating_mul(2);

/// A takeover, and the survivor that would lead it.
pub struct TakeoverPlan {
    pub takeover: Takeover,
    via: String,
}

impl Admin {
    /// What ending the partitions' wait for their lost copies would do. Fails if one of those runs,
    /// or if the list would not be whole.
    pub fn plan_force(&self) -> Result<Forcing> {
        let via = self.way_to_leader()?;
        let dry_run = Operation::Force { dry_run: true, accepted: Forcing::default() };
        let (request, started) = (Request::Operate(dry_run), Instant::now());
        let forcing = loop {
            let forcing: Forcing = self.call(&via, &request, SLOW_TIMEOUT)?;
            if forcing.undecided == 0 {
                break forcing;
            }
            ensure!(
                started.elapsed() < ANSWERS_TIMEOUT,
                "nothing was changed: {} partitions may lose writes, and how many is not known until \
                 their live copies have finished loading. `status` names those; try again then",
                forcing.undecided
            );
            sleep(POLL_INTERVAL);
        };
        self.check_are_off(&via, &forcing.left_out, &[])?;
        Ok(forcing)
    }

    /// Does what [`Self::plan_force`] listed, or nothing if that has changed.
    pub fn force(&self, accepted: Forcing) -> Result<()> {
        self.order(Operation::Force { dry_run: false, accepted })
    }

    /// How the nodes that reach each other would go on without a lost Raft group. Fails if another runs.
    pub fn plan_takeover(&self) -> Result<TakeoverPlan> {
        let (via, takeover): (_, Takeover) =
            self.call_any_seed(&Request::TakeOver { confirmed: None }, TAKEOVER_TIMEOUT)?;
        self.check_are_off(&via, &takeover.left_out, &takeover.survivors)?;
        Ok(TakeoverPlan { takeover, via })
    }

    /// Does what [`Self::plan_takeover`] listed, or nothing if that has changed.
    pub fn take_over(&self, TakeoverPlan { takeover, via }: &TakeoverPlan) -> Result<()> {
        let ticket = self.call(via, &Request::TakeoverTicket, SLOW_TIMEOUT)?;
        let request = Request::TakeOver { confirmed: Some((ticket, takeover.clone())) };
        self.call::<Takeover>(via, &request, TAKEOVER_TIMEOUT).map(drop)
    }

    /// A node that its peers cannot reach may still serve clients. One of the `survivors` is left
    /// out at an address from which it has moved.
    fn check_are_off(
        &self,
        via: &str,
        left_out: &BTreeMap<NodeId, String>,
        survivors: &[NodeId],
    ) -> Result<()> {
        let request = Request::Status { partitions: false };
        let ours: NodeStatus = self.call(via, &request, SLOW_TIMEOUT)?;
        let runs = |id: NodeId, address: &str| {
            let Some(reply) = self.knock(address, &request, LOOK_TIMEOUT) else { return false };
            // One that cannot be asked who it is may be the node.
            let status = reply.ok().and_then(|json| serde_json::from_slice(&json).ok());
            status.is_none_or(|found: NodeStatus| {
                let has_moved =
                    found.member.as_ref().is_some_and(|it| it.client.to_string() != address);
                found.id == id
                    && is_same_deployment(&ours, &found)
                    && !(has_moved && survivors.contains(&id))
            })
        };
        let running = in_parallel(left_out, |(&id, at)| runs(id, at).then_some((id, at.as_str())));
        let (ids, addresses): (Vec<_>, Vec<_>) = running.into_iter().flatten().unzip();
        ensure!(
            ids.is_empty(),
            "nothing was changed: the other nodes cannot reach {}, which this command finds running \
             at {}. What it acknowledges would be lost. Stop each, or connect it unless a takeover has \
             given it up",
            name_nodes(&ids),
            addresses.join(", ")
        );
        Ok(())
    }
}
