"""Runs the flows against a cluster, through a rebalance, and then faults. See README.md."""

import argparse
import json
import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, nullcontext
from functools import partial
from pathlib import Path

from redis import RedisCluster
from redis.crc import key_slot

from ledger import Event, audit, errors, holders, recovered_at
from live_map import LiveMap
from lost_watch import check_lost_watch
from nodes import HOST, Nodes, free_base_port
from processes import PATIENCE_S, ask, process, require, run, wait_until

HERE = Path(__file__).resolve().parent
SHUFFLED, SHUFFLES = 32, 3
KILLED_NODE, KILL_LIMIT_S = 1, 2
FROZEN_NODE, FREEZE_LIMIT_S = 2, 5
CUT_NODE, CUT_LIMIT_S = 3, 5
# The limit counts from the last node's start.
EARLY_NODE, RESTART_LIMIT_S = 0, 10
SALES_PER_STAGE = 100
QUIET_S = 3
FLOWS = {
    "redis-py": [sys.executable, str(HERE / "flow_redis_py.py")],
    "valkey-glide": [sys.executable, str(HERE / "flow_glide.py")],
    "phpredis": ["php", str(HERE / "flow.php"), "phpredis"],
    "nameless-phpredis": ["php", str(HERE / "flow.php"), "nameless-phpredis"],
    "ioredis": ["node", str(HERE / "node/ioredis.js"), "ioredis"],
    "node-redis": ["node", str(HERE / "node/node-redis.js")],
    "redis-rs": [str(HERE / "redis-rs/target/debug/seat-hold-redis-rs")],
    "valkey-py": [sys.executable, str(HERE / "flow_valkey_py.py")],
    "iovalkey": ["node", str(HERE / "node/ioredis.js"), "iovalkey"],
    "predis": ["php", str(HERE / "flow.php"), "predis"],
    "redis-rb": ["ruby", str(HERE / "flow.rb")],
    "jedis": ["java", str(HERE / "Flow.java"), str(HERE)],
    "redisc": ["go", "run", str(HERE / "flow.go"), str(HERE)],
}
IN_CI = ["redis-py", "valkey-glide", "phpredis", "ioredis", "node-redis", "redis-rs"]


class Flow:
    """One library's process, and what it has reported."""

    def __init__(self, library: str, child: "subprocess.Popen[str]") -> None:
        self.library, self.child = library, child
        self.events: list[Event] = []
        self.reader = threading.Thread(target=self.read, daemon=True)
        self.reader.start()

    def read(self) -> None:
        for line in self.child.stdout or []:
            self.events.append(Event(self.library, time.monotonic(), **json.loads(line)))

    def wait_for_sales(self) -> None:
        """Returns after more sales than now. Any error so far fails the run."""
        start = len(self.events)

        def has_sold() -> bool:
            require(errors(self.events))
            return sum(event.kind == "sold" for event in self.events[start:]) >= SALES_PER_STAGE

        wait_until(f"{self.library} to sell", has_sold)

    def wait_for_recovery(self, since: float, slots: set[int]) -> float:
        """How long after `since` it sold on `slots` again, with no error afterwards."""

        def recovery() -> float:
            at = recovered_at(self.events, since, lambda key: key_slot(key.encode()) in slots)
            return at or float("inf")

        wait_until(f"{self.library} to recover", lambda: time.monotonic() > recovery() + QUIET_S)
        return recovery() - since

    def stop(self) -> None:
        assert self.child.stdin
        self.child.stdin.close()
        if self.child.wait(PATIENCE_S) != 0:
            sys.exit(f"FAILED: the {self.library} flow ended with {self.child.returncode}")
        self.reader.join()


def connect(port: int) -> RedisCluster:
    return RedisCluster(host=HOST, port=port, decode_responses=True)


def ports_by_slot(port: int) -> dict[int, int]:
    with connect(port) as client:
        return {slot: nodes[0].port for slot, nodes in client.nodes_manager.slots_cache.items()}


def check_tools(port: int) -> None:
    cli = ("valkey-cli", "-c", "-h", HOST, "-p", port)
    problems = []
    for key in "abcdefgh":
        replies = run(*cli, "set", key, key * 2) + run(*cli, "get", key)
        if replies.split() != ["OK", key * 2]:
            problems.append(f"valkey-cli -c printed {replies!r}")
    run("valkey-cli", "--cluster", "check", f"{HOST}:{port}")
    options = ["--cluster", "-q", "-t", "set,get,incr", "-n", 20_000, "-h", HOST, "-p", port]
    report = run("valkey-benchmark", *options)
    if report.count("requests per second") != 3 or "WARNING" in report or "Error" in report:
        problems.append(f"valkey-benchmark printed {report}")
    run(sys.executable, HERE / "../../examples/seat-hold/on_sale.py", f"{HOST}:{port}")
    require(problems)
    print("valkey-cli, valkey-benchmark and the example work")


def check_rebalance(nodes: Nodes, flows: list[Flow]) -> None:
    port = nodes.port
    for _ in range(SHUFFLES):
        before = ports_by_slot(port)
        nodes.admin("rebalance", "--shuffle", SHUFFLED)
        for flow in flows:
            flow.wait_for_sales()
        require(["the rebalance moved no slot"] if ports_by_slot(port) == before else [])
    require([problem for flow in flows for problem in errors(flow.events)])
    print(f"{SHUFFLES} rebalances of {SHUFFLED} partitions caused no error")


def check_recovery(
    fault: str, strike: Callable[[], None], flows: list[Flow], slots: set[int], limit_s: float
) -> None:
    strike()
    # A round that was answered just before the blow may be reported just after it.
    struck_at, margin, late = time.monotonic(), 0.1, []
    for flow in flows:
        took = flow.wait_for_recovery(struck_at + margin, slots) + margin
        recent = (event for event in flow.events if event.at > struck_at - margin)
        kinds = Counter(event.detail[:60] for event in recent if event.kind == "error")
        summary = f"{fault}: {flow.library} recovered in {took:.1f} s"
        print(f"{summary}, after {kinds.total()} errors")
        for detail, count in kinds.most_common(3):
            print(f"  {count} x {detail}")
        if took > limit_s:
            late.append(f"{summary}, and the limit is {limit_s} s")
    require(late)


def wait_for_return(nodes: Nodes, node: int) -> None:
    nodes.wait_healthy()
    wait_for_slots(nodes.port, node)


def wait_for_slots(port: int, node: int) -> None:
    wait_until("the node to get slots", lambda: port + node in ports_by_slot(port).values())


def show_on_node(port: int, node: int, name: str) -> str:
    wait_for_slots(port, node)
    ports = ports_by_slot(port)
    shows = (f"{name}[{number}]" for number in range(10_000))
    return next(show for show in shows if ports[key_slot(show.encode())] == port + node)


def expect_crash(flow: Flow) -> None:
    """Quirk: unless it names itself, phpredis 5.3 crashes at a node that its map lacks."""
    what = "phpredis to crash; if that quirk is gone, expect it no longer"
    wait_until(what, lambda: flow.child.poll() == -signal.SIGSEGV)
    flow.reader.join()
    print("quirk: phpredis with no user name crashed when the node returned")


@contextmanager
def expect_shunning(nodes: Nodes, node: int) -> Iterator[None]:
    """Quirk: phpredis 5.3 gives up on a node that it found down. The body kills `node`."""
    port = nodes.port
    with process(["php", str(HERE / "one_client.php"), HOST, str(port)]) as child:

        def expect(key: str, wanted: str) -> None:
            reply = ask(child, key)
            require([] if reply == wanted else [f"phpredis said {reply!r}, not {wanted!r}"])

        key = show_on_node(port, node, "shunned")
        expect(key, "OK")
        yield
        expect(key, "OK")
        nodes.start(node)
        wait_for_return(nodes, node)
        key = show_on_node(port, node, "shunned")
        expect(key, "Timed out attempting to find data in the correct node!")
        expect(key, "OK")
    print("quirk: phpredis threw once when the killed node returned")


def expect_frozen_seed_to_throw(port: int) -> None:
    """Quirk: phpredis asks a seed at random, and tries no other after a timeout."""
    live, frozen = f"{HOST}:{port}", f"{HOST}:{port + FROZEN_NODE}"
    with process(["php", str(HERE / "new_client.php")]) as child:
        what = "phpredis to throw; if that quirk is gone, expect it no longer"
        wait_until(what, lambda: "socket error" in ask(child, f"{live} {frozen}"))
        wait_until("phpredis to start from the live seed", lambda: ask(child, live) == "OK")
    print("quirk: a new phpredis client threw, though one of its seeds was live")


@contextmanager
def expect_moved_pipeline(port: int, node: int) -> Iterator[None]:
    """Quirk: node-redis raises a pipeline's `MOVED`. The body drains `node`."""
    key = show_on_node(port, node, "pipelined")
    with process(["node", str(HERE / "node/one-pipeline.js"), HOST, str(port)]) as child:
        wait_until("node-redis's pipeline to run", lambda: ask(child, key) == "OK")
        yield
        reply = ask(child, key)
        require([] if "MOVED" in reply else [f"node-redis said {reply!r}, and raised no MOVED"])
        wait_until("node-redis's pipeline to run again", lambda: ask(child, key) == "OK")
    print("quirk: node-redis raised MOVED for a pipeline")


def map_on_node(port: int, node: int, name: str, recheck_s: float) -> LiveMap:
    """A seat map of a new show on that node."""
    live_map = LiveMap(lambda: connect(port), show_on_node(port, node, name), recheck_s)
    live_map.exercise(wait_until)
    return live_map


def check_seat_maps(nodes: Nodes) -> None:
    port = nodes.port
    # This one would wait too long to pass by reading again, so it needs the events.
    map_on_node(port, 0, "steady", recheck_s=10 * PATIENCE_S)
    live_map = map_on_node(port, 0, "moved", recheck_s=1)
    slot = key_slot(live_map.show.encode())
    with expect_moved_pipeline(port, 0):
        nodes.admin("drain", 0)
        require(["the show did not move"] if ports_by_slot(port)[slot] == port else [])
    live_map.exercise(wait_until)
    nodes.admin("drain", "--undo", 0)
    wait_until("the show to move back", lambda: ports_by_slot(port)[slot] == port)
    live_map.exercise(wait_until)
    print("the example's seat map follows holds, sales, lapses and a move")


def check_holds(port: int, flows: list[Flow]) -> None:
    events = [event for flow in flows for event in flow.events]
    keys = list(holders(events))
    with connect(port) as client, client.pipeline() as pipeline:
        for key in keys:
            pipeline.get(key)
        require(audit(events, dict(zip(keys, pipeline.execute(), strict=True))))
    print(f"{len(keys)} holds: none doubled, none lost")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", help="the braidstream binary")
    parser.add_argument("--base-port", type=int, help="default: a free one")
    parser.add_argument("--libraries", nargs="+", choices=FLOWS, default=IN_CI)
    arguments = parser.parse_args()
    libraries, port = arguments.libraries, arguments.base_port or free_base_port()
    with ExitStack() as stack:
        nodes = Nodes(arguments.binary, port, stack)
        check_tools(port)
        check_lost_watch(port, show_on_node(port, 0, "watched"))
        check_seat_maps(nodes)
        started: list[Flow] = []

        def start(libraries: list[str], tag: str = "") -> list[Flow]:
            flows = []
            for library in libraries:
                child = stack.enter_context(process([*FLOWS[library], HOST, str(port)], tag))
                flows.append(Flow(f"{library} {tag}".strip(), child))
            for flow in flows:
                flow.wait_for_sales()
            started.extend(flows)
            return flows

        def fail(fault: str, node: int, strike: Callable[[], None], limit_s: float) -> None:
            live_map = map_on_node(port, node, fault, recheck_s=1)
            # With every key on that node, no other can redirect them.
            aimed = start(libraries, "{" + show_on_node(port, node, "aimed") + "}")
            slots = {slot for slot, owner in ports_by_slot(port).items() if owner == port + node}
            check_recovery(fault, strike, flows + aimed, slots, limit_s)
            for flow in aimed:
                flow.stop()
            live_map.exercise(wait_until)

        def restart() -> None:
            nodes.kill_all()
            nodes.start_all(EARLY_NODE)

        flows = start(libraries)
        live_map = map_on_node(port, FROZEN_NODE, "shuffled", recheck_s=1)
        check_rebalance(nodes, flows)
        live_map.exercise(wait_until)

        freeze = partial(nodes.signal, FROZEN_NODE, signal.SIGSTOP)
        fail("freeze", FROZEN_NODE, freeze, FREEZE_LIMIT_S)
        if "phpredis" in libraries:
            expect_frozen_seed_to_throw(port)
        nameless = start(["nameless-phpredis"] if "phpredis" in libraries else [])
        nodes.signal(FROZEN_NODE, signal.SIGCONT)
        wait_for_return(nodes, FROZEN_NODE)
        for flow in nameless:
            expect_crash(flow)

        relay = nodes.relay(CUT_NODE)
        fail("restart", EARLY_NODE, restart, RESTART_LIMIT_S)
        wait_for_return(nodes, CUT_NODE)
        fail("cut", CUT_NODE, partial(relay.send_signal, signal.SIGSTOP), CUT_LIMIT_S)
        relay.send_signal(signal.SIGCONT)
        wait_for_return(nodes, CUT_NODE)

        kill = partial(nodes.signal, KILLED_NODE, signal.SIGKILL)
        with expect_shunning(nodes, KILLED_NODE) if "phpredis" in libraries else nullcontext():
            fail("kill", KILLED_NODE, kill, KILL_LIMIT_S)
            for flow in flows:
                flow.stop()
            check_holds(port, started)


if __name__ == "__main__":
    main()
