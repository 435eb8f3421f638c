//! Requests typed as a line of words, with Valkey's quoting rules.

use crate::resp::{ArgsBuf, RequestError};

pub(crate) fn split(line: &[u8], words: &mut ArgsBuf) -> Result<(), RequestError> {
    words.clear();
    let mut word = Vec::new();
    let mut rest = line.trim_ascii_start();
    while !rest.is_empty() {
        word.clear();
        rest = read_word(rest, &mut word)?.trim_ascii_start();
        words.push(&word);
    }
    Ok(())
}

/// Reads one word and returns what follows it.
fn read_word<'a>(mut rest: &'a [u8], word: &mut Vec<u8>) -> Result<&'a [u8], RequestError> {
    loop {
        rest = match rest {
            [quote @ (b'"' | b'\''), tail @ ..] => read_quoted(*quote, tail, word)?,
            [byte, tail @ ..] if !byte.is_ascii_whitespace() => {
                word.push(*byte);
                tail
            }
            _ => return Ok(rest),
        };
    }
}

/// Reads up to the closing quote and returns what follows it.
fn read_quoted<'a>(
    quote: u8,
    mut rest: &'a [u8],
    word: &mut Vec<u8>,
) -> Result<&'a [u8], RequestError> {
    loop {
        let (byte, tail) = match rest {
            [] => return Err(RequestError::UnbalancedQuotes),
            [byte, tail @ ..] if *byte == quote => return Ok(tail),
            [b'\\', b'\'', tail @ ..] => (b'\'', tail),
            [b'\\', b'x', high, low, tail @ ..]
                if quote == b'"'
                    && let Some(byte) = hex_byte(*high, *low) =>
            {
                (byte, tail)
            }
            [b'\\', escape, tail @ ..] if quote == b'"' => (unescape(*escape), tail),
            [byte, tail @ ..] => (*byte, tail),
        };
        word.push(byte);
        rest = tail;
    }
}

fn hex_byte(high: u8, low: u8) -> Option<u8> {
    Some((char::from(high).to_digit(16)? * 16 + char::from(low).to_digit(16)?) as u8)
}

fn unescape(escape: u8) -> u8 {
    match escape {
        b'n' => b'\n',
        b'r' => b'\r',
        b't' => b'\t',
        b'b' => 0x08,
        b'a' => 0x07,
        other => other,
    }
}
