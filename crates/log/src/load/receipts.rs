//! Replays the [receipts](crate::intake) of runs that arrived as files.

use std::io::ErrorKind;
use std::sync::Arc;

use braidstream_replication::Malformed;
use braidstream_replication::journal::{Entry, Replay};

use super::Restore;
use crate::files::Files;
use crate::intake::open_receipt;
use crate::run::{Run, Stack};

/// A copy that is given a stack in place of each receipt.
#[derive(Default)]
pub(super) struct WithReceipts<R> {
    pub copy: R,
    /// `None` in a copy that has been reset, which takes no entries.
    pub files: Option<Arc<Files>>,
    pub arrived: Vec<Arc<Run>>,
}

impl<R: Restore> Replay for WithReceipts<R> {
    #[inline]
    fn replay(&mut self, entry: &[u8]) -> Result<(), Malformed> {
        let Some(receipt) = Entry::receipt_in(entry) else { return self.copy.replay(entry) };
        let files = self.files.as_ref().ok_or(Malformed)?;
        let stack = open_receipt(files, receipt).map_err(|error| {
            if error.kind() != ErrorKind::NotFound {
                files.report(error);
            }
            Malformed
        })?;
        self.arrived.extend_from_slice(stack.runs());
        self.copy.open_stack(stack)
    }

    fn mark_damaged(&mut self) {
        self.copy.mark_damaged();
    }

    fn is_consistent(&self) -> bool {
        self.copy.is_consistent()
    }
}

impl<R: Restore> Restore for WithReceipts<R> {
    fn open_stack(&mut self, stack: Stack) -> Result<(), Malformed> {
        self.copy.open_stack(stack)
    }
}
