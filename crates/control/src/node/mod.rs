//! The state that the control plane's tasks share. It lasts while the node stays in one lineage.

mod leader;
mod run_record;
mod voter;

use std::convert::Infallible;
use std::sync::Arc;

use braidstream_cluster::Settings;
use braidstream_config::Config;
use braidstream_replication::NodeId;
use parking_lot::Mutex;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

pub use self::leader::Leader;
pub use self::run_record::RunRecord;
pub use self::voter::{ReplyFilter, Voter};
use crate::admission::Admission;
use crate::error::Error;
use crate::feed::Feed;
use crate::guard::RunId;
use crate::host::Host;
use crate::identity::Identity;
use crate::peers::Peers;
use crate::process::Process;
use crate::recover::{DiskEvidence, Prepared, Remains};
use crate::roster::node_info;
use crate::route::Route;
use crate::storage::Store;
use crate::types::Applied;

pub struct Node {
    pub process: Arc<Process>,
    pub id: NodeId,
    pub run: RunId,
    pub config: Arc<Config>,
    pub host: Arc<dyn Host>,
    pub settings: Settings,
    pub store: Store,
    pub runs: Arc<RunRecord>,
    pub identity: Arc<Identity>,
    pub peers: Arc<Peers>,
    pub admission: Arc<Admission>,
    pub route: Route,
    pub feed: Feed,
    pub voter: Voter,
    /// Set while this node acts as the leader.
    pub leader: Mutex<Option<Arc<Leader>>>,
    /// When a peer's request last arrived.
    pub called_at: Mutex<Instant>,
    /// Cancelled when the node leaves its lineage, or the process stops.
    pub stopped: CancellationToken,
}

impl Node {
    pub fn new(process: Arc<Process>, store: Store, feed: Feed, at_start: Applied) -> Self {
        let config = process.config.clone();
        let (id, stopped) = (config.node_id, process.stopped.child_token());
        let rebuild_delay = config.rebuild_delay.as_millis().try_into().unwrap_or(u64::MAX);
        // A sole survivor's config may list only itself.
        let founders = config.members.len() + at_start.map.given_up().len();
        let identity = Identity::new(node_info(config.me()), store.clone(), feed.clone(), at_start);
        let identity = Arc::new(identity);
        let admission = Arc::new(Admission::new(&process, identity.clone(), feed.clone()));
        let peers = Arc::new(Peers::new(admission.clone(), process.calls.clone(), stopped.clone()));
        Self {
            id,
            run: process.run,
            host: process.host.clone(),
            settings: Settings {
                rebuild_delay,
                pin_actives: config.pin_actives,
                ..Settings::default()
            },
            route: Route::default(),
            voter: Voter::new(founders),
            runs: Arc::new(RunRecord::new(store.clone())),
            leader: Mutex::new(None),
            called_at: Mutex::new(Instant::now()),
            process,
            config,
            store,
            identity,
            peers,
            admission,
            feed,
            stopped,
        }
    }

    /// Runs a task until this node stops.
    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.host.spawn_until(&self.stopped, task);
    }

    /// Runs a task whose failure stops the control plane.
    pub fn spawn_vital(
        &self,
        task: impl Future<Output = Result<Infallible, Error>> + Send + 'static,
    ) {
        let (process, stopped) = (self.process.clone(), self.stopped.clone());
        self.spawn(async move {
            let Err(error) = task.await;
            // A task may fail only because the others have already been stopped.
            if !stopped.is_cancelled() {
                process.fail(error);
            }
        });
    }

    /// What this node would bring to a recovery.
    pub fn remains(&self) -> Remains {
        let (state, heard) = (self.store.state().clone(), self.feed.latest());
        let (stored, roster) = (state.newest(), self.admission.directory.roster());
        let on_disk = state.lasting_lineage().or(state.data_lineage.as_ref());
        let disk_evidence = (*self.process.incarnation.borrow() == 0)
            .then(|| DiskEvidence { log_at_start: None, has_gone_back: state.has_gone_back() });
        let mut marks = self.process.evidence.saved_marks.clone();
        marks.extend(self.process.outbox.untold_marks());
        Remains {
            info: node_info(self.config.me()),
            cluster: self.config.cluster_id,
            application: self.process.application.into(),
            lineage: heard.map.lineage().or(on_disk).cloned(),
            fenced_by: state.fence.clone().and_then(|fence| fence.by),
            has_forked: state.fence.as_ref().is_some_and(|fence| fence.has_forked),
            heard_departures: self.admission.heard_departures(),
            heard_members: roster.log_id.map(|_| roster.members.clone()).unwrap_or_default(),
            prepared: Prepared::of(&state),
            has_leader: self.route.fresh_leader().is_some(),
            disk_evidence,
            has_old_copies: false,
            raft: Some(state.durable_state()),
            marks,
            newest: if stored.log_id > heard.log_id { stored } else { heard },
            ticket: self.process.tickets.issue(),
        }
    }
}
