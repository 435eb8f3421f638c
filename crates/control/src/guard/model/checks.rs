//! The bounds within which the model is searched.

use stateright::{Checker, HasDiscoveries, Model};

use super::{Bounds, Disk, Group, KEEPS_ENTRIES, ONE_WINNER, Part};

const THREE: Bounds = Bounds {
    voters: 3,
    candidates: &[0, 1, 2],
    campaigns: 2,
    forgetter: 2,
    disks: &[Disk::Old, Disk::Empty],
    restarters: &[],
    holds_replies: true,
    keeps_old_process: false,
    emptied_next: None,
};
const FIVE: Bounds = Bounds { voters: 5, candidates: &[1], campaigns: 1, ..THREE };
const QUICK_FIVE: Bounds = Bounds { disks: &[Disk::Old], ..FIVE };
const RIVALS: Bounds = Bounds {
    campaigns: 1,
    holds_replies: false,
    keeps_old_process: true,
    emptied_next: Some(0),
    ..THREE
};

fn search(bounds: Bounds, without: Option<Part>, until: HasDiscoveries) -> impl Checker<Group> {
    let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8));
    let start = std::time::Instant::now();
    let checker = Group { bounds, without }.checker().threads(threads).finish_when(until);
    let checker = checker.spawn_dfs().join();
    let (states, time) = (checker.unique_state_count(), start.elapsed());
    println!("{bounds:?} without {without:?}: {states} states in {time:.1?}");
    checker
}

fn holds(bounds: Bounds) {
    search(bounds, None, HasDiscoveries::AnyFailures).assert_properties();
}

fn breaks(property: &'static str, bounds: Bounds, without: Part) {
    let checker = search(bounds, Some(without), HasDiscoveries::AnyOf([property].into()));
    assert!(checker.discovery(property).is_some(), "{property:?} holds without {without:?}");
}

#[test]
fn three_voters_are_safe_whichever_forgets() {
    for forgetter in 0..3 {
        holds(Bounds { forgetter, ..THREE });
    }
}

#[test]
fn three_voters_are_safe_when_all_restart() {
    holds(Bounds { restarters: &[0, 1], campaigns: 1, ..THREE });
}

#[test]
fn five_voters_are_safe_when_a_follower_forgets() {
    holds(QUICK_FIVE);
}

#[test]
fn voters_are_safe_when_an_earlier_process_goes_on() {
    for forgetter in 0..3 {
        holds(Bounds { forgetter, keeps_old_process: true, ..THREE });
    }
    let five = Bounds { keeps_old_process: true, holds_replies: false, ..QUICK_FIVE };
    holds(five);
    breaks(KEEPS_ENTRIES, five, Part::ReplacedRunGivesNoReply);
    let three = Bounds { keeps_old_process: true, ..THREE };
    breaks(KEEPS_ENTRIES, three, Part::ReplacedRunCountsNoReply);
}

#[test]
fn another_disk_can_be_lost_while_an_earlier_process_goes_on() {
    holds(RIVALS);
    breaks(KEEPS_ENTRIES, RIVALS, Part::ReplacedRunIsNoLastResort);
    breaks(KEEPS_ENTRIES, RIVALS, Part::ReplacedRunAnswersBlank);
    breaks(KEEPS_ENTRIES, RIVALS, Part::RepeatRoundAfterNews);
}

#[test]
fn without_the_guard_an_entry_is_lost_and_a_ballot_is_won_twice() {
    breaks(KEEPS_ENTRIES, THREE, Part::Everything);
    breaks(ONE_WINNER, THREE, Part::Everything);
}

#[test]
fn each_part_of_the_guard_is_needed() {
    breaks(KEEPS_ENTRIES, THREE, Part::PromiseHighestBallot);
    breaks(KEEPS_ENTRIES, THREE, Part::VoteOnlyForNewLogs);
    breaks(KEEPS_ENTRIES, THREE, Part::CampaignOnlyWithNewLog);
    breaks(KEEPS_ENTRIES, QUICK_FIVE, Part::RecordAnsweredRuns);
    breaks(KEEPS_ENTRIES, QUICK_FIVE, Part::AbandonFormingMajority);
    breaks(KEEPS_ENTRIES, QUICK_FIVE, Part::DropEarlierReplies);
    breaks(
        KEEPS_ENTRIES,
        Bounds { restarters: &[3], holds_replies: false, ..QUICK_FIVE },
        Part::SyncRuns,
    );
}

#[test]
#[ignore = "takes minutes; run it after changing the guard"]
fn larger_groups_of_faults_are_safe() {
    for forgetter in 0..3 {
        holds(Bounds { forgetter, ..FIVE });
        holds(Bounds { forgetter, keeps_old_process: true, ..FIVE });
    }
    holds(Bounds { restarters: &[0, 1], ..THREE });
    holds(Bounds { voters: 4, candidates: &[0, 1, 2], campaigns: 2, ..FIVE });
    holds(Bounds { restarters: &[3], ..FIVE });
    holds(Bounds { forgetter: 1, campaigns: 2, ..RIVALS });
    holds(Bounds { forgetter: 0, campaigns: 2, emptied_next: Some(1), ..RIVALS });
    holds(Bounds { candidates: &[1, 3], campaigns: 2, holds_replies: false, ..FIVE });
}
