//! A place for an event loop whose turns the workers take.

use std::io;
use std::ops::ControlFlow;
use std::os::fd::OwnedFd;
use std::sync::{OnceLock, mpsc};

use parking_lot::Mutex;

use crate::event_loop::{AnyLoop, Turn};

#[derive(Default)]
pub struct LoopStage {
    descriptor: OnceLock<OwnedFd>,
    running: Mutex<Option<Running>>,
}

struct Running {
    event_loop: Box<dyn AnyLoop>,
    end: mpsc::Sender<io::Result<()>>,
}

impl LoopStage {
    /// False if another loop has the place.
    pub fn reserve(&self, descriptor: OwnedFd) -> bool {
        self.descriptor.set(descriptor).is_ok()
    }

    /// Returns where the loop's result will come.
    pub fn fill(&self, event_loop: Box<dyn AnyLoop>) -> mpsc::Receiver<io::Result<()>> {
        let (end, result) = mpsc::channel();
        *self.running.lock() = Some(Running { event_loop, end });
        result
    }

    /// Readable while the loop's sockets have events.
    pub fn descriptor(&self) -> Option<&OwnedFd> {
        self.descriptor.get()
    }

    /// `None` if there is no loop, or a thread that was replaced is still in its turn. That one rings
    /// afterwards.
    pub fn with<R>(&self, act: impl FnOnce(&mut dyn AnyLoop) -> R) -> Option<R> {
        self.running.try_lock()?.as_mut().map(|it| act(&mut *it.event_loop))
    }

    pub fn take_turn(&self, turn: Turn, is_readable: bool) {
        let mut running = self.running.lock();
        let Some(Running { event_loop, .. }) = &mut *running else { return };
        let result = event_loop.take(turn, is_readable);
        if let Some(Running { event_loop, end }) =
            running.take_if(|_| !matches!(result, Ok(ControlFlow::Continue(()))))
        {
            drop(event_loop);
            _ = end.send(result.map(drop));
        }
    }
}
