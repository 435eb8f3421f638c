//! Sends commands to their actives until each has succeeded.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use braidstream_runtime::admin::{Admin, Stream};

use super::{RETRY_DELAY, TIMEOUT, connect};
use crate::resp::{Connection, OwnedReply, SLOT_COUNT, Value, key_slot, slot_ranges, write};

const STALL_TIMEOUT: Duration = Duration::from_secs(60);
const PASSING_ERRORS: [&str; 6] =
    ["MOVED", "TRYAGAIN", "UNAVAILABLE", "AMBIGUOUS", "CLUSTERDOWN", "LOADING"];

/// A command may take effect more than once, and at any later time.
pub struct Pipeline<'a> {
    admin: &'a Admin,
    /// How long to go on while no command succeeds.
    pub stall_timeout: Duration,
    /// Each slot's active, or nothing if that is in doubt.
    routes: Vec<Arc<str>>,
    connections: BTreeMap<Arc<str>, Connection<Stream>>,
    requests: Vec<u8>,
    unanswered: Vec<Command>,
}

struct Command {
    index: usize,
    slot: u16,
    bytes: Range<usize>,
}

/// Takes a command's slot, reply and bytes. Returns whether it has changed those, to be sent again.
pub type Amend<'a> = dyn FnMut(u16, &OwnedReply, &mut [u8]) -> bool + 'a;

enum Failure {
    Passing(anyhow::Error),
    Final(anyhow::Error),
}

impl<'a> Pipeline<'a> {
    pub fn new(admin: &'a Admin) -> Self {
        Self {
            admin,
            stall_timeout: STALL_TIMEOUT,
            routes: Vec::new(),
            connections: BTreeMap::new(),
            requests: Vec::new(),
            unanswered: Vec::new(),
        }
    }

    /// Queues a command whose key is word 1.
    pub fn push(&mut self, words: &[&[u8]]) {
        self.push_with(key_slot(words[1]), |out| write::request(out, words));
    }

    pub fn push_with(&mut self, slot: u16, encode: impl FnOnce(&mut Vec<u8>)) {
        let (index, start) = (self.unanswered.len(), self.requests.len());
        encode(&mut self.requests);
        self.unanswered.push(Command { index, slot, bytes: start..self.requests.len() });
    }

    pub fn queued_commands(&self) -> usize {
        self.unanswered.len()
    }

    pub fn queued_bytes(&self) -> usize {
        self.requests.len()
    }

    /// Sends one command by itself.
    pub fn call(&mut self, words: &[&[u8]]) -> Result<OwnedReply> {
        self.push(words);
        Ok(self.send()?.pop().expect("each command has a reply"))
    }

    /// The replies to the queued commands, in their order. After an error, drop the pipeline.
    pub fn send(&mut self) -> Result<Vec<OwnedReply>> {
        self.send_amending(&mut |_, _, _| false)
    }

    pub fn send_amending(&mut self, amend: &mut Amend) -> Result<Vec<OwnedReply>> {
        let mut replies = vec![Value::Null; self.unanswered.len()];
        let mut progress = (self.unanswered.len(), Instant::now());
        while !self.unanswered.is_empty() {
            let routed = self.find_routes().map_err(Failure::Passing);
            let error = match routed.and_then(|()| self.send_once(&mut replies, amend)) {
                Ok(()) => continue,
                Err(Failure::Final(error)) => return Err(error),
                Err(Failure::Passing(error)) => error,
            };
            if self.unanswered.len() < progress.0 {
                progress = (self.unanswered.len(), Instant::now());
            } else if progress.1.elapsed() > self.stall_timeout {
                return Err(
                    error.context(format!("no write has succeeded for {:?}", self.stall_timeout))
                );
            }
            self.routes.clear();
            std::thread::sleep(RETRY_DELAY);
        }
        self.requests.clear();
        Ok(replies)
    }

    fn find_routes(&mut self) -> Result<()> {
        if !self.routes.is_empty() {
            return Ok(());
        }
        let status = self.admin.status()?;
        // A node without links may have the newest map, but it refuses to list the slots.
        let newest = status.nodes.iter().max_by_key(|node| (node.map_version, !node.outnumbered));
        let node = newest.and_then(|node| status.address_of(node.id)).context("no node is up")?;
        let listing = connect(self.admin, &node, TIMEOUT)?.call(&["CLUSTER", "SLOTS"])?;
        let mut routes = vec![None; SLOT_COUNT];
        for range in slot_ranges(&listing, &node).unwrap_or_default() {
            routes[range.slots].fill(Some(Arc::from(range.active)));
        }
        self.routes = Option::from_iter(routes).context("some slots have no active")?;
        Ok(())
    }

    /// Keeps the commands that must be sent again.
    fn send_once(&mut self, replies: &mut [OwnedReply], amend: &mut Amend) -> Result<(), Failure> {
        let mut shares = BTreeMap::<_, Vec<Command>>::new();
        for command in self.unanswered.drain(..) {
            let node = Arc::clone(&self.routes[usize::from(command.slot)]);
            shares.entry(node).or_default().push(command);
        }
        let (mut failure, mut bytes, mut sent) = (None, Vec::new(), Vec::new());
        for (node, commands) in shares {
            bytes.clear();
            commands
                .iter()
                .for_each(|it| bytes.extend_from_slice(&self.requests[it.bytes.clone()]));
            sent.push((self.use_connection(&node, |it| it.send_raw(&bytes)), node, commands));
        }
        for (sending, node, commands) in sent {
            let mut is_connected = sending.map_err(|error| failure = Some(error)).is_ok();
            for command in commands {
                if is_connected {
                    let reply = self.use_connection(&node, Connection::receive);
                    is_connected = reply.is_ok();
                    match reply.and_then(|reply| judge(reply, &node)) {
                        Ok(reply) => {
                            let request = &mut self.requests[command.bytes.clone()];
                            if !amend(command.slot, &reply, request) {
                                replies[command.index] = reply;
                                continue;
                            }
                        }
                        Err(error @ Failure::Final(_)) => return Err(error),
                        Err(error) => failure = Some(error),
                    }
                }
                self.unanswered.push(command);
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
