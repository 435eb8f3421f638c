//! Waits for sockets, with a deadline that may be less than a millisecond away.

use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::sync::Arc;
use std::time::{Duration, Instant};

use mio::event::Event;
use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Registry, Token, Waker};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
    timerfd_settime,
};

use crate::mailbox::{Inbox, Outbox, mailbox};

const WAKER: Token = Token(usize::MAX);
const TIMER: Token = Token(usize::MAX - 1);
/// Few enough that what has been read is not kept waiting behind a long run of reads.
const EVENTS_PER_POLL: usize = 256;

/// An event loop's sockets, timer and mailbox.
pub struct Poller<M> {
    poll: Poll,
    events: Events,
    /// The poll's own timeout counts whole milliseconds.
    timer: OwnedFd,
    timer_set_for: Option<Instant>,
    inbox: Inbox<M>,
}

impl<M> Poller<M> {
    pub fn new() -> io::Result<(Outbox<M>, Self)> {
        let poll = Poll::new()?;
        let (outbox, inbox) = mailbox(Arc::new(Waker::new(poll.registry(), WAKER)?));
        let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
        let timer = timerfd_create(TimerfdClockId::Monotonic, flags)?;
        poll.registry().register(&mut SourceFd(&timer.as_raw_fd()), TIMER, Interest::READABLE)?;
        let events = Events::with_capacity(EVENTS_PER_POLL);
        Ok((outbox, Self { poll, events, timer, timer_set_for: None, inbox }))
    }

    pub fn registry(&self) -> &Registry {
        self.poll.registry()
    }

    pub fn inbox(&self) -> &Inbox<M> {
        &self.inbox
    }

    /// It is readable while a wait would find something. So one thread can wait for several pollers.
    pub fn descriptor(&self) -> io::Result<OwnedFd> {
        self.poll.registry().as_fd().try_clone_to_owned()
    }

    /// In place of a wait, for a caller that has looked whether the descriptor `is_readable`.
    pub fn collect(&mut self, is_readable: bool) -> io::Result<()> {
        self.events.clear();
        if is_readable { self.poll_for(Duration::ZERO) } else { Ok(()) }
    }

    /// Returns when a socket is ready or a message waits, and at the latest at `deadline`, give or
    /// take a millisecond, or exactly at `release`.
    pub fn wait(&mut self, deadline: Instant, release: Option<Instant>) -> io::Result<()> {
        let now = Instant::now();
        let is_due = deadline <= now || release.is_some_and(|release| release <= now);
        let may_sleep = !is_due && self.inbox.try_sleep();
        if let Some(release) = release.filter(|_| may_sleep && release != self.timer_set_for) {
            let it_value = Timespec::try_from(release - now).map_err(io::Error::other)?;
            let once = Itimerspec { it_value, it_interval: Timespec::default() };
            timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once)?;
            self.timer_set_for = Some(release);
        }
        self.poll_for(if may_sleep { deadline - now } else { Duration::ZERO })
    }

    fn poll_for(&mut self, timeout: Duration) -> io::Result<()> {
        let polled = self.poll.poll(&mut self.events, Some(timeout));
        self.inbox.mark_awake();
        polled.or_else(
            |error| if error.kind() == ErrorKind::Interrupted { Ok(()) } else { Err(error) },
        )
    }

    /// What the last wait found, on the caller's sockets.
    pub fn events(&self) -> impl Iterator<Item = &Event> {
        self.events.iter().filter(|event| ![WAKER, TIMER].contains(&event.token()))
    }
}
