//! The seat-hold store's commands, evaluated against one partition.
