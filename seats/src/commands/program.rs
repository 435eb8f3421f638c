//! The flat form in which requests cross from a port thread to a table thread.
//!
//! Programs never leave the process, so the format has no version.
//!
//! ```text
//! program := step | EXEC bytes(watches) count step* | WATCH words | SCAN cursor words | COUNT
//! step    := REPLY bytes(reply) | TIME | command-id key-count [slot sha bytes(body)] words
//! words   := count bytes(word)*
//! ```
//!
//! The words of a step leave out the command's name and, for a script, its source and key count.

use std::ops::ControlFlow;

use crate::resp::{Args, Span};
use braidstream_replication::Malformed;
use braidstream_replication::codec::Reader;

use crate::commands::{COMMANDS, Sha, Spec};

pub(crate) const EXEC: u8 = 255;
pub(crate) const WATCH: u8 = 254;
pub(crate) const SCAN: u8 = 253;
pub(crate) const COUNT: u8 = 252;
pub(crate) const REPLY: u8 = 251;
pub(crate) const TIME: u8 = 250;

/// Stands for the slot of a script that declares no key.
pub(crate) const NO_SLOT: u16 = u16::MAX;

/// What precedes a command's words.
pub(crate) struct Head<'a> {
    pub spec: &'static Spec,
    pub key_count: usize,
    pub script: Option<ScriptHead<'a>>,
}

pub(crate) struct ScriptHead<'a> {
    pub slot: u16,
    pub sha: Sha,
    pub body: &'a [u8],
}

impl<'a> Head<'a> {
    #[inline]
    pub fn read(id: u8, reader: &mut Reader<'a>) -> Result<Self, Malformed> {
        let spec = COMMANDS.get(usize::from(id)).ok_or(Malformed)?;
        let key_count = reader.narrow()?;
        let script = match spec.script {
            None => None,
            Some(_) => Some(ScriptHead {
                slot: reader.narrow()?,
                sha: Sha(reader.take(40)?.try_into().map_err(|_| Malformed)?),
                body: reader.bytes()?,
            }),
        };
        Ok(Self { spec, key_count, script })
    }
}

/// Reads `words`, using `spans` to index them.
#[inline]
pub(crate) fn read_words<'a: 's, 's>(
    reader: &mut Reader<'a>,
    spans: &'s mut Vec<Span>,
) -> Result<Args<'s>, Malformed> {
    let bytes = reader.0;
    spans.clear();
    for _ in 0..reader.varint()? {
        let length = reader.bytes()?.len();
        let end = bytes.len() - reader.0.len();
        spans.push((end - length..end).into());
    }
    Ok(Args::new(bytes, spans))
}

/// Visits the keys that a program's commands name, for prefetching.
#[inline]
pub fn for_each_key<'a>(program: &'a [u8], mut visit: impl FnMut(&'a [u8]) -> ControlFlow<()>) {
    let mut reader = Reader(program);
    let mut walk = || -> Result<(), Malformed> {
        loop {
            let head = match reader.byte()? {
                EXEC => {
                    reader.bytes()?;
                    reader.varint()?;
                    continue;
                }
                tag => Head::read(tag, &mut reader)?,
            };
            let (start, step) = head.spec.info.keys.start_and_step();
            let mut next_key = if head.script.is_some() { 0 } else { start - 1 };
            let end = next_key + head.key_count * step;
            for index in 0..reader.narrow()? {
                let word = reader.bytes()?;
                if index == next_key && index < end {
                    next_key += step;
                    if visit(word).is_break() {
                        return Ok(());
                    }
                }
            }
        }
    };
    // It also ends at the first step that is no command.
    let (Ok(()) | Err(Malformed)) = walk();
}
