//! `INCRBYFLOAT` and `HINCRBYFLOAT`. They count in the 80 bits that Valkey uses on x86-64, on any
//! processor. With 64 bits, 0.1 and 0.2 would not make 0.3.

use rustc_apfloat::ieee::X87DoubleExtended as Extended;
use rustc_apfloat::{Float, Round, Status};

use super::strings::string;
use super::{ensure, hashes};
use crate::Event;
use crate::commands::call::{Call, Failure, Limits, Outcome};
use crate::commands::float::NOT_A_FLOAT;
use crate::resp::Args;

/// Room for the digits of the largest number.
const MAX_TEXT_BYTES: usize = 5 << 10;
const DECIMALS: u32 = 17;
/// A digit takes about this many times as long as comparing a byte.
const DIGIT_WORK: usize = 16;

pub fn incrbyfloat(call: &mut Call, args: Args) -> Outcome {
    let entry = call.txn.get(&args[0]);
    let old = parse(string(entry)?.unwrap_or(b"0"), call.limits)?.ok_or(NOT_A_FLOAT)?;
    let expires_at = entry.and_then(|it| it.expires_at);
    let sum = add(old, parse(&args[1], call.limits)?.ok_or(NOT_A_FLOAT)?, call.limits)?;
    call.txn.set(&args[0], sum.as_bytes(), expires_at)?;
    call.txn.notify(Event::IncrByFloat, &args[0]);
    call.split().1.bulk(sum.as_bytes())
}

pub fn hincrbyfloat(call: &mut Call, args: Args) -> Outcome {
    let amount = parse(&args[2], call.limits)?.ok_or(NOT_A_FLOAT)?;
    ensure(amount.is_finite(), "ERR value is NaN or Infinity")?;
    let old = parse(hashes::field(call.txn, call.limits, args)?.unwrap_or(b"0"), call.limits)?;
    let sum = add(old.ok_or(Failure::text("ERR hash value is not a float"))?, amount, call.limits)?;
    call.txn.hash_set(&args[0], [(&args[1], sum.as_bytes())])?;
    call.txn.notify(Event::HIncrByFloat, &args[0]);
    call.split().1.bulk(sum.as_bytes())
}

fn parse(word: &[u8], limits: &mut Limits) -> Outcome<Option<Extended>> {
    limits.charge(word.len().min(MAX_TEXT_BYTES) * DIGIT_WORK)?;
    Ok(number_in(word))
}

fn number_in(word: &[u8]) -> Option<Extended> {
    let text = str::from_utf8(word).ok().filter(|text| text.len() < MAX_TEXT_BYTES)?;
    let rough = text.parse::<f64>().ok().filter(|number| !number.is_nan())?;
    if !word.iter().any(u8::is_ascii_digit) {
        return Some(if rough < 0.0 { -Extended::INFINITY } else { Extended::INFINITY });
    }
    let parsed = Extended::from_str_r(text, Round::NearestTiesToEven).ok()?;
    (parsed.value.is_finite_non_zero() || parsed.status == Status::OK).then_some(parsed.value)
}

fn add(old: Extended, amount: Extended, limits: &mut Limits) -> Outcome<String> {
    let digits =
        |it: Extended| if it.is_finite_non_zero() { it.ilogb().unsigned_abs() / 3 } else { 0 };
    limits.charge((DECIMALS + digits(old) + digits(amount)) as usize * DIGIT_WORK)?;
    let sum = (old + amount).value;
    ensure(sum.is_finite(), "ERR increment would produce NaN or Infinity")?;
    let digits = format!("{:0>1$}", scaled_digits(sum), DECIMALS as usize + 1);
    let (whole, fraction) = digits.split_at(digits.len() - DECIMALS as usize);
    let text = format!("{whole}.{fraction}");
    let text = text.trim_end_matches('0').trim_end_matches('.');
    Ok(if sum.is_negative() && text != "0" { format!("-{text}") } else { text.into() })
}

/// The magnitude times 10^17, rounded to the nearest integer, or to the even one of two.
fn scaled_digits(number: Extended) -> String {
    const LIMB: u128 = 10u128.pow(18);
    let bits = number.to_bits();
    let mut scaled = u128::from(bits as u64) * 10u128.pow(DECIMALS);
    let mut exponent = (bits >> 64 & 0x7fff) as i32 - 16_383 - 63;
    if exponent < 0 {
        let shift = exponent.unsigned_abs().min(127);
        scaled = (scaled + (1 << (shift - 1)) - 1 + (scaled >> shift & 1)) >> shift;
    }
    // The lowest comes first.
    let mut limbs = vec![scaled % LIMB, scaled / LIMB % LIMB, scaled / LIMB / LIMB];
    while exponent > 0 {
        let mut carry = 0;
        for limb in &mut limbs {
            let doubled = (*limb << exponent.min(56)) + carry;
            (*limb, carry) = (doubled % LIMB, doubled / LIMB);
        }
        limbs.push(carry);
        exponent -= 56;
    }
    let digits = String::from_iter(limbs.iter().rev().map(|limb| format!("{limb:018}")));
    digits.trim_start_matches('0').into()
}
