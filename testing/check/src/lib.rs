//! Judges what clients sent and got back, for chaos runs and for the simulator.
//!
//! Both go by one [`model`] of the commands, one rule for a hold's [`expiry`], and one for the
//! [`replies`] that refuse. They differ in how they learn the requests' order: a chaos run sees only
//! its clients, and must [`search`], while the simulator knows what was [`logged`].

pub mod collections;
pub mod expiry;
pub mod logged;
pub mod model;
pub mod replies;
mod resp;
pub mod search;
pub mod seats;
