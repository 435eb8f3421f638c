//! `braidstream import`, from real Valkey servers.

mod copying;
mod refusals;
mod rig;
mod valkey;
