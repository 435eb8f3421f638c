//! `cjson.encode` and `cjson.decode`.

use std::{fmt, io};

use mlua::{Error, Lua, LuaString, Result, Table, Value};
use serde::de::{self, DeserializeSeed, MapAccess, SeqAccess};

use super::MAX_HEAP_BYTES;
use super::budget::Budget;

/// The same as the decoder's limit.
const MAX_DEPTH: usize = 128;
/// An array longer than this may be at most half holes.
const MAX_SPARSE_LENGTH: usize = 10;
/// A long string is encoded in pieces of this size, with the limits checked between them.
const PIECE_BYTES: usize = 4 << 10;

pub(super) fn decode(lua: &Lua, budget: &Budget, text: LuaString) -> Result<Value> {
    let text = text.as_bytes();
    let text = TimedReader {
        rest: &text,
        budget,
        lexer_state: LexerState::Outside,
        owed: io::Cursor::default(),
    };
    let mut json = serde_json::Deserializer::from_reader(text);
    let value = Decoder(lua).deserialize(&mut json);
    value.and_then(|value| json.end().map(|()| value)).map_err(Error::runtime)
}

/// Fails once the time is up, even in the middle of a long string or number. It escapes the control
/// characters in strings, which `cjson` takes as they are.
struct TimedReader<'a> {
    rest: &'a [u8],
    budget: &'a Budget,
    lexer_state: LexerState,
    /// The rest of an escape.
    owed: io::Cursor<String>,
}

#[derive(Clone, Copy)]
enum LexerState {
    Outside,
    InString,
    AfterBackslash,
}

impl io::Read for TimedReader<'_> {
    #[inline]
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.budget.check().map_err(io::Error::other)?;
        if let count @ 1.. = self.owed.read(buffer)? {
            return Ok(count);
        }
        let Some(first) = buffer.first_mut() else { return Ok(0) };
        let Some(&byte) = self.rest.split_off_first() else { return Ok(0) };
        (*first, self.lexer_state) = match (byte, self.lexer_state) {
            (1..b' ', LexerState::InString) => {
                self.owed = io::Cursor::new(format!("u{byte:04x}"));
                (b'\\', LexerState::InString)
            }
            (b'\\', LexerState::InString) => (byte, LexerState::AfterBackslash),
            (b'"', LexerState::InString) => (byte, LexerState::Outside),
            (b'"', LexerState::Outside) | (_, LexerState::AfterBackslash) => {
                (byte, LexerState::InString)
            }
            same => same,
        };
        Ok(1)
    }
}

/// Builds Lua's values directly, so that they count against its limit on memory.
#[derive(Clone, Copy)]
struct Decoder<'a>(&'a Lua);

type Decoded<E> = std::result::Result<Value, E>;

impl<'de> DeserializeSeed<'de> for Decoder<'_> {
    type Value = Value;

    fn deserialize<D: de::Deserializer<'de>>(self, json: D) -> Decoded<D::Error> {
        json.deserialize_any(self)
    }
}

impl<'de> de::Visitor<'de> for Decoder<'_> {
    type Value = Value;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("JSON")
    }

    fn visit_unit<E>(self) -> Decoded<E> {
        Ok(Value::NULL)
    }

    fn visit_bool<E>(self, value: bool) -> Decoded<E> {
        Ok(Value::Boolean(value))
    }

    fn visit_i64<E>(self, number: i64) -> Decoded<E> {
        Ok(Value::Number(number as f64))
    }

    fn visit_u64<E>(self, number: u64) -> Decoded<E> {
        Ok(Value::Number(number as f64))
    }

    fn visit_f64<E>(self, number: f64) -> Decoded<E> {
        Ok(Value::Number(number))
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Decoded<E> {
        self.0.create_string(text).map(Value::String).map_err(E::custom)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Decoded<A::Error> {
        let table = self.0.create_table().map_err(de::Error::custom)?;
        for index in 1.. {
            let Some(item) = items.next_element_seed(self)? else { break };
            table.raw_seti(index, item).map_err(de::Error::custom)?;
        }
        Ok(Value::Table(table))
    }

    fn visit_map<A: MapAccess<'de>>(self, mut members: A) -> Decoded<A::Error> {
        let table = self.0.create_table().map_err(de::Error::custom)?;
        while let Some((key, item)) = members.next_entry_seed(self, self)? {
            table.raw_set(key, item).map_err(de::Error::custom)?;
        }
        Ok(Value::Table(table))
    }
}

/// Written by hand because Lua strings need not be UTF-8, and applications compare the output.
pub(super) fn encode(lua: &Lua, budget: &Budget, value: Value) -> Result<LuaString> {
    let mut encoder = Encoder { lua, budget, out: Vec::new() };
    encoder.value(value, 0)?;
    lua.create_string(encoder.out)
}

struct Encoder<'a> {
    lua: &'a Lua,
    budget: &'a Budget,
    out: Vec<u8>,
}

impl Encoder<'_> {
    fn value(&mut self, value: Value, depth: usize) -> Result<()> {
        self.check_limits()?;
        match value {
            Value::Nil | Value::LightUserData(_) => self.out.extend_from_slice(b"null"),
            Value::Boolean(true) => self.out.extend_from_slice(b"true"),
            Value::Boolean(false) => self.out.extend_from_slice(b"false"),
            Value::Number(number) if !number.is_finite() => {
                return Err(cannot_serialise("number", "must not be NaN or Inf"));
            }
            Value::Integer(_) | Value::Number(_) => {
                self.out.extend_from_slice(&self.lua.unpack::<LuaString>(value)?.as_bytes());
            }
            Value::String(text) => self.string(&text.as_bytes())?,
            Value::Table(_) if depth == MAX_DEPTH => {
                return Err(cannot_serialise("table", "excessive nesting"));
            }
            Value::Table(table) => match self.array_length(&table)? {
                0 => self.object(&table, depth + 1)?,
                length => self.array(&table, length, depth + 1)?,
            },
            other => return Err(cannot_serialise(other.type_name(), "type not supported")),
        }
        Ok(())
    }

    /// The highest key if all keys are positive integers, and otherwise 0.
    fn array_length(&self, table: &Table) -> Result<usize> {
        let (mut length, mut items) = (0, 0);
        for pair in table.pairs::<Value, Value>() {
            self.budget.check()?;
            let Value::Integer(index @ 1..) = pair?.0 else { return Ok(0) };
            length = length.max(index as usize);
            items += 1;
        }
        if length > MAX_SPARSE_LENGTH.max(2 * items) {
            return Err(cannot_serialise("table", "excessively sparse array"));
        }
        Ok(length)
    }

    fn array(&mut self, table: &Table, length: usize, depth: usize) -> Result<()> {
        for index in 1..=length {
            self.out.push(if index == 1 { b'[' } else { b',' });
            self.value(table.raw_get(index)?, depth)?;
        }
        self.out.push(b']');
        Ok(())
    }

    fn object(&mut self, table: &Table, depth: usize) -> Result<()> {
        self.out.push(b'{');
        for (index, pair) in table.pairs::<Value, Value>().enumerate() {
            let (key, value) = pair?;
            let Some(name) = self.lua.coerce_string(key.clone())? else {
                let reason = "table key must be a number or string";
                return Err(cannot_serialise(key.type_name(), reason));
            };
            self.out.extend((index > 0).then_some(b','));
            self.string(&name.as_bytes())?;
            self.out.push(b':');
            self.value(value, depth)?;
        }
        self.out.push(b'}');
        Ok(())
    }

    fn string(&mut self, text: &[u8]) -> Result<()> {
        self.out.push(b'"');
        for piece in text.chunks(PIECE_BYTES) {
            self.check_limits()?;
            self.escape(piece);
        }
        self.out.push(b'"');
        Ok(())
    }

    fn escape(&mut self, text: &[u8]) {
        for &byte in text {
            match byte {
                b'"' | b'\\' | b'/' => self.out.extend([b'\\', byte]),
                0x08 => self.out.extend(b"\\b"),
                b'\t' => self.out.extend(b"\\t"),
                b'\n' => self.out.extend(b"\\n"),
                0x0c => self.out.extend(b"\\f"),
                b'\r' => self.out.extend(b"\\r"),
                _ if byte.is_ascii_control() => self.out.extend(format!("\\u{byte:04x}").bytes()),
                _ => self.out.push(byte),
            }
        }
    }

    fn check_limits(&self) -> Result<()> {
        if self.out.len() > MAX_HEAP_BYTES {
            return Err(Error::runtime("not enough memory"));
        }
        Ok(self.budget.check()?)
    }
}

fn cannot_serialise(kind: &str, reason: &str) -> Error {
    Error::runtime(format!("Cannot serialise {kind}: {reason}"))
}
