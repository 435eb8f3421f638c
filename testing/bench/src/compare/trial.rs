//! One run of one contender at one rate, on a fresh cluster.

use std::path::Path;
use std::sync::mpsc::channel;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use braidstream_local::PortBlock;
use rustix::thread::CpuSet;

use super::braidstream::Braidstream;
use super::cores::Program;
use super::results::{Cost, Event, Run};
use super::servers::{Servers, Usage};
use super::valkey::{self, Valkey};
use super::{CompareArgs, Contender, FLAT_OUT};
use crate::command::Interrupt;
use crate::load::Load;
use crate::options::{Options, WorkloadName};
use crate::plan::Plan;
use crate::report::{Report, Second};

/// Valkey's default of 15 s avoids false failovers, but would be unfair when one is timed.
const QUICK_FAILOVER: &str = "cluster-node-timeout 1000";

pub(super) struct Trial<'a> {
    pub args: &'a CompareArgs,
    pub contender: Contender,
    /// The servers', if they are confined.
    pub cores: Option<CpuSet>,
    pub rate: u64,
    pub repeat: u32,
}

impl Trial<'_> {
    pub fn run(&self, interrupt: &Interrupt) -> Result<Run> {
        let nodes = valkey::NODES as u32;
        let claim = |base| PortBlock::claim(base, nodes);
        let mut ports = self.args.base_port.map_or_else(|| PortBlock::find(nodes), claim)?;
        let base_port = ports.hand_over();
        let dir = tempfile::Builder::new().prefix("compare-").tempdir_in(&self.args.dir)?;
        let mut servers = self.start(dir.path(), base_port)?;
        let (report, cost, events) = self.measure(&mut *servers, base_port, interrupt)?;
        let met_bound = report.total.p99_ms <= self.args.p99_ms.into()
            && report.measured_seconds == self.args.duration
            && report.verdict().is_ok();
        let Self { contender, rate, repeat, .. } = *self;
        Ok(Run { contender, rate, repeat, met_bound, cost, events, report })
    }

    fn start(&self, dir: &Path, base_port: u16) -> Result<Box<dyn Servers>> {
        let program = Program { path: self.args.program(self.contender)?, cores: self.cores };
        if self.contender != Contender::Valkey {
            return Ok(Box::new(Braidstream::start(&program, dir, base_port)?));
        }
        let config = self.args.timeline.then(|| QUICK_FAILOVER.to_owned()).into_iter();
        let config: Vec<_> = config.chain(self.args.valkey_config.clone()).collect();
        Ok(Box::new(Valkey::start(&program, dir, base_port, &config)?))
    }

    fn options(&self, base_port: u16) -> Options {
        let args = self.args;
        let mut options = Options {
            node: format!("127.0.0.1:{base_port}"),
            password: None,
            workload: args.workload,
            rate: (self.rate != FLAT_OUT).then_some(self.rate),
            pipeline: args.pipeline,
            connections: args.connections,
            duration: args.duration,
            warmup: if args.workload == WorkloadName::Jump { 0 } else { args.warmup },
            read_back: args.read_back,
            ..Options::default()
        };
        if self.contender == Contender::Valkey {
            options.waitaof = true;
            options.connections = args.valkey_connections.or(args.connections);
            options.pace_us = args.valkey_pace_us.unwrap_or(options.pace_us);
        }
        options
    }

    fn measure(
        &self,
        servers: &mut dyn Servers,
        base_port: u16,
        interrupt: &Interrupt,
    ) -> Result<(Report, Option<Cost>, Vec<Event>)> {
        let options = self.options(base_port);
        let unmeasured = Plan::new(options.clone()).unmeasured_seconds();
        let (sender, seconds) = channel();
        let load = Load::start(options, move |second| drop(sender.send(second.clone())))?;
        let mut script = Script { began: Instant::now(), events: Vec::new() };
        let mut first = Sample::take(servers)?;
        let (mut last, mut slow_seconds) = (first, 0.0);
        for second in seconds {
            if interrupt.is_raised() {
                load.stop();
            } else if second.second <= unmeasured {
                first = Sample::take(servers)?;
            } else if self.args.timeline {
                script.play(servers, second.second - unmeasured, self.args.duration)?;
            } else {
                last = Sample::take(servers)?;
                slow_seconds += self.least_slow_share(&second);
                // A search need not sit through a run that can no longer meet the bound.
                let is_lost = slow_seconds > 0.01 * f64::from(self.args.duration);
                if is_lost && self.args.rates(self.contender).is_empty() {
                    load.stop();
                }
            }
        }
        let report = load.finish()?;
        ensure!(!interrupt.is_raised(), "interrupted");
        let cost = (!self.args.timeline).then(|| last.cost_since(&first, report.total.writes));
        Ok((report, cost, script.events))
    }

    /// The share of a second's requests that were certainly slower than the bound.
    fn least_slow_share(&self, second: &Second) -> f64 {
        if second.figures.p50_ms > self.args.p99_ms.into() { 0.5 } else { 0.0 }
    }
}

#[derive(Clone, Copy)]
struct Sample {
    servers: Usage,
    load: Usage,
}

impl Sample {
    fn take(servers: &dyn Servers) -> Result<Self> {
        Ok(Self { servers: Usage::of(&servers.pids())?, load: Usage::of(&[std::process::id()])? })
    }

    fn cost_since(&self, first: &Self, writes: u64) -> Cost {
        let per_write_us = |from: Usage, to: Usage| {
            (to.cpu_seconds - from.cpu_seconds) * 1e6 / writes.max(1) as f64
        };
        Cost {
            server_cpu_us_per_write: per_write_us(first.servers, self.servers),
            load_cpu_us_per_write: per_write_us(first.load, self.load),
            server_memory_bytes: self.servers.resident_bytes,
        }
    }
}

/// The rebalance, the crash and the restart. Each waits for the one before it.
struct Script {
    began: Instant,
    events: Vec<Event>,
}

impl Script {
    fn play(&mut self, servers: &mut dyn Servers, second: u32, duration: u32) -> Result<()> {
        if second == duration / 6 {
            self.note("rebalance");
            servers.rebalance().context("cannot rebalance")?;
            self.note("rebalanced");
        } else if second == duration / 2 {
            self.note("kill");
            servers.kill_victim()?;
        } else if second == duration * 2 / 3 {
            self.note("restart");
            servers.restart_victim()?;
        }
        Ok(())
    }

    fn note(&mut self, what: &'static str) {
        self.events.push(Event { what, at_s: self.began.elapsed().as_secs_f64() });
    }
}
