//! Picks elements at random, each as likely as any other.

use std::collections::BTreeSet;

use super::SYNTAX;
use super::collections::{COPY_WORK, Copies, RANK_SEARCH_WORK, VISIT_WORK, negatable, read};
use crate::commands::call::{Call, Failure, Limits, Outcome, is_option};
use crate::resp::Args;
use crate::table::sorted_set::score_in;
use crate::table::{Collection, Kind};

/// `SRANDMEMBER` and `ZRANDMEMBER`
pub fn random_members(call: &mut Call, args: Args, kind: Kind) -> Outcome {
    let (txn, mut reply) = call.split();
    if args.len() == 1 {
        let picked = Sample::distinct(1).of(read(txn, &args[0], kind)?, reply.limits)?;
        return reply.bulk_or_null(picked.first().map(|it| it.0));
    }
    let (sample, with_scores) = Sample::parse(args.skip(1), "withscores")?;
    let picked = sample.of(read(txn, &args[0], kind)?, reply.limits)?;
    reply.members(picked.len(), picked.iter().map(|it| (it.0, score_in(it.1))), with_scores)
}

#[derive(Clone, Copy)]
pub struct Sample {
    count: usize,
    may_repeat: bool,
}

impl Sample {
    pub fn distinct(count: usize) -> Self {
        Self { count, may_repeat: false }
    }

    /// Parses `count [option]`, and tells whether the option is there.
    pub fn parse(words: Args, option: &str) -> Outcome<(Self, bool)> {
        let (count, has_option) = (negatable(&words[0])?, words.len() > 1);
        if words.len() > 2 || (has_option && !is_option(&words[1], option)) {
            return Err(SYNTAX);
        } else if has_option && count.abs() > i64::MAX / 2 {
            return Err(Failure::text("ERR value is out of range"));
        }
        Ok((Self { count: count.unsigned_abs() as usize, may_repeat: count < 0 }, has_option))
    }

    /// Names with their values, in random order.
    pub fn of<'a>(
        self,
        rows: Collection<'a>,
        limits: &mut Limits,
    ) -> Outcome<Vec<(&'a [u8], &'a [u8])>> {
        let indexes = self.indexes(rows.len(), limits)?;
        // Each is reached by a search or by a walk from the one before, whichever is shorter.
        limits.charge((indexes.len() * RANK_SEARCH_WORK).min(rows.len() * VISIT_WORK))?;
        let named = |(subkey, value)| Some((rows.head.kind.name_in(subkey)?, value));
        let mut picked = Vec::from_iter(rows.counted().pick(indexes.into_iter()).filter_map(named));
        limits.random.shuffle(&mut picked);
        Ok(picked)
    }

    pub fn among<T: Copy>(self, all: &[T], limits: &mut Limits) -> Outcome<Vec<T>> {
        let mut picked = Vec::from_iter(self.indexes(all.len(), limits)?.iter().map(|&at| all[at]));
        limits.random.shuffle(&mut picked);
        Ok(picked)
    }

    /// In rising order.
    fn indexes(self, len: usize, limits: &mut Limits) -> Outcome<Vec<usize>> {
        let count = if self.may_repeat && len > 0 { self.count } else { self.count.min(len) };
        Copies::default().charge(limits, count.saturating_mul(COPY_WORK))?;
        if self.may_repeat {
            let mut indexes = Vec::from_iter((0..count).map(|_| limits.random.usize(..len)));
            indexes.sort_unstable();
            return Ok(indexes);
        }
        // Floyd's algorithm.
        let mut chosen = BTreeSet::new();
        for last in len - count..len {
            if !chosen.insert(limits.random.usize(..=last)) {
                chosen.insert(last);
            }
        }
        Ok(Vec::from_iter(chosen))
    }
}
