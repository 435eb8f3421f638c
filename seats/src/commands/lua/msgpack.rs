//! The `cmsgpack` library.

use mlua::{Error, Lua, LuaString, MultiValue, Result, Table, Value};
use rmp::{Marker, decode, encode};

use super::MAX_HEAP_BYTES;
use super::budget::Budget;

/// As on Valkey, a table this deep is packed as nil.
const MAX_PACKED_DEPTH: usize = 16;
const MAX_UNPACKED_DEPTH: usize = 128;
/// Fewer than Lua's stack has room for.
pub(super) const MAX_RESULTS: usize = 4_000;

pub(super) fn pack(lua: &Lua, budget: &Budget, values: Table) -> Result<LuaString> {
    let (count, mut out) = (values.raw_get::<usize>("n")?, Vec::new());
    if count == 0 {
        return Err(Error::runtime("MessagePack pack needs input."));
    }
    (1..=count).try_for_each(|index| write(&mut out, budget, values.raw_get(index)?, 0))?;
    lua.create_string(out)
}

fn write(out: &mut Vec<u8>, budget: &Budget, value: Value, depth: usize) -> Result<()> {
    budget.check()?;
    if out.len() > MAX_HEAP_BYTES {
        return Err(Error::runtime("not enough memory"));
    }
    // Writing to a vector cannot fail.
    match value {
        Value::Boolean(it) => _ = encode::write_bool(out, it),
        Value::Integer(it) => _ = encode::write_sint(out, it),
        Value::Number(0.0) => _ = encode::write_sint(out, 0),
        Value::Number(it) if f64::from(it as f32) == it => _ = encode::write_f32(out, it as f32),
        Value::Number(it) => _ = encode::write_f64(out, it),
        Value::String(text) => {
            _ = encode::write_str_len(out, text.as_bytes().len() as u32);
            out.extend_from_slice(&text.as_bytes());
        }
        Value::Table(table) if depth < MAX_PACKED_DEPTH => write_table(out, budget, &table, depth)?,
        _ => _ = encode::write_nil(out),
    }
    Ok(())
}

/// It is an array if its keys are 1 to its size.
fn write_table(out: &mut Vec<u8>, budget: &Budget, table: &Table, depth: usize) -> Result<()> {
    let (mut size, mut highest) = (0u32, 0);
    table.for_each(|key: Value, _: Value| {
        size += 1;
        highest = highest.max(key.as_integer().filter(|&index| index > 0).unwrap_or(i64::MAX));
        Ok(budget.check()?)
    })?;
    if highest == i64::from(size) {
        _ = encode::write_array_len(out, size);
        return (1..=size).try_for_each(|at| write(out, budget, table.raw_get(at)?, depth + 1));
    }
    _ = encode::write_map_len(out, size);
    table.for_each(|key, value| {
        [key, value].into_iter().try_for_each(|it| write(out, budget, it, depth + 1))
    })
}

/// Gives the offset after the values, or -1 at the end, and then at most `limit` values.
pub(super) fn unpack_limit(
    lua: &Lua,
    budget: &Budget,
    (text, limit, offset): (LuaString, usize, Option<usize>),
) -> Result<MultiValue> {
    let (bytes, mut values) = (text.as_bytes(), MultiValue::new());
    let rest = bytes.get(offset.unwrap_or(0)..);
    let mut rest = rest.ok_or_else(|| Error::runtime("Start offset greater than input length."))?;
    while !rest.is_empty() && values.len() < limit {
        if values.len() == MAX_RESULTS {
            return Err(Error::runtime("too many return values at once; use unpack_limit"));
        }
        values.push_back(read(lua, budget, &mut rest, 0)?);
    }
    let end = if rest.is_empty() { -1 } else { (bytes.len() - rest.len()) as i64 };
    values.push_front(Value::Integer(end));
    Ok(values)
}

fn read(lua: &Lua, budget: &Budget, rest: &mut &[u8], depth: usize) -> Result<Value> {
    use Marker::*;
    budget.check()?;
    let next = |rest: &mut &[u8]| read(lua, budget, rest, depth + 1);
    Ok(match Marker::from_u8(*rest.first().ok_or(()).map_err(missing)?) {
        _ if depth > MAX_UNPACKED_DEPTH => return Err(Error::runtime("excessive nesting")),
        Null => decode::read_nil(rest).map(|()| Value::Nil).map_err(missing)?,
        True | False => Value::Boolean(decode::read_bool(rest).map_err(missing)?),
        F32 => Value::Number(decode::read_f32(rest).map_err(missing)?.into()),
        F64 => Value::Number(decode::read_f64(rest).map_err(missing)?),
        FixPos(_) | FixNeg(_) | U8 | U16 | U32 | U64 | I8 | I16 | I32 | I64 => {
            Value::Number(decode::read_int::<i128, _>(rest).map_err(missing)? as i64 as f64)
        }
        FixStr(_) | Str8 | Str16 | Str32 => {
            let length = decode::read_str_len(rest).map_err(missing)? as usize;
            Value::String(lua.create_string(rest.split_off(..length).ok_or(()).map_err(missing)?)?)
        }
        FixArray(_) | Array16 | Array32 => {
            let (size, table) =
                (decode::read_array_len(rest).map_err(missing)?, lua.create_table()?);
            (1..=size).try_for_each(|index| table.raw_set(index, next(rest)?))?;
            Value::Table(table)
        }
        FixMap(_) | Map16 | Map32 => {
            let (size, table) = (decode::read_map_len(rest).map_err(missing)?, lua.create_table()?);
            (0..size).try_for_each(|_| table.raw_set(next(rest)?, next(rest)?))?;
            Value::Table(table)
        }
        _ => return Err(Error::runtime("Bad data format in input.")),
    })
}

fn missing<E>(_: E) -> Error {
    Error::runtime("Missing bytes in input.")
}
