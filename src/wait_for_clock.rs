//! `braidstream wait-for-clock`: holds a node's start back until NTP has set the wall clock.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use braidstream_runtime::ntp::clock_offset;

use crate::terminal::warn;

/// Two machines must be within 60 ms of each other. This leaves 20 for their time servers' errors.
const MAX_OFFSET: Duration = Duration::from_millis(20);
const CHECK_INTERVAL: Duration = Duration::from_millis(100);
const WARNING_INTERVAL: Duration = Duration::from_secs(30);

pub fn run() -> Result<()> {
    let mut warned_at: Option<Instant> = None;
    loop {
        let reason = match clock_offset().context("cannot ask the kernel about the clock")? {
            Some(offset) if offset <= MAX_OFFSET => return Ok(()),
            Some(offset) => format!("it is {} ms off", offset.as_millis()),
            None => "no NTP daemon has heard a time server".into(),
        };
        if warned_at.is_none_or(|it| it.elapsed() >= WARNING_INTERVAL) {
            warn(&format!("waiting for the clock to be within {MAX_OFFSET:?}: {reason}"));
            warned_at = Some(Instant::now());
        }
        sleep(CHECK_INTERVAL);
    }
}
