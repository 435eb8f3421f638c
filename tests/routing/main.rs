//! What a client is told when its keys are elsewhere, or cannot be reached, on real nodes.

mod differences;
mod listings;
mod maps;
mod messages;
mod order;
mod recipes;
mod redirections;
mod watch_modes;
mod watches;
