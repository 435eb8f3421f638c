//! The identity rules on real nodes: who may found a cluster or go on with it, and who may speak
//! for a node.

mod advice;
mod copies;
mod drill_folders;
mod fencing;
mod five_copies;
mod forcing;
mod founding;
mod heard_marks;
mod late_commands;
mod lost_site;
mod moves;
mod old_disks;
mod old_hosts;
mod operator;
mod racks;
mod refusals;
mod removed_founders;
mod restarts;
mod runbooks;
mod site;
mod stale_recoveries;
mod surroundings;
mod upgrade;
