//! Groups of nodes in one process, on real sockets and files.

mod cluster;
mod forgetting;
mod leadership;
mod membership;
mod pinned;
mod versions;
