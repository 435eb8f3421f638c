//! The control plane's part of the boot record. With it, a voter that restarts without a reboot can
//! see that its Raft file has lost something. If the record is trusted, it can also show that the file
//! has lost nothing (rule F9).

use std::sync::Arc;

use braidstream_cluster::Succession;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::guard::Run;
use crate::host::BootRecord;
use crate::storage::Stored;
use crate::types::LogId;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Facts {
    pub succession: Succession,
    /// The checksum of what has been synced. There are two while the file is being replaced.
    pub raft_file: Vec<u64>,
    /// Cleared if the Raft file has lost anything since, or may have.
    pub recovered: Option<Recovered>,
    /// The Raft file has lost something, and does not say so itself yet.
    pub has_gone_back: bool,
}

impl Facts {
    /// Keeps only what can accuse the disk. The copies' proofs are handed on within a succession.
    pub fn distrust(&mut self) {
        (self.recovered, self.succession) = Default::default();
    }
}

/// A voter's run that has finished its recovery (F5).
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Recovered {
    pub run: Run,
    /// The newest log that it heard of. One that gets this far has all that the voter had forgotten.
    pub needed_log: Option<LogId>,
}

impl Recovered {
    /// Whether a process with this file can go on as that run, as if it had only been paused.
    pub fn can_resume(self, stored: &Stored) -> bool {
        stored.own_run == Some(self.run)
            && stored.last_log() >= self.needed_log
            && !stored.durable_state().is_blank
    }
}

pub struct Inheritance {
    record: Arc<dyn BootRecord>,
    facts: Mutex<Facts>,
}

impl Inheritance {
    /// A record can go back with its machine, so unless it `is_trusted`, it only accuses.
    pub fn new(record: Arc<dyn BootRecord>, is_trusted: bool) -> Self {
        let mut facts: Facts = serde_json::from_slice(&record.read()).unwrap_or_default();
        if !is_trusted {
            facts.distrust();
        }
        Self { record, facts: Mutex::new(facts) }
    }

    pub fn facts(&self) -> Facts {
        self.facts.lock().clone()
    }

    /// The change is in the boot record when this returns.
    pub fn update(&self, change: impl FnOnce(&mut Facts)) {
        let mut facts = self.facts.lock();
        let before = facts.clone();
        change(&mut facts);
        if *facts != before {
            self.record.write(&serde_json::to_vec(&*facts).expect("they are plain data"));
        }
    }
}
