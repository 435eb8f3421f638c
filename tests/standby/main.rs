//! Two clusters of real processes, of which one is the other's standby (rules B1 to B5).
//!
//! ```sh
//! cargo test --release --test standby -- --ignored --nocapture    # 100 switchovers; SEED picks others
//! ```

mod contents;
mod following;
mod promoting;
mod seeded;
mod sites;
mod switching;
mod traffic;
