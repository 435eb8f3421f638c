//! The `struct` library, with the sizes and the byte order of x86-64 on any processor.

use mlua::{Error, Lua, LuaString, MultiValue, Result, Table, Value};

use super::MAX_HEAP_BYTES;
use super::budget::Budget;
use super::msgpack::MAX_RESULTS;

const MAX_INTEGER_BYTES: usize = 32;

#[derive(Clone, Copy, PartialEq)]
enum Item {
    Signed,
    Unsigned,
    Float,
    Padding,
    /// With a size of 0 it is a whole string, or as long as the number that was read before it.
    Characters,
    ZeroTerminated,
}

struct Format<'a> {
    rest: &'a [u8],
    budget: &'a Budget,
    is_big_endian: bool,
    alignment: usize,
}

impl<'a> Format<'a> {
    fn new(rest: &'a [u8], budget: &'a Budget) -> Self {
        Self { rest, budget, is_big_endian: false, alignment: 1 }
    }

    /// The next item, where it starts if the last one ended at `end`, and its size.
    fn next(&mut self, end: usize) -> Result<Option<(Item, usize, usize)>> {
        while let Some(&letter) = self.rest.split_off_first() {
            self.budget.check()?;
            let integer = if letter.is_ascii_lowercase() { Item::Signed } else { Item::Unsigned };
            let (item, size) = match letter {
                b'b' | b'B' => (integer, 1),
                b'h' | b'H' => (integer, 2),
                b'i' | b'I' => (integer, self.number().unwrap_or(4)),
                b'l' | b'L' | b'T' => (integer, 8),
                b'f' => (Item::Float, 4),
                b'd' => (Item::Float, 8),
                b'x' => (Item::Padding, 1),
                b's' => return Ok(Some((Item::ZeroTerminated, end, 0))),
                b'c' => return Ok(Some((Item::Characters, end, self.number().unwrap_or(1)))),
                _ => {
                    self.set_option(letter)?;
                    continue;
                }
            };
            ensure((1..=MAX_INTEGER_BYTES).contains(&size), "integral size is out of limits")?;
            return Ok(Some((item, end.next_multiple_of(size.min(self.alignment)), size)));
        }
        Ok(None)
    }

    fn set_option(&mut self, letter: u8) -> Result<()> {
        match letter {
            b' ' => {}
            b'<' | b'>' => self.is_big_endian = letter == b'>',
            b'!' => self.alignment = self.number().unwrap_or(8),
            _ => return Err(Error::runtime(format!("invalid format option '{}'", letter as char))),
        }
        ensure(self.alignment.is_power_of_two(), "alignment is not a power of 2")
    }

    fn number(&mut self) -> Option<usize> {
        let count = self.rest.iter().take(9).take_while(|byte| byte.is_ascii_digit()).count();
        str::from_utf8(self.rest.split_off(..count)?).ok()?.parse().ok()
    }

    /// Turns little-endian bytes into the chosen order, or back.
    fn ordered(&self, mut bytes: Vec<u8>) -> Vec<u8> {
        if self.is_big_endian {
            bytes.reverse();
        }
        bytes
    }
}

fn ensure(holds: bool, error: &str) -> Result<()> {
    if holds { Ok(()) } else { Err(Error::runtime(error)) }
}

pub(super) fn size(budget: &Budget, format: LuaString) -> Result<usize> {
    let format = format.as_bytes();
    let (mut format, mut end) = (Format::new(&format, budget), 0);
    while let Some((_, start, size)) = format.next(end)? {
        ensure(size > 0, "options 'c0' - 's' have undefined sizes")?;
        end = start + size;
    }
    Ok(end)
}

pub(super) fn pack(
    lua: &Lua,
    budget: &Budget,
    (format, values): (LuaString, Table),
) -> Result<LuaString> {
    let format = format.as_bytes();
    let (mut format, mut out, mut index) = (Format::new(&format, budget), Vec::new(), 0);
    while let Some((item, start, size)) = format.next(out.len())? {
        ensure(start <= MAX_HEAP_BYTES, "not enough memory")?;
        out.resize(start, 0);
        index += usize::from(item != Item::Padding);
        match item {
            Item::Padding => out.push(0),
            Item::Characters | Item::ZeroTerminated => {
                let text = values.raw_get::<LuaString>(index)?;
                let text = text.as_bytes();
                ensure(text.len() >= size, "string too short")?;
                out.extend_from_slice(if size == 0 { &text } else { &text[..size] });
                out.extend((item == Item::ZeroTerminated).then_some(0));
            }
            _ => out.extend(format.ordered(bytes_of(values.raw_get(index)?, item, size))),
        }
    }
    lua.create_string(out)
}

fn bytes_of(number: f64, item: Item, size: usize) -> Vec<u8> {
    let bits = match item {
        Item::Float if size == 4 => (number as f32).to_bits().into(),
        Item::Float => number.to_bits(),
        _ => number as i128 as u64,
    };
    bits.to_le_bytes().into_iter().chain(std::iter::repeat(0)).take(size).collect()
}

fn number_in(bytes: &[u8], item: Item) -> f64 {
    let bits = bytes.iter().rfold(0, |high, &byte| high << 8 | u64::from(byte));
    let unused = 64 - 8 * bytes.len().min(8);
    match item {
        Item::Float if bytes.len() == 4 => f32::from_bits(bits as u32).into(),
        Item::Float => f64::from_bits(bits),
        Item::Signed => ((bits << unused) as i64 >> unused) as f64,
        _ => bits as f64,
    }
}

/// Gives the values, and then the position after them.
pub(super) fn unpack(
    lua: &Lua,
    budget: &Budget,
    (format, data, position): (LuaString, LuaString, Option<usize>),
) -> Result<MultiValue> {
    ensure(position != Some(0), "offset must be 1 or greater")?;
    let (format, data, mut values) = (format.as_bytes(), data.as_bytes(), MultiValue::new());
    let (mut format, mut end) = (Format::new(&format, budget), position.unwrap_or(1) - 1);
    let too_short = || Error::runtime("data string too short");
    ensure(end <= data.len(), "data string too short")?;
    while let Some((item, start, size)) = format.next(end)? {
        ensure(values.len() < MAX_RESULTS, "too many results")?;
        let rest = data.get(start..).ok_or_else(too_short)?;
        let size = match item {
            Item::ZeroTerminated => memchr::memchr(0, rest).ok_or_else(too_short)?,
            Item::Characters if size == 0 => lua.unpack(values.pop_back().unwrap_or(Value::Nil))?,
            _ => size,
        };
        let bytes = rest.get(..size).ok_or_else(too_short)?;
        end = start + size + usize::from(item == Item::ZeroTerminated);
        values.push_back(match item {
            Item::Padding => continue,
            Item::Characters | Item::ZeroTerminated => Value::String(lua.create_string(bytes)?),
            _ => Value::Number(number_in(&format.ordered(bytes.into()), item)),
        });
    }
    values.push_back(Value::Integer(end as i64 + 1));
    Ok(values)
}
