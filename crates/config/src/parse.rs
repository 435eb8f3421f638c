//! Parses the file, and says what is wrong with it without giving away a secret.
//!
//! Errors go to the log and to `status`. A slip can put a password anywhere, even in a key's place
//! or in a comment. So no line or value is ever quoted, and a key only if it is nearly one of ours.

use serde::Deserialize;
use toml::de::{Deserializer, Error};

use crate::{Config, keys};

#[derive(Debug, thiserror::Error)]
#[error("{}{fault}", .line.map(|line| format!("line {line}: ")).unwrap_or_default())]
pub struct Slip {
    /// `None` if the fault is the whole file's.
    line: Option<usize>,
    fault: String,
}

/// Where the parser stopped.
struct Location<'a> {
    number: usize,
    line: &'a str,
    found: &'a str,
}

pub(crate) fn parse(text: &str) -> Result<Config, Slip> {
    let document = Deserializer::parse(text).map_err(|error| {
        let place = Location::of(&error, text);
        Slip { line: Some(place.number), fault: describe_syntax(error.message(), &place) }
    })?;
    Config::deserialize(document).map_err(|error| describe(&error, &Location::of(&error, text)))
}

impl<'a> Location<'a> {
    fn of(error: &Error, text: &'a str) -> Self {
        let span = error.span().unwrap_or_default();
        let index = text.bytes().take(span.start).filter(|&byte| byte == b'\n').count();
        let line = text.lines().nth(index).unwrap_or_default().trim();
        Self { number: index + 1, line, found: text.get(span).unwrap_or_default() }
    }
}

/// The parser's own `message` speaks only of the grammar.
fn describe_syntax(message: &str, Location { line, found, .. }: &Location) -> String {
    let is_header = line.starts_with('[');
    if message.starts_with("duplicate key") {
        let key = if keys::is_known(found) { format!("`{found}`") } else { "the key".into() };
        return match *found {
            "members" | "routes" => format!("write each {key} header as [[{found}]]"),
            _ if is_header => format!("{key} has two headers; put its keys under one"),
            _ => format!("{key} is set twice; remove one, or add the header that is missing above"),
        };
    }
    let fix = if line.contains(['“', '”', '‘', '’']) {
        "use straight quotes"
    } else if !line.is_ascii() && !line.contains(['"', '\'', '#']) {
        "the line has a character that is not ASCII, which may be invisible"
    } else if line.starts_with(';') || line.starts_with("//") {
        "start a comment with #"
    } else if message.contains("escape") {
        "put text with a backslash in single quotes"
    } else if is_header {
        "write a header as [name] or [[name]], on a line of its own"
    } else {
        "write text as key = \"...\", and a list as [\"...\", \"...\"]"
    };
    format!("{message}; {fix}")
}

/// serde's messages quote what was found, and end with what was expected. Only that end is kept.
fn describe(error: &Error, place: &Location) -> Slip {
    let (message, path) = (error.message(), key_of(error));
    let at_line = |fault| Slip { line: Some(place.number), fault };
    if let Some(key) = message.strip_prefix("missing field ") {
        return match path {
            Some(table) => at_line(format!("{key} is missing from `{table}`")),
            None => Slip { line: None, fault: format!("{key} is missing") },
        };
    }
    let expected = message.rsplit_once(", expected ").map(|(_, expected)| expected);
    let fault = match path.as_deref() {
        table if message.starts_with("unknown field") => {
            match keys::explain_unknown(place.found, table.unwrap_or_default()) {
                Some(fault) => return at_line(fault),
                None => "the key is unknown here".into(),
            }
        }
        Some(list @ ("members" | "routes")) if place.line.starts_with('[') => {
            return at_line(format!("write each `{list}` header as [[{list}]]"));
        }
        Some(key) => format!("`{key}` is wrong"),
        None => "the value is wrong".into(),
    };
    at_line(match path.as_deref().and_then(form_of).or(expected.map(in_plain_words)) {
        Some(expected) => format!("{fault}; expected {expected}"),
        None => fault,
    })
}

/// For the values whose parsers give no example.
fn form_of(key: &str) -> Option<&'static str> {
    match key {
        "memory_limit" | "data_limit" => Some("a size in quotes, such as \"16 GiB\""),
        "rebuild_delay" => Some("a duration in quotes, such as \"10m\" or \"90s\", and no `M`"),
        _ if key.starts_with("listen.") => {
            Some("an IP address and a port in quotes, such as \"0.0.0.0:7000\", and no host name")
        }
        _ => None,
    }
}

fn in_plain_words(expected: &str) -> &str {
    match expected {
        "u32" | "usize" => "a whole number from 0 up, without quotes",
        "a boolean" => "true or false, without quotes",
        "a string" | "path string" => "text in quotes",
        _ if expected.starts_with("struct ") => "a table of keys, under a header in [brackets]",
        _ => expected,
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
