//! What the attempts of one request are told of the time.

mod backlogs;
mod evicting;
mod given_up;
mod images;
mod kept_times;
mod lookups;
mod redirects;
mod waiting;

use braidstream_log::run::{Entry, Footer, RunWriter, Stack};

use super::*;
use crate::{Reads, RequestBatch, TableSnapshot, Ticket, Wanted};

/// A request whose reply needs a reservation.
const LARGE_REPLY: &[u8] = b"large reply";
const LARGE_WRITE: &[u8] = b"large write";
const SMALL_WRITE: &[u8] = b"small write";
/// A request that asks whether a hold has ended whose last millisecond is 995.
const ENDING_HOLD: &[u8] = b"ending hold";
/// A request that reads this key, which is on disk.
const KEY: &[u8] = b"k";

/// Replies with the time, and needs one block from the disk for an empty request.
struct ColdClock {
    stack: Stack,
    reads: Reads,
}

enum NoSnapshot {}

impl TableSnapshot for NoSnapshot {
    fn since(&self) -> Seqno {
        match *self {}
    }

    fn read_chunk(&mut self, _: &mut Vec<u8>) -> io::Result<bool> {
        match *self {}
    }
}

impl Table for ColdClock {
    type Snapshot = NoSnapshot;
    type Workspace = ();
    const READS_RUNS: bool = true;

    fn evaluate<'w>(&self, call: Call, _: &'w mut (), reply: &mut Vec<u8>) -> io::Result<&'w [u8]> {
        reply.extend(call.time.unix_time().to_le_bytes());
        match call.body {
            [] => _ = self.reads.block(&self.stack.runs()[0], 0),
            KEY if self.reads.found(KEY).is_none() => {
                _ = self.reads.block(&self.stack.runs()[0], 0)
            }
            LARGE_REPLY => reply.resize(1 << 20, 0),
            LARGE_WRITE => return Ok(&[0; 1 << 20]),
            SMALL_WRITE => return Ok(b"change"),
            ENDING_HOLD => _ = call.time.is_after(995),
            _ => {}
        }
        Ok(&[])
    }

    fn reads(&mut self) -> Option<&mut Reads> {
        Some(&mut self.reads)
    }

    fn look_ahead<'a>(
        requests: impl Iterator<Item = (usize, &'a Self, Request, &'a [u8])>,
        wanted: &mut Wanted,
    ) {
        for (number, table, ..) in requests.filter(|&(.., body)| body == KEY) {
            wanted.add(number, &table.reads, (&table.stack.runs()[0], 0), KEY);
        }
    }

    fn is_valid_change(_: &[u8]) -> bool {
        false
    }

    fn stage(&mut self, _: Seqno, _: &[u8]) -> io::Result<()> {
        Ok(())
    }

    fn discard_staged(&mut self) {}

    fn apply(&mut self, _: Seqno, _: &[u8]) -> io::Result<()> {
        Ok(())
    }

    fn digest_mark(token: u64) -> Option<Vec<u8>> {
        Some([&b"mark"[..], &token.to_le_bytes()].concat())
    }

    fn snapshot(&self, _: Seqno) -> io::Result<NoSnapshot> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn successor(&self, _: bool) -> io::Result<Self> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn absorb(&mut self, _: &[u8]) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }
}

fn stack_with_one_block() -> Stack {
    let mut run = RunWriter::new(Footer { seqno: 1, ..Footer::default() });
    let (subkey, deadline, value, existed) = Default::default();
    run.push(&Entry { key: KEY, seqno: 1, kind: 1, subkey, deadline, value, existed });
    run.finish();
    Stack::default().with_run(std::iter::from_fn(|| run.take_block()).collect())
}

/// The time in the reply, if the block is first missed at 1,000 in tenure 1.
fn time_told_after_a_read(tenure: Tenure, time: Moment) -> UnixMillis {
    let stack = stack_with_one_block();
    let (settings, mut batch) = (Settings::default(), RequestBatch::default());
    let budgets = Budgets::new(&settings);
    let pins = Pins::new(&budgets.pins);
    let mut workspace = Workspace::new(budgets, Spools::in_memory(0), &settings);
    let mut attempt = |tables, work, tenure, time| {
        let (is_memory_full, is_congested, bytes_at_disks, now, partition, pins) =
            Default::default();
        let conditions =
            Conditions { is_memory_full, is_congested, bytes_at_disks, has_had_turn: false, now };
        let position = Some((tenure, 1));
        let job = Job { partition, tables, work, position, time, conditions, pins };
        let Finished { tables, outcome, .. } = job.run(&mut workspace);
        (tables, outcome.unwrap())
    };

    let ticket = Ticket { thread: 0, connection: 0, sequence: 0 };
    let (may_write, allows_stale, is_keyless) = (false, false, false);
    batch.push(
        Request { ticket, partition: 0, may_write, allows_stale, is_keyless, chain: None, tag: 0 },
        &[],
    );
    let queued = Queued::new(Arc::new(batch), 0);
    let work = Work::Request { queued, is_stale_read: false, is_latest: true };
    let tables = Tables::new(ColdClock { stack, reads: Reads::default() });
    let (tables, Outcome::LacksBlocks(job)) = attempt(tables, work, 1, 1_000.into()) else {
        panic!("the block was in memory");
    };
    let (work, _, lack) = *job;
    pins.extend(0, lack).into_iter().for_each(|read| _ = read.run());
    let (_, Outcome::Evaluated(Evaluated { reply, .. })) = attempt(tables, work, tenure, time)
    else {
        panic!("the request was put off again");
    };
    UnixMillis::from_le_bytes(reply.bytes[..].try_into().unwrap())
}

#[test]
fn a_request_keeps_its_time_while_its_blocks_are_read() {
    assert_eq!(time_told_after_a_read(1, 1_020.into()), 1_000);
}

#[test]
fn it_gets_a_new_time_in_another_tenure_or_after_a_step_of_the_clocks() {
    assert_eq!(time_told_after_a_read(2, 1_020.into()), 1_020);
    assert_eq!(time_told_after_a_read(1, Moment::unvouched(1_020, 5_000)), 6_020);
}

#[test]
fn a_request_keeps_its_time_through_a_slow_read() {
    assert_eq!(time_told_after_a_read(1, 1_100.into()), 1_000);
}
