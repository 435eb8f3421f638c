//! Decides whether a request that took over 2 s was owed an answer.

use std::collections::HashMap;

use crate::history::{Absence, Death, Micros, Operation, Reply};

const ANSWER_LIMIT: Micros = 2_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Excuse {
    Pause,
    Death,
    Silence,
}

impl Excuse {
    pub fn text(self) -> &'static str {
        match self {
            Self::Pause => "the harness had paused their node",
            Self::Death => "their node's process was dead within that time",
            Self::Silence => "their node ignored probes for over 1 s",
        }
    }
}

#[derive(Default)]
pub struct Excuses {
    pub pauses: Vec<Absence>,
    pub deaths: Vec<Death>,
    pub silences: Vec<Absence>,
    /// For each connection that ended, a time by which it had been made.
    pub made_by: HashMap<u32, Micros>,
    /// The harness's kills close connections at once, so only its pauses are an excuse.
    pub has_all_faults: bool,
}

pub fn is_late(operation: &Operation) -> bool {
    operation.took > ANSWER_LIMIT
}

impl Excuses {
    pub fn find(&self, operation: &Operation) -> Option<Excuse> {
        let overlaps = |absence: &Absence| {
            absence.node == operation.node
                && absence.from <= operation.ended_at()
                && operation.sent_at <= absence.until
        };
        if self.pauses.iter().any(overlaps) {
            Some(Excuse::Pause)
        } else if self.has_all_faults {
            None
        } else if self.died_in_time(operation) {
            Some(Excuse::Death)
        } else {
            self.silences.iter().any(overlaps).then_some(Excuse::Silence)
        }
    }

    fn died_in_time(&self, operation: &Operation) -> bool {
        let Some(&made_by) = self.made_by.get(&operation.connection) else { return false };
        operation.reply == Reply::Unanswered
            && self.deaths.iter().any(|death| {
                death.node == operation.node
                    && made_by <= death.connected_by
                    && death.dead_by <= operation.sent_at + ANSWER_LIMIT
            })
    }
}
