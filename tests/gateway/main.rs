//! `braidstream gateway` in front of real nodes.

mod access;
mod commands;
mod databases;
mod edits;
mod faults;
mod functions;
mod listings;
mod memory;
mod one_order;
mod operating;
mod support;
mod waiting;
mod watches;
