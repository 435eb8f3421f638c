//! Times a connection's requests, a turn's worth at once, by clock readings that the loop has anyway.

use std::collections::VecDeque;
use std::time::Instant;

use braidstream_replication::prefetch::prefetch;
use braidstream_runtime::admin::Histogram;

use crate::port::output::Output;

/// The turns that have replies to come, oldest first.
#[derive(Default)]
pub(crate) struct Stopwatch(VecDeque<Turn>);

struct Turn {
    began: Instant,
    /// The sequence number after its last request.
    end: u32,
    /// Its requests to partitions that have not been timed.
    requests: u32,
}

impl Stopwatch {
    #[inline]
    pub fn prefetch(&self) {
        prefetch(self.0.as_slices().0.as_ptr());
    }

    /// The latest `requests` were read at `began`.
    pub fn start(&mut self, requests: u32, output: &Output, began: Instant) {
        if requests > 0 {
            self.0.push_back(Turn { began, end: output.next_sequence(), requests });
        }
    }

    /// Records the requests whose replies wait for nothing but the socket.
    pub fn stop(&mut self, output: &Output, times: &mut Histogram, now: Instant) {
        let first_open = output.next_sequence().wrapping_sub(output.open_requests() as u32);
        while let Some(turn) = self.0.front_mut() {
            let open = turn.end.wrapping_sub(first_open).cast_signed().max(0).cast_unsigned();
            if open < turn.requests {
                times.record(now - turn.began, (turn.requests - open).into());
                turn.requests = open;
            }
            if open > 0 {
                return;
            }
            self.0.pop_front();
        }
    }
}
