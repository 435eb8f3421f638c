//! Lua 5.1's string patterns, under the time limit.
//!
//! Lua's own matcher cannot be interrupted, and a short pattern can keep it busy for years.

use std::ops::Range;

use mlua::{Error, IntoLua, Lua, LuaString, MultiValue, Result, Value};

use super::budget::Budget;

const MAX_CAPTURES: usize = 32;
const MAX_RECURSION: usize = 200;

/// `string.find`. The prelude builds `match`, `gmatch` and `gsub` on it.
///
/// Like Lua's, it takes a lone `)` for plain text.
pub(super) fn find(
    lua: &Lua,
    budget: &Budget,
    (text, pattern, init, plain): (LuaString, LuaString, Option<i64>, bool),
) -> Result<MultiValue> {
    let (text, pattern) = (&*text.as_bytes(), &*pattern.as_bytes());
    let start = match init.unwrap_or(1) {
        init @ 0.. => (init as usize).saturating_sub(1).min(text.len()),
        init => text.len().saturating_sub(init.unsigned_abs() as usize),
    };
    let mut matcher = Matcher { text, budget, captures: Vec::new() };
    let found = if plain || !pattern.iter().copied().any(is_special) {
        let offset = memchr::memmem::find(&text[start..], pattern);
        offset.map(|offset| start + offset..start + offset + pattern.len())
    } else {
        matcher.search(start, pattern)?
    };
    let Some(found) = found else { return lua.pack_multi(Value::Nil) };
    let captures = matcher.captures.into_iter().map(|capture| match capture {
        Capture::Open(_) => Err(Error::runtime("unfinished capture")),
        Capture::Position(at) => (at + 1).into_lua(lua),
        Capture::Closed(range) => {
            budget.check()?;
            lua.create_string(&text[range]).map(Value::String)
        }
    });
    [found.start + 1, found.end].map(|at| at.into_lua(lua)).into_iter().chain(captures).collect()
}

fn is_special(byte: u8) -> bool {
    matches!(byte, b'^' | b'$' | b'*' | b'+' | b'?' | b'.' | b'(' | b'[' | b'%' | b'-')
}

enum Capture {
    Open(usize),
    Position(usize),
    Closed(Range<usize>),
}

struct Matcher<'a> {
    text: &'a [u8],
    budget: &'a Budget,
    captures: Vec<Capture>,
}

/// Where a match ends, if there is one.
type Outcome = Result<Option<usize>>;

impl Matcher<'_> {
    fn search(&mut self, start: usize, pattern: &[u8]) -> Result<Option<Range<usize>>> {
        let (pattern, last_start) = match pattern {
            [b'^', rest @ ..] => (rest, start),
            _ => (pattern, self.text.len()),
        };
        for at in start..=last_start {
            if let Some(end) = self.match_at(at, pattern, 0)? {
                return Ok(Some(at..end));
            }
        }
        Ok(None)
    }

    fn match_at(&mut self, mut at: usize, mut pattern: &[u8], depth: usize) -> Outcome {
        if depth > MAX_RECURSION {
            return Err(Error::runtime("pattern too complex"));
        }
        loop {
            self.budget.check()?;
            let (next, rest) = match pattern {
                [] => return Ok(Some(at)),
                [b'$'] => return Ok((at == self.text.len()).then_some(at)),
                [b'(', b')', rest @ ..] => {
                    return self.open(Capture::Position(at), at, rest, depth);
                }
                [b'(', rest @ ..] => return self.open(Capture::Open(at), at, rest, depth),
                [b')', rest @ ..] => return self.close(at, rest, depth),
                [b'%', b'b', open, close, rest @ ..] => (self.balanced(at, *open, *close)?, rest),
                [b'%', b'b', ..] => return Err(Error::runtime("unbalanced pattern")),
                [b'%', b'f', rest @ ..] => self.frontier(at, rest)?,
                [b'%', digit @ b'0'..=b'9', rest @ ..] => (self.repeated(at, *digit)?, rest),
                _ => match split_class(pattern)? {
                    (class, [quantifier @ (b'?' | b'*' | b'+' | b'-'), rest @ ..]) => {
                        return self.quantified(at, class, *quantifier, rest, depth);
                    }
                    (class, rest) => (self.is_in_class(at, class)?.then_some(at + 1), rest),
                },
            };
            let Some(next) = next else { return Ok(None) };
            (at, pattern) = (next, rest);
        }
    }

    fn quantified(
        &mut self,
        mut at: usize,
        class: &[u8],
        quantifier: u8,
        rest: &[u8],
        depth: usize,
    ) -> Outcome {
        if quantifier == b'-' {
            loop {
                let end = self.match_at(at, rest, depth + 1)?;
                if end.is_some() || !self.is_in_class(at, class)? {
                    return Ok(end);
                }
                at += 1;
            }
        }
        let most = if quantifier == b'?' { 1 } else { usize::MAX };
        let mut count = 0;
        while count < most && self.is_in_class(at + count, class)? {
            count += 1;
        }
        for taken in (usize::from(quantifier == b'+')..=count).rev() {
            if let Some(end) = self.match_at(at + taken, rest, depth + 1)? {
                return Ok(Some(end));
            }
        }
        Ok(None)
    }

    fn open(&mut self, capture: Capture, at: usize, rest: &[u8], depth: usize) -> Outcome {
        if self.captures.len() == MAX_CAPTURES {
            return Err(Error::runtime("too many captures"));
        }
        self.captures.push(capture);
        let end = self.match_at(at, rest, depth + 1)?;
        if end.is_none() {
            self.captures.pop();
        }
        Ok(end)
    }

    fn close(&mut self, at: usize, rest: &[u8], depth: usize) -> Outcome {
        let innermost = self.captures.iter().enumerate().rev().find_map(|(index, capture)| {
            if let Capture::Open(start) = capture { Some((index, *start)) } else { None }
        });
        let (index, start) = innermost.ok_or_else(|| Error::runtime("invalid pattern capture"))?;
        self.captures[index] = Capture::Closed(start..at);
        let end = self.match_at(at, rest, depth + 1)?;
        if end.is_none() {
            self.captures[index] = Capture::Open(start);
        }
        Ok(end)
    }

    /// `%bxy`
    fn balanced(&self, at: usize, open: u8, close: u8) -> Outcome {
        if self.text.get(at) != Some(&open) {
            return Ok(None);
        }
        let mut unclosed = 1;
        for (position, &byte) in self.text.iter().enumerate().skip(at + 1) {
            self.budget.check()?;
            match (byte == close, unclosed) {
                (true, 1) => return Ok(Some(position + 1)),
                (true, _) => unclosed -= 1,
                (false, _) => unclosed += usize::from(byte == open),
            }
        }
        Ok(None)
    }

    /// `%f[set]`. Also returns the rest of the pattern.
    fn frontier<'p>(&self, at: usize, pattern: &'p [u8]) -> Result<(Option<usize>, &'p [u8])> {
        if !pattern.starts_with(b"[") {
            return Err(Error::runtime("missing '[' after '%f' in pattern"));
        }
        let (set, rest) = split_class(pattern)?;
        let contains = |at: usize| class_contains(set, self.text.get(at).copied().unwrap_or(0));
        Ok(((!contains(at.wrapping_sub(1)) && contains(at)).then_some(at), rest))
    }

    /// `%1` to `%9`
    fn repeated(&self, at: usize, digit: u8) -> Outcome {
        match self.captures.get(usize::from(digit.wrapping_sub(b'1'))) {
            None | Some(Capture::Open(_)) => Err(Error::runtime("invalid capture index")),
            Some(Capture::Position(_)) => Ok(None),
            Some(Capture::Closed(range)) => {
                Ok(self.text[at..].starts_with(&self.text[range.clone()]).then(|| at + range.len()))
            }
        }
    }

    fn is_in_class(&self, at: usize, class: &[u8]) -> Result<bool> {
        self.budget.check()?;
        Ok(self.text.get(at).is_some_and(|&byte| class_contains(class, byte)))
    }
}

/// Splits off what stands for one byte: a literal, `.`, `%x` or `[set]`.
fn split_class(pattern: &[u8]) -> Result<(&[u8], &[u8])> {
    let mut end = match pattern {
        [b'%'] => return Err(Error::runtime("malformed pattern (ends with '%')")),
        [b'%', ..] => return Ok(pattern.split_at(2)),
        [b'[', b'^', ..] => 2,
        [b'[', ..] => 1,
        _ => return Ok(pattern.split_at(1)),
    };
    loop {
        let byte = pattern.get(end);
        let byte = byte.ok_or_else(|| Error::runtime("malformed pattern (missing ']')"))?;
        end += 1 + usize::from(*byte == b'%');
        if pattern.get(end) == Some(&b']') {
            return Ok(pattern.split_at(end + 1));
        }
    }
}

fn class_contains(class: &[u8], byte: u8) -> bool {
    match class {
        [b'.'] => true,
        [b'%', letter] => named_class_contains(*letter, byte),
        [b'[', b'^', set @ .., b']'] => !set_contains(set, byte),
        [b'[', set @ .., b']'] => set_contains(set, byte),
        literal => literal == [byte],
    }
}

fn set_contains(mut set: &[u8], byte: u8) -> bool {
    loop {
        let (found, rest) = match set {
            [] => return false,
            [b'%', letter, rest @ ..] => (named_class_contains(*letter, byte), rest),
            [low, b'-', high, rest @ ..] => ((*low..=*high).contains(&byte), rest),
            [literal, rest @ ..] => (*literal == byte, rest),
        };
        if found {
            return true;
        }
        set = rest;
    }
}

fn named_class_contains(letter: u8, byte: u8) -> bool {
    let contained = match letter.to_ascii_lowercase() {
        b'a' => byte.is_ascii_alphabetic(),
        b'c' => byte.is_ascii_control(),
        b'd' => byte.is_ascii_digit(),
        b'l' => byte.is_ascii_lowercase(),
        b'p' => byte.is_ascii_punctuation(),
        b's' => byte.is_ascii_whitespace() || byte == 0x0b,
        b'u' => byte.is_ascii_uppercase(),
        b'w' => byte.is_ascii_alphanumeric(),
        b'x' => byte.is_ascii_hexdigit(),
        b'z' => byte == 0,
        _ => return letter == byte,
    };
    contained == letter.is_ascii_lowercase()
}
