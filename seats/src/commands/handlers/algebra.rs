//! Unions, intersections and differences.

use hashbrown::HashMap;

use super::collections::{COPY_WORK, Copies, LOOKUP_WORK, VISIT_WORK, at_least, collection_in};
use crate::commands::call::{Limits, Outcome};
use crate::resp::Args;
use crate::table::{Collection, Kind, Txn, sorted_set};

pub type Scored<'a> = Vec<(&'a [u8], f64)>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Operation {
    Union,
    Intersection,
    Difference,
}

#[derive(Clone, Copy)]
pub enum Aggregate {
    Sum,
    Min,
    Max,
}

#[derive(Clone, Copy)]
pub struct Operand<'a> {
    rows: Collection<'a>,
    pub weight: f64,
}

pub struct Formula<'a> {
    operation: Operation,
    pub operands: Vec<Operand<'a>>,
    pub aggregate: Aggregate,
    /// An intersection stops at this many members, unless it is 0.
    pub limit: usize,
}

impl<'a> Formula<'a> {
    /// There must be a key, and each must be absent or of one of the `kinds`.
    pub fn read(
        txn: &'a mut Txn,
        operation: Operation,
        keys: Args,
        kinds: &[Kind],
    ) -> Outcome<Self> {
        let operand = |entry| Ok(Operand { rows: collection_in(entry, kinds)?, weight: 1.0 });
        let operands = txn.get_all(keys.iter()).into_iter().map(operand).collect::<Outcome<_>>()?;
        Ok(Self { operation, operands, aggregate: Aggregate::Sum, limit: 0 })
    }

    pub fn evaluate(mut self, limits: &mut Limits) -> Outcome<Scored<'a>> {
        // An intersection then costs only as much as its smallest set. Valkey adds scores up in this
        // order too, which decides how they are rounded.
        if self.operation != Operation::Difference {
            self.operands.sort_by_key(|operand| operand.rows.len());
        }
        if self.operation == Operation::Union { self.union(limits) } else { self.filter(limits) }
    }

    fn union(self, limits: &mut Limits) -> Outcome<Scored<'a>> {
        let members = self.operands.iter().map(|it| it.rows.len()).sum::<usize>();
        Copies::default().charge(limits, members * COPY_WORK)?;
        let mut places = HashMap::with_hasher(foldhash::fast::RandomState::default());
        let mut result = Scored::new();
        for (member, score) in self.operands.iter().flat_map(|operand| operand.members()) {
            limits.charge(member.len())?;
            let place = *places.entry(member).or_insert(result.len());
            match result.get_mut(place) {
                Some((_, total)) => *total = self.aggregate.of(*total, score),
                None => result.push((member, score)),
            }
        }
        Ok(result)
    }

    /// Keeps those members of the first set that are in all the others, or in none.
    fn filter(self, limits: &mut Limits) -> Outcome<Scored<'a>> {
        let (first, others) = (self.operands[0], &self.operands[1..]);
        let work = VISIT_WORK + others.len() * LOOKUP_WORK;
        // Without a limit the work is known, so too much is refused before it starts.
        let is_prepaid = self.limit == 0;
        limits.charge(if is_prepaid { first.rows.len().saturating_mul(work) } else { 0 })?;
        let mut result = Scored::new();
        for (member, score) in first.members() {
            limits
                .charge(self.operands.len() * member.len() + if is_prepaid { 0 } else { work })?;
            let mut scores = others.iter().map(|other| other.score(member));
            let total = match self.operation {
                Operation::Difference => scores.all(|it| it.is_none()).then_some(score),
                _ => scores.try_fold(score, |total, it| Some(self.aggregate.of(total, it?))),
            };
            result.extend(total.map(|total| (member, total)));
            if !is_prepaid && result.len() == self.limit {
                break;
            }
        }
        Ok(result)
    }
}

impl<'a> Operand<'a> {
    fn members(self) -> impl Iterator<Item = (&'a [u8], f64)> {
        self.rows.elements().map(move |(member, value)| (member, zero_if_nan(self.weigh(value))))
    }

    fn score(self, member: &[u8]) -> Option<f64> {
        self.rows.element(member).map(|value| self.weigh(value))
    }

    fn weigh(self, value: &[u8]) -> f64 {
        let has_scores = self.rows.head.kind == Kind::SortedSet;
        self.weight * if has_scores { sorted_set::score_in(value) } else { 1.0 }
    }
}

impl Aggregate {
    fn of(self, total: f64, score: f64) -> f64 {
        match self {
            Self::Sum => zero_if_nan(total + score),
            Self::Min => total.min(score),
            Self::Max => total.max(score),
        }
    }
}

pub fn limit(word: &[u8]) -> Outcome<usize> {
    at_least(0, word, "ERR LIMIT can't be negative")
}

fn zero_if_nan(score: f64) -> f64 {
    if score.is_nan() { 0.0 } else { score }
}
