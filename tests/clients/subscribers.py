"""Subscribers that do not follow their channels."""

import signal
from collections.abc import Callable
from contextlib import suppress
from typing import Any

import redis
import valkey

from driver import connect, show_on_node
from nodes import HOST, Nodes
from processes import wait_until

NODE = 1


def wait_for_message(kind: str, poll: Callable[[], Any]) -> None:
    wait_until(f"a message of type {kind}", lambda: (poll() or {}).get("type") == kind)


def wait_for_error(kind: type[Exception], poll: Callable[[], object]) -> None:
    def is_raised() -> bool:
        try:
            poll()
        except kind:
            return True
        return False

    wait_until(f"{kind.__name__}; if that quirk is gone, expect it no longer", is_raised)


def expect_valkey_py_to_raise_moved(nodes: Nodes) -> None:
    """Quirk: its sharded subscriber dials the old node again, and follows no `MOVED`."""
    channel = show_on_node(nodes.port, NODE, "sharded")
    client: Any = valkey.ValkeyCluster(host=HOST, port=nodes.port)
    with client, client.pubsub() as subscriber:
        subscriber.ssubscribe(channel)
        wait_for_message("ssubscribe", subscriber.get_sharded_message)
        nodes.admin("drain", NODE)
        wait_for_error(valkey.ConnectionError, subscriber.get_sharded_message)
        wait_for_error(valkey.exceptions.MovedError, subscriber.get_sharded_message)
    nodes.admin("drain", "--undo", NODE)
    nodes.wait_healthy()
    print("quirk: valkey-py's sharded subscriber raised MOVED after a drain")


def expect_redis_py_to_stay_with_a_dead_node(nodes: Nodes) -> None:
    """Quirk: its plain subscriber goes on failing after its client has found the new active."""
    channel = show_on_node(nodes.port, NODE, "plain")
    client: Any = connect(nodes.port)

    def has_followed() -> bool:
        with suppress(redis.RedisError, redis.exceptions.RedisClusterException):
            return not client.exists(channel)
        return False

    with client, client.pubsub() as subscriber:
        subscriber.subscribe(channel)
        wait_for_message("subscribe", subscriber.get_message)
        # Not always `NODE`, since the slot may have moved meanwhile.
        nodes.signal(killed := subscriber.node.port - nodes.port, signal.SIGKILL)
        wait_for_error(redis.ConnectionError, subscriber.get_message)
        wait_until("the client to find the new active", has_followed)
        wait_for_error(redis.ConnectionError, subscriber.get_message)
    nodes.start(killed)
    nodes.wait_healthy()
    print("quirk: redis-py's plain subscriber stayed with a dead node")
