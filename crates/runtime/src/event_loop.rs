//! The links' and the port's work, cut into turns that any thread can take.

use std::io;
use std::ops::ControlFlow;
use std::time::Instant;

use braidstream_net::Poller;

/// What a thread does over and over: it waits on a [`Poller`], and deals with what that found.
pub trait EventLoop: Send + 'static {
    type Message;

    fn poller(&mut self) -> &mut Poller<Self::Message>;
    /// When it needs a turn even if nothing happens, as [`Poller::wait`] takes it.
    fn deadlines(&mut self) -> (Instant, Option<Instant>);
    /// Deals with the poller's events and messages, and breaks once the loop has ended. It must not wait.
    fn take_turn(&mut self) -> io::Result<ControlFlow<()>>;
    /// Only takes in what has come. A whole turn will follow, after the tables have done their part.
    fn take_input(&mut self) -> io::Result<ControlFlow<()>> {
        self.take_turn()
    }
}

/// An [`EventLoop`] with any kind of message.
pub trait AnyLoop: Send {
    /// Runs it on this thread, until it ends.
    fn run(&mut self) -> io::Result<()>;
    /// See [`Poller::descriptor`].
    fn descriptor(&mut self) -> io::Result<std::os::fd::OwnedFd>;
    /// When its next turn is due. Until then, a message makes its descriptor readable.
    fn prepare_to_sleep(&mut self, now: Instant) -> Instant;
    /// Ends that, so that messages cost no system call.
    fn mark_awake(&mut self);
    fn is_due(&mut self, now: Instant) -> bool;
    fn take(&mut self, turn: Turn, is_readable: bool) -> io::Result<ControlFlow<()>>;
}

#[derive(Clone, Copy)]
pub enum Turn {
    Input,
    Whole,
}

impl<L: EventLoop> AnyLoop for L {
    fn run(&mut self) -> io::Result<()> {
        loop {
            let (deadline, release) = self.deadlines();
            self.poller().wait(deadline, release)?;
            if self.take_turn()?.is_break() {
                return Ok(());
            }
        }
    }

    fn descriptor(&mut self) -> io::Result<std::os::fd::OwnedFd> {
        self.poller().descriptor()
    }

    fn prepare_to_sleep(&mut self, now: Instant) -> Instant {
        if self.poller().inbox().try_sleep() { next_deadline(self) } else { now }
    }

    fn mark_awake(&mut self) {
        self.poller().inbox().mark_awake();
    }

    fn is_due(&mut self, now: Instant) -> bool {
        !self.poller().inbox().is_empty() || next_deadline(self) <= now
    }

    fn take(&mut self, turn: Turn, is_readable: bool) -> io::Result<ControlFlow<()>> {
        self.poller().collect(is_readable)?;
        match turn {
            Turn::Input => self.take_input(),
            Turn::Whole => self.take_turn(),
        }
    }
}

fn next_deadline(event_loop: &mut impl EventLoop) -> Instant {
    let (deadline, release) = event_loop.deadlines();
    release.map_or(deadline, |release| release.min(deadline))
}
