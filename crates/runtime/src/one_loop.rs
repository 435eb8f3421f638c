//! Has one thread carry the links and the port, as well as run the tables (`journal/one-loop.md`).
//!
//! A request then crosses no thread but the log's. The thread is the shard's leader, so one that is
//! held up by a slow job, or by a slow turn of the port, is [replaced](crate::table_threads) as usual.

use std::io;
use std::ops::ControlFlow;
use std::os::fd::OwnedFd;
use std::sync::{OnceLock, mpsc};
use std::time::Instant;

use parking_lot::Mutex;
use rustix::event::{EventfdFlags, PollFd, PollFlags, Timespec, eventfd, poll};
use rustix::io::Errno;

use crate::event_loop::{AnyLoop, Turn};
use crate::watchdog::Watchdog;

pub struct OneLoop {
    pub links: Guest,
    pub port: Guest,
    pub watchdog: Watchdog,
    /// Readable once it has been rung.
    bell: OwnedFd,
}

/// Which loops have events on their sockets.
#[derive(Clone, Copy, Default)]
pub struct Readable {
    pub links: bool,
    pub port: bool,
}

impl OneLoop {
    pub fn new() -> io::Result<Self> {
        let bell = eventfd(0, EventfdFlags::NONBLOCK | EventfdFlags::CLOEXEC)?;
        Ok(Self {
            links: Guest::default(),
            port: Guest::default(),
            watchdog: Watchdog::new()?,
            bell,
        })
    }

    /// Ends the current [`Self::wait`], or else the next.
    pub fn ring(&self) {
        // It fails only if it has been rung 2^64 times.
        _ = rustix::io::write(&self.bell, &1u64.to_ne_bytes());
    }

    /// Has the leader take a loop's turns, and waits until that loop ends. If the place is taken, as
    /// it is for a second port thread, the loop runs on this thread.
    pub fn run(&self, place: &Guest, mut event_loop: Box<dyn AnyLoop>) -> io::Result<()> {
        if place.descriptor.set(event_loop.descriptor()?).is_err() {
            return event_loop.run();
        }
        let (end, result) = mpsc::channel();
        *place.running.lock() = Some(Running { event_loop, end });
        self.ring();
        result.recv().expect("a leader never exits")
    }

    /// Returns when either loop needs a turn, the bell has rung, or `deadline` has come.
    pub fn wait(&self, deadline: Instant) -> Readable {
        let (guests, now) = ([&self.links, &self.port], Instant::now());
        let mut descriptors = [&self.bell; 3].map(|it| PollFd::new(it, PollFlags::empty()));
        descriptors[2] = PollFd::new(&self.bell, PollFlags::IN);
        let mut until = deadline;
        for (guest, descriptor) in guests.iter().zip(&mut descriptors) {
            if let Some(due) = guest.with(|it| it.prepare_to_sleep(now)) {
                let own = guest.descriptor.get().expect("it is set first");
                (until, *descriptor) = (until.min(due), PollFd::new(own, PollFlags::IN));
            }
        }
        let timeout = Timespec::try_from(until.saturating_duration_since(now)).ok();
        match poll(&mut descriptors, timeout.as_ref()) {
            Ok(_) | Err(Errno::INTR) => {}
            Err(error) => panic!("cannot poll the sockets: {error}"),
        }
        guests.iter().for_each(|guest| _ = guest.with(|it| it.mark_awake()));
        let [links, port, is_rung] = descriptors.map(|it| !it.revents().is_empty());
        if is_rung {
            _ = rustix::io::read(&self.bell, &mut [0; 8]);
        }
        Readable { links, port }
    }
}

/// A place for a loop whose turns the leader takes.
#[derive(Default)]
pub struct Guest {
    descriptor: OnceLock<OwnedFd>,
    running: Mutex<Option<Running>>,
}

struct Running {
    event_loop: Box<dyn AnyLoop>,
    end: mpsc::Sender<io::Result<()>>,
}

impl Guest {
    /// `None` if there is no loop, or a former leader is still in its turn. That one rings afterwards.
    fn with<R>(&self, act: impl FnOnce(&mut dyn AnyLoop) -> R) -> Option<R> {
        self.running.try_lock()?.as_mut().map(|it| act(&mut *it.event_loop))
    }

    pub fn is_due(&self) -> bool {
        self.with(|it| it.is_due(Instant::now())) == Some(true)
    }

    pub fn take(&self, turn: Turn, is_readable: bool) {
        let Some(mut running) = self.running.try_lock() else { return };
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
