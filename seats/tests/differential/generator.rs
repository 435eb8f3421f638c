//! Random requests, mostly valid, on a few keys of one slot. It knows nothing of the servers.

use braidstream_seats::commands::lookup;
use braidstream_seats::resp::ArgsBuf;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

pub type Request = Vec<String>;

pub const KEYS: [&str; 4] =
    ["{differential}a", "{differential}b", "{differential}c", "{differential}d"];

/// Lower-case words are placeholders; see [`Generator::expand`].
#[rustfmt::skip]
const TEMPLATES: &[&str] = &[
    "GET key", "MGET key key key", "STRLEN key", "SET key value", "SET key value option",
    "SET key value option option", "SET key value option option option", "SETEX key seconds value",
    "PSETEX key millis value", "SETNX key value", "GETSET key value", "MSET key value key value",
    "MSETNX key value key value", "MSETEX 1 key value", "MSETEX 2 key value key value option",
    "MSETEX 2 key value key value option option", "MSETEX count key value option", "GETDEL key",
    "GETEX key", "GETEX key option", "GETEX key option option", "DELIFEQ key value", "INCR key",
    "DECR key", "INCRBY key value", "DECRBY key value", "DEL key key", "UNLINK key",
    "EXISTS key key key", "TYPE key", "EXPIRE key seconds", "EXPIRE key seconds when",
    "PEXPIRE key millis when", "PEXPIRE key millis when when", "EXPIREAT key unix-seconds when",
    "PEXPIREAT key unix-millis when", "PERSIST key", "HSET key field value",
    "HSET key field value field value", "HMSET key field value", "HSETNX key field value",
    "HINCRBY key field value", "HDEL key field field", "HGET key field", "HMGET key field field",
    "HMGET key field field field field field field field field field", "HEXISTS key field",
    "HSTRLEN key field", "HLEN key", "HKEYS key", "HVALS key", "HGETALL key", "HSCAN key 0",
    "HSCAN key 0 MATCH glob", "HSCAN key count scan-option scan-option",
    "GETRANGE key index index", "SETRANGE key offset value", "APPEND key value", "GETBIT key offset",
    "SETBIT key offset bit", "BITCOUNT key", "BITCOUNT key index", "BITCOUNT key index index",
    "BITCOUNT key index index unit", "BITPOS key bit", "BITPOS key bit index",
    "BITPOS key bit index index", "BITPOS key bit index index unit",
];

/// Their answers depend on the moment at which they run.
pub const CLOCK_COMMANDS: [&str; 4] = ["TTL", "PTTL", "EXPIRETIME", "PEXPIRETIME"];

/// `WATCH` sees what they change, unlike on Valkey.
const GROUP_COMMANDS: [&str; 6] =
    ["XGROUP", "XREADGROUP", "XACK", "XCLAIM", "XAUTOCLAIM", "XSETID"];

#[rustfmt::skip]
const VALUES: &[&str] = &[
    "ada", "ada", "bo", "", "1", "-1", "0", "41", "007", "1.5", " 1", "a\r\nb",
    "9223372036854775807", "-9223372036854775808",
];
#[rustfmt::skip]
const OPTIONS: &[&str] = &[
    "NX", "nX", "XX", "GET", "KEEPTTL", "PERSIST", "IFEQ value", "EX seconds", "PX millis",
    "Px millis", "EXAT unix-seconds", "PXAT unix-millis", "BOGUS",
];
const BAD_TIMES: &[&str] = &["0", "-5", "x", "1.5", "9223372036854775807", "-9223372036854775808"];
const SCAN_OPTIONS: &[&str] = &["MATCH glob", "COUNT count", "NOVALUES", "TYPE HASH", "MATCH"];
const GLOB_PIECES: &[&str] = &["*", "*", "?", "a", "b", "[", "]", "^", "-", "\\", "[ab]", "[^a]"];
#[rustfmt::skip]
const PATTERN_PIECES: &[&str] = &[
    "a", "b", "1", ".", "%a", "%d", "%S", "%.", "[ab]", "[^a]", "[a-c%d]", "*", "+", "-", "?", "(",
    ")", "(.)", "(%w+)", "()", "^", "$", "%1", "%b()", "%f[%w]", "[", "]", "%",
];

/// What Valkey makes of a number past 64 bits depends on the processor, so that goes as text.
const RETURN_REPLY: &str =
    "return type(reply) == 'number' and reply >= 2^63 and tostring(reply) or reply";

pub struct Family {
    pub templates: &'static [&'static str],
    /// Their replies are compared loosely, so no script or transaction has them.
    pub loose: &'static [&'static str],
    /// What each placeholder may become, with `|` between the choices.
    pub placeholders: &'static [(&'static str, &'static str)],
}

/// Mixed into every family, less often than its own.
#[rustfmt::skip]
const OTHER_TYPES: &[&str] = &[
    "DEL key", "DEL key", "DEL key key", "DEL key key", "SET key value", "HSET key field value",
    "TYPE key", "TYPE key", "EXISTS key key", "EXPIRE key seconds", "PERSIST key", "PERSIST key",
    "GET key", "HLEN key", "SCARD key", "ZCARD key", "LLEN key", "XLEN key",
];

/// A misplaced word can pass for a key, whose slot a standalone Valkey does not check.
fn has_stray_key(request: &Request) -> bool {
    let words = ArgsBuf::from_iter(&request[if request[0].starts_with("EVAL") { 4 } else { 0 }..]);
    let keys = lookup(&words.args()[0]).and_then(|spec| spec.info.keys(words.args()).ok());
    keys.into_iter().flatten().any(|key| !KEYS.iter().any(|it| it.as_bytes() == key))
}

pub struct Generator {
    rng: ChaCha8Rng,
    times_given: u64,
    /// The first part of the stream id that was made last.
    newest_id: u64,
    /// Without one, it makes requests for strings and small hashes.
    pub family: Option<&'static Family>,
}

impl Generator {
    pub fn new(seed: u64) -> Self {
        Self { rng: ChaCha8Rng::seed_from_u64(seed), times_given: 0, newest_id: 0, family: None }
    }

    /// A command, a script or a whole transaction.
    pub fn requests(&mut self) -> Vec<Request> {
        match self.rng.random_range(0..20) {
            0 => self.transaction(),
            1 => vec![self.script("call")],
            2 => vec![self.script("pcall")],
            4..=6 if let Some(family) = self.family => {
                let template = family.loose.choose(&mut self.rng);
                Vec::from_iter(template.map(|template| self.fill(template)))
            }
            3..=6 => {
                let command = self.pick(&CLOCK_COMMANDS);
                vec![self.fill(&format!("{command} key"))]
            }
            _ => vec![self.command()],
        }
    }

    /// The same, with each command that could block put in a transaction.
    pub fn requests_without_waits(&mut self) -> Vec<Request> {
        let requests = self.requests();
        match &requests[..] {
            _ if requests.iter().any(has_stray_key) => Vec::new(),
            [only] if !only[0].starts_with("EVAL") && !CLOCK_COMMANDS.contains(&&*only[0]) => {
                vec![self.fill("MULTI"), only.clone(), self.fill("EXEC")]
            }
            [first, _, rest @ ..] if first[0] == "WATCH" => rest.to_vec(),
            _ => requests,
        }
    }

    /// The same, without what shows that Valkey's `PFCOUNT` writes its estimate into the sketch.
    pub fn requests_for_sketches(&mut self) -> Vec<Request> {
        let shows = |word: &String| ["WATCH", "GET", "EVAL_RO"].contains(&&*word.to_uppercase());
        self.requests().into_iter().filter(|request| !request.iter().any(shows)).collect()
    }

    /// A script that gives a random Lua pattern to each function that takes one.
    pub fn pattern_script(&mut self) -> Request {
        let text = self.pieces(&["a", "b", "1", " ", "(", ")", ".", "ab"], 8);
        let pattern = self.pieces(PATTERN_PIECES, 5);
        let replacement = self.pieces(&["x", "%0", "%1", "%2", "%%"], 3);
        let init = self.rng.random_range(-4..6).to_string();
        ["EVAL", include_str!("patterns.lua"), "0", &text, &pattern, &replacement, &init]
            .map(String::from)
            .into()
    }

    fn command(&mut self) -> Request {
        let template = match self.family {
            None => self.pick(TEMPLATES),
            Some(_) if self.rng.random_ratio(1, 15) => self.pick(OTHER_TYPES),
            Some(family) => self.pick(family.templates),
        };
        let mut request = self.fill(template);
        match self.rng.random_range(0..40) {
            // Valkey checks a subcommand's arity earlier: when a transaction queues it.
            _ if request[0] == "XGROUP" || request[0] == "XINFO" => {}
            0 => request.truncate(request.len() - 1),
            1 => request.push(KEYS[0].into()),
            2 => request[0].make_ascii_lowercase(),
            _ => {}
        }
        request
    }

    fn script(&mut self, function: &str) -> Request {
        let body = format!("local reply = redis.{function}(unpack(ARGV)) {RETURN_REPLY}");
        let eval = self.pick(&["EVAL", "EVAL", "EVAL", "EVAL_RO"]);
        [eval, &body, "1", KEYS[0]].map(String::from).into_iter().chain(self.command()).collect()
    }

    fn transaction(&mut self) -> Vec<Request> {
        let mut requests = Vec::new();
        if self.rng.random() {
            let (watch, command) = (self.fill("WATCH key key"), self.command());
            if !GROUP_COMMANDS.contains(&&command[0].to_uppercase()[..]) {
                requests.extend([watch, command]);
            }
        }
        requests.push(self.fill("MULTI"));
        for _ in 0..self.rng.random_range(0..5) {
            // A script that raises an error undoes the transaction, unlike Valkey's.
            let is_script = self.rng.random_ratio(1, 5);
            requests.push(if is_script { self.script("pcall") } else { self.command() });
        }
        requests.push(vec![self.pick(&["EXEC", "EXEC", "EXEC", "DISCARD"]).into()]);
        requests
    }

    pub fn fill(&mut self, template: &str) -> Request {
        template.split(' ').flat_map(|word| self.expand(word)).collect()
    }

    fn fill_one_of(&mut self, choices: &'static str) -> Request {
        let template = self.pick(&Vec::from_iter(choices.split('|')));
        self.fill(template)
    }

    fn repeat(&mut self, template: &str) -> Request {
        let count = *[4, 4, 20, 700].choose(&mut self.rng).unwrap();
        (0..count).flat_map(|_| self.fill(template)).collect()
    }

    fn expand(&mut self, word: &str) -> Request {
        let own = self.family.and_then(|it| it.placeholders.iter().find(|it| it.0 == word));
        if let Some((_, choices)) = own {
            return self.fill_one_of(choices);
        }
        vec![match word {
            "keys" => return self.fill_one_of("1 key|2 key key|2 key key|3 key key key|count key"),
            "new-id" => {
                self.newest_id += u64::from(self.rng.random_ratio(2, 3));
                self.newest_id.to_string() + self.pick(&["", "-*", "-*", "-0", "-1"])
            }
            "recent-id" | "(recent-id" => {
                let age = self.rng.random_range(0..6) * self.rng.random_range(1..5);
                word.replace("recent-id", &self.newest_id.saturating_sub(age).to_string())
                    + self.pick(&["", "", "-0", "-1"])
            }
            "small" => self.rng.random_range(-20..20).to_string(),
            "numbered" => format!("m{}", self.rng.random_range(0..900)),
            "place" if self.rng.random() => self.rng.random_range(-500..500).to_string(),
            "place" => return self.fill_one_of("index|index|0|-1"),
            // Enough for Valkey's large encodings, and for a tree of several levels.
            "many" => return self.repeat("numbered"),
            "many-scored" => return self.repeat("small numbered"),
            "many-new" => return self.repeat("new"),
            "many-places" => return self.repeat("lon lat numbered"),
            "new" => self.rng.random::<u32>().to_string(),
            "lon" => self.rng.random_range(-180.0..180.0).to_string(),
            "lat" => self.rng.random_range(-80.0..80.0).to_string(),
            "key" => self.pick(&KEYS).into(),
            "value" => self.pick(VALUES).into(),
            "field" => self.pick(&["a", "b", "ab", "ba-", "]"]).into(),
            "count" => self.pick(&["1", "1", "0", "-1", "9", "x"]).into(),
            "when" => self.pick(&["NX", "XX", "GT", "LT", "gt", "lt", "BOGUS"]).into(),
            "index" | "offset" if self.rng.random_ratio(1, 8) => self.pick(BAD_TIMES).into(),
            "index" => (self.rng.random_range(-5..5) * self.rng.random_range(1..6)).to_string(),
            "offset" => self.rng.random_range(0..24).to_string(),
            "bit" => self.pick(&["0", "0", "0", "1", "1", "1", "2", "x"]).into(),
            "unit" => self.pick(&["BIT", "bit", "BYTE", "BOGUS"]).into(),
            "glob" => self.pieces(GLOB_PIECES, 4),
            "seconds" => self.time(0, 1),
            "millis" => self.time(0, 1_000),
            "unix-seconds" | "unix-millis" if self.rng.random_ratio(1, 8) => "1000".into(),
            "unix-seconds" => self.time(4_000_000_000, 1),
            "unix-millis" => self.time(4_000_000_000, 1_000),
            "option" | "scan-option" => {
                let option = self.pick(if word == "option" { OPTIONS } else { SCAN_OPTIONS });
                return self.fill(option);
            }
            literal => literal.into(),
        }]
    }

    /// Valid times lie far ahead and far apart, so that no outcome depends on the test's pace.
    fn time(&mut self, origin_seconds: u64, units_per_second: u64) -> String {
        if self.rng.random_ratio(1, 8) {
            return self.pick(BAD_TIMES).into();
        }
        self.times_given += 1;
        let seconds = origin_seconds + (self.times_given * 7_919 % 100_003 + 1) * 1_000;
        (seconds * units_per_second).to_string()
    }

    fn pieces(&mut self, pieces: &[&'static str], most: usize) -> String {
        (0..self.rng.random_range(0..=most)).map(|_| self.pick(pieces)).collect()
    }

    fn pick(&mut self, choices: &[&'static str]) -> &'static str {
        choices.choose(&mut self.rng).unwrap()
    }
}
