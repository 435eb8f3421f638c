//! Two clusters of real processes, of which one is the other's standby (rules B1 to B5).
//!
//! ```sh
//! cargo test --release --test standby -- --ignored --nocapture    # 100 switchovers; SEED picks others
//! ```

mod bad_logs;
mod contents;
mod copying;
mod following;
#[expect(dead_code, reason = "the gateway's own tests use the rest")]
#[path = "../gateway/support.rs"]
mod gateway;
mod gateways;
mod late_requests;
mod mending;
mod promoting;
mod seeded;
mod sites;
mod subscribers;
mod switching;
mod traffic;
mod wholeness;
