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
        } else if !self.typed_table(table, depth)? {
            self.collection(write::array, table.sequence_values().map(|item| Ok([item?])), depth)?;
        }
        Ok(())
    }

    /// Writes a table such as `{double = ..}` or `{map = ..}`. Returns false for any other table.
    fn typed_table(&mut self, table: &Table, depth: usize) -> Result<bool> {
        let protocol = self.protocol;
        if let number @ (Value::Integer(_) | Value::Number(_)) = table.raw_get("double")? {
            let integer = number.as_integer().map(|integer| integer as f64);
            write::double(self.out, protocol, integer.or(number.as_f64()).unwrap_or_default());
        } else if let Value::String(digits) = table.raw_get("big_number")? {
            self.check_limits(digits.as_bytes().len())?;
            write::big_number(self.out, protocol, &digits.as_bytes());
        } else if let Value::Table(verbatim) = table.raw_get("verbatim_string")?
            && let Value::String(format) = verbatim.raw_get("format")?
            && let Value::String(text) = verbatim.raw_get("string")?
        {
            self.check_limits(text.as_bytes().len())?;
            write::verbatim_as(self.out, protocol, &format.as_bytes(), &text.as_bytes());
        } else if let Value::Table(map) = table.raw_get("map")? {
            let pairs = map.pairs::<Value, Value>().map(|pair| pair.map(<[Value; 2]>::from));
            self.collection(|out, count| write::map(out, protocol, count), pairs, depth)?;
        } else if let Value::Table(set) = table.raw_get("set")? {
            let members = set.pairs::<Value, Value>().map(|pair| Ok([pair?.0]));
            self.collection(|out, count| write::set(out, protocol, count), members, depth)?;
        } else {
            return Ok(false);
        }
        Ok(true)
    }

    /// The header goes in last, since the collector can empty a weak table meanwhile.
    fn collection<const N: usize>(
        &mut self,
        write_header: impl FnOnce(&mut Vec<u8>, usize),
        entries: impl Iterator<Item = Result<[Value; N]>>,
        depth: usize,
    ) -> Result<()> {
        let (start, mut count) = (self.out.len(), 0);
        for entry in entries {
            entry?.iter().try_for_each(|value| self.value(value, depth))?;
            count += 1;
        }
        let end = self.out.len();
        write_header(self.out, count);
        let header_bytes = self.out.len() - end;
        self.out[start..].rotate_right(header_bytes);
        Ok(())
    }

    fn check_limits(&self, next_bytes: usize) -> Result<()> {
        ReplyTooLarge::check(self.out.len() - self.start + next_bytes).map_err(Error::runtime)?;
        Ok(self.budget.check()?)
    }
}
