//! The generator's requests, with one family after another, bursts, and names of uneven lengths.

use std::collections::BTreeMap;

use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::families::*;
use crate::generator::{Family, Generator, KEYS, Request};

/// What cannot be compared with Valkey.
#[rustfmt::skip]
const OUR_OWN: Family = Family {
    templates: &[
        "PUBLISH key value", "SPUBLISH key value", "BULKFENCE {differential}fence 999999999 run",
        "BULKSET {differential}fence run 1 key string 0 value 999999999", "XTRIM key MAXLEN ~ offset",
        "XADD key MINID ~ recent-id new-id field value", "HSCAN key 0 COUNT 9999", "ZSCAN key 0",
        "XINFO STREAM key FULL", "SMEMBERS key", "HGETALL key", "SRANDMEMBER key small",
        "BULKGET key ", "OBJECT ENCODING key", "MEMORY USAGE key", "DUMP key", "HSET key many", "ZADD key many-scored",
        "RESTORE key 0 \x02\x01\x041151\x09\x00\x3aV\x25c\x14\x1cCn REPLACE",
        "EVAL return(ARGV[1]=='COPY')and(redis.call('RESTORE',ARGV[3],0,redis.call('DUMP',ARGV[2]))) \
            1 key COPY key key",
    ],
    loose: &[],
    placeholders: &[],
};

#[rustfmt::skip]
const FAMILIES: [Option<&Family>; 16] = [
    None, Some(&SORTED_SETS), Some(&EQUAL_SCORES), Some(&SETS), Some(&LISTS), Some(&STREAMS),
    Some(&STREAMS), Some(&BLOCKING), Some(&RENAMES), Some(&FIELD_EXPIRY), Some(&FIELD_LIFETIMES),
    Some(&NUMBERS), Some(&OUR_OWN), Some(&SKETCHES), Some(&SORTS), Some(&PLACES),
];

/// The words that grow, beside keys and numbered members.
const NAMES: [&str; 8] = ["a", "b", "c", "ab", "ba-", "ada", "bo", "g"];

#[rustfmt::skip]
const ODD_WORDS: [&str; 14] = [
    "", "0", "-1", "2", "255", "65536", "2147483648", "-2147483649", "9223372036854775807",
    "-9223372036854775808", "18446744073709551615", "nan", "*", "\0",
];

pub struct Workload {
    rng: ChaCha8Rng,
    generator: Generator,
    steps_left_in_family: usize,
    /// The rest of a burst, from its end.
    burst: Vec<Request>,
    grown: BTreeMap<String, String>,
    /// The most that keys, names and numbered members grow by.
    most_bytes: [usize; 3],
}

impl Workload {
    pub fn new(seed: u64) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(!seed);
        let most_bytes = [[0, 80, 300, 5_000], [0, 600, 5_000, 80_000], [0, 30, 300, 2_000]]
            .map(|choices| *choices.choose(&mut rng).unwrap());
        let (steps_left_in_family, burst, grown) = Default::default();
        let generator = Generator::new(seed);
        Self { rng, generator, steps_left_in_family, burst, grown, most_bytes }
    }

    /// A command, a script or a whole transaction.
    pub fn requests(&mut self) -> Vec<Request> {
        let mut requests = self.short_requests();
        // Its versions belong to one table.
        requests.retain(|it| it[0] != "WATCH");
        requests.iter_mut().flatten().for_each(|word| self.grow(word));
        requests
    }

    /// The same, with some words replaced, repeated or left out.
    pub fn mangled_requests(&mut self) -> Vec<Request> {
        let mut requests = self.requests();
        // The port draws what `SPOP` takes, so no seed would repeat.
        let is_spared = |word: &String| word.eq_ignore_ascii_case("SPOP");
        for words in requests.iter_mut().filter(|it| !it.iter().any(is_spared)) {
            while words.len() > 2 && self.rng.random_ratio(1, 3) {
                let [at, other] = [(); 2].map(|()| self.rng.random_range(2..words.len()));
                match self.rng.random_range(0..6) {
                    0 => words.swap(at, other),
                    1 => words.insert(at, words[other].clone()),
                    2 => _ = words.remove(at),
                    _ => words[at] = ODD_WORDS.choose(&mut self.rng).unwrap().to_string(),
                }
            }
        }
        requests
    }

    fn short_requests(&mut self) -> Vec<Request> {
        if let Some(request) = self.burst.pop() {
            return vec![request];
        }
        if self.steps_left_in_family == 0 {
            self.steps_left_in_family = self.rng.random_range(50..400);
            self.generator.family = *FAMILIES.choose(&mut self.rng).unwrap();
            return vec![self.generator.fill("DEL key key key key key")];
        }
        self.steps_left_in_family -= 1;
        let requests = self.generator.requests();
        if let [only] = &requests[..]
            && let [command, key, ..] = &only[..]
            && self.rng.random_ratio(1, 40)
        {
            self.start_burst(command, key);
        }
        requests
    }

    /// Churns a key, which leaves it many rows, deleted rows and consumers.
    fn start_burst(&mut self, command: &str, key: &str) {
        let templates: &[&str] = match command {
            "RPUSH" => &["RPUSH _ many", "LPOP _ 100", "LREM _ 0 numbered"],
            "ZADD" => &["ZADD _ many-scored", "ZPOPMIN _ 100", "ZREM _ many"],
            "HSET" => &["HSET _ many", "HDEL _ many", "HPEXPIRE _ millis FIELDS 2 numbered field"],
            "XADD" => &[
                "XADD _ new-id numbered value",
                "XADD _ new-id many",
                "XREADGROUP GROUP g numbered COUNT 2 STREAMS _ >",
                "XDEL _ recent-id",
            ],
            _ => return,
        };
        for _ in 0..if command == "XADD" { 200 } else { 20 } {
            let template = templates.choose(&mut self.rng).unwrap().replace('_', key);
            self.burst.push(self.generator.fill(&template));
        }
        self.burst.reverse();
    }

    /// A word always grows into the same longer one. Some differ only at their ends.
    fn grow(&mut self, word: &mut String) {
        let most_bytes = match word.strip_prefix('m') {
            _ if KEYS.contains(&word.as_str()) => self.most_bytes[0],
            _ if NAMES.contains(&word.as_str()) => self.most_bytes[1],
            Some(number) if number.parse::<u16>().is_ok() => self.most_bytes[2],
            _ => return,
        };
        let grown = self.grown.entry(word.clone()).or_insert_with(|| {
            let padding = "x".repeat(most_bytes >> self.rng.random_range(0..6));
            if self.rng.random() { padding + word } else { word.clone() + &padding }
        });
        word.clone_from(grown);
    }
}
