"""With the manual's settings, BullMQ outlasts a backlog, dead workers and paused nodes."""

from pathlib import Path

from driver import connect
from nodes import HOST, NODES, Nodes
from processes import require, run

PROGRAMS = Path(__file__).with_name("node")


def check_backlog(nodes: Nodes) -> None:
    run("node", PROGRAMS / "bullmq-backlog.js", HOST, nodes.port)


def check_pause(nodes: Nodes) -> None:
    run("node", PROGRAMS / "bullmq-reconnect.js", *map(nodes.pid, range(NODES)), HOST, nodes.port)
    nodes.wait_healthy()


def check_stalled(nodes: Nodes) -> None:
    run("node", PROGRAMS / "bullmq-stalled.js", HOST, nodes.port)


def check_backlogs_with_more_time(nodes: Nodes) -> None:
    rules = "on >secret ~* &* +@all -@dangerous +info script-time=1000"
    connect(nodes.port).execute_command("ACL SETUSER", "bullmq", *rules.split(), target_nodes="all")
    for program in ("bullmq-backlog.js", "bullmq-stalled.js"):
        run("node", PROGRAMS / program, "user", HOST, nodes.port)


def check_outage(nodes: Nodes) -> None:
    outcomes = run("node", PROGRAMS / "bullmq-outage.js", HOST, nodes.port)
    require([] if outcomes.split() == ["completed"] * 3 + ["ended"] else [outcomes])


def check_no_settings(nodes: Nodes) -> None:
    run("node", PROGRAMS / "bullmq-no-settings.js", HOST, nodes.port)


def expect_backlogs_to_meet_the_limit(nodes: Nodes) -> None:
    """One script does all of a backlog's work, so some backlog passes any limit on scripts."""
    for program in ("bullmq-backlog.js", "bullmq-stalled.js"):
        error = run("node", PROGRAMS / program, "stock", HOST, nodes.port)
        require([] if "exceeded its limit" in error or "may search" in error else [error])
    print("known limit: BullMQ's scripts were stopped beside a backlog")


def expect_outages_to_upset_it(nodes: Nodes) -> None:
    """Without the manual's code it fails jobs and stops connections, whatever the nodes answer."""
    outcomes = run("node", PROGRAMS / "bullmq-outage.js", "stock", HOST, nodes.port)
    require([] if outcomes.split() == ["completed", "failed", "failed", "stuck"] else [outcomes])
    pids = map(nodes.pid, range(NODES))
    run("node", PROGRAMS / "bullmq-reconnect.js", "stock", *pids, HOST, nodes.port)
    nodes.wait_healthy()
    print("quirk: BullMQ failed in an outage without the manual's settings")


def expect_clean_to_fail(nodes: Nodes) -> None:
    """To remove even one waiting job, `clean` searches the whole queue in one script."""
    run("node", PROGRAMS / "bullmq-clean.js", HOST, nodes.port)
    print("known limit: BullMQ could not clean a long queue of waiting jobs")
