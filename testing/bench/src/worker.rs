//! One load thread: it connects, prepares, sends its share of the load, and reads back.

use std::collections::BTreeMap;
use std::mem::take;
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rand_distr::Exp1;

use crate::client::{NodeIndex, SlotMap};
use crate::figures::Figures;
use crate::late::LateWrites;
use crate::ledger::{Ledger, LongestWait, millis};
use crate::plan::Plan;
use crate::pool::Pool;
use crate::report::{Checks, Outage, Second};
use crate::workload::Workload;

pub(crate) const SECOND_US: u64 = 1_000_000;
const SWEEP_EVERY_US: u64 = 10_000;
const CONNECT_PATIENCE_US: u64 = 3 * SECOND_US;
/// Long enough for a whole cluster to restart and load.
const READ_BACK_PATIENCE_US: u64 = 120 * SECOND_US;
/// Requests in flight from one thread while it prepares or reads back.
const BULK_WINDOW: usize = 2048;
/// A thread that has fallen behind still reads its replies this often.
const MAX_ARRIVALS_PER_TURN: usize = 8192;

/// What a thread knows only at its end.
#[derive(Default)]
pub(crate) struct Closing {
    /// The requests that were still open after the last second.
    pub stragglers: Figures,
    pub checks: Checks,
    /// For each second, the warm-up included.
    pub late_writes: Vec<u64>,
    pub outages: BTreeMap<String, Outage>,
    pub busy: f64,
}

/// A Poisson process.
struct Arrivals {
    rng: SmallRng,
    mean_gap_us: f64,
    next_us: f64,
}

impl Arrivals {
    fn pop_before(&mut self, limit_us: u64) -> Option<u64> {
        let due_us = self.next_us as u64;
        (due_us < limit_us).then(|| {
            self.next_us += self.mean_gap_us * self.rng.sample::<f64, _>(Exp1);
            due_us
        })
    }
}

pub(crate) struct Worker<'a, W: Workload> {
    plan: &'a Plan,
    map: &'a SlotMap,
    index: usize,
    pool: Pool<'a, W>,
    ledger: Ledger<'a, W>,
    turn_began_us: u64,
    sweep_at_us: u64,
    rested_us: u64,
}

impl<'a, W: Workload> Worker<'a, W> {
    /// Connects, and sends whatever the workload needs before the load.
    pub fn prepare(plan: &'a Plan, map: &'a SlotMap, index: usize, workload: W) -> Result<Self> {
        let pool = Pool::new(plan, map, workload.script())?;
        let ledger = Ledger::new(workload, map);
        let mut worker =
            Self { plan, map, index, pool, ledger, turn_began_us: 0, sweep_at_us: 0, rested_us: 0 };
        worker.connect()?;
        worker.send_all(u64::MAX, W::prepare)?;
        let prepared = take(&mut worker.ledger.figures);
        let is_prepared = prepared.unanswered == 0 && worker.ledger.open == 0;
        ensure!(is_prepared, "preparing failed; errors: {}", prepared.error_list());
        worker.ledger.longest_waits.clear();
        Ok(worker)
    }

    pub fn weight(&self) -> f64 {
        self.ledger.workload.weight()
    }

    /// Sends `share` of the load from `start_us` on, and then checks what it left behind.
    pub fn run(mut self, start_us: u64, share: f64, report: impl Fn(Second)) -> Result<Closing> {
        let busy = self.send_load(start_us, share, report)?;
        let after = |seconds| self.plan.now_us() + u64::from(seconds) * SECOND_US;
        let deadline_us = self.plan.options.finish_within.map_or(u64::MAX, after);
        self.send_all(deadline_us, |_| None)?;
        let mut stragglers = take(&mut self.ledger.figures);
        stragglers.unanswered += self.ledger.open as u64;
        let outages = self.outages(start_us);
        // A write that is still open could change what is read.
        if self.ledger.open == 0 {
            self.ledger.reading_back = true;
            let percent = self.plan.options.read_back;
            self.send_all(deadline_us, |workload| workload.read_back(percent))?;
        }
        let Ledger { mut checks, late, open, .. } = self.ledger;
        checks.read_back_incomplete = open > 0;
        Ok(Closing { stragglers, checks, late_writes: late.by_second, outages, busy })
    }

    /// A node that is down does not stop the run, but the others get time to accept.
    fn connect(&mut self) -> Result<()> {
        let (mut most, mut progressed_us) = (0, self.plan.now_us());
        loop {
            self.turn(0)?;
            let (connected, wanted) = self.pool.connected();
            if connected > most {
                (most, progressed_us) = (connected, self.plan.now_us());
            }
            if connected == wanted || self.plan.now_us() > progressed_us + CONNECT_PATIENCE_US {
                let cause = self.pool.last_failure.as_deref().unwrap_or("no answer");
                ensure!(connected > 0, "cannot use any node of the cluster: {cause}");
                return Ok(());
            }
        }
    }

    /// Returns the share of the time in which the thread was busy.
    fn send_load(&mut self, start_us: u64, share: f64, report: impl Fn(Second)) -> Result<f64> {
        let at = |second: u32| start_us + u64::from(second) * SECOND_US;
        let first_arrival_us = at(self.plan.idle_seconds);
        self.ledger.late = LateWrites::starting_at(start_us);
        self.ledger.workload.start(millis(first_arrival_us));
        let mut arrivals = self.plan.rate.map(|rate| Arrivals {
            rng: SmallRng::seed_from_u64(!self.plan.seed.rotate_left(8) ^ self.index as u64),
            mean_gap_us: SECOND_US as f64 / (rate as f64 * share),
            next_us: first_arrival_us as f64,
        });
        let window = (f64::from(self.plan.options.in_flight) * share).ceil() as usize;
        let (began_us, mut second) = (self.plan.now_us(), 1);
        self.rested_us = 0;
        while second <= self.plan.last_second() {
            let now_us = self.plan.now_us();
            let next_arrival_us = match &mut arrivals {
                Some(arrivals) => self.arrive_on_time(arrivals, now_us.min(at(second))),
                None if now_us < first_arrival_us => first_arrival_us,
                None => self.arrive_up_to(window, now_us),
            };
            self.turn(next_arrival_us.min(at(second)))?;
            if now_us >= at(second) {
                let (figures, backlog) = (take(&mut self.ledger.figures), self.ledger.open as u64);
                report(Second { second, figures, backlog, ..Second::default() });
                second += 1;
            }
        }
        while let Some(due_us) = arrivals.as_mut().and_then(|it| it.pop_before(at(second - 1))) {
            self.ledger.shed(due_us);
        }
        let now_us = self.plan.now_us();
        let worked_us = (now_us - began_us).saturating_sub(self.rested_us);
        Ok(worked_us as f64 / now_us.saturating_sub(first_arrival_us).max(SECOND_US) as f64)
    }

    /// Begins the requests that are due, and returns when the next one is.
    fn arrive_on_time(&mut self, arrivals: &mut Arrivals, now_us: u64) -> u64 {
        let behind_ms = (self.plan.now_us() as f64 - arrivals.next_us) / 1e3;
        self.ledger.figures.load_behind_ms = self.ledger.figures.load_behind_ms.max(behind_ms);
        let mut begun = 0;
        while begun < MAX_ARRIVALS_PER_TURN {
            let Some(due_us) = arrivals.pop_before(now_us) else { break };
            if self.ledger.open < self.plan.max_backlog {
                self.arrive(due_us, now_us);
                begun += 1;
            } else {
                self.ledger.shed(due_us);
            }
        }
        arrivals.next_us as u64
    }

    fn arrive_up_to(&mut self, window: usize, now_us: u64) -> u64 {
        for _ in 0..window.saturating_sub(self.ledger.open).min(MAX_ARRIVALS_PER_TURN) {
            self.arrive(now_us, now_us);
        }
        now_us
    }

    fn arrive(&mut self, due_us: u64, now_us: u64) {
        loop {
            let (op, counts) = self.ledger.workload.next(millis(now_us));
            self.ledger.begin(op, due_us, counts);
            if counts {
                return;
            }
        }
    }

    /// Sends all that `next` yields, flat out, until nothing is open or the cluster seems gone.
    fn send_all(
        &mut self,
        deadline_us: u64,
        mut next: impl FnMut(&mut W) -> Option<W::Op>,
    ) -> Result<()> {
        let mut progressed_us = self.plan.now_us();
        loop {
            let now_us = self.plan.now_us();
            while self.ledger.open < BULK_WINDOW {
                let Some(op) = next(&mut self.ledger.workload) else { break };
                self.ledger.begin(op, now_us, false);
            }
            let open = self.ledger.open;
            if open == 0 || now_us > deadline_us.min(progressed_us + READ_BACK_PATIENCE_US) {
                return Ok(());
            }
            self.turn(0)?;
            if self.ledger.open < open {
                progressed_us = now_us;
            }
        }
    }

    /// Sends what is waiting, and receives until the next turn is both needed and allowed.
    fn turn(&mut self, needed_us: u64) -> Result<()> {
        let now_us = self.plan.now_us();
        if now_us >= self.sweep_at_us {
            self.sweep_at_us = now_us + SWEEP_EVERY_US;
            self.pool.sweep(&mut self.ledger, now_us);
        }
        self.ledger.release_retries(now_us);
        self.pool.send(&mut self.ledger);
        let allowed_us = self.turn_began_us + u64::from(self.plan.options.pace_us);
        loop {
            let waiting = self.pool.has_queued() || !self.ledger.to_route.is_empty();
            let needed_us = if waiting { 0 } else { needed_us.min(self.sweep_at_us) };
            if self.receive_until(allowed_us.max(needed_us))? {
                return Ok(());
            }
        }
    }

    /// Receives once, and says whether `deadline_us` has come.
    ///
    /// Polling has only whole milliseconds, so a shorter rest is a sleep. Under load that also
    /// gathers replies, where waking for each would cost more than the work itself.
    fn receive_until(&mut self, deadline_us: u64) -> Result<bool> {
        let before_us = self.plan.now_us();
        let left_us = deadline_us.saturating_sub(before_us);
        let is_last = left_us < 1_000;
        if is_last && left_us > 0 {
            std::thread::sleep(Duration::from_micros(left_us));
        }
        self.pool.wait(Duration::from_millis(left_us / 1_000))?;
        self.turn_began_us = self.plan.now_us();
        self.rested_us += self.turn_began_us - before_us;
        self.pool.receive(&mut self.ledger);
        Ok(is_last)
    }

    fn outages(&self, start_us: u64) -> BTreeMap<String, Outage> {
        let outage = |(node, &LongestWait { wait_us, due_us })| {
            let from_s = due_us.saturating_sub(start_us) as f64 / 1e6;
            (self.map.nodes.name(node as NodeIndex), Outage { ms: wait_us as f64 / 1e3, from_s })
        };
        self.ledger.longest_waits.iter().enumerate().map(outage).collect()
    }
}
