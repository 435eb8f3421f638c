//! The on-sale: buyers hold seats, and then confirm them, release them or let them expire.
//!
//! A buyer asks only for seats that are certainly free, and a rival for one that is certainly
//! taken, so each has just one right answer. A seat that a request with an unknown outcome may
//! yet change is never sold again.

mod answers;
mod tickets;
mod venue;

use std::ops::{Range, RangeInclusive};

use braidstream_seats::resp::Value;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_distr::weighted::WeightedAliasIndex;

use self::tickets::{HOLD_SCRIPT, Tickets};
use self::venue::{EVENTS, NUMBER_BITS, ROW_SEATS, SECTIONS_PER_EVENT, Seat, Venue, hash_tag};
use super::text::mix;
use super::{Loss, Times, Verdict, Workload, is_sampled, zipf_weight};
use crate::calendar::Calendar;
use crate::options::WorkloadName;
use crate::plan::{MASS_EXPIRY_AT_MS, Plan};

const HOLD_SECONDS: RangeInclusive<u32> = 5..=10;
const LONG_HOLD_SECONDS: RangeInclusive<u32> = 300..=600;
/// How long a buyer takes to confirm or release, as a percentage of the shortest hold.
const THINK_PERCENT: RangeInclusive<u32> = 4..=40;
/// A shift moves the ranks of events and sections by so many places. These share no factor with
/// their numbers, so the hottest section is another for 200 shifts.
const EVENTS_PER_SHIFT: usize = 37;
const SECTIONS_PER_SHIFT: usize = 61;
/// How far a hold's end may differ from what its lifetime says, for clocks that disagree.
const CLOCK_SLACK_MS: u32 = 250;
const RIVAL_SHARE: f64 = 0.1;
/// A seat is worth a rival's attempt only while it will stay taken for this long.
const RIVAL_MARGIN_MS: u32 = 1_000;
/// More than come due per request, and few enough that a mass expiry does not stall the thread.
const EXPIRIES_PER_REQUEST: usize = 2;

const HOT_SHARE: f64 = 0.95;
const HOT_SECTIONS: usize = 4;
const MOSTLY_READS_SHARE: f64 = 0.9;
const MASS_HOLDS: usize = 1_000_000;

/// In the varied sale, this share of the holds is made by `MSETNX`.
const MSETNX_SHARE: f64 = 0.5;
/// This share is extended once, by its own length, when so much of it has passed.
const EXTENDED_SHARE: f64 = 0.25;
const EXTEND_AT_PERCENT: u32 = 80;
/// And one in so many lasts ten minutes.
const TEN_MINUTES_ONE_IN: u64 = 20;
const TEN_MINUTES_MS: u32 = 600_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Fate {
    Confirm,
    Release,
    Expire,
    /// Expires at the same moment as all others with this fate.
    ExpireTogether,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Hold {
    seats: [u32; 4],
    count: u8,
    fate: Fate,
    by_msetnx: bool,
    /// It is to be extended before it meets its fate.
    extends: bool,
    section: u16,
    serial: u32,
    /// Its seats are certainly taken before this time. `u32::MAX` once they are sold.
    safe_until_ms: u32,
    /// It has certainly expired after this time, if it was not confirmed.
    gone_after_ms: u32,
}

impl Hold {
    fn seats(&self) -> &[u32] {
        &self.seats[..usize::from(self.count)]
    }
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Op {
    Hold(Hold),
    /// The last seat is another's until `safe_until_ms`. The others are free, and must stay so.
    Rival(Hold),
    Extend(Hold),
    Confirm(Hold),
    Release(Hold),
    ReadHold(Hold),
    ReadRow(u32),
    /// Before the load. A seat's own number is its sale's serial.
    SellRow(u32),
}

/// Each section's hash tag and its share of the buyers, the most popular first.
pub(crate) fn sections_by_share() -> Vec<(String, f64)> {
    let weight = |at| zipf_weight(at / SECTIONS_PER_EVENT) * zipf_weight(at % SECTIONS_PER_EVENT);
    let all = 0..EVENTS * SECTIONS_PER_EVENT;
    let total: f64 = all.clone().map(weight).sum();
    let tag = |at| hash_tag(at as u16).escape_ascii().to_string();
    let mut sections = Vec::from_iter(all.map(|at| (tag(at), weight(at) / total)));
    sections.sort_by(|a, b| b.1.total_cmp(&a.1));
    sections
}

pub(crate) struct OnSale {
    workload: WorkloadName,
    hold_ms: RangeInclusive<u32>,
    rng: SmallRng,
    events: WeightedAliasIndex<f64>,
    sections: WeightedAliasIndex<f64>,
    /// If there are any, every buyer wants one of these.
    hot_sections: Vec<u16>,
    shift_every_ms: Option<u32>,
    start_ms: u32,
    shifts: usize,
    venue: Venue,
    tickets: Tickets,
    next_serial: u32,
    /// Holds whose buyers will extend, confirm or release them.
    deciding: Calendar<Hold>,
    expiring: Calendar<Hold>,
    /// Each section's latest hold or sale that will not be released, for rivals and readers.
    landmarks: Vec<Option<Hold>>,
    latest_landmark: Option<Hold>,
    /// The numbers, among all threads', of the rows that this one has yet to sell before the load.
    rows_to_sell: Range<u64>,
    mass_holds_left: usize,
    read_back_row: u32,
}

impl OnSale {
    pub fn new(plan: &Plan, thread: usize) -> Self {
        let workload = plan.options.workload;
        let has_script = matches!(workload, WorkloadName::Lua | WorkloadName::Crowd);
        let tickets = Tickets::new(plan.seed, thread, has_script);
        let zipf = |items| {
            WeightedAliasIndex::new((0..items).map(zipf_weight).collect())
                .expect("the weights are positive")
        };
        let venue = Venue::new();
        let mass_holds = if workload == WorkloadName::MassExpiry { MASS_HOLDS } else { 0 };
        let usual =
            if workload == WorkloadName::LongHolds { LONG_HOLD_SECONDS } else { HOLD_SECONDS };
        let hold_seconds = plan.options.hold_seconds.clone().unwrap_or(usual);
        let sold_rows = plan.options.sold_seats.div_ceil(ROW_SEATS.into());
        let first_row_of = |thread: usize| sold_rows * thread as u64 / plan.threads as u64;
        Self {
            workload,
            hold_ms: hold_seconds.start() * 1_000..=hold_seconds.end() * 1_000,
            rng: SmallRng::seed_from_u64(tickets.salt),
            events: zipf(EVENTS),
            sections: zipf(SECTIONS_PER_EVENT),
            hot_sections: plan.options.hot_slots.iter().map(|&it| venue.section_near(it)).collect(),
            shift_every_ms: plan.options.shift_every.map(|seconds| seconds * 1_000),
            start_ms: 0,
            shifts: 0,
            venue,
            tickets,
            next_serial: 0,
            deciding: Calendar::new(),
            expiring: Calendar::new(),
            landmarks: vec![None; EVENTS * SECTIONS_PER_EVENT],
            latest_landmark: None,
            rows_to_sell: first_row_of(thread)..first_row_of(thread + 1),
            mass_holds_left: mass_holds.div_ceil(plan.threads),
            read_back_row: 0,
        }
    }

    fn pick_section(&mut self) -> u16 {
        if let Some(&section) = self.hot_sections.choose(&mut self.rng) {
            return section;
        }
        let (event_rank, section_rank) =
            if self.workload == WorkloadName::HotPartitions && self.chance(HOT_SHARE) {
                (0, self.rng.random_range(0..HOT_SECTIONS))
            } else {
                (self.rng.sample(&self.events), self.rng.sample(&self.sections))
            };
        let event = (event_rank + self.shifts * EVENTS_PER_SHIFT) % EVENTS;
        let section = (section_rank + self.shifts * SECTIONS_PER_SHIFT) % SECTIONS_PER_EVENT;
        (event * SECTIONS_PER_EVENT + section) as u16
    }

    fn chance(&mut self, probability: f64) -> bool {
        self.rng.random_bool(probability)
    }

    /// Picks a buyer's seats: all free, or all but the last, which is then `taken`.
    fn new_hold(&mut self, section: u16, taken: Option<u32>) -> Hold {
        let count = if self.chance(0.5) { 1 } else { self.rng.random_range(2..=4) };
        let mut seats = [taken.unwrap_or(0); 4];
        let free = usize::from(count) - usize::from(taken.is_some());
        seats[..free].fill_with(|| self.venue.take(section));
        let fates = [Fate::Confirm, Fate::Confirm, Fate::Release, Fate::Expire];
        let fate = fates[self.rng.random_range(0..fates.len())];
        self.next_serial = (self.next_serial + 1) % (1 << NUMBER_BITS);
        let is_varied = self.workload == WorkloadName::VariedSale;
        Hold {
            seats,
            count,
            fate,
            by_msetnx: is_varied && self.chance(MSETNX_SHARE),
            extends: is_varied && self.chance(EXTENDED_SHARE),
            section,
            serial: self.next_serial,
            safe_until_ms: 0,
            gone_after_ms: 0,
        }
    }

    /// A hold that will last a while yet, from a section picked as a buyer would if it has one.
    fn pick_landmark(&mut self, now_ms: u32) -> Option<Hold> {
        let lasts = |hold: &Hold| hold.safe_until_ms > now_ms + RIVAL_MARGIN_MS;
        let section = usize::from(self.pick_section());
        self.landmarks[section].filter(lasts).or(self.latest_landmark.filter(lasts))
    }

    fn rival(&mut self, now_ms: u32) -> Option<Op> {
        let Hold { section, seats: [taken, ..], safe_until_ms, .. } = self.pick_landmark(now_ms)?;
        self.venue.begin_contest(taken);
        Some(Op::Rival(Hold { safe_until_ms, ..self.new_hold(section, Some(taken)) }))
    }

    fn read_or_rival(&mut self, now_ms: u32) -> Option<Op> {
        if self.chance(0.5) {
            return self.rival(now_ms);
        }
        // By the time of the read the hold may have ended, and its seat have been sold again.
        let hold = self.pick_landmark(now_ms)?;
        Some(Op::ReadHold(Hold { count: 1, gone_after_ms: u32::MAX, ..hold }))
    }

    fn lifetime_ms(&self, hold: &Hold, sent_ms: u32) -> u32 {
        if hold.fate == Fate::ExpireTogether {
            return MASS_EXPIRY_AT_MS.saturating_sub(sent_ms).max(1);
        }
        let (shortest, longest) = self.hold_ms.clone().into_inner();
        let dice = mix(!self.tickets.salt ^ u64::from(hold.serial));
        if self.workload == WorkloadName::VariedSale && mix(dice).is_multiple_of(TEN_MINUTES_ONE_IN)
        {
            return TEN_MINUTES_MS.max(longest);
        }
        shortest + (dice % u64::from(longest - shortest + 1)) as u32
    }

    fn think_ms(&mut self) -> u32 {
        let percent_ms = self.hold_ms.start() / 100;
        self.rng.random_range(THINK_PERCENT.start() * percent_ms..=THINK_PERCENT.end() * percent_ms)
    }

    fn free(&mut self, section: u16, seats: &[u32]) {
        seats.iter().for_each(|&seat| self.venue.free(section, seat));
    }

    fn mark(&mut self, seats: &[u32], state: Seat) {
        seats.iter().for_each(|&seat| self.venue.set(seat, state));
    }

    fn let_expire(&mut self, hold: Hold) {
        self.expiring.add(hold.gone_after_ms, hold);
    }

    fn row_seats(row: u32) -> [u32; ROW_SEATS as usize] {
        std::array::from_fn(|index| row * ROW_SEATS + index as u32)
    }
}

impl Workload for OnSale {
    type Op = Op;

    fn script(&self) -> Option<&'static str> {
        self.tickets.script_sha.as_ref().map(|_| HOLD_SCRIPT)
    }

    fn prepare(&mut self) -> Option<Op> {
        if let Some(number) = self.rows_to_sell.next() {
            let section = number % (EVENTS * SECTIONS_PER_EVENT) as u64;
            let row = self.venue.take_row(section as u16);
            // No later hold may have the value of one of these sales.
            self.next_serial = (row + 1) * ROW_SEATS;
            return Some(Op::SellRow(row));
        }
        self.mass_holds_left = self.mass_holds_left.checked_sub(1)?;
        let section = self.pick_section();
        Some(Op::Hold(Hold { fate: Fate::ExpireTogether, ..self.new_hold(section, None) }))
    }

    fn start(&mut self, start_ms: u32) {
        self.start_ms = start_ms;
    }

    fn next(&mut self, now_ms: u32) -> (Op, bool) {
        if let Some(every_ms) = self.shift_every_ms {
            self.shifts = (now_ms.saturating_sub(self.start_ms) / every_ms) as usize;
        }
        for _ in 0..EXPIRIES_PER_REQUEST {
            let Some(hold) = self.expiring.pop_due(now_ms) else { break };
            self.free(hold.section, hold.seats());
        }
        let mostly_reads = self.workload == WorkloadName::MostlyReads;
        if mostly_reads
            && self.chance(MOSTLY_READS_SHARE)
            && let Some(op) = self.read_or_rival(now_ms)
        {
            return (op, true);
        }
        if let Some(hold) = self.deciding.pop_due(now_ms) {
            let decide = match hold.fate {
                _ if hold.extends => Op::Extend,
                Fate::Confirm => Op::Confirm,
                _ => Op::Release,
            };
            return (decide(hold), true);
        }
        if !mostly_reads
            && self.chance(RIVAL_SHARE)
            && let Some(op) = self.rival(now_ms)
        {
            return (op, false);
        }
        let section = self.pick_section();
        (Op::Hold(self.new_hold(section, None)), true)
    }

    /// Live holds go first, while most of them still have to be there.
    fn read_back(&mut self, percent: u32) -> Option<Op> {
        while let Some(hold) = self.deciding.pop().or_else(|| self.expiring.pop()) {
            if is_sampled(hold.serial, percent) {
                return Some(Op::ReadHold(hold));
            }
        }
        let row = (self.read_back_row..self.venue.rows()).find(|&row| is_sampled(row, percent));
        self.read_back_row = row.map_or(u32::MAX, |row| row + 1);
        row.map(Op::ReadRow)
    }

    fn slot(&self, op: &Op) -> u16 {
        self.venue.slot(match op {
            Op::Hold(hold)
            | Op::Rival(hold)
            | Op::Extend(hold)
            | Op::Confirm(hold)
            | Op::Release(hold)
            | Op::ReadHold(hold) => hold.section,
            Op::ReadRow(row) | Op::SellRow(row) => self.venue.section_of_row(*row),
        })
    }

    fn is_read(op: &Op) -> bool {
        matches!(op, Op::ReadHold(_) | Op::ReadRow(_))
    }

    fn is_repeatable_write(op: &Op) -> bool {
        matches!(op, Op::SellRow(_))
    }

    fn encode(&mut self, op: &Op, now_ms: u32, out: &mut Vec<u8>) -> u8 {
        match op {
            Op::Confirm(hold) => return self.tickets.write_confirm(hold, out),
            Op::Release(hold) => return self.tickets.write_release(hold, out),
            Op::Extend(hold) => {
                return self.tickets.write_extension(hold, self.lifetime_ms(hold, now_ms), out);
            }
            Op::Hold(hold) if hold.by_msetnx => {
                return self.tickets.write_hold_in_steps(hold, self.lifetime_ms(hold, now_ms), out);
            }
            // A PEXPIRE would run even after the refusal, and put an end to the other's sale.
            Op::Rival(hold) if hold.by_msetnx => self.tickets.write_msetnx(hold, out),
            Op::Hold(hold) | Op::Rival(hold) => {
                self.tickets.write_hold(hold, self.lifetime_ms(hold, now_ms), out);
            }
            Op::ReadHold(hold) => self.tickets.write_read(hold.section, hold.seats(), out),
            &Op::ReadRow(row) => {
                self.tickets.write_read(self.venue.section_of_row(row), &Self::row_seats(row), out);
            }
            &Op::SellRow(row) => {
                self.tickets.write_sales(
                    self.venue.section_of_row(row),
                    &Self::row_seats(row),
                    out,
                );
            }
        }
        1
    }

    fn check<B: AsRef<[u8]>>(&mut self, op: Op, reply: &Value<B>, times: Times) -> Verdict {
        match op {
            Op::Hold(hold) => self.check_hold(hold, reply, times),
            Op::Rival(hold) => self.check_rival(&hold, reply, times),
            Op::Extend(hold) => self.check_extension(hold, reply, times),
            Op::Confirm(hold) | Op::Release(hold) => self.check_decision(hold, reply, times),
            Op::ReadHold(hold) => self.check_hold_read(&hold, reply, times),
            Op::ReadRow(row) => self.check_row(row, reply),
            Op::SellRow(row) => self.check_row_sale(row, reply),
        }
    }

    fn lost(&mut self, op: Op, loss: Loss) {
        match (op, loss) {
            (Op::Hold(hold), Loss::NotApplied) => self.free(hold.section, hold.seats()),
            (Op::Rival(hold), Loss::NotApplied) => self.rival_took_nothing(&hold),
            (Op::Extend(hold) | Op::Confirm(hold) | Op::Release(hold), Loss::NotApplied) => {
                self.let_expire(hold)
            }
            (Op::Hold(hold) | Op::Extend(hold) | Op::Confirm(hold), Loss::Unknown) => {
                self.mark(hold.seats(), Seat::Unsure { serial: hold.serial });
            }
            (Op::Rival(hold), Loss::Unknown) => self.rival_may_have_won(&hold),
            (Op::Release(hold), Loss::Unknown) => {
                self.let_expire(Hold { safe_until_ms: 0, ..hold })
            }
            (Op::ReadHold(_) | Op::ReadRow(_) | Op::SellRow(_), _) => {}
        }
    }
}

#[cfg(test)]
mod tests;
