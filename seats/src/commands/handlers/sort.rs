//! `SORT` and `SORT_RO`.

use std::cmp::Ordering;

use super::SYNTAX;
use super::collections::{self, COPY_WORK, Copies, LOOKUP_WORK, collection_in, copied};
use crate::commands::call::{Call, Failure, Outcome, integer, is_option};
use crate::commands::{Refusal, float};
use crate::resp::{Args, key_slot};
use crate::table::list::position_of;
use crate::table::sorted_set::{in_order, scored};
use crate::table::{Kind, Value};
use crate::{Database, Event};

const NOT_NUMBERS: Failure = Failure::text("ERR One or more scores can't be converted into double");

/// Names another key, or a field of one, after each element: `prefix*suffix->field`.
#[derive(Clone, Copy)]
struct Pattern<'a> {
    prefix: &'a [u8],
    suffix: &'a [u8],
    field: Option<&'a [u8]>,
}

impl<'a> Pattern<'a> {
    /// `None` if the word has no `*`, and so names nothing.
    fn parse(word: &'a [u8], key: &[u8], option: &str) -> Outcome<Option<Self>> {
        let Some(star) = memchr::memchr(b'*', word) else { return Ok(None) };
        let (prefix, rest) = (&word[..star], &word[star + 1..]);
        // Only a whole hash tag before the star gives every such key one slot.
        let tag = prefix.splitn(2, |&byte| byte == b'{').nth(1).unwrap_or_default();
        let has_tag = memchr::memchr(b'}', tag).is_some_and(|end| end > 0);
        if Database::of(key).is_zero() && !(has_tag && key_slot(prefix) == key_slot(key)) {
            return Err(Failure::of(format!(
                "ERR {option} option of SORT denied in Cluster mode when keys formed by the \
                 pattern may be in different slots."
            )));
        }
        Ok(Some(match memchr::memmem::find(rest, b"->").filter(|at| at + 2 < rest.len()) {
            Some(at) => Self { prefix, suffix: &rest[..at], field: Some(&rest[at + 2..]) },
            None => Self { prefix, suffix: rest, field: None },
        }))
    }

    fn look_up(
        self,
        call: &mut Call,
        element: &[u8],
        copies: &mut Copies,
    ) -> Outcome<Option<Vec<u8>>> {
        let name = [self.prefix, element, self.suffix].concat();
        let key = call.limits.database.key_of(&name);
        if Database::of(&key) != call.limits.database {
            return Err(Refusal::ReservedName.into());
        }
        call.limits.has_untracked_reads |= call.limits.is_tracked;
        let expired = self.field.map_or(0, |it| call.txn.expire_fields(&key, [it].into_iter()));
        let found = call.txn.get(&key).and_then(|entry| match (entry.value, self.field) {
            (Value::String(bytes), None) => Some(bytes),
            (value, field) => value.as_hash()?.get(field?),
        });
        let bytes = key.len() + self.field.into_iter().chain(found).map(<[u8]>::len).sum::<usize>();
        call.limits.charge((1 + expired) * LOOKUP_WORK + bytes)?;
        copies.add(found.map_or(0, <[u8]>::len))?;
        Ok(found.map(<[u8]>::to_vec))
    }
}

enum Column<'a> {
    Element,
    Other(Option<Pattern<'a>>),
}

#[derive(Default)]
struct Options<'a> {
    is_descending: bool,
    is_alphabetic: bool,
    is_unsorted: bool,
    limit: Option<(i64, i64)>,
    by: Option<Pattern<'a>>,
    columns: Vec<Column<'a>>,
    destination: Option<&'a [u8]>,
}

impl<'a> Options<'a> {
    fn parse(args: Args<'a>, may_store: bool) -> Outcome<Self> {
        let (mut options, mut words) = (Self::default(), args.skip(1).iter());
        while let Some(word) = words.next() {
            let (is, mut next) = (|option| is_option(word, option), || words.next().ok_or(SYNTAX));
            if is("asc") || is("desc") {
                options.is_descending = is("desc");
            } else if is("alpha") {
                options.is_alphabetic = true;
            } else if is("limit") {
                let (offset, count) = (next()?, next()?);
                options.limit = Some((integer(offset)?, integer(count)?));
            } else if is("store") && may_store {
                options.destination = Some(next()?);
            } else if is("by") {
                options.by = Pattern::parse(next()?, &args[0], "BY")?;
                options.is_unsorted |= options.by.is_none();
            } else if is("get") {
                options.columns.push(match next()? {
                    b"#" => Column::Element,
                    pattern => Column::Other(Pattern::parse(pattern, &args[0], "GET")?),
                });
            } else {
                return Err(SYNTAX);
            }
        }
        if options.columns.is_empty() {
            options.columns.push(Column::Element);
        }
        Ok(options)
    }
}

pub fn sort(call: &mut Call, args: Args) -> Outcome {
    run(call, &args[0], Options::parse(args, true)?)
}

pub fn sort_ro(call: &mut Call, args: Args) -> Outcome {
    run(call, &args[0], Options::parse(args, false)?)
}

fn run(call: &mut Call, key: &[u8], mut options: Options) -> Outcome {
    let rows = collection_in(call.txn.get(key), &[Kind::List, Kind::Set, Kind::SortedSet])?;
    let kind = rows.head.kind;
    // A set has no order of its own to store.
    if options.is_unsorted && kind == Kind::Set && options.destination.is_some() {
        (options.is_unsorted, options.is_alphabetic, options.by) = (false, true, None);
    }
    let (offset, count) = options.limit.unwrap_or((0, -1));
    let start = (offset.max(0) as usize).min(rows.len());
    let mut wanted = start..start.saturating_add(count.try_into().unwrap_or(usize::MAX));
    let (mut read, is_reversed) = (0..usize::MAX, options.is_unsorted && options.is_descending);
    if options.is_unsorted {
        std::mem::swap(&mut read, &mut wanted);
    }
    let stretch = if kind == Kind::SortedSet { in_order(rows) } else { rows.counted() };
    let elements = stretch.slice(read, is_reversed).map(|row| match kind {
        Kind::SortedSet => scored(row).0,
        Kind::List => row.1,
        _ => kind.name_in(row.0).unwrap_or_default(),
    });
    let elements = copied(call.limits, elements)?;
    let mut elements = Vec::from_iter(elements.args().iter());
    if !options.is_unsorted {
        elements = first_in_order(call, elements, wanted.end, &options)?;
    }
    let (mut cells, mut copies) = (Vec::new(), Copies::default());
    for &element in elements.iter().skip(wanted.start) {
        for column in &options.columns {
            copies.charge(call.limits, COPY_WORK + element.len())?;
            cells.push(match column {
                Column::Element => Some(std::borrow::Cow::Borrowed(element)),
                Column::Other(None) => None,
                Column::Other(Some(pattern)) => {
                    pattern.look_up(call, element, &mut copies)?.map(Into::into)
                }
            });
        }
    }
    let Some(destination) = options.destination else {
        let mut reply = call.split().1;
        reply.array(cells.len())?;
        return cells.iter().try_for_each(|cell| reply.bulk_or_null(cell.as_deref()));
    };
    let cells = cells.iter().enumerate();
    let list = cells.map(|(at, cell)| (position_of(at), cell.as_deref().unwrap_or_default()));
    collections::store(call, (destination, Kind::List), list, Event::SortStore)
}

/// Equal weights go by the elements' own bytes.
fn first_in_order<'e>(
    call: &mut Call,
    elements: Vec<&'e [u8]>,
    count: usize,
    options: &Options,
) -> Outcome<Vec<&'e [u8]>> {
    let (mut weighed, mut copies) = (Vec::with_capacity(elements.len()), Copies::default());
    for element in elements {
        let other = options.by.map(|by| by.look_up(call, element, &mut copies)).transpose()?;
        weighed.push(if options.is_alphabetic {
            (0.0, other.flatten(), element)
        } else {
            let text = other.as_ref().map_or(element, |it| it.as_deref().unwrap_or(b"0"));
            let number = float::parse(text);
            (number.ok_or(NOT_NUMBERS)?, None, element)
        });
    }
    let compare = |a: &(f64, _, _), b: &(f64, _, _)| {
        let order = a.partial_cmp(b).unwrap_or(Ordering::Equal);
        if options.is_descending { order.reverse() } else { order }
    };
    if count < weighed.len() {
        weighed.select_nth_unstable_by(count, compare);
        weighed.truncate(count);
    }
    weighed.sort_unstable_by(compare);
    Ok(weighed.into_iter().map(|(.., element)| element).collect())
}
