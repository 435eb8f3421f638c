//! A place for an event loop whose turns the workers take.

use std::io;
use std::ops::ControlFlow;
use std::os::fd::OwnedFd;
use std::sync::{OnceLock, mpsc};

use parking_lot::Mutex;

use super::bell::Bell;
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

/// Gives the loop the first empty one of `places`, and waits until it ends. If there is none, the
/// loop runs on this thread.
pub fn run(places: &[LoopStage], bell: &Bell, mut event_loop: Box<dyn AnyLoop>) -> io::Result<()> {
    for place in places {
        if place.descriptor.set(event_loop.descriptor()?).is_ok() {
            let (end, result) = mpsc::channel();
            *place.running.lock() = Some(Running { event_loop, end });
            bell.ring();
            return result.recv().expect("the workers never exit");
        }
    }
    event_loop.run()
}

impl LoopStage {
    /// Readable while the loop's sockets have events.
    pub fn descriptor(&self) -> Option<&OwnedFd> {
        self.descriptor.get()
    }

    /// `None` if there is no loop, or it is in a turn.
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
