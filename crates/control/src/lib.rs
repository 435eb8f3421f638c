//! Runs the controller on an embedded Raft group.
