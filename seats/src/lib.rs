//! The seat-hold store: RESP, tables, commands, Lua and the client port.

pub mod acl;
mod application;
mod blocking;
pub mod bulk;
mod caching;
pub mod commands;
mod cpu_timer;
mod database;
mod functions;
pub mod gateway;
mod look_ahead;
pub mod port;
mod pubsub;
pub mod rdb;
pub mod resp;
mod rules;
pub mod standing;
mod stats;
pub mod table;

pub use application::{Seats, Tag};
pub use database::Database;
pub use pubsub::key_events::{Event, KeyEvents};
