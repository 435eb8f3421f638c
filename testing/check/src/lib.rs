//! Judges what clients sent and got back, for chaos runs and for the simulator.

pub mod replies;
