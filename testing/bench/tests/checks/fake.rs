//! A small two-node cluster in this process, which can be told to misbehave. Keys never expire.

use std::collections::HashMap;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use braidstream_seats::resp::{Protocol, RequestParser, SLOT_COUNT, key_slot, write};

type Words = Vec<Vec<u8>>;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Quirk {
    #[default]
    None,
    /// Wrong: acknowledges one write in 50 without applying it.
    ForgetsWrites,
    /// Wrong: grants seats that are taken.
    IgnoresNx,
    /// Wrong: a refused MSETEX still takes its free seats.
    TakesPartOfAHold,
    /// Wrong: loses its data just before the first read.
    ForgetsAllAtTheEnd,
    /// Wrong: PEXPIRE deletes its key.
    ExpiresAtOnce,
    /// Right: now and then refuses, leaves the outcome unknown, or hangs up.
    Flaky,
    /// Right: WAITAOF reports no replica, and the writes before it are lost.
    NeverSyncs,
    /// Right: replicas show a write 300 ms late.
    Lags,
}

#[derive(Default)]
pub struct State {
    quirk: Quirk,
    keys: HashMap<Vec<u8>, (Vec<u8>, Instant)>,
    requests: u64,
    has_been_read: bool,
    ports: [u16; 2],
    /// The node that serves all slots. The other is its replica.
    pub active: usize,
    /// A node that is down hangs up on everything.
    pub down: [bool; 2],
    /// A node that hangs takes requests and never answers.
    pub hangs: [bool; 2],
    /// How long each read takes.
    pub read_time: Duration,
    /// Whether a node has run a command as the active one.
    pub has_served: [bool; 2],
}

#[derive(Clone)]
pub struct Fake(Arc<Mutex<State>>);

impl Fake {
    pub fn start(quirk: Quirk) -> Self {
        let fake = Self(Arc::new(Mutex::new(State { quirk, ..State::default() })));
        for node in 0..2 {
            let listener = TcpListener::bind("127.0.0.1:0").unwrap();
            fake.state().ports[node] = listener.local_addr().unwrap().port();
            let fake = fake.clone();
            std::thread::spawn(move || {
                for stream in listener.incoming().flatten() {
                    let fake = fake.clone();
                    std::thread::spawn(move || fake.serve(node, stream));
                }
            });
        }
        fake
    }

    pub fn address(&self, node: usize) -> String {
        format!("127.0.0.1:{}", self.state().ports[node])
    }

    /// Holding it stalls the cluster.
    pub fn state(&self) -> MutexGuard<'_, State> {
        self.0.lock().unwrap()
    }

    fn serve(&self, node: usize, mut stream: TcpStream) -> Option<()> {
        stream.set_nodelay(true).ok()?;
        let (mut parser, mut input, mut chunk) =
            (RequestParser::default(), Vec::new(), [0; 65_536]);
        let mut transaction: Option<Vec<Words>> = None;
        loop {
            let count = stream.read(&mut chunk).ok().filter(|&count| count > 0)?;
            if self.state().hangs[node] {
                continue;
            }
            input.extend_from_slice(&chunk[..count]);
            let (mut out, mut start) = (Vec::new(), 0);
            while let Some(request) = parser.parse(&input[start..]).unwrap() {
                let words: Words = request.args.iter().map(<[u8]>::to_vec).collect();
                start += request.consumed;
                if self.state().handle(node, words, &mut transaction, &mut out).is_none() {
                    return stream.write_all(&out).ok();
                }
            }
            input.drain(..start);
            stream.write_all(&out).ok()?;
        }
    }
}

impl State {
    /// `None` hangs up.
    fn handle(
        &mut self,
        node: usize,
        words: Words,
        transaction: &mut Option<Vec<Words>>,
        out: &mut Vec<u8>,
    ) -> Option<()> {
        (!self.down[node]).then_some(())?;
        match (&words[0][..], &mut *transaction) {
            (b"PING" | b"READONLY", _) => write::ok(out),
            (b"CLUSTER", _) => self.list_slots(&words[1], out),
            (b"WAITAOF", _) if self.quirk == Quirk::NeverSyncs => {
                self.keys.clear();
                out.extend(b"*2\r\n:1\r\n:0\r\n");
            }
            (b"WAITAOF", _) => out.extend(b"*2\r\n:1\r\n:1\r\n"),
            (b"GET", _) if node != self.active && self.quirk == Quirk::Lags => {
                let item = self.keys.get(&words[1]);
                let item = item.filter(|(_, at)| at.elapsed() > Duration::from_millis(300));
                write::bulk_or_null(out, Protocol::Resp2, item.map(|(value, _)| &value[..]));
            }
            (b"MULTI", _) => {
                *transaction = Some(Vec::new());
                write::ok(out);
            }
            (b"EXEC", _) => self.run(node, &transaction.take()?, out)?,
            (_, Some(queued)) => {
                queued.push(words);
                write::simple(out, "QUEUED");
            }
            (_, None) => self.run(node, &[words], out)?,
        }
        Some(())
    }

    fn list_slots(&self, listing: &[u8], out: &mut Vec<u8>) {
        let copies = match listing {
            b"SLOTS" => 1,
            _ if self.quirk == Quirk::Lags => 2,
            _ => return write::error(out, "ERR unknown subcommand"),
        };
        out.extend(format!("*1\r\n*{}\r\n:0\r\n:{}\r\n", 2 + copies, SLOT_COUNT - 1).bytes());
        for node in [self.active, 1 - self.active].into_iter().take(copies) {
            out.extend(format!("*2\r\n$9\r\n127.0.0.1\r\n:{}\r\n", self.ports[node]).bytes());
        }
    }

    /// Runs one command, or a transaction of several.
    fn run(&mut self, node: usize, commands: &[Words], out: &mut Vec<u8>) -> Option<()> {
        if node != self.active {
            let slot = key_slot(&commands[0][if commands[0][0] == b"MSETEX" { 2 } else { 1 }]);
            write::error(out, format!("MOVED {slot} 127.0.0.1:{}", self.ports[self.active]));
            return Some(());
        }
        self.requests += 1;
        self.has_served[node] = true;
        let is_read = commands[0][0].ends_with(b"GET");
        if is_read && !self.has_been_read && self.quirk == Quirk::ForgetsAllAtTheEnd {
            self.keys.clear();
        }
        self.has_been_read |= is_read;
        if is_read {
            std::thread::sleep(self.read_time);
        }
        let flake = if self.quirk == Quirk::Flaky { self.requests % 200 } else { 0 };
        match flake {
            10 => write::error(out, "TRYAGAIN later"),
            20 => write::error(out, "LOADING still"),
            30 => write::error(out, "AMBIGUOUS and not applied"),
            40 | 50 => {
                commands.iter().for_each(|words| self.apply(words, &mut Vec::new()));
                (flake == 40).then(|| write::error(out, "AMBIGUOUS but applied"))?;
            }
            _ if commands.len() == 1 => self.apply(&commands[0], out),
            _ => {
                write::array(out, commands.len());
                commands.iter().for_each(|words| self.apply(words, out));
            }
        }
        Some(())
    }

    fn apply(&mut self, words: &Words, out: &mut Vec<u8>) {
        let words: Vec<&[u8]> = words.iter().map(Vec::as_slice).collect();
        match words[..] {
            [b"GET", key] => write::bulk_or_null(out, Protocol::Resp2, self.get(key)),
            [b"MGET", ref keys @ ..] => {
                write::array(out, keys.len());
                keys.iter()
                    .for_each(|key| write::bulk_or_null(out, Protocol::Resp2, self.get(key)));
            }
            [b"SET", key, _, b"NX", ..] if self.is_taken(key) => write::null(out, Protocol::Resp2),
            [b"SET", key, _, b"IFEQ", old] if self.get(key) != Some(old) => {
                write::null(out, Protocol::Resp2);
            }
            [b"SET", key, value, ..] => {
                self.put(key, value);
                write::ok(out);
            }
            [b"MSETEX", _, ref pairs @ .., b"NX", b"PX", _] | [b"MSETNX", ref pairs @ ..] => {
                let granted = pairs.chunks(2).all(|pair| !self.is_taken(pair[0]));
                for pair in pairs.chunks(2) {
                    if granted || (self.quirk == Quirk::TakesPartOfAHold && !self.is_taken(pair[0]))
                    {
                        self.put(pair[0], pair[1]);
                    }
                }
                write::integer(out, granted.into());
            }
            [b"MSET", ref pairs @ ..] => {
                pairs.chunks(2).for_each(|pair| self.put(pair[0], pair[1]));
                write::ok(out);
            }
            [b"PEXPIRE", key, _] => {
                write::integer(out, self.get(key).is_some().into());
                if self.quirk == Quirk::ExpiresAtOnce {
                    self.keys.remove(key);
                }
            }
            [b"DELIFEQ", key, old] => {
                let removed = self.get(key) == Some(old) && self.keys.remove(key).is_some();
                write::integer(out, removed.into());
            }
            [b"INCR", key] => {
                let next =
                    self.get(key).and_then(braidstream_seats::resp::parse_integer).unwrap_or(0) + 1;
                self.put(key, next.to_string().as_bytes());
                write::integer(out, next);
            }
            _ => write::error(out, "ERR unknown command"),
        }
    }

    fn get(&self, key: &[u8]) -> Option<&[u8]> {
        self.keys.get(key).map(|(value, _)| &value[..])
    }

    fn is_taken(&self, key: &[u8]) -> bool {
        self.quirk != Quirk::IgnoresNx && self.keys.contains_key(key)
    }

    fn put(&mut self, key: &[u8], value: &[u8]) {
        if self.quirk != Quirk::ForgetsWrites || !self.requests.is_multiple_of(50) {
            self.keys.insert(key.to_vec(), (value.to_vec(), Instant::now()));
        }
    }
}
