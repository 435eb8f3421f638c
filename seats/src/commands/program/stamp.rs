//! Names the [rules](crate::rules) that admitted a program, and admits it anew by others.
//!
//! ```text
//! stamp := rules(8 bytes) created(8 bytes) requires-watch(1 byte) user
//! ```

use std::collections::HashSet;
use std::sync::Arc;

use braidstream_replication::Malformed;
use braidstream_replication::codec::{put_bytes, put_varint};

use super::{Command, HEADER, Opcode, STAMP, Step, Steps, split_prefix};
use crate::Database;
use crate::acl::{Grant, WatchMode};
use crate::commands::{CommandInfo, Keys, ScriptSource, Sha, encode, lookup};
use crate::resp::{ArgsBuf, write};
use crate::rules::{Name, TableRules};

/// A stamped program with this reply, and nothing else, asks whether its rules are current.
pub(crate) const ARE_CURRENT: &[u8] = b"+CURRENT\r\n";
const ARE_OTHERS: &[u8] = b"+OTHERS\r\n";
const NOW_WRITES: &str =
    "ERR the function has just been replaced by one that writes; nothing was applied";
const WATCH: CommandInfo =
    CommandInfo { name: "watch", arity: -2, flags: &[], keys: Keys::All { step: 1 } };

#[derive(Clone, Copy)]
pub(crate) struct Stamp<'a> {
    pub rules: Name,
    /// Empty for the default user.
    pub user: &'a [u8],
    /// Tells the user from a later one of the same name.
    pub created: u64,
    /// Whether the port has held it to the rule `watch=required`.
    pub requires_watch: bool,
}

impl<'a> Stamp<'a> {
    /// Puts it before a program that has no header yet.
    #[inline]
    pub fn put(self, program: &mut Vec<u8>) {
        let length = program.len();
        program.push(STAMP);
        put_varint(program, (2 * size_of::<u64>() + 1 + self.user.len()) as u64);
        program.extend_from_slice([self.rules, self.created].map(u64::to_le_bytes).as_flattened());
        program.push(self.requires_watch.into());
        program.extend_from_slice(self.user);
        program.rotate_left(length);
    }

    #[inline]
    pub fn of(program: &'a [u8]) -> Option<Self> {
        let stamp = split_prefix(STAMP, split_prefix(HEADER, program).1).0?;
        let (rules, rest) = stamp.split_first_chunk()?;
        let (created, rest) = rest.split_first_chunk()?;
        let (&requires_watch, user) = rest.split_first()?;
        Some(Self {
            rules: u64::from_le_bytes(*rules),
            created: u64::from_le_bytes(*created),
            requires_watch: requires_watch != 0,
            user,
        })
    }

    /// The step that a port with these rules would have made of the same request.
    #[cold]
    pub fn readmit(self, step: &[u8], database: Database, rules: &mut TableRules) -> Vec<u8> {
        let (user, mut out) = (String::from_utf8_lossy(self.user), Vec::new());
        let outcome = match rules.grant(&user, self.created) {
            None if !user.is_empty() => Err(format!("NOPERM User {user} has been deleted")),
            grant => {
                let mut port = Readmission { grant, database, rules, scripts: HashSet::new() };
                Step::decode(step).map_err(malformed).and_then(|it| {
                    port.check_watch_mode(&it, self.requires_watch)?;
                    port.step(it, step, &mut out)
                })
            }
        };
        if let Err(mut text) = outcome {
            if step.first() == Some(&(Opcode::Exec as u8)) {
                text.insert_str(0, "EXECABORT Transaction discarded because of: ");
            }
            out = vec![Opcode::Reply as u8];
            write::error(&mut out, text);
        }
        out
    }
}

fn malformed(_: Malformed) -> String {
    "ERR internal error: the request was encoded wrongly".into()
}

fn request<'w>(info: &CommandInfo, words: impl Iterator<Item = &'w [u8]>) -> ArgsBuf {
    ArgsBuf::from_iter([info.name.as_bytes()].into_iter().chain(words))
}

struct Readmission<'a> {
    grant: Option<Arc<Grant>>,
    database: Database,
    rules: &'a TableRules,
    /// Those whose text an earlier step has.
    scripts: HashSet<Sha>,
}

impl Readmission<'_> {
    /// Only a port can tell whether a transaction watches every key that it writes.
    fn check_watch_mode(&self, step: &Step, was_required: bool) -> Result<(), String> {
        let Some(grant) = &self.grant else { return Ok(()) };
        let mode = grant.user.watch_mode;
        let is_allowed = match step {
            Step::Watch(keys) => {
                mode != WatchMode::Refused || WatchMode::taken_jobs(keys.iter()).is_some()
            }
            _ if mode != WatchMode::Required => true,
            Step::Exec { .. } => was_required,
            Step::Command(command) | Step::Attempt(_, command) => {
                let count = command.key_count.to_string();
                let head = command.script.iter().flat_map(|_| [&[], count.as_bytes()]);
                let args = request(&command.spec.info, head.chain(command.words.iter()));
                !command.spec.may_write_keys(args.args(), self.database)
            }
            _ => true,
        };
        is_allowed.then_some(()).ok_or_else(|| {
            format!("ERR the user has just been given the rule watch={mode}; nothing was applied")
        })
    }

    fn step(&mut self, step: Step, encoded: &[u8], out: &mut Vec<u8>) -> Result<(), String> {
        match step {
            Step::Command(command) if command.script.is_some() => return self.script(command, out),
            Step::Command(Command { spec, words, .. })
            | Step::Attempt(_, Command { spec, words, .. }) => {
                self.check(&spec.info, words.iter())?;
            }
            Step::Watch(keys) => self.check(&WATCH, keys.iter())?,
            Step::Exec { watches, confines_scripts, steps } => {
                out.push(Opcode::Exec as u8);
                put_bytes(out, watches);
                out.push(confines_scripts.into());
                put_varint(out, steps.count as u64);
                return steps.iter().zip(steps.encoded()).try_for_each(|(step, encoded)| {
                    let (step, encoded) = (step.map_err(malformed)?, encoded.map_err(malformed)?);
                    Steps::push(out, |out| self.step(step, encoded, out))
                });
            }
            Step::Reply(ARE_CURRENT) => {
                encode::reply(ARE_OTHERS, out);
                return Ok(());
            }
            _ => {}
        }
        out.extend_from_slice(encoded);
        Ok(())
    }

    /// A script takes its caller's permissions along, and a function its library's text.
    fn script(&mut self, command: Command, out: &mut Vec<u8>) -> Result<(), String> {
        let Command { spec, key_count, seed, script: Some(head), words } = command else {
            return Ok(());
        };
        let count = key_count.to_string();
        let check =
            |info| self.check(info, [&[], count.as_bytes()].into_iter().chain(words.iter()));
        let (mut spec, mut function) = (spec, None);
        if spec.script == Some(ScriptSource::Function) {
            // The program says `FCALL_RO` for a function that cannot write, whichever was sent.
            let fcall = lookup(b"fcall").expect("it is in the table");
            check(&fcall.info).or_else(|_| check(&spec.info))?;
            let name = words.iter().last().unwrap_or_default();
            let script = self.rules.functions().script_of(name).ok_or("ERR Function not found")?;
            let callee = script.function.as_ref().expect("it is a library");
            spec = callee.command(spec).or(Err(NOW_WRITES))?;
            function = Some(script);
        } else {
            check(&spec.info)?;
        }
        let (sha, body) =
            function.as_ref().map_or((head.sha, head.body), |it| (it.sha(), it.body()));
        out.push(spec.id());
        put_varint(out, key_count as u64);
        if spec.is_random {
            put_varint(out, seed);
        }
        let body = if self.scripts.insert(sha) { body } else { &[] };
        let caller = self.grant.as_deref().map(|grant| (grant, head.client_address()));
        encode::put_script(out, head.slot, (sha, body), caller);
        let name =
            function.as_ref().and_then(|it| it.function.as_ref()).map(|it| it.name.as_bytes());
        let kept = words.iter().count() - usize::from(name.is_some());
        words.iter().take(kept).chain(name).for_each(|word| put_bytes(out, word));
        Ok(())
    }

    fn check<'w>(
        &self,
        info: &CommandInfo,
        words: impl Iterator<Item = &'w [u8]>,
    ) -> Result<(), String> {
        let Some(grant) = &self.grant else { return Ok(()) };
        let args = request(info, words);
        let checked = grant.permissions().check(info, args.args(), self.database);
        checked.map_err(|denial| format!("NOPERM {}", denial.describe(&grant.name)))
    }
}

#[cfg(test)]
mod tests;
