//! One partition's keys in memory.
