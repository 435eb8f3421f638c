//! The Redis Cluster client port.
