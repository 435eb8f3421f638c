//! Floating-point numbers as text, in Valkey's notation.

use crate::commands::call::{Failure, Outcome};

/// Valkey writes whole numbers up to this size without an exponent.
const MAX_PLAIN_INTEGER: f64 = (i64::MAX / 2) as f64;

pub(super) fn argument(word: &[u8]) -> Outcome<f64> {
    parse(word).ok_or(NOT_A_FLOAT)
}

pub(super) const NOT_A_FLOAT: Failure = Failure::text("ERR value is not a valid float");

/// Refuses digits that would have to be rounded to infinity or to zero.
pub(super) fn parse(word: &[u8]) -> Option<f64> {
    let number: f64 = str::from_utf8(word).ok()?.parse().ok()?;
    let mut mantissa = word.iter().take_while(|byte| !byte.eq_ignore_ascii_case(&b'e'));
    let is_out_of_range =
        (number.is_infinite() || number == 0.0) && mantissa.any(|byte| matches!(byte, b'1'..=b'9'));
    (!number.is_nan() && !is_out_of_range).then_some(number)
}

/// For the bound of a range, which may be of any size, or empty.
pub(super) fn parse_leniently(word: &[u8]) -> Option<f64> {
    let text = if word.is_empty() { "0" } else { str::from_utf8(word).ok()? };
    text.parse().ok().filter(|number: &f64| !number.is_nan())
}

/// Gives `take` the shortest text that reads back as the same number.
#[inline]
pub(super) fn with_text<T>(number: f64, take: impl FnOnce(&str) -> T) -> T {
    if number.abs() <= MAX_PLAIN_INTEGER && number as i64 as f64 == number {
        return take(itoa::Buffer::new().format(number as i64));
    }
    take(&text_of(number))
}

/// The choice between the two notations is Valkey's.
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
