//! The `bit` library: operations on 32-bit integers.

use mlua::{Result, Variadic};

use super::sandbox::Natives;

type Binary = fn(i32, i32) -> i32;

pub(super) fn add_to(native: &Natives) -> Result<()> {
    native.add("tobit", |_, _, number| Ok(bits(number)))?;
    native.add("bnot", |_, _, number| Ok(!bits(number)))?;
    native.add("bswap", |_, _, number| Ok(bits(number).swap_bytes()))?;
    native.add("tohex", |_, _, (number, digits): (f64, Option<f64>)| {
        let (number, digits) = (bits(number), digits.map_or(8, bits));
        let mut all = if digits < 0 { format!("{number:08X}") } else { format!("{number:08x}") };
        Ok(all.split_off(8 - digits.unsigned_abs().min(8) as usize))
    })?;
    let folds: [(_, Binary); 3] =
        [("band", |a, b| a & b), ("bor", |a, b| a | b), ("bxor", |a, b| a ^ b)];
    for (name, fold) in folds {
        native.add(name, move |_, _, (first, rest): (f64, Variadic<f64>)| {
            Ok(rest.into_iter().map(bits).fold(bits(first), fold))
        })?;
    }
    let shifts: [(_, Binary); 5] = [
        ("lshift", |a, by| a.wrapping_shl(by as u32)),
        ("rshift", |a, by| (a as u32).wrapping_shr(by as u32) as i32),
        ("arshift", |a, by| a.wrapping_shr(by as u32)),
        ("rol", |a, by| a.rotate_left(by as u32)),
        ("ror", |a, by| a.rotate_right(by as u32)),
    ];
    for (name, shift) in shifts {
        native.add(name, move |_, _, (number, by)| Ok(shift(bits(number), bits(by))))?;
    }
    Ok(())
}

/// The lowest 32 bits of the nearest integer, up to 2^51. Past that they are other bits, as on Valkey.
fn bits(number: f64) -> i32 {
    // This sum leaves the integer in the mantissa's last bits.
    (number + (3_u64 << 51) as f64).to_bits() as i32
}
