//! Writes many keys to a cluster, through failovers and moves.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail};
use braidstream_runtime::admin::{Admin, Stream};

use crate::resp::{Connection, OwnedReply, SLOT_COUNT, Value, key_slot, slot_ranges, write};
use crate::table::UnixMillis;

/// Longer than a node takes to answer, even with `AMBIGUOUS`.
const TIMEOUT: Duration = Duration::from_secs(10);
/// How long to go on when nothing is being written.
const PATIENCE: Duration = Duration::from_secs(60);
const RETRY_DELAY: Duration = Duration::from_millis(100);
/// What is sent before the replies are read.
const BATCH_BYTES: usize = 1 << 20;
const BATCH_UNITS: usize = 4096;
/// With one more value of the largest size, a command is still within a request's limits.
const COMMAND_BYTES: usize = 64 << 10;
const PASSING_ERRORS: [&str; 5] = ["MOVED", "TRYAGAIN", "AMBIGUOUS", "CLUSTERDOWN", "LOADING"];

/// Logs in to a node's client port.
pub fn connect(admin: &Admin, node: &str, timeout: Duration) -> Result<Connection<Stream>> {
    let mut connection = Connection::new(admin.open(node, timeout)?);
    if let Some(password) = admin.password()? {
        connection.authenticate(None, &password.0)?;
    }
    Ok(connection)
}

/// Gathers writes, and pipelines them to their actives. Use one for each thread.
///
/// What fails is sent again, so give each key once. Strings that never expire are fastest in the
/// order of their slots. Nothing is certain to be written until [`flush`](Self::flush) returns.
pub struct BulkWriter<'a> {
    admin: &'a Admin,
    /// Each slot's active, or nothing if that is in doubt.
    routes: Vec<Arc<str>>,
    connections: BTreeMap<Arc<str>, Connection<Stream>>,
    requests: Vec<u8>,
    units: Vec<Unit>,
    /// The arguments of the `MSET` or `HSET` that is being gathered.
    words: Vec<u8>,
    word_count: usize,
    words_slot: u16,
}

/// Commands that are sent again together.
struct Unit {
    slot: u16,
    bytes: Range<usize>,
    commands: usize,
}

enum Failure {
    Passing(anyhow::Error),
    Final(anyhow::Error),
}

impl<'a> BulkWriter<'a> {
    pub fn new(admin: &'a Admin) -> Self {
        Self {
            admin,
            routes: Vec::new(),
            connections: BTreeMap::new(),
            requests: Vec::new(),
            units: Vec::new(),
            words: Vec::new(),
            word_count: 0,
            words_slot: 0,
        }
    }

    pub fn set(&mut self, key: &[u8], value: &[u8], expires_at: Option<UnixMillis>) -> Result<()> {
        let slot = key_slot(key);
        if expires_at.is_some() || slot != self.words_slot || self.words.len() >= COMMAND_BYTES {
            self.end_strings();
            self.flush_if_full()?;
        }
        if let Some(time) = expires_at {
            let mut digits = itoa::Buffer::new();
            let words = [b"SET", key, value, b"PXAT", deadline(time, &mut digits)];
            write::request(&mut self.requests, &words);
            self.end_unit(slot, 1);
        } else {
            self.words_slot = slot;
            self.add_words(&[key, value]);
        }
        Ok(())
    }

    /// The key must be absent, or hold some of these fields.
    pub fn set_hash<'f>(
        &mut self,
        key: &[u8],
        fields: impl IntoIterator<Item = (&'f [u8], &'f [u8])>,
        expires_at: Option<UnixMillis>,
    ) -> Result<()> {
        self.end_strings();
        let (mut fields, mut commands) = (fields.into_iter().peekable(), 0);
        while fields.peek().is_some() {
            self.add_words(&[key]);
            let full = self.words.len() + COMMAND_BYTES;
            while let Some((name, value)) = fields.next_if(|_| self.words.len() < full) {
                self.add_words(&[name, value]);
            }
            self.end_command("HSET");
            commands += 1;
        }
        if let Some(time) = expires_at {
            let mut digits = itoa::Buffer::new();
            write::request(&mut self.requests, &[b"PEXPIREAT", key, deadline(time, &mut digits)]);
            commands += 1;
        }
        self.end_unit(key_slot(key), commands);
        self.flush_if_full()
    }

    pub fn delete(&mut self, key: &[u8]) -> Result<()> {
        self.end_strings();
        write::request(&mut self.requests, &[b"DEL", key]);
        self.end_unit(key_slot(key), 1);
        self.flush_if_full()
    }

    /// Returns once everything so far is acknowledged.
    pub fn flush(&mut self) -> Result<()> {
        self.end_strings();
        self.persevere(Self::send_units)?;
        self.requests.clear();
        Ok(())
    }

    /// Sends one command for `key` at once, perhaps more than once, and returns its reply.
    pub fn call(&mut self, key: &[u8], words: &[&[u8]]) -> Result<OwnedReply> {
        self.persevere(|writer| {
            let node = Arc::clone(&writer.routes[usize::from(key_slot(key))]);
            let reply = writer.use_connection(&node, |connection| connection.call(words))?;
            judge(reply, &node)
        })
    }

    fn add_words(&mut self, words: &[&[u8]]) {
        words.iter().for_each(|word| write::bulk(&mut self.words, word));
        self.word_count += words.len();
    }

    fn end_command(&mut self, name: &str) {
        write::array(&mut self.requests, 1 + std::mem::take(&mut self.word_count));
        write::bulk(&mut self.requests, name);
        self.requests.append(&mut self.words);
    }

    fn end_strings(&mut self) {
        if self.word_count > 0 {
            self.end_command("MSET");
            self.end_unit(self.words_slot, 1);
        }
    }

    fn end_unit(&mut self, slot: u16, commands: usize) {
        let start = self.units.last().map_or(0, |unit| unit.bytes.end);
        self.units.push(Unit { slot, bytes: start..self.requests.len(), commands });
    }

    fn flush_if_full(&mut self) -> Result<()> {
        let is_full = self.requests.len() >= BATCH_BYTES || self.units.len() >= BATCH_UNITS;
        if is_full { self.flush() } else { Ok(()) }
    }

    fn persevere<T>(&mut self, try_once: impl Fn(&mut Self) -> Result<T, Failure>) -> Result<T> {
        let mut progress = (self.units.len(), Instant::now());
        loop {
            let routed = self.find_routes().map_err(Failure::Passing);
            let error = match routed.and_then(|()| try_once(self)) {
                Ok(result) => return Ok(result),
                Err(Failure::Final(error)) => return Err(error),
                Err(Failure::Passing(error)) => error,
            };
            if self.units.len() < progress.0 {
                progress = (self.units.len(), Instant::now());
            } else if progress.1.elapsed() > PATIENCE {
                return Err(error.context(format!("no write has succeeded for {PATIENCE:?}")));
            }
            self.routes.clear();
            std::thread::sleep(RETRY_DELAY);
        }
    }

    fn find_routes(&mut self) -> Result<()> {
        if !self.routes.is_empty() {
            return Ok(());
        }
        let status = self.admin.status()?;
        let newest = status.nodes.iter().max_by_key(|node| node.map_version);
        let node = newest.and_then(|node| status.address_of(node.id)).context("no node is up")?;
        let listing = connect(self.admin, &node, TIMEOUT)?.call(&["CLUSTER", "SLOTS"])?;
        let mut routes = vec![None; SLOT_COUNT];
        for range in slot_ranges(&listing, &node).unwrap_or_default() {
            routes[range.slots].fill(Some(Arc::from(range.active)));
        }
        self.routes = Option::from_iter(routes).context("some slots have no active")?;
        Ok(())
    }

    /// Keeps the units that must be sent again.
    fn send_units(&mut self) -> Result<(), Failure> {
        let mut shares = BTreeMap::<_, Vec<Unit>>::new();
        for unit in self.units.drain(..) {
            shares.entry(Arc::clone(&self.routes[usize::from(unit.slot)])).or_default().push(unit);
        }
        let (mut failure, mut bytes, mut sent) = (None, Vec::new(), Vec::new());
        for (node, units) in shares {
            bytes.clear();
            units.iter().for_each(|it| bytes.extend_from_slice(&self.requests[it.bytes.clone()]));
            sent.push((self.use_connection(&node, |it| it.send_raw(&bytes)), node, units));
        }
        for (sending, node, units) in sent {
            let mut is_connected = sending.map_err(|error| failure = Some(error)).is_ok();
            for unit in units {
                let mut is_done = is_connected;
                for _ in 0..unit.commands {
                    if !is_connected {
                        break;
                    }
                    let reply = self.use_connection(&node, Connection::receive);
                    is_connected = reply.is_ok();
                    match reply.and_then(|reply| judge(reply, &node)) {
                        Ok(_) => {}
                        Err(error @ Failure::Final(_)) => return Err(error),
                        Err(error) => (is_done, failure) = (false, Some(error)),
                    }
                }
                self.units.extend((!is_done).then_some(unit));
            }
        }
        failure.map_or(Ok(()), Err)
    }

    fn use_connection<T>(
        &mut self,
        node: &Arc<str>,
        action: impl FnOnce(&mut Connection<Stream>) -> std::io::Result<T>,
    ) -> Result<T, Failure> {
        let attempt = || {
            if let Some(connection) = self.connections.get_mut(node) {
                return Ok(action(connection)?);
            }
            let connection = connect(self.admin, node, TIMEOUT)?;
            anyhow::Ok(action(self.connections.entry(Arc::clone(node)).or_insert(connection))?)
        };
        attempt().map_err(|error| {
            self.connections.remove(node);
            Failure::Passing(error.context(format!("no answer from {node}")))
        })
    }
}

fn judge(reply: OwnedReply, node: &str) -> Result<OwnedReply, Failure> {
    let Value::Error(text) = &reply else { return Ok(reply) };
    let error = anyhow!("{node} answered \"{}\"", text.escape_ascii());
    match PASSING_ERRORS.iter().any(|code| text.starts_with(code.as_bytes())) {
        true => Err(Failure::Passing(error)),
        false => Err(Failure::Final(error)),
    }
}

/// As the commands take it.
fn deadline(time: UnixMillis, digits: &mut itoa::Buffer) -> &[u8] {
    digits.format(time.clamp(1, i64::MAX as u64)).as_bytes()
}

/// Counts a cluster's keys, at a moment when no partition changes hands.
pub fn count_keys(admin: &Admin) -> Result<i64> {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        match count_keys_once(admin) {
            Err(_) if Instant::now() < deadline => std::thread::sleep(RETRY_DELAY),
            result => return result.context("cannot count the cluster's keys"),
        }
    }
}

fn count_keys_once(admin: &Admin) -> Result<i64> {
    let (before, mut keys, mut actives) = (admin.status()?, 0, 0);
    for node in before.nodes.iter().filter(|node| node.actives > 0) {
        let address = before.address_of(node.id).context("a node is not in the map")?;
        let reply = connect(admin, &address, TIMEOUT)?.call(&["DBSIZE"])?;
        keys += reply.as_integer().with_context(|| format!("{address} is not ready"))?;
        actives += node.actives as usize * usize::from(node.map_version == before.map_version);
    }
    if actives == 0 || actives != before.partitions {
        bail!("not every partition has an active; see `braidstream status`");
    } else if admin.status()?.map_version != before.map_version {
        bail!("partitions are changing hands");
    }
    Ok(keys)
}
