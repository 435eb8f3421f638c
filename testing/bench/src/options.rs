//! What a run does, as flags and as a library struct.

use std::ops::RangeInclusive;
use std::time::Duration;

use clap::{Args, FromArgMatches, ValueEnum, value_parser};
use serde::{Deserialize, Serialize};

use crate::client::{Client, Trust};

const LONGEST_HOLD_SECONDS: u32 = 3_600;

/// The traffic that a run sends. Each definition is fixed, so that figures stay comparable.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum WorkloadName {
    /// Buyers hold 1 to 4 seats, then confirm them, release them or let them expire
    OnSale,
    /// On-sale in which some holds are made by MULTI, MSETNX and PEXPIRE, some are extended, and
    /// some last 10 minutes
    VariedSale,
    /// On-sale at 20,000 writes/s for 12 minutes, with holds of 5 to 10 minutes
    LongHolds,
    /// SET with 100-byte values, Zipf 0.99 over 4 million keys
    Plain,
    /// On-sale, with 95% of the buyers in 4 sections
    HotPartitions,
    /// INCR on one key
    Counter,
    /// On-sale over 512 connections a node, without pipelining
    ManyConnections,
    /// Plain, with one value in 1,000 of 256 KiB
    LargeValues,
    /// On-sale, after placing a million holds that all expire 15 s after the run began
    MassExpiry,
    /// On-sale that starts at its full rate after 3 idle seconds
    Jump,
    /// On-sale, with 90% of the requests reads or refused holds; --rate counts all of them
    MostlyReads,
    /// On-sale, with holds made by a Lua script
    Lua,
    /// Lua over 10,000 connections a node, without pipelining
    Crowd,
    /// Plain at 20 writes/s, for the latency of one write on an idle cluster
    Idle,
}

impl WorkloadName {
    pub(crate) fn sells_seats(self) -> bool {
        !matches!(self, Self::Plain | Self::LargeValues | Self::Idle | Self::Counter)
    }
}

/// The settings of one run. `Options::default()` has the flags' defaults.
#[derive(Args, Clone, Debug)]
pub struct Options {
    /// Any node's client address, or several, of which one must answer
    #[arg(long, value_name = "HOST:PORT,...", env = "BRAIDSTREAM_NODE")]
    #[arg(default_value = "127.0.0.1:7000")]
    pub node: String,

    /// The client password [default: from --password-file, or else BRAIDSTREAM_PASSWORD]
    #[arg(long)]
    pub password: Option<String>,

    /// Use TLS, trusting this CA certificate
    #[arg(long, value_name = "FILE", env = "BRAIDSTREAM_CA")]
    pub ca: Option<Trust>,

    /// The traffic to send
    #[arg(long, value_enum, default_value = "on-sale", ignore_case = true)]
    pub workload: WorkloadName,

    /// Writes a second, arriving at random whatever the answers do [default: flat out]
    #[arg(long, value_parser = value_parser!(u64).range(1..=100_000_000))]
    pub rate: Option<u64>,

    /// Seconds of measured load
    #[arg(long, default_value_t = 10, value_parser = value_parser!(u32).range(1..=86_400))]
    #[arg(default_value_if("workload", "mass-expiry", "20"))]
    #[arg(default_value_if("workload", "long-holds", "720"))]
    pub duration: u32,

    /// Seconds of load before the measured ones
    #[arg(long, default_value_t = 0, value_parser = value_parser!(u32).range(..=3_600))]
    pub warmup: u32,

    /// Chooses the keys and values. A cluster must not have seen it before [default: random]
    #[arg(long)]
    pub seed: Option<u64>,

    /// Load threads [default: enough for the rate, up to a quarter of the cores, or half unpipelined]
    #[arg(long, value_parser = value_parser!(u32).range(1..=256))]
    pub threads: Option<u32>,

    /// Connections to each node [default: 16; 64 with --waitaof]
    #[arg(long, value_parser = value_parser!(u32).range(1..=10_000))]
    pub connections: Option<u32>,

    /// Most requests in flight on one connection [default: 1024]
    #[arg(long, value_parser = value_parser!(u32).range(1..=65_536))]
    pub pipeline: Option<u32>,

    /// Least microseconds between a thread's sends. Raise it where packets are dear
    #[arg(long, default_value_t = 400, value_parser = value_parser!(u32).range(..=100_000))]
    pub pace_us: u32,

    /// Requests kept in flight when running flat out
    #[arg(long, default_value_t = 32_768, value_parser = value_parser!(u32).range(1..=1_000_000))]
    pub in_flight: u32,

    /// On-sale: spread all the buyers evenly over the sections that are nearest to these slots
    #[arg(long, value_name = "SLOTS", value_delimiter = ',')]
    #[arg(value_parser = value_parser!(u16).range(..16384))]
    pub hot_slots: Vec<u16>,

    /// On-sale: how long holds last. Buyers decide after 4% to 40% of MIN
    /// [default: 5..10; 300..600 for long-holds]
    #[arg(long, value_name = "MIN..MAX", value_parser = parse_hold_seconds)]
    pub hold_seconds: Option<RangeInclusive<u32>>,

    /// On-sale: make other events and sections the popular ones this often [default: never]
    #[arg(long, value_name = "SECONDS", value_parser = value_parser!(u32).range(1..=86_400))]
    #[arg(conflicts_with = "hot_slots")]
    pub shift_every: Option<u32>,

    /// On-sale: first sell this many seats, evenly over the sections. They are checked too
    #[arg(long, value_name = "COUNT", default_value_t = 0)]
    pub sold_seats: u64,

    /// Do not measure the replicas' lag. That takes stale reads
    #[arg(long)]
    pub no_lag_probes: bool,

    /// For Valkey: follow each batch with WAITAOF 1 1, and count its writes when that returns
    #[arg(long)]
    pub waitaof: bool,

    /// Percentage of the keys to read back and check at the end
    #[arg(long, value_name = "PERCENT", default_value_t = 100)]
    #[arg(value_parser = value_parser!(u32).range(..=100))]
    pub read_back: u32,

    /// Report this long after the load at the latest, and fail if the checks are not through
    #[arg(long, value_name = "SECONDS")]
    pub finish_within: Option<u32>,

    /// Start the load at this Unix time, to line up runs on several machines
    #[arg(long, value_name = "SECONDS")]
    pub start_at: Option<u64>,
}

impl Options {
    pub(crate) fn client(&self, timeout: Duration) -> Client {
        Client::new(self.password.clone(), timeout).trusting(self.ca.clone())
    }
}

fn parse_hold_seconds(text: &str) -> Result<RangeInclusive<u32>, String> {
    let parse = |(min, max): (&str, &str)| Some(min.parse().ok()?..=max.parse().ok()?);
    let range = text.split_once("..").and_then(parse);
    range
        .filter(|it| !it.is_empty() && *it.start() > 0 && *it.end() <= LONGEST_HOLD_SECONDS)
        .ok_or(format!("give a range such as 30..60, within 1..{LONGEST_HOLD_SECONDS}"))
}

impl Default for Options {
    fn default() -> Self {
        let flags = Self::augment_args(clap::Command::new("bench"));
        // The variables describe the operator's cluster, not one that the caller has started.
        let matches = flags.mut_args(|flag| flag.env(None)).get_matches_from(["bench"]);
        Self::from_arg_matches(&matches).expect("every flag has a default")
    }
}

#[cfg(test)]
mod tests {
    use std::env;
    use std::process::Command;

    use super::*;

    #[test]
    fn the_holds_seconds_are_a_range_that_is_not_empty() {
        assert_eq!(parse_hold_seconds("30..60"), Ok(30..=60));
        assert_eq!(parse_hold_seconds("8..8"), Ok(8..=8));
        for bad in ["", "30", "60..30", "0..5", "5..", "1..3601", "1.5..2", "-1..2"] {
            assert!(parse_hold_seconds(bad).is_err(), "{bad}");
        }
    }

    #[test]
    fn the_defaults_ignore_the_variables_of_the_admin_commands() {
        const ELSEWHERE: &str = "127.0.0.1:1";
        if env::var("BRAIDSTREAM_NODE").as_deref() == Ok(ELSEWHERE) {
            let options = Options::default();
            assert!(options.node != ELSEWHERE && options.ca.is_none());
            return;
        }
        // A process with threads cannot safely set its own variables.
        let mut again = Command::new(env::current_exe().unwrap());
        again.arg("the_defaults_ignore_the_variables_of_the_admin_commands");
        again.env("BRAIDSTREAM_NODE", ELSEWHERE).env("BRAIDSTREAM_CA", "no-such-ca.pem");
        let said = String::from_utf8(again.output().unwrap().stdout).unwrap();
        assert!(said.contains(" 1 passed"), "{said}");
    }
}
