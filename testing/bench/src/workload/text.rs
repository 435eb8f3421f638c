//! Keys and values computed from numbers, so that the checks need store none of them.

use braidstream_seats::resp::Value;

const DIGITS: &[u8; 32] = b"0123456789abcdefghijklmnopqrstuv";
const SHOWN_BYTES: usize = 24;

/// Scrambles a number (the output step of wyrand).
pub(super) fn mix(number: u64) -> u64 {
    let state = number.wrapping_add(1).wrapping_mul(0xa076_1d64_78bd_642f);
    let product = u128::from(state) * u128::from(state ^ 0xe703_7ed1_a0b4_28db);
    (product >> 64) as u64 ^ product as u64
}

/// The part of every key that differs from run to run.
pub(crate) fn run_name(seed: u64) -> [u8; 6] {
    let mut name = [0; 6];
    put_digits(&mut name, mix(seed));
    name
}

/// Fills `text` with the low digits of `number` in base 32.
pub(super) fn put_digits(text: &mut [u8], mut number: u64) {
    for digit in text.iter_mut().rev() {
        *digit = DIGITS[(number % 32) as usize];
        number /= 32;
    }
}

pub(super) fn parse_digits(text: &[u8]) -> Option<u32> {
    u32::from_str_radix(str::from_utf8(text).ok()?, 32).ok()
}

/// Fills `text` with random characters, from an alphabet of 64, that depend only on `id`.
pub(super) fn put_noise(text: &mut [u8], id: u64) {
    let base = mix(id);
    let word = |index: usize| {
        let noise = mix(base.wrapping_add(index as u64));
        ((noise & 0x3f3f_3f3f_3f3f_3f3f) + 0x3030_3030_3030_3030).to_le_bytes()
    };
    let (words, rest) = text.as_chunks_mut::<8>();
    words.iter_mut().enumerate().for_each(|(index, chunk)| *chunk = word(index));
    rest.copy_from_slice(&word(words.len())[..rest.len()]);
}

/// A reply in a few printable characters, for the description of a wrong answer.
pub(super) fn show<B: AsRef<[u8]>>(reply: &Value<B>) -> String {
    match reply {
        Value::Simple(text) | Value::Bulk(text) | Value::Error(text) => {
            let text = text.as_ref();
            let more = if text.len() > SHOWN_BYTES { "..." } else { "" };
            format!("\"{}{more}\"", text[..text.len().min(SHOWN_BYTES)].escape_ascii())
        }
        Value::Integer(number) => number.to_string(),
        Value::Null => "nothing".into(),
        Value::Array(items) => {
            format!("[{}]", items.iter().take(4).map(show).collect::<Vec<_>>().join(", "))
        }
        Value::Boolean(_) | Value::Double(_) | Value::Map(_) => "a RESP3 value".into(),
    }
}
