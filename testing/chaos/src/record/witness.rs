//! Tells when a node's processes were dead, from its probes and from the faults' log.

use crate::history::{Death, Micros, Node};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Outcome {
    Answered(Process),
    /// Nothing listens on the port.
    Refused,
    Unknown,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Process {
    pub id: u64,
    pub uptime_seconds: u64,
}

/// A broken connection proves nothing. A refused one, or a line in the log, counts only once the
/// next process to answer is a new one.
#[derive(Default)]
pub struct Witness {
    node: Node,
    /// Who last answered, and when that probe was sent.
    last_answer: Option<(Process, Micros)>,
    /// When that process first answered.
    known_since: Micros,
    refusals: Vec<Death>,
    was_refused: bool,
    logged: Vec<Death>,
}

impl Witness {
    pub fn new(node: Node) -> Self {
        Self { node, ..Self::default() }
    }

    pub fn hear(&mut self, logged: Vec<Death>) {
        self.logged.extend(logged);
    }

    /// Returns the deaths that this probe proves.
    pub fn see(&mut self, outcome: Outcome, sent_at: Micros, now: Micros) -> Vec<Death> {
        let node = self.node;
        let death = |connected_by| Death { node, connected_by, dead_by: now };
        let was_refused = std::mem::replace(&mut self.was_refused, outcome == Outcome::Refused);
        if outcome == Outcome::Refused && !was_refused {
            self.refusals.push(death(sent_at));
        }
        let Outcome::Answered(process) = outcome else { return Vec::new() };
        let mut deaths = std::mem::take(&mut self.refusals);
        match self.last_answer.replace((process, sent_at)) {
            Some((last, asked_at))
                if process.id != last.id || process.uptime_seconds < last.uptime_seconds =>
            {
                deaths.push(death(asked_at));
                self.known_since = now;
            }
            _ => deaths.clear(),
        }
        // An answer to an earlier probe may be the last of the process that died.
        let settled = self.logged.extract_if(.., |it| it.dead_by <= sent_at);
        deaths.extend(settled.filter(|it| it.connected_by < self.known_since));
        deaths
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
        deaths_with(Witness::default(), outcomes)
    }

    fn deaths_with(mut witness: Witness, outcomes: &[Outcome]) -> Vec<(Micros, Micros)> {
        let probes = outcomes.iter().zip((0..).step_by(10));
        let deaths = probes.flat_map(|(&outcome, at)| witness.see(outcome, at, at + 1));
        deaths.map(|death| (death.connected_by, death.dead_by)).collect()
    }

    #[test]
    fn a_logged_death_keeps_its_time_unless_one_process_answers_before_and_after() {
        let judge = |outcomes: &[Outcome]| {
            let mut witness = Witness::default();
            witness.hear(vec![Death { node: 0, connected_by: 14, dead_by: 15 }]);
            deaths_with(witness, outcomes)
        };
        let (old, new) = (answer(7, 5), answer(8, 0));
        assert_eq!(judge(&[old, old, Unknown, Unknown, new]), [(10, 41), (14, 15)]);
        assert_eq!(judge(&[old, old, Unknown, old, new]), [(30, 41)]);
        assert_eq!(judge(&[old, new, new]), [(0, 11)], "it was logged after the restart");
        assert_eq!(judge(&[old, old, Unknown]), []);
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
