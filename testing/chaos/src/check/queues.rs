//! A chart's sorted set and list, as one sequential object.

use std::collections::{BTreeSet, VecDeque};

use crate::history::{Buyer, QueueRequest, Reply, digest};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Queues {
    /// Each score with its fan.
    line: BTreeSet<(u8, u8)>,
    jobs: VecDeque<Buyer>,
}

impl Queues {
    pub fn answer(&mut self, request: QueueRequest, me: Buyer) -> Reply {
        let number = |number: Option<usize>| Reply::Number(number.map_or(-1, |it| it as i32));
        let strings = |bytes: &[u8]| Reply::Part(digest(bytes));
        match request {
            QueueRequest::Join { fan, score } => {
                let before = self.line.len();
                self.line.retain(|&(_, other)| other != fan);
                self.line.insert((score, fan));
                number(Some(self.line.len() - before))
            }
            QueueRequest::Rank { fan } => number(self.line.iter().position(|it| it.1 == fan)),
            QueueRequest::Admit => {
                self.line.pop_first().map_or(strings(&[]), |it| strings(&shown(&it)))
            }
            QueueRequest::Push => {
                self.jobs.push_back(me);
                number(Some(self.jobs.len()))
            }
            QueueRequest::Pop => self.jobs.pop_front().map_or(number(None), |job| strings(&[job])),
            QueueRequest::List => strings(self.jobs.make_contiguous()),
        }
    }

    /// As the final read gives them.
    pub fn bytes(&self) -> impl Iterator<Item = u8> {
        self.line.iter().flat_map(shown).chain(self.jobs.iter().copied())
    }
}

fn shown(&(score, fan): &(u8, u8)) -> [u8; 2] {
    [fan, b'0'.wrapping_add(score)]
}
