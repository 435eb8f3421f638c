//! What real nodes tell an operator who is looking for a cause.

mod clients;
mod deploy;
mod hottest;
mod info;
mod metrics;
mod slow_log;
mod support;
