//! `braidstream gateway` in front of real nodes.

mod access;
mod commands;
mod faults;
mod support;
mod waiting;
