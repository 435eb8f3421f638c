//! A stream is nodes of entries, its counters, and its groups.
//!
//! A node is its first id and a listpack. That has the numbers of live and deleted entries, the names
//! of fields that entries may share, and then the entries, whose ids count from the node's.

use std::collections::BTreeMap;

use super::packed::{BackLength, ListpackWriter, listpack};
use super::reader::Reader;
use super::writer::{put_length, put_string};
use super::{BadPayload, Elements, Parsed, Type, ensure};
use crate::resp::parse_integer;
use crate::table::stream::{
    Consumer, Delivery, Group, Id, Name, State, decode_entry, encode_entry,
};

const IS_DELETED: i64 = 1;
const SHARES_NAMES: i64 = 2;
const NODE_ENTRIES: usize = 100;
const UNKNOWN_COUNT: u64 = u64::MAX;

impl Reader<'_> {
    fn id(&mut self) -> Parsed<Id> {
        Ok(Id::new(self.length()?, self.length()?))
    }

    fn raw_id(&mut self) -> Parsed<Id> {
        Ok(Id::new(u64::from_be_bytes(self.array()?), u64::from_be_bytes(self.array()?)))
    }
}

pub fn read(encoding: Type, reader: &mut Reader, all: &mut Elements) -> Parsed {
    let (has_counts, mut newest) = (encoding != Type::Stream, Id::ZERO);
    for _ in 0..reader.length()? {
        let first = reader.string()?;
        ensure(first.len() == size_of::<u128>())?;
        read_node(Reader::new(&first, 0).raw_id()?, &reader.string()?, &mut newest, all)?;
    }
    let (length, last_id) = (reader.length()?, reader.id()?);
    let mut state = State { last_id, max_deleted_id: Id::ZERO, entries_added: length };
    if has_counts {
        let _first_id = reader.id()?;
        (state.max_deleted_id, state.entries_added) = (reader.id()?, reader.length()?);
    }
    ensure(length == all.len() as u64 && newest <= last_id && length <= state.entries_added)?;
    all.push(&Name::State.encode(), &state.encode())?;
    (0..reader.length()?).try_for_each(|_| read_group(encoding, reader, all))?;
    if encoding >= Type::StreamWithProducers {
        // The settings and counters of `XADD IDMP` mean nothing without a producer.
        let (_duration, _most_ids, producers) =
            (reader.length()?, reader.length()?, reader.length()?);
        ensure(producers == 0)?;
        let (_added, _duplicates) = (reader.length()?, reader.length()?);
    }
    Ok(())
}

fn read_node(first: Id, bytes: &[u8], newest: &mut Id, all: &mut Elements) -> Parsed {
    let mut items = listpack(bytes)?;
    let mut next = || items.next().ok_or(BadPayload::Body)?;
    macro_rules! number {
        () => {
            parse_integer(next()?.as_ref()).ok_or(BadPayload::Body)?
        };
    }
    let (live, deleted, name_count) = (number!(), number!(), number!());
    let before = all.len();
    ensure(deleted >= 0)?;
    all.spend((name_count as usize).saturating_mul(Elements::ELEMENT_COST))?;
    let names = (0..name_count).map(|_| next()).collect::<Parsed<Vec<_>>>()?;
    ensure(number!() == 0)?;
    for _ in 0..live.saturating_add(deleted) {
        let (flags, millis, sequence) = (number!(), number!(), number!());
        let millis = first.millis().wrapping_add_signed(millis);
        let id = Id::new(millis, first.sequence().wrapping_add_signed(sequence));
        let (shares_names, mut fields) = (flags & SHARES_NAMES != 0, Vec::new());
        for at in 0..if shares_names { name_count } else { number!() } {
            let name = if shares_names { names[at as usize].clone() } else { next()? };
            // A shared name is stored once there, and for each entry here.
            all.spend(Elements::ELEMENT_COST / 4 + name.as_ref().len())?;
            fields.push((name, next()?));
        }
        ensure(number!() == item_count(fields.len(), shares_names))?;
        if flags & IS_DELETED == 0 {
            ensure(std::mem::replace(newest, id) < id && !fields.is_empty())?;
            let fields = fields.iter().map(|(name, value)| (name.as_ref(), value.as_ref()));
            all.push(&Name::Entry(id).encode(), &encode_entry(fields))?;
        }
    }
    ensure(items.next().is_none() && (all.len() - before) as i64 == live)
}

/// An entry ends with its number of other items, for walks backwards.
fn item_count(fields: usize, shares_names: bool) -> i64 {
    (if shares_names { 3 + fields } else { 4 + 2 * fields }) as i64
}

fn read_group(encoding: Type, reader: &mut Reader, all: &mut Elements) -> Parsed {
    let (group, last_delivered_id) = (reader.string()?, reader.id()?);
    let entries_read = if encoding == Type::Stream { UNKNOWN_COUNT } else { reader.length()? };
    let entries_read = Some(entries_read).filter(|&it| it != UNKNOWN_COUNT);
    all.push(&Name::Group(&group).encode(), &Group { last_delivered_id, entries_read }.encode())?;
    let mut unclaimed = BTreeMap::new();
    for _ in 0..reader.length()? {
        all.spend(Elements::ELEMENT_COST)?;
        unclaimed.insert(reader.raw_id()?, (reader.time()?.unwrap_or(0), reader.length()?));
    }
    for _ in 0..reader.length()? {
        let (consumer, seen_at) = (&reader.string()?, reader.time()?.unwrap_or(0));
        let is_told = encoding >= Type::StreamWithActiveTimes;
        let active_at = if is_told { reader.time()? } else { Some(seen_at) };
        let name = Name::Consumer(&group, consumer).encode();
        all.push(&name, &Consumer { seen_at, active_at }.encode())?;
        for _ in 0..reader.length()? {
            let (id, (time, count)) =
                unclaimed.remove_entry(&reader.raw_id()?).ok_or(BadPayload::Body)?;
            let delivery = Delivery { time, count, consumer };
            all.push(&Name::Pending(&group, id).encode(), &delivery.encode())?;
        }
    }
    // What `XNACK` has released is pending with no consumer, which we cannot hold.
    ensure(unclaimed.is_empty() && (encoding < Type::StreamWithNacks || reader.length()? == 0))
}

#[derive(Default)]
struct GroupRows<'a> {
    own: &'a [u8],
    pending: Vec<(Id, Delivery<'a>)>,
    consumers: BTreeMap<&'a [u8], (&'a [u8], Vec<Id>)>,
}

pub fn write<'a>(
    form: BackLength,
    elements: impl Iterator<Item = (&'a [u8], &'a [u8])>,
    out: &mut Vec<u8>,
) {
    let (mut entries, mut state) = (Vec::new(), State::default());
    let mut groups = BTreeMap::<_, GroupRows>::new();
    for (name, value) in elements.filter_map(|(name, value)| Some((Name::decode(name)?, value))) {
        match name {
            Name::Entry(id) => entries.push((id, value)),
            Name::State => state = State::decode(value),
            Name::Group(group) => groups.entry(group).or_default().own = value,
            Name::Consumer(group, name) => {
                groups.entry(group).or_default().consumers.entry(name).or_default().0 = value;
            }
            Name::Pending(group, id) => {
                let (rows, delivery) = (groups.entry(group).or_default(), Delivery::decode(value));
                rows.consumers.entry(delivery.consumer).or_default().1.push(id);
                rows.pending.push((id, delivery));
            }
        }
    }
    put_length(out, entries.chunks(NODE_ENTRIES).len() as u64);
    entries.chunks(NODE_ENTRIES).for_each(|node| write_node(form, node, out));
    put_length(out, entries.len() as u64);
    let first_id = entries.first().map_or(Id::ZERO, |it| it.0);
    [state.last_id, first_id, state.max_deleted_id].into_iter().for_each(|id| put_id(out, id));
    put_length(out, state.entries_added);
    put_length(out, groups.len() as u64);
    groups.into_iter().for_each(|(name, rows)| write_group(name, rows, out));
}

fn write_node(form: BackLength, entries: &[(Id, &[u8])], out: &mut Vec<u8>) {
    let (mut node, (first, fields)) = (ListpackWriter::new(form), entries[0]);
    let names = Vec::from_iter(decode_entry(fields).iter().map(|it| it.0));
    [entries.len(), 0, names.len()].into_iter().for_each(|count| node.integer(count as i64));
    names.iter().for_each(|name| node.string(name));
    node.integer(0);
    for &(id, fields) in entries {
        let (fields, count) = (decode_entry(fields).iter(), decode_entry(fields).len());
        let shares_names = fields.clone().map(|it| it.0).eq(names.iter().copied());
        node.integer(if shares_names { SHARES_NAMES } else { 0 });
        node.integer(id.millis().wrapping_sub(first.millis()) as i64);
        node.integer(id.sequence().wrapping_sub(first.sequence()) as i64);
        if shares_names {
            fields.for_each(|(_, value)| node.string(value));
        } else {
            node.integer(count as i64);
            fields.flat_map(<[_; 2]>::from).for_each(|word| node.string(word));
        }
        node.integer(item_count(count, shares_names));
    }
    put_string(out, &raw(first));
    put_string(out, &node.finish());
}

fn write_group(name: &[u8], rows: GroupRows, out: &mut Vec<u8>) {
    let group = Group::decode(rows.own);
    put_string(out, name);
    put_id(out, group.last_delivered_id);
    put_length(out, group.entries_read.unwrap_or(UNKNOWN_COUNT));
    put_length(out, rows.pending.len() as u64);
    for (id, delivery) in rows.pending {
        out.extend(raw(id).into_iter().chain(delivery.time.to_le_bytes()));
        put_length(out, delivery.count);
    }
    put_length(out, rows.consumers.len() as u64);
    for (name, (consumer, ids)) in rows.consumers {
        let Consumer { seen_at, active_at } = Consumer::decode(consumer);
        put_string(out, name);
        out.extend([seen_at, active_at.unwrap_or(u64::MAX)].map(u64::to_le_bytes).as_flattened());
        put_length(out, ids.len() as u64);
        out.extend(ids.into_iter().flat_map(raw));
    }
}

fn put_id(out: &mut Vec<u8>, id: Id) {
    [id.millis(), id.sequence()].into_iter().for_each(|half| put_length(out, half));
}

fn raw(id: Id) -> [u8; 16] {
    (u128::from(id.millis()) << 64 | u128::from(id.sequence())).to_be_bytes()
}
