//! The `bench` subcommand.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use signal_hook::consts::{SIGINT, SIGTERM};

use crate::audience::{Audience, AudienceArgs, Heard};
use crate::load::Load;
use crate::options::Options;
use crate::report::{REPORT_FORMAT, Report};

/// The flags of `braidstream bench`.
#[derive(clap::Args, Debug)]
pub struct BenchArgs {
    #[command(flatten)]
    options: Options,

    /// A file that holds the client password
    #[arg(long, value_name = "FILE", env = "BRAIDSTREAM_PASSWORD_FILE")]
    password_file: Option<PathBuf>,

    /// Write the full report as JSON, to this file or else to standard output
    #[arg(long, value_name = "FILE", num_args = 0..=1, default_missing_value = "-")]
    json: Option<PathBuf>,

    /// Send no load, but add up the JSON reports of runs that were made at the same time
    #[arg(long, value_name = "FILE", num_args = 1..)]
    merge: Vec<PathBuf>,

    /// Print "prepared" before the load, and wait for a line on standard input
    #[arg(long)]
    pause: bool,

    #[command(flatten)]
    audience: AudienceArgs,
}

/// Runs `braidstream bench`. Fails on a wrong answer.
pub fn bench(mut args: BenchArgs) -> Result<()> {
    if args.options.password.is_none() {
        args.options.password = match &args.password_file {
            Some(path) => Some(braidstream_config::read_password(path)?),
            None => std::env::var("BRAIDSTREAM_PASSWORD").ok(),
        };
    }
    if let Some(count) = args.audience.subscribers {
        return listen(&args.options, count as usize, args.audience.watched);
    }
    let merged = args.merge.split_first().map(|(first, rest)| merge(first, rest)).transpose()?;
    let json_on_stdout = args.json.as_deref() == Some(Path::new("-"));
    // Opened now, so that a bad path costs no run, and emptied only once there is a report.
    let file = args.json.filter(|_| !json_on_stdout).map(|path| {
        let file = File::options().create(true).append(true).open(&path);
        file.with_context(|| format!("cannot write {}", path.display()))
    });
    let file = file.transpose()?;
    let say = move |text: &dyn std::fmt::Display| {
        // A closed pipe must not stop the checks, whose verdict is the exit code.
        let _ = match json_on_stdout {
            true => writeln!(io::stderr(), "{text}"),
            false => writeln!(io::stdout(), "{text}"),
        };
    };
    let pause = move || {
        if args.pause {
            say(&"prepared");
            io::stdin().lines().next();
        }
    };
    let report = match merged {
        Some(report) => report,
        None => {
            Interrupt::watch()?
                .finish(Load::start_after(args.options, pause, move |second| say(second))?)?
        }
    };
    say(&report);
    let json = serde_json::to_string(&report)?;
    if let Some(mut file) = file {
        file.set_len(0).and_then(|()| writeln!(file, "{json}")).context("cannot write the JSON")?;
    } else if json_on_stdout {
        anstream::println!("{json}");
    }
    report.verdict()
}

fn listen(options: &Options, count: usize, watched_percent: f64) -> Result<()> {
    ensure!((0.0..=100.0).contains(&watched_percent), "--watched must be from 0 to 100");
    let mut audience = Audience::connect(options, count, watched_percent)?;
    let (interrupt, start, mut all) = (Interrupt::watch()?, Instant::now(), Heard::default());
    for second in (1..=options.duration).take_while(|_| !interrupt.is_raised()) {
        let heard = audience.listen_until(start + Duration::from_secs(second.into()))?;
        anstream::println!("{second:>4} s {heard}");
        all.add(heard);
    }
    audience.check_subscribed()?;
    anstream::println!("in all {all}, to {count} subscribers");
    ensure!(all.total() > 0, "no event came; is an on-sale running?");
    Ok(())
}

fn merge(first: &Path, rest: &[PathBuf]) -> Result<Report> {
    let mut merged = read_report(first)?;
    for path in rest {
        let added = merged.merge(&read_report(path)?);
        added.with_context(|| format!("cannot merge {}", path.display()))?;
    }
    Ok(merged)
}

fn read_report(path: &Path) -> Result<Report> {
    let name = path.display();
    let json = fs::read(path).with_context(|| format!("cannot read {name}"))?;
    let report: Report =
        serde_json::from_slice(&json).with_context(|| format!("{name} is not a bench report"))?;
    ensure!(report.format == REPORT_FORMAT, "{name} has the unknown format {}", report.format);
    Ok(report)
}

/// Turns the first Ctrl-C into an orderly stop. The second one ends the process.
pub(crate) struct Interrupt(Arc<AtomicBool>);

impl Interrupt {
    pub fn watch() -> Result<Self> {
        let raised = Arc::new(AtomicBool::new(false));
        for signal in [SIGINT, SIGTERM] {
            signal_hook::flag::register_conditional_default(signal, Arc::clone(&raised))?;
            signal_hook::flag::register(signal, Arc::clone(&raised))?;
        }
        Ok(Self(raised))
    }

    pub fn is_raised(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }

    fn finish(&self, load: Load) -> Result<Report> {
        while !load.is_finished() {
            if self.is_raised() {
                load.stop();
            }
            std::thread::sleep(Duration::from_millis(50));
        }
        load.finish()
    }
}
