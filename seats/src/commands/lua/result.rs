//! Turns the value that a script returns into a reply.

use crate::resp::{MAX_REPLY_DEPTH, Protocol, write};
use mlua::{Error, Result, Table, Value};

use super::budget::Budget;
use crate::commands::call::ReplyTooLarge;

pub(super) struct ReplyWriter<'a> {
    pub out: &'a mut Vec<u8>,
    /// Where in `out` the reply starts.
    pub start: usize,
    pub protocol: Protocol,
    pub budget: &'a Budget,
}

impl ReplyWriter<'_> {
    pub fn value(&mut self, value: &Value, depth: usize) -> Result<()> {
        // A small table can hold the same table or string many times over.
        self.check_limits(0)?;
        match value {
            Value::Integer(number) => write::integer(self.out, *number),
            Value::Number(number) => write::integer(self.out, *number as i64),
            Value::Boolean(true) => write::integer(self.out, 1),
            Value::String(text) => {
                let text = text.as_bytes();
                self.check_limits(text.len())?;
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
        if let Value::String(text) = table.raw_get("err")? {
            self.check_limits(text.as_bytes().len())?;
            write::error(self.out, &*text.as_bytes());
        } else if let Value::String(text) = table.raw_get("ok")? {
            self.check_limits(text.as_bytes().len())?;
            write::simple(self.out, &*text.as_bytes());
        } else if table.raw_len() > 0 || !self.typed_table(table, depth)? {
            write::array(self.out, count(self.budget, table.sequence_values::<Value>())?);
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
            write::map(self.out, self.protocol, count(self.budget, map.pairs::<Value, Value>())?);
            for pair in map.pairs() {
                let (key, value) = pair?;
                self.value(&key, depth)?;
                self.value(&value, depth)?;
            }
        } else if let Value::Table(set) = table.raw_get("set")? {
            write::set(self.out, self.protocol, count(self.budget, set.pairs::<Value, Value>())?);
            set.pairs::<Value, Value>().try_for_each(|pair| self.value(&pair?.0, depth))?;
        } else {
            return Ok(false);
        }
        Ok(true)
    }

    fn check_limits(&self, next_bytes: usize) -> Result<()> {
        ReplyTooLarge::check(self.out.len() - self.start + next_bytes).map_err(Error::runtime)?;
        Ok(self.budget.check()?)
    }
}

fn count(budget: &Budget, mut items: impl Iterator) -> Result<usize> {
    Ok(items.try_fold(0, |count, _| budget.check().map(|()| count + 1))?)
}
