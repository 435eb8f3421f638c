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
    args.push(text_of(number).as_bytes());
}

/// The choice between the two notations is Valkey's.
#[cold]
fn text_of(number: f64) -> String {
    let scientific = format!("{number:e}");
    let Some((mantissa, exponent)) = scientific.split_once('e') else {
        return scientific.to_ascii_lowercase();
    };
    let exponent: i32 = exponent.parse().expect("it was just written");
    let digits = mantissa.bytes().filter(u8::is_ascii_digit).count() as i32;
    let is_plain = match exponent + 1 - digits {
        0.. => exponent < digits + 7,
        last_place => last_place > -7 || exponent.abs() < 4,
    };
    if is_plain { number.to_string() } else { format!("{mantissa}e{exponent:+}") }
}
