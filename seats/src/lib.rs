//! The seat-hold store: RESP, tables, commands, Lua and the client port.

pub mod commands;
pub mod port;
pub mod resp;
pub mod table;
