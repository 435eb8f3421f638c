//! Appends RESP values to a buffer.

use crate::resp::Protocol;

#[inline]
pub fn ok(out: &mut Vec<u8>) {
    out.extend_from_slice(b"+OK\r\n");
}

/// A status such as `PONG`. Line breaks become spaces, so that no text can forge a second reply.
pub fn simple(out: &mut Vec<u8>, text: impl AsRef<[u8]>) {
    line(out, b'+', text.as_ref());
}

/// An error, whose text starts with a code such as `ERR`. Line breaks become spaces.
pub fn error(out: &mut Vec<u8>, text: impl AsRef<[u8]>) {
    line(out, b'-', text.as_ref());
}

#[inline]
pub fn integer(out: &mut Vec<u8>, value: i64) {
    number(out, b':', value);
}

#[inline]
pub fn bulk(out: &mut Vec<u8>, bytes: impl AsRef<[u8]>) {
    let bytes = bytes.as_ref();
    number(out, b'$', bytes.len() as i64);
    out.extend_from_slice(bytes);
    out.extend_from_slice(b"\r\n");
}

/// A missing string.
#[inline]
pub fn null(out: &mut Vec<u8>, protocol: Protocol) {
    match protocol {
        Protocol::Resp2 => out.extend_from_slice(b"$-1\r\n"),
        Protocol::Resp3 => out.extend_from_slice(b"_\r\n"),
    }
}

/// A missing array, as from an `EXEC` whose watched key changed.
pub fn null_array(out: &mut Vec<u8>, protocol: Protocol) {
    match protocol {
        Protocol::Resp2 => out.extend_from_slice(b"*-1\r\n"),
        Protocol::Resp3 => null(out, protocol),
    }
}

#[inline]
pub fn bulk_or_null(out: &mut Vec<u8>, protocol: Protocol, bytes: Option<&[u8]>) {
    match bytes {
        Some(bytes) => bulk(out, bytes),
        None => null(out, protocol),
    }
}

/// An array's header. Write `len` values after it.
#[inline]
pub fn array(out: &mut Vec<u8>, len: usize) {
    number(out, b'*', len as i64);
}

/// A map's header, or a flat array's in RESP2. Write `pairs` keys and values after it.
pub fn map(out: &mut Vec<u8>, protocol: Protocol, pairs: usize) {
    match protocol {
        Protocol::Resp2 => array(out, 2 * pairs),
        Protocol::Resp3 => number(out, b'%', pairs as i64),
    }
}

/// A set's header, or an array's in RESP2. Write `len` values after it.
pub fn set(out: &mut Vec<u8>, protocol: Protocol, len: usize) {
    match protocol {
        Protocol::Resp2 => array(out, len),
        Protocol::Resp3 => number(out, b'~', len as i64),
    }
}

/// The header of a value that answers no request, or an array's in RESP2.
pub fn push(out: &mut Vec<u8>, protocol: Protocol, len: usize) {
    match protocol {
        Protocol::Resp2 => array(out, len),
        Protocol::Resp3 => number(out, b'>', len as i64),
    }
}

/// A boolean, or 0 or 1 in RESP2.
pub fn boolean(out: &mut Vec<u8>, protocol: Protocol, value: bool) {
    match protocol {
        Protocol::Resp2 => integer(out, value.into()),
        Protocol::Resp3 => line(out, b'#', if value { b"t" } else { b"f" }),
    }
}

/// A floating-point number, or its text in RESP2.
pub fn double(out: &mut Vec<u8>, protocol: Protocol, value: f64) {
    double_text(out, protocol, &value.to_string().to_ascii_lowercase());
}

/// The same for a number that has been formatted.
pub fn double_text(out: &mut Vec<u8>, protocol: Protocol, text: &str) {
    match protocol {
        Protocol::Resp2 => bulk(out, text),
        Protocol::Resp3 => line(out, b',', text.as_bytes()),
    }
}

/// Text meant for people, as from `INFO`: a verbatim string, or a bulk string in RESP2.
pub fn verbatim(out: &mut Vec<u8>, protocol: Protocol, text: impl AsRef<[u8]>) {
    verbatim_as(out, protocol, b"txt", text.as_ref());
}

/// `format` is cut or padded to three bytes.
pub fn verbatim_as(out: &mut Vec<u8>, protocol: Protocol, format: &[u8], text: &[u8]) {
    match protocol {
        Protocol::Resp2 => bulk(out, text),
        Protocol::Resp3 => {
            number(out, b'=', text.len() as i64 + 4);
            out.extend(format.iter().chain(b"   ").take(3));
            out.push(b':');
            out.extend_from_slice(text);
            out.extend_from_slice(b"\r\n");
        }
    }
}

pub fn big_number(out: &mut Vec<u8>, protocol: Protocol, digits: &[u8]) {
    match protocol {
        Protocol::Resp2 => bulk(out, Vec::from_iter(in_one_line(digits))),
        Protocol::Resp3 => line(out, b'(', digits),
    }
}

/// A whole request. To build one word by word, call [`array`] and then [`bulk`] for each.
#[inline]
pub fn request<W: AsRef<[u8]>>(out: &mut Vec<u8>, words: &[W]) {
    array(out, words.len());
    words.iter().for_each(|word| bulk(out, word));
}

#[inline]
fn number(out: &mut Vec<u8>, kind: u8, value: i64) {
    if (0..10).contains(&value) {
        out.extend_from_slice(&[kind, b'0' + value as u8, b'\r', b'\n']);
    } else {
        out.push(kind);
        out.extend_from_slice(itoa::Buffer::new().format(value).as_bytes());
        out.extend_from_slice(b"\r\n");
    }
}

fn line(out: &mut Vec<u8>, kind: u8, text: &[u8]) {
    out.push(kind);
    out.extend(in_one_line(text));
    out.extend_from_slice(b"\r\n");
}

fn in_one_line(text: &[u8]) -> impl Iterator<Item = u8> {
    text.iter().map(|&byte| if matches!(byte, b'\r' | b'\n') { b' ' } else { byte })
}

/// The reply to `TIME`: seconds and microseconds.
pub fn time(out: &mut Vec<u8>, unix_millis: u64) {
    request(out, &[unix_millis / 1000, unix_millis % 1000 * 1000].map(|part| part.to_string()));
}
