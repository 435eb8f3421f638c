//! Commands whose reply the port makes from what one or more partitions answer.

use crate::commands::{Extent, Route, encode};
use crate::resp::{Args, Reply, Value, parse_reply, write};

use super::confirmation::Question;
use super::coverage::MOVED_MEANWHILE;
use super::edit::Revision;
use super::function::LibraryChange;
use super::keyspace::Sweep;
use super::scan::Step;
use super::{Failure, Session};
use crate::port::dispatch::Sink;
use crate::port::refusal::Dismissal;
use crate::port::topology::slots_of;

pub(super) struct Gather {
    purpose: Purpose,
    /// The sequence number of the first part. The others follow it.
    first: u32,
    parts: Vec<Vec<u8>>,
    part_bytes: usize,
    missing: usize,
}

pub(super) enum Purpose {
    Watch {
        slot: u16,
    },
    CountKeys(KeyCount),
    /// The one part is the reply.
    Relay,
    Scan(Step),
    Sweep(Sweep),
    Library(LibraryChange),
    Edit(Revision),
    Rules(Question),
}

/// `DBSIZE`, between its rounds.
pub(super) struct KeyCount {
    extent: Extent,
    left: Vec<u16>,
    total: i64,
}

impl KeyCount {
    fn ask(mut self, session: &mut Session, sink: &mut Sink) {
        let asked = self.left.len().min(sink.dispatch.round_requests());
        for partition in self.left.drain(..asked) {
            encode::key_count(self.extent, &mut sink.dispatch.program);
            session.submit(read_of(partition, sink.dispatch.shared.config.partitions), sink);
        }
        session.await_parts(Purpose::CountKeys(self), asked, sink);
    }

    fn go_on(mut self, parts: &[Vec<u8>], session: &mut Session, sink: &mut Sink) {
        match total_keys(parts).map(|keys| self.total += keys) {
            Err(Failure(text)) => sink.fail(text),
            Ok(()) if self.left.is_empty() => {
                sink.output.push_with(|it| write::integer(it, self.total))
            }
            Ok(()) => {
                // Each round has a time limit of its own.
                sink.dispatch.set_arrival(None);
                self.ask(session, sink);
            }
        }
    }
}

impl Gather {
    pub fn allocated_bytes(&self) -> usize {
        let own = match &self.purpose {
            Purpose::Sweep(sweep) => sweep.allocated_bytes(),
            Purpose::CountKeys(count) => count.left.capacity() * size_of::<u16>(),
            _ => 0,
        };
        own + self.part_bytes + size_of_val(&self.parts[..])
    }
}

impl Session {
    pub fn is_waiting(&self) -> bool {
        self.gather.is_some() || self.has_wait()
    }

    /// Whether this reply is for [`Session::gather`], and not for the client.
    pub fn is_gathering(&self, sequence: u32) -> bool {
        let is_part =
            |gather: &Gather| (sequence.wrapping_sub(gather.first) as usize) < gather.parts.len();
        self.gather.as_deref().is_some_and(is_part)
    }

    /// How a node that is cut off must meet this request to be rid of the client.
    pub fn dismissal(&self, sequence: u32) -> Option<Dismissal> {
        Dismissal::of(&self.identity.library).filter(|_| self.is_routed(sequence))
    }

    /// Whether a `MOVED` for this request would reach the client.
    pub(super) fn is_routed(&self, sequence: u32) -> bool {
        !self.is_gathering(sequence) || self.is_watch(sequence)
    }

    pub(super) fn is_watch(&self, sequence: u32) -> bool {
        let is_watch = |gather: &Gather| matches!(gather.purpose, Purpose::Watch { .. });
        self.is_gathering(sequence) && self.gather.as_deref().is_some_and(is_watch)
    }

    pub fn gather(&mut self, sequence: u32, reply: &[u8], sink: &mut Sink) {
        let Some(gather) = &mut self.gather else { return };
        gather.parts[sequence.wrapping_sub(gather.first) as usize] = reply.to_vec();
        gather.part_bytes += reply.len();
        gather.missing -= 1;
        self.finish_if_gathered(sink);
    }

    pub fn is_editing(&self) -> bool {
        matches!(self.gather.as_deref(), Some(Gather { purpose: Purpose::Edit(_), .. }))
    }

    pub fn is_sweeping(&self) -> bool {
        matches!(
            self.gather.as_deref(),
            Some(Gather { purpose: Purpose::Sweep(_) | Purpose::CountKeys(_), .. })
        )
    }

    /// A flush whose client has given up would delete writes that were made long afterwards.
    pub fn abandon_sweep(&mut self) {
        if let Some(Gather { purpose: Purpose::Sweep(sweep), .. }) = self.gather.as_deref_mut() {
            sweep.is_abandoned = true;
        }
    }

    /// Waits for the reply that was just deferred.
    pub(super) fn await_reply(&mut self, sink: &mut Sink) {
        self.await_parts(Purpose::Relay, 1, sink);
    }

    /// Waits for the replies to the last `parts` programs.
    pub(super) fn await_parts(&mut self, purpose: Purpose, parts: usize, sink: &mut Sink) {
        let first = sink.output.next_sequence().wrapping_sub(parts as u32);
        let gather = Gather {
            purpose,
            first,
            parts: vec![Vec::new(); parts],
            part_bytes: 0,
            missing: parts,
        };
        self.gather = Some(Box::new(gather));
        self.finish_if_gathered(sink);
    }

    fn finish_if_gathered(&mut self, sink: &mut Sink) {
        let Some(gather) = self.gather.take_if(|gather| gather.missing == 0) else { return };
        let (Gather { purpose, mut parts, .. }, mut reply) = (*gather, Vec::new());
        let outcome = match purpose {
            Purpose::Watch { slot } => self
                .finish_watch(slot, &parts[0], &mut reply)
                .inspect_err(|_| self.watches.note_failure(Some(slot))),
            Purpose::Relay => {
                reply = parts.swap_remove(0);
                Ok(())
            }
            Purpose::CountKeys(count) => return count.go_on(&parts, self, sink),
            Purpose::Scan(step) => step.finish(&parts, &mut reply),
            Purpose::Library(change) => return change.go_on(&parts[0], self, sink),
            Purpose::Edit(revision) => return revision.go_on(parts.swap_remove(0), self, sink),
            Purpose::Rules(question) => return question.go_on(&parts[0], self, sink),
            Purpose::Sweep(sweep) => return sweep.go_on(&parts, self, sink),
        };
        match outcome {
            Ok(()) => sink.output.push(&reply),
            Err(Failure(text)) => sink.fail(text),
        }
    }

    fn finish_watch(&mut self, slot: u16, part: &[u8], out: &mut Vec<u8>) -> Result<(), Failure> {
        let reply = decode(part)?;
        let conditions = reply.as_bytes().ok_or(UNEXPECTED)?;
        (self.is_watching, self.transaction_bytes) = (true, self.transaction_bytes + part.len());
        self.transaction.watch(slot, conditions)?;
        write::ok(out);
        Ok(())
    }
}

pub(super) const UNEXPECTED: &str = "ERR a partition gave an unexpected reply";

pub(super) fn watch(session: &mut Session, args: Args, sink: &mut Sink) -> Result<(), Failure> {
    let view = sink.dispatch.shared.view();
    let route = session.begin_watch(args.skip(1).iter(), &view);
    let route = route
        .and_then(|()| Ok(encode::watch_in(session.database, args, &mut sink.dispatch.program)?));
    let route = route.inspect_err(|_| session.watches.note_failure(None))?;
    session.watches.origin = route.slot.map(|slot| (slot, view.reshuffles));
    // Only for the routing: the keys are not watched until the partition has answered.
    let was_watching = std::mem::replace(&mut session.is_watching, true);
    session.submit_admitted(route, false, sink);
    session.is_watching = was_watching;
    session.await_parts(Purpose::Watch { slot: route.slot.unwrap_or(0) }, 1, sink);
    Ok(())
}

/// `DBSIZE`, or `BULKCOUNT`, which counts all databases.
pub(super) fn count_keys(
    session: &mut Session,
    args: Args,
    sink: &mut Sink,
) -> Result<(), Failure> {
    let extent =
        if args[0].eq_ignore_ascii_case(b"dbsize") { Extent::Database } else { Extent::Partition };
    let view = sink.dispatch.shared.view();
    // The tools that send `BULKCOUNT` compare the map before and after, whatever their login.
    if extent == Extent::Database || !view.has_map() {
        session.check_coverage(&view, &sink.dispatch.shared)?;
    }
    KeyCount { extent, left: session.partitions_in(extent, &view), total: 0 }.ask(session, sink);
    Ok(())
}

pub(super) fn read_of(partition: u16, partitions: usize) -> Route {
    Route { slot: Some(*slots_of(partition, partitions).start()), writes: false }
}

pub(super) fn decode(part: &[u8]) -> Result<Reply<'_>, Failure> {
    match parse_reply(part) {
        Ok(Some((Value::Error(text), _))) => Err(Failure(String::from_utf8_lossy(text).into())),
        Ok(Some((reply, _))) => Ok(reply),
        _ => Err(UNEXPECTED.into()),
    }
}

pub(super) fn has_moved(part: &[u8]) -> bool {
    part.starts_with(b"-MOVED ")
}

pub(super) fn total_keys(parts: &[Vec<u8>]) -> Result<i64, Failure> {
    let mut total = 0;
    for part in parts {
        if has_moved(part) {
            return Err(MOVED_MEANWHILE.into());
        }
        total += decode(part)?.as_integer().ok_or(UNEXPECTED)?;
    }
    Ok(total)
}
