//! Real nodes that are alive but unwell. These check placement and status; `chaos sick` checks speed.

mod alone;
mod commands;
mod distance;
mod faults;
mod rig;
mod slow_lines;
