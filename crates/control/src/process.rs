//! The state that lasts as long as the process, through every change of its lineage.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, OnceLock};

use braidstream_cluster::Map;
use braidstream_config::Config;
use braidstream_replication::{Incarnation, NodeId};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::broadcasts::{Incoming, Outgoing};
use crate::error::Error;
use crate::guard::RunId;
use crate::host::{BootRecord, Host};
use crate::inheritance::Inheritance;
use crate::outbox::Outbox;
use crate::reverts::Evidence;
use crate::standing::Service;
use crate::tickets::Tickets;

pub struct Process {
    pub run: RunId,
    /// When it began to answer on its control port.
    pub listening_since: OnceLock<Instant>,
    pub config: Arc<Config>,
    pub application: &'static str,
    pub host: Arc<dyn Host>,
    pub inheritance: Arc<Inheritance>,
    pub evidence: Evidence,
    /// The position in the last mark that the data path has made.
    pub told: AtomicU64,
    pub outbox: Outbox,
    /// Numbers its requests. Peers refuse a number that falls.
    pub calls: Arc<AtomicU64>,
    /// The application's broadcasts.
    pub outgoing: Outgoing,
    pub incoming: Incoming,
    /// 0 until this process has registered.
    pub incarnation: watch::Sender<Incarnation>,
    /// The incarnation that it replaced.
    pub predecessor: AtomicU64,
    /// Another process has taken its vote at some time.
    pub was_outbid: AtomicBool,
    /// An operator has stated that its disk has forgotten nothing (F9).
    pub is_vouched_for: watch::Sender<bool>,
    pub map: watch::Sender<Map>,
    /// A newer one waits for the disk.
    pub is_map_held: AtomicBool,
    pub service: watch::Sender<Service>,
    /// For `recover` and `vouch`, which have no leader to ask.
    pub tickets: Tickets,
    /// The nodes that `force-election` last listed as missing, until it has been carried out.
    pub listed: Mutex<Option<BTreeSet<NodeId>>>,
    pub failure: OnceLock<Error>,
    pub stopped: CancellationToken,
}

impl Process {
    pub fn new(
        config: &Config,
        application: &'static str,
        host: Arc<dyn Host>,
        record: Arc<dyn BootRecord>,
        evidence: Evidence,
    ) -> Self {
        Self {
            run: rand::random(),
            listening_since: OnceLock::new(),
            config: Arc::new(config.clone()),
            application,
            host,
            inheritance: Arc::new(Inheritance::new(record, config.trust_boot_record)),
            evidence,
            told: AtomicU64::new(0),
            outbox: Outbox::default(),
            calls: Arc::default(),
            outgoing: Outgoing::default(),
            incoming: Incoming::default(),
            incarnation: watch::Sender::new(0),
            predecessor: AtomicU64::new(0),
            was_outbid: AtomicBool::new(false),
            is_vouched_for: watch::Sender::new(false),
            map: watch::Sender::default(),
            is_map_held: AtomicBool::new(false),
            service: watch::Sender::default(),
            tickets: Tickets::new(),
            listed: Mutex::default(),
            failure: OnceLock::new(),
            stopped: CancellationToken::new(),
        }
    }

    /// Stops the control plane for good.
    pub fn fail(&self, error: Error) {
        self.failure.set(error).ok();
        self.stopped.cancel();
    }
}
