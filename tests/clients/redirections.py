"""What libraries make of being sent to another node."""

import signal
from pathlib import Path

from redis import Redis

from driver import connect, ports_by_slot, show_on_node, wait_for_return
from nodes import HOST, Nodes
from php_answers import phpredis
from processes import PATIENCE_S, ask, process, require, run, wait_until

PROGRAMS = Path(__file__).with_name("node")
NODE = 1


def check_unwatch(nodes: Nodes) -> None:
    run("node", PROGRAMS / "unwatch.js", HOST, nodes.port)


def expect_errors_in_a_drain(nodes: Nodes) -> None:
    """Quirk: `rawCommand` follows no `MOVED`, nor does a half-applied pipeline of ioredis."""
    key, client = show_on_node(nodes.port, NODE, "drained"), connect(nodes.port)
    raw_get = f"rawCommand('{key}', 'GET', '{key}')"
    command = ["node", str(PROGRAMS / "two-transactions.js"), HOST, str(nodes.port)]
    with phpredis(nodes) as expect, process(command, key) as ioredis:
        wait_until("the first transaction", lambda: client.exists(key) == 1)
        expect(raw_get, '"1"')
        nodes.admin("drain", NODE)
        expect(raw_get, "threw")
        expect(f"eval('return redis.call([[GET]], KEYS[1])', ['{key}'], 1)", '"1"')
        last, _ = ioredis.communicate(timeout=PATIENCE_S)
        # A slow handover gives the other error.
        is_raised = "MOVED" in last or "UNAVAILABLE" in last
        require([] if is_raised else [f"ioredis said {last!r}, and raised no MOVED"])
    nodes.admin("drain", "--undo", NODE)
    nodes.wait_healthy()
    print("quirk: phpredis's rawCommand and an ioredis pipeline failed in a drain")


def expect_automatic_pipeline_to_fail(nodes: Nodes) -> None:
    """Quirk: ioredis rejects commands that it has grouped by an older slot map."""
    key = show_on_node(nodes.port, NODE, "automatic")
    command = ["node", str(PROGRAMS / "auto-pipeline.js"), HOST, str(nodes.port)]
    with process(command, key) as ioredis, Redis(HOST, nodes.port + NODE) as node:
        wait_until("the blocking read", lambda: node.info()["blocked_clients"] == 1)
        nodes.admin("drain", NODE)
        connect(nodes.port).rpush(key, "over")
        results, _ = ioredis.communicate(timeout=PATIENCE_S)
        require([] if "same slots allocation group" in results else [f"ioredis said {results!r}"])
    nodes.admin("drain", "--undo", NODE)
    nodes.wait_healthy()
    print("quirk: ioredis's automatic pipeline failed in a drain")


def expect_unawaited_commands_to_change_order(nodes: Nodes) -> None:
    """Quirk: while a slot's node is gone, ioredis sends each command to a random node."""
    key = show_on_node(nodes.port, NODE, "unawaited")
    with process(["node", str(PROGRAMS / "unawaited.js"), HOST, str(nodes.port)]) as ioredis:
        before = ask(ioredis, key)
        nodes.signal(NODE, signal.SIGKILL)
        dead = nodes.port + NODE
        wait_until("the elections", lambda: dead not in ports_by_slot(nodes.port).values())
        outcomes = [before, ask(ioredis, key)]
        require([] if outcomes == ["ordered", "reordered"] else [f"ioredis said {outcomes}"])
    nodes.start(NODE)
    wait_for_return(nodes, NODE)
    print("quirk: ioredis reordered commands that were not awaited, after a kill")
