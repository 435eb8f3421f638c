//! What a run reached, and a fingerprint of all that it sent.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};

use strum::IntoEnumIterator;

use crate::faults::Fault;

#[derive(Clone, Copy, Debug, strum::EnumIter)]
pub enum Event {
    Commit,
    Registration,
    Founding,
    FoundingRefused,
    SecondFounding,
    RaftMessage,
    BareMajorityRestarted,
    DemotedVoterRestarted,
    TwoOldVoters,
    RanOnAnotherMachine,
    /// With its boot record.
    Reverted,
    Vouched,
    OldSiteRestarted,
    Drill,
    DrillFolderReturned,
    WholeMove,
    SiteLost,
    SiteReturnedHalfway,
    ConflictingRecoveries,
    AbandonedRecoveryNamed,
    RecoveryAskedFor,
    RecoverDied,
    TwoOperators,
    PreparationRefused,
    Fenced,
    FolderEmptied,
    ElectionHeldBack,
    DeliveredLate,
    EndLost,
    MemberAdded,
    MemberMoved,
    TwinTookName,
    TwinRefused,
    NameSplit,
    StoppedAsMoved,
    StoppedAsSuperseded,
    StoppedAsRemoved,
    FencedAfterSnapshots,
    CaughtUpAfterSnapshots,
}

#[derive(Default)]
pub struct Tally {
    /// By the name of the event or fault.
    pub counts: BTreeMap<String, u64>,
    traffic: DefaultHasher,
}

thread_local! {
    static TALLY: RefCell<Tally> = RefCell::default();
}

impl Tally {
    /// The events and faults that a search of this many seeds must reach.
    pub fn expected_kinds(seeds: usize) -> Vec<String> {
        let rare = ["AbandonedRecoveryNamed", "Burst", "DemotedVoterRestarted"];
        let events = Event::iter().map(|it| format!("{it:?}"));
        let kinds = events.chain(Fault::iter().map(|it| format!("{it:?}")));
        // That story has seeds of its own.
        let kinds = kinds.filter(|kind| !kind.ends_with("AfterSnapshots"));
        kinds.filter(|kind| seeds >= 100_000 || !rare.contains(&kind.as_str())).collect()
    }

    pub fn fingerprint(&self) -> u64 {
        self.traffic.finish()
    }
}

pub fn count(kind: impl std::fmt::Debug) {
    TALLY.with_borrow_mut(|tally| *tally.counts.entry(format!("{kind:?}")).or_default() += 1);
}

pub fn note_traffic(traffic: impl Hash) {
    TALLY.with_borrow_mut(|tally| traffic.hash(&mut tally.traffic));
}

pub fn take() -> Tally {
    TALLY.take()
}
