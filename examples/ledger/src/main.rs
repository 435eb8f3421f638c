//! A replicated ledger that keeps itself on disk. docs/embedding.md is the guide to it.

mod command;
mod contents;
mod database;
mod table;

use std::process::ExitCode;

use braidstream_runtime::{NodeArgs, SimplePort, exit_code};
use clap::Parser;

use crate::database::Database;
use crate::table::Ledger;

/// A replicated ledger. Manage its cluster with the `braidstream` program
#[derive(Parser)]
#[command(name = "ledger")]
enum Program {
    /// Run one node
    Node(NodeArgs),
}

fn main() -> ExitCode {
    let Program::Node(args) = Program::parse();
    // Huge pages speed up large tables in memory. Here they would only add about 60 MB.
    rustix::thread::disable_transparent_huge_pages(true).ok();
    exit_code(args.run(
        |config| Ok(Ledger(Database::open(config)?.into())),
        |context| SimplePort::open(context, command::route),
    ))
}
