//! Starts a node's tasks. It starts them afresh when the node is fenced or recovered, or hears that
//! another process has taken a newer run as this voter (rule F5).
//!
//! A [`Node`] belongs to one lineage. Its Raft instance, feed and connections end with it, so no
//! message or term of an old lineage can reach the new one.

use std::convert::Infallible;
use std::sync::Arc;

use braidstream_cluster::LineageId;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::Instant;

use crate::error::{Error, RequestError};
use crate::feed::Feed;
use crate::host::{Callers, Disk};
use crate::node::Node;
use crate::process::Process;
use crate::recover::Preparation;
use crate::standing::{Service, Standing};
use crate::storage::{Change, Store, Stored, Writer};
use crate::tickets::Ticket;
use crate::verdict::Consequence;
use crate::{fencing, following, heartbeats, registration, server, voter, waiting};

const MAX_QUEUED_STEPS: usize = 4;

/// What `vouch`, `seal` and `recover` ask of each node.
pub enum Step {
    Vouch(Ticket),
    Seal(Ticket),
    Prepare(Box<Preparation>),
    Begin(LineageId),
}

type Order = (Step, oneshot::Sender<Result<(), RequestError>>);

#[derive(Clone)]
pub struct Lifecycle {
    nodes: watch::Receiver<Arc<Node>>,
    orders: mpsc::Sender<Order>,
}

struct Supervisor {
    process: Arc<Process>,
    nodes: watch::Sender<Arc<Node>>,
    /// The lineage that an operator has prepared in this very process.
    prepared_here: Option<LineageId>,
}

impl Lifecycle {
    pub async fn start(
        process: Arc<Process>,
        callers: Callers,
        disk: Box<dyn Disk>,
    ) -> Result<Self, Error> {
        let opener = process.clone();
        let node = start_node(&process, Feed::default(), move || open(&opener, disk)).await?;
        let ((sender, nodes), (orders, inbox)) =
            (watch::channel(node), mpsc::channel(MAX_QUEUED_STEPS));
        let (host, stopped) = (process.host.clone(), process.stopped.clone());
        host.spawn_until(&stopped, server::serve(nodes.clone(), callers));
        process.listening_since.get_or_init(Instant::now);
        let mut supervisor = Supervisor { process, nodes: sender, prepared_here: None };
        host.spawn_until(&stopped, async move {
            let Err(error) = supervisor.run(inbox).await;
            supervisor.process.fail(error);
        });
        Ok(Self { nodes, orders })
    }

    pub fn node(&self) -> Arc<Node> {
        self.nodes.borrow().clone()
    }

    /// Returns once the step is on disk.
    pub async fn take(&self, step: Step) -> Result<(), RequestError> {
        let (sender, outcome) = oneshot::channel();
        self.orders.send((step, sender)).await.map_err(|_| RequestError::Stopping)?;
        outcome.await.map_err(|_| RequestError::Stopping)?
    }
}

impl Supervisor {
    async fn run(&mut self, mut orders: mpsc::Receiver<Order>) -> Result<Infallible, Error> {
        loop {
            let node = self.nodes.borrow().clone();
            tokio::select! {
                biased;
                consequence = node.admission.consequence.wait() => match consequence.clone() {
                    Consequence::Fence(by) => self.restart(|stored| stored.fence(by)).await?,
                    Consequence::Forked => self.restart(Stored::fence_as_forked).await?,
                    Consequence::Rewind => self.rewind().await?,
                    Consequence::Begin(lineage) => self.begin(lineage).await?,
                    Consequence::Outbid => self.rejoin().await?,
                    Consequence::Removed => return Err(Error::Removed),
                    Consequence::Moved => return Err(Error::Moved),
                    Consequence::Superseded => return Err(Error::Superseded),
                },
                Some((step, outcome)) = orders.recv() => {
                    outcome.send(self.take(&node, step).await?).ok();
                }
            }
        }
    }

    async fn take(&mut self, node: &Node, step: Step) -> Result<Result<(), RequestError>, Error> {
        match (step, node.identity.standing()) {
            (Step::Vouch(ticket), standing) => {
                if let Err(late) = self.process.tickets.redeem(ticket).await {
                    return Ok(Err(late.into()));
                }
                if !standing.is_suspended() {
                    self.process.is_vouched_for.send_replace(true);
                    if !voter::is_ready(node) {
                        voter::vouch(node);
                        self.rejoin().await?;
                    }
                }
            }
            (Step::Seal(ticket), standing) => {
                if let Err(late) = self.process.tickets.redeem(ticket).await {
                    return Ok(Err(late.into()));
                }
                if !standing.is_suspended() {
                    self.restart(Stored::seal).await?;
                }
            }
            (Step::Prepare(preparation), _) => {
                let is_in_time = self
                    .process
                    .tickets
                    .redeem(preparation.ticket)
                    .await
                    .map(drop)
                    .map_err(RequestError::from);
                if let Err(refusal) = is_in_time.and_then(|()| preparation.check(&node.remains())) {
                    return Ok(Err(refusal));
                }
                self.prepared_here = preparation.start.map.lineage().map(|it| it.id);
                self.restart(|stored| stored.prepare(preparation.start)).await?;
            }
            (Step::Begin(id), Standing::Prepared { next }) if next == id => self.begin(id).await?,
            (Step::Begin(id), Standing::Member(lineage)) if lineage.id == id => {}
            (Step::Begin(_), _) => return Ok(Err(RequestError::PlanChanged)),
        }
        Ok(Ok(()))
    }

    async fn begin(&self, lineage: LineageId) -> Result<(), Error> {
        self.restart(Stored::begin_prepared).await?;
        tracing::warn!(%lineage, "this node has been recovered into a new lineage");
        // A preparation that was found on disk may be from a disk that has gone back.
        if self.prepared_here == Some(lineage) {
            self.nodes.borrow().voter.allow_leading_alone();
        }
        Ok(())
    }

    /// Stops the node, changes its Raft file in one atomic step, and starts another on that file.
    async fn restart(&self, edit: impl FnOnce(&mut Stored) + Send + 'static) -> Result<(), Error> {
        let old = self.nodes.borrow().clone();
        old.stopped.cancel();
        self.process.service.send_replace(Service::Suspended);
        let reopen = move || {
            old.store.reopen(|stored| {
                // A non-voter's disk may be a second behind its feed.
                stored.apply(Change::Heard(old.feed.latest()));
                edit(stored);
            })
        };
        self.nodes.send_replace(start_node(&self.process, Feed::default(), reopen).await?);
        Ok(())
    }

    /// Its feed may be that of old snapshots too, so nothing of it is kept.
    async fn rewind(&self) -> Result<(), Error> {
        // The data path of a process that has just registered needs its feed.
        if *self.process.incarnation.borrow() != 0 {
            return self.rejoin().await;
        }
        let old = self.nodes.borrow().clone();
        old.stopped.cancel();
        let reopen = move || old.store.reopen(Stored::rewind);
        self.nodes.send_replace(start_node(&self.process, Feed::default(), reopen).await?);
        Ok(())
    }

    /// Starts Raft afresh in the same lineage, while the data path goes on.
    async fn rejoin(&self) -> Result<(), Error> {
        let old = self.nodes.borrow().clone();
        old.stopped.cancel();
        let feed = old.feed.clone();
        let reopen = move || old.store.reopen(|_| {});
        self.nodes.send_replace(start_node(&self.process, feed, reopen).await?);
        Ok(())
    }
}

/// Moves the boot record's accusation into the Raft file, where it outlasts a reboot. Blocks.
fn open(process: &Process, disk: Box<dyn Disk>) -> Result<(Store, Writer), Error> {
    let (store, writer) = Store::open(&process.config, disk)?;
    if !process.inheritance.facts().has_gone_back {
        return Ok((store, writer));
    }
    let accused = store.reopen(Stored::accuse)?;
    process.inheritance.update(|it| it.has_gone_back = false);
    Ok(accused)
}

async fn start_node(
    process: &Arc<Process>,
    feed: Feed,
    open: impl FnOnce() -> Result<(Store, Writer), Error> + Send + 'static,
) -> Result<Arc<Node>, Error> {
    let load = move || {
        let (store, writer) = open()?;
        let newest = store.state().newest();
        Error::check_version(&newest.map).map(|()| (store, writer, newest))
    };
    let (store, writer, newest) = process.host.blocking(load).await??;
    let node = Arc::new(Node::new(process.clone(), store, feed, newest));
    node.spawn_vital(writer.run(process.host.clone()));
    node.spawn(fencing::announce(node.clone()));
    node.spawn(waiting::log(node.clone()));
    if node.identity.standing().is_suspended() {
        process.service.send_replace(Service::Suspended);
    } else {
        node.spawn_vital(following::keep_identity(node.clone()));
        node.spawn_vital(following::keep_map(node.clone()));
        node.spawn_vital(registration::register_and_publish(node.clone()));
        node.spawn_vital(voter::run(node.clone()));
        node.spawn(heartbeats::send(node.clone()));
        node.spawn(following::follow(node.clone()));
    }
    Ok(node)
}
