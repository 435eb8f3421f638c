//! Runs the commands that a script calls.

use braidstream_net::audit::Actor;
use foldhash::HashSet;

use crate::acl::log::{self, Context};
use crate::resp::{Args, Protocol, parse_reply, write};
use crate::table::{Txn, WriteError};

use crate::commands::call::{Call, Failure, Limits, Outcome, is_option, quoted};
use crate::commands::encode::common_slot;
use crate::commands::handlers::key_search::KeySearch;
use crate::commands::lua::{Exhausted, Host};
use crate::commands::program::ScriptHead;
use crate::commands::{CommandInfo, Keys, Refusal, Spec, lookup};

/// A script that lacks blocks runs on only to find others, so that they are read together. It is
/// stopped once this many commands in a row have found none, and as many as came before them. So a long
/// script is repeated only a few times.
const MIN_FRUITLESS_CALLS: usize = 256;

pub(crate) struct ScriptHost<'a, 'table, 'scratch> {
    txn: &'a mut Txn<'table, 'scratch>,
    limits: &'a mut Limits,
    script: &'a ScriptHead<'a>,
    /// Kept only if its reply may be cached.
    declared_keys: Option<HashSet<&'a [u8]>>,
    /// A failure that undoes the script even if `redis.pcall` caught it.
    fatal: Option<Failure>,
    /// How many blocks it had asked for after its last command, once it lacks any.
    blocks: usize,
    calls: usize,
    fruitless_calls: usize,
    key_search: KeySearch<'table>,
}

impl<'a, 'table, 'scratch> ScriptHost<'a, 'table, 'scratch> {
    pub fn new(
        txn: &'a mut Txn<'table, 'scratch>,
        limits: &'a mut Limits,
        script: &'a ScriptHead<'a>,
        keys: Args<'a>,
    ) -> Self {
        let declared_keys = limits.is_tracked.then(|| keys.iter().collect());
        let key_search = KeySearch::default();
        Self {
            txn,
            limits,
            script,
            declared_keys,
            fatal: None,
            blocks: 0,
            calls: 0,
            fruitless_calls: 0,
            key_search,
        }
    }

    pub fn finish(self) -> Outcome {
        self.fatal.map_or(Ok(()), Err)
    }

    fn try_call(&mut self, args: Args<'_>, may_write: bool, out: &mut Vec<u8>) -> Outcome {
        let name = args.get(0).ok_or(NO_ARGUMENTS)?;
        let Some(spec) = lookup(name) else {
            return self.answer_keyless(args, out);
        };
        let key_count = self.check(spec, args, may_write)?;
        if let Some(declared) = self.declared_keys.as_ref().filter(|_| !spec.names_channel()) {
            self.limits.has_untracked_reads |=
                !spec.info.keys(args)?.all(|it| declared.contains(it));
        }
        let (txn, limits) = (&mut *self.txn, &mut *self.limits);
        Call { txn, out, reply_start: 0, protocol: Protocol::Resp2, limits }.run_named(
            spec,
            key_count,
            args.skip(1),
        )
    }

    /// Returns how many keys it names.
    fn check(&self, spec: &Spec, args: Args<'_>, may_write: bool) -> Outcome<usize> {
        if spec.info.check_arity(args.len()).is_err() {
            Err(WRONG_ARITY)
        } else if spec.script.is_some() {
            Err(NOT_ALLOWED)
        } else if let Err(denial) = self.authorize(&spec.info, args) {
            Err(denial)
        } else if spec.writes && !may_write {
            Err(READ_ONLY)
        } else {
            let keys = spec.info.keys(args)?;
            let key_count = keys.len();
            match common_slot(self.limits.database, Some(spec), keys) {
                Ok(slot) if slot.is_none_or(|it| it == self.script.slot) => {}
                Ok(_) | Err(Refusal::CrossSlot) => return Err(OTHER_SLOT),
                Err(Refusal::KeyTooLong) => return Err(WriteError::KeyTooLong.into()),
                Err(refusal) => return Err(refusal.into()),
            }
            self.check_watches(spec, args).map(|()| key_count)
        }
    }

    fn check_watches(&self, spec: &Spec, args: Args<'_>) -> Outcome {
        let Some(watched) = &self.limits.writable_keys else { return Ok(()) };
        let is_watched = |name| watched.contains(&*self.limits.database.key_of(name));
        let Some(key) = spec.written_keys(args).find(|&key| !is_watched(key)) else {
            return Ok(());
        };
        let text =
            format!("ERR this connection does not watch '{}', which a script writes", quoted(key));
        Err(Failure::Program(text.into()))
    }

    fn authorize(&self, info: &CommandInfo, args: Args<'_>) -> Outcome {
        let Some((user, permissions)) = self.script.caller else { return Ok(()) };
        permissions.check(info, args, self.limits.database).map_err(|denial| {
            // An attempt that lacks blocks runs again, and may have gone astray meanwhile.
            if !self.txn.lacks_blocks() {
                let actor =
                    Actor::new(&String::from_utf8_lossy(user), self.script.client_address());
                let client = format!("addr={} user={}", actor.address, actor.user);
                log::note_denial(&actor, info.name, denial, Context::Lua, client);
            }
            let text = format!("ERR ACL failure in script: {}", denial.describe(&quoted(user)));
            Failure::of(text)
        })
    }

    /// After a command of an attempt that will be dropped (rule D4).
    #[cold]
    fn go_on_without_blocks(&mut self, reply: &mut Vec<u8>) {
        // An array's length may count rows that could not be read.
        if !matches!(parse_reply(reply), Ok(Some((_, length))) if length == reply.len()) {
            reply.clear();
            write::array(reply, 0);
        }
        let before = std::mem::replace(&mut self.blocks, self.txn.blocks_asked_for());
        self.fruitless_calls = if self.blocks > before { 0 } else { self.fruitless_calls + 1 };
        if self.fruitless_calls >= MIN_FRUITLESS_CALLS.max(self.calls / 2)
            && let Some(budget) = &self.limits.script_budget
        {
            budget.exhaust(Exhausted::Abandoned);
        }
    }

    /// The few of the port's own commands that a script may call.
    fn answer_keyless(&mut self, args: Args<'_>, out: &mut Vec<u8>) -> Outcome {
        let mut names = ["time", "ping", "echo", "keys"].into_iter();
        let name = names.find(|it| is_option(&args[0], it)).ok_or_else(|| unknown(&args[0]))?;
        self.authorize(&CommandInfo { name, arity: -1, flags: &[], keys: Keys::None }, args)?;
        match (name, args.len()) {
            ("time", 1) => write::time(out, self.txn.time().unix_time()),
            ("ping", 1) => write::simple(out, "PONG"),
            ("ping" | "echo", 2) => write::bulk(out, &args[1]),
            ("keys", 2) if self.limits.database.is_zero() => return Err(KEYS_OF_CLUSTER),
            ("keys", 2) => {
                let (txn, limits, protocol) = (&mut *self.txn, &mut *self.limits, Protocol::Resp2);
                let call = &mut Call { txn, out, reply_start: 0, protocol, limits };
                let permissions = self.script.caller.map(|(_, permissions)| permissions);
                call.limits.has_untracked_reads |= call.limits.is_tracked;
                self.key_search.run(call, permissions, &args[1]).inspect_err(|_| out.clear())?;
            }
            _ => return Err(WRONG_ARITY),
        }
        Ok(())
    }
}

impl Host for ScriptHost<'_, '_, '_> {
    fn call(&mut self, args: Args<'_>, may_write: bool, reply: &mut Vec<u8>) {
        self.calls += 1;
        if let Err(failure) = self.try_call(args, may_write, reply) {
            failure.write(reply);
            if !matches!(failure, Failure::Command(_)) {
                self.fatal.get_or_insert(failure);
            }
        }
        if self.txn.lacks_blocks() {
            self.go_on_without_blocks(reply);
        }
    }
}

fn unknown(name: &[u8]) -> Failure {
    Failure::of(format!("ERR Unknown command called from script: '{}'", quoted(name)))
}

const NO_ARGUMENTS: Failure =
    Failure::text("ERR Please specify at least one argument for this call");
const WRONG_ARITY: Failure = Failure::text("ERR Wrong number of args calling command from script");
const NOT_ALLOWED: Failure = Failure::text("ERR This Valkey command is not allowed from script");
const KEYS_OF_CLUSTER: Failure =
    Failure::text("ERR A script can call KEYS only in databases 1 to 15");
const READ_ONLY: Failure =
    Failure::text("ERR Write commands are not allowed from read-only scripts.");
const OTHER_SLOT: Failure =
    Failure::text("ERR Script attempted to access a key outside the slot of its declared keys");
