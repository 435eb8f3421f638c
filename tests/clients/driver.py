"""Runs the flows against a cluster, through a rebalance, a freeze and a kill. See README.md."""

import argparse
import json
import os
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from redis import RedisCluster
from redis.crc import key_slot

from ledger import Event, audit, errors, holders, recovered_at
from live_map import LiveMap

HERE = Path(__file__).resolve().parent
HOST = "127.0.0.1"
NODES, PARTITIONS, SHUFFLED, SHUFFLES = 4, 256, 32, 3
KILLED_NODE, KILL_LIMIT_S = 1, 2
FROZEN_NODE, FREEZE_LIMIT_S = 2, 5
SALES_PER_STAGE = 100
PATIENCE_S = 60
QUIET_S = 3
FLOWS = {
    "redis-py": [sys.executable, str(HERE / "flow_redis_py.py")],
    "valkey-glide": [sys.executable, str(HERE / "flow_glide.py")],
    "phpredis": ["php", str(HERE / "flow.php"), "phpredis"],
    "ioredis": ["node", str(HERE / "node/ioredis.js"), "ioredis"],
    "node-redis": ["node", str(HERE / "node/node-redis.js")],
    "redis-rs": [str(HERE / "redis-rs/target/debug/seat-hold-redis-rs")],
    "valkey-py": [sys.executable, str(HERE / "flow_valkey_py.py")],
    "iovalkey": ["node", str(HERE / "node/ioredis.js"), "iovalkey"],
    "predis": ["php", str(HERE / "flow.php"), "predis"],
    "redis-rb": ["ruby", str(HERE / "flow.rb")],
}
# These also run with every key on the node that fails, so that no other node can redirect them.
AIMED = ["redis-py", "node-redis", "redis-rs"]
IN_CI = ["redis-py", "valkey-glide", "phpredis", "ioredis", "node-redis", "redis-rs"]


def require(problems: list[str]) -> None:
    if problems:
        sys.exit(f"FAILED with {len(problems)} problems:\n" + "\n".join(problems[:20]))


def wait_until(what: str, condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not condition():
        if time.monotonic() > deadline:
            sys.exit(f"FAILED: waited {PATIENCE_S} s for {what}")
        time.sleep(0.1)


def run(*command: object) -> str:
    words = [str(word) for word in command]
    done = subprocess.run(words, capture_output=True, text=True, timeout=PATIENCE_S)
    if done.returncode != 0:
        sys.exit(f"FAILED: {' '.join(words)}\n{done.stdout}{done.stderr}")
    return done.stdout + done.stderr


@contextmanager
def process(command: list[str], tag: str = "") -> Iterator["subprocess.Popen[str]"]:
    pipe = subprocess.PIPE
    child = subprocess.Popen(
        command, stdin=pipe, stdout=pipe, text=True, env={**os.environ, "TAG": tag}
    )
    try:
        yield child
    finally:
        child.terminate()
        child.wait()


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


def check_rebalance(binary: str, port: int, flows: list[Flow]) -> None:
    for _ in range(SHUFFLES):
        before = ports_by_slot(port)
        run(binary, "rebalance", "--shuffle", SHUFFLED, "--node", f"{HOST}:{port}")
        for flow in flows:
            flow.wait_for_sales()
        require(["the rebalance moved no slot"] if ports_by_slot(port) == before else [])
    require([problem for flow in flows for problem in errors(flow.events)])
    print(f"{SHUFFLES} rebalances of {SHUFFLED} partitions caused no error")


def pid_of(folder: Path, node: int) -> int:
    return int((folder / f"node{node}/pid").read_text())


def check_failover(
    port: int, flows: list[Flow], node: int, pid: int, blow: signal.Signals, limit_s: float
) -> None:
    slots = {slot for slot, owner in ports_by_slot(port).items() if owner == port + node}
    require([] if slots else [f"node {node} has no slots"])
    os.kill(pid, blow)
    # A round that was answered just before the blow may be reported just after it.
    struck_at, margin, late = time.monotonic(), 0.1, []
    for flow in flows:
        took = flow.wait_for_recovery(struck_at + margin, slots) + margin
        recent = (event for event in flow.events if event.at > struck_at - margin)
        kinds = Counter(event.detail[:60] for event in recent if event.kind == "error")
        summary = f"{blow.name}: {flow.library} recovered in {took:.1f} s"
        print(f"{summary}, after {kinds.total()} errors")
        for detail, count in kinds.most_common(3):
            print(f"  {count} x {detail}")
        if took > limit_s:
            late.append(f"{summary}, and the limit is {limit_s} s")
    require(late)


@contextmanager
def thawed_afterwards(binary: str, port: int, node: int, pid: int) -> Iterator[None]:
    try:
        yield
    finally:
        os.kill(pid, signal.SIGCONT)
    run(binary, "status", "--wait-healthy", PATIENCE_S, "--node", f"{HOST}:{port}")
    wait_until("the node to get slots", lambda: port + node in ports_by_slot(port).values())


def show_on_node(port: int, node: int, name: str) -> str:
    ports = ports_by_slot(port)
    shows = (f"{name}[{number}]" for number in range(10_000))
    return next(show for show in shows if ports[key_slot(show.encode())] == port + node)


def expect_crash(flow: Flow) -> None:
    """Known bug: phpredis 5.3 crashes when it is redirected to a node that its map lacks."""
    what = "phpredis to crash; if that known bug is gone, expect it no longer"
    wait_until(what, lambda: flow.child.poll() == -signal.SIGSEGV)
    flow.reader.join()
    print("known bug: phpredis crashed when the node returned")


def map_on_node(port: int, node: int, name: str, recheck_s: float) -> LiveMap:
    """A seat map of a new show on that node."""
    live_map = LiveMap(lambda: connect(port), show_on_node(port, node, name), recheck_s)
    live_map.exercise(wait_until)
    return live_map


def check_seat_maps(binary: str, port: int) -> None:
    # This one would wait too long to pass by reading again, so it needs the events.
    map_on_node(port, 0, "steady", recheck_s=10 * PATIENCE_S)
    live_map = map_on_node(port, 0, "moved", recheck_s=1)
    node = ("--node", f"{HOST}:{port}")
    run(binary, "drain", 0, *node)
    slot = key_slot(live_map.show.encode())
    require(["the show did not move"] if ports_by_slot(port)[slot] == port else [])
    live_map.exercise(wait_until)
    run(binary, "drain", "--undo", 0, *node)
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


def free_base_port() -> int:
    """A base below the ephemeral ports, where none of the ports that `dev` takes is in use."""

    def is_free(port: int) -> bool:
        with socket.socket() as probe:
            try:
                probe.bind((HOST, port))
            except OSError:
                return False
        return True

    bases = range(22_000, 32_000, 1000)
    return next(base for base in bases if all(map(is_free, range(base, base + 1000))))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", help="the braidstream binary")
    parser.add_argument("--base-port", type=int, help="default: a free one")
    parser.add_argument("--libraries", nargs="+", choices=FLOWS, default=IN_CI)
    arguments = parser.parse_args()
    binary, port = arguments.binary, arguments.base_port or free_base_port()
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="braidstream-")))
        shape = f"--nodes {NODES} --partitions {PARTITIONS} --base-port {port}".split()
        dev = stack.enter_context(process([binary, "dev", "--dir", str(folder), *shape]))
        if not any(line.startswith("ready") for line in dev.stdout or []):
            sys.exit("FAILED: the cluster did not start")
        check_tools(port)
        check_seat_maps(binary, port)

        def start(libraries: list[str], tag: str = "") -> list[Flow]:
            flows = []
            for library in libraries:
                child = stack.enter_context(process([*FLOWS[library], HOST, str(port)], tag))
                flows.append(Flow(f"{library} {tag}".strip(), child))
            for flow in flows:
                flow.wait_for_sales()
            return flows

        def fail(node: int, blow: signal.Signals, limit_s: float) -> list[Flow]:
            """Returns the flows that it aimed at the node, which have ended."""
            tag = "{" + show_on_node(port, node, "aimed") + "}"
            aimed = start([it for it in AIMED if it in arguments.libraries], tag)
            check_failover(port, flows + aimed, node, pid_of(folder, node), blow, limit_s)
            for flow in aimed:
                flow.stop()
            return aimed

        flows = start(arguments.libraries)
        live_map = map_on_node(port, FROZEN_NODE, "shuffled", recheck_s=1)
        check_rebalance(binary, port, flows)
        live_map.exercise(wait_until)
        with thawed_afterwards(binary, port, FROZEN_NODE, pid_of(folder, FROZEN_NODE)):
            ended = fail(FROZEN_NODE, signal.SIGSTOP, FREEZE_LIMIT_S)
        for flow in [flow for flow in flows if flow.library == "phpredis"]:
            expect_crash(flow)
            ended.append(flow)
            flows.remove(flow)
            flows += start([flow.library])
        live_map = map_on_node(port, KILLED_NODE, "killed", recheck_s=1)
        ended += fail(KILLED_NODE, signal.SIGKILL, KILL_LIMIT_S)
        live_map.exercise(wait_until)
        for flow in flows:
            flow.stop()
        check_holds(port, flows + ended)


if __name__ == "__main__":
    main()
