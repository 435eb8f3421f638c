//! Lets the busy nodes of a large cluster share their rounds (rule T5).
//!
//! If each asked a majority itself, the packets would grow with the square of the cluster. So it asks
//! two members, the collectors, which begin a round after that and pass on its answers. Those were
//! still read between the question and their arrival, which is all that a reading claims.

use std::collections::BTreeMap;

use braidstream_cluster::Map;
use braidstream_replication::wire::{CollectedAnswer, TimeAnswer, TimeMessage, TimeQuestion};
use braidstream_replication::{LinkId, NodeId, Replicator, State};
use foldhash::HashMap;
use smallvec::SmallVec;

use super::Timekeeper;
use super::asking::Candidate;
use crate::Settings;
use crate::time::readings::Reading;
use crate::time::{Round, Time};

const FIRST_VERSION_WITH_COLLECTORS: u32 = 4;
/// The members take turns of this length by cluster time, so they agree on whose it is with no message.
const TURN: Time = 25;
/// A peer is busy if it has asked twice within this.
const BUSY_INTERVAL: Time = 20;
/// The longest round trip to a collector, which every request pays. So each region has its own.
const MAX_DISTANCE: u64 = 4;
/// A collector that gets no majority keeps the questions of about this many rounds.
const KEPT_ROUNDS: usize = 8;

#[derive(Default)]
pub(super) struct Collecting {
    /// See [`Settings::shares_rounds_from`].
    threshold: usize,
    /// The members that count, in the order of their turns. It is empty if some may not know how.
    members: Vec<NodeId>,
    /// When each peer asked last but one, and last.
    asked_at: HashMap<NodeId, [Time; 2]>,
    counted_at: Time,
    /// Until then there are enough busy peers to share rounds with.
    crowded_until: Time,
    /// The peers' questions, by the first round of this node's that began after each, with their links.
    questions: BTreeMap<(Round, NodeId), (Option<LinkId>, TimeQuestion)>,
}

impl Collecting {
    pub fn new(settings: &Settings) -> Self {
        Self { threshold: settings.shares_rounds_from, ..Self::default() }
    }

    pub fn handle_map(&mut self, map: &Map) {
        let knows_how = map.cluster_version() >= FIRST_VERSION_WITH_COLLECTORS;
        self.members = map.counted().filter(|_| knows_how).map(|it| it.info.id).collect();
        self.asked_at.retain(|peer, _| self.members.contains(peer));
    }

    /// While rounds are shared, a node hears the crowd only in its own turns. So it remembers that
    /// until it has had another.
    pub fn note_question(&mut self, peer: NodeId, now: Time) {
        if !self.members.contains(&peer) {
            return;
        }
        let times = self.asked_at.entry(peer).or_insert([Time::MIN; 2]);
        *times = [times[1], now];
        if std::mem::replace(&mut self.counted_at, now) != now
            && self.asked_at.values().filter(|it| it[0] >= now - BUSY_INTERVAL).count()
                >= self.threshold
        {
            self.crowded_until = now + 2 * TURN * self.members.len() as Time;
        }
    }

    pub fn is_large(&self, peers: usize) -> bool {
        peers >= self.threshold
    }

    /// Whether a peer waits for a round that has yet to begin.
    pub fn wants_round_after(&self, round: Round) -> bool {
        self.questions.last_key_value().is_some_and(|(&(wanted, _), _)| wanted > round)
    }
}

impl Timekeeper {
    /// Whom to ask in place of the `chosen`, if that saves packets. The second is a spare.
    pub(super) fn choose_collectors(
        &self,
        chosen: &[Candidate],
        is_prompt: impl Fn(NodeId, u64) -> bool,
    ) -> Option<[NodeId; 2]> {
        let Collecting { threshold, members, crowded_until, .. } = &self.collecting;
        let (now, heard) = (self.clocks.monotonic, &self.readings.latest);
        let is_worthwhile = now < *crowded_until
            && chosen.iter().filter(|it| it.needs_a_packet).count() >= *threshold
            && !self.collecting.wants_round_after(self.round);
        // What a guess says of its margins is not passed on.
        (is_worthwhile && !self.is_guess && heard.values().all(|it| !it.is_guess)).then_some(())?;
        let turn = (now + self.estimate.own_offset).max(0) / TURN;
        let (before, from) = members.split_at((turn as usize).checked_rem(members.len())?);
        let mut fit = from.iter().chain(before).copied().filter(|peer| {
            *peer == self.node
                || (heard.get(peer).is_some_and(|it| self.agrees_with(it))
                    && is_prompt(*peer, MAX_DISTANCE))
        });
        Some([fit.next()?, fit.next()?]).filter(|it| !it.contains(&self.node))
    }

    pub(super) fn take_question_to_collect(
        &mut self,
        peer: NodeId,
        link: Option<LinkId>,
        question: TimeQuestion,
    ) {
        let (wanted, questions) = (self.round + 1, &mut self.collecting.questions);
        questions.insert((wanted, peer), (link, question));
        if questions.len() > KEPT_ROUNDS * self.peers.len() {
            questions.pop_first();
        }
        self.schedule.want_for_peers();
    }

    /// Passes on the last round that most members have answered, to those who asked before it began.
    pub(super) fn pass_on_answers<S: State>(&mut self, replicator: &mut Replicator<S>) {
        let round = self.estimate.answered();
        if self.collecting.questions.first_key_value().is_none_or(|(key, _)| key.0 > round) {
            return;
        }
        let own = self.own_reading();
        let readings = self.readings.latest.iter().chain([(&self.node, &own)]);
        let fresh: SmallVec<[_; 32]> =
            readings.filter(|(_, it)| it.round >= round && !it.is_guess).collect();
        let later = self.collecting.questions.split_off(&(round + 1, 0));
        let due = std::mem::replace(&mut self.collecting.questions, later);
        // The answer to a peer's last question serves for its earlier ones.
        let last =
            BTreeMap::from_iter(due.into_iter().map(|((_, peer), question)| (peer, question)));
        for (peer, (link, question)) in last {
            if link != replicator.link_to(peer) {
                continue;
            }
            for &(&member, reading) in fresh.iter().filter(|it| *it.0 != peer) {
                let Some(map_version) = reading.map_version else { continue };
                let [steady, wall] = [reading.steady, reading.wall].map(|it| it.max(0) as u64);
                let answer = TimeAnswer { question, steady, wall, lag: reading.lag, guess: None };
                let answer = CollectedAnswer { member, map_version, answer };
                replicator.send_time_message(peer, TimeMessage::Collected(answer));
            }
        }
    }

    /// Returns what [`Self::take_reading`] does.
    pub(super) fn take_collected<S: State>(
        &mut self,
        collector: NodeId,
        CollectedAnswer { member, map_version, answer }: CollectedAnswer,
        replicator: &Replicator<S>,
    ) -> bool {
        // A collector's own map may be newer than what it has announced, but has the same users.
        let version = if member == collector {
            replicator.peer_map_version(member)
        } else {
            Some(map_version)
        };
        let mut reading = Reading::new(answer, version, self.clocks.monotonic);
        match self.readings.latest.get(&member) {
            Some(known) if known.round >= reading.round => return false,
            Some(known) => reading.round_trip = known.round_trip,
            None => {}
        }
        reading.round <= self.round && self.take_reading(member, reading)
    }
}
