//! Commands that a partition runs, singly or as a transaction.

use std::sync::Arc;

use braidstream_node::{Refusal, Request};

use crate::Tag;
use crate::acl::WatchMode;
use crate::commands::{Route, Spec, encode};
use crate::resp::{Args, key_slot, write};

use super::watches::ExecVerdict;
use super::{Failure, Session, script};
use crate::port::dispatch::{Dispatch, Sink};

impl Session {
    pub(super) fn data_command(
        &mut self,
        spec: &'static Spec,
        args: Args,
        sink: &mut Sink,
    ) -> Result<(), Failure> {
        if spec.calls_function() && sink.dispatch.shared.functions.loaded().revision.is_none() {
            let slot = encode::common_slot(self.database, Some(spec), spec.info.keys(args)?)?;
            self.refuse_at(slot, Refusal::Loading, sink);
            return Ok(());
        }
        let script = script::named_by(spec, args, &sink.dispatch.shared)?;
        let script = match &self.user {
            Some(user) => script.map(|it| Arc::new(it.called_by(user.grant.clone(), self.address))),
            None => script,
        };
        if sink.dispatch.keys.is_due() {
            let keys = spec.info.keys(args).into_iter().flatten();
            sink.dispatch.keys.sample(keys.filter(|_| self.database.is_zero()));
        }
        if self.is_tracking() {
            self.note_untrackable_reads(spec, args);
        }
        if spec.info.name == "bulkfence" && crate::bulk::begins_run(args) {
            self.actor().changed("the start of a restore or import");
        }
        if self.is_queueing {
            self.transaction.queue(spec, args, script.as_deref())?;
            self.note_queued_writes(spec, args);
            self.mark_queued(args.iter().map(<[u8]>::len).sum(), sink);
            return Ok(());
        }
        self.check_plain_command(spec, args)?;
        if let Some(timeout) = spec.blocking.and_then(|it| it.timeout(args.skip(1))) {
            return self.start_wait(spec, args, timeout, sink);
        }
        let mut route = encode::command_in(
            self.database,
            spec,
            args,
            script.as_deref(),
            &mut sink.dispatch.program,
        )?;
        if route.slot.is_none() {
            route.slot = self.slot_of_pipeline();
        }
        // redis-py sends a `PUBLISH` to its channel's slot, and goes on doing so until that is moved.
        if route.slot.is_none() && sink.dispatch.shared.is_removed() {
            route.slot = args.iter().nth(1).map(key_slot);
        }
        self.note_pipelined(sink.output.next_sequence(), route, Some(spec));
        self.submit_admitted(route, spec.calls_function(), sink);
        Ok(())
    }

    /// [Submits](Self::submit) a client's own commands, which may rest on the port's rules.
    #[inline]
    pub(super) fn submit_admitted(&mut self, route: Route, calls_functions: bool, sink: &mut Sink) {
        if (self.user.is_some() || calls_functions) && !self.may_read_stale(route) {
            self.stamp(&mut sink.dispatch.program, &sink.dispatch.shared);
        }
        self.submit(route, sink);
    }

    /// A replica's versions of watched keys mean nothing to the active that runs `EXEC`.
    #[inline]
    fn may_read_stale(&self, route: Route) -> bool {
        self.reads_stale && !route.writes && !self.is_watching
    }

    /// Sends the program that has been built to its partition.
    pub(super) fn submit(&mut self, route: Route, sink: &mut Sink) {
        let is_tracked = self.is_tracking() && self.track_reads(sink);
        // A stale read misses changes whose invalidations have gone.
        let stale_read = self.may_read_stale(route) && !is_tracked;
        self.untimed += 1;
        let mut request = sink.request(route, (self.protocol, self.database), stale_read);
        if is_tracked {
            request.tag |= Tag::TRACKED;
        }
        self.send(self.chained(request), sink.dispatch);
    }

    /// Refuses a command that has no program yet, and with it those behind it for this slot.
    #[cold]
    pub(super) fn refuse_at(&mut self, slot: Option<u16>, refusal: Refusal, sink: &mut Sink) {
        let route = Route { slot, writes: false };
        if self.is_queueing {
            self.transaction.abort();
        } else {
            self.note_pipelined(sink.output.next_sequence(), route, None);
        }
        let request = sink.request(route, (self.protocol, self.database), false);
        sink.dispatch.refuse(self.chained(request), refusal);
    }

    /// A request with no key only borrows its partition, and has no place in that partition's order.
    #[inline]
    pub(super) fn chained(&self, request: Request) -> Request {
        let chain = (!request.is_keyless).then(|| self.order.chain(request.partition));
        Request { chain, ..request }
    }

    pub(super) fn queue_reply(&mut self, reply: &[u8], sink: &mut Sink) -> Result<(), Failure> {
        self.transaction.queue_reply(reply)?;
        self.mark_queued(reply.len(), sink);
        Ok(())
    }

    pub(super) fn mark_queued(&mut self, bytes: usize, sink: &mut Sink) {
        self.transaction_bytes += bytes;
        sink.output.push_acknowledgement(b"+QUEUED\r\n");
    }
}

pub(super) fn multi(session: &mut Session, _: Args, sink: &mut Sink) -> Result<(), Failure> {
    // phpredis sends the rest of a broken transaction to another node, as plain writes.
    if session.is_phpredis() && session.watch_mode != WatchMode::Required {
        return Err("ERR MULTI is refused to phpredis, unless it logs in as phpredis:watch".into());
    }
    (session.is_queueing, session.transaction.database) = (true, session.database);
    sink.output.push_acknowledgement(b"+OK\r\n");
    Ok(())
}

pub(super) fn exec(session: &mut Session, _: Args, sink: &mut Sink) -> Result<(), Failure> {
    if !session.is_queueing {
        return Err("ERR EXEC without MULTI".into());
    }
    let calls_functions = session.transaction.calls_functions;
    if session.reads_stale
        && (session.user.is_some() || calls_functions)
        && let Err(failure) = session.require_current_rules(&sink.dispatch.shared)
    {
        if !failure.is_postponed() {
            session.end_transaction();
        }
        return Err(failure);
    }
    let outcome = session.transaction.finish(&mut sink.dispatch.program);
    let outcome = outcome.map(|route| {
        match session.exec_verdict(route.slot) {
            // A stale read's table cannot give it the new code.
            ExecVerdict::Run
                if calls_functions
                    && session.may_read_stale(route)
                    && session.admitting_rules(&sink.dispatch.shared).is_none() =>
            {
                sink.fail("EXECABORT Transaction discarded because of: users or functions changed");
            }
            ExecVerdict::Run => {
                if session.is_watching {
                    session.watched_execs.add(sink.output.next_sequence(), session.protocol);
                } else if session.is_redis_rb() {
                    // Its pipelines can hold transactions.
                    session.note_pipelined(sink.output.next_sequence(), route, None);
                }
                return session.submit_admitted(route, calls_functions, sink);
            }
            ExecVerdict::Cancel => {
                sink.output.push_with(|out| write::null_array(out, session.protocol))
            }
            ExecVerdict::Abort(error) => sink.fail(error),
        }
        sink.dispatch.program.clear();
    });
    session.leave_transaction();
    Ok(outcome?)
}

pub(super) fn discard(session: &mut Session, _: Args, sink: &mut Sink) -> Result<(), Failure> {
    // phpredis sends this after every `EXEC` that failed.
    if !session.is_queueing && !session.is_phpredis() {
        return Err("ERR DISCARD without MULTI".into());
    }
    session.end_transaction();
    sink.output.push_with(write::ok);
    Ok(())
}

pub(super) fn unwatch(
    session: &mut Session,
    _: Args,
    dispatch: &mut Dispatch,
    out: &mut Vec<u8>,
) -> Result<(), Failure> {
    // Queued, it would run after `EXEC` has checked the keys.
    if !session.is_queueing {
        session.end_watch(&dispatch.shared.view())?;
    }
    write::ok(out);
    Ok(())
}
