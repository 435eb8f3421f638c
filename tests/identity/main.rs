//! Rules N1 and N2 on real nodes: who may found a cluster, and who may speak for a node.

mod copies;
mod founding;
mod racks;
mod site;
mod surroundings;
