//! The port over real sockets, in front of a small engine with real tables.

mod connections;
mod crowds;
mod data;
mod flow_control;
mod node;
mod scans;
mod topology;
