//! The checkpoint files that stay open for lookups. Opening one costs more than reading a block of it.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};

use crate::File;
use crate::direct_file::Medium;

const MAX_FILES: u64 = 256;
/// Under a low limit on open files, they get only one in this many.
const DESCRIPTORS_PER_FILE: u64 = 32;

pub(crate) struct KeptFile {
    pub file: Box<dyn File>,
    /// `None` if it can only be read by waiting.
    pub medium: Option<Medium>,
}

pub(crate) struct KeptFiles {
    files: Mutex<BTreeMap<u64, Arc<KeptFile>>>,
    capacity: usize,
}

impl KeptFiles {
    pub fn new() -> Self {
        let limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let capacity = (limit / DESCRIPTORS_PER_FILE).clamp(1, MAX_FILES) as usize;
        Self { files: Mutex::default(), capacity }
    }

    pub fn get(&self, number: u64) -> Option<Arc<KeptFile>> {
        self.files.lock().get(&number).cloned()
    }

    /// If there is no room, the oldest file is closed, whose keys are the least likely to be wanted.
    pub fn keep(&self, number: u64, file: Box<dyn File>) -> Arc<KeptFile> {
        let medium = file.as_direct().and_then(|it| it.medium());
        let (kept, mut files) = (Arc::new(KeptFile { file, medium }), self.files.lock());
        let oldest = if files.len() >= self.capacity { files.pop_first() } else { None };
        let replaced = files.insert(number, Arc::clone(&kept));
        drop((files, oldest, replaced));
        kept
    }

    pub fn close(&self, number: u64) {
        let file = self.files.lock().remove(&number);
        drop(file);
    }
}
