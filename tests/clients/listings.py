"""A library's listings and flushes are complete, or raise."""

import re
from collections.abc import Callable

from redis import RedisCluster, ResponseError

from driver import connect
from nodes import HOST, Nodes
from processes import require, run

KEYS, NODE = 200, 1
ALL = RedisCluster.PRIMARIES
COUNTS: dict[str, Callable[[RedisCluster], object]] = {
    "keys": lambda client: len(list(client.keys("*", target_nodes=ALL))),
    "scan_iter": lambda client: len(set(client.scan_iter())),
    "dbsize": lambda client: client.dbsize(target_nodes=ALL),
}


def is_refused(call: Callable[[RedisCluster], object], client: RedisCluster) -> bool:
    try:
        call(client)
    except ResponseError as error:
        return "could miss keys" in str(error)
    return False


def has_had_a_second_election(nodes: Nodes) -> bool:
    status = run(nodes.binary, "status", "--json", "--partitions", "--node", f"{HOST}:{nodes.port}")
    return any(epoch != "1" for epoch in re.findall(r'"epoch": ?(\d+)', status))


def check_redis_py(nodes: Nodes) -> None:
    keys = [f"listed:{number}" for number in range(KEYS)]
    with connect(nodes.port) as client:
        client.mset_nonatomic(dict.fromkeys(keys, "ann"))
        try:
            require([f"{name} is wrong" for name, count in COUNTS.items() if count(client) != KEYS])
        except ResponseError as error:
            # A node that the machine starves gives up its actives, even in a new cluster.
            require([] if has_had_a_second_election(nodes) else [str(error)])
    nodes.admin("drain", NODE)
    with connect(nodes.port) as client:
        nodes.admin("drain", "--undo", NODE)
        calls = COUNTS | {"flushall": lambda client: client.flushall()}
        require([f"{name} ran" for name, call in calls.items() if not is_refused(call, client)])
        nodes.admin("flush", "--yes")
        require(["the flush left keys"] if client.exists(*keys) else [])
