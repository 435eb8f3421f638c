//! A thread for each node asks it for the map, and notes its silences and its deaths.

use std::io::{self, ErrorKind};
use std::time::Duration;

use anyhow::Result;
use braidstream_bench::client::Client;

use super::Run;
use super::routes::field;
use super::witness::{Outcome, Process, Witness};
use crate::history::{Absence, Micros, Node, Note};

pub const PROBE_INTERVAL: Duration = Duration::from_millis(25);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const SHORTEST_SILENCE: Micros = 1_000_000;

impl Run {
    pub(super) fn probe(&self, node: Node) -> Result<()> {
        let (mut client, name) = (self.client(PROBE_TIMEOUT), self.routes.nodes.name(node));
        let (mut witness, mut heard_at) = (Witness::new(node), self.history.now());
        loop {
            std::thread::sleep(PROBE_INTERVAL);
            let sent_at = self.history.now();
            let outcome = ask(&mut client, &name);
            let (now, is_over) = (self.history.now(), self.is_over());
            witness.hear(self.logged_deaths.take(node));
            for death in witness.see(outcome, sent_at, now) {
                self.history.note(&Note::Death(death))?;
            }
            if matches!(outcome, Outcome::Answered(_)) || is_over {
                let from = std::mem::replace(&mut heard_at, now);
                if now - from > SHORTEST_SILENCE {
                    self.history.note(&Note::Silence(Absence { node, from, until: now }))?;
                }
                if is_over {
                    return Ok(());
                }
                // The next probe tries again.
                self.routes.refresh(&mut client, &name, self.keys.partitions()).ok();
            }
        }
    }
}

fn ask(client: &mut Client, node: &str) -> Outcome {
    let process = client.call(node, &["INFO", "server"]).and_then(|info| {
        let uptime_seconds = field(&info, "uptime_in_seconds")?;
        Ok(Process { id: field(&info, "process_id")?, uptime_seconds })
    });
    match process.map_err(|error| error.downcast_ref().map(io::Error::kind)) {
        Ok(process) => Outcome::Answered(process),
        Err(Some(ErrorKind::ConnectionRefused)) => Outcome::Refused,
        Err(_) => Outcome::Unknown,
    }
}
