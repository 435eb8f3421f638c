//! Starts a run's threads, and gathers what they report.

use std::collections::BTreeMap;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::sync::{Arc, Mutex};
use std::thread::{self, JoinHandle, Scope};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, anyhow, bail};
use braidstream_seats::resp::{Value, key_slot};

use crate::client::{Client, SlotMap};
use crate::figures::Figures;
use crate::lag::LagProbes;
use crate::options::{Options, WorkloadName};
use crate::plan::Plan;
use crate::report::{
    Checks, REPORT_FORMAT, Report, Second, keep_highest, keep_longest, lost_seconds,
};
use crate::worker::{Closing, SECOND_US, Worker};
use crate::workload::{Counter, OnSale, Plain, Workload, run_name};

const FIRST_CALL_TIMEOUT: Duration = Duration::from_secs(5);
/// Lets every thread hear of a start or a stop before its time comes.
const NOTICE_US: u64 = 50_000;

/// A run in progress on its own threads. Dropping it stops the run.
pub struct Load {
    stopper: Stopper,
    controller: JoinHandle<Result<Report>>,
}

struct Stopper {
    plan: Arc<Plan>,
    start_us: u64,
}

impl Stopper {
    fn stop(&self) {
        let elapsed_us = (self.plan.now_us() + NOTICE_US).saturating_sub(self.start_us);
        self.plan.end_by_second((elapsed_us / SECOND_US) as u32 + 1);
    }
}

impl Drop for Stopper {
    fn drop(&mut self) {
        self.stop();
    }
}

impl Load {
    /// Connects, and returns as the load begins. `on_second` is called after each second.
    pub fn start(
        options: Options,
        on_second: impl FnMut(&Second) + Send + 'static,
    ) -> Result<Self> {
        Self::start_after(options, || {}, on_second)
    }

    /// The same, but once it has connected and prepared, the load waits for `pause` to return.
    pub fn start_after(
        options: Options,
        pause: impl FnOnce() + Send + 'static,
        on_second: impl FnMut(&Second) + Send + 'static,
    ) -> Result<Self> {
        let open_files =
            rlimit::increase_nofile_limit(u64::MAX).context("cannot raise the open file limit")?;
        let plan = Arc::new(Plan::new(options));
        plan.check_sale()?;
        plan.check_mass_expiry(0)?;
        let mut client = plan.options.client(FIRST_CALL_TIMEOUT);
        let map = SlotMap::fetch(&mut client, &plan.options.node)?;
        plan.check_open_files(map.nodes.count(), open_files)?;
        claim_seed(&mut client, &map, plan.seed)?;

        let (started, start) = channel();
        let shared_plan = Arc::clone(&plan);
        let controller =
            thread::spawn(move || coordinate(&shared_plan, &map, pause, started, on_second));
        let Ok(start_us) = start.recv() else {
            return Err(join(controller).err().context("the load never started")?);
        };
        thread::sleep(Duration::from_micros(start_us.saturating_sub(plan.now_us())));
        Ok(Self { stopper: Stopper { plan, start_us }, controller })
    }

    /// Ends the load at the next whole second, before its duration is over.
    pub fn stop(&self) {
        self.stopper.stop();
    }

    /// Whether [`Self::finish`] would return at once.
    pub fn is_finished(&self) -> bool {
        self.controller.is_finished()
    }

    /// Waits for the load to end and for the read-back. [`Report::verdict`] says if it passed.
    pub fn finish(self) -> Result<Report> {
        join(self.controller)
    }
}

fn join(controller: JoinHandle<Result<Report>>) -> Result<Report> {
    controller.join().map_err(|_| anyhow!("a load thread panicked"))?
}

/// Keys left by an earlier run with this seed would look like wrong answers.
fn claim_seed(client: &mut Client, map: &SlotMap, seed: u64) -> Result<()> {
    let key = format!("bench:{}", run_name(seed).escape_ascii());
    let node = map.nodes.name(map.owner(key_slot(key.as_bytes())));
    if let Ok(Value::Null) = client.call(&node, &["SET", &key, "used", "NX"]) {
        bail!("this cluster has the keys of an earlier run with seed {seed}; choose another");
    }
    Ok(())
}

/// From a load thread to the controller: at most one a second, and two more.
enum Message {
    /// The thread's weight, and where to send its start time and its share of the load.
    Prepared(f64, Sender<(u64, f64)>),
    Second(Box<Second>),
    Closed(Box<Result<Closing>>),
}

fn coordinate(
    plan: &Plan,
    map: &SlotMap,
    pause: impl FnOnce(),
    started: Sender<u64>,
    on_second: impl FnMut(&Second),
) -> Result<Report> {
    let (probes, counter_totals) = (LagProbes::new(plan, map), Mutex::default());
    thread::scope(|scope| {
        scope.spawn(|| map.keep_fresh(plan));
        // The probes' own writes would keep an idle cluster awake.
        if plan.options.workload != WorkloadName::Idle && !plan.options.no_lag_probes {
            scope.spawn(|| probes.run());
        }
        let messages = match plan.options.workload {
            WorkloadName::Plain | WorkloadName::LargeValues | WorkloadName::Idle => {
                spawn_workers(scope, plan, map, |index| Plain::new(plan, index))
            }
            WorkloadName::Counter => {
                spawn_workers(scope, plan, map, |_| Counter::new(plan, &counter_totals))
            }
            _ => spawn_workers(scope, plan, map, |index| OnSale::new(plan, index)),
        };
        let report =
            start_workers(plan, &messages, pause).and_then(|(start_us, started_unix_ms)| {
                started.send(start_us)?;
                gather(plan, started_unix_ms, &messages, &probes, on_second)
            });
        plan.end_by_second(0);
        plan.finish();
        // Frees the threads that still wait for a start time.
        drop(messages);
        report
    })
}

fn spawn_workers<'scope, W: Workload>(
    scope: &'scope Scope<'scope, '_>,
    plan: &'scope Plan,
    map: &'scope SlotMap,
    new_workload: impl Fn(usize) -> W + Copy + Send + 'scope,
) -> Receiver<Message> {
    let (sender, messages) = channel();
    for index in 0..plan.threads {
        let sender = sender.clone();
        scope.spawn(move || {
            // A send fails only when another thread's failure has already ended the run.
            let tell = |message| drop(sender.send(message));
            let closing =
                Worker::prepare(plan, map, index, new_workload(index)).and_then(|worker| {
                    let (starter, start) = channel();
                    tell(Message::Prepared(worker.weight(), starter));
                    let (start_us, share) = start.recv()?;
                    worker.run(start_us, share, |second| tell(Message::Second(Box::new(second))))
                });
            tell(Message::Closed(Box::new(closing)));
        });
    }
    messages
}

/// Returns the start time, on the run's clock and in Unix milliseconds.
fn start_workers(
    plan: &Plan,
    messages: &Receiver<Message>,
    pause: impl FnOnce(),
) -> Result<(u64, u64)> {
    let mut prepared = Vec::new();
    while prepared.len() < plan.threads {
        match messages.recv()? {
            Message::Prepared(weight, starter) => prepared.push((weight, starter)),
            Message::Closed(closing) => drop((*closing)?),
            Message::Second(_) => unreachable!("no thread has been started"),
        }
    }
    pause();
    let unix_us = SystemTime::now().duration_since(UNIX_EPOCH)?.as_micros() as u64;
    let delay_us = match plan.options.start_at {
        Some(at) => at.saturating_mul(SECOND_US).checked_sub(unix_us),
        None => Some(NOTICE_US),
    };
    let delay_us = delay_us.filter(|&delay_us| delay_us < 3_600 * SECOND_US);
    let delay_us = delay_us.context("--start-at has passed, or is more than an hour away")?;
    let start_us = plan.now_us() + delay_us;
    plan.check_mass_expiry(start_us)?;
    let total_weight: f64 = prepared.iter().map(|(weight, _)| weight).sum();
    for (weight, starter) in prepared {
        starter.send((start_us, weight / total_weight))?;
    }
    Ok((start_us, (unix_us + delay_us) / 1_000))
}

fn gather(
    plan: &Plan,
    started_unix_ms: u64,
    messages: &Receiver<Message>,
    probes: &LagProbes,
    mut on_second: impl FnMut(&Second),
) -> Result<Report> {
    let mut partial: BTreeMap<u32, (usize, Second)> = BTreeMap::new();
    let (mut timeline, mut closings) = (Vec::new(), Vec::new());
    for message in messages {
        match message {
            Message::Second(part) => {
                let (parts, sum) = partial.entry(part.second).or_default();
                sum.add(&part);
                *parts += 1;
                if *parts == plan.threads {
                    let (_, sum) = partial.remove(&part.second).unwrap_or_default();
                    let second = Second { second: part.second, lag_ms: probes.take(), ..sum };
                    on_second(&second);
                    timeline.push(second);
                }
            }
            Message::Closed(closing) => closings.push((*closing)?),
            Message::Prepared(..) => unreachable!("all threads have been started"),
        }
    }
    Ok(summarise(plan, started_unix_ms, timeline, &closings))
}

fn summarise(
    plan: &Plan,
    started_unix_ms: u64,
    timeline: Vec<Second>,
    closings: &[Closing],
) -> Report {
    let measured = timeline.get(plan.unmeasured_seconds() as usize..).unwrap_or_default();
    let (mut total, mut max_lag_ms) = (Figures::default(), BTreeMap::new());
    for second in measured {
        total.add(&second.figures);
        keep_highest(&mut max_lag_ms, &second.lag_ms);
    }
    let seconds = measured.len().max(1) as f64;
    let (writes_per_s, answers_per_s) =
        (total.writes as f64 / seconds, total.answered() as f64 / seconds);
    let (mut checks, mut outages) = (Checks::default(), BTreeMap::new());
    for closing in closings {
        total.add(&closing.stragglers);
        checks.add(&closing.checks);
        keep_longest(&mut outages, &closing.outages);
    }
    let late_in = |second: &Second| -> u64 {
        closings.iter().filter_map(|it| it.late_writes.get(second.second as usize - 1)).sum()
    };
    let late_writes = Vec::from_iter(measured.iter().map(late_in));
    Report {
        format: REPORT_FORMAT,
        workload: plan.options.workload,
        seeds: vec![plan.seed],
        offered_rate: plan.rate,
        started_unix_ms,
        measured_seconds: measured.len() as u32,
        writes_per_s,
        answers_per_s,
        lost_seconds: lost_seconds(&late_writes, plan.rate),
        late_writes,
        total,
        timeline,
        outages,
        max_lag_ms,
        load_busy: closings.iter().map(|closing| closing.busy).fold(0.0, f64::max),
        read_back_percent: plan.options.read_back,
        checks,
    }
}
