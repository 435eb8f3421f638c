//! What the port counts, for metrics and `INFO`.

use std::ops::Add;

/// Totals since the port started, except where noted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counters {
    /// Open now.
    pub connections: u64,
    pub connections_accepted: u64,
    /// Told that the connection limit is reached.
    pub connections_refused: u64,
    /// Closed because they held too much memory, or did not read their replies.
    pub connections_evicted: u64,
    pub requests: u64,
    /// With the node now.
    pub requests_in_flight: u64,
    pub protocol_errors: u64,
    pub auth_failures: u64,
    pub bytes_read: u64,
    pub bytes_written: u64,
}

impl Add for Counters {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            connections: self.connections + other.connections,
            connections_accepted: self.connections_accepted + other.connections_accepted,
            connections_refused: self.connections_refused + other.connections_refused,
            connections_evicted: self.connections_evicted + other.connections_evicted,
            requests: self.requests + other.requests,
            requests_in_flight: self.requests_in_flight + other.requests_in_flight,
            protocol_errors: self.protocol_errors + other.protocol_errors,
            auth_failures: self.auth_failures + other.auth_failures,
            bytes_read: self.bytes_read + other.bytes_read,
            bytes_written: self.bytes_written + other.bytes_written,
        }
    }
}
