//! Parses the file, and says what is wrong with it in words that are not the file's.
//!
//! Errors go to the log and to `status`. A slip can put a password anywhere, even in a key's place
//! or in a comment, so no line, value or unknown key is ever quoted.

use serde::Deserialize;
use toml::de::{Deserializer, Error};

use crate::Config;

#[derive(Debug, thiserror::Error)]
#[error("line {line}: {fault}")]
pub struct Slip {
    line: usize,
    fault: String,
}

pub(crate) fn parse(text: &str) -> Result<Config, Slip> {
    let at = |error: &Error, fault| {
        let before = text.bytes().take(error.span().map_or(0, |span| span.start));
        Slip { line: before.filter(|&byte| byte == b'\n').count() + 1, fault }
    };
    // A syntax error's message speaks only of the grammar.
    let document = Deserializer::parse(text).map_err(|error| {
        at(
            &error,
            format!("{} (write text as key = \"...\", with straight quotes)", error.message()),
        )
    })?;
    Config::deserialize(document).map_err(|error| at(&error, describe(&error)))
}

/// serde's messages quote what was found, and end with what was expected. Only that end is kept.
fn describe(error: &Error) -> String {
    let message = error.message();
    if let Some(key) = message.strip_prefix("missing field ") {
        return format!("{key} is missing");
    }
    let fault = match key_of(error) {
        _ if message.starts_with("unknown field") => "the key is unknown here".into(),
        Some(key) => format!("`{key}` is wrong"),
        None => "the value is wrong".into(),
    };
    match message.rsplit_once(", expected ") {
        Some((_, expected)) => format!("{fault}; expected {expected}"),
        None => fault,
    }
}

/// The parser gives the keys that it had accepted only as the last line of an error with no input.
fn key_of(error: &Error) -> Option<String> {
    let mut error = error.clone();
    error.set_input(None);
    let text = error.to_string();
    let keys =
        text.strip_prefix(error.message())?.trim().strip_prefix("in `")?.strip_suffix('`')?;
    // A table in a password's place has keys of the writer's own.
    keys.split_inclusive("password").next().map(str::to_owned)
}
