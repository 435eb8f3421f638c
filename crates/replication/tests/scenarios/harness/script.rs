//! The steps that scenarios are made of, and the questions that they ask.

use braidstream_replication::wire::{Data, Record, StreamId, put_data};
use braidstream_replication::{
    Admission, Appointment, Assignment, FIRST_OBSERVER_ID, LinkStatus, NodeId, PartitionId,
    Position, Progress, Report, Seqno,
};

use super::{Cluster, Message, Sent};

impl Cluster {
    /// Changes an entry of the map, and tells the nodes.
    pub fn edit(&mut self, partition: PartitionId, change: impl FnOnce(&mut Assignment)) {
        change(&mut self.map[usize::from(partition)]);
        let informed = self.nodes.iter().filter(|node| node.is_running && !node.is_uninformed);
        for node in informed.map(|node| node.identity.node).collect::<Vec<_>>() {
            self.inform(node);
        }
    }

    pub fn inform(&mut self, node: NodeId) {
        self.node(node).is_uninformed = false;
        for (partition, mut entry) in self.partitions().zip(self.map.clone()) {
            if node >= FIRST_OBSERVER_ID {
                entry.learners = [node].into_iter().collect();
            }
            self.node(node).replicator.assign(partition, &entry);
        }
    }

    pub fn raise_epoch(&mut self, partition: PartitionId) {
        self.edit(partition, |entry| {
            entry.epoch += 1;
            (entry.active, entry.handover_to) = (None, None);
        });
    }

    pub fn appoint(&mut self, partition: PartitionId, node: NodeId) {
        let incarnation = self.node(node).identity.incarnation;
        self.edit(partition, |entry| entry.active = Some(Appointment { node, incarnation }));
    }

    /// The node's answer in the current election.
    pub fn answer(&self, node: NodeId, partition: PartitionId) -> Option<Position> {
        let node = self.nodes.iter().find(|it| it.identity.node == node)?;
        match *node.reports.get(&partition)? {
            Report::Position(epoch, position) => {
                (epoch == self.map[usize::from(partition)].epoch).then_some(position)
            }
            Report::Progress(..) => None,
        }
    }

    /// Appoints the voter with the highest position, or the first of equals, and returns it.
    #[track_caller]
    pub fn elect(&mut self, partition: PartitionId, voters: &[NodeId]) -> NodeId {
        self.raise_epoch(partition);
        self.run_until(|it| voters.iter().all(|&node| it.answer(node, partition).is_some()));
        let rank = |node: &&NodeId| self.answer(**node, partition).unwrap().rank();
        let winner = *voters.iter().rev().max_by_key(rank).unwrap();
        self.appoint(partition, winner);
        winner
    }

    fn active(&self, partition: PartitionId) -> NodeId {
        self.map[usize::from(partition)].active.map_or(0, |active| active.node)
    }

    pub fn is_open(&self, partition: PartitionId) -> bool {
        matches!(self.on(self.active(partition)).admission(partition), Admission::Open(_))
    }

    #[track_caller]
    pub fn propose(&mut self, partition: PartitionId, change: &str) -> Seqno {
        self.run_until(|it| it.is_open(partition));
        self.node(self.active(partition)).replicator.propose(partition, change.as_bytes())
    }

    #[track_caller]
    pub fn commit(&mut self, partition: PartitionId, change: &str) -> Seqno {
        let seqno = self.propose(partition, change);
        self.run_until(|it| it.on(it.active(partition)).commit(partition) >= seqno);
        seqno
    }

    /// Commits more than the active keeps in memory, so that a copy that is away needs a snapshot.
    pub fn overflow_memory(&mut self, partition: PartitionId) {
        for key in 0..40 {
            self.commit(partition, &format!("k{key:02}={}", "v".repeat(100)));
        }
        self.run(100);
    }

    /// Waits until every running holder is in step, and checks that they are all alike.
    #[track_caller]
    pub fn settle(&mut self) {
        let running = self.nodes.iter().filter(|node| node.is_running);
        let running: Vec<_> = running.map(|node| node.identity.node).collect();
        for partition in self.partitions() {
            let (active, mut holders) =
                (self.active(partition), self.map[usize::from(partition)].holders());
            holders.retain(|node| running.contains(node));
            self.run_until(|it| {
                let in_step = it.progress(partition).in_step;
                let last = it.position(active, partition).seqno;
                holders.iter().all(|n| in_step.contains(n) && it.on(*n).commit(partition) == last)
            });
            for node in holders {
                assert_eq!(self.text(node, partition), self.text(active, partition));
                assert_eq!(self.on(node).history(partition), self.on(active).history(partition));
            }
        }
    }

    pub fn text(&self, node: NodeId, partition: PartitionId) -> String {
        self.on(node).state(partition).text()
    }

    pub fn position(&self, node: NodeId, partition: PartitionId) -> Position {
        self.on(node).copy_status(partition).position
    }

    pub fn progress(&self, partition: PartitionId) -> Progress {
        self.on(self.active(partition)).copy_status(partition).progress.unwrap()
    }

    pub fn link(&self, node: NodeId, peer: NodeId) -> LinkStatus {
        self.on(node).link_statuses().into_iter().find(|link| link.peer == peer).unwrap()
    }

    pub fn sent(&self, from: NodeId, to: NodeId) -> impl DoubleEndedIterator<Item = &Sent> {
        self.transcript.iter().filter(move |sent| (sent.from, sent.to) == (from, to))
    }

    pub fn count(&self, from: NodeId, to: NodeId, message: Message) -> usize {
        self.sent(from, to).filter(|sent| sent.message == message).count()
    }

    /// The stream that `consumer` opened last.
    pub fn stream(&self, consumer: NodeId, partition: PartitionId) -> StreamId {
        let opens = self.transcript.iter().filter(|sent| sent.message == Message::Open);
        opens.rev().find(|it| (it.from, it.partition) == (consumer, partition)).unwrap().stream
    }

    /// Sends `consumer` a batch, on its stream, that its active did not make.
    pub fn forge_changes(
        &mut self,
        consumer: NodeId,
        partition: PartitionId,
        (after, commit): (Seqno, Seqno),
        records: &[Record],
    ) {
        let (stream, mut bytes) = (self.stream(consumer, partition), Vec::new());
        records.iter().for_each(|record| record.put(&mut bytes));
        self.forge(self.active(partition), consumer, |out| {
            put_data(out, partition, stream, &Data::Changes { after, commit, records: &bytes });
        });
    }

    /// Leaves node 2 with part of a snapshot of partition 0, whose rest is delayed.
    pub fn send_half_a_snapshot(&mut self) {
        self.cut(0, 2);
        self.overflow_memory(0);
        let journaled = self.node(2).disk.len();
        self.connect(0, 2);
        self.run_until(|it| it.count(0, 2, Message::SnapshotChunk) > 10);
        assert!(self.node(2).disk.len() > journaled + 500, "some chunks are on its disk");
        self.wire(0, 2).is_delayed = true;
        assert_eq!(self.count(0, 2, Message::SnapshotEnd), 0);
    }
}
