//! `CLIENT TRACKING`: which of a connection's reads are [tracked](crate::caching), and where their
//! invalidations go among its replies (rule C1).

use std::collections::VecDeque;

use foldhash::HashSet;

use super::{Failure, Session};
use crate::Database;
use crate::caching::{Invalidated, Tracker};
use crate::commands::{Spec, for_each_read_key};
use crate::port::dispatch::Sink;
use crate::port::output::Output;
use crate::resp::{Args, Protocol, write};

const SYNTAX_ERROR: &str = "ERR syntax error";

#[derive(Clone, Copy, PartialEq, Eq)]
enum Mode {
    Plain,
    OptIn,
    OptOut,
}

/// A connection has this only while tracking is on.
pub(super) struct Tracking {
    tracker: Tracker,
    mode: Mode,
    /// It is only reported. An invalidation too many is safe, and a table does not know who wrote.
    has_no_loop: bool,
    /// `CLIENT CACHING` has reversed the mode for the next command, or transaction.
    is_reversed: bool,
    /// The keys of the reads whose replies have yet to join the output, oldest first.
    open_reads: VecDeque<OpenRead>,
    /// Those of a blocking read, whose reply has no place in the output yet.
    awaited_keys: Vec<Box<[u8]>>,
    key_bytes: usize,
    /// The next program has a script that names no key, and can read any.
    has_keyless_script: bool,
}

struct OpenRead {
    sequence: u32,
    /// `None` stands for every key.
    key: Option<Box<[u8]>>,
    is_invalid: bool,
}

impl Tracking {
    fn wants_next_read(&self) -> bool {
        match self.mode {
            Mode::Plain => true,
            Mode::OptIn => self.is_reversed,
            Mode::OptOut => !self.is_reversed,
        }
    }

    pub fn allocated_bytes(&self) -> usize {
        self.key_bytes + self.open_reads.capacity() * size_of::<OpenRead>()
    }

    /// An invalidation waits for no reply, since one slow request would keep the whole cache stale.
    fn collect(&mut self, output: &mut Output) {
        match self.tracker.take() {
            None => {}
            Some(Invalidated::Everything) => {
                output.push_ahead(|out| write_invalidation(out, None));
                self.open_reads.iter_mut().for_each(|read| read.is_invalid = true);
            }
            Some(Invalidated::Keys(keys)) => {
                for key in Invalidated::keys(&keys) {
                    output.push_ahead(|out| write_invalidation(out, Some(key)));
                }
                if !self.open_reads.is_empty() {
                    let keys = HashSet::from_iter(Invalidated::keys(&keys));
                    for OpenRead { key, is_invalid, .. } in &mut self.open_reads {
                        *is_invalid |= key.as_deref().is_some_and(|key| keys.contains(key));
                    }
                }
            }
        }
    }

    /// A reply that an invalidation has passed may hold the old value, so it gets one of its own.
    fn close_answered_reads(&mut self, output: &mut Output) {
        while let Some(read) = self.open_reads.pop_front_if(|it| !output.is_open(it.sequence)) {
            self.key_bytes -= read.key.as_ref().map_or(0, |key| key.len());
            if read.is_invalid {
                output.push_ahead(|out| write_invalidation(out, read.key.as_deref()));
            }
        }
    }
}

/// `None` stands for every key.
fn write_invalidation(out: &mut Vec<u8>, key: Option<&[u8]>) {
    write::push(out, Protocol::Resp3, 2);
    write::bulk(out, "invalidate");
    match key {
        Some(key) => write::request(out, &[Database::name_of(key)]),
        None => write::null(out, Protocol::Resp3),
    }
}

impl Session {
    /// `CLIENT TRACKING`
    pub(super) fn set_tracking(&mut self, words: Args, sink: &Sink) -> Result<(), Failure> {
        let (mut opts_in, mut opts_out, mut has_no_loop) = (false, false, false);
        for option in words.skip(1).iter() {
            match &option.to_ascii_lowercase()[..] {
                b"optin" => opts_in = true,
                b"optout" => opts_out = true,
                b"noloop" => has_no_loop = true,
                b"bcast" | b"prefix" | b"redirect" => {
                    return Err("ERR BCAST, PREFIX and REDIRECT are not supported".into());
                }
                _ => return Err(SYNTAX_ERROR.into()),
            }
        }
        if words[0].eq_ignore_ascii_case(b"off") {
            self.tracking = None;
            return Ok(());
        } else if !words[0].eq_ignore_ascii_case(b"on") {
            return Err(SYNTAX_ERROR.into());
        } else if self.protocol == Protocol::Resp2 {
            return Err("ERR CLIENT TRACKING needs RESP3; send HELLO 3 first".into());
        }
        let mode = match (opts_in, opts_out) {
            (false, false) => Mode::Plain,
            (true, false) => Mode::OptIn,
            (false, true) => Mode::OptOut,
            (true, true) => {
                return Err("ERR You can't specify both OPTIN mode and OPTOUT mode".into());
            }
        };
        let tracking = self.tracking.get_or_insert_with(|| {
            Box::new(Tracking {
                tracker: Tracker::new(sink.waker()),
                mode,
                has_no_loop,
                is_reversed: false,
                open_reads: VecDeque::new(),
                awaited_keys: Vec::new(),
                key_bytes: 0,
                has_keyless_script: false,
            })
        });
        if ![mode, tracking.mode].contains(&Mode::Plain) && mode != tracking.mode {
            return Err("ERR You can't switch OPTIN/OPTOUT mode before disabling tracking for \
                        this client, and then re-enabling it with a different mode."
                .into());
        }
        (tracking.mode, tracking.has_no_loop) = (mode, has_no_loop);
        Ok(())
    }

    /// `CLIENT CACHING`
    pub(super) fn set_caching(&mut self, answer: &[u8]) -> Result<(), Failure> {
        let tracking = self.tracking.as_mut().ok_or(
            "ERR CLIENT CACHING can be called only when the client is in tracking mode with OPTIN \
             or OPTOUT mode enabled",
        )?;
        let (answer, mode, name) = match &answer.to_ascii_lowercase()[..] {
            b"yes" => ("YES", Mode::OptIn, "OPTIN"),
            b"no" => ("NO", Mode::OptOut, "OPTOUT"),
            _ => return Err(SYNTAX_ERROR.into()),
        };
        if tracking.mode != mode {
            return Err(Failure(format!(
                "ERR CLIENT CACHING {answer} is only valid when tracking is enabled in {name} mode."
            )));
        }
        tracking.is_reversed = true;
        Ok(())
    }

    /// `CLIENT GETREDIR`: 0 if invalidations come on this connection, and -1 if there are none.
    pub(super) fn redirection(&self) -> i64 {
        if self.is_tracking() { 0 } else { -1 }
    }

    /// `CLIENT TRACKINGINFO`
    pub(super) fn write_tracking_info(&self, out: &mut Vec<u8>) {
        let mut flags = vec![if self.is_tracking() { "on" } else { "off" }];
        if let Some(tracking) = &self.tracking {
            let of_mode: &[_] = match tracking.mode {
                Mode::Plain => &[],
                Mode::OptIn => &["optin", "caching-yes"],
                Mode::OptOut => &["optout", "caching-no"],
            };
            flags.extend(of_mode.iter().take(1 + usize::from(tracking.is_reversed)));
            flags.extend(tracking.has_no_loop.then_some("noloop"));
        }
        write::map(out, self.protocol, 3);
        write::bulk(out, "flags");
        write::set(out, self.protocol, flags.len());
        flags.into_iter().for_each(|flag| write::bulk(out, flag));
        write::bulk(out, "redirect");
        write::integer(out, self.redirection());
        write::bulk(out, "prefixes");
        write::array(out, 0);
    }

    #[inline]
    pub fn is_tracking(&self) -> bool {
        self.tracking.is_some()
    }

    /// Call it right before the program that has been built is sent. Returns whether it tracks any key.
    #[cold]
    pub(super) fn track_reads(&mut self, sink: &Sink) -> bool {
        let Some(tracking) = self.tracking.as_mut().filter(|it| it.wants_next_read()) else {
            return false;
        };
        let sequence = sink.output.next_sequence();
        if std::mem::take(&mut tracking.has_keyless_script) {
            tracking.open_reads.push_back(OpenRead { sequence, key: None, is_invalid: true });
        }
        let before = tracking.open_reads.len();
        for_each_read_key(&sink.dispatch.program, |name| {
            let key = Box::<[u8]>::from(self.database.key_of(name));
            tracking.tracker.track(&key, &sink.dispatch.shared.custody);
            tracking.key_bytes += key.len();
            tracking.open_reads.push_back(OpenRead { sequence, key: Some(key), is_invalid: false });
        });
        tracking.open_reads.len() > before
    }

    /// Notes a command whose reads cannot be registered, so that its reply is invalidated at once (rule C1).
    #[cold]
    pub(super) fn note_untrackable_reads(&mut self, spec: &Spec, args: Args) {
        let Some(tracking) = self.tracking.as_mut().filter(|it| it.wants_next_read()) else {
            return;
        };
        let Ok(keys) = spec.info.keys(args) else { return };
        tracking.has_keyless_script |=
            spec.script.is_some() && keys.len() == 0 && !self.database.is_zero();
        // A node sends its later attempts, at any time.
        let blocks = spec.blocking.is_some_and(|it| it.timeout(args.skip(1)).is_some());
        if blocks && !spec.writes && !self.is_queueing {
            let keys = keys.map(|name| Box::<[u8]>::from(self.database.key_of(name)));
            tracking.awaited_keys.extend(keys.inspect(|key| tracking.key_bytes += key.len()));
        }
    }

    /// Call it with each reply's place in the output.
    #[inline]
    pub fn note_tracked_reply(&mut self, sequence: u32) {
        if let Some(tracking) = self.tracking.as_mut().filter(|_| self.wait.is_none()) {
            let read = |key| OpenRead { sequence, key: Some(key), is_invalid: true };
            let keys = std::mem::take(&mut tracking.awaited_keys);
            tracking.open_reads.extend(keys.into_iter().map(read));
        }
    }

    /// Follows each command while tracking is on.
    #[cold]
    pub(super) fn note_tracked_command(&mut self, name: &[u8]) {
        self.tracking.take_if(|_| self.protocol == Protocol::Resp2);
        if let Some(tracking) = &mut self.tracking {
            tracking.is_reversed &= self.is_queueing || name.eq_ignore_ascii_case(b"client");
        }
    }

    /// One write can invalidate long keys for thousands of connections, before any has sent them.
    pub fn shorten_invalidations(&self) {
        self.tracking.iter().for_each(|it| it.tracker.shorten());
    }

    pub fn collect_invalidations(&mut self, output: &mut Output) {
        if let Some(tracking) = &mut self.tracking {
            tracking.close_answered_reads(output);
            tracking.collect(output);
        }
    }

    /// Call it before replies are sent, so that no invalid one leaves by itself.
    #[inline]
    pub fn invalidate_passed_replies(&mut self, output: &mut Output) {
        if let Some(tracking) = &mut self.tracking {
            tracking.close_answered_reads(output);
        }
    }
}
