//! Writes a reply of any length, and stops at a request's limits.

use crate::commands::call::{Call, Limits, Outcome, ReplyTooLarge, check_reply_size};
use crate::commands::float;
use crate::commands::handlers::collections::VISIT_WORK;
use crate::resp::{Protocol, write};
use crate::table::Txn;

/// The least that a string takes in a reply.
const EMPTY_BULK_BYTES: usize = "$0\r\n\r\n".len();

pub(crate) struct Listing<'a> {
    pub out: &'a mut Vec<u8>,
    pub protocol: Protocol,
    pub limits: &'a mut Limits,
    reply_start: usize,
}

impl<'table, 'scratch> Call<'_, 'table, 'scratch> {
    /// Lets a handler write its reply while it holds what it has read.
    pub fn split(&mut self) -> (&mut Txn<'table, 'scratch>, Listing<'_>) {
        let (protocol, reply_start) = (self.protocol, self.reply_start);
        (self.txn, Listing { out: self.out, protocol, limits: self.limits, reply_start })
    }
}

impl Listing<'_> {
    /// Refuses a reply of millions of strings before any is read.
    pub fn expect(&self, strings: usize) -> Outcome {
        Ok(ReplyTooLarge::check(strings.saturating_mul(EMPTY_BULK_BYTES))?)
    }

    pub fn array(&mut self, len: usize) -> Outcome {
        self.expect(len).map(|()| write::array(self.out, len))
    }

    pub fn bulk(&mut self, bytes: &[u8]) -> Outcome {
        self.limits.charge(VISIT_WORK + bytes.len())?;
        write::bulk(self.out, bytes);
        check_reply_size(self.out, self.reply_start)
    }

    pub fn bulk_or_null(&mut self, bytes: Option<&[u8]>) -> Outcome {
        match bytes {
            Some(bytes) => self.bulk(bytes)?,
            None => write::null(self.out, self.protocol),
        }
        Ok(())
    }

    pub fn strings<'m>(&mut self, len: usize, mut all: impl Iterator<Item = &'m [u8]>) -> Outcome {
        self.array(len)?;
        all.try_for_each(|string| self.bulk(string))
    }

    pub fn set<'m>(&mut self, len: usize, mut members: impl Iterator<Item = &'m [u8]>) -> Outcome {
        self.expect(len)?;
        write::set(self.out, self.protocol, len);
        members.try_for_each(|member| self.bulk(member))
    }

    pub fn help(&mut self, lines: &[&str]) -> Outcome {
        self.array(lines.len())?;
        lines.iter().for_each(|line| write::simple(self.out, line));
        Ok(())
    }

    pub fn score(&mut self, score: Option<f64>) {
        match score {
            Some(score) => {
                float::with_text(score, |text| write::double_text(self.out, self.protocol, text));
            }
            None => write::null(self.out, self.protocol),
        }
    }

    /// `len` members, alone or with their scores. In RESP3 each pair is an array of its own.
    pub fn members<'m>(
        &mut self,
        len: usize,
        members: impl Iterator<Item = (&'m [u8], f64)>,
        with_scores: bool,
    ) -> Outcome {
        if with_scores {
            return self.scored(len, members, self.protocol == Protocol::Resp3);
        }
        self.strings(len, members.map(|(member, _)| member))
    }

    pub fn scored<'m>(
        &mut self,
        len: usize,
        members: impl Iterator<Item = (&'m [u8], f64)>,
        is_nested: bool,
    ) -> Outcome {
        self.array(if is_nested { len } else { 2 * len })?;
        for (member, score) in members {
            if is_nested {
                write::array(self.out, 2);
            }
            self.bulk(member)?;
            self.score(Some(score));
        }
        Ok(())
    }
}
