//! What the port counts, for metrics and `INFO`.

use std::ops::Add;

use braidstream_runtime::admin::Histogram;

/// The codes that are counted apart. A script can make up any other.
const ERROR_KINDS: [&str; 15] = [
    "MOVED",
    "TRYAGAIN",
    "UNAVAILABLE",
    "AMBIGUOUS",
    "LOADING",
    "OOM",
    "NOSCRIPT",
    "NOAUTH",
    "NOPERM",
    "WRONGPASS",
    "WRONGTYPE",
    "CROSSSLOT",
    "EXECABORT",
    "ERR",
    "OTHER",
];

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
    /// Connections that wait in a blocking command now.
    pub blocked: u64,
    pub protocol_errors: u64,
    pub auth_failures: u64,
    pub bytes_read: u64,
    pub bytes_written: u64,
    pub errors: ErrorCounts,
    pub request_times: Histogram,
}

/// Error replies, by the code that they start with.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ErrorCounts([u64; ERROR_KINDS.len()]);

impl ErrorCounts {
    /// Takes an encoded reply, which need not be an error.
    #[inline]
    pub(crate) fn count_reply(&mut self, reply: &[u8]) {
        if let Some(text) = reply.strip_prefix(b"-") {
            self.count(text);
        }
    }

    pub(crate) fn count(&mut self, text: impl AsRef<[u8]>) {
        let code = text.as_ref().split(u8::is_ascii_whitespace).next();
        let kind = ERROR_KINDS.iter().position(|kind| Some(kind.as_bytes()) == code);
        self.0[kind.unwrap_or(ERROR_KINDS.len() - 1)] += 1;
    }

    pub fn by_kind(self) -> impl Iterator<Item = (&'static str, u64)> {
        ERROR_KINDS.into_iter().zip(self.0)
    }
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
            blocked: self.blocked + other.blocked,
            protocol_errors: self.protocol_errors + other.protocol_errors,
            auth_failures: self.auth_failures + other.auth_failures,
            bytes_read: self.bytes_read + other.bytes_read,
            bytes_written: self.bytes_written + other.bytes_written,
            errors: ErrorCounts(std::array::from_fn(|it| self.errors.0[it] + other.errors.0[it])),
            request_times: self.request_times + other.request_times,
        }
    }
}
