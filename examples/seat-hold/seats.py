"""Seat holds on an unmodified redis-py.

A request can take effect although its sender never hears so: the reply is AMBIGUOUS, or the
connection drops and redis-py sends it again by itself. So every request here carries the buyer's
token, and gives the same answer when it runs twice. Any doubt is then settled by asking again.
"""

import time
from collections.abc import Callable, Sequence
from typing import TypeVar

from redis import RedisCluster, exceptions

HOLD_MS = 5 * 60_000
PATIENCE_S = 10.0
RETRY_PAUSE_S = 0.1
# A blocking read must end before the client's socket timeout does.
BLOCK_MS = 1_000

Reply = TypeVar("Reply")

# A seat that this token holds already counts as free: that is our own earlier attempt.
HOLD = """
local held, sold = 'held:' .. ARGV[1], 'sold:' .. ARGV[1]
for _, seat in ipairs(KEYS) do
  local state = redis.call('GET', seat)
  if state and state ~= held and state ~= sold then return 0 end
end
for _, seat in ipairs(KEYS) do redis.call('SET', seat, held, 'NX', 'PX', ARGV[2]) end
return 1
"""

# The sale and its payment job are one write, so neither can exist without the other. A repeat finds
# the seats sold, and queues no second job.
CONFIRM = """
local held, sold = 'held:' .. ARGV[1], 'sold:' .. ARGV[1]
local is_new = false
for _, seat in ipairs(KEYS) do
  local state = redis.call('GET', seat)
  if state ~= held and state ~= sold then return 0 end
  is_new = is_new or state == held
end
for _, seat in ipairs(KEYS) do redis.call('SET', seat, sold) end
if is_new then redis.call('XADD', ARGV[2], '*', 'token', ARGV[1], 'seats', ARGV[3]) end
return 1
"""

RELEASE = """
for _, seat in ipairs(KEYS) do redis.call('DELIFEQ', seat, 'held:' .. ARGV[1]) end
return 1
"""


class OutcomeUnknownError(Exception):
    """The cluster gave no answer in time. Call again later, with the same token."""


class Seats:
    """One show's seats. Use a fresh random token for each purchase."""

    def __init__(self, client: RedisCluster, show: str) -> None:
        self._client = client
        self._show = show

    def hold(self, seats: Sequence[str], token: str, hold_ms: int = HOLD_MS) -> bool:
        """Holds all the seats, or none if someone else has one."""
        return self._run(HOLD, seats, token, hold_ms)

    def confirm(self, seats: Sequence[str], token: str) -> bool:
        """Turns the hold into a sale, and queues its payment. False if it has expired."""
        return self._run(CONFIRM, seats, token, payments_key(self._show), " ".join(seats))

    def release(self, seats: Sequence[str], token: str) -> None:
        """Frees those of the seats that this token holds."""
        self._run(RELEASE, seats, token)

    def _run(self, script: str, seats: Sequence[str], token: str, *more: int | str) -> bool:
        keys = [seat_key(self._show, seat) for seat in seats]
        reply = until_answered(lambda: self._client.eval(script, len(keys), *keys, token, *more))
        return bool(reply)


def until_answered(request: Callable[[], Reply]) -> Reply:
    """Sends a request that is safe to repeat, again and again while a failover lasts."""
    deadline = time.monotonic() + PATIENCE_S
    while True:
        try:
            return request()
        except (exceptions.RedisError, exceptions.RedisClusterException) as error:
            if not is_passing(error):
                raise
            if time.monotonic() > deadline:
                raise OutcomeUnknownError from error
        time.sleep(RETRY_PAUSE_S)


def seat_key(show: str, seat: str) -> str:
    """The braces put a show's seats in one slot, so that one script can take several."""
    return f"{{{show}}}:seat:{seat}"


def payments_key(show: str) -> str:
    return f"{{{show}}}:payments"


def is_passing(error: Exception) -> bool:
    """Whether the error comes from a failover, and not from the request itself."""
    passing = (
        exceptions.ClusterError,  # CLUSTERDOWN, or TRYAGAIN for longer than redis-py waits
        exceptions.ConnectionError,  # LOADING too
        exceptions.RedisClusterException,  # no node could be reached
        exceptions.TimeoutError,
    )
    return isinstance(error, passing) or str(error).startswith(("AMBIGUOUS", "UNAVAILABLE"))
