//! A connection's `WATCH` conditions and `MULTI` queue.

use std::collections::HashSet;

use crate::Database;
use crate::resp::Args;
use braidstream_replication::codec::{put_bytes, put_varint};

use crate::commands::program::{Opcode, Steps};
use crate::commands::{Refusal, Route, Script, Sha, Spec, encode};

/// The most that one connection's watched keys and queued commands may take.
pub const MAX_TRANSACTION_BYTES: usize = 16 << 20;

/// Builds one program from `WATCH`, `MULTI` and `EXEC`.
///
/// Any refusal also makes [`Transaction::finish`] fail. `DISCARD` and `UNWATCH` replace the value
/// with the default one.
#[derive(Debug, Default)]
pub struct Transaction {
    /// Of the commands that are queued.
    pub database: Database,
    watches: Vec<u8>,
    steps: Vec<u8>,
    step_count: u64,
    /// Those whose text a step has.
    scripts: HashSet<Sha>,
    slot: Option<u16>,
    writes: bool,
    confines_scripts: bool,
    pub(crate) calls_functions: bool,
    /// What `EXEC` will be refused with.
    failure: Option<Refusal>,
}

impl Transaction {
    /// Adds the conditions that an [`encode::watch`] program returned for `slot`.
    pub fn watch(&mut self, slot: u16, conditions: &[u8]) -> Result<(), Refusal> {
        self.watches.extend_from_slice(conditions);
        self.join_slot(Some(slot));
        self.check_size()
    }

    /// Queues a command; the arguments are those of [`encode::command`]. Answer `QUEUED` if it works.
    pub fn queue(
        &mut self,
        spec: &Spec,
        args: Args<'_>,
        script: Option<&Script>,
    ) -> Result<(), Refusal> {
        // A script that cannot run must undo its transaction, like one that raises an error.
        if spec.script.is_some() && script.is_none() {
            self.failure.get_or_insert(Refusal::NoScript);
        }
        let repeated =
            script.filter(|it| self.scripts.contains(&it.sha())).map(Script::without_body);
        let (database, shortened) = (self.database, repeated.as_ref().or(script));
        match self.push_step(|out| encode::command_in(database, spec, args, shortened, out)) {
            Ok(route) => {
                self.scripts.extend(spec.script.and(script).map(Script::sha));
                self.writes |= route.writes;
                self.calls_functions |= spec.calls_function();
                self.join_slot(route.slot);
                self.check_size()
            }
            // Valkey finds these only when it runs the command.
            Err(refusal @ (Refusal::NoScript | Refusal::Syntax(_))) => {
                self.queue_failure(spec, args, &refusal)
            }
            Err(refusal) => {
                self.abort();
                Err(refusal)
            }
        }
    }

    /// Queues a command that will fail. Its keys still count toward the slot.
    fn queue_failure(
        &mut self,
        spec: &Spec,
        args: Args<'_>,
        failure: &Refusal,
    ) -> Result<(), Refusal> {
        if let Ok(keys) = spec.info.keys(args) {
            self.join_slot(encode::common_slot(self.database, None, keys)?);
        }
        let mut reply = Vec::new();
        failure.write(&mut reply);
        self.queue_reply(&reply)
    }

    /// Queues a command whose reply is already known, such as `PING`.
    pub fn queue_reply(&mut self, reply: &[u8]) -> Result<(), Refusal> {
        self.push_step(|out| {
            encode::reply(reply, out);
            Ok(())
        })?;
        self.check_size()
    }

    pub fn queue_time(&mut self) -> Result<(), Refusal> {
        self.push_step(|out| {
            encode::time(out);
            Ok(())
        })?;
        self.check_size()
    }

    /// Makes `EXEC` fail if a script writes a key that is not watched, which only running it shows.
    pub(crate) fn confine_scripts(&mut self) {
        self.confines_scripts = true;
    }

    /// What is watched and queued. The first step that names a script holds its text.
    pub fn byte_len(&self) -> usize {
        self.watches.len() + self.steps.len()
    }

    pub fn step_count(&self) -> u64 {
        self.step_count
    }

    /// Makes `EXEC` fail with `EXECABORT`, as after an unknown command.
    pub fn abort(&mut self) {
        self.failure = Some(Refusal::ExecAbort);
    }

    pub(crate) fn abort_for_new_rules(&mut self) {
        self.failure = Some(Refusal::RulesChanged);
    }

    /// Appends the program for `EXEC`. Either way, the transaction is empty afterwards.
    pub fn finish(&mut self, out: &mut Vec<u8>) -> Result<Route, Refusal> {
        let route = Route { slot: self.slot.take(), writes: std::mem::take(&mut self.writes) };
        let outcome = match self.failure.take() {
            None => {
                out.push(Opcode::Exec as u8);
                put_bytes(out, &self.watches);
                out.push(self.confines_scripts.into());
                put_varint(out, self.step_count);
                out.extend_from_slice(&self.steps);
                Ok(route)
            }
            Some(Refusal::NoScript) => encode::no_script(route, out),
            Some(refusal) => Err(refusal),
        };
        self.release();
        outcome
    }

    fn push_step<T>(
        &mut self,
        encode: impl FnOnce(&mut Vec<u8>) -> Result<T, Refusal>,
    ) -> Result<T, Refusal> {
        Steps::push(&mut self.steps, encode).inspect(|_| self.step_count += 1)
    }

    fn join_slot(&mut self, slot: Option<u16>) {
        if slot.is_some_and(|slot| *self.slot.get_or_insert(slot) != slot) {
            self.failure.get_or_insert(Refusal::CrossSlot);
        }
    }

    fn check_size(&mut self) -> Result<(), Refusal> {
        if self.byte_len() <= MAX_TRANSACTION_BYTES {
            return Ok(());
        }
        self.release();
        self.abort();
        Err(Refusal::TransactionTooLarge)
    }

    /// Empties the buffers, and keeps enough of them for an ordinary transaction.
    fn release(&mut self) {
        for buffer in [&mut self.watches, &mut self.steps] {
            buffer.clear();
            buffer.shrink_to(4 << 10);
        }
        self.scripts = HashSet::new();
        (self.step_count, self.confines_scripts, self.calls_functions) = Default::default();
    }
}
