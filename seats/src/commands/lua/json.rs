//! `cjson.encode` and `cjson.decode`.

use mlua::{Error, Lua, LuaString, Result, Table, Value};
use serde_json::Value as Json;

use super::budget::Budget;

/// The same as the decoder's limit.
const MAX_DEPTH: usize = 128;
const STEPS_PER_VALUE: usize = 32;
/// An array longer than this may be at most half holes.
const MAX_SPARSE_LENGTH: usize = 10;

pub(super) fn decode(lua: &Lua, budget: &Budget, text: LuaString) -> Result<Value> {
    let text = text.as_bytes();
    budget.charge(4 * text.len())?;
    to_lua(lua, &serde_json::from_slice(&text).map_err(Error::runtime)?)
}

fn to_lua(lua: &Lua, json: &Json) -> Result<Value> {
    Ok(match json {
        Json::Null => Value::NULL,
        Json::Bool(value) => Value::Boolean(*value),
        Json::Number(number) => Value::Number(number.as_f64().unwrap_or(f64::NAN)),
        Json::String(text) => Value::String(lua.create_string(text)?),
        Json::Array(items) => {
            let table = lua.create_table_with_capacity(items.len(), 0)?;
            items.iter().try_for_each(|item| table.raw_push(to_lua(lua, item)?))?;
            Value::Table(table)
        }
        Json::Object(members) => {
            let table = lua.create_table()?;
            members.iter().try_for_each(|(key, item)| table.raw_set(&**key, to_lua(lua, item)?))?;
            Value::Table(table)
        }
    })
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
        self.budget.charge(STEPS_PER_VALUE)?;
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
            self.budget.charge(STEPS_PER_VALUE)?;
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
        self.budget.charge(text.len())?;
        self.out.push(b'"');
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
        self.out.push(b'"');
        Ok(())
    }
}

fn cannot_serialise(kind: &str, reason: &str) -> Error {
    Error::runtime(format!("Cannot serialise {kind}: {reason}"))
}
