//! Records clients' histories under faults, and checks them.
