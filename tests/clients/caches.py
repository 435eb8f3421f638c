"""Runs the client-side caches of redis-py and node-redis, at the nodes and through a gateway."""

import argparse
import signal
import subprocess
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

import redis
from redis.cache import CacheConfig
from redis.connection import CacheProxyConnection
from redis.crc import key_slot

from driver import ports_by_slot
from nodes import HOST, Nodes, free_base_port
from plain_programs import GATEWAY_OFFSET
from processes import ask, process, require, wait_until

NODE_REDIS = str(Path(__file__).resolve().parent / "node/cache.js")
KEY, READS = "{1}map", 1_000

# redis-py caches only from a server that calls itself Redis 7.4 or later.
CacheProxyConnection.DEFAULT_SERVER_NAME = "braidstream"
CacheProxyConnection.MIN_ALLOWED_VERSION = "7.2.0"

# It gives the key's value, or "" after an error.
Read = Callable[[], str]


def by_redis_py(client: redis.Redis | redis.RedisCluster) -> Read:
    def read() -> str:
        try:
            value = client.get(KEY)
        except (redis.RedisError, redis.exceptions.RedisClusterException):
            return ""
        return value.decode() if isinstance(value, bytes) else ""

    return read


def by_node_redis(child: "subprocess.Popen[str]") -> Read:
    return lambda: ask(child, KEY)


def served_reads(port: int) -> int:
    stats = redis.Redis(HOST, port).info("commandstats")
    assert isinstance(stats, dict)
    return int(stats.get("cmdstat_get", {"calls": 0})["calls"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", help="the braidstream binary")
    port = free_base_port()
    with ExitStack() as stack:
        nodes, gateway = Nodes(parser.parse_args().binary, port, stack), port + GATEWAY_OFFSET

        def node_redis(*words: object) -> Read:
            return by_node_redis(
                stack.enter_context(process(["node", NODE_REDIS, *map(str, words)]))
            )

        def owner() -> int:
            return ports_by_slot(port)[key_slot(KEY.encode())]

        def gateway_client(database: int) -> Read:
            return by_redis_py(
                redis.Redis(HOST, gateway, database, protocol=3, cache_config=CacheConfig())
            )

        cluster = redis.RedisCluster(HOST, port, protocol=3, cache_config=CacheConfig())
        at_nodes = {
            "redis-py's cluster": by_redis_py(cluster),
            "node-redis's cluster": node_redis("cluster", f"redis://{HOST}:{port}"),
        }
        at_gateway = {
            "redis-py": gateway_client(0),
            "redis-py in database 1": gateway_client(1),
            "node-redis": node_redis("plain", f"redis://{HOST}:{gateway}"),
            "node-redis in database 1": node_redis("plain", f"redis://{HOST}:{gateway}/1"),
        }

        def check(name: str, read: Read, value: str) -> None:
            wait_until(f"{name} sees {value}", lambda: read() == value)
            server = owner() if name in at_nodes else gateway
            before = served_reads(server)
            require([f"{name} went back" for _ in range(READS) if read() not in (value, "")])
            misses = served_reads(server) - before
            require([f"{name} missed its cache {misses} times"] if misses > READS // 10 else [])

        def change(value: str) -> None:
            for database in (0, 1):
                assert redis.Redis(HOST, gateway, database).set(KEY, value)
            for name, read in (at_nodes | at_gateway).items():
                check(name, read, value)

        change("free")
        change("held")
        nodes.admin("drain", owner() - port)
        change("free after a move")
        victim = owner()
        nodes.signal(victim - port, signal.SIGKILL)
        port += int(victim == port)
        change("sold after a kill")
        print("each cache served its reads, and saw each change")


if __name__ == "__main__":
    main()
