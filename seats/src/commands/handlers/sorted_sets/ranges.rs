//! Ranges of a sorted set, by rank, by score or by member.

use std::ops::{Bound, Range};

use crate::Event;
use crate::commands::call::{Call, Failure, Limits, Outcome, integer, is_option};
use crate::commands::float;
use crate::commands::handlers::SYNTAX;
use crate::commands::handlers::collections::{
    self, LOOKUP_WORK, collection_in, copied, indexes, notify_removal, read, seek_work,
};
use crate::resp::Args;
use crate::table::Kind::SortedSet;
use crate::table::sorted_set::{
    by_member, by_score, in_order, member_and_score, rank, score_bytes, scored,
};
use crate::table::{Collection, Stretch};

#[derive(Clone, Copy, PartialEq, Eq)]
enum By {
    Rank,
    Score,
    Member,
}

#[derive(Clone, Copy)]
enum Bounds<'a> {
    Ranks(i64, i64),
    Scores(Bound<f64>, Bound<f64>),
    Members(Bound<&'a [u8]>, Bound<&'a [u8]>),
}

impl<'a> Bounds<'a> {
    const NOTHING: Self = Self::Ranks(1, 0);

    fn parse(by: By, min: &'a [u8], max: &'a [u8]) -> Outcome<Self> {
        Ok(match by {
            By::Rank => Self::Ranks(integer(min)?, integer(max)?),
            By::Score => Self::Scores(score_bound(min)?, score_bound(max)?),
            By::Member => {
                let members = Self::Members(member_bound(min)?, member_bound(max)?);
                if min == b"+" || max == b"-" { Self::NOTHING } else { members }
            }
        })
    }
}

fn score_bound(word: &[u8]) -> Outcome<Bound<f64>> {
    let bound = match word {
        [b'(', number @ ..] => float::parse_leniently(number).map(Bound::Excluded),
        number => float::parse_leniently(number).map(Bound::Included),
    };
    bound.ok_or(Failure::text("ERR min or max is not a float"))
}

fn member_bound(word: &[u8]) -> Outcome<Bound<&[u8]>> {
    match word {
        b"-" | b"+" => Ok(Bound::Unbounded),
        [b'(', member @ ..] => Ok(Bound::Excluded(member)),
        [b'[', member @ ..] => Ok(Bound::Included(member)),
        _ => Err(Failure::text("ERR min or max not valid string range item")),
    }
}

struct Query<'a> {
    bounds: Bounds<'a>,
    is_reversed: bool,
    with_scores: bool,
    /// A negative offset leaves nothing, and a negative count is no limit.
    offset: i64,
    count: i64,
}

impl<'a> Query<'a> {
    fn all_in(bounds: Bounds<'a>) -> Self {
        Self { bounds, is_reversed: false, with_scores: false, offset: 0, count: -1 }
    }

    /// Parses two bounds and any options. `fixed` is what the command's name already says: what the
    /// bounds are, and whether the order is reversed.
    fn parse(words: &'a Args, fixed: Option<(By, bool)>, is_stored: bool) -> Outcome<Self> {
        let (mut by, mut is_reversed) = fixed.unzip();
        let (mut query, mut options) = (Self::all_in(Bounds::NOTHING), words.skip(2).iter());
        while let Some(word) = options.next() {
            if !is_stored && is_option(word, "withscores") {
                query.with_scores = true;
            } else if is_option(word, "limit") {
                let (offset, count) = options.next().zip(options.next()).ok_or(SYNTAX)?;
                (query.offset, query.count) = (integer(offset)?, integer(count)?);
            } else if is_reversed.is_none() && is_option(word, "rev") {
                is_reversed = Some(true);
            } else if by.is_none() && is_option(word, "byscore") {
                by = Some(By::Score);
            } else if by.is_none() && is_option(word, "bylex") {
                by = Some(By::Member);
            } else {
                return Err(SYNTAX);
            }
        }
        let (by, is_reversed) = (by.unwrap_or(By::Rank), is_reversed == Some(true));
        if by == By::Rank && query.count != -1 {
            return Err(LIMIT_BY_RANK);
        } else if by == By::Member && query.with_scores {
            return Err(SCORES_BY_MEMBER);
        }
        let min = usize::from(is_reversed && by != By::Rank);
        Ok(Self { bounds: Bounds::parse(by, &words[min], &words[1 - min])?, is_reversed, ..query })
    }

    fn select<'s>(&self, set: Collection<'s>, limits: &mut Limits) -> Outcome<Selection<'s>> {
        let limited = |rows: Stretch<'s>| {
            let [offset, count] =
                [self.offset, self.count].map(|it| it.try_into().unwrap_or(usize::MAX));
            (offset.min(rows.len())..offset.saturating_add(count).min(rows.len()), rows)
        };
        let (indexes, rows) = match self.bounds {
            Bounds::Ranks(first, last) => (indexes(first, last, set.len()), in_order(set)),
            Bounds::Scores(min, max) => limited(by_score(set, min, max)),
            Bounds::Members(min, max) => limited(by_member(set, min, max)),
        };
        limits.charge(2 * LOOKUP_WORK + seek_work(indexes.start, rows.len()))?;
        Ok(Selection { rows, indexes, is_reversed: self.is_reversed })
    }
}

const LIMIT_BY_RANK: Failure = Failure::text(
    "ERR syntax error, LIMIT is only supported in combination with either BYSCORE or BYLEX",
);
const SCORES_BY_MEMBER: Failure =
    Failure::text("ERR syntax error, WITHSCORES not supported in combination with BYLEX");

struct Selection<'a> {
    rows: Stretch<'a>,
    indexes: Range<usize>,
    is_reversed: bool,
}

impl<'a> Selection<'a> {
    fn members(&self) -> impl Iterator<Item = (&'a [u8], f64)> {
        self.rows.slice(self.indexes.clone(), self.is_reversed).map(scored)
    }
}

pub fn zrange(call: &mut Call, args: Args) -> Outcome {
    list(call, args, None)
}

pub fn zrevrange(call: &mut Call, args: Args) -> Outcome {
    list(call, args, Some((By::Rank, true)))
}

pub fn zrangebyscore(call: &mut Call, args: Args) -> Outcome {
    list(call, args, Some((By::Score, false)))
}

pub fn zrevrangebyscore(call: &mut Call, args: Args) -> Outcome {
    list(call, args, Some((By::Score, true)))
}

pub fn zrangebylex(call: &mut Call, args: Args) -> Outcome {
    list(call, args, Some((By::Member, false)))
}

pub fn zrevrangebylex(call: &mut Call, args: Args) -> Outcome {
    list(call, args, Some((By::Member, true)))
}

fn list(call: &mut Call, args: Args, fixed: Option<(By, bool)>) -> Outcome {
    let (words, (txn, mut reply)) = (args.skip(1), call.split());
    let query = Query::parse(&words, fixed, false)?;
    let selection = query.select(read(txn, &args[0], SortedSet)?, reply.limits)?;
    reply.members(selection.indexes.len(), selection.members(), query.with_scores)
}

pub fn zrangestore(call: &mut Call, args: Args) -> Outcome {
    let (words, mut scores) = (args.skip(2), Vec::new());
    let query = Query::parse(&words, None, true)?;
    let selection = query.select(read(call.txn, &args[1], SortedSet)?, call.limits)?;
    let members = selection.members().inspect(|it| scores.push(score_bytes(it.1)));
    let members = copied(call.limits, members.map(|(member, _)| member))?;
    let elements = members.args().iter().zip(&scores);
    collections::store(call, (&args[0], SortedSet), elements, Event::ZRangeStore)
}

pub fn zcount(call: &mut Call, args: Args) -> Outcome {
    count(call, args, By::Score)
}

pub fn zlexcount(call: &mut Call, args: Args) -> Outcome {
    count(call, args, By::Member)
}

fn count(call: &mut Call, args: Args, by: By) -> Outcome {
    let query = Query::all_in(Bounds::parse(by, &args[1], &args[2])?);
    let count = query.select(read(call.txn, &args[0], SortedSet)?, call.limits)?.indexes.len();
    call.reply_count(count)
}

pub fn zremrangebyrank(call: &mut Call, args: Args) -> Outcome {
    remove(call, args, By::Rank, Event::ZRemRangeByRank)
}

pub fn zremrangebyscore(call: &mut Call, args: Args) -> Outcome {
    remove(call, args, By::Score, Event::ZRemRangeByScore)
}

pub fn zremrangebylex(call: &mut Call, args: Args) -> Outcome {
    remove(call, args, By::Member, Event::ZRemRangeByLex)
}

fn remove(call: &mut Call, args: Args, by: By, event: Event) -> Outcome {
    let (key, query) = (&args[0], Query::all_in(Bounds::parse(by, &args[1], &args[2])?));
    let count = call.aside(|call| remove_selected(call, key, &query))?;
    notify_removal(call.txn, event, key, count);
    call.reply_count(count)
}

/// It writes the members that go or those that stay, whichever are fewer.
fn remove_selected(call: &mut Call, key: &[u8], query: &Query) -> Outcome<usize> {
    let entry = call.txn.get(key);
    let (set, expires_at) =
        (collection_in(entry, &[SortedSet])?, entry.and_then(|it| it.expires_at));
    let selection = query.select(set, call.limits)?;
    let (count, len) = (selection.indexes.len(), set.len());
    if count == len {
        call.txn.delete(key);
    } else if collections::is_mostly_trimmed(count, len.saturating_sub(count)) {
        let first = selection.members().next().map_or(0, |it| rank(set, it.0, it.1));
        let (rows, after) = (in_order(set), len.saturating_sub(first + count));
        let kept = rows.slice(0..first, false).chain(rows.slice(0..after, true));
        let copy = copied(call.limits, kept.flat_map(member_and_score))?;
        collections::replace(call, (key, SortedSet), copy.args(), expires_at)?;
    } else {
        let members = copied(call.limits, selection.members().map(|(member, _)| member))?;
        collections::remove(call, (key, SortedSet), members.args())?;
    }
    Ok(count)
}
