//! How requests travel to the admin server, or to a [`SimplePort`](crate::SimplePort): as an array
//! of byte strings, answered by one string or an error. That is a subset of RESP, so that it can
//! share a port with Redis clients.

use std::io::{self, BufRead, ErrorKind, Read, Write};

/// The longest line that announces a length or carries an error.
const MAX_LINE_BYTES: u64 = 64 << 10;
/// Enough for a marker, any 32-bit length, and the line's end.
const MAX_HEADER_BYTES: usize = 13;
pub const MAX_WORDS: usize = 64;

/// Why bytes are not a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ParseError {
    /// More bytes may make it one.
    Incomplete,
    TooLarge,
    Malformed,
}

pub fn write_request(out: &mut impl Write, words: &[&[u8]]) -> io::Result<()> {
    let mut bytes = format!("*{}\r\n", words.len()).into_bytes();
    words.iter().for_each(|word| put_string(&mut bytes, word));
    out.write_all(&bytes).and_then(|()| out.flush())
}

pub fn put_string(out: &mut Vec<u8>, string: &[u8]) {
    out.extend_from_slice(format!("${}\r\n", string.len()).as_bytes());
    out.extend_from_slice(string);
    out.extend_from_slice(b"\r\n");
}

/// `text` starts with a code, such as `ERR`. Line breaks in it become spaces.
pub fn put_error(out: &mut Vec<u8>, text: &str) {
    out.extend_from_slice(format!("-{}\r\n", text.replace(['\r', '\n'], " ")).as_bytes());
}

/// The words of the request that `input` starts with, and its length. There is at least one word.
/// A request that will be longer than `max_bytes` is refused as soon as it says so.
pub fn parse_request(input: &[u8], max_bytes: usize) -> Result<(Vec<&[u8]>, usize), ParseError> {
    let mut rest = input;
    let count = match parse_header(&mut rest, b'*')? {
        0 => return Err(ParseError::Malformed),
        count @ 1..=MAX_WORDS => count,
        _ => return Err(ParseError::TooLarge),
    };
    let words = (0..count).map(|_| {
        let length = parse_header(&mut rest, b'$')? + 2;
        if input.len() - rest.len() + length > max_bytes {
            return Err(ParseError::TooLarge);
        }
        let word = rest.split_off(..length).ok_or(ParseError::Incomplete)?;
        word.strip_suffix(b"\r\n").ok_or(ParseError::Malformed)
    });
    Ok((words.collect::<Result<_, _>>()?, input.len() - rest.len()))
}

fn parse_header(input: &mut &[u8], marker: u8) -> Result<usize, ParseError> {
    if input.first().is_some_and(|&first| first != marker) {
        return Err(ParseError::Malformed);
    }
    let line = match input.iter().take(MAX_HEADER_BYTES).position(|&byte| byte == b'\n') {
        Some(end) => input.split_off(..=end).expect("it was found"),
        None if input.len() < MAX_HEADER_BYTES => return Err(ParseError::Incomplete),
        None => return Err(ParseError::Malformed),
    };
    let digits = line[1..].strip_suffix(b"\r\n").and_then(|digits| str::from_utf8(digits).ok());
    let length = digits.and_then(|digits| digits.parse::<u32>().ok());
    length.map(|length| length as usize).ok_or(ParseError::Malformed)
}

/// The string, or the text of the error.
pub fn read_reply(input: &mut impl BufRead) -> io::Result<Result<Vec<u8>, String>> {
    let line = read_line(input)?;
    match line.split_at_checked(1) {
        Some(("+", text)) => Ok(Ok(text.into())),
        Some(("-", text)) => Ok(Err(text.into())),
        Some(("$", length)) => read_bytes(input, length.parse().map_err(|_| malformed())?).map(Ok),
        _ => Err(malformed()),
    }
}

fn read_line(input: &mut impl BufRead) -> io::Result<String> {
    let mut line = String::new();
    if input.take(MAX_LINE_BYTES).read_line(&mut line)? == 0 {
        return Err(ErrorKind::UnexpectedEof.into());
    }
    line.strip_suffix("\r\n").map(str::to_owned).ok_or_else(malformed)
}

fn read_bytes(input: &mut impl BufRead, length: u32) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    input.take(length.into()).read_to_end(&mut bytes)?;
    if read_line(input)?.is_empty() { Ok(bytes) } else { Err(malformed()) }
}

fn malformed() -> io::Error {
    io::Error::new(ErrorKind::InvalidData, "it does not speak the admin protocol")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_is_incomplete_until_its_last_byte() {
        let (words, mut bytes): (&[&[u8]], _) = (&[b"FILE", b"", b"a\r\nb"], Vec::new());
        write_request(&mut bytes, words).unwrap();
        let length = bytes.len();
        for end in 0..length {
            assert_eq!(parse_request(&bytes[..end], length), Err(ParseError::Incomplete));
        }
        bytes.push(b'*');
        assert_eq!(parse_request(&bytes, length), Ok((words.to_vec(), length)));
        assert_eq!(parse_request(&bytes, length - 1), Err(ParseError::TooLarge));
    }

    #[test]
    fn bad_requests_are_refused_before_they_end() {
        let parse = |text: &str| parse_request(text.as_bytes(), 100).err();
        for text in ["G", "*0\r\n", "*-1\r\n", "*1\n", "*1\r\n$1\r\nabc", "*1111111111111"] {
            assert_eq!(parse(text), Some(ParseError::Malformed), "{text:?}");
        }
        for text in ["*65\r\n", "*1\r\n$4294967295\r\n"] {
            assert_eq!(parse(text), Some(ParseError::TooLarge), "{text:?}");
        }
    }
}
