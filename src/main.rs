//! The `braidstream` program: one module for each subcommand.

// The macros panic if the reader has left. `terminal` has functions that do not.
#![warn(clippy::print_stdout, clippy::print_stderr)]

mod backup;
mod certs;
mod chaos;
mod demo;
mod dev;
mod drain;
mod export;
mod flush;
mod force;
mod found;
mod gateway;
mod hottest;
mod import;
mod init;
mod interrupts;
mod mend;
mod move_node;
mod node;
mod rebalance;
mod recover;
mod redundancy;
mod reset_clock;
mod restore;
mod seal;
mod standby;
mod status;
mod tail;
mod target;
mod terminal;
mod top;
mod tuning;
mod upgrade;
mod valkey;
mod verify;
mod vouch;
mod wait_for_clock;
mod waiting;

use std::process::ExitCode;

use anyhow::Context;
use clap::Parser;

#[global_allocator]
static ALLOCATOR: braidstream_runtime::memory::Allocator = braidstream_runtime::memory::Allocator;

/// Multiplexed partition replication, with a seat-hold store for Redis Cluster clients
#[derive(Parser)]
#[command(version)]
enum Command {
    /// Run an on-sale on 8 local nodes through a rebalance and a crash, and check every answer
    Demo(demo::Args),
    /// Run a local cluster in the foreground
    Dev(dev::Args),
    /// Run one node
    Node(braidstream_runtime::NodeArgs),
    /// Serve plain Redis clients at one address, and apply each write once through any failover
    Gateway(gateway::Args),
    /// Wait until NTP has brought this machine's clock within 20 ms of its time servers
    WaitForClock,
    /// Write the configs, certificates and passwords of a cluster, or add a node to them
    Init(init::Args),
    /// Reissue certificates, or replace the CA
    Certs(certs::Args),
    /// Found a new cluster, once all its founders are running
    Found(found::Args),
    /// Confirm that data folders of 0.5.0 or earlier are the cluster's current ones, so that it serves
    Upgrade(upgrade::Args),
    /// Show nodes, links, streams, lag and moves
    Status(status::Args),
    /// Watch the cluster live
    Top(top::Args),
    /// Even out placement, add or remove nodes, or cancel moves
    Rebalance(rebalance::Args),
    /// Move a node's actives to other copies, and keep them away
    Drain(drain::Args),
    /// Record a stopped node's new addresses
    Move(move_node::Args),
    /// Bring a node's time to the others', when too few nodes run to correct it
    ResetClock(reset_clock::Args),
    /// Bring back the partitions whose actives have bad blocks
    Mend(mend::Args),
    /// Compare all the copies of each partition
    Verify(verify::Args),
    /// Print committed changes as JSON lines, resuming from a saved position
    Tail(tail::Args),
    /// Copy the keys of a Valkey or Redis server or cluster into this one
    Import(import::Args),
    /// Copy the keys and functions of this cluster to an empty Valkey server or cluster
    Export(export::Args),
    /// Back up to a folder or to S3, once or continuously
    Backup(backup::Args),
    /// Fill an empty cluster from a backup, up to a chosen time
    Restore(restore::Args),
    /// Keep a second cluster as a copy of this one, and switch over to it
    Standby(standby::Args),
    /// Delete every key of the cluster
    Flush(flush::Args),
    /// State that restarted nodes' disks are intact, so that they go on without the missing nodes
    Vouch(vouch::Args),
    /// Stop serving before a whole move, so that the old hosts never serve again
    Seal(seal::Args),
    /// Start a new lineage from existing data folders: a drill, a whole move or a lost site
    Recover(recover::Args),
    /// Make waiting partitions elect an active, even though writes may be lost
    ForceElection(force::Args),
    /// Send load to any Redis Cluster, and check the answers
    Bench(braidstream_bench::BenchArgs),
    /// Break a local cluster under load, record what clients see, and check it
    Chaos(chaos::Args),
    /// Run the same load against Braidstream and Valkey in turn
    Compare(braidstream_bench::CompareArgs),
}

fn main() -> ExitCode {
    braidstream_runtime::exit_code(run(Command::parse()))
}

fn run(command: Command) -> anyhow::Result<()> {
    // Many commands have connections to every node, and `restore` and `import` from each thread.
    rlimit::increase_nofile_limit(u64::MAX).context("cannot raise the open-file limit")?;
    match command {
        Command::Demo(args) => time_load(|| demo::run(args)),
        Command::Dev(args) => dev::run(args),
        Command::Node(args) => node::run(args),
        Command::Gateway(args) => gateway::run(args),
        Command::WaitForClock => wait_for_clock::run(),
        Command::Init(args) => init::run(args),
        Command::Found(args) => found::run(args),
        Command::Upgrade(args) => upgrade::run(args),
        Command::Certs(args) => certs::run(args),
        Command::Status(args) => status::run(args),
        Command::Top(args) => top::run(args),
        Command::Rebalance(args) => rebalance::run(args),
        Command::Drain(args) => drain::run(args),
        Command::Move(args) => move_node::run(args),
        Command::ResetClock(args) => reset_clock::run(args),
        Command::Mend(args) => mend::run(args),
        Command::Verify(args) => verify::run(args),
        Command::Tail(args) => tail::run(args),
        Command::Import(args) => import::run(args),
        Command::Export(args) => export::run(args),
        Command::Backup(args) => backup::run(args),
        Command::Restore(args) => restore::run(args),
        Command::Standby(args) => standby::run(args),
        Command::Flush(args) => flush::run(args),
        Command::Vouch(args) => vouch::run(args),
        Command::Seal(args) => seal::run(args),
        Command::Recover(args) => recover::run(args),
        Command::ForceElection(args) => force::run(args),
        Command::Bench(args) => time_load(|| braidstream_bench::bench(args)),
        Command::Chaos(args) if args.times_load() => time_load(|| chaos::run(args)),
        Command::Chaos(args) => chaos::run(args),
        Command::Compare(args) => time_load(|| braidstream_bench::compare(args)),
    }
}

/// A load thread's stalls would count as the cluster's latency.
fn time_load(run: impl FnOnce() -> anyhow::Result<()>) -> anyhow::Result<()> {
    tuning::apply(braidstream_config::default_memory_limit())?;
    run()
}
