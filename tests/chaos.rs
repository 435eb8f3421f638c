//! Short runs of `braidstream chaos`, small enough for two cores.

use std::fs;
use std::time::Duration;

use braidstream_local::Turn;
use braidstream_rig::{Setup, command, outcome, until};

/// Returns what it printed.
fn pass(faults: usize, kinds: &str) -> String {
    pass_with(faults, kinds, "--cuts hold")
}

/// The files are on a disk, so that faults meet reads and syncs that take time.
fn pass_with(faults: usize, kinds: &str, flags: &str) -> String {
    let (_turn, folder) = (Turn::shared(), braidstream_folders::on_disk());
    let mut chaos = command("chaos --nodes 4 --partitions 64 --rate 4000 --seed 1");
    chaos.args(["--faults", &faults.to_string(), "--kinds", kinds]).args(flags.split(' '));
    chaos.arg("--dir").arg(folder.path());
    let text = outcome(chaos).unwrap_or_else(|text| panic!("{text}"));
    assert!(text.contains("64 partitions with equal copies"), "{text}");
    assert!(text.contains("passed: no violation"), "{text}");
    assert!(text.contains("nodes took up to") && !text.contains("\n0 nodes took"), "{text}");
    text
}

#[test]
fn a_few_faults_under_load_break_no_promise() {
    pass(8, "stall-one-then-kill,pause-leader,cut-one-way,power-loss-all,empty-disk,failed-sync");
}

#[test]
fn faults_with_data_of_five_times_the_memory_break_no_promise() {
    pass_with(4, "power-loss-all,empty-disk", "--cuts hold --memory-limit 8MiB --sold 56MiB");
}

#[test]
fn cuts_that_drop_packets_one_way_or_both_break_no_promise() {
    let text = pass_with(6, "cut-one-way,cut-leader", "--cuts drop");
    assert!(text.contains("cut-one-way") && text.contains("cut-leader"), "{text}");
}

#[test]
fn wrong_clocks_and_changes_of_members_break_no_promise() {
    let text = pass(6, "clock-forward,clock-back,clock-restart,replace-node");
    for kind in ["clock-forward", "clock-back", "clock-restart", "remove-node"] {
        assert!(text.contains(kind), "{text}");
    }
}

#[test]
fn freezes_and_leaps_of_all_clocks_break_no_promise() {
    let text = pass(8, "freeze-one,leap-one");
    assert!(text.contains("freeze-one") && text.contains("leap-one"), "{text}");
}

#[test]
fn a_cluster_that_was_killed_serves_without_one_node_but_not_from_an_old_disk() {
    assert!(pass(2, "kill-all,kill-all-old-disk").contains("kill-all-old-disk"));
}

#[test]
fn through_a_gateway_no_write_applies_twice_or_out_of_order() {
    let kinds = "kill,pause-leader,cut-one-way,power-loss-all,empty-disk";
    let text = pass_with(6, kinds, "--cuts hold --gateway");
    assert!(text.contains("through the gateways") && !text.contains(" 0 stops"), "{text}");
}

#[test]
fn after_a_hundred_gateways_the_nodes_are_within_their_bound_and_return_to_their_idle_size() {
    let text = pass_with(2, "kill", "--cuts hold --memory-limit 64MiB --gateway-starts 100");
    assert!(text.contains("through 100 gateways") && text.contains("idle size"), "{text}");
}

#[test]
fn a_node_that_holds_more_than_an_idle_one_is_noticed() {
    let rig = Setup::nodes(1).partitions(16).turn(Turn::shared()).start();
    let is_idle = || braidstream_chaos::await_idle_size(&rig.cluster.admin(), Duration::ZERO);
    is_idle().unwrap();
    rig.call(&["SET", "poster", &"p".repeat(2 << 20)]);
    until("it is noticed", || is_idle().is_err_and(|it| it.to_string().contains("node 0 holds")));
}

#[test]
fn edits_of_users_and_libraries_keep_one_order_at_nodes_and_gateways() {
    let kinds = "kill,pause-leader,cut-leader,cut-one-way,power-loss-all";
    assert!(pass_with(6, kinds, "--cuts both --gateway --edits").contains("in one order"));
}

#[test]
fn impostors_go_unnoticed() {
    let text = pass(2, "impostor-some,blank-founders");
    assert!(text.contains("impostor-some") && text.contains("blank-founders"), "{text}");
}

#[test]
fn the_recorder_takes_deaths_from_the_faults_log_and_fails_on_a_line_that_names_no_node() {
    let mut rig = Setup::nodes(3).partitions(16).turn(Turn::shared()).start();
    let mut record = rig.command("chaos record history --deaths deaths --seconds 5 --rate 1000");
    let mut recorder = record.spawn().unwrap();

    std::thread::sleep(Duration::from_secs(2));
    rig.cluster.kill(1).unwrap();
    let lines = format!("{}\nnowhere:1\n", rig.address(1));
    fs::write(rig.path("deaths"), lines).unwrap();
    rig.cluster.start(1).unwrap();
    assert!(recorder.wait().unwrap().success());
    let findings = braidstream_chaos::check(&rig.path("history")).unwrap();
    let violations = Vec::from_iter(findings.violations.values().flat_map(|it| &it.1));
    assert!(matches!(violations[..], [only] if only.contains("nowhere:1")), "{findings}");
}
