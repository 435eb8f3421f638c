//! How `import` and `export` talk to a Valkey or Redis server.

mod clocks;
mod info;
mod login;
mod server;
pub mod writes;

pub use self::clocks::{compare_clocks, live_node};
pub use self::info::Info;
pub use self::login::{Login, Way};
pub use self::server::{Server, page_in, time_in};
