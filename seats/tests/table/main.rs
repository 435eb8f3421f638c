//! One table, by examples and against a model.

mod behaviour;
mod model;
mod support;
