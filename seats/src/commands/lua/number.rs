//! A Lua number as a command's argument.

use crate::resp::ArgsBuf;

/// Valkey writes whole numbers up to this size without an exponent.
const MAX_PLAIN_INTEGER: f64 = (i64::MAX / 2) as f64;

/// Appends the shortest text that reads back as the same number.
#[inline]
pub(super) fn push(args: &mut ArgsBuf, number: f64) {
    if number.abs() <= MAX_PLAIN_INTEGER && number as i64 as f64 == number {
        return args.push(itoa::Buffer::new().format(number as i64).as_bytes());
    }
    let text = match number.abs() {
        ..1e-6 => format!("{number:e}"),
        MAX_PLAIN_INTEGER.. => format!("{number:e}").replace('e', "e+"),
        _ => number.to_string().to_ascii_lowercase(),
    };
    args.push(text.as_bytes());
}
