//! `ZUNION`, `ZINTER`, `ZDIFF` and their relatives.

use crate::Event;
use crate::commands::call::{Call, Failure, Outcome, integer, is_option};
use crate::commands::float;
use crate::commands::handlers::SYNTAX;
use crate::commands::handlers::algebra::Operation::{self, Difference, Intersection, Union};
use crate::commands::handlers::algebra::{Aggregate, Formula, limit};
use crate::commands::handlers::collections::{self, copied};
use crate::resp::Args;
use crate::table::sorted_set::score_bytes;
use crate::table::{Kind, Txn};

#[derive(Clone, Copy, PartialEq, Eq)]
enum Output {
    Members,
    Stored,
    Count,
}

pub fn zunion(call: &mut Call, args: Args) -> Outcome {
    list(call, args, Union, "zunion")
}

pub fn zinter(call: &mut Call, args: Args) -> Outcome {
    list(call, args, Intersection, "zinter")
}

pub fn zdiff(call: &mut Call, args: Args) -> Outcome {
    list(call, args, Difference, "zdiff")
}

fn list(call: &mut Call, args: Args, operation: Operation, command: &str) -> Outcome {
    let (txn, mut reply) = call.split();
    let (formula, with_scores) = parse(txn, args, (operation, Output::Members), command)?;
    let mut members = formula.evaluate(reply.limits)?;
    members.sort_unstable_by_key(|&(member, score)| (score_bytes(score), member));
    reply.members(members.len(), members.into_iter(), with_scores)
}

pub fn zunionstore(call: &mut Call, args: Args) -> Outcome {
    store(call, args, Union, Event::ZUnionStore)
}

pub fn zinterstore(call: &mut Call, args: Args) -> Outcome {
    store(call, args, Intersection, Event::ZInterStore)
}

pub fn zdiffstore(call: &mut Call, args: Args) -> Outcome {
    store(call, args, Difference, Event::ZDiffStore)
}

/// The event has the command's name.
fn store(call: &mut Call, args: Args, operation: Operation, event: Event) -> Outcome {
    let (formula, _) = parse(call.txn, args.skip(1), (operation, Output::Stored), event.into())?;
    let result = formula.evaluate(call.limits)?;
    let scores = Vec::from_iter(result.iter().map(|it| score_bytes(it.1)));
    let members = copied(call.limits, result.iter().map(|it| it.0))?;
    collections::store(call, (&args[0], Kind::SortedSet), members.args().iter().zip(&scores), event)
}

pub fn zintercard(call: &mut Call, args: Args) -> Outcome {
    let (formula, _) = parse(call.txn, args, (Intersection, Output::Count), "zintercard")?;
    let count = formula.evaluate(call.limits)?.len();
    call.reply_count(count)
}

/// Parses `numkeys key... option...`, and tells whether it says `WITHSCORES`.
fn parse<'a>(
    txn: &'a mut Txn,
    args: Args,
    (operation, output): (Operation, Output),
    command: &str,
) -> Outcome<(Formula<'a>, bool)> {
    let (count, words) = (integer(&args[0])?.max(0) as usize, args.skip(1));
    if count == 0 {
        let text = format!("ERR at least 1 input key is needed for '{command}' command");
        return Err(Failure::of(text));
    } else if count > words.len() {
        return Err(SYNTAX);
    }
    let mut formula =
        Formula::read(txn, operation, words.take(count), &[Kind::SortedSet, Kind::Set])?;
    let combines_scores = operation != Difference && output != Output::Count;
    let (mut options, mut with_scores) = (words.skip(count).iter(), false);
    while let Some(word) = options.next() {
        if combines_scores && is_option(word, "weights") && options.len() >= count {
            for (operand, weight) in formula.operands.iter_mut().zip(&mut options) {
                let weight = float::parse(weight);
                operand.weight = weight.ok_or(Failure::text("ERR weight value is not a float"))?;
            }
        } else if combines_scores && is_option(word, "aggregate") {
            formula.aggregate = options.next().and_then(aggregate).ok_or(SYNTAX)?;
        } else if output == Output::Members && is_option(word, "withscores") {
            with_scores = true;
        } else if output == Output::Count && is_option(word, "limit") {
            formula.limit = limit(options.next().ok_or(SYNTAX)?)?;
        } else {
            return Err(SYNTAX);
        }
    }
    Ok((formula, with_scores))
}

fn aggregate(word: &[u8]) -> Option<Aggregate> {
    let all = [("sum", Aggregate::Sum), ("min", Aggregate::Min), ("max", Aggregate::Max)];
    Some(all.into_iter().find(|(name, _)| is_option(word, name))?.1)
}
