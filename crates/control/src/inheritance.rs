//! What the control plane passes on to the next process on the same boot (F9).

use std::sync::Arc;

use braidstream_cluster::Succession;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::host::BootRecord;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Facts {
    pub succession: Succession,
}

pub struct Inheritance {
    record: Arc<dyn BootRecord>,
    facts: Mutex<Facts>,
}

impl Inheritance {
    pub fn new(record: Arc<dyn BootRecord>) -> Self {
        let facts = serde_json::from_slice(&record.read()).unwrap_or_default();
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
