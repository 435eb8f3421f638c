//! A program as the words that a client sent, cut short as in Valkey's slow log.

use crate::commands::ScriptSource;
use crate::commands::program::{Command, Step, Words};

const MAX_WORDS: usize = 32;
const MAX_WORD_BYTES: usize = 128;

/// A transaction is `EXEC`, and one word for each command that its partition ran. A command that
/// the port has already answered has no words.
pub fn summarise(program: &[u8]) -> Vec<Vec<u8>> {
    Step::decode(program).map(words_of).unwrap_or_default()
}

fn words_of(step: Step) -> Vec<Vec<u8>> {
    let mut summary = Summary::default();
    summary.step(step);
    summary.into_words()
}

#[derive(Default)]
struct Summary {
    words: Vec<Vec<u8>>,
    /// With those that were not kept.
    count: usize,
}

impl Summary {
    fn step(&mut self, step: Step) {
        match step {
            Step::Command(command) | Step::Attempt(_, command) => self.command(command),
            Step::Time => self.push(b"TIME"),
            Step::Reply(_) => {}
            Step::Flush { .. } => self.push(b"FLUSHALL"),
            Step::Census { words, .. } => self.push_all(&[b"PUBSUB"], words),
            Step::Count(_) => self.push(b"DBSIZE"),
            Step::Scan { cursor, options, .. } => {
                self.push_all(&[b"SCAN", cursor.to_string().as_bytes()], options);
            }
            Step::Watch(keys) => self.push_all(&[b"WATCH"], keys),
            Step::Exec { steps, .. } => {
                self.push(b"EXEC");
                for words in steps.iter().flatten().map(words_of).filter(|it| !it.is_empty()) {
                    self.push(&words.join(&b' '));
                }
            }
        }
    }

    fn command(&mut self, Command { spec, key_count, script, words, .. }: Command) {
        let name = spec.info.name.to_ascii_uppercase();
        let Some(script) = script else { return self.push_all(&[name.as_bytes()], words) };
        let source = match spec.script {
            Some(ScriptSource::Sha) => script.sha.as_bytes(),
            Some(ScriptSource::Function) => words.iter().last().unwrap_or_default(),
            _ => script.body,
        };
        let count = key_count.to_string();
        let appended = usize::from(spec.script == Some(ScriptSource::Function));
        let start = [name.as_bytes(), source, count.as_bytes()];
        let rest = words.iter().take(words.iter().count().saturating_sub(appended));
        start.into_iter().chain(rest).for_each(|word| self.push(word));
    }

    fn push_all(&mut self, start: &[&[u8]], rest: Words) {
        start.iter().copied().chain(rest.iter()).for_each(|word| self.push(word));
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
