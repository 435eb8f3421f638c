//! Clients that contend for a few keys, and send to the wrong nodes as well as the right ones.

use anyhow::Result;
use braidstream_node::Engine;
use braidstream_replication::{Millis, NodeId, PartitionId};
use braidstream_seats::commands::{Transaction, encode, lookup};
use braidstream_seats::port::{Request, RequestBatch, Ticket, slots_of};
use braidstream_seats::resp::{ArgsBuf, Protocol};

use crate::check::{COUNTER, Command, KEYS, Operation, Value};
use crate::coverage::Reached;
use crate::node::Input;
use crate::world::{Event, World};

/// One of these fills a snapshot's chunk.
const LARGE_VALUE_BYTES: usize = braidstream_replication::SNAPSHOT_CHUNK_BYTES;
/// How long after the engine's `answer_limit` a reply may come. In production that makes 2 s.
const REPLY_SLACK: Millis = 250;

impl World {
    pub fn send_random_requests(&mut self) {
        let partition = self.dice.index(self.shape.partitions) as PartitionId;
        let assignment = self.control.map.assignment(partition).expect("it is in range");
        let thinks_it_is_active = |&node: &NodeId| {
            let engine = self.nodes[node as usize].engine();
            engine.is_some_and(|engine| engine.replicator.is_active(partition))
        };
        let actives: Vec<NodeId> = self.node_ids().filter(thinks_it_is_active).collect();
        let (node, stale_percent) = match self.dice.up_to(9) {
            0..7 if !actives.is_empty() => (self.dice.pick(&actives), 5),
            0..9 => (self.dice.pick(&assignment.holders()), 60),
            _ => (self.dice.index(self.nodes.len()) as NodeId, 30),
        };
        let is_deposed = assignment.active.is_some_and(|active| active.node != node);
        let kind = Reached::RequestsToDeposedActives;
        self.coverage.count_if(is_deposed && actives.contains(&node), kind);
        let is_cut_off = self.now < self.nodes[node as usize].control_is_cut_until;
        let only_reads = is_cut_off && self.shape.only_reads_when_cut_off;
        for _ in 0..self.dice.pick(&[1, 1, 1, 2, 4]) {
            let is_stale = self.dice.percent(stale_percent);
            let commands = match self.dice.up_to(9) {
                _ if is_stale || only_reads => (0..KEYS.len()).map(Command::Get).collect(),
                0 => (0..3).map(|_| self.draw_command(partition)).collect(),
                _ => vec![self.draw_command(partition)],
            };
            self.send_request(node, partition, commands, is_stale);
        }
        if actives.contains(&node) && self.dice.percent(self.shape.ambush_percent / 5) {
            let delay = self.dice.up_to(2 * self.shape.network_delay);
            self.schedule(delay, Event::Ambush(partition));
        }
    }

    fn draw_command(&mut self, partition: PartitionId) -> Command {
        let key = self.dice.index(COUNTER);
        let mut value = format!("v{}", self.history.next_serial()).into_bytes();
        if self.shape.has_large_values && self.dice.percent(20) {
            value.resize(LARGE_VALUE_BYTES, b'.');
        }
        let value = Value::from(value);
        let held = self.ledgers[usize::from(partition)].latest_state()[key].as_ref();
        let expected = held.map_or(&value, |item| &item.value).clone();
        match self.dice.up_to(11) {
            0..3 => Command::Hold { key, value, millis: 1 + self.dice.spread(&[20, 200, 1_500]) },
            3 => Command::Swap { key, expected, value },
            4..6 => Command::Release { key, expected },
            6..9 => Command::Increment,
            _ => Command::Get(self.dice.index(KEYS.len())),
        }
    }

    /// `None` if nothing is listening on the node.
    pub fn send_request(
        &mut self,
        node: NodeId,
        partition: PartitionId,
        commands: Vec<Command>,
        stale_read: bool,
    ) -> Option<Ticket> {
        let machine = &mut self.nodes[node as usize];
        let process = machine.process.as_mut().filter(|process| process.running.is_some())?;
        let (ticket, mut program) = (self.history.next_serial(), Vec::new());
        trace!(
            self,
            "request {ticket} to node {node} p{partition} stale={stale_read} {commands:?}"
        );
        let may_write = encode_program(&commands, &mut program);
        let slot = *slots_of(partition, self.shape.partitions).start();
        let mut batch = RequestBatch::default();
        let protocol = Protocol::Resp2;
        batch.push(Request { ticket, slot, protocol, stale_read, may_write }, &program);
        process.inbox.push(Input::Requests(batch, self.now));
        let ledger = &self.ledgers[usize::from(partition)];
        let limit = self.now + self.shape.engine.answer_limit + REPLY_SLACK;
        let operation = Operation {
            node,
            partition,
            commands,
            is_stale: stale_read,
            floor: if stale_read { ledger.shown[node as usize] } else { ledger.commit() },
            sent_at: self.now,
            deadline: limit.max(machine.paused_until + REPLY_SLACK),
            clock_offsets: (machine.clock_offset, machine.clock_offset),
        };
        self.history.begin(ticket, operation);
        let delay = self.dice.up_to(1);
        self.wake(node, self.now + delay);
        Some(ticket)
    }

    pub fn take_replies(&mut self, engine: &mut Engine) -> Result<()> {
        for (ticket, reply) in engine.replies.iter() {
            trace!(self, "reply {ticket}: {}", reply[..reply.len().min(120)].escape_ascii());
            self.add_to_fingerprint(reply);
            let is_failure = reply.starts_with(b"-AMBIGUOUS") || reply.starts_with(b"-TRYAGAIN");
            anyhow::ensure!(
                !(is_failure && self.shape.is_gentle),
                "request {ticket} failed under {:?}, which clients must not notice",
                self.shape.faults
            );
            self.history.end(ticket, reply, self.now, &mut self.ledgers, &mut self.coverage)?;
        }
        engine.replies.clear();
        Ok(())
    }
}

/// Several commands make a transaction. Returns whether it may write.
fn encode_program(commands: &[Command], program: &mut Vec<u8>) -> bool {
    let mut transaction = Transaction::default();
    for command in commands {
        let words: ArgsBuf = command.words().into_iter().collect();
        let spec = lookup(&words.args()[0]).expect("the command exists");
        if commands.len() == 1 {
            return encode::command(spec, words.args(), None, program).expect("it is valid").writes;
        }
        transaction.queue(spec, words.args(), None).expect("it is valid");
    }
    transaction.finish(program).expect("it is valid").writes
}
