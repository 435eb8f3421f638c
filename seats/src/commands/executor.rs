//! Evaluates programs against a table.

use std::collections::BTreeSet;

use crate::Database;
use crate::pubsub::{Kind, lister};
use crate::resp::{Args, Protocol, Span, write};
use crate::rules::TableRules;
use crate::stats::Timing;
use crate::table::{Txn, Watch, WriteError, take_compared_bytes};
use braidstream_node::Decline;
use braidstream_replication::MAX_CHANGE_BYTES;
use braidstream_replication::codec::{Reader, put_bytes, put_varint};

use crate::commands::blocking;
use crate::commands::call::{Call, Failure, Limits, Outcome, check_reply_size};
use crate::commands::handlers::keys;
use crate::commands::lua::{DEFAULT_SCRIPT_TIME, Invocation, ScriptRunner};
use crate::commands::program::{Command, Extent, Step, Steps};
use crate::commands::script_host::ScriptHost;

/// Comparing bytes is far quicker than the other work that is counted. Only a transaction is charged
/// for it: a script has a limit on its time, and a lone command must work whatever was deleted before it.
const COMPARED_BYTES_PER_WORK: usize = 16;

/// Evaluates programs against any number of partitions, on one thread.
///
/// Given the same programs, tables and times, it gives the same replies and changes, unless a
/// script runs out of time or depends on the order of a large Lua table.
#[derive(Default)]
pub struct Executor {
    spans: Vec<Span>,
    memory_full: bool,
    is_tracked: bool,
    database: Database,
    scripts: ScriptRunner,
    pub(crate) rules: Option<TableRules>,
}

/// What a program gives beside its reply and its change.
pub struct Executed {
    pub published: Vec<u8>,
    /// If set, its reply is an error that no client must get as it is.
    pub declined: Option<Decline>,
    /// It is tracked, and has used keys that it does not name.
    pub has_untracked_reads: bool,
}

impl Executor {
    /// While this is set, a program that reaches a command that may take memory fails with `OOM`.
    pub fn set_memory_full(&mut self, memory_full: bool) {
        self.memory_full = memory_full;
    }

    /// The database whose keys the next programs name.
    pub fn set_database(&mut self, database: Database) {
        self.database = database;
    }

    /// Whether the replies to the next programs may be cached.
    pub fn set_tracked(&mut self, is_tracked: bool) {
        self.is_tracked = is_tracked;
    }

    /// Lets scripts run for any time, so that tests of their other limits do not race a clock.
    pub fn lift_time_limit(&mut self) {
        self.scripts.lift_time_limit();
    }

    /// Evaluates one program in a fresh transaction, and appends exactly one reply.
    ///
    /// Afterwards [`Txn::finish`] succeeds. Call it whatever the reply and the route said: a read
    /// or a failure still deletes the overdue keys that it touched.
    #[inline]
    pub fn execute(
        &mut self,
        program: &[u8],
        txn: &mut Txn<'_, '_>,
        protocol: Protocol,
        reply: &mut Vec<u8>,
    ) -> Executed {
        let (reply_start, mut limits) = (reply.len(), Limits::new(self.memory_full));
        (limits.database, limits.is_tracked) = (self.database, self.is_tracked);
        let mut call = Call { txn, out: reply, reply_start, protocol, limits: &mut limits };
        let outcome = self.program(&mut call, program);
        let has_untracked_reads = limits.has_untracked_reads;
        if let Err(failure) = outcome {
            txn.rollback();
            reply.truncate(reply_start);
            failure.write(reply);
            let declined = if let Failure::Declined(how) = failure { Some(how) } else { None };
            return Executed { published: Vec::new(), declined, has_untracked_reads };
        }
        Executed { published: limits.messages, declined: None, has_untracked_reads }
    }

    fn program(&mut self, call: &mut Call, program: &[u8]) -> Outcome {
        self.step(call, Step::decode(program)?)?;
        if call.txn.change_bytes() > MAX_CHANGE_BYTES {
            return Err(WriteError::ChangeTooLarge.into());
        }
        check_reply_size(call.out, call.reply_start)
    }

    fn transaction(&mut self, call: &mut Call, mut watches: Reader, steps: Steps) -> Outcome {
        while !watches.is_empty() {
            let (key, version, stamp) = (watches.bytes()?, watches.varint()?, watches.varint()?);
            let watch = Watch { version, stamp };
            if !call.txn.is_unchanged(key, watch) {
                // A nil would say that another client has written the key.
                if call.txn.cannot_check(key, watch) {
                    return Err(Failure::text(
                        "EXECABORT the node is too short of memory or disk to check a watch of an \
                         absent key; nothing was applied, so start again from WATCH",
                    ));
                }
                write::null_array(call.out, call.protocol);
                return Ok(());
            }
            if let Some(keys) = &mut call.limits.writable_keys {
                keys.insert(key.into());
            }
        }
        write::array(call.out, steps.iter().len());
        take_compared_bytes();
        for step in steps.iter() {
            let earlier_work = call.limits.charge(take_compared_bytes() / COMPARED_BYTES_PER_WORK);
            let outcome = earlier_work.and_then(|()| self.step(call, step?));
            match check_reply_size(call.out, call.reply_start).and(outcome) {
                Err(Failure::Command(text)) => write::error(call.out, &*text),
                Err(Failure::Program(text)) => {
                    let prefix = b"EXECABORT Transaction discarded because of: ";
                    return Err(Failure::Program([prefix, &text[..]].concat()));
                }
                outcome => outcome?,
            }
        }
        Ok(())
    }

    #[inline]
    fn step(&mut self, call: &mut Call, step: Step) -> Outcome {
        match step {
            Step::Command(command) => self.command(call, command)?,
            Step::Attempt(waiter, command) => {
                blocking::attempt(call, waiter, &command, command.words.index(&mut self.spans)?)?;
            }
            Step::Time => write::time(call.out, call.txn.time().unix_time()),
            Step::Reply(reply) => call.out.extend_from_slice(reply),
            Step::Count(Extent::Partition) => write::integer(call.out, call.txn.key_count() as i64),
            Step::Count(Extent::Database) => {
                write::integer(call.out, call.txn.key_count_in(self.database) as i64);
            }
            Step::Scan { cursor, caller, options } => {
                let permissions = caller.map(|(_, permissions)| permissions);
                keys::scan(call, cursor, permissions, options.index(&mut self.spans)?)?;
            }
            Step::Flush { extent, cursor } => keys::flush(call, extent, cursor)?,
            Step::Census { question, is_sharded, caller, words } => {
                let kind = if is_sharded { Kind::Shard } else { Kind::Channel };
                let words = words.index(&mut self.spans)?;
                lister::answer((question, kind), caller, words, call.out)
                    .map_err(|text| Failure::Program(text.into()))?;
            }
            Step::Watch(keys) => watch(call, keys.index(&mut self.spans)?),
            Step::Exec { watches, confines_scripts, steps } => {
                call.limits.writable_keys = confines_scripts.then(BTreeSet::new);
                self.transaction(call, Reader(watches), steps)?;
            }
        }
        Ok(())
    }

    #[inline]
    fn command(&mut self, call: &mut Call, command: Command) -> Outcome {
        let Command { spec, key_count, seed, script, words } = command;
        let _timing = Timing::sample(spec.id().into());
        call.limits.random.seed(seed);
        let words = words.index(&mut self.spans)?;
        let Some(script) = script else { return call.run_named(spec, key_count, words) };

        let invocation = Invocation {
            sha: script.sha,
            body: script.body,
            keys: words.take(key_count),
            args: words.skip(key_count),
            may_write: spec.writes,
            protocol: call.protocol,
            seed: call.limits.random.u64(..),
        };
        if call.limits.script_budget.is_none() {
            let time = script.caller.map_or(DEFAULT_SCRIPT_TIME, |(_, it)| it.script_time());
            call.limits.script_budget = Some(self.scripts.start_budget(time));
            call.limits.multiply_work(time.div_duration_f32(DEFAULT_SCRIPT_TIME) as usize);
        }
        let mut host = ScriptHost::new(call.txn, call.limits, &script, invocation.keys);
        let outcome = self.scripts.run(&invocation, &mut host, call.out);
        host.finish()?;
        outcome.map_err(Failure::Program)
    }
}

/// Replies with each key and its [`Watch`], which `EXEC` gets back.
fn watch(call: &mut Call, keys: Args<'_>) {
    let mut conditions = Vec::new();
    for name in keys.iter() {
        let key = call.limits.database.key_of(name);
        put_bytes(&mut conditions, &key);
        let Watch { version, stamp } = call.txn.watch(&key);
        put_varint(&mut conditions, version);
        put_varint(&mut conditions, stamp);
    }
    write::bulk(call.out, conditions);
}
