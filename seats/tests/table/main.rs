//! One table, by examples and against a model.

mod behaviour;
mod large_hashes;
mod model;
mod support;
