//! Real nodes that are alive but unwell. These check placement and status; `chaos sick` checks speed.

mod alone;
mod boot_record;
mod commands;
mod distance;
mod faults;
mod heavy_writers;
mod lasting_overload;
mod slow_lines;
mod under_load;
