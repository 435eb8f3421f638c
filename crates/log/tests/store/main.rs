//! The store's tests, in one binary because they share a model.

mod bad_layers;
mod bad_sectors;
mod damage;
mod fallbacks;
mod folder;
mod late_rounds;
mod model;
mod power_loss;
mod rounds;
mod stacks;
mod sync_marks;
mod writing;
