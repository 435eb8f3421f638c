//! Turns the value that a script returns into a reply.

use crate::resp::{MAX_REPLY_DEPTH, Protocol, write};
use mlua::{Error, Result, Table, Value};

use super::budget::Budget;

const STEPS_PER_VALUE: usize = 16;
const STEPS_PER_TABLE: usize = 128;

pub(super) struct ReplyWriter<'a> {
    pub out: &'a mut Vec<u8>,
    pub protocol: Protocol,
    pub budget: &'a Budget,
}

impl ReplyWriter<'_> {
    pub fn value(&mut self, value: &Value, depth: usize) -> Result<()> {
        // A small table can hold the same table or string many times over.
        self.budget.charge(STEPS_PER_VALUE)?;
        match value {
            Value::Integer(number) => write::integer(self.out, *number),
            Value::Number(number) => write::integer(self.out, *number as i64),
            Value::Boolean(true) => write::integer(self.out, 1),
            Value::String(text) => {
                let text = text.as_bytes();
                self.budget.charge_bytes(text.len())?;
                write::bulk(self.out, &*text);
            }
            // Leaves room for the array of an enclosing EXEC.
            Value::Table(_) if depth + 1 >= MAX_REPLY_DEPTH => {
                return Err(Error::runtime("reached lua stack limit"));
            }
            Value::Table(table) => self.table(table, depth + 1)?,
            _ => write::null(self.out, self.protocol),
        }
        Ok(())
    }

    fn table(&mut self, table: &Table, depth: usize) -> Result<()> {
        self.budget.charge(STEPS_PER_TABLE)?;
        if let Value::String(text) = table.raw_get("err")? {
            self.budget.charge(text.as_bytes().len())?;
            write::error(self.out, &*text.as_bytes());
        } else if let Value::String(text) = table.raw_get("ok")? {
            self.budget.charge(text.as_bytes().len())?;
            write::simple(self.out, &*text.as_bytes());
        } else if table.raw_len() > 0 || !self.typed_table(table, depth)? {
            write::array(self.out, table.sequence_values::<Value>().count());
            table.sequence_values().try_for_each(|item| self.value(&item?, depth))?;
        }
        Ok(())
    }

    /// Writes `{double = ..}`, `{map = ..}` or `{set = ..}`. Returns false for any other table.
    fn typed_table(&mut self, table: &Table, depth: usize) -> Result<bool> {
        if let number @ (Value::Integer(_) | Value::Number(_)) = table.raw_get("double")? {
            let integer = number.as_integer().map(|integer| integer as f64);
            write::double(self.out, self.protocol, integer.or(number.as_f64()).unwrap_or_default());
        } else if let Value::Table(map) = table.raw_get("map")? {
            write::map(self.out, self.protocol, map.pairs::<Value, Value>().count());
            for pair in map.pairs() {
                let (key, value) = pair?;
                self.value(&key, depth)?;
                self.value(&value, depth)?;
            }
        } else if let Value::Table(set) = table.raw_get("set")? {
            write::set(self.out, self.protocol, set.pairs::<Value, Value>().count());
            set.pairs::<Value, Value>().try_for_each(|pair| self.value(&pair?.0, depth))?;
        } else {
            return Ok(false);
        }
        Ok(true)
    }
}
