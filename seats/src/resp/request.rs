//! The incremental request parser.

use braidstream_replication::prefetch::prefetch;

use crate::resp::{Args, ArgsBuf, Span, inline};

/// The longest argument.
pub const MAX_VALUE_BYTES: usize = 8 << 20;
/// The longest request, as sent.
pub const MAX_REQUEST_BYTES: usize = 16 << 20;
/// The most words in a request, the command's name included.
pub const MAX_ARGS: usize = 64 << 10;
/// The longest inline request.
pub const MAX_INLINE_BYTES: usize = 64 << 10;

/// A type byte, a sign, 19 digits and a line end.
const MAX_HEADER_BYTES: usize = 23;

/// Input that cannot be parsed further. Send its text as an error reply and close the connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum RequestError {
    #[error("ERR Protocol error: invalid multibulk length")]
    InvalidCount,
    #[error("ERR Protocol error: invalid bulk length")]
    InvalidLength,
    #[error("ERR Protocol error: expected '$', got '{}'", .0.escape_ascii())]
    ExpectedBulk(u8),
    #[error("ERR Protocol error: invalid CRLF in request")]
    MissingLineEnd,
    #[error("ERR Protocol error: unbalanced quotes in request")]
    UnbalancedQuotes,
    #[error("ERR Protocol error: too big inline request")]
    InlineTooLong,
    #[error("ERR Protocol error: invalid multibulk length, the limit is {MAX_ARGS} arguments")]
    TooManyArgs,
    #[error("ERR Protocol error: invalid bulk length, the limit is {MAX_VALUE_BYTES} bytes")]
    ValueTooLong,
    #[error("ERR Protocol error: request too big, the limit is {0} bytes")]
    RequestTooLong(usize),
}

/// One whole request.
#[derive(Clone, Copy, Debug)]
pub struct Request<'a> {
    /// Empty for a blank line or an empty array, which gets no reply.
    pub args: Args<'a>,
    /// How much of the input it took.
    pub consumed: usize,
}

/// Parses one connection's requests, and remembers how far it got in an incomplete one.
#[derive(Debug)]
pub struct RequestParser {
    max_request_bytes: usize,
    /// How much of the current request has been examined.
    position: usize,
    /// How many of its arguments are still to come.
    missing_args: usize,
    spans: Vec<Span>,
    inline: ArgsBuf,
}

impl Default for RequestParser {
    fn default() -> Self {
        Self {
            max_request_bytes: MAX_REQUEST_BYTES,
            position: 0,
            missing_args: 0,
            spans: Vec::new(),
            inline: ArgsBuf::default(),
        }
    }
}

impl RequestParser {
    #[inline]
    pub(crate) fn prefetch(&self) {
        prefetch(self.spans.as_ptr());
    }

    /// Sets a limit of up to [`MAX_REQUEST_BYTES`] on multibulk requests, as before `AUTH`.
    pub fn set_max_request_bytes(&mut self, limit: usize) {
        self.max_request_bytes = limit.min(MAX_REQUEST_BYTES);
    }

    /// Parses the request at the start of `input`.
    ///
    /// After `Ok(None)`, call again with the same bytes and more; the buffer may move meanwhile.
    /// After a request, call with the bytes that follow it. A request past a limit is refused as
    /// soon as a header announces it.
    #[inline]
    pub fn parse<'a>(&'a mut self, input: &'a [u8]) -> Result<Option<Request<'a>>, RequestError> {
        match input.first() {
            None => Ok(None),
            Some(b'*') => self.parse_multibulk(input),
            Some(_) => self.parse_inline(input),
        }
    }

    /// After `Ok(None)` for this input: how much of its unfinished argument is still to come.
    pub fn missing_bytes(&self, input: &[u8]) -> usize {
        let rest = &input[self.position..];
        match header(rest, RequestError::InvalidLength) {
            Ok(Some((length, start))) => (start + length as usize).saturating_sub(rest.len()),
            _ => 0,
        }
    }

    fn parse_multibulk<'a>(
        &'a mut self,
        input: &'a [u8],
    ) -> Result<Option<Request<'a>>, RequestError> {
        if self.position == 0 {
            let Some((count, length)) = header(input, RequestError::InvalidCount)? else {
                return Ok(None);
            };
            if count > MAX_ARGS as i64 {
                return Err(RequestError::TooManyArgs);
            }
            self.spans.clear();
            self.missing_args = count.max(0) as usize;
            self.position = length;
        }
        while self.missing_args > 0 {
            let Some((span, next)) = bulk(input, self.position, self.max_request_bytes)? else {
                return Ok(None);
            };
            self.spans.push(span);
            self.position = next;
            self.missing_args -= 1;
        }
        let consumed = std::mem::take(&mut self.position);
        Ok(Some(Request { args: Args::new(input, &self.spans), consumed }))
    }

    fn parse_inline<'a>(&'a mut self, input: &[u8]) -> Result<Option<Request<'a>>, RequestError> {
        let input = &input[..input.len().min(MAX_INLINE_BYTES)];
        let Some(offset) = memchr::memchr(b'\n', &input[self.position..]) else {
            self.position = input.len();
            let too_long = input.len() == MAX_INLINE_BYTES;
            return if too_long { Err(RequestError::InlineTooLong) } else { Ok(None) };
        };
        let end = std::mem::take(&mut self.position) + offset;
        inline::split(&input[..end], &mut self.inline)?;
        Ok(Some(Request { args: self.inline.args(), consumed: end + 1 }))
    }
}

/// The bulk string at `position`, and the position after it.
#[inline]
fn bulk(
    input: &[u8],
    position: usize,
    limit: usize,
) -> Result<Option<(Span, usize)>, RequestError> {
    match input.get(position) {
        None => return Ok(None),
        Some(b'$') => {}
        Some(&other) => return Err(RequestError::ExpectedBulk(other)),
    }
    let Some((length, header_bytes)) = header(&input[position..], RequestError::InvalidLength)?
    else {
        return Ok(None);
    };
    let length = usize::try_from(length).map_err(|_| RequestError::InvalidLength)?;
    if length > MAX_VALUE_BYTES {
        return Err(RequestError::ValueTooLong);
    }
    let start = position + header_bytes;
    let end = start + length;
    if end + 2 > limit {
        return Err(RequestError::RequestTooLong(limit));
    }
    match input.get(end..end + 2) {
        None => Ok(None),
        Some(b"\r\n") => Ok(Some(((start..end).into(), end + 2))),
        Some(_) => Err(RequestError::MissingLineEnd),
    }
}

/// The number in a line such as `$12\r\n`, and the line's length.
#[inline(always)]
fn header(input: &[u8], invalid: RequestError) -> Result<Option<(i64, usize)>, RequestError> {
    let digit = |byte: u8| i64::from(byte - b'0');
    match *input {
        [_, c @ b'0'..=b'9', b'\r', b'\n', ..] => Ok(Some((digit(c), 4))),
        [_, b @ b'1'..=b'9', c @ b'0'..=b'9', b'\r', b'\n', ..] => {
            Ok(Some((digit(b) * 10 + digit(c), 5)))
        }
        [_, a @ b'1'..=b'9', b @ b'0'..=b'9', c @ b'0'..=b'9', b'\r', b'\n', ..] => {
            Ok(Some((digit(a) * 100 + digit(b) * 10 + digit(c), 6)))
        }
        _ => any_header(input, invalid),
    }
}

fn any_header(input: &[u8], invalid: RequestError) -> Result<Option<(i64, usize)>, RequestError> {
    let line = &input[..input.len().min(MAX_HEADER_BYTES)];
    match line.iter().position(|&byte| byte == b'\n') {
        Some(end) => {
            let number = line[1..end].strip_suffix(b"\r").and_then(crate::resp::parse_integer);
            Ok(Some((number.ok_or(invalid)?, end + 1)))
        }
        None if line.len() < MAX_HEADER_BYTES => Ok(None),
        None => Err(invalid),
    }
}
