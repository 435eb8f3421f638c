//! What each stream of one connection went through, and where a node broke rule S4.

use std::collections::BTreeMap;
use std::time::Instant;

use braidstream_replication::codec::Reader;
use braidstream_replication::wire::{
    Data, Direction, EndReason, Fragment, Part, Reassembly, StreamId, ToConsumer, ToProducer,
};
use braidstream_replication::{NodeId, PartitionId, Seqno};

/// The most that a few numbers in a row take, such as a part's header.
const HEAD_BYTES: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Undecodable,
    NeverOpened,
    IdReused,
    SecondAccept,
    DataBeforeAccept,
    SecondEnd,
    SentAfterEnd,
    SentAfterClose,
    /// Other data came before a part's last fragment.
    DataAmongFragments,
}

#[derive(Clone, Debug)]
pub struct StreamTrace {
    pub consumer: NodeId,
    pub id: StreamId,
    pub partition: PartitionId,
    pub opened_at: Instant,
    pub is_accepted: bool,
    /// The reason that the consumer gave, if it closed the stream.
    pub close: Option<EndReason>,
    pub end: Option<(EndReason, Seqno)>,
    pub data_bytes: u64,
    /// The `since` of each snapshot, which is 0 for a full copy.
    pub snapshots: Vec<Seqno>,
    /// The length of a part whose last fragment has yet to come, and what has come of it.
    unfinished: Option<(usize, Vec<u8>)>,
}

/// Give it the parts that the two ends sent, each end's in order.
#[derive(Clone, Debug, Default)]
pub struct Trace {
    streams: BTreeMap<(NodeId, StreamId), StreamTrace>,
    /// For each consumer.
    reassemblies: BTreeMap<NodeId, Reassembly>,
    faults: Vec<(Fault, PartitionId, StreamId)>,
}

impl Trace {
    pub fn record(&mut self, from: NodeId, to: NodeId, part: Part) {
        let result = match part.direction() {
            Direction::Link => Ok(()),
            Direction::ToProducer => self.record_from_consumer(from, part),
            Direction::ToConsumer => self.record_from_producer(to, part),
            Direction::Data => self.record_data(to, part),
        };
        self.faults.extend(result.err().map(|fault| (fault, part.partition, part.stream)));
    }

    pub fn faults(&self) -> &[(Fault, PartitionId, StreamId)] {
        &self.faults
    }

    /// For each consumer, in the order of their opening.
    pub fn streams(&self) -> impl DoubleEndedIterator<Item = &StreamTrace> {
        self.streams.values()
    }

    /// The streams that have had no end message.
    pub fn unended(&self) -> impl Iterator<Item = &StreamTrace> {
        self.streams().filter(|stream| stream.end.is_none())
    }

    fn stream(&mut self, consumer: NodeId, part: Part) -> Result<&mut StreamTrace, Fault> {
        let stream = self.streams.get_mut(&(consumer, part.stream));
        stream.filter(|stream| stream.partition == part.partition).ok_or(Fault::NeverOpened)
    }

    fn record_from_consumer(&mut self, consumer: NodeId, part: Part) -> Result<(), Fault> {
        if ToProducer::is_open(part) {
            return self.record_open(consumer, part);
        }
        let stream = self.stream(consumer, part)?;
        // An acknowledgement or a close may cross the end, but nothing follows a close.
        if stream.close.is_some() {
            return Err(Fault::SentAfterClose);
        }
        if let ToProducer::Close(reason) = ToProducer::read(part).or(Err(Fault::Undecodable))? {
            stream.close = Some(reason);
        }
        Ok(())
    }

    fn record_open(&mut self, consumer: NodeId, part: Part) -> Result<(), Fault> {
        let key = (consumer, part.stream);
        if part.stream == 0 || self.streams.range(key..=(consumer, StreamId::MAX)).next().is_some()
        {
            return Err(Fault::IdReused);
        }
        let stream = StreamTrace {
            consumer,
            id: part.stream,
            partition: part.partition,
            opened_at: Instant::now(),
            is_accepted: false,
            close: None,
            end: None,
            data_bytes: 0,
            snapshots: Vec::new(),
            unfinished: None,
        };
        self.streams.insert(key, stream);
        Ok(())
    }

    fn record_from_producer(&mut self, consumer: NodeId, part: Part) -> Result<(), Fault> {
        let stream = self.stream(consumer, part)?;
        match ToConsumer::read(part).or(Err(Fault::Undecodable))? {
            ToConsumer::End { .. } if stream.end.is_some() => return Err(Fault::SecondEnd),
            ToConsumer::End { reason, seqno } => {
                stream.end = Some((reason, seqno));
                if let Some((length, bytes)) = stream.unfinished.take() {
                    stream.record_cut_short(length, &bytes)?;
                }
            }
            ToConsumer::Accept { .. } if stream.end.is_some() => return Err(Fault::SentAfterEnd),
            ToConsumer::Accept { .. } if stream.is_accepted => return Err(Fault::SecondAccept),
            ToConsumer::Accept { .. } => stream.is_accepted = true,
        }
        Ok(())
    }

    fn record_data(&mut self, consumer: NodeId, part: Part) -> Result<(), Fault> {
        let stream = self.stream(consumer, part)?;
        if stream.end.is_some() {
            return Err(Fault::SentAfterEnd);
        }
        if !stream.is_accepted {
            return Err(Fault::DataBeforeAccept);
        }
        let fragment = Fragment::read(part).or(Err(Fault::Undecodable))?;
        if stream.unfinished.is_some() && fragment.is_none_or(|it| it.offset == 0) {
            return Err(Fault::DataAmongFragments);
        }
        let Some(fragment) = fragment else { return stream.record_whole(part) };
        let reassembly = self.reassemblies.entry(consumer).or_default();
        let whole = reassembly.add((part.partition, part.stream), fragment);
        let (whole, stream) = (whole.or(Err(Fault::Undecodable))?, self.stream(consumer, part)?);
        let Some(whole) = whole else {
            stream.unfinished.get_or_insert((fragment.length, Vec::new())).1.extend(fragment.bytes);
            return Ok(());
        };
        stream.unfinished = None;
        stream.record_whole(whole.read().or(Err(Fault::Undecodable))?.0)
    }
}

impl StreamTrace {
    /// The bytes must be able to begin a data message of this stream and this length.
    fn record_cut_short(&mut self, length: usize, bytes: &[u8]) -> Result<(), Fault> {
        let require = |is_sound: bool| is_sound.then_some(()).ok_or(Fault::Undecodable);
        let (kind, mut reader) = (bytes[0], Reader(&bytes[1..]));
        // Each kind that has a body can have this one.
        let sample = Data::read(kind, &[0; 3]).or(Err(Fault::Undecodable))?;
        let [Ok(partition), Ok(id), Ok(body_length)] = [(); 3].map(|()| reader.varint()) else {
            return require(bytes.len() < HEAD_BYTES);
        };
        let body = reader.rest();
        let whole_body = (body.len() + length - bytes.len()) as u64;
        require((partition, id, body_length) == (self.partition.into(), self.id, whole_body))?;
        self.data_bytes += body.len() as u64;
        let is_readable = Data::read(kind, body).is_ok();
        if let Data::SnapshotStart { .. } = sample {
            self.snapshots.extend(Reader(body).varint());
            // Only this kind shows its own end, which cannot have come.
            return require(!is_readable);
        }
        require(is_readable || body.len() < HEAD_BYTES)
    }

    fn record_whole(&mut self, part: Part) -> Result<(), Fault> {
        self.data_bytes += part.body.len() as u64;
        let data = Data::read(part.kind, part.body).or(Err(Fault::Undecodable))?;
        if let Data::SnapshotStart { since, .. } = data {
            self.snapshots.push(since);
        }
        Ok(())
    }
}
