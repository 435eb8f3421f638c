//! The simulator's command line.

use std::num::NonZeroUsize;
use std::ops::Range;
use std::process::ExitCode;
use std::time::Instant;

use braidstream_sim::{current_seed, run, search};
use clap::Parser;

/// Runs simulated clusters through random faults, and checks every promise.
#[derive(Parser)]
struct Options {
    /// The seeds to run. The end is not included.
    #[arg(long, value_name = "A..B", default_value = "0..2000", value_parser = parse_range)]
    seeds: Range<u64>,
    /// The default is one for each core.
    #[arg(long)]
    threads: Option<NonZeroUsize>,
    /// Gives up once this many seeds have failed.
    #[arg(long, default_value = "10")]
    max_failures: NonZeroUsize,
    /// Runs only this seed, and prints every step.
    #[arg(long, value_name = "SEED", conflicts_with = "seeds")]
    trace: Option<u64>,
}

fn parse_range(text: &str) -> Result<Range<u64>, String> {
    text.split_once("..")
        .and_then(|(start, end)| Some(start.parse().ok()?..end.parse().ok()?))
        .filter(|range| !range.is_empty())
        .ok_or_else(|| "expected a rising range such as 0..1000".into())
}

fn main() -> anyhow::Result<ExitCode> {
    let options = Options::parse();
    if let Some(seed) = options.trace {
        if let Err(error) = run(seed, true) {
            println!("FAILED {error:#}");
            return Ok(ExitCode::FAILURE);
        }
        return Ok(ExitCode::SUCCESS);
    }
    let report_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        println!("FAILED seed {}: {}", current_seed(), panic.to_string().replace('\n', " "));
        report_panic(panic);
    }));
    let threads = options.threads.map_or_else(std::thread::available_parallelism, Ok)?;
    let started = Instant::now();
    let summary = search(options.seeds, threads.get(), options.max_failures.get());
    print!("{summary}");
    println!("took {:.1} s on {threads} threads", started.elapsed().as_secs_f64());
    Ok(if summary.has_passed() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
