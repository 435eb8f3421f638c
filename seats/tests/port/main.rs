//! The port over real sockets, in front of a small engine with real tables.

mod connections;
mod crowds;
mod data;
mod flow_control;
mod late_attempts;
mod libraries;
mod node;
mod order;
mod restricted_users;
mod scans;
mod topology;
