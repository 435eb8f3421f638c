//! Logs why connections end.

use std::io::{self, ErrorKind};
use std::sync::Mutex;
use std::time::{Duration, Instant};

const INTERVAL: Duration = Duration::from_secs(10);

/// A misconfigured peer retries many times a second, so warnings are spaced out.
pub struct Complaints {
    port: &'static str,
    last: Mutex<Option<Instant>>,
}

impl Complaints {
    pub fn new(port: &'static str) -> Self {
        Self { port, last: Mutex::new(None) }
    }

    /// Only [`ErrorKind::InvalidData`] is worth a warning.
    pub fn note(&self, peer: &str, cause: &io::Error) {
        let mut last = self.last.lock().expect("a panic aborts");
        let is_due = last.is_none_or(|last| last.elapsed() > INTERVAL);
        if cause.kind() == ErrorKind::InvalidData && is_due {
            *last = Some(Instant::now());
            tracing::warn!(peer, %cause, "refused a {} connection", self.port);
        } else {
            tracing::debug!(peer, %cause, "a {} connection ended", self.port);
        }
    }
}
