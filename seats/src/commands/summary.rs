//! A program as the words that a client sent, cut short as in Valkey's slow log.

use braidstream_replication::Malformed;
use braidstream_replication::codec::Reader;

use crate::commands::ScriptSource;
use crate::commands::program::{COUNT, EXEC, Head, REPLY, SCAN, WATCH, read_words};

const MAX_WORDS: usize = 32;
const MAX_WORD_BYTES: usize = 128;

/// A transaction is `EXEC`, and one word for each command that its partition ran.
pub fn summarise(program: &[u8]) -> Vec<Vec<u8>> {
    let mut summary = Summary::default();
    summary.program(Reader(program)).expect("the port encoded it");
    summary.into_words()
}

#[derive(Default)]
struct Summary {
    words: Vec<Vec<u8>>,
    /// With those that were not kept.
    count: usize,
}

impl Summary {
    fn program(&mut self, mut reader: Reader) -> Result<(), Malformed> {
        match reader.byte()? {
            EXEC => self.transaction(reader),
            WATCH => self.command(&[b"WATCH"], &mut reader),
            SCAN => self.command(&[b"SCAN", reader.varint()?.to_string().as_bytes()], &mut reader),
            COUNT => {
                self.push(b"DBSIZE");
                Ok(())
            }
            id => self.step(id, &mut reader),
        }
    }

    fn transaction(&mut self, mut reader: Reader) -> Result<(), Malformed> {
        self.push(b"EXEC");
        reader.bytes()?;
        for _ in 0..reader.varint()? {
            match reader.byte()? {
                REPLY => _ = reader.bytes()?,
                id => {
                    let mut step = Self::default();
                    step.step(id, &mut reader)?;
                    self.push(&step.into_words().join(&b' '));
                }
            }
        }
        Ok(())
    }

    fn step(&mut self, id: u8, reader: &mut Reader) -> Result<(), Malformed> {
        let Head { spec, key_count, script } = Head::read(id, reader)?;
        let name = spec.info.name.to_ascii_uppercase();
        let Some(script) = script else { return self.command(&[name.as_bytes()], reader) };
        let source = match spec.script {
            Some(ScriptSource::Sha) => script.sha.as_bytes(),
            _ => script.body,
        };
        self.command(&[name.as_bytes(), source, key_count.to_string().as_bytes()], reader)
    }

    fn command(&mut self, start: &[&[u8]], reader: &mut Reader) -> Result<(), Malformed> {
        start.iter().for_each(|word| self.push(word));
        read_words(reader, &mut Vec::new())?.iter().for_each(|word| self.push(word));
        Ok(())
    }

    fn push(&mut self, word: &[u8]) {
        self.count += 1;
        if self.count <= MAX_WORDS {
            self.words.push(match word.len().saturating_sub(MAX_WORD_BYTES) {
                0 => word.to_vec(),
                more => [&word[..MAX_WORD_BYTES], format!("... ({more} more bytes)").as_bytes()]
                    .concat(),
            });
        }
    }

    fn into_words(mut self) -> Vec<Vec<u8>> {
        if self.count > MAX_WORDS {
            let more = self.count - MAX_WORDS + 1;
            self.words[MAX_WORDS - 1] = format!("... ({more} more arguments)").into();
        }
        self.words
    }
}
