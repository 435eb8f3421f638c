//! One connection as the wire shows it: its streams, their order, and its credit.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use anyhow::{Context, Result, ensure};
use braidstream_replication::codec::Reader;
use braidstream_replication::wire::{
    Data, Direction, EndReason, FRAME_HEADER_BYTES, Fragment, Lane, LinkMessage, Offer, Part,
    Reassembly, StreamId, TimeMessage, ToConsumer, ToProducer,
};
use braidstream_replication::{
    LinkError, LinkStatus, MAX_STRETCH, Millis, NodeId, Replicator, Settings, Side, State,
};

use super::round_trips::RoundTrips;
use super::stream_watch::StreamWatch;
use super::{Ledger, SnapshotWatch};
use crate::coverage::{Coverage, Reached};

/// Its arrays are indexed by side.
pub struct LinkWatch {
    nodes: [NodeId; 2],
    settings: Settings,
    /// What each side produces.
    flows: [Flow; 2],
    round_trips: [RoundTrips; 2],
    /// The side took the other's hello.
    has_shaken_hands: [bool; 2],
    /// The ends that each side's host was told of.
    local_ends: [BTreeSet<(StreamId, Side)>; 2],
}

#[derive(Default)]
struct Flow {
    streams: BTreeMap<StreamId, StreamWatch>,
    spent: u64,
    delivered: u64,
    limit: u64,
    window: u64,
    freed: u64,
    /// Snapshot messages whose credit is not back: where each ends in `spent`, and its size.
    catch_up: VecDeque<(u64, u64)>,
    reassembly: Reassembly,
}

/// What the checks need to know of a frame when it arrives.
#[derive(Default)]
pub struct Contents {
    pub is_hello: bool,
    pub asks_for_rebuild: bool,
    pub tells_time: bool,
    /// The members whose answers it passes on.
    pub collected: Vec<NodeId>,
    opens: Vec<StreamId>,
    data_bytes: u64,
    pongs: usize,
}

/// The order of the messages in a frame (S7).
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Priority {
    Control,
    Live,
    CatchUp,
}

/// Each part, with its size.
fn parts(frame: &[u8]) -> impl Iterator<Item = Result<(Part<'_>, u64)>> {
    let mut reader = Reader(&frame[FRAME_HEADER_BYTES..]);
    std::iter::from_fn(move || {
        let length = Some(reader.0.len()).filter(|&length| length > 0)?;
        let part = Part::read(&mut reader).context("a frame does not divide into messages");
        Some(part.map(|part| (part, (length - reader.0.len()) as u64)))
    })
}

/// A frame in words, for the trace.
pub fn describe(frame: &[u8]) -> String {
    let describe_part = |(part, bytes): (Part, u64)| {
        let message = match part.direction() {
            Direction::Link => return format!("{:?}", LinkMessage::read(part).ok().flatten()),
            Direction::ToProducer => format!("{:?}", ToProducer::read(part)),
            Direction::ToConsumer => format!("{:?}", ToConsumer::read(part)),
            Direction::Data
                if let Ok(Some(Fragment { offset, length, .. })) = Fragment::read(part) =>
            {
                format!("{bytes} bytes from {offset} of {length}")
            }
            Direction::Data => match Data::read(part.kind, part.body) {
                Ok(Data::Changes { after, commit, .. }) => {
                    format!("{bytes} bytes after {after}, commit {commit}")
                }
                Ok(Data::SnapshotChunk(_)) => format!("{bytes} bytes of snapshot"),
                other => format!("{other:?}"),
            },
        };
        format!("p{} s{} {message}", part.partition, part.stream)
    };
    parts(frame).map_while(Result::ok).map(describe_part).collect::<Vec<_>>().join("; ")
}

impl Flow {
    fn stream(&mut self, part: Part) -> Result<&mut StreamWatch> {
        let stream = self.streams.get_mut(&part.stream);
        stream.filter(|it| it.partition == part.partition).context("the stream was never opened")
    }
}

impl LinkWatch {
    pub fn new(nodes: [NodeId; 2], settings: Settings) -> Self {
        let (flows, round_trips, has_shaken_hands, local_ends) = Default::default();
        Self { nodes, settings, flows, round_trips, has_shaken_hands, local_ends }
    }

    /// Checks a frame that `side` sends.
    pub fn check_frame(
        &mut self,
        side: usize,
        frame: &[u8],
        now: Millis,
        ledgers: &[Ledger],
        snapshots: &mut SnapshotWatch,
        coverage: &mut Coverage,
    ) -> Result<Contents> {
        let (mut contents, mut reached) = (Contents::default(), Priority::Control);
        for part in parts(frame) {
            let (part, bytes) = part?;
            let checked = match part.direction() {
                Direction::Link => {
                    self.check_link_message(side, part, now, &mut contents, coverage)?;
                    continue;
                }
                Direction::ToProducer => self
                    .check_request(side, part, ledgers, &mut contents)
                    .map(|()| Priority::Control),
                Direction::ToConsumer => (self.flows[side].stream(part)?)
                    .check_answer(ToConsumer::read(part)?, coverage)
                    .map(|()| Priority::Control),
                Direction::Data => {
                    contents.data_bytes += bytes;
                    self.check_data(side, part, bytes, snapshots, coverage)
                }
            };
            let priority = checked
                .with_context(|| format!("partition {}, stream {}", part.partition, part.stream))?;
            ensure!(priority >= reached, "a frame's messages are out of order (S7)");
            reached = priority;
        }
        // Only a frame's last window counts, since several pongs can each have changed it.
        let fitting = self.round_trips[side].largest_stretch() * self.settings.link_window_bytes;
        ensure!(self.flows[1 - side].window <= fitting, "a window is too large for its link (S6)");
        Ok(contents)
    }

    fn check_link_message(
        &mut self,
        side: usize,
        part: Part,
        now: Millis,
        contents: &mut Contents,
        coverage: &mut Coverage,
    ) -> Result<()> {
        let flow = &mut self.flows[1 - side];
        match LinkMessage::read(part)? {
            Some(LinkMessage::Hello(hello)) => {
                (flow.limit, flow.window, contents.is_hello) = (hello.credit, hello.credit, true)
            }
            Some(LinkMessage::Window(size)) => {
                let largest = MAX_STRETCH * self.settings.link_window_bytes;
                ensure!(size <= largest, "a link's window is past its bound (S6)");
                (flow.limit, flow.window) = (flow.limit.max(flow.freed + size), size);
            }
            Some(LinkMessage::Offer(Offer { stream, transfer: Some(transfer), .. })) => {
                let stream = self.flows[side].streams.get_mut(&stream);
                stream.context("an offer has no stream")?.note_offer(transfer, coverage);
            }
            Some(LinkMessage::Take(_, stream)) => {
                flow.streams.get_mut(&stream).context("a take has no stream")?.takes += 1;
            }
            Some(LinkMessage::Ping(_)) => self.round_trips[side].note_ping(now),
            Some(LinkMessage::Pong(_)) => contents.pongs += 1,
            Some(LinkMessage::Time(TimeMessage::Answer(_))) => contents.tells_time = true,
            Some(LinkMessage::Time(TimeMessage::Collected(answer))) => {
                coverage.count(Reached::CollectedAnswers);
                contents.collected.push(answer.member);
            }
            Some(LinkMessage::Credit(limit)) => {
                (flow.limit, flow.freed) = (flow.limit.max(limit), limit - flow.window);
                ensure!(flow.freed <= flow.delivered, "a link got unspent credit back (S6)");
                flow.catch_up.retain(|&(end, _)| end > flow.freed);
            }
            _ => {}
        }
        Ok(())
    }

    fn check_request(
        &mut self,
        side: usize,
        part: Part,
        ledgers: &[Ledger],
        contents: &mut Contents,
    ) -> Result<()> {
        let flow = &mut self.flows[1 - side];
        match ToProducer::read(part)? {
            ToProducer::Open(open) if flow.streams.range(part.stream..).next().is_none() => {
                flow.streams
                    .insert(part.stream, StreamWatch::new(part.partition, part.stream, &open));
                contents.opens.push(part.stream);
                Ok(())
            }
            message => {
                contents.asks_for_rebuild |= matches!(message, ToProducer::Rebuild);
                let ledger = &ledgers[usize::from(part.partition)];
                let stretch = flow.window / self.settings.link_window_bytes;
                flow.stream(part)?.check_from_consumer(&message, self.nodes[side], ledger, stretch)
            }
        }
    }

    fn check_data(
        &mut self,
        side: usize,
        part: Part,
        bytes: u64,
        snapshots: &mut SnapshotWatch,
        coverage: &mut Coverage,
    ) -> Result<Priority> {
        // A sender's own window shows how far away it takes its peer to be.
        let stretch = self.flows[1 - side].window / self.settings.link_window_bytes;
        let flow = &mut self.flows[side];
        ensure!(flow.spent < flow.limit, "data was sent without the link's credit (S6)");
        flow.spent += bytes;
        let fragment = Fragment::read(part)?;
        coverage.count_if(fragment.is_some(), Reached::Fragments);
        let mut check_whole = |flow: &mut Flow, part: Part, bytes| -> Result<bool> {
            let data = Data::read(part.kind, part.body)?;
            flow.stream(part)?.check_data(&data, bytes, snapshots, coverage)?;
            Ok(matches!(data, Data::Changes { .. }))
        };
        let is_live = match fragment {
            None => check_whole(flow, part, bytes)?,
            Some(fragment) => {
                ensure!(!flow.stream(part)?.is_ended, "a fragment follows its stream's end (S4)");
                let is_live = fragment.lane == Lane::Changes;
                if let Some(whole) = flow.reassembly.add((part.partition, part.stream), fragment)? {
                    let (part, bytes) = whole.read()?;
                    ensure!(
                        check_whole(flow, part, bytes)? == is_live,
                        "a part is in the wrong lane"
                    );
                    coverage.count(Reached::PartsInFragments);
                }
                is_live
            }
        };
        if is_live {
            return Ok(Priority::Live);
        }
        let in_flight: u64 = flow.catch_up.iter().map(|&(_, bytes)| bytes).sum();
        let window = stretch * self.settings.catch_up_window_bytes;
        ensure!(in_flight < window, "too much catch-up is out (S7)");
        flow.catch_up.push_back((flow.spent, bytes));
        Ok(Priority::CatchUp)
    }

    pub fn note_tampering(&mut self, side: usize, stream: StreamId) {
        self.flows[side].streams.entry(stream).and_modify(|it| it.is_tampered_with = true);
    }

    /// Call it just before `receiver`, on `side`, is given the frame.
    pub fn note_delivery(
        &mut self,
        side: usize,
        frame: &Contents,
        now: Millis,
        receiver: &Replicator<impl State>,
    ) {
        if frame.is_hello {
            self.round_trips[side].note_handshake(now);
        }
        self.round_trips[side].note_pongs(frame.pongs, now);
        self.flows[1 - side].delivered += frame.data_bytes;
        for id in &frame.opens {
            self.flows[side].streams.entry(*id).and_modify(|it| it.note_arrival(receiver));
        }
    }

    pub fn note_handshake(&mut self, side: usize, has_succeeded: bool) {
        self.has_shaken_hands[side] = has_succeeded;
    }

    pub fn note_local_end(
        &mut self,
        side: usize,
        stream: StreamId,
        role: Side,
        reason: EndReason,
    ) -> Result<()> {
        ensure!(self.local_ends[side].insert((stream, role)), "stream {stream} ended twice (S4)");
        let flow = &self.flows[if role == Side::Producer { side } else { 1 - side }];
        let is_excused = flow.streams.get(&stream).is_some_and(|it| it.is_tampered_with);
        ensure!(is_excused || !reason.is_violation(), "a sound stream ended as {reason} (S5)");
        Ok(())
    }

    /// Once its link is down, a host has been told of the end of every stream that it knew.
    pub fn check_all_ended(&self, side: usize, cause: LinkError) -> Result<()> {
        let consumed = self.flows[1 - side].streams.keys().map(|&id| (id, Side::Consumer));
        // A link that ends by itself may do so before the turn's frames are read.
        let has_read_all = cause == LinkError::Disconnected && self.has_shaken_hands[side];
        let produced = (self.flows[side].streams.iter())
            .filter(|(_, stream)| stream.is_accepted() || (has_read_all && stream.has_arrived()))
            .map(|(&id, _)| (id, Side::Producer));
        for stream in consumed.chain(produced) {
            ensure!(self.local_ends[side].contains(&stream), "{stream:?} outlived its link (S4)");
        }
        Ok(())
    }

    /// The node's books must agree with the bytes on the wire.
    pub fn check_credit(&self, side: usize, status: &LinkStatus) -> Result<()> {
        let (out, into) = (&self.flows[side], &self.flows[1 - side]);
        let adds_up = status.credit_spent == out.spent
            && status.credit_limit <= out.limit
            && status.credit_received == into.delivered
            && status.credit_freed <= into.delivered;
        ensure!(adds_up, "credit is not conserved (S6): {status:?}");
        Ok(())
    }

    /// Every open has had its end, but for the streams that the nodes still count.
    pub fn check_idle(&self, side: usize, status: &LinkStatus) -> Result<()> {
        let open = |side: usize| self.flows[side].streams.values().filter(|it| !it.is_ended);
        let is_idle = open(side).all(StreamWatch::is_idle)
            && open(side).count() == status.outbound_streams
            && open(1 - side).count() == status.inbound_streams
            && status.credit_freed == self.flows[1 - side].spent
            && status.credit_limit >= status.credit_spent + self.settings.link_window_bytes / 2;
        ensure!(is_idle, "streams or credit are not at their idle level (S4): {status:?}");
        Ok(())
    }

    pub fn unfinished_snapshots(&self) -> u64 {
        let streams = self.flows.iter().flat_map(|flow| flow.streams.values());
        streams.filter(|stream| stream.is_in_a_snapshot()).count() as u64
    }
}
