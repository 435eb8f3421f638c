//! Clients that contend for a few keys, and send to the wrong nodes as well as the right ones.

use anyhow::{Result, ensure};
use braidstream_node::{
    Answer, Chains, Refusal, Request, RequestBatch, ShardInput, Ticket, shard_of,
};
use braidstream_replication::{Millis, NodeId, PartitionId};
use braidstream_seats::Database;
use braidstream_seats::Tag;
use braidstream_seats::commands::{Transaction, encode, lookup};
use braidstream_seats::port::slots_of;
use braidstream_seats::resp::{ArgsBuf, Protocol};

use crate::check::{
    COUNTER, Client, Command, FIELDS, KEYS, LIST, Lifetime, Operation, SORTED_SET, Value,
    members_of, words,
};
use crate::coverage::Reached;
use crate::gateway::RELAY;
use crate::machine::{Process, ProcessEvent};
use crate::memory::FILLER_BYTES;
use crate::scenario::Reply;
use crate::world::{Event, World};

/// One of these fills a snapshot's chunk.
const LARGE_VALUE_BYTES: usize = braidstream_replication::SNAPSHOT_CHUNK_BYTES;
/// Collections stay about this small, so that they fit in the smallest memory.
const MAX_MEMBERS: usize = 6;
/// How long after the node's `answer_limit` a reply may come. In production that makes 2 s.
const REPLY_SLACK: Millis = 250;
/// All replies together may take this many times what one client's may.
const CLIENT_SHARES: usize = 4;

impl<const DURABLE: bool> Process<DURABLE> {
    fn chains_of(&mut self, client: Client) -> &mut Chains {
        self.chains.entry(client).or_insert_with(|| Chains::new(0))
    }
}

impl<const DURABLE: bool> World<DURABLE> {
    pub fn send_random_requests(&mut self) -> Result<()> {
        let partition = self.dice.index(self.shape.partitions) as PartitionId;
        let assignment = self.control.map.assignment(partition).expect("it is in range");
        let thinks_it_is_active = |&node: &NodeId| {
            self.machines[node as usize]
                .node()
                .is_some_and(|it| it.replicator().is_active(partition))
        };
        let actives: Vec<NodeId> = self.node_ids().filter(thinks_it_is_active).collect();
        let (node, stale_percent) = match self.dice.up_to(9) {
            0..7 if !actives.is_empty() => (self.dice.pick(&actives), 5),
            0..9 => (self.dice.pick(&assignment.holders()), 60),
            _ => (self.dice.index(self.machines.len()) as NodeId, 30),
        };
        let is_deposed = assignment.active.is_some_and(|active| active.node != node);
        let kind = Reached::RequestsToDeposedActives;
        self.coverage.count_if(is_deposed && actives.contains(&node), kind);
        let is_cut_off = self.now < self.machines[node as usize].control_is_cut_until;
        let only_reads = is_cut_off && self.shape.only_reads_when_cut_off;
        let places = if self.shape.has_collections { SORTED_SET + 1 } else { KEYS.len() };
        let mut pipeline = Vec::new();
        for _ in 0..self.dice.pick(&[1, 1, 1, 2, 4]) {
            let other = self.dice.index(self.shape.partitions) as PartitionId;
            let partition = if self.dice.percent(10) { other } else { partition };
            let is_stale = self.dice.percent(stale_percent);
            let commands = match self.dice.up_to(9) {
                _ if is_stale || only_reads => (0..places).map(Command::Get).collect(),
                0 => self.draw_transaction(partition),
                _ => vec![self.draw_command(partition)],
            };
            pipeline.push((partition, commands, is_stale));
        }
        let connection = self.dice.index(self.shape.connections);
        if self.shape.has_gateway && self.dice.percent(50) {
            self.send_to_gateway(connection as u32, pipeline)?;
        } else {
            self.send_requests(node, ((connection % 2) as u8, (connection / 2) as u32), pipeline)?;
        }
        if actives.contains(&node) && self.dice.percent(self.shape.ambush_percent / 5) {
            let delay = self.dice.up_to(2 * self.shape.network_delay);
            self.schedule(delay, Event::Ambush(partition));
        }
        Ok(())
    }

    /// Takes a seat in each partition that the node thinks it is the active of, freeing it first.
    pub fn send_holds_to(&mut self, node: NodeId, is_absolute: bool) -> Result<()> {
        let mut pipeline = Vec::new();
        for partition in self.partition_ids() {
            if self.machine(node).node().is_some_and(|it| it.replicator().is_active(partition)) {
                let (key, millis) = (self.dice.index(COUNTER), 150 + self.dice.up_to(500));
                let lifetime = self.lifetime(millis, is_absolute);
                let commands = self.retake(partition, key, lifetime).collect();
                pipeline.push((partition, commands, false));
            }
        }
        self.send_requests(node, (0, 0), pipeline)
    }

    fn lifetime(&self, millis: Millis, is_absolute: bool) -> Lifetime {
        match is_absolute {
            true => Lifetime::Until(self.history.holds.unix_time(self.now) + millis),
            false => Lifetime::For(millis),
        }
    }

    /// Commands that release a seat, if it is held, and hold it again.
    pub fn retake(
        &mut self,
        partition: PartitionId,
        key: usize,
        lifetime: Lifetime,
    ) -> impl Iterator<Item = Command> + use<DURABLE> {
        let held = self.ledgers[usize::from(partition)].latest_state()[key].clone();
        let release = held.map(|item| Command::Release { key, expected: item.value });
        let value = format!("v{}", self.history.next_serial()).into_bytes().into();
        release.into_iter().chain([Command::Hold { key, value, lifetime }])
    }

    /// A value that no other request has, padded to `bytes` with noise.
    pub fn draw_value(&mut self, bytes: usize) -> Value {
        let mut value = format!("v{}", self.history.next_serial()).into_bytes();
        let mut noise = vec![0; bytes.saturating_sub(value.len())];
        self.dice.fill(&mut noise);
        // The checks split replies into lines, so the noise must not look like the protocol.
        value.extend(noise.iter().map(|byte| byte | 0x80));
        value.into()
    }

    fn draw_command(&mut self, partition: PartitionId) -> Command {
        if self.shape.has_collections && self.dice.percent(50) {
            return self.draw_collection_command(partition);
        }
        let key = self.dice.index(COUNTER);
        let mut value = format!("v{}", self.history.next_serial()).into_bytes();
        if self.shape.has_large_values && self.dice.percent(20) {
            value.resize(LARGE_VALUE_BYTES, b'.');
        }
        let value = Value::from(value);
        let held = self.ledgers[usize::from(partition)].latest_state()[key].as_ref();
        let expected = held.map_or(&value, |item| &item.value).clone();
        match self.dice.up_to(11) {
            0..3 if self.shape.has_memory_limits() && self.dice.percent(70) => {
                let lifetime = Lifetime::For(self.dice.pick(&[500, 3_000, 3_600_000, 3_600_000]));
                Command::Hold { key, value: self.draw_value(FILLER_BYTES), lifetime }
            }
            0..3 => {
                let millis = 1 + self.dice.spread(&[20, 200, 1_500]);
                let is_absolute = self.dice.percent(25);
                Command::Hold { key, value, lifetime: self.lifetime(millis, is_absolute) }
            }
            3 => Command::Swap { key, expected, value },
            4..6 => Command::Release { key, expected },
            6..9 => Command::Increment,
            _ => Command::Get(self.dice.index(KEYS.len())),
        }
    }

    fn draw_transaction(&mut self, partition: PartitionId) -> Vec<Command> {
        let mut commands = Vec::from_iter((0..3).map(|_| self.draw_command(partition)));
        // A hold that its own transaction takes back would show in no state, and pass for one that ended early.
        commands.sort_by_key(|it| !matches!(it, Command::Pop(key) if FIELDS.contains(key)));
        commands
    }

    fn draw_collection_command(&mut self, partition: PartitionId) -> Command {
        let (field, value) = (FIELDS.start + self.dice.index(FIELDS.len()), self.draw_value(0));
        let key = self.dice.pick(&[field, field, LIST, SORTED_SET]);
        let item = self.ledgers[usize::from(partition)].latest_state()[key].as_ref();
        let has_room = members_of(item).len() < MAX_MEMBERS;
        match self.dice.up_to(9) {
            0..5 if key == field => {
                let millis = 1 + self.dice.spread(&[20, 200, 1_500]);
                let is_absolute = self.dice.percent(25);
                Command::Hold { key, value, lifetime: self.lifetime(millis, is_absolute) }
            }
            0..5 if has_room => Command::Push { key, value },
            0..8 => Command::Pop(key),
            _ => Command::Get(key),
        }
    }

    /// Sends a pipeline, unless nothing is listening on the node. Each request has its partition,
    /// and whether it may be a stale read.
    pub fn send_requests(
        &mut self,
        node: NodeId,
        client: Client,
        pipeline: Vec<(PartitionId, Vec<Command>, bool)>,
    ) -> Result<()> {
        self.with_process(node, |world, process| {
            let mut batches: Vec<_> =
                process.shards.iter().map(|_| RequestBatch::default()).collect();
            for (partition, commands, is_stale) in pipeline {
                let mut program = Vec::new();
                let may_write = encode_program(&commands, &mut program);
                let operation = world.operation((node, client), partition, commands, is_stale);
                let ticket = world.history.begin(operation);
                let request = Request {
                    allows_stale: is_stale,
                    chain: Some(process.chains_of(client).current(partition)),
                    ..request_for(ticket, (partition, world.shape.partitions), may_write)
                };
                batches[shard_of(partition, process.shards.len())].push(request, &program);
                trace!(world, "request {}: {:?}", ticket.sequence, world.history.operation(ticket));
            }
            for (shard, mut batch) in batches.into_iter().enumerate().filter(|it| !it.1.is_empty())
            {
                batch.arrived_at = world.uptime(process);
                world.send_to_shard(process, shard, ShardInput::Requests(batch));
            }
            Ok(())
        })
    }

    pub fn operation(
        &self,
        (node, client): (NodeId, Client),
        partition: PartitionId,
        commands: Vec<Command>,
        is_stale: bool,
    ) -> Operation {
        let (machine, ledger) =
            (&self.machines[node as usize], &self.ledgers[usize::from(partition)]);
        let limit = self.now.max(machine.clock.frozen_until()) + self.shape.node.answer_limit;
        Operation {
            node,
            client,
            partition,
            commands,
            is_stale,
            floor: if is_stale { ledger.shown[node as usize] } else { ledger.commit() },
            ceiling: u64::MAX,
            sent_at: self.now,
            deadline: limit.max(machine.stopped_until(shard_of(partition, self.shape.node.shards)))
                + REPLY_SLACK,
            was_evaluated: false,
            pipeline: 0,
        }
    }

    pub fn take_answers(
        &mut self,
        process: &mut Process<DURABLE>,
        answers: Vec<Answer>,
    ) -> Result<()> {
        for Answer { request: request @ Request { ticket, .. }, outcome } in answers {
            if ticket.thread == RELAY {
                self.relay_answer(process.id.node, &process.map, Answer { request, outcome });
                continue;
            }
            if let Err(refusal) = outcome {
                // A pipeline is started as it arrives, so the port has none of it left to refuse.
                let chains = process.chains_of((ticket.thread, ticket.connection));
                chains.note_refusal(request, refusal);
                chains.note_arrived(0);
            }
            let reply = outcome.as_ref().map(|reply| &reply.bytes[..]).map_err(|&refusal| refusal);
            let shown = reply.map(|bytes| bytes[..bytes.len().min(120)].escape_ascii());
            trace!(self, "reply {}: {:?}", ticket.sequence, shown.map(|it| it.to_string()));
            self.add_to_fingerprint(reply.unwrap_or_default());
            let is_failure = matches!(
                reply,
                Err(Refusal::Ambiguous
                    | Refusal::Unavailable
                    | Refusal::TimeInDoubt
                    | Refusal::Overloaded)
            );
            ensure!(
                !(is_failure && self.shape.is_gentle),
                "request {} failed under {:?}, which clients must not notice",
                ticket.sequence,
                self.shape.faults
            );
            let is_out_of_memory = reply == Err(Refusal::Full);
            if let Some(replies) = &mut self.replies {
                let &Operation { client, partition, sent_at, .. } = self.history.operation(ticket);
                let (latency, refusal) =
                    (self.now - sent_at, reply.err().filter(|_| !is_out_of_memory));
                replies.push(Reply {
                    client,
                    partition,
                    sent_at,
                    latency,
                    refusal,
                    is_out_of_memory,
                });
            }
            if reply.is_ok() || is_out_of_memory {
                self.check_fullness(ticket, is_out_of_memory)?;
            }
            if reply == Err(Refusal::CopyFailed) {
                let node = self.history.operation(ticket).node;
                ensure!(
                    self.machine(node).disk.has_read_corruption(),
                    "an intact copy refuses as failed"
                );
            }
            self.history.end(ticket, reply, self.now, &mut self.ledgers, &mut self.coverage)?;
            let Ok(reply) = outcome else { continue };
            let is_large = reply.bytes.len() > self.shape.node.large_reply_bytes;
            ensure!(reply.reservation.is_some() == is_large, "a large reply has no memory (I4)");
            if let Some(reservation) = reply.reservation {
                self.coverage.count(Reached::ReservedReplies);
                process.unread.push_back(reservation);
                let limit = CLIENT_SHARES * self.shape.node.client_reply_bytes;
                let fits = process.budgets.replies.reserved_bytes() <= limit;
                ensure!(fits || process.unread.len() == 1, "replies take too much memory (I4)");
                let delay = self.dice.spread(&[0, self.shape.read_delay]);
                self.schedule(delay, Event::Process(process.id, ProcessEvent::ReadReply));
            }
        }
        Ok(())
    }
}

pub fn request_for(
    ticket: Ticket,
    (partition, partitions): (PartitionId, usize),
    may_write: bool,
) -> Request {
    let slot = *slots_of(partition, partitions).start();
    let tag = Tag { slot, protocol: Protocol::Resp2, database: Database::ZERO }.into();
    Request {
        ticket,
        partition,
        may_write,
        allows_stale: false,
        is_keyless: false,
        chain: None,
        tag,
    }
}

/// Several commands make a transaction. Returns whether it may write.
pub fn encode_program(commands: &[Command], program: &mut Vec<u8>) -> bool {
    let mut transaction = Transaction::default();
    for command in commands {
        let words: ArgsBuf = words(command).into_iter().collect();
        let spec = lookup(&words.args()[0]).expect("the command exists");
        if commands.len() == 1 {
            return encode::command(spec, words.args(), None, program).expect("it is valid").writes;
        }
        transaction.queue(spec, words.args(), None).expect("it is valid");
    }
    transaction.finish(program).expect("it is valid").writes
}
