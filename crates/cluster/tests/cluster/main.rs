//! Drives the map and the controller against a model of the nodes, in virtual time.

mod detection;
mod drain;
mod elections;
mod load;
mod map;
mod members;
mod memory;
mod model;
mod moves;
mod near_the_limit;
mod placement;
mod policy;
mod racks;
mod random;
mod slow_nodes;
mod stops;
