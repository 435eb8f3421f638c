//! What a gateway's HTTP port says of it.

use std::collections::BTreeMap;

use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::Registry;

use crate::admin::Histogram;
use crate::admin::http::Status;
use crate::admin::metrics::{labelled, text_of};

/// The default is of one that has not reached its cluster yet.
#[derive(Default)]
pub struct GatewayStatus {
    pub is_stopping: bool,
    pub members: u64,
    /// Those that every thread has a link to.
    pub linked_members: u64,
    /// They have no active, or one that some thread has no link to.
    pub unreachable_partitions: u64,
    pub connections: u64,
    pub blocked_connections: u64,
    pub refused_connections: u64,
    pub evicted_connections: u64,
    pub requests: u64,
    pub open_requests: u64,
    pub reserved_reply_bytes: u64,
    pub error_replies: BTreeMap<String, u64>,
    pub request_times: Histogram,
    pub certificate_expires_at: Option<i64>,
}

impl Status for GatewayStatus {
    const NAME: &str = "gateway";

    fn metrics(&self) -> String {
        let mut registry = Registry::with_prefix("braidstream_gateway");
        for (name, help, value) in [
            ("ready", "Whether /ready succeeds", self.readiness().is_ok().into()),
            ("members", "Nodes in the cluster", self.members),
            ("linked_members", "Nodes that the gateway reaches", self.linked_members),
            (
                "unreachable_partitions",
                "Partitions whose requests wait",
                self.unreachable_partitions,
            ),
            ("client_connections", "Open client connections", self.connections),
            ("blocked_connections", "Those in a blocking command", self.blocked_connections),
            ("open_requests", "Requests that the nodes have yet to answer", self.open_requests),
            ("reserved_reply_bytes", "Large replies not yet sent", self.reserved_reply_bytes),
        ] {
            registry.register(name, help, ConstGauge::new(value as i64));
        }
        if let Some(end) = self.certificate_expires_at {
            let help = "When the certificate for clients ends";
            registry.register("certificate_expiry_timestamp_seconds", help, ConstGauge::new(end));
        }
        for (name, help, value) in [
            ("requests", "Requests read from clients", self.requests),
            ("refused_connections", "Connections past the limit", self.refused_connections),
            (
                "evicted_connections",
                "Connections closed for their memory",
                self.evicted_connections,
            ),
        ] {
            registry.register(name, help, ConstCounter::new(value));
        }
        let errors = labelled("kind", &self.error_replies);
        registry.register("error_replies", "Errors sent to clients", errors);
        let help = "From reading a request to having its reply";
        registry.register("request_duration_seconds", help, self.request_times);
        text_of(&registry)
    }

    /// One node's death must not take every gateway out of its balancer.
    fn readiness(&self) -> Result<Option<String>, String> {
        let Self { members, linked_members, unreachable_partitions: partitions, .. } = *self;
        if self.is_stopping {
            Err("is stopping".into())
        } else if members == 0 {
            Err("has not reached its cluster yet".into())
        } else if 2 * linked_members <= members {
            Err(format!("reaches only {linked_members} of {members} nodes"))
        } else {
            Ok((partitions > 0).then(|| format!("does not reach {partitions} partitions")))
        }
    }
}
