//! The name by which programs outside this workspace import [`Admin`]. It stays, wherever the code
//! behind it moves.

pub use braidstream_runtime::admin::*;
