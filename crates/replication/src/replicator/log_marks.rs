//! Finds an old disk of which the node's own machine shows nothing, because it has rebooted or was
//! reverted with its memory (rule F10).
//!
//! Each node tells its peers how far its log is synced, and they tell its next process.

use std::collections::BTreeMap;

use super::Replicator;
use super::journaling::AfterSync;
use crate::entry::Entry;
use crate::wire::{EndReason, LinkMessage, LogMark};
use crate::{Event, FIRST_OBSERVER_ID, Incarnation, LinkId, Millis, NodeId, State};

/// The time between two marks, for each link that they go to. A disk that goes back by less can pass
/// unnoticed.
const INTERVAL_PER_LINK: Millis = 5;
const LONGEST_INTERVAL: Millis = 100;

/// The last mark that came from each peer.
pub type HeardMarks = BTreeMap<NodeId, LogMark>;

#[derive(Default)]
pub(super) struct LogMarks {
    /// The incarnation that this one replaced. An earlier one's mark may be of a disk that has been
    /// replaced and refilled since, whose log is rightly shorter.
    predecessor: Incarnation,
    /// The furthest that a peer has heard of the predecessor's log.
    expected: u64,
    /// Where the log ended when it was loaded.
    found: Option<u64>,
    /// The position in this incarnation's last mark, the batch that it covers, and when it was made.
    told: Option<(u64, u64, Millis)>,
    /// No copy has gone back and is still to be repaired.
    is_repaired: bool,
    is_reverted: bool,
    heard: HeardMarks,
    /// The last marks that a Raft leader has passed on.
    relayed: Vec<LogMark>,
    /// Until this batch is synced, answers from before an accusation have yet to be replaced.
    accused_in: u64,
}

impl<S: State> Replicator<S> {
    /// Takes the incarnation that this one replaced, and the [marks](Self::heard_marks) that the
    /// host has kept. Call it before the first link.
    pub fn restore_marks(&mut self, predecessor: Incarnation, heard: HeardMarks) {
        (self.log_marks.predecessor, self.log_marks.heard) = (predecessor, heard);
    }

    /// The host should keep these on its disk, though it may be late with that.
    pub fn heard_marks(&self) -> &HeardMarks {
        &self.log_marks.heard
    }

    /// Whether a peer has heard more from this very process than it has said, so its machine was
    /// reverted while it ran. The host must stop it. The next process finds that it has gone back.
    pub fn is_reverted(&self) -> bool {
        self.log_marks.is_reverted
    }

    /// Call it right after [`handle_loaded`](Self::handle_loaded), with the journal's length.
    pub fn note_loaded_position(&mut self, position: u64) {
        let marks = &mut self.log_marks;
        marks.found = Some(position);
        if position < marks.expected {
            self.mark_copies_gone_back();
        }
    }

    /// Whether some copy is known to have gone back, and has not been repaired.
    pub fn has_old_copies(&self) -> bool {
        self.copies.iter().any(|it| it.stored.gone_back)
    }

    /// Sends a mark if one is due. `position` is the length of the journal that is on the disk.
    pub fn share_log_position(&mut self, position: u64) {
        let (pause, batch) = (self.pause_between_marks(), self.journal.last_synced);
        let told = self.log_marks.told;
        let (is_new, age) =
            told.map_or((true, Millis::MAX), |(_, told, at)| (told != batch, self.now - at));
        if age < pause || !(is_new || self.links.values().any(|it| it.owes_mark)) {
            return;
        }
        self.log_marks.told = Some((position, batch, self.now));
        self.log_marks.is_repaired = self.log_marks.is_repaired || !self.has_old_copies();
        let is_due = is_new && age >= self.mark_interval();
        for id in Vec::from_iter(self.links.keys().copied()) {
            if is_due || self.link(id).owes_mark {
                self.send_mark(id);
            } else {
                self.link(id).owes_mark = is_new;
            }
        }
    }

    fn mark_interval(&self) -> Millis {
        LONGEST_INTERVAL.min(INTERVAL_PER_LINK * self.links.len() as Millis)
    }

    /// With many links, marks are made twice in an interval, and every other one waits for a frame that
    /// leaves anyway. So a link with a little traffic needs no packet for them.
    fn pause_between_marks(&self) -> Millis {
        self.mark_interval() / if self.has_many_links() { 2 } else { 1 }
    }

    /// When the marks that wait must leave by themselves.
    pub(super) fn marks_due(&self) -> Millis {
        self.log_marks.told.map_or(Millis::MAX, |(.., at)| at + self.pause_between_marks())
    }

    /// A folder that has gone back gets no mark, since the right one may yet be put in its place.
    /// So the peer must first have had its say, which comes before its first map version.
    pub(super) fn send_mark(&mut self, id: LinkId) {
        self.link(id).owes_mark = false;
        let LogMarks { told: Some((position, ..)), is_repaired: true, .. } = self.log_marks else {
            return;
        };
        let mark = LogMark { incarnation: self.identity.incarnation, position };
        if self.member_on(id).is_some() && self.link(id).peer_map_version.is_some() {
            LinkMessage::Synced(mark).put(&mut self.link(id).control);
        }
    }

    pub(super) fn handle_mark(&mut self, link: LinkId, mark: LogMark) {
        if let Some(peer) = self.member_on(link) {
            self.log_marks.heard.insert(peer, mark);
        }
    }

    pub(super) fn return_mark(&mut self, link: LinkId, peer: NodeId) {
        if let Some(&mark) = self.log_marks.heard.get(&peer) {
            LinkMessage::Heard(mark).put(&mut self.link(link).control);
        }
    }

    pub(super) fn handle_returned_mark(&mut self, link: LinkId, mark: LogMark) {
        if self.member_on(link).is_some() {
            self.compare_with_mark(mark);
        }
    }

    /// Takes the marks of this node that a Raft leader has passed on. They accuse as a link's do.
    pub fn handle_relayed_marks(&mut self, marks: Vec<LogMark>) {
        marks.iter().for_each(|&mark| self.compare_with_mark(mark));
        self.log_marks.relayed = marks;
    }

    /// The relayed marks that this node's answers in elections have taken into account, once the
    /// host has passed on all the reports that are due.
    pub fn checked_marks(&self) -> &[LogMark] {
        let marks = &self.log_marks;
        let is_done = !marks.is_reverted && self.journal.last_synced >= marks.accused_in;
        if is_done { &marks.relayed } else { &[] }
    }

    /// The position in the last mark of this process. No peer can have heard more from it.
    pub fn told_position(&self) -> u64 {
        self.log_marks.told.map_or(0, |(position, ..)| position)
    }

    fn compare_with_mark(&mut self, mark: LogMark) {
        let marks = &mut self.log_marks;
        if mark.incarnation == self.identity.incarnation {
            marks.is_reverted |= marks.told.is_some_and(|(told, ..)| told < mark.position);
        } else if mark.incarnation == marks.predecessor {
            let news = marks.expected..mark.position;
            marks.expected = mark.position.max(marks.expected);
            if marks.found.is_some_and(|found| news.contains(&found)) {
                self.mark_copies_gone_back();
            }
        }
    }

    fn mark_copies_gone_back(&mut self) {
        self.log_marks.is_repaired = false;
        self.events.push_back(Event::DiskWentBack);
        for partition in self.partitions() {
            let copy = &mut self.copies[usize::from(partition)];
            if copy.has_caught_up || !copy.assignment.is_held_by(self.identity.node) {
                continue;
            }
            copy.stored.gone_back = true;
            self.journal.append(partition, &Entry::GoneBack);
            // An acknowledgement that waits for its sync would prove it, and leave it unrepaired.
            self.close_inbound(partition, EndReason::Superseded);
        }
        self.log_marks.accused_in = self.journal.last_batch();
        self.copies.iter_mut().for_each(|copy| copy.is_proven &= copy.has_caught_up);
        self.have_proofs_changed = true;
        self.answer_elections_again();
    }

    pub(super) fn answer_elections_again(&mut self) {
        for (partition, copy) in self.partitions().zip(&self.copies) {
            let epoch = copy.stored.promised;
            if epoch > 0 && !copy.has_caught_up && copy.assignment.active.is_none() {
                self.journal.after_sync(AfterSync::AnswerElection { partition, epoch });
            }
        }
    }

    fn member_on(&mut self, link: LinkId) -> Option<NodeId> {
        self.link(link).peer_node().filter(|&peer| peer < FIRST_OBSERVER_ID)
    }
}
