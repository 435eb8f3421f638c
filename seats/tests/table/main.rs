//! One table, by examples and against a model.

mod behaviour;
mod databases;
mod eviction;
mod expiry;
mod model;
mod notes;
mod old_formats;
mod rows;
mod runs;
mod sizes;
mod support;
mod watches;
