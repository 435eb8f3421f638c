//! A node's log. Standard error may be closed, full or blocked, and the node must not care.
//!
//! Only one thread writes to it. The others queue their lines, and drop them if the queue is full.
//! Admins' actions have room of their own there.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::io::{self, IsTerminal, Write};
use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use braidstream_config::LogFormat;
use crossbeam_channel::{Receiver, Sender, bounded, unbounded};
use nix::sys::signal::{SigSet, Signal};
use tracing::{Level, Metadata};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::MakeWriter;

/// How long an ending process waits for its last lines to be written.
const FLUSH_TIMEOUT: Duration = Duration::from_millis(500);

static QUEUE: OnceLock<Sender<Line>> = OnceLock::new();
static LOST_LINES: AtomicU64 = AtomicU64::new(0);
static PLAIN: Room = Room::new(2 << 20);
/// For about 100,000 lines.
static ACTIONS: Room = Room::new(16 << 20);

/// The bytes that one kind of line may still take in the queue.
struct Room(AtomicUsize);

impl Room {
    const fn new(bytes: usize) -> Self {
        Self(AtomicUsize::new(bytes))
    }

    fn take(&self, bytes: usize) -> bool {
        self.0.fetch_update(Relaxed, Relaxed, |free| free.checked_sub(bytes)).is_ok()
    }
}

struct Line {
    text: Vec<u8>,
    room: Option<&'static Room>,
    /// Dropped once the line is written, for a sender who waits for that.
    _receipt: Option<Sender<()>>,
}

/// Starts the writing thread, and sends panics' messages through it.
pub fn start_writer() -> io::Result<()> {
    let (queue, lines) = unbounded();
    std::thread::Builder::new().name("logger".into()).spawn(|| write_lines(lines))?;
    QUEUE.get_or_init(|| queue);
    std::panic::set_hook(Box::new(|panic| {
        let (thread, trace) = (std::thread::current(), Backtrace::capture());
        let text = format!("thread '{}' {panic}", thread.name().unwrap_or("<unnamed>"));
        let trace = Some(trace).filter(|it| it.status() == BacktraceStatus::Captured);
        if braidstream_node::panics::is_contained() {
            tracing::error!(panic = text, "the node goes on after a bug");
            trace.into_iter().for_each(log_in_background);
        } else {
            finish(format!("{text}\n{}", trace.map(|it| it.to_string()).unwrap_or_default()));
        }
    }));
    Ok(())
}

/// Looking up a backtrace's names can take a second, and requests wait for the thread that panicked.
fn log_in_background(trace: Backtrace) {
    let log = move || tracing::error!(backtrace = trace.to_string(), "where the bug was reached");
    std::thread::Builder::new().name("backtrace".into()).spawn(log).ok();
}

/// Sends `tracing`'s events to the writing thread.
pub fn subscribe(filter: &str, format: LogFormat) -> Result<()> {
    let filter = EnvFilter::try_new(filter).context("cannot understand --log")?;
    let logger = tracing_subscriber::fmt().with_env_filter(filter).with_writer(Queue);
    let logger = logger.log_internal_errors(false);
    match format {
        LogFormat::Text => logger.with_ansi(io::stderr().is_terminal()).init(),
        LogFormat::Json => logger.json().flatten_event(true).init(),
    }
    Ok(())
}

/// Writes `text` to standard error after every queued line. A node gives up if that takes long.
pub fn finish(text: String) {
    let Some(queue) = QUEUE.get() else { return drop(io::stderr().write_all(text.as_bytes())) };
    let (deadline, (receipt, written)) = (Instant::now() + FLUSH_TIMEOUT, bounded(0));
    if queue.send(Line { text: text.into(), room: None, _receipt: Some(receipt) }).is_ok() {
        written.recv_deadline(deadline).ok();
    }
}

fn write_lines(lines: Receiver<Line>) {
    // A write would raise these on a file at its size limit, and from a terminal's background.
    SigSet::from_iter([Signal::SIGXFSZ, Signal::SIGTTOU]).thread_block().ok();
    for line in &lines {
        line.room.inspect(|room| _ = room.0.fetch_add(line.text.len(), Relaxed));
        if io::stderr().write_all(&line.text).is_err() {
            LOST_LINES.fetch_add(1, Relaxed);
        } else if lines.is_empty()
            && let count @ 1.. = LOST_LINES.swap(0, Relaxed)
        {
            tracing::warn!(count, "lines of this log were lost: standard error did not take them");
        }
    }
}

struct Queue;

impl MakeWriter<'_> for Queue {
    type Writer = QueueWriter;

    fn make_writer(&self) -> QueueWriter {
        QueueWriter(&PLAIN)
    }

    /// The audit's other lines are refusals, which anybody can cause.
    fn make_writer_for(&self, event: &Metadata) -> QueueWriter {
        let is_action = event.target() == "audit" && *event.level() == Level::INFO;
        QueueWriter(if is_action { &ACTIONS } else { &PLAIN })
    }
}

/// `tracing` writes each event in one call.
struct QueueWriter(&'static Room);

impl Write for QueueWriter {
    fn write(&mut self, text: &[u8]) -> io::Result<usize> {
        let line = Line { text: text.into(), room: Some(self.0), _receipt: None };
        if !self.0.take(text.len()) || QUEUE.get().is_none_or(|queue| queue.send(line).is_err()) {
            LOST_LINES.fetch_add(1, Relaxed);
        }
        Ok(text.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
