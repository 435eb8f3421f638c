//! The model's replies in RESP2, written apart from the store's encoder.

use crate::logged::Value;
use crate::model::Reply;

pub fn reply(reply: Reply<Value>, out: &mut Vec<u8>) {
    match reply {
        Reply::Nil => out.extend(b"$-1\r\n"),
        Reply::Ok => out.extend(b"+OK\r\n"),
        Reply::Integer(number) => out.extend(format!(":{number}\r\n").bytes()),
        Reply::Value(Value(bytes)) => bulk(&bytes, out),
    }
}

pub fn bulk(bytes: &[u8], out: &mut Vec<u8>) {
    out.extend(format!("${}\r\n", bytes.len()).bytes());
    out.extend_from_slice(bytes);
    out.extend(b"\r\n");
}

/// The items must follow.
pub fn array(length: usize, out: &mut Vec<u8>) {
    out.extend(format!("*{length}\r\n").bytes());
}
