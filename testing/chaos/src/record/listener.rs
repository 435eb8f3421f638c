//! A thread for each node subscribes there, and notes the messages and events of the charts.

use std::collections::{HashMap, HashSet};
use std::io::{self, ErrorKind};
use std::sync::MutexGuard;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use braidstream_bench::client::Socket;
use braidstream_seats::resp::{Connection, OwnedReply, Value};

use super::charts::sighting;
use super::probe::PROBE_INTERVAL;
use super::{Run, show};
use crate::history::{Medium, Node, Note, Sighting};

const DIAL_TIMEOUT: Duration = Duration::from_secs(1);
/// How often it writes down what it heard, and follows the sharded channels that have moved.
const ROUND: Duration = Duration::from_millis(200);

#[derive(Default)]
struct Listener {
    is_subscribed: bool,
    is_refused: bool,
    sharded_channels: HashSet<String>,
    sightings: Vec<Sighting>,
    strange: Option<String>,
}

/// The addresses that have refused a subscription, each with whether it has taken one since.
#[derive(Clone, Default)]
pub(super) struct Refusals(HashMap<String, bool>);

impl Refusals {
    fn note(&mut self, address: &str, listener: &Listener) {
        if listener.is_refused {
            self.0.insert(address.into(), false);
        } else if let Some(has_taken) = self.0.get_mut(address) {
            *has_taken |= listener.is_subscribed;
        }
    }

    /// Only a removed node may refuse. A member that is new may have the address of such a node.
    pub(super) fn check_member(&self, address: &str, is_new: bool) -> Result<()> {
        let is_excused = self.0.get(address).is_none_or(|&has_taken| is_new && has_taken);
        ensure!(is_excused, "the member at {address} refused a subscription");
        Ok(())
    }
}

impl Run {
    pub(super) fn refusals(&self) -> MutexGuard<'_, Refusals> {
        self.refusals.lock().expect("no holder panics")
    }

    pub(super) fn listen(&self, node: Node) -> Result<()> {
        while !self.is_over() {
            let mut client = self.client(DIAL_TIMEOUT);
            if let Ok(connection) = client.connection(&self.routes.nodes.name(node)) {
                self.listen_on(connection, node)?;
            }
            std::thread::sleep(PROBE_INTERVAL);
        }
        Ok(())
    }

    /// Returns when the connection breaks.
    fn listen_on(&self, connection: &mut Connection<Socket>, node: Node) -> Result<()> {
        let (witness, mut listener) = (self.next_connection_id(), Listener::default());
        let messages = format!("{}*", self.keys.channel_start());
        let events = format!("__keyspace@0__:{}*", self.keys.receipt_start());
        connection.stream().tcp.set_read_timeout(Some(ROUND))?;
        let mut outcome = connection.send(&["PSUBSCRIBE", &messages, &events]);
        while outcome.is_ok() && !self.is_over() {
            outcome =
                listener.follow(self, node, connection).and_then(|()| listener.hear(connection));
            self.refusals().note(&self.routes.nodes.name(node), &listener);
            let sightings = std::mem::take(&mut listener.sightings);
            if !sightings.is_empty() {
                self.history.note(&Note::Sightings { witness, sightings })?;
            }
        }
        let failure = listener.strange.map(|it| format!("a subscriber on node {node} heard {it}"));
        failure.map_or(Ok(()), |text| self.history.note(&Note::Failure(text)))
    }
}

impl Listener {
    fn follow(&self, run: &Run, node: Node, connection: &mut Connection<Socket>) -> io::Result<()> {
        let copies = run.routes.copies();
        let here = (0..copies.len()).filter(|partition| copies[*partition][0] == node);
        let channels = here.map(|partition| run.keys.channel(partition));
        for channel in channels.filter(|it| !self.sharded_channels.contains(it)) {
            connection.send(&["SSUBSCRIBE", &channel])?;
        }
        // A power loss closes no connection, but the next process resets it.
        connection.send(&["PING"])
    }

    fn hear(&mut self, connection: &mut Connection<Socket>) -> io::Result<()> {
        let started = Instant::now();
        while started.elapsed() < ROUND {
            let message = match connection.receive() {
                Err(it) if it.kind() == ErrorKind::TimedOut => break,
                message => message?,
            };
            if self.understand(&message).is_none() {
                self.strange.get_or_insert_with(|| show(&message));
            }
            // A removed node refuses the subscription, and would answer `PING` as to any client.
            if !self.is_subscribed {
                self.is_refused = true;
                return Err(ErrorKind::ConnectionRefused.into());
            }
        }
        Ok(())
    }

    fn understand(&mut self, message: &OwnedReply) -> Option<()> {
        if let Value::Error(text) = message {
            return super::keys::refusal(text).map(drop);
        }
        let words = Vec::from_iter(message.as_array()?.iter().filter_map(Value::as_str));
        let (medium, name) = match words[..] {
            ["pmessage", _, channel, "set"] => (Medium::KeyEvent, channel),
            ["pmessage", _, _, receipt] => (Medium::Message, receipt),
            ["smessage", _, receipt] => (Medium::ShardMessage, receipt),
            ["ssubscribe", channel] => {
                self.sharded_channels.insert(channel.into());
                return Some(());
            }
            ["sunsubscribe", channel] => {
                return self.sharded_channels.remove(channel).then_some(());
            }
            ["psubscribe", _] => {
                self.is_subscribed = true;
                return Some(());
            }
            ["pong", _] => return Some(()),
            _ => return None,
        };
        self.sightings.push(sighting(medium, name)?);
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_member_is_excused_only_for_a_removed_node_that_had_its_address() {
        let mut refusals = Refusals::default();
        let mut passes_after = |is_refused, is_subscribed| {
            refusals.note("a:1", &Listener { is_refused, is_subscribed, ..Listener::default() });
            [false, true].map(|is_new| refusals.check_member("a:1", is_new).is_ok())
        };
        assert_eq!(passes_after(false, true), [true, true]);
        assert_eq!(passes_after(true, false), [false, false]);
        assert_eq!(passes_after(false, false), [false, false]);
        assert_eq!(passes_after(false, true), [false, true]);
    }
}
