"""A Celery transport that follows its queues from node to node. See README.md.

Celery's own Redis transport knows one server, and its worker ends at the first `MOVED`.
"""

# The methods that it extends have no types.
# mypy: allow-untyped-calls

import random
import time
from contextlib import suppress
from functools import cached_property
from typing import Any

import redis
from kombu.transport import redis as stock
from redis.backoff import ConstantBackoff, NoBackoff
from redis.crc import key_slot
from redis.exceptions import ClusterDownError, MovedError, TryAgainError
from redis.retry import Retry

TIMEOUT_S = 2.5
RETRY_DELAY_S = 0.2
RETRY = Retry(ConstantBackoff(RETRY_DELAY_S), 100)
# redis-py has no exceptions for these.
PASSING_CODES = ("AMBIGUOUS", "UNAVAILABLE")
NO_RETRY = Retry(NoBackoff(), 0)


class Connection(redis.Connection):
    """Dials the node that serves a slot, and counts a refusal as a lost connection."""

    def __init__(self, nodes: list[tuple[str, int]], slot: int, **options: Any) -> None:  # noqa: ANN401
        super().__init__(**options)
        self._nodes, self._slot = nodes, slot

    def _connect(self) -> object:
        self.host, self.port = self._find_node()
        return super()._connect()

    def _find_node(self) -> tuple[str, int]:
        for host, port in random.sample(self._nodes, len(self._nodes)):
            node = redis.Redis(
                host,
                port,
                username=self.username,
                password=self.password,
                socket_timeout=TIMEOUT_S,
                socket_connect_timeout=TIMEOUT_S,
                retry=NO_RETRY,
                decode_responses=True,
            )
            with suppress(redis.RedisError), node:
                for first, last, active, *_ in node.execute_command("CLUSTER", "SLOTS"):
                    if first <= self._slot <= last:
                        return active[0], active[1]
        raise redis.ConnectionError("no node gave a slot map; check the addresses and the login")

    def read_response(self, *args: Any, **options: Any) -> object:  # noqa: ANN401
        try:
            return super().read_response(*args, **options)
        except redis.ResponseError as error:
            is_refusal = isinstance(error, MovedError | TryAgainError | ClusterDownError)
            if is_refusal or str(error).startswith(PASSING_CODES) or "'maxmemory'" in str(error):
                self.disconnect()
                raise redis.ConnectionError(repr(error)) from error
            raise


class QoS(stock.QoS):
    def append(self, message: Any, delivery_tag: Any) -> None:  # noqa: ANN401
        """A job that has been popped is lost, unless this write records it."""
        while True:
            with suppress(redis.ConnectionError, redis.TimeoutError):
                super().append(message, delivery_tag)
                return
            time.sleep(RETRY_DELAY_S)


class Channel(stock.Channel):
    QoS = QoS
    connection_class: Any = Connection
    # A worker leaves a frozen node once its `BRPOP` is this many seconds late.
    health_check_interval = 3

    def basic_consume(self, *args: Any, **options: Any) -> object:  # noqa: ANN401
        """A worker needs `WATCH` only to put jobs back, when a refusal would strand them.

        Every login may watch the usual key, but not one that `unacked_key` has renamed.
        """
        with self.conn_or_acquire() as client, client.pipeline() as pipeline:
            try:
                pipeline.watch(self.unacked_key)
            except redis.ResponseError as error:
                cure = "Celery needs a user with the rule watch=unguarded"
                raise SystemExit(f"{cure}: {error}") from error
        return super().basic_consume(*args, **options)

    def _connparams(self, asynchronous: bool = False) -> dict[str, object]:
        return dict(self._kept_params[asynchronous])

    @cached_property
    def _kept_params(self) -> dict[bool, dict[str, object]]:
        """After a lost connection, Celery can drop its settings before it puts its jobs back."""
        return {asynchronous: self._read_params(asynchronous) for asynchronous in (False, True)}

    def _read_params(self, asynchronous: bool) -> dict[str, object]:
        return {
            **super()._connparams(asynchronous),
            "nodes": self.connection.client.transport_options["nodes"],
            "slot": key_slot(self.global_keyprefix.encode()),
            "socket_timeout": TIMEOUT_S,
            "socket_connect_timeout": TIMEOUT_S,
            # The event loop must see its own connections fail, or it sends a second `BRPOP`
            # on one that has quietly dialled again, and no longer matches replies to requests.
            "retry": NO_RETRY if asynchronous else RETRY,
        }


class Transport(stock.Transport):
    Channel = Channel
