//! A thread for each node asks it for the map, and notes its silences and its deaths.

use std::io::{self, ErrorKind};
use std::time::Duration;

use anyhow::Result;
use braidstream_bench::client::Client;

use super::Run;
use super::routes::field;
use crate::history::{Absence, Death, Micros, Node, Note};

pub const PROBE_INTERVAL: Duration = Duration::from_millis(25);
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const SHORTEST_SILENCE: Micros = 1_000_000;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Outcome {
    Answered(Process),
    /// Nothing listens on the port.
    Refused,
    Unknown,
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct Process {
    id: u64,
    uptime_seconds: u64,
}

/// Tells from the probes of one node when its processes were dead.
///
/// A broken connection proves nothing, and a refused one counts only once the next process to
/// answer is a new one.
#[derive(Default)]
struct Witness {
    node: Node,
    /// Who last answered, and when that probe was sent.
    last_answer: Option<(Process, Micros)>,
    unconfirmed: Vec<Death>,
    was_refused: bool,
}

impl Witness {
    fn see(&mut self, outcome: Outcome, sent_at: Micros, now: Micros) -> Vec<Death> {
        let death = |connected_by| Death { node: self.node, connected_by, dead_by: now };
        let was_refused = std::mem::replace(&mut self.was_refused, outcome == Outcome::Refused);
        match outcome {
            Outcome::Refused if !was_refused => self.unconfirmed.push(death(sent_at)),
            Outcome::Refused | Outcome::Unknown => {}
            Outcome::Answered(process) => {
                let mut deaths = std::mem::take(&mut self.unconfirmed);
                if let Some((last, asked_at)) = self.last_answer.replace((process, sent_at))
                    && (process.id != last.id || process.uptime_seconds < last.uptime_seconds)
                {
                    deaths.push(death(asked_at));
                    return deaths;
                }
            }
        }
        Vec::new()
    }
}

impl Run {
    pub(super) fn probe(&self, node: Node) -> Result<()> {
        let (mut client, name) = (self.client(PROBE_TIMEOUT), self.routes.nodes.name(node));
        let (mut witness, mut heard_at) =
            (Witness { node, ..Witness::default() }, self.history.now());
        loop {
            std::thread::sleep(PROBE_INTERVAL);
            let sent_at = self.history.now();
            let outcome = ask(&mut client, &name);
            let (now, is_over) = (self.history.now(), self.is_over());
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

#[cfg(test)]
mod tests {
    use super::Outcome::{Refused, Unknown};
    use super::*;

    fn answer(id: u64, uptime_seconds: u64) -> Outcome {
        Outcome::Answered(Process { id, uptime_seconds })
    }

    /// Probe `n` is sent at `10 * n`, and takes 1.
    fn deaths(outcomes: &[Outcome]) -> Vec<(Micros, Micros)> {
        let mut witness = Witness::default();
        let probes = outcomes.iter().zip((0..).step_by(10));
        let deaths = probes.flat_map(|(&outcome, at)| witness.see(outcome, at, at + 1));
        deaths.map(|death| (death.connected_by, death.dead_by)).collect()
    }

    #[test]
    fn a_process_that_answers_again_never_died() {
        assert_eq!(
            deaths(&[answer(7, 5), Unknown, Refused, answer(7, 5), answer(8, 0)]),
            [(30, 41)]
        );
        assert_eq!(deaths(&[answer(7, 5), Unknown, Refused]), []);
    }

    #[test]
    fn a_death_is_dated_by_the_first_refusal_or_the_next_process() {
        let outcomes = [answer(7, 5), Unknown, Refused, Refused, answer(8, 0)];
        assert_eq!(deaths(&outcomes), [(20, 21), (0, 41)]);
        assert_eq!(deaths(&[answer(1, 5), Unknown, answer(1, 0)]), [(0, 21)]);
    }
}
