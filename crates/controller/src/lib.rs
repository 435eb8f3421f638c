//! The cluster map and the decisions that change it, free of I/O.
