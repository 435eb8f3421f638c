//! The requests that one shard gets in the whole sale.

use braidstream_seats::commands::Script;
use braidstream_seats::resp::{SLOT_COUNT, key_slot, write};
use rand::distr::weighted::WeightedIndex;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

const CLUSTER_PARTITIONS: usize = 2048;
const SHARDS: usize = 8;
/// Those whose active is on this shard.
pub const PARTITIONS: usize = CLUSTER_PARTITIONS / SHARDS;
/// Longer than any hold.
const CALENDAR_MS: usize = 65_536;

pub const HOLD_SCRIPT: &str = include_str!("../../../testing/bench/hold.lua");

pub fn partition_of(slot: u16) -> usize {
    usize::from(slot) * PARTITIONS / SLOT_COUNT
}

struct Section {
    tag: String,
    free: Vec<u32>,
    sold: Option<u32>,
}

#[derive(Clone, Copy)]
enum Fate {
    Confirm,
    Release,
    Expire,
}

#[derive(Clone)]
struct Hold {
    section: usize,
    seats: Vec<u32>,
    ticket_len: usize,
    fate: Fate,
}

pub struct Buyers {
    rng: SmallRng,
    sections: Vec<Section>,
    popularity: WeightedIndex<f64>,
    next_seat: u32,
    /// Holds, by the millisecond in which they meet their fate.
    calendar: Vec<Vec<Hold>>,
    script_sha: Option<String>,
}

impl Buyers {
    pub fn new(script: Option<&Script>) -> Self {
        let zipf = |rank: usize| ((rank + 1) as f64).powf(-0.99);
        let (sections, weights): (Vec<_>, Vec<_>) = (0..100 * 200)
            .map(|index| (index / 200, index % 200))
            .map(|(event, part)| (format!("{{e{event:02}:s{part:03}}}"), zipf(event) * zipf(part)))
            .filter(|(tag, _)| {
                usize::from(key_slot(tag.as_bytes())) * CLUSTER_PARTITIONS / SLOT_COUNT % SHARDS
                    == 1
            })
            .map(|(tag, weight)| (Section { tag, free: Vec::new(), sold: None }, weight))
            .unzip();
        Self {
            rng: SmallRng::seed_from_u64(1),
            sections,
            popularity: WeightedIndex::new(weights).unwrap(),
            next_seat: 0,
            calendar: vec![Vec::new(); CALENDAR_MS],
            script_sha: script.map(|script| script.sha().to_string()),
        }
    }

    /// Appends one millisecond's requests, of which `writes` change something.
    pub fn send(&mut self, now: usize, mut writes: usize, out: &mut Vec<u8>) {
        for hold in std::mem::take(&mut self.calendar[now % CALENDAR_MS]) {
            writes = writes.saturating_sub(usize::from(!matches!(hold.fate, Fate::Expire)));
            self.end(hold, out);
        }
        while writes > 0 {
            writes -= usize::from(self.try_hold(now, out));
        }
    }

    /// One attempt in ten includes a seat that is sold.
    fn try_hold(&mut self, now: usize, out: &mut Vec<u8>) -> bool {
        let rng = &mut self.rng;
        let section = rng.sample(&self.popularity);
        let Section { free, sold, .. } = &mut self.sections[section];
        let count = if rng.random() { 1 } else { rng.random_range(2..=4) };
        let taken = sold.filter(|_| rng.random_bool(0.1));
        let mut seats = free.split_off(free.len().saturating_sub(count));
        seats.resize_with(count, || {
            self.next_seat += 1;
            self.next_seat
        });
        if let Some(taken) = taken {
            free.extend(&seats);
            seats[count - 1] = taken;
        }
        let fate = [Fate::Confirm, Fate::Confirm, Fate::Release, Fate::Expire];
        let (fate, lifetime) = (fate[rng.random_range(0..4)], rng.random_range(30_000..=60_000));
        let hold = Hold { section, seats, ticket_len: rng.random_range(50..=250), fate };
        let ends_after = match fate {
            Fate::Expire => lifetime + 250,
            _ => rng.random_range(1_200..=12_000),
        };
        self.write_hold(&hold, &lifetime.to_string(), out);
        if taken.is_none() {
            self.calendar[(now + ends_after) % CALENDAR_MS].push(hold);
        }
        taken.is_none()
    }

    fn write_hold(&self, hold: &Hold, lifetime: &str, out: &mut Vec<u8>) {
        let (keys, held) = (self.keys(hold), hold.ticket("held"));
        let (count, keys) = (keys.len().to_string(), keys.iter().map(String::as_str));
        let words: Vec<&str> = match &self.script_sha {
            Some(sha) => {
                ["EVALSHA", sha, &count].into_iter().chain(keys).chain([&*held, lifetime]).collect()
            }
            None => {
                let head = if keys.len() == 1 { vec!["SET"] } else { vec!["MSETEX", &count] };
                let pairs = keys.flat_map(|key| [key, &held]);
                head.into_iter().chain(pairs).chain(["NX", "PX", lifetime]).collect()
            }
        };
        write::request(out, &words);
    }

    fn end(&mut self, hold: Hold, out: &mut Vec<u8>) {
        let (keys, held, sold) = (self.keys(&hold), hold.ticket("held"), hold.ticket("sold"));
        let section = &mut self.sections[hold.section];
        let (name, rest) = match hold.fate {
            Fate::Expire => return section.free.extend(hold.seats),
            Fate::Release => {
                section.free.extend(hold.seats);
                ("DELIFEQ", vec![&*held])
            }
            Fate::Confirm => {
                section.sold = Some(hold.seats[0]);
                ("SET", vec![&*sold, "IFEQ", &held])
            }
        };
        if keys.len() > 1 {
            write::request(out, &["MULTI"]);
        }
        keys.iter().for_each(|key| write::request(out, &[&[name, key], &rest[..]].concat()));
        if keys.len() > 1 {
            write::request(out, &["EXEC"]);
        }
    }

    fn keys(&self, hold: &Hold) -> Vec<String> {
        let tag = &self.sections[hold.section].tag;
        hold.seats.iter().map(|seat| format!("{tag}:{seat:015}")).collect()
    }
}

impl Hold {
    fn ticket(&self, state: &str) -> String {
        let mut ticket = format!("{state}:{}", self.seats[0]);
        ticket.push_str(&"x".repeat(self.ticket_len - ticket.len()));
        ticket
    }
}
