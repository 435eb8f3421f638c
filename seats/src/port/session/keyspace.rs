//! `KEYS`, `FLUSHALL` and their kin, which go through this node's partitions in short steps, so that
//! no other request waits long for them.

use foldhash::HashSet;
use rand::seq::{IteratorRandom, SliceRandom};

use super::cluster::NO_MAP;
use super::coverage::MOVED_MEANWHILE;
use super::gather::{Purpose, UNEXPECTED, decode, has_moved, read_of, total_keys};
use super::scan::read_page;
use super::server::integer;
use super::{Failure, Session};
use crate::commands::{Extent, MAX_REPLY_BYTES, Route, encode};
use crate::port::dispatch::Sink;
use crate::port::limits::{LISTED_KEYS, NAME_BYTES};
use crate::port::topology::partition_of;
use crate::port::view::View;
use crate::resp::{Args, ArgsBuf, SLOT_COUNT, key_slot, parse_unsigned, write};

/// How many partitions are asked at once.
const ROUND_PARTITIONS: usize = 64;
/// About what the allocator adds to a key.
const KEY_OVERHEAD_BYTES: usize = 8;

pub(super) struct Sweep {
    goal: Goal,
    /// The partitions that are not done, each with its cursor. A round asks the last ones.
    left: Vec<(u16, u64)>,
    /// The view's count at the start.
    reshuffles: u64,
    rounds: usize,
    pub is_abandoned: bool,
}

enum Goal {
    /// `KEYS` first checks that there are few enough.
    Count {
        /// The words of the `SCAN` that follows, and the partitions that have been counted for it.
        scan: ArgsBuf,
        counted: Vec<(u16, u64)>,
        keys: i64,
    },
    /// A scan can give a key twice.
    List {
        scan: ArgsBuf,
        wanted: Wanted,
        keys: HashSet<Box<[u8]>>,
        bytes: usize,
    },
    Flush(Extent),
}

/// Which of the keys that a scan finds are wanted.
#[derive(Clone, Copy)]
enum Wanted {
    All,
    Any,
    /// Up to so many of one slot, or with no such number, their count.
    InSlot(u16, Option<usize>),
}

/// Each partition is scanned from a random place, and then from its start.
pub(super) fn random_key(session: &mut Session, _: Args, sink: &mut Sink) -> Result<(), Failure> {
    let view = sink.dispatch.shared.view();
    view.has_map().then_some(()).ok_or(NO_MAP)?;
    let mut partitions = session.partitions_in(Extent::Database, &view);
    partitions.shuffle(&mut rand::rng());
    let anywhere = || encode::ANY_PLACE + u64::from(rand::random::<u32>());
    let left =
        partitions.iter().map(|&it| (it, 0)).chain(partitions.iter().map(|&it| (it, anywhere())));
    Sweep::new(Goal::list(Wanted::Any), left.collect(), &view).ask(session, sink);
    Ok(())
}

/// `CLUSTER COUNTKEYSINSLOT` and `GETKEYSINSLOT`. As on Valkey, another node's slot has no keys here.
pub(super) fn keys_in_slot(
    session: &mut Session,
    args: Args,
    sink: &mut Sink,
) -> Result<(), Failure> {
    let slot = u16::try_from(integer(&args[2])?).ok().filter(|&it| usize::from(it) < SLOT_COUNT);
    let most = args.get(3).map(integer).transpose()?.map(usize::try_from).transpose().ok();
    let (slot, most) = slot.zip(most).ok_or("ERR Invalid slot or number of keys")?;
    let view = sink.dispatch.shared.view();
    view.has_map().then_some(()).ok_or(NO_MAP)?;
    let left = view.myself_if_serving(slot).map(|_| (partition_of(slot, view.partitions()), 0));
    Sweep::new(Goal::list(Wanted::InSlot(slot, most)), Vec::from_iter(left), &view)
        .ask(session, sink);
    Ok(())
}

pub(super) fn keys(session: &mut Session, args: Args, sink: &mut Sink) -> Result<(), Failure> {
    if args[1].len() > NAME_BYTES {
        return Err(Failure(format!("ERR a pattern of KEYS may have at most {NAME_BYTES} bytes")));
    }
    let scan = ArgsBuf::from_iter([&b"SCAN"[..], b"0", b"MATCH", &args[1]]);
    Sweep::start(Goal::Count { scan, counted: Vec::new(), keys: 0 }, session, sink)
}

pub(super) fn flush(session: &mut Session, args: Args, sink: &mut Sink) -> Result<(), Failure> {
    let (name, extent) = match args[0].eq_ignore_ascii_case(b"flushdb") {
        true => ("flushdb", Extent::Database),
        false => ("flushall", Extent::Partition),
    };
    // Applications empty their own databases, as when they clear a cache.
    let is_routine = extent == Extent::Database && !session.database.is_zero();
    if !is_routine {
        session.require_admin(name, sink.dispatch)?;
    }
    let mode = args.get(1).map(<[u8]>::to_ascii_lowercase);
    if args.len() > 2 || !matches!(mode.as_deref(), None | Some(b"sync" | b"async")) {
        return Err("ERR syntax error".into());
    }
    if is_routine {
        session.actor().changed(&format!("FLUSHDB of database {}", session.database));
    } else {
        session.actor().acted(&name.to_uppercase());
    }
    Sweep::start(Goal::Flush(extent), session, sink)
}

/// `BULKFLUSH slot history cursor start` is one step of a flush of that slot's partition, for the keys
/// that have not changed since the seqno `start`. It gives the next cursor, the partition's seqno, and
/// how many hashes it left in doubt. Unlike `FLUSHALL` it is redirected, so the flush can follow the
/// partition.
pub(super) fn flush_step(
    session: &mut Session,
    args: Args,
    sink: &mut Sink,
) -> Result<(), Failure> {
    session.require_admin("bulkflush", sink.dispatch)?;
    let slot = parse_unsigned(&args[1]).filter(|&slot| slot < SLOT_COUNT as u64);
    let slot = slot.ok_or("ERR Invalid or out of range slot")? as u16;
    let number = |at: usize| str::from_utf8(&args[at]).ok()?.parse().ok();
    let [Some(history), Some(cursor), Some(start)] = [2, 3, 4].map(number) else {
        return Err("ERR syntax error".into());
    };
    let view = sink.dispatch.shared.view();
    view.has_map().then_some(()).ok_or(NO_MAP)?;
    if history != view.topology.history {
        return Err("ERR the cluster has been forced or recovered since this flush began".into());
    } else if cursor == 0 && start == 0 {
        session.actor().acted(&format!("BULKFLUSH of the partition of slot {slot}"));
    }
    encode::flush_up_to(cursor, start, &mut sink.dispatch.program);
    session.submit(Route { slot: Some(slot), writes: true }, sink);
    Ok(())
}

impl Sweep {
    fn start(goal: Goal, session: &mut Session, sink: &mut Sink) -> Result<(), Failure> {
        let view = sink.dispatch.shared.view();
        session.check_coverage(&view, &sink.dispatch.shared)?;
        let extent = if let Goal::Flush(extent) = goal { extent } else { Extent::Database };
        let left = session
            .partitions_in(extent, &view)
            .into_iter()
            .map(|partition| (partition, 0))
            .collect();
        Self::new(goal, left, &view).ask(session, sink);
        Ok(())
    }

    fn new(goal: Goal, left: Vec<(u16, u64)>, view: &View) -> Self {
        Self { goal, left, reshuffles: view.reshuffles, is_abandoned: false, rounds: 0 }
    }

    pub fn allocated_bytes(&self) -> usize {
        let found = match &self.goal {
            Goal::Count { counted, .. } => size_of_val(&counted[..]),
            Goal::List { keys, bytes, .. } => {
                bytes + keys.capacity() * (size_of::<Box<[u8]>>() + KEY_OVERHEAD_BYTES)
            }
            Goal::Flush(..) => 0,
        };
        found + self.left.capacity() * size_of::<(u16, u64)>()
    }

    fn ask(mut self, session: &mut Session, sink: &mut Sink) {
        sink.dispatch.shared.gateway.note_scan();
        self.rounds += 1;
        let most = match self.goal {
            Goal::Count { .. } => usize::MAX,
            // The first partition mostly has a key.
            Goal::List { wanted: Wanted::Any, .. } => self.rounds.pow(2).min(ROUND_PARTITIONS),
            _ => ROUND_PARTITIONS,
        };
        let (asked, caller) =
            (self.left.len().min(most).min(sink.dispatch.round_requests()), session.grant());
        for &(partition, cursor) in &self.left[self.left.len() - asked..] {
            let program = &mut sink.dispatch.program;
            match &self.goal {
                Goal::Count { .. } => encode::key_count(Extent::Database, program),
                Goal::List { scan, .. } => {
                    encode::scan_as(caller.as_deref(), cursor, scan.args(), program)
                }
                Goal::Flush(extent) => encode::flush(*extent, cursor, program),
            }
            let read = read_of(partition, sink.dispatch.shared.config.partitions);
            let route = Route { writes: matches!(self.goal, Goal::Flush(_)), ..read };
            let request = sink.request(route, (session.protocol, session.database), false);
            session.send(session.chained(request), sink.dispatch);
        }
        session.await_parts(Purpose::Sweep(self), asked, sink);
    }

    /// Takes a round's answers, and either replies or starts the next.
    pub fn go_on(mut self, parts: &[Vec<u8>], session: &mut Session, sink: &mut Sink) {
        let has_same_partitions = sink.dispatch.shared.view().reshuffles == self.reshuffles
            && !parts.iter().any(|part| has_moved(part));
        let outcome =
            if has_same_partitions { self.take(parts) } else { Err(MOVED_MEANWHILE.into()) };
        let has_client_left = self.is_abandoned || session.is_killed();
        match (outcome, &self.goal) {
            // The step's own error may say that nothing was applied, but other steps were.
            (Err(Failure(cause)), Goal::Flush(_)) => {
                let cause = cause.split(';').next().unwrap_or_default();
                sink.fail(format!(
                    "AMBIGUOUS some keys may be left, so repeat the flush ({cause})"
                ));
            }
            (Err(Failure(text)), _) => session.fail_listing(text, sink),
            (Ok(()), Goal::Flush(_)) if has_client_left && !self.left.is_empty() => {
                sink.fail("AMBIGUOUS some keys may be left, since the connection is closing");
            }
            (Ok(()), goal) if !self.left.is_empty() && !goal.is_reached() => {
                // Each round has a time limit of its own.
                sink.dispatch.set_arrival(None);
                self.ask(session, sink);
            }
            (Ok(()), Goal::List { keys, wanted, .. }) => {
                sink.output.push_with(|out| match *wanted {
                    Wanted::All => write::request(out, &Vec::from_iter(keys)),
                    Wanted::Any => {
                        let key = keys.iter().choose(&mut rand::rng());
                        write::bulk_or_null(out, session.protocol, key.map(|it| &**it));
                    }
                    Wanted::InSlot(_, None) => write::integer(out, keys.len() as i64),
                    Wanted::InSlot(_, Some(most)) => {
                        write::request(out, &Vec::from_iter(keys.iter().take(most)));
                    }
                })
            }
            (Ok(()), _) => sink.output.push_with(write::ok),
        }
    }

    fn take(&mut self, parts: &[Vec<u8>]) -> Result<(), Failure> {
        let asked = self.left.split_off(self.left.len() - parts.len());
        if let Goal::Count { scan, counted, keys } = &mut self.goal {
            *keys += total_keys(parts)?;
            if *keys > LISTED_KEYS {
                let text = format!("ERR this node has over {LISTED_KEYS} keys, too many for KEYS");
                return Err(Failure(text + "; use SCAN or CLUSTERSCAN"));
            }
            counted.extend(asked);
            if !self.left.is_empty() {
                return Ok(());
            }
            self.left = std::mem::take(counted);
            self.goal = Goal::List {
                scan: std::mem::take(scan),
                wanted: Wanted::All,
                keys: <_>::default(),
                bytes: 0,
            };
            return Ok(());
        }
        for ((partition, _), part) in asked.into_iter().zip(parts) {
            self.left.extend(self.goal.take_step(part)?.map(|cursor| (partition, cursor)));
        }
        Ok(())
    }
}

impl Goal {
    fn list(wanted: Wanted) -> Self {
        let scan = ArgsBuf::from_iter(["SCAN", "0"]);
        Self::List { scan, wanted, keys: <_>::default(), bytes: 0 }
    }

    /// Whether the rest of the partitions can be left.
    fn is_reached(&self) -> bool {
        match self {
            Self::List { wanted: Wanted::Any, keys, .. } => !keys.is_empty(),
            Self::List { wanted: Wanted::InSlot(_, Some(most)), keys, .. } => keys.len() >= *most,
            _ => false,
        }
    }

    /// Returns the partition's next cursor, unless it is done.
    fn take_step(&mut self, part: &[u8]) -> Result<Option<u64>, Failure> {
        let Self::List { keys, bytes, wanted, .. } = self else {
            let cursor = decode(part)?.as_integer().ok_or(UNEXPECTED)?;
            return Ok((cursor != 0).then_some(cursor as u64));
        };
        let mut page = Vec::new();
        let cursor = read_page(part, &mut page)?;
        *bytes += match *wanted {
            Wanted::InSlot(slot, _) => {
                page.retain(|key| key_slot(key) == slot);
                page.iter().map(|key| key.len()).sum()
            }
            _ => part.len(),
        };
        keys.extend(page.into_iter().map(Box::from));
        if *bytes > MAX_REPLY_BYTES {
            let text = format!("ERR reply is too large, the limit is {MAX_REPLY_BYTES} bytes");
            return Err(Failure(text));
        }
        Ok((cursor != 0).then_some(cursor))
    }
}
