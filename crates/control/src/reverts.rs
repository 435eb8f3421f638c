//! Stops a process whose machine was reverted while it ran, before its vote can count (rule F10).
//!
//! To the process itself, that looks like a pause. But a peer may have heard more of its log than it
//! has told, and a hypervisor may say that it has restored a snapshot.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use braidstream_replication::wire::LogMark;
use braidstream_replication::{HeardMarks, NodeId};

use crate::error::Error;
use crate::process::Process;

/// What the host has that can show a revert.
#[derive(Clone, Default)]
pub struct Evidence {
    /// The marks of its peers that it had saved.
    pub saved_marks: HeardMarks,
    /// Whether the machine has been restored from a snapshot since this process began. It is asked
    /// for every message.
    pub was_restored: Option<Arc<dyn Fn() -> bool + Send + Sync>>,
}

impl Process {
    /// The last mark that this process has told, once it has registered.
    pub fn own_mark(&self) -> Option<LogMark> {
        let (incarnation, position) = (*self.incarnation.borrow(), self.told.load(Relaxed));
        (incarnation != 0).then_some(LogMark { incarnation, position })
    }

    /// The last mark of a peer that no link may have returned to it.
    pub fn mark_of(&self, peer: NodeId) -> Option<LogMark> {
        self.outbox.untold_mark(peer)
    }

    /// Stops the process if it was reverted. A peer has `heard` this of it.
    pub fn check_for_revert(&self, heard: Option<LogMark>) -> Result<(), Error> {
        let was_restored = self.evidence.was_restored.as_ref().is_some_and(|it| it());
        if was_restored || is_behind(self.own_mark(), heard) {
            return Err(self.stop_as_reverted());
        }
        Ok(())
    }

    pub fn stop_as_reverted(&self) -> Error {
        self.fail(Error::Reverted);
        self.inheritance.update(crate::inheritance::Facts::distrust);
        Error::Reverted
    }
}

/// Whether a process that has `told` one mark has lost what it had when it gave the one that was `heard`.
pub fn is_behind(told: Option<LogMark>, heard: Option<LogMark>) -> bool {
    told.zip(heard).is_some_and(|(told, heard)| {
        told.incarnation == heard.incarnation && told.position < heard.position
    })
}
