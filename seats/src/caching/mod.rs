//! Client-side caching, for a process that is one node or one gateway (rules C1 to C3).
//!
//! A read's keys enter the [`registry`] before the read is sent to its partition. A table takes a key
//! out when it stages a change to it, and tells each [`Tracker`] that had it. Staging is the order in
//! which reads see changes, so every change that a read misses finds its keys there.
//!
//! To a node, each link of a gateway is one tracker. The gateway has a registry of its own.
//! See `journal/client-caching.md`.

mod custody;
pub(crate) mod registry;
mod tracker;

pub(crate) use custody::Custody;
pub(crate) use tracker::{Invalidated, Tracker};
