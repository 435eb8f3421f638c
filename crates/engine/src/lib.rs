//! One node's data path, free of I/O.
