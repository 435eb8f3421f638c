//! Past its capacity a node keeps its rate and its actives, and then recovers by itself (rule P3).
//!
//! Each rate is compared with the same node's best, a moment earlier.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use braidstream_local::{Turn, until};
use braidstream_rig::{PATIENCE, Rig, connect};
use braidstream_seats::resp::{Value, write};

use crate::complaints::complaints;
use crate::crowd::{Crowd, Greeting, NO_LOGIN, Pace, Period};
use crate::on_sale::{Disk, Loans, partitions_of, start_with};

const CROWD: (usize, usize) = (10_000, 1);
const BYSTANDERS_PACE: Pace = Pace::PerSecond(1_000.0);
/// It is short, so that the best rate bears the cost of expiry too.
const HOLD: &str = "if redis.call('EXISTS', KEYS[1]) == 1 then return 0 end \
                    redis.call('SET', KEYS[1], 'buyer', 'PX', 500) return 1";
/// How long after its backlog a node may take to be as quick as before.
const RECOVERY: Duration = Duration::from_secs(3);

#[derive(Clone, Copy)]
struct Bounds {
    period: Duration,
    /// Of the best rate.
    least_share: f64,
    judges_waits: bool,
    /// Its connections and their depth. With 8 in flight it keeps its pace only if a write takes 8 ms.
    bystander: (usize, usize),
}

/// A collapse costs nine tenths of the rate or more, and a busy neighbour may cost half.
const SHORT: Bounds = Bounds {
    period: Duration::from_secs(2),
    least_share: 0.33,
    judges_waits: false,
    bystander: (32, 8),
};
const FULL: Bounds = Bounds {
    period: Duration::from_secs(10),
    least_share: 0.8,
    judges_waits: true,
    bystander: (8, 1),
};

macro_rules! at_both_sizes {
    ($($case:ident),*) => {
        mod short {
            $(#[test] fn $case() { super::check(super::SHORT, super::$case) })*
        }
        mod full {
            $(#[test] #[ignore = "needs a release build and a quiet machine"]
            fn $case() { super::check(super::FULL, super::$case) })*
        }
    };
}

at_both_sizes!(
    a_crowd_that_sends_at_once_to_one_section,
    a_crowd_of_holds_after_a_pause,
    deep_pipelines,
    slow_scripts_on_many_partitions,
    three_times_the_capacity
);

/// The crowds go to node 0, which has one table thread.
struct Trial {
    rig: Rig,
    bounds: Bounds,
    address: String,
    /// Of the partitions that node 0 serves.
    tags: Vec<String>,
    /// Of the crowds that run scripts.
    greeting: Greeting,
    failures: Vec<String>,
}

fn check(bounds: Bounds, case: fn(&mut Trial)) {
    let rig = start_with(3, Turn::alone(), Disk::Private, |config| {
        // The node would rightly lend its actives to its idle peers, and leave no overload to measure.
        (config.table_threads, config.pin_actives) = (Some(1), true);
    });
    let address = rig.address(0);
    let here = partitions_of(&rig).into_iter().filter(|partition| partition.active == address);
    let tags = here.map(|partition| partition.tag).collect();
    let mut trial = Trial { rig, bounds, address, tags, greeting: NO_LOGIN, failures: Vec::new() };
    case(&mut trial);
    trial.rig.cluster.check_running().unwrap();
    assert!(trial.failures.is_empty(), "\n{}", trial.failures.join("\n"));
}

impl Trial {
    /// Runs the script on a new key each time, in the given partitions in turn.
    fn scripts(&self, shape: (usize, usize), script: &str, tags: &[String]) -> Crowd {
        let sha = connect(&self.address).call(&["SCRIPT", "LOAD", script]).unwrap();
        let (sha, tags) = (sha.as_str().unwrap().to_owned(), tags.to_vec());
        let run = rand::random::<u32>();
        Crowd::greeting(self.greeting, &self.address, shape, move |serial, out| {
            let key = format!("{}{run}:{serial}", tags[serial % tags.len()]);
            write::request(out, &["EVALSHA", &sha, "1", &key]);
        })
    }

    /// A few light writers, on partitions that the slow scripts leave alone.
    fn bystander(&self) -> Crowd {
        let tags = self.tags[self.tags.len() / 2..].to_vec();
        let crowd = Crowd::connect(&self.address, self.bounds.bystander, move |serial, out| {
            write::request(out, &["INCR", &tags[serial % tags.len()]]);
        });
        crowd.set_pace(BYSTANDERS_PACE);
        crowd
    }

    /// Runs the crowd flat out, and leaves it idle.
    fn best(&self, crowd: &Crowd) -> Period {
        crowd.set_pace(Pace::FlatOut);
        thread::sleep(self.bounds.period / 4);
        let best = crowd.watch(self.bounds.period / 2);
        crowd.set_pace(Pace::PerSecond(0.0));
        crowd.drain_to(0, PATIENCE);
        println!("best: {best}");
        best
    }

    /// Fails if `status` says anything meanwhile, other than that a node is overloaded.
    fn while_nothing_moves<R>(&mut self, run: impl FnOnce(&Self) -> R) -> R {
        let (admin, stop) = (self.rig.cluster.admin(), AtomicBool::new(false));
        let (result, said) = thread::scope(|scope| {
            let said = scope.spawn(|| complaints(&admin, Loans::Forbidden, &stop));
            let result = std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| run(self)));
            stop.store(true, Relaxed);
            (result.unwrap(), said.join().unwrap())
        });
        self.failures.extend(said.into_iter().filter(|it| !it.contains("is overloaded")).take(3));
        result
    }

    fn expect_rate(&mut self, best: Period, seen: Period) {
        println!("overloaded: {seen}");
        if seen.rate < self.bounds.least_share * best.rate || seen.rate == 0.0 {
            self.failures.push(format!("the rate fell from {best} to {seen}"));
        }
    }

    fn expect_served(&mut self, bystander: &Crowd) {
        bystander.set_pace(Pace::PerSecond(0.0));
        let seen = bystander.drain_to(0, PATIENCE);
        println!("others: {seen}");
        if seen.errors + seen.backlog > 0 || seen.longest > Duration::from_secs(2) {
            self.failures.push(format!("other clients saw {seen}"));
        }
    }

    /// `overload` returns when it has stopped adding to the backlog.
    fn expect_recovery(&mut self, crowd: &Crowd, best: Period, overload: impl FnOnce(Bounds)) {
        let (bounds, usual) = (self.bounds, Pace::PerSecond(best.rate / 4.0));
        let (calm, seen, after) = self.while_nothing_moves(|_| {
            crowd.set_pace(usual);
            let calm = crowd.watch(bounds.period / 2);
            overload(bounds);
            crowd.set_pace(usual);
            let seen = crowd.drain_to(calm.backlog + (best.rate / 20.0) as usize, PATIENCE);
            let after = bounds.judges_waits.then(|| {
                thread::sleep(RECOVERY - bounds.period / 10);
                crowd.watch(bounds.period / 10)
            });
            (calm, seen, after)
        });
        println!("calm: {calm}");
        self.expect_rate(best, seen);
        if let Some(after) = after {
            println!("afterwards: {after}");
            if after.p99 > 2 * calm.p99 {
                self.failures.push(format!("it did not return from {after} to {calm}"));
            }
        }
    }
}

/// A script that takes about this long on a server of today, and then holds a seat.
fn hold_after(micros: u32) -> String {
    format!("local n = 0 for i = 1, {} do n = n + i end {HOLD}", micros * 150)
}

/// The crowd's queue is longer than a request may wait.
fn a_crowd_that_sends_at_once_to_one_section(trial: &mut Trial) {
    let (script, section) = (hold_after(300), &trial.tags[..1]);
    let best = trial.best(&trial.scripts((200, 1), &script, section));
    let (crowd, bystander) = (trial.scripts(CROWD, &script, section), trial.bystander());
    trial.expect_recovery(&crowd, best, |_| crowd.burst());
    trial.expect_served(&bystander);
}

fn a_crowd_of_holds_after_a_pause(trial: &mut Trial) {
    let best = trial.best(&trial.scripts((1_000, 1), HOLD, &trial.tags[..1]));
    let crowd = trial.scripts(CROWD, HOLD, &trial.tags[..1]);
    trial.rig.cluster.pause(0).unwrap();
    crowd.set_pace(Pace::FlatOut);
    thread::sleep(Duration::from_millis(600));
    trial.rig.cluster.resume(0).unwrap();
    // The pause itself is as long as a failover may take to begin.
    trial.rig.wait_until(|status| status.without_active == 0);
    let seen = crowd.watch(trial.bounds.period);
    trial.expect_rate(best, seen);
}

fn deep_pipelines(trial: &mut Trial) {
    let pipelines = |depth| {
        let tags = trial.tags.clone();
        Crowd::connect(&trial.address, (256, depth), move |serial, out| {
            let key = format!("{}{}", tags[serial % tags.len()], serial % 100_000);
            write::request(out, &["SET", &key, "a buyer's name"]);
        })
    };
    let best = trial.best(&pipelines(100));
    let (crowd, bystander) = (pipelines(1_000), trial.bystander());
    crowd.set_pace(Pace::FlatOut);
    let seen = trial.while_nothing_moves(|trial| crowd.watch(trial.bounds.period));
    trial.expect_rate(best, seen);
    trial.expect_served(&bystander);
}

fn slow_scripts_on_many_partitions(trial: &mut Trial) {
    // A busy core doubles a script's CPU time, and a virtual machine's stalls count as such time.
    // So now and then one of these would meet the usual limit of 50 ms.
    trial.rig.prepare("ACL SETUSER slow on >secret ~* +@all script-time=1000");
    trial.greeting = &["AUTH", "slow", "secret"];
    until("it can log in", || trial.rig.wire(0).call(&trial.greeting.join(" ")) == "OK");
    let (script, tags) = (hold_after(20_000), &trial.tags[..400]);
    let best = trial.best(&trial.scripts((4, 1), &script, tags));
    let (crowd, bystander) = (trial.scripts((1_000, 1), &script, tags), trial.bystander());
    // Until it has been served once, a connection waits its turn among the crowd's.
    // At its pace it nearly always has a request in flight, so it must rest for its backlog to end.
    bystander.set_pace(Pace::PerSecond(0.0));
    bystander.burst();
    assert_eq!(bystander.drain_to(0, PATIENCE).backlog, 0);
    bystander.set_pace(BYSTANDERS_PACE);
    crowd.set_pace(Pace::FlatOut);
    let seen = trial.while_nothing_moves(|trial| crowd.watch(2 * trial.bounds.period));
    trial.expect_rate(best, seen);
    trial.expect_served(&bystander);
}

fn three_times_the_capacity(trial: &mut Trial) {
    // Costly enough that the node is the limit, and not the thread that sends.
    let (script, tags) = (hold_after(20), &trial.tags);
    let best = trial.best(&trial.scripts((64, 100), &script, tags));
    let crowd = trial.scripts((64, 1_000), &script, tags);
    trial.expect_recovery(&crowd, best, |bounds| {
        crowd.set_pace(Pace::PerSecond(3.0 * best.rate));
        thread::sleep(bounds.period);
    });
}

/// Each script runs until its time limit, so the queue is as long on any machine.
#[test]
fn a_crowd_of_new_costly_connections_does_not_delay_a_newcomer() {
    let rig = start_with(1, Turn::shared(), Disk::Private, |it| it.table_threads = Some(1));
    // A machine that stalls the test for a second can let one newcomer come after the crowd.
    (0..3).for_each(|_| check_a_newcomer_behind_a_crowd(&rig));
}

fn check_a_newcomer_behind_a_crowd(rig: &Rig) {
    let address = rig.address(0);
    let partitions = partitions_of(rig);
    let (mut newcomer, own) = (connect(&address), partitions[0].tag.as_str());
    let mut crowd = Vec::from_iter((0..300).map(|_| connect(&address)));
    for (connection, partition) in crowd.iter_mut().zip(&partitions[1..]) {
        connection.send(&["EVAL", "while true do end", "1", &partition.tag]).unwrap();
    }
    // Client threads may pass requests on in any order.
    thread::sleep(Duration::from_millis(200));
    let began = Instant::now();
    let (reply, waited) = (newcomer.call(&["INCR", own]).unwrap(), began.elapsed());
    crowd.iter_mut().for_each(|it| assert!(matches!(it.receive().unwrap(), Value::Error(_))));
    until("it is served", || matches!(newcomer.call(&["INCR", own]).unwrap(), Value::Integer(_)));
    let is_served = matches!(reply, Value::Integer(_)) && waited <= Duration::from_millis(250);
    assert!(is_served, "it got {reply:?} after {waited:?}");
}
