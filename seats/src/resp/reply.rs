//! The reply parser, for clients.

use crate::resp::parse_integer;

/// How deep arrays, sets and maps may nest in a reply.
pub const MAX_REPLY_DEPTH: usize = 64;

/// A reply in RESP2 or RESP3, whose strings are of type `B`.
#[derive(Clone, Debug, PartialEq)]
pub enum Value<B> {
    Simple(B),
    Error(B),
    Integer(i64),
    /// A bulk string, or a verbatim string without its format prefix.
    Bulk(B),
    /// Any of the three encodings of "nothing".
    Null,
    Boolean(bool),
    Double(f64),
    /// An array, a set or a push.
    Array(Vec<Value<B>>),
    Map(Vec<(Value<B>, Value<B>)>),
}

/// A reply that borrows its strings from the input.
pub type Reply<'a> = Value<&'a [u8]>;
pub type OwnedReply = Value<Vec<u8>>;

impl<B: AsRef<[u8]>> Value<B> {
    /// The contents of a simple or bulk string.
    pub fn as_bytes(&self) -> Option<&[u8]> {
        match self {
            Self::Simple(bytes) | Self::Bulk(bytes) => Some(bytes.as_ref()),
            _ => None,
        }
    }

    /// The contents of a simple or bulk string, if they are UTF-8.
    pub fn as_str(&self) -> Option<&str> {
        str::from_utf8(self.as_bytes()?).ok()
    }

    pub fn as_integer(&self) -> Option<i64> {
        if let Self::Integer(value) = self { Some(*value) } else { None }
    }

    pub fn as_array(&self) -> Option<&[Self]> {
        if let Self::Array(items) = self { Some(items) } else { None }
    }

    pub fn to_owned_reply(&self) -> OwnedReply {
        match self {
            Self::Simple(text) => Value::Simple(text.as_ref().to_vec()),
            Self::Error(text) => Value::Error(text.as_ref().to_vec()),
            Self::Integer(value) => Value::Integer(*value),
            Self::Bulk(bytes) => Value::Bulk(bytes.as_ref().to_vec()),
            Self::Null => Value::Null,
            Self::Boolean(value) => Value::Boolean(*value),
            Self::Double(value) => Value::Double(*value),
            Self::Array(items) => Value::Array(items.iter().map(Self::to_owned_reply).collect()),
            Self::Map(pairs) => Value::Map(
                pairs.iter().map(|(k, v)| (k.to_owned_reply(), v.to_owned_reply())).collect(),
            ),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReplyError {
    #[error("the reply is not valid RESP")]
    Malformed,
    #[error("the reply nests more than {MAX_REPLY_DEPTH} levels deep")]
    TooDeep,
}

/// Parses the reply at the start of `input`, and says how many bytes it took.
///
/// `Ok(None)` means that more input is needed. Only arrays and maps allocate.
#[inline]
pub fn parse_reply(input: &[u8]) -> Result<Option<(Reply<'_>, usize)>, ReplyError> {
    let mut reader = Reader { rest: input };
    match reader.value(0) {
        Ok(reply) => Ok(Some((reply, input.len() - reader.rest.len()))),
        Err(Stop::Incomplete) => Ok(None),
        Err(Stop::Invalid(error)) => Err(error),
    }
}

enum Stop {
    Incomplete,
    Invalid(ReplyError),
}

const MALFORMED: Stop = Stop::Invalid(ReplyError::Malformed);

struct Reader<'a> {
    rest: &'a [u8],
}

impl<'a> Reader<'a> {
    fn value(&mut self, depth: usize) -> Result<Reply<'a>, Stop> {
        if depth > MAX_REPLY_DEPTH {
            return Err(Stop::Invalid(ReplyError::TooDeep));
        }
        Ok(match self.line()? {
            [b'+', text @ ..] => Value::Simple(text),
            [b'-', text @ ..] => Value::Error(text),
            [b':', text @ ..] => Value::Integer(parse_integer(text).ok_or(MALFORMED)?),
            b"_" | b"$-1" | b"*-1" => Value::Null,
            b"#t" => Value::Boolean(true),
            b"#f" => Value::Boolean(false),
            [b',', text @ ..] => {
                let value = str::from_utf8(text).ok().and_then(|text| text.parse().ok());
                Value::Double(value.ok_or(MALFORMED)?)
            }
            [b'(', digits @ ..] => Value::Bulk(digits),
            [b'$', len @ ..] => Value::Bulk(self.blob(length(len)?)?),
            [b'=', len @ ..] => Value::Bulk(self.blob(length(len)?)?.get(4..).ok_or(MALFORMED)?),
            [b'*' | b'~' | b'>', len @ ..] => {
                let items = (0..length(len)?).map(|_| self.value(depth + 1));
                Value::Array(items.collect::<Result<_, _>>()?)
            }
            [b'%', len @ ..] => {
                let pairs =
                    (0..length(len)?).map(|_| Ok((self.value(depth + 1)?, self.value(depth + 1)?)));
                Value::Map(pairs.collect::<Result<_, _>>()?)
            }
            _ => return Err(MALFORMED),
        })
    }

    fn line(&mut self) -> Result<&'a [u8], Stop> {
        let end = self.rest.iter().position(|&byte| byte == b'\r').ok_or(Stop::Incomplete)?;
        self.blob(end)
    }

    /// Takes `len` bytes and the line end after them.
    fn blob(&mut self, len: usize) -> Result<&'a [u8], Stop> {
        match self.rest.split_at_checked(len) {
            Some((blob, [b'\r', b'\n', rest @ ..])) => {
                self.rest = rest;
                Ok(blob)
            }
            None | Some((_, [] | [b'\r'])) => Err(Stop::Incomplete),
            Some(_) => Err(MALFORMED),
        }
    }
}

fn length(text: &[u8]) -> Result<usize, Stop> {
    parse_integer(text).and_then(|len| usize::try_from(len).ok()).ok_or(MALFORMED)
}
