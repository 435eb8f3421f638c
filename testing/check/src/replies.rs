//! Which refusals a request may get, given what its connection sent behind it (rule W9).

use std::collections::BTreeMap;

/// What a client learns of a request's effect.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    Answered,
    /// Not applied. Libraries resend it in its pipeline's order, or raise it.
    Refused,
    /// Refused, with only the writes behind it.
    OutOfMemory,
    /// Not applied. Libraries resend it by itself, to any node.
    ResentSingly,
    /// The node says that it does not know.
    Ambiguous,
    /// No reply came.
    Lost,
    /// There was no connection.
    NotSent,
}

/// A request and its outcome, whatever it asked for.
#[derive(Clone, Copy, Debug)]
pub struct Exchange {
    pub connection: u64,
    pub partition: u16,
    /// Shared by requests of the connection that reached the node before it had refused any of them.
    pub pipeline: u64,
    pub is_write: bool,
    pub sent_at: u64,
    pub ended_at: u64,
    pub outcome: Outcome,
}

impl Exchange {
    /// Whether it needs a place among the requests that took effect, or may have one.
    pub fn may_have_run(&self) -> bool {
        self.outcome == Outcome::Answered || (self.is_write && self.is_unknown())
    }

    fn is_unknown(&self) -> bool {
        matches!(self.outcome, Outcome::Ambiguous | Outcome::Lost)
    }

    /// Only [a write behind it](Self::may_share_fate_of) makes this right.
    pub fn is_ambiguous_read(&self) -> bool {
        !self.is_write && self.outcome == Outcome::Ambiguous
    }

    /// Whether `other` is a write that was sent behind this request, before it was answered.
    pub fn may_share_fate_of(&self, other: &Self) -> bool {
        other.is_write
            && (other.connection, other.partition) == (self.connection, self.partition)
            && (self.sent_at..=self.ended_at).contains(&other.sent_at)
    }
}

/// A refused request that, if sent again, could take effect after one that was behind it. Both are
/// indexes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Overtaking {
    pub refused: usize,
    pub behind: usize,
}

/// Checks that nothing was answered behind a refused request of its pipeline. Returns the indexes of
/// the requests there whose outcome is unknown: they must not have applied.
///
/// `exchanges` are in the order in which they were sent.
pub fn check_pipelines(exchanges: &[Exchange]) -> Result<Vec<usize>, Overtaking> {
    let (mut last_refused, mut last_full, mut barred) =
        (BTreeMap::new(), BTreeMap::new(), Vec::new());
    for (index, it) in exchanges.iter().enumerate() {
        let pipeline = (it.connection, it.partition, it.pipeline);
        if let Some(&(refused, outcome)) = last_refused.get(&pipeline) {
            if it.outcome == Outcome::Answered || outcome == Outcome::ResentSingly {
                return Err(Overtaking { refused, behind: index });
            }
            barred.extend(it.is_unknown().then_some(index));
        }
        if let Some(&refused) = last_full.get(&pipeline)
            && it.is_write
            && it.outcome == Outcome::Answered
        {
            return Err(Overtaking { refused, behind: index });
        }
        last_full.extend((it.outcome == Outcome::OutOfMemory).then_some((pipeline, index)));
        if matches!(it.outcome, Outcome::Refused | Outcome::ResentSingly) {
            last_refused.insert(pipeline, (index, it.outcome));
        }
    }
    Ok(barred)
}
