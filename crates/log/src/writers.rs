//! Hears from the kernel which process has written to a file.
//!
//! A file's time of change cannot tell another program's write from the store's own beside it.

use std::fs::File;
use std::path::Path;

use nix::libc::FAN_REPORT_FID;
use nix::sys::fanotify::{EventFFlags, Fanotify, FanotifyEvent, InitFlags, MarkFlags, MaskFlags};

#[derive(Debug)]
pub(crate) struct Writers(Fanotify);

impl Writers {
    /// `None` if the kernel will not tell: before Linux 5.13, and in many containers.
    pub fn listen() -> Option<Self> {
        // Only a listener that asks for file ids needs no privilege.
        let unprivileged = InitFlags::from_bits_retain(FAN_REPORT_FID);
        let flags = unprivileged | InitFlags::FAN_CLOEXEC | InitFlags::FAN_NONBLOCK;
        Fanotify::init(flags, EventFFlags::O_RDONLY).ok().map(Self)
    }

    /// A file system that has no file ids refuses, and its files have only their times checked.
    pub fn set_watched(&self, file: &File, is_watched: bool) {
        let change = if is_watched { MarkFlags::FAN_MARK_ADD } else { MarkFlags::FAN_MARK_REMOVE };
        _ = self.0.mark(change, MaskFlags::FAN_MODIFY, file, None::<&Path>);
    }

    /// Whether another process has written to a watched file since the last call.
    pub fn take_foreign_write(&self) -> bool {
        let is_foreign = |event: &FanotifyEvent| {
            event.mask().contains(MaskFlags::FAN_MODIFY)
                && event.pid().cast_unsigned() != std::process::id()
        };
        // The kernel keeps one event for each file and process, so one read finds nearly all.
        self.0.read_events().is_ok_and(|events| events.iter().any(is_foreign))
    }
}
