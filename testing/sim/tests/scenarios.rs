//! The promises about time, on the simulator's clock. docs/guarantees.md has the bounds.

use braidstream_cluster::{SlowCause, WeightCause};
use braidstream_node::Refusal;
use braidstream_replication::Millis;
use braidstream_sim::{Fault, Handicap, Load, Outcome, Rates, Scenario};

const FAULT_AT: Millis = 1_000;
const DURATION: Millis = 6_000;

fn outcomes(scenario: Scenario) -> impl Iterator<Item = Outcome> {
    outcomes_of_seeds(scenario, 3)
}

/// Each outcome is printed, for the test that fails.
fn outcomes_of_seeds(scenario: Scenario, seeds: u64) -> impl Iterator<Item = Outcome> {
    let run = move |seed| scenario.run(seed, DURATION).unwrap();
    (0..seeds).map(run).inspect(|outcome| println!("{outcome:?}"))
}

fn eight_busy_nodes() -> Scenario {
    Scenario::new(8, 16).load(Load::writes(0..16))
}

/// Node 0 alone is called slow, and has lost its actives `within` this time of the fault.
fn assert_relieved(outcome: &Outcome, cause: SlowCause, within: Millis) {
    let named =
        Vec::from_iter(outcome.called_slow.iter().map(|(&node, &(_, cause))| (node, cause)));
    assert_eq!(named, [(0, cause)]);
    assert!(outcome.relieved_at.keys().eq([&0]));
    assert!((FAULT_AT..FAULT_AT + within).contains(&outcome.relieved_at[&0]));
}

#[test]
fn with_no_fault_nothing_fails_waits_or_moves() {
    let mixed = Load { read_percent: 50, ..Load::writes(0..16) };
    for outcome in outcomes(Scenario::new(8, 16).load(mixed)) {
        let traffic = &outcome.loads[0];
        assert_eq!((traffic.failures(), outcome.elections, outcome.handovers), (0, 0, 0));
        assert!(traffic.longest_gap() < 60 && traffic.latency(100, 0) < 20);
    }
}

#[test]
fn writes_resume_within_a_second_of_a_kill() {
    for outcome in outcomes(eight_busy_nodes().fault(FAULT_AT, Fault::Kill, 0, DURATION)) {
        assert!(outcome.loads[0].longest_gap() < 1_000);
        assert!(outcome.relieved_at.keys().eq([&0]));
    }
}

#[test]
fn writes_resume_within_two_seconds_of_a_silent_failure() {
    for fault in [Fault::PowerLoss, Fault::Pause, Fault::Isolation] {
        for outcome in outcomes(eight_busy_nodes().fault(FAULT_AT, fault, 0, DURATION)) {
            // Only a timeout can tell, so a short gap would mean that the failure was not silent.
            assert!((500..2_000).contains(&outcome.loads[0].longest_gap()), "{fault}");
            let traffic = &outcome.loads[0];
            if fault == Fault::Pause {
                // When it wakes, it refuses its requests until it has the map, and redirects the rest.
                let redirected = traffic.refusals(|it| matches!(it, Refusal::Moved(_)));
                assert!(traffic.failures() + redirected >= 80 && traffic.longest_wait() > 5_000);
            } else {
                assert!(traffic.failures() > 0, "{fault}");
            }
        }
    }
}

#[test]
fn a_partition_without_a_majority_shows_as_a_gap_to_the_end() {
    for outcome in outcomes(eight_busy_nodes().fault(FAULT_AT, Fault::TwoDead, 0, DURATION)) {
        assert!(outcome.loads[0].longest_gap() >= DURATION - FAULT_AT);
    }
}

/// Both replicas die, and one returns after a reboot. It is unproven, so it cannot end the election.
#[test]
fn no_request_waits_for_an_election_that_cannot_succeed() {
    let scenario = Scenario::new(8, 16).load(Load { interval: 2, ..Load::writes([0]) });
    let copies = scenario.copies_of(0);
    let scenario = scenario
        .fault(FAULT_AT, Fault::Kill, copies[1], DURATION)
        .fault(FAULT_AT, Fault::Kill, copies[2], DURATION)
        .fault(FAULT_AT + 2_000, Fault::PowerLoss, copies[1], 100);
    for outcome in outcomes(scenario) {
        let traffic = &outcome.loads[0];
        assert!(traffic.longest_gap() >= DURATION - FAULT_AT, "the partition did not stop");
        assert!(traffic.longest_wait() < 500, "{}", traffic.longest_wait());
    }
}

#[test]
fn a_node_that_gets_no_maps_sends_its_clients_away_whether_or_not_its_links_return() {
    for without_links in [0, 2_500, 3_500, DURATION] {
        let scenario = Scenario::new(3, 6)
            .fault(FAULT_AT, Fault::Isolation, 0, without_links)
            .fault(FAULT_AT, Fault::ControlCut, 0, DURATION);
        for outcome in outcomes(scenario) {
            assert!(outcome.cut_off.keys().eq([&0]));
            let time = &outcome.cut_off[&0];
            assert!(time.start < FAULT_AT + 3_000 && time.end == DURATION, "{without_links}");
        }
    }
}

#[test]
fn a_node_with_a_hung_or_slow_disk_is_relieved_with_no_long_gap() {
    let hung = eight_busy_nodes().fault(FAULT_AT, Fault::HungSyncs, 0, DURATION);
    let slow = eight_busy_nodes().rates(FAULT_AT, 0, Rates { disk: 8 << 10, ..Rates::UNLIMITED });
    for outcome in outcomes(hung).chain(outcomes(slow)) {
        assert_relieved(&outcome, SlowCause::Disk, 2_000);
        assert!(outcome.loads[0].longest_gap() < 1_500);
        assert!(outcome.loads[0].latency(99, FAULT_AT + 3_000) < 20);
    }
}

/// No stall comes near the time for which a write may wait.
#[test]
#[should_panic(expected = "known bug:")]
fn a_few_short_stalls_leave_no_write_in_doubt() {
    let stall = |it: Scenario, n: u64| it.fault(FAULT_AT + n * 260, Fault::Pause, 0, 200);
    let busy = Scenario::new(3, 6).delays(8, 1).load(Load { interval: 2, ..Load::writes([0, 1]) });
    // Most seeds show it.
    for outcome in outcomes_of_seeds((0..5).fold(busy, stall), 30) {
        let unknown = outcome.loads[0].refusals(|it| it == Refusal::Ambiguous);
        let is_called_slow = matches!(outcome.called_slow.get(&0), Some((_, SlowCause::Process)));
        assert!(is_called_slow || unknown == 0);
        assert_eq!(unknown, 0, "known bug: it is called slow, and replaced with no handover");
    }
}

#[test]
fn disks_that_are_all_slow_move_nothing() {
    let rates = Rates { disk: 8 << 10, ..Rates::UNLIMITED };
    let scenario = Scenario::new(3, 6).load(Load::writes(0..6));
    for outcome in outcomes((0..3).fold(scenario, |it, node| it.rates(FAULT_AT, node, rates))) {
        assert!(outcome.loads[0].latency(50, FAULT_AT) > 250, "the disks are not slow");
        assert_eq!((outcome.elections, outcome.called_slow.len()), (0, 0));
    }
}

/// Each partition has one writer of large values, and node 0's network narrows to `rates`.
fn narrowed_to(rates: Rates) -> Scenario {
    let writers = (0..12).map(|partition| Load::writes([partition]).pool(1, 30_000));
    writers.fold(Scenario::new(3, 12).rates(FAULT_AT, 0, rates), Scenario::load)
}

/// Node 0 alone is blamed, and for its network. Its pings may show that before its requests do.
fn assert_network_is_blamed(outcome: &Outcome) {
    let (slow, lightened) = (&outcome.called_slow, &outcome.lightened);
    assert!(slow.iter().all(|(&node, &(_, cause))| (node, cause) == (0, SlowCause::Network)));
    assert!(
        lightened.iter().all(|(&node, &(_, cause))| (node, cause) == (0, WeightCause::Network))
    );
    assert!(slow.len() + lightened.len() > 0);
}

/// From `by` on, node 0 has no active and no write is slow.
fn assert_network_is_spared(outcome: &Outcome, by: Millis) {
    assert_network_is_blamed(outcome);
    assert!(outcome.relieved_at.keys().eq([&0]));
    assert!((FAULT_AT..by).contains(&outcome.relieved_at[&0]), "{:?}", outcome.relieved_at);
    assert!(outcome.loads.iter().all(|it| it.longest_gap() < 1_500 && it.latency(99, by) < 20));
}

#[test]
fn a_node_with_a_narrow_downlink_gives_up_its_actives() {
    for outcome in outcomes(narrowed_to(Rates { downlink: 1_000_000, ..Rates::UNLIMITED })) {
        assert_network_is_spared(&outcome, FAULT_AT + 3_000);
    }
}

#[test]
#[should_panic(expected = "known bug:")]
fn a_very_narrow_downlink_causes_no_long_gap() {
    let scenario = narrowed_to(Rates { downlink: 250_000, ..Rates::UNLIMITED });
    for outcome in outcomes_of_seeds(scenario, 10) {
        assert!(outcome.relieved_at.contains_key(&0));
        let gap = outcome.loads.iter().map(|it| it.longest_gap()).max().unwrap();
        assert!(gap < 1_500, "known bug: a partition stopped for {gap} ms");
    }
}

#[test]
fn a_node_with_a_narrow_uplink_always_gives_up_its_actives() {
    let scenario = narrowed_to(Rates { uplink: 500_000, ..Rates::UNLIMITED });
    for outcome in outcomes_of_seeds(scenario, 40) {
        assert_network_is_spared(&outcome, FAULT_AT + 3_000);
    }
}

#[test]
fn an_uplink_that_makes_writes_fifty_times_slower_is_always_named() {
    let scenario = narrowed_to(Rates { uplink: 1_000_000, ..Rates::UNLIMITED });
    let outcomes = Vec::from_iter(outcomes_of_seeds(scenario, 10));
    let lightened = outcomes.iter().filter(|it| !it.lightened.is_empty()).count();
    assert!(lightened > 5, "only {lightened} of ten lost weight");
    for outcome in outcomes {
        assert_network_is_blamed(&outcome);
        if outcome.lightened.is_empty() {
            assert_network_is_spared(&outcome, FAULT_AT + 3_000);
        }
        // One writer by itself takes 60 ms there.
        assert!(outcome.loads.iter().all(|it| it.failures() == 0 && it.latency(99, 5_000) < 100));
    }
}

fn assert_at_most_one_stays(outcome: &Outcome, loaded: usize) {
    assert!(outcome.lightened.keys().eq([&0]) && outcome.lightened[&0].1 == WeightCause::Network);
    assert!(outcome.actives[..loaded].iter().filter(|&&it| it == Some(0)).count() <= 1);
}

/// The peers get two writes for node 0's three.
#[test]
fn a_narrow_uplink_with_more_of_a_pools_writes_is_relieved_in_time() {
    let narrow = Rates { uplink: 1_000_000, ..Rates::UNLIMITED };
    let round = |n| [n, n + 1, n + 11, n + 22, n + 2, n + 11, n + 22];
    let pool = (0..6).cycle().take(24).map(|n| Load::writes(round(n)).pool(1, 30_000));
    for outcome in outcomes(pool.fold(Scenario::new(3, 32).rates(0, 0, narrow), Scenario::load)) {
        assert_at_most_one_stays(&outcome, 8);
    }
}

/// The syncs make the peers' waits a good part of the small writes' on node 0.
#[test]
fn a_narrow_uplink_is_relieved_though_most_of_its_partitions_have_only_small_writes() {
    let narrow = Rates { uplink: 1_000_000, ..Rates::UNLIMITED };
    let syncs = Handicap { sync_ms: 15, ..Handicap::default() };
    let small = Load { interval: 50, ..Load::writes(4..11) };
    let scenario = Scenario::new(3, 32).rates(0, 0, narrow).load(small);
    let scenario = (0..3).fold(scenario, |it, node| it.handicap(0, node, syncs));
    let loaded = [0..4, 11..15, 22..26].into_iter().flatten();
    let writers = loaded.map(|partition| Load::writes([partition]).pool(1, 30_000));
    for outcome in outcomes(writers.fold(scenario, Scenario::load)) {
        assert_at_most_one_stays(&outcome, 4);
    }
}

/// The uplink carries a tenth of what they send.
#[test]
fn a_narrow_uplink_is_relieved_though_its_clients_never_slow_down() {
    let writes = Load { interval: 100, value_bytes: 16_000, ..Load::writes(0..48) };
    let narrow = Rates { uplink: 500_000, ..Rates::UNLIMITED };
    for outcome in outcomes(Scenario::new(3, 48).load(writes).rates(FAULT_AT, 0, narrow)) {
        let traffic = &outcome.loads[0];
        assert!(traffic.longest_gap() < 2_000 && traffic.latency(99, FAULT_AT + 3_000) < 20);
    }
}

/// In some seeds one link takes most of the uplink, and the other's replicas fall seconds behind.
#[test]
fn no_partition_is_paused_for_a_successor_that_lags() {
    let scenario = narrowed_to(Rates { uplink: 2_000_000, ..Rates::UNLIMITED });
    for outcome in outcomes_of_seeds(scenario, 4) {
        assert!(outcome.handovers > 1 && outcome.handovers <= outcome.elections + 1);
        assert!(outcome.loads.iter().all(|it| it.failures() == 0 && it.longest_gap() < 400));
    }
}

#[test]
fn uplinks_that_are_all_full_move_nothing() {
    let rates = Rates { uplink: 500_000, ..Rates::UNLIMITED };
    let scenario = (1..3).fold(narrowed_to(rates), |it, node| it.rates(FAULT_AT, node, rates));
    for outcome in outcomes(scenario) {
        assert!(outcome.loads[0].latency(50, FAULT_AT) > 250, "the uplinks are not full");
        assert_eq!((outcome.handovers, outcome.called_slow.len()), (0, 0));
    }
}

#[test]
fn a_sync_of_45_ms_or_a_loss_of_2_percent_costs_no_error_and_no_long_gap() {
    let none = Handicap::default();
    for handicap in [Handicap { sync_ms: 45, ..none }, Handicap { loss_percent: 2, ..none }] {
        for outcome in outcomes(eight_busy_nodes().handicap(FAULT_AT, 0, handicap)) {
            assert!(outcome.loads[0].failures() == 0 && outcome.loads[0].longest_gap() < 1_000);
        }
    }
}

/// Node 0 can evaluate three quarters of its requests.
#[test]
fn a_node_that_lacks_cpu_sheds_load_with_no_error() {
    let handicap = Handicap { request_nanos: 999_000, ..Handicap::default() };
    let scenario =
        Scenario::new(3, 12).load(Load { interval: 2, connections: 16, ..Load::writes(0..12) });
    for outcome in outcomes_of_seeds(scenario.handicap(0, 0, handicap), 1) {
        assert!(outcome.lightened.keys().eq([&0]) && outcome.called_slow.is_empty());
        assert!(outcome.loads[0].failures() == 0 && outcome.loads[0].latency(99, 5_000) < 20);
    }
}

#[test]
fn a_loader_that_outruns_the_uplink_delays_only_itself() {
    const VALUE_BYTES: usize = 500_000;
    let rates = Rates { uplink: 10_000_000, ..Rates::UNLIMITED };
    let scenario = (0..3).fold(Scenario::new(3, 24), |it, node| it.rates(0, node, rates));
    let mut loaded = scenario.actives_of(0);
    let buyers = Load::writes(loaded.split_off(6)).pool(2, 10);
    let loader = Load::writes(loaded).pool(48, VALUE_BYTES);
    // Each value goes to two replicas, and one of them is enough for its commit.
    let capacity = (rates.uplink * DURATION / 1_000) as usize / VALUE_BYTES / 2;
    for outcome in outcomes(scenario.load(loader).load(buyers)) {
        let (loader, buyers) = (&outcome.loads[0], &outcome.loads[1]);
        assert_eq!((buyers.failures(), outcome.called_slow.len()), (0, 0));
        assert!(buyers.latency(99, 0) < 250);
        assert_eq!(loader.refusals(|it| it == Refusal::Ambiguous), 0);
        // Its partitions are soon spread over the three uplinks. Each of node 0's is handed over once at most.
        assert!(outcome.handovers <= 8 && outcome.elections <= outcome.handovers);
        assert!((capacity..3 * capacity * 2).contains(&loader.successes()));
    }
}

#[test]
#[should_panic(expected = "known bug:")]
fn a_loader_on_equal_narrow_uplinks_learns_the_outcome_of_each_write() {
    let rates = Rates { uplink: 3_000_000, ..Rates::UNLIMITED };
    let scenario = (0..3).fold(Scenario::new(3, 24), |it, node| it.rates(0, node, rates));
    let loader = Load::writes(scenario.actives_of(0).into_iter().take(6)).pool(24, 100_000);
    for outcome in outcomes_of_seeds(scenario.load(loader), 10) {
        let unknown = outcome.loads[0].refusals(|it| it == Refusal::Ambiguous);
        assert_eq!(unknown, 0, "known bug: writes are ambiguous with no fault");
    }
}

/// One write takes 600 ms of the uplink. Each pause must not let the next writer in behind it.
#[test]
fn handovers_admit_no_more_than_the_uplink_carries() {
    let rates = Rates { uplink: 4_000_000, ..Rates::UNLIMITED };
    let mut scenario = Scenario::new(3, 48).rates(0, 0, rates);
    for (at, partition) in (30..).step_by(10).zip(scenario.actives_of(0)) {
        let writer = Load::writes([partition]).pool(1, 1_200_000);
        scenario = scenario.load(writer).hand_over(at, partition, 1);
    }
    for seed in 0..3 {
        let outcome = scenario.run(seed, 200).unwrap();
        let unknown = outcome.loads.iter().map(|it| it.refusals(|it| it == Refusal::Ambiguous));
        assert!(outcome.handovers > 8 && unknown.sum::<usize>() == 0, "{outcome:?}");
    }
}

/// Node 2 loses node 1 first, and then node 0. So node 0 has every commit, as an active or as a
/// replica, and the checks allow no loss.
#[test]
fn a_forced_election_keeps_every_commit_of_the_one_copy_that_is_left() {
    use Fault::{Isolation, Kill, LeaderChange, Pause, PowerLoss, Reset, SlowDisk};
    const FORCED_AT: Millis = 4_000;
    let scenario = (Scenario::new(3, 6).load(Load { read_percent: 30, ..Load::writes(0..6) }))
        .cut(400, 1, 2, 700)
        .cut(400, 2, 1, 700)
        .fault(500, Isolation, 2, 600)
        .destroy(FAULT_AT, 1)
        .destroy(FAULT_AT, 2)
        .force_elections(FORCED_AT);
    for fault in [Kill, LeaderChange, Pause, PowerLoss, Reset, SlowDisk] {
        for (seed, at) in (0..).zip([FAULT_AT, FORCED_AT + 2, FORCED_AT + 10, FORCED_AT + 40]) {
            let outcome = scenario.clone().fault(at, fault, 0, 200).run(seed, 8_000);
            let outcome = outcome.unwrap_or_else(|error| panic!("{fault} at {at}: {error:#}"));
            assert_eq!(outcome.forced, 6, "{fault} at {at}");
        }
    }
}

#[test]
fn five_copies_go_on_when_two_nodes_die_together() {
    let scenario = eight_busy_nodes().copies(5).fault(FAULT_AT, Fault::TwoDead, 0, DURATION);
    for outcome in outcomes(scenario) {
        assert!(outcome.loads[0].longest_gap() < 1_000);
        assert_eq!(outcome.relieved_at.len(), 2);
    }
}

#[test]
fn a_full_node_stops_growth_only_in_the_partitions_that_it_holds() {
    let writers = (0..8).map(|partition| Load::writes([partition]).pool(1, 2_000));
    let scenario = writers.fold(Scenario::new(8, 8).memory_limit(0, 5_000), Scenario::load);
    for outcome in outcomes(scenario) {
        let (refused, others): (Vec<_>, Vec<_>) =
            outcome.loads.iter().partition(|traffic| traffic.out_of_memory() > 0);
        assert_eq!(refused.len(), 3);
        assert!(others.iter().all(|traffic| traffic.failures() == 0 && traffic.longest_gap() < 60));
    }
}

const REGIONS: [Millis; 3] = [12, 55, 65];

fn lose_rack_a(scenario: Scenario, at: Millis) -> Scenario {
    [0, 3, 6].into_iter().fold(scenario, |it, node| it.fault(at, Fault::PowerLoss, node, DURATION))
}

fn three_regions(nodes: usize) -> Scenario {
    Scenario::new(nodes, 18).sites(REGIONS).prefer_racks(&["a", "b"])
}

#[test]
fn writes_resume_within_two_seconds_of_losing_one_of_three_zones() {
    let zones = Scenario::new(9, 18).sites([1, 2, 2]).load(Load::writes(0..18));
    for outcome in outcomes(lose_rack_a(zones, FAULT_AT)) {
        assert!((500..2_000).contains(&outcome.loads[0].longest_gap()));
    }
}

#[test]
fn a_far_region_delays_no_write_and_is_not_called_slow() {
    for nodes in [3, 9] {
        for outcome in outcomes(three_regions(nodes).load(Load::writes(0..18))) {
            assert_eq!((outcome.called_slow.len(), outcome.elections), (0, 0));
            assert!((REGIONS[0]..30).contains(&outcome.loads[0].latency(50, 0)));
        }
    }
}

#[test]
fn late_packets_are_still_noticed_among_regions() {
    let scenario = three_regions(9).load(Load::writes(0..18));
    for outcome in outcomes(scenario.fault(FAULT_AT, Fault::LatePackets, 0, DURATION)) {
        assert!(outcome.called_slow.keys().eq([&0]));
    }
}

#[test]
fn the_actives_region_can_be_lost_while_the_far_one_is_behind() {
    let mut scenario = three_regions(9).load(Load::writes(0..18));
    for from in [0, 3, 6] {
        scenario = [2, 5, 8].into_iter().fold(scenario, |it, to| it.cut(400, from, to, DURATION));
    }
    for outcome in outcomes(lose_rack_a(scenario, FAULT_AT)) {
        assert!((500..3_000).contains(&outcome.loads[0].longest_gap()));
    }
}

#[test]
fn a_far_node_is_refilled_faster_than_half_a_megabyte_a_round_trip() {
    let values = Load { interval: 2_500, value_bytes: 1_000_000, ..Load::writes(0..18) };
    let scenario = three_regions(3).load(values).fault(2_600, Fault::EmptyDisk, 2, 0);
    for outcome in outcomes_of_seeds(scenario, 1) {
        assert!((2_600..4_200).contains(&outcome.excluded_until[&2]));
    }
}

#[test]
fn an_election_waits_for_the_answer_of_a_far_copy() {
    for outcome in outcomes(three_regions(9).fault(FAULT_AT, Fault::CleanStop, 0, 0)) {
        assert!(outcome.handovers > 0 && outcome.excluded_until.keys().all(|&node| node == 0));
    }
}

#[test]
fn handovers_succeed_between_continents() {
    let scenario = Scenario::new(3, 6).sites([90, 150, 210]).prefer_racks(&["c"]);
    for outcome in outcomes(scenario) {
        assert!(outcome.relieved_at.keys().eq(&[0, 1]));
    }
}
