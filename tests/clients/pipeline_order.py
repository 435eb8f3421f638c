"""Checks that a pipeline for which its library raises no error has taken effect in order."""

import argparse
import json
import signal
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from pathlib import Path

from redis import RedisCluster, RedisError
from redis.backoff import ConstantBackoff
from redis.crc import key_slot
from redis.exceptions import RedisClusterException
from redis.retry import Retry

from driver import ports_by_slot, show_on_node, wait_for_return
from nodes import HOST, NODES, Nodes, free_base_port
from processes import ask, process, require, wait_until

KEYS_PER_NODE, KILLS_PER_NODE = 3, 2
# Long enough for a failover or a refusal, and shorter than the libraries' timeouts.
PAUSE_S = 1.4
PIPELINES_PER_STAGE = 100
# Enough that a drain moves one to a node other than 0.
KEYS_TO_MOVE = 20


class Tally:
    """What redis-py's pipelines have come to."""

    def __init__(self) -> None:
        self.ordered = 0
        self.reordered: list[object] = []


def keep_sending(port: int, key: str, tally: Tally, is_over: threading.Event) -> None:
    """Each pipeline queues a job, reads the queue and deletes it."""
    client = RedisCluster(
        host=HOST,
        port=port,
        socket_timeout=1.5,
        socket_connect_timeout=1.5,
        reinitialize_steps=1,
        retry=Retry(ConstantBackoff(0.1), 20),
        topology_refresh_min_interval=0.1,
    )
    while not is_over.wait(0.002):
        job = str(time.monotonic_ns()).encode()
        with suppress(RedisError, RedisClusterException), client.pipeline() as pipeline:
            pipeline.rpush(key, job)
            pipeline.lrange(key, 0, -1)
            pipeline.delete(key)
            replies = pipeline.execute()
            if job in replies[1] and replies[2] == 1:
                tally.ordered += 1
            else:
                tally.reordered.append(replies)


@contextmanager
def redis_py(port: int, keys: list[str]) -> Iterator[Tally]:
    tally, is_over = Tally(), threading.Event()
    with ThreadPoolExecutor(len(keys)) as pool:
        senders = pool.map(partial(keep_sending, port, tally=tally, is_over=is_over), keys)
        try:
            yield tally
        finally:
            is_over.set()
        list(senders)


def kill(nodes: Nodes, node: int) -> None:
    nodes.signal(node, signal.SIGKILL)
    time.sleep(1)
    nodes.start(node)


def pause(nodes: Nodes, paused: list[int]) -> None:
    for node in paused:
        nodes.signal(node, signal.SIGSTOP)
    time.sleep(PAUSE_S)
    for node in paused:
        nodes.signal(node, signal.SIGCONT)


def keys_on_each_node(port: int, library: str) -> list[str]:
    names = [f"{library}{number}" for number in range(KEYS_PER_NODE)]
    return [show_on_node(port, node, name) for node in range(NODES) for name in names]


def check_order(nodes: Nodes) -> None:
    port, program = nodes.port, Path(__file__).with_name("node") / "ordered-pipelines.js"
    counters, queues = keys_on_each_node(port, "counter"), keys_on_each_node(port, "queue")
    # Node 0 takes the admin commands, so it is the one that is never struck.
    others = list(range(1, NODES))
    faults: list[Callable[[], None]] = []
    for node in others:
        faults += [partial(pause, nodes, paused) for paused in ([node], others)]
        faults += [partial(kill, nodes, node)] * KILLS_PER_NODE
    with (
        process(["node", str(program), HOST, str(port)], " ".join(counters)) as ioredis,
        redis_py(port, queues) as tally,
    ):

        def progress() -> tuple[int, int]:
            theirs = json.loads(ask(ioredis, "tally"))
            problems = [f"ioredis reordered {it}" for it in theirs["reordered"]]
            require(problems + [f"redis-py reordered {it}" for it in tally.reordered])
            return theirs["ordered"], tally.ordered

        def wait_for_pipelines() -> None:
            goals = [count + PIPELINES_PER_STAGE for count in progress()]
            wait_until("pipelines", lambda: all(map(int.__ge__, progress(), goals)))

        for fault in faults:
            wait_for_pipelines()
            fault()
            for node in others:
                wait_for_return(nodes, node)
        wait_for_pipelines()
        print("{} pipelines of ioredis and {} of redis-py were in order".format(*progress()))


def check_redirection_to_a_dying_node(nodes: Nodes) -> None:
    """ioredis splits a pipeline at `MOVED`. By default, it then deals it out to random nodes."""
    port, program = nodes.port, Path(__file__).with_name("node") / "redirected-pipeline.js"
    keys = [show_on_node(port, 1, f"moved{number}") for number in range(KEYS_TO_MOVE)]
    with process(["node", str(program), HOST, str(port)]) as ioredis:
        wait_until("ioredis to fetch the slot map", lambda: ask(ioredis, keys[0]) == "ordered")
        nodes.admin("drain", 1)
        ports = ports_by_slot(port + 1)
        owners = {key: ports[key_slot(key.encode())] - port for key in keys}
        key = next(key for key in keys if owners[key] > 1)
        outcome = ask(ioredis, f"{key} {nodes.pid(owners[key])}")
        require([] if outcome in ("raised", "ordered") else [f"ioredis gave {outcome}"])
        wait_until("ioredis to go on", lambda: ask(ioredis, key) == "ordered")
    nodes.start(owners[key])
    nodes.admin("drain", "--undo", 1)
    for node in range(NODES):
        wait_for_return(nodes, node)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", help="the braidstream binary")
    parser.add_argument("--base-port", type=int, help="default: a free one")
    arguments = parser.parse_args()
    with ExitStack() as stack:
        nodes = Nodes(arguments.binary, arguments.base_port or free_base_port(), stack)
        check_redirection_to_a_dying_node(nodes)
        check_order(nodes)


if __name__ == "__main__":
    main()
