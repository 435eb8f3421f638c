//! One function per command. Each checks everything that can fail before it writes.

mod algebra;
pub(crate) mod bit_fields;
pub(crate) mod bits;
pub(crate) mod bulk;
pub(crate) mod bulk_reads;
pub(crate) mod collections;
pub(crate) mod dump;
pub(crate) mod expiry;
pub(crate) mod field_expiry;
pub(crate) mod float_counters;
pub(crate) mod geo;
pub(crate) mod hashes;
pub(crate) mod hyperloglog;
pub(crate) mod key_search;
pub(crate) mod keys;
pub(crate) mod lists;
pub(crate) mod objects;
pub(crate) mod publish;
pub(crate) mod ranges;
pub(crate) mod renaming;
mod sampling;
mod scan_options;
mod set_options;
pub(crate) mod sets;
pub(crate) mod sort;
pub(crate) mod sorted_sets;
pub(crate) mod streams;
pub(crate) mod strings;

use crate::resp::Args;

use crate::commands::Refusal;
use crate::commands::call::{Failure, Outcome, is_option, quoted};

const SYNTAX: Failure = Failure::text(crate::commands::refusal::SYNTAX);
const OVERFLOW: Failure = Failure::text("ERR increment or decrement would overflow");

fn ensure(holds: bool, error: &'static str) -> Outcome {
    if holds { Ok(()) } else { Err(Failure::text(error)) }
}

/// The words two by two. `command` is named in the error for an odd number.
#[inline]
fn pairs<'a>(
    words: Args<'a>,
    command: &'static str,
) -> Outcome<impl Iterator<Item = (&'a [u8], &'a [u8])> + Clone> {
    if !words.len().is_multiple_of(2) {
        return Err(Refusal::Arity(command).into());
    }
    Ok((0..words.len()).step_by(2).filter_map(move |at| words.get(at).zip(words.get(at + 1))))
}

/// Finds the first word among a command's subcommands, each of which has the least and the most words.
fn subcommand(
    command: &str,
    args: Args,
    all: &[(&'static str, usize, usize)],
) -> Outcome<&'static str> {
    let text = match all.iter().find(|it| is_option(&args[0], it.0)) {
        Some(&(name, least, most)) if (least..=most).contains(&args.len()) => return Ok(name),
        Some((name, ..)) => format!("ERR wrong number of arguments for '{command}|{name}' command"),
        None => {
            let command = command.to_uppercase();
            format!("ERR unknown subcommand '{}'. Try {command} HELP.", quoted(&args[0]))
        }
    };
    Err(Failure::of(text))
}
