//! Counts what the runs reached, so that a check cannot pass for want of anything to check.

use std::fmt;

use strum::{Display, VariantArray};

use crate::faults::Fault;

#[derive(Clone, Copy, Debug, Display, VariantArray)]
#[strum(serialize_all = "snake_case")]
pub enum Reached {
    Commits,
    InheritedCommits,
    JointCommits,
    Aborts,
    Expiries,
    ExpiriesFromDisk,
    HoldsThatLasted,
    AbsoluteHoldsThatLasted,
    UnacknowledgedHoldsThatLasted,
    FieldsThatLasted,
    HoldsFoundInTime,
    HoldsEndedOnTime,
    UnvouchedChanges,
    LagsRaised,
    CollectedAnswers,
    Elections,
    ElectionsOfFiveCopies,
    ElectionsAmongTenNodesOrMore,
    ElectionsWithoutAProvenMajority,
    /// Most copies have answered an election, and none of them has the last commit.
    MajoritiesOfThreeThatLackACommit,
    MajoritiesOfFiveThatLackACommit,
    Readmissions,
    Handovers,
    Moves,
    MovesUndone,
    NodesCalledSlow,
    ActivesReturnedAfterSickness,
    NodesRemoved,
    Rollbacks,
    OpensPastRememberedBranches,
    PartialSnapshots,
    FullImages,
    SnapshotsOfSeveralChunks,
    SnapshotsCutShort,
    SnapshotsResumed,
    TurnsWithADeclinedCopy,
    NodesFilled,
    MemoryBoundsChecked,
    CopiesDeclinedAtARealLimit,
    OutOfMemoryReplies,
    FramesDelayedByAnUplink,
    FramesDelayedByADownlink,
    WritesDelayedByADisk,
    Fragments,
    PartsInFragments,
    PlacesLost,
    CreditStalls,
    SupersededLinks,
    SilentLinks,
    StreamViolations,
    Checkpoints,
    ImagesBeneathSnapshots,
    UnsyncedWritesLost,
    DamagedLoads,
    ProofsKept,
    ReturnsToAnOldMachine,
    TwoOldDisks,
    DurableTablesLoaded,
    DeltasLoaded,
    BatchesOfRequests,
    ReadsFromDisk,
    Lookups,
    Merges,
    ChunksOfRuns,
    RunsReceived,
    BatchesReplayedFromDisk,
    OffersOfRecords,
    OffersOfSnapshots,
    JobsOnAColdTable,
    ChangesToCollections,
    ChecksOfColdCollections,
    CopiesRebuiltAfterABadBlock,
    OvertakenJobs,
    RedoneRequests,
    StreamsHeldByTheirTables,
    ReservedReplies,
    TurnsWithoutAMajority,
    AnsweredWrites,
    AnsweredReads,
    StaleReads,
    RequestsToDeposedActives,
    /// An active evaluates a read, and lacks a commit from before that was sent.
    ReadsEvaluatedOnOldState,
    Redirections,
    UnavailableReplies,
    TimeInDoubtReplies,
    OverloadedReplies,
    LoadingReplies,
    AmbiguousApplied,
    AmbiguousNotApplied,
    RepliesThroughAGateway,
    FencesAfterDoubt,
    RepliesListedByFences,
    CallsStoppedByFences,
    CallsRefusedAsOutOfOrder,
    RequestsOfForgottenSessions,
}

#[derive(Debug, PartialEq, Eq)]
pub struct Coverage {
    events: [u64; Reached::VARIANTS.len()],
    faults: [u64; Fault::VARIANTS.len()],
}

impl Default for Coverage {
    fn default() -> Self {
        Self { events: [0; _], faults: [0; _] }
    }
}

impl Coverage {
    pub(crate) fn count(&mut self, kind: Reached) {
        self.count_if(true, kind);
    }

    pub(crate) fn count_if(&mut self, happened: bool, kind: Reached) {
        self.add(kind, happened.into());
    }

    pub(crate) fn add(&mut self, kind: Reached, count: u64) {
        self.events[kind as usize] += count;
    }

    pub(crate) fn total(&self, kind: Reached) -> u64 {
        self.events[kind as usize]
    }

    pub(crate) fn count_fault(&mut self, fault: Fault) {
        self.faults[fault as usize] += 1;
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        let sums = self.events.iter_mut().chain(&mut self.faults);
        sums.zip(other.events.iter().chain(&other.faults)).for_each(|(sum, count)| *sum += count);
    }

    /// The kinds that were never reached.
    pub fn missed(&self) -> impl Iterator<Item = String> {
        self.counts().filter(|&(_, count)| count == 0).map(|(name, _)| name)
    }

    fn counts(&self) -> impl Iterator<Item = (String, u64)> {
        let events = Reached::VARIANTS.iter().map(Reached::to_string);
        let faults = Fault::VARIANTS.iter().map(|fault| format!("fault:{fault}"));
        events.zip(self.events).chain(faults.zip(self.faults))
    }
}

impl fmt::Display for Coverage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.counts().try_for_each(|(name, count)| writeln!(f, "{count:>12} {name}"))
    }
}
