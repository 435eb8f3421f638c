//! Rules N1 to N4 on real nodes: who may found a cluster or go on with it, and who may speak for a node.

mod copies;
mod drill_folders;
mod forcing;
mod founding;
mod late_commands;
mod lost_site;
mod old_disks;
mod racks;
mod removed_founders;
mod site;
mod surroundings;
