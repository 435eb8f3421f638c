//! How an admin request travels: as an array of byte strings, answered by one string or an error.
//! That is a subset of RESP, so that it can share a port with Redis clients.

use std::io::{self, BufRead, ErrorKind, Read, Write};

/// The longest line that announces a length or carries an error.
const MAX_LINE_BYTES: u64 = 64 << 10;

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
