//! Sorted sets: the commands that name members, and those that pop them.

pub mod algebra;
pub mod ranges;

use super::SYNTAX;
use super::collections::{
    self, LOOKUP_WORK, MultiPop, blocking_pop_key, copied, first_existing, notify_removal,
    pop_count, read,
};
use super::sampling::random_members;
use super::scan_options::scan_elements;
use crate::Database;
use crate::Event;
use crate::commands::call::{Call, Failure, Outcome, is_option};
use crate::commands::{Refusal, float};
use crate::resp::{Args, Protocol, write};
use crate::table::Kind::SortedSet;
use crate::table::sorted_set::{self, in_order, score_bytes, scored};

#[derive(Default)]
struct AddOptions {
    only_new: bool,
    only_old: bool,
    only_greater: bool,
    only_less: bool,
    counts_changes: bool,
    increments: bool,
}

impl AddOptions {
    /// Returns the words after the options too.
    fn parse(mut words: Args<'_>) -> Outcome<(Self, Args<'_>)> {
        let mut options = Self::default();
        while let Some(flag) = words.get(0).and_then(|word| options.flag(word)) {
            (*flag, words) = (true, words.skip(1));
        }
        let Self { only_new, only_greater, only_less, .. } = options;
        Err(if words.is_empty() || !words.len().is_multiple_of(2) {
            SYNTAX
        } else if only_new && options.only_old {
            Failure::text("ERR XX and NX options at the same time are not compatible")
        } else if u8::from(only_new) + u8::from(only_greater) + u8::from(only_less) > 1 {
            Failure::text("ERR GT, LT, and/or NX options at the same time are not compatible")
        } else if options.increments && words.len() > 2 {
            Failure::text("ERR INCR option supports a single increment-element pair")
        } else {
            return Ok((options, words));
        })
    }

    fn flag(&mut self, word: &[u8]) -> Option<&mut bool> {
        let flags = [
            ("nx", &mut self.only_new),
            ("xx", &mut self.only_old),
            ("gt", &mut self.only_greater),
            ("lt", &mut self.only_less),
            ("ch", &mut self.counts_changes),
            ("incr", &mut self.increments),
        ];
        Some(flags.into_iter().find(|(name, _)| is_option(word, name))?.1)
    }

    /// `None` if the options leave the member as it is.
    fn new_score(&self, old: Option<f64>, given: f64) -> Outcome<Option<f64>> {
        let Some(old) = old else { return Ok((!self.only_old).then_some(given)) };
        let new = if self.increments { old + given } else { given };
        if new.is_nan() && !self.only_new {
            return Err(Failure::text("ERR resulting score is not a number (NaN)"));
        }
        let is_barred = (self.only_greater && new <= old) || (self.only_less && new >= old);
        Ok((!self.only_new && !is_barred).then_some(new))
    }
}

pub fn zadd(call: &mut Call, args: Args) -> Outcome {
    let (options, pairs) = AddOptions::parse(args.skip(1))?;
    add(call, &args[0], pairs, options)
}

pub fn zincrby(call: &mut Call, args: Args) -> Outcome {
    add(call, &args[0], args.skip(1), AddOptions { increments: true, ..AddOptions::default() })
}

fn add(call: &mut Call, key: &[u8], pairs: Args, options: AddOptions) -> Outcome {
    let pairs = super::pairs(pairs, "zadd")?;
    pairs.clone().try_for_each(|(score, _)| float::argument(score).map(drop))?;
    let (mut added, mut changed, mut last_score) = (0, 0, None);
    for (score, member) in pairs {
        call.limits.charge(LOOKUP_WORK)?;
        let old = sorted_set::score(read(call.txn, key, SortedSet)?, member);
        last_score = options.new_score(old, float::argument(score)?)?;
        if last_score.is_some() && last_score != old {
            let edit = (member, last_score.map(score_bytes));
            added += collections::edit(call, (key, SortedSet), [edit])?;
            changed += 1;
        }
    }
    if changed > 0 {
        call.txn.notify(if options.increments { Event::ZIncr } else { Event::ZAdd }, key);
    }
    if options.increments {
        call.split().1.score(last_score);
        return Ok(());
    }
    call.reply_count(if options.counts_changes { changed } else { added })
}

pub fn zrem(call: &mut Call, args: Args) -> Outcome {
    collections::remove_named(call, args, SortedSet, Event::ZRem)
}

pub fn zcard(call: &mut Call, args: Args) -> Outcome {
    let count = read(call.txn, &args[0], SortedSet)?.len();
    call.reply_count(count)
}

/// Writes the score of each member that it is given.
pub fn zscore(call: &mut Call, args: Args) -> Outcome {
    let (txn, mut reply) = call.split();
    let (set, members) = (read(txn, &args[0], SortedSet)?, args.skip(1));
    reply.limits.charge(members.len() * LOOKUP_WORK)?;
    members.iter().for_each(|member| reply.score(sorted_set::score(set, member)));
    Ok(())
}

pub fn zmscore(call: &mut Call, args: Args) -> Outcome {
    write::array(call.out, args.len() - 1);
    zscore(call, args)
}

pub fn zrank(call: &mut Call, args: Args) -> Outcome {
    rank(call, args, false)
}

pub fn zrevrank(call: &mut Call, args: Args) -> Outcome {
    rank(call, args, true)
}

fn rank(call: &mut Call, args: Args, is_reversed: bool) -> Outcome {
    let with_score = args.len() > 2;
    if args.len() > 3 {
        return Err(Refusal::Arity(if is_reversed { "zrevrank" } else { "zrank" }).into());
    } else if with_score && !is_option(&args[2], "withscore") {
        return Err(SYNTAX);
    }
    let (txn, mut reply) = call.split();
    let (set, member) = (read(txn, &args[0], SortedSet)?, &args[1]);
    reply.limits.charge(2 * LOOKUP_WORK)?;
    let Some(score) = sorted_set::score(set, member) else {
        let null = if with_score { write::null_array } else { write::null };
        null(reply.out, reply.protocol);
        return Ok(());
    };
    let before = sorted_set::rank(set, member, score) as i64;
    if with_score {
        reply.array(2)?;
    }
    write::integer(reply.out, if is_reversed { set.len() as i64 - 1 - before } else { before });
    if with_score {
        reply.score(Some(score));
    }
    Ok(())
}

pub fn zpopmin(call: &mut Call, args: Args) -> Outcome {
    pop_from_one(call, args, false)
}

pub fn zpopmax(call: &mut Call, args: Args) -> Outcome {
    pop_from_one(call, args, true)
}

fn pop_from_one(call: &mut Call, args: Args, is_max: bool) -> Outcome {
    let count = pop_count(args)?;
    let is_nested = count.is_some() && call.protocol == Protocol::Resp3;
    pop(
        call,
        &args[0],
        (count.unwrap_or(1), is_max),
        if is_nested { Shape::Nested } else { Shape::Flat },
    )
}

pub fn bzpopmin(call: &mut Call, args: Args) -> Outcome {
    pop_with_key(call, args, false)
}

pub fn bzpopmax(call: &mut Call, args: Args) -> Outcome {
    pop_with_key(call, args, true)
}

fn pop_with_key(call: &mut Call, args: Args, is_max: bool) -> Outcome {
    let Some(key) = blocking_pop_key(call.txn, args, SortedSet)? else {
        return call.reply_null_array();
    };
    write::array(call.out, 3);
    write::bulk(call.out, Database::name_of(key));
    pop(call, key, (1, is_max), Shape::Bare)
}

const ENDS: [&str; 2] = ["min", "max"];

pub fn zmpop(call: &mut Call, args: Args) -> Outcome {
    pop_from_first(call, MultiPop::parse(args, ENDS)?)
}

pub fn bzmpop(call: &mut Call, args: Args) -> Outcome {
    pop_from_first(call, MultiPop::parse_after_timeout(args, ENDS)?)
}

fn pop_from_first(call: &mut Call, request: MultiPop) -> Outcome {
    let Some(key) = first_existing(call.txn, request.keys, SortedSet)? else {
        return call.reply_null_array();
    };
    write::array(call.out, 2);
    write::bulk(call.out, Database::name_of(key));
    pop(call, key, (request.count, request.is_from_end), Shape::Nested)
}

/// How popped members and their scores are written.
#[derive(PartialEq)]
enum Shape {
    Nested,
    Flat,
    /// The caller has begun the array.
    Bare,
}

fn pop(call: &mut Call, key: &[u8], (count, is_max): (usize, bool), shape: Shape) -> Outcome {
    let (txn, mut reply) = call.split();
    let all = in_order(read(txn, key, SortedSet)?);
    let mut scores = Vec::new();
    let taken = all.slice(0..count, is_max).map(scored).inspect(|it| scores.push(it.1));
    let members = copied(reply.limits, taken.map(|(member, _)| member))?;
    let pairs = || members.args().iter().zip(scores.iter().copied());
    if shape == Shape::Bare {
        for (member, score) in pairs() {
            reply.bulk(member)?;
            reply.score(Some(score));
        }
    } else {
        reply.scored(scores.len(), pairs(), shape == Shape::Nested)?;
    }
    let count = collections::remove(call, (key, SortedSet), members.args())?;
    if count < scores.len() {
        // Some members' blocks are missing, so this attempt will be dropped. A script's later pops
        // must still move on, or each attempt would ask for only one block.
        call.txn.edit_collection(key, SortedSet, |set| {
            pairs().for_each(|(member, score)| sorted_set::unindex(set, member, score));
        })?;
    }
    notify_removal(call.txn, if is_max { Event::ZPopMax } else { Event::ZPopMin }, key, count);
    Ok(())
}

pub fn zrandmember(call: &mut Call, args: Args) -> Outcome {
    random_members(call, args, SortedSet)
}

pub fn zscan(call: &mut Call, args: Args) -> Outcome {
    scan_elements(call, args, SortedSet)
}
