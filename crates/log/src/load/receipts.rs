//! Replays the [receipts](crate::intake) of runs that arrived as files.

use std::io::ErrorKind;
use std::sync::Arc;

use braidstream_replication::Malformed;
use braidstream_replication::journal::{Entry, Replay, Standing};

use super::Restore;
use crate::files::Files;
use crate::intake::{keep_file_of, open_receipt};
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
        if self.is_stand_in() {
            return keep_file_of(files, receipt);
        }
        let stack = match open_receipt(files, receipt) {
            Ok(stack) => stack,
            Err(error) if error.kind() == ErrorKind::NotFound => return Err(Malformed),
            Err(error) => {
                files.report(error);
                keep_file_of(files, receipt)?;
                self.stand_in();
                return if self.is_stand_in() { Ok(()) } else { Err(Malformed) };
            }
        };
        self.arrived.extend_from_slice(stack.runs());
        self.copy.open_stack(stack)
    }

    fn salvage(&mut self, entry: Option<&[u8]>) {
        self.copy.salvage(entry);
    }

    fn forget_salvage(&mut self) {
        self.copy.forget_salvage();
    }

    fn mark_damaged(&mut self) {
        self.copy.mark_damaged();
    }

    fn stand_in(&mut self) {
        self.copy.stand_in();
    }

    fn is_stand_in(&self) -> bool {
        self.copy.is_stand_in()
    }

    fn standing(&self) -> Option<Standing> {
        self.copy.standing()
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
