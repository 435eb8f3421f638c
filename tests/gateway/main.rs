//! `braidstream gateway` in front of real nodes.

mod access;
mod commands;
mod databases;
mod faults;
mod functions;
mod listings;
mod memory;
mod operating;
mod support;
mod waiting;
