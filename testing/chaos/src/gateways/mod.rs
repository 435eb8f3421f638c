//! Plain clients behind gateways. Each kind knows what its replies may be, and fails at any other.

mod caches;
mod churn;
mod counters;
mod jobs;
mod line;
mod processes;
mod watches;

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::atomic::Ordering;
use std::thread::ScopedJoinHandle;

use anyhow::Result;

pub(crate) use churn::churn;
use line::Front;
pub use line::Tally;
pub(crate) use processes::{Gateways, THREADS};

/// Counts until `meanwhile` returns. Fails at a reply that cannot be right, or a closed connection.
pub fn count_through<T>(address: &str, meanwhile: impl FnOnce() -> T) -> Result<(Tally, T)> {
    let front = Front::new(vec![address.into()], false);
    let outcome =
        front.during(meanwhile, &[&|| counters::run(&front, counters::STRING_CLIENTS)])?;
    counters::compare_size_with_listing(&front)?;
    Ok((front.tally(), outcome))
}

/// Runs every kind of client until `meanwhile` returns, and says what each has done. With a seed, the
/// gateways are stopped and paused in turn.
pub(crate) fn use_gateways<T>(
    gateways: Gateways,
    fault_seed: Option<u64>,
    meanwhile: impl FnOnce() -> T,
) -> Result<(Tally, T)> {
    let front = &Front::new(gateways.addresses(), fault_seed.is_some());
    let gateways = std::sync::Mutex::new(gateways);
    let trouble = |seed| gateways.lock().expect("it has one user").trouble(front, seed);
    let outcome = front.during(
        meanwhile,
        &[
            &|| counters::run(front, counters::STRING_CLIENTS + counters::HASH_CLIENTS),
            &|| watches::run(front),
            &|| jobs::run(front),
            &|| caches::run(front),
            &|| fault_seed.map_or(Ok(()), trouble),
        ],
    )?;
    counters::compare_size_with_listing(front)?;
    Ok((front.tally(), outcome))
}

type Task<'a> = &'a (dyn Fn() -> Result<()> + Sync);

impl Front {
    fn during<T>(&self, meanwhile: impl FnOnce() -> T, tasks: &[Task]) -> Result<T> {
        std::thread::scope(|scope| {
            let threads = Vec::from_iter(tasks.iter().map(|task| scope.spawn(task)));
            let outcome = catch_unwind(AssertUnwindSafe(meanwhile));
            self.is_over.store(true, Ordering::Relaxed);
            let outcome = outcome.unwrap_or_else(|panic| resume_unwind(panic));
            threads.into_iter().try_for_each(join).map(|()| outcome)
        })
    }
}

/// Runs so many clients side by side, each with its number.
fn in_parallel<T: Send>(count: u64, client: impl Fn(u64) -> Result<T> + Sync) -> Result<Vec<T>> {
    std::thread::scope(|scope| {
        let client = &client;
        let threads = Vec::from_iter((0..count).map(|number| scope.spawn(move || client(number))));
        threads.into_iter().map(join).collect()
    })
}

fn join<T>(thread: ScopedJoinHandle<T>) -> T {
    thread.join().expect("a client does not panic")
}
