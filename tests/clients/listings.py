"""A library's listings and flushes are complete, or raise."""

from collections.abc import Callable

from redis import RedisCluster, ResponseError

from driver import connect
from nodes import Nodes
from processes import require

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


def check_redis_py(nodes: Nodes) -> None:
    keys = [f"listed:{number}" for number in range(KEYS)]
    with connect(nodes.port) as client:
        client.mset_nonatomic(dict.fromkeys(keys, "ann"))
        require([f"{name} miscounted" for name, count in COUNTS.items() if count(client) != KEYS])
    nodes.admin("drain", NODE)
    with connect(nodes.port) as client:
        nodes.admin("drain", "--undo", NODE)
        calls = COUNTS | {"flushall": lambda client: client.flushall()}
        require([f"{name} ran" for name, call in calls.items() if not is_refused(call, client)])
        nodes.admin("flush", "--yes")
        require(["the flush left keys"] if client.exists(*keys) else [])
