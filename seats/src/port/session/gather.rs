//! Commands whose reply the port makes from what one or more partitions answer.

use crate::commands::{Route, encode};
use crate::resp::{Args, Reply, Value, parse_integer, parse_reply, write};

use super::{Failure, Session};
use crate::port::dispatch::Sink;
use crate::port::topology::slots_of;

/// A `SCAN` cursor is a partition's own cursor, above this many bits that name the partition. So it
/// is small enough for clients that keep it in a double.
const PARTITION_BITS: u32 = 14;
/// How many partitions one `SCAN` asks at once. One at a time, a sparse node takes 512 calls.
const SCAN_PARTITIONS: usize = 16;
const DEFAULT_SCAN_COUNT: usize = 10;

pub(super) struct Gather {
    purpose: Purpose,
    /// The sequence number of the first part. The others follow it.
    first: u32,
    parts: Vec<Vec<u8>>,
    missing: usize,
}

enum Purpose {
    Watch {
        slot: u16,
    },
    CountKeys,
    /// The one part is the reply.
    Relay,
    /// `partitions` are those asked and, unless they are this node's last, the next one.
    Scan {
        partitions: Vec<u16>,
        count: usize,
    },
}

impl Session {
    pub fn is_waiting(&self) -> bool {
        self.gather.is_some()
    }

    /// Whether this reply is for [`Session::gather`], and not for the client.
    pub fn is_gathering(&self, sequence: u32) -> bool {
        let is_part =
            |gather: &Gather| (sequence.wrapping_sub(gather.first) as usize) < gather.parts.len();
        self.gather.as_deref().is_some_and(is_part)
    }

    pub fn gather(&mut self, sequence: u32, reply: &[u8], sink: &mut Sink) {
        let Some(gather) = &mut self.gather else { return };
        gather.parts[sequence.wrapping_sub(gather.first) as usize] = reply.to_vec();
        gather.missing -= 1;
        self.finish_if_gathered(sink);
    }

    /// Waits for the reply that was just deferred.
    pub(super) fn await_reply(&mut self, sink: &mut Sink) {
        self.await_parts(Purpose::Relay, 1, sink);
    }

    /// Waits for the replies to the last `parts` programs.
    fn await_parts(&mut self, purpose: Purpose, parts: usize, sink: &mut Sink) {
        let first = sink.output.next_sequence().wrapping_sub(parts as u32);
        let gather = Gather { purpose, first, parts: vec![Vec::new(); parts], missing: parts };
        self.gather = Some(Box::new(gather));
        self.finish_if_gathered(sink);
    }

    fn finish_if_gathered(&mut self, sink: &mut Sink) {
        let Some(gather) = self.gather.take_if(|gather| gather.missing == 0) else { return };
        sink.output.push_with(|out| {
            let outcome = match &gather.purpose {
                Purpose::Watch { slot } => self.finish_watch(*slot, &gather.parts[0], out),
                Purpose::Relay => return out.extend_from_slice(&gather.parts[0]),
                Purpose::CountKeys => finish_count(&gather.parts, out),
                Purpose::Scan { partitions, count } => {
                    finish_scan(partitions, *count, &gather.parts, out)
                }
            };
            if let Err(Failure(text)) = outcome {
                sink.dispatch.counters.errors.count(&text);
                write::error(out, text);
            }
        });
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

const UNEXPECTED: &str = "ERR a partition gave an unexpected reply";

pub(super) fn watch(session: &mut Session, args: Args, sink: &mut Sink) -> Result<(), Failure> {
    let route = encode::watch(args, &mut sink.dispatch.program)?;
    // Only for the routing: the keys are not watched until the partition has answered.
    let was_watching = std::mem::replace(&mut session.is_watching, true);
    session.submit(route, sink);
    session.is_watching = was_watching;
    session.await_parts(Purpose::Watch { slot: route.slot.unwrap_or(0) }, 1, sink);
    Ok(())
}

pub(super) fn count_keys(session: &mut Session, _: Args, sink: &mut Sink) -> Result<(), Failure> {
    let view = sink.dispatch.shared.view();
    for partition in view.my_partitions() {
        encode::key_count(&mut sink.dispatch.program);
        session.submit(read_of(partition, view.partitions()), sink);
    }
    session.await_parts(Purpose::CountKeys, view.my_partitions().count(), sink);
    Ok(())
}

pub(super) fn scan(session: &mut Session, args: Args, sink: &mut Sink) -> Result<(), Failure> {
    let cursor = str::from_utf8(&args[1]).ok().and_then(|text| text.parse::<u64>().ok());
    let cursor = cursor.ok_or("ERR invalid cursor")?;
    let start = (cursor % (1 << PARTITION_BITS)) as u16;
    let view = sink.dispatch.shared.view();
    let later = view.my_partitions().filter(|partition| *partition >= start);
    let mut partitions: Vec<_> = later.take(SCAN_PARTITIONS + 1).collect();
    let inner = if partitions.first() == Some(&start) { cursor >> PARTITION_BITS } else { 0 };
    // A partition that did not fit one reply is likely to fill the next one too.
    let asked = partitions.len().min(if inner == 0 { SCAN_PARTITIONS } else { 1 });
    partitions.truncate(asked + 1);
    for partition in &partitions[..asked] {
        encode::scan(inner, args, &mut sink.dispatch.program);
        session.submit(read_of(*partition, view.partitions()), sink);
    }
    session.await_parts(Purpose::Scan { partitions, count: scan_count(args) }, asked, sink);
    Ok(())
}

fn read_of(partition: u16, partitions: usize) -> Route {
    Route { slot: Some(*slots_of(partition, partitions).start()), writes: false }
}

/// The partitions check the options. This only finds the hint among valid ones.
fn scan_count(args: Args) -> usize {
    let mut options = args.skip(2).iter().step_by(2).zip(args.skip(3).iter().step_by(2));
    let count = options.find(|(name, _)| name.eq_ignore_ascii_case(b"count"));
    let count = count.and_then(|(_, value)| usize::try_from(parse_integer(value)?).ok());
    count.unwrap_or(DEFAULT_SCAN_COUNT)
}

fn decode(part: &[u8]) -> Result<Reply<'_>, Failure> {
    match parse_reply(part) {
        Ok(Some((Value::Error(text), _))) => Err(Failure(String::from_utf8_lossy(text).into())),
        Ok(Some((reply, _))) => Ok(reply),
        _ => Err(UNEXPECTED.into()),
    }
}

/// A partition that has just left is no longer this node's to report.
fn has_moved(part: &[u8]) -> bool {
    part.starts_with(b"-MOVED ")
}

fn finish_count(parts: &[Vec<u8>], out: &mut Vec<u8>) -> Result<(), Failure> {
    let mut total = 0;
    for part in parts.iter().filter(|part| !has_moved(part)) {
        total += decode(part)?.as_integer().ok_or(UNEXPECTED)?;
    }
    write::integer(out, total);
    Ok(())
}

fn finish_scan(
    partitions: &[u16],
    count: usize,
    parts: &[Vec<u8>],
    out: &mut Vec<u8>,
) -> Result<(), Failure> {
    let (mut keys, mut cursor) = (Vec::new(), 0);
    for (index, part) in parts.iter().enumerate() {
        let inner = if has_moved(part) { 0 } else { read_scan_step(part, &mut keys)? };
        cursor = match inner {
            0 => partitions.get(index + 1).map_or(0, |next| u64::from(*next)),
            _ => inner << PARTITION_BITS | u64::from(partitions[index]),
        };
        if inner != 0 || keys.len() >= count {
            break;
        }
    }
    write::array(out, 2);
    write::bulk(out, cursor.to_string());
    write::array(out, keys.len());
    keys.iter().for_each(|key| write::bulk(out, key));
    Ok(())
}

/// Adds one partition's keys to `keys`, and returns its cursor.
fn read_scan_step<'a>(part: &'a [u8], keys: &mut Vec<&'a [u8]>) -> Result<u64, Failure> {
    let reply = decode(part)?;
    let Some([cursor, Value::Array(found)]) = reply.as_array() else {
        return Err(UNEXPECTED.into());
    };
    for key in found {
        let Value::Bulk(key) = key else { return Err(UNEXPECTED.into()) };
        keys.push(key);
    }
    Ok(cursor.as_str().and_then(|text| text.parse().ok()).ok_or(UNEXPECTED)?)
}
