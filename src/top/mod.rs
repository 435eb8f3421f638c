//! `braidstream top`: asks on one thread and draws on another, so a paused node never freezes it.

mod heat_map;
mod table;
mod view;

use std::io::IsTerminal;
use std::sync::mpsc::{Receiver, sync_channel};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use braidstream_runtime::admin::ClusterStatus;
use ratatui::DefaultTerminal;
use ratatui::crossterm::event::{self, KeyCode, KeyModifiers};

use self::view::View;
use crate::target::Target;

const REFRESH_INTERVAL: Duration = Duration::from_millis(500);
const KEY_WAIT: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    target: Target,
}

pub struct Sample {
    /// When the asking began, which is when the nodes that are up answered.
    at: Instant,
    status: ClusterStatus,
}

pub fn run(args: Args) -> Result<()> {
    ensure!(std::io::stdout().is_terminal(), "top needs a terminal; scripts can use status --json");
    let admin = args.target.admin()?;
    let sample = move || Ok(Sample { at: Instant::now(), status: admin.status_with_partitions()? });
    let view = View::new(sample()?);
    let (sender, samples) = sync_channel(1);
    std::thread::spawn(move || {
        loop {
            std::thread::sleep(REFRESH_INTERVAL);
            if sender.send(sample()).is_err() {
                return;
            }
        }
    });
    ratatui::run(|terminal| show(terminal, view, &samples))
}

fn show(
    terminal: &mut DefaultTerminal,
    mut view: View,
    samples: &Receiver<Result<Sample>>,
) -> Result<()> {
    loop {
        terminal.draw(|frame| view.draw(frame))?;
        while !event::poll(KEY_WAIT)? {
            if let Ok(sample) = samples.try_recv() {
                view.update(sample);
                terminal.draw(|frame| view.draw(frame))?;
            }
        }
        let Some(key) = event::read()?.as_key_press_event() else { continue };
        match key.code {
            KeyCode::Char('q') | KeyCode::Esc => return Ok(()),
            KeyCode::Char('c') if key.modifiers.contains(KeyModifiers::CONTROL) => return Ok(()),
            KeyCode::Down | KeyCode::Char('j') => view.select(1),
            KeyCode::Up | KeyCode::Char('k') => view.select(-1),
            _ => {}
        }
    }
}
