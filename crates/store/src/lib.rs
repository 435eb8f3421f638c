//! The shared log, checkpoints and loading.
