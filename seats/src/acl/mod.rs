//! Users, and what each may do.
//!
//! The cluster's map holds each [`User`] as a list of rules. Every node turns those into
//! [`Accounts`], which its connections share. [`Permissions::check`] is the one place that says
//! whether a command may run: the port asks it before any handler, and so does a script's every call.

mod accounts;
pub mod catalog;
pub(crate) mod log;
mod permissions;
mod selector;
mod user;

pub(crate) use accounts::{Account, Accounts, Grant};
pub(crate) use permissions::{Denial, NameChecks, Permissions};
pub(crate) use selector::Selector;
pub(crate) use user::{User, WatchMode};
