"""A cart with seats in several sections, which is sold whole or not at all.

No write can span two slots, and a hold could expire between two confirmations. So checkout first
pins every hold, which stops its clock. One write then decides the cart, and the sections follow it.
If the buyer's process dies, `sweep` finishes the cart, so run that every few seconds.
"""

import json
from collections.abc import Mapping, Sequence
from typing import Any

from redis import RedisCluster

from seats import HOLD_MS, Seats, seat_key, until_answered

# The seats of each section. A section is what `Seats` calls a show: its name is the keys' tag.
Cart = Mapping[str, Sequence[str]]

CHECKOUT_MS = 60_000
# A repeated checkout finds its outcome for this long.
REMEMBER_MS = 24 * 3_600_000

# The cart is listed before any seat is pinned, so `sweep` knows of every pin. An earlier outcome
# must last for as long as the cart is listed again.
OPEN = """
redis.call('HSET', KEYS[2], ARGV[1], ARGV[2])
redis.call('SET', KEYS[1], 'open', 'NX', 'PX', ARGV[3])
if redis.call('GET', KEYS[1]) ~= 'open' then redis.call('PERSIST', KEYS[1]) end
"""

PIN = """
for _, seat in ipairs(KEYS) do
  if redis.call('GET', seat) ~= 'held:' .. ARGV[1] then return 0 end
end
for _, seat in ipairs(KEYS) do redis.call('PERSIST', seat) end
return 1
"""

# The first outcome stands. A checkout that has run out of time is cancelled.
DECIDE = """
local state = redis.call('GET', KEYS[1])
if not state then
  redis.call('SET', KEYS[1], 'cancelled')
elseif state == 'open' and ARGV[1] ~= 'open' then
  redis.call('SET', KEYS[1], ARGV[1])
end
return redis.call('GET', KEYS[1])
"""

CLOSE = """
redis.call('HDEL', KEYS[2], ARGV[1])
redis.call('PEXPIRE', KEYS[1], ARGV[2])
"""


class Carts:
    """One event's carts. The client needs `decode_responses`, and each cart a fresh token."""

    def __init__(self, client: RedisCluster, event: str, checkout_ms: int = CHECKOUT_MS) -> None:
        self._client = client
        self._listing = f"{{{event}}}:carts"
        self._checkout_ms = checkout_ms

    def hold(self, cart: Cart, token: str, hold_ms: int = HOLD_MS) -> bool:
        """Holds all the seats, or gives back those that it got."""
        # In one order for all buyers, so that two carts never each block the other.
        if all(Seats(self._client, it).hold(cart[it], token, hold_ms) for it in sorted(cart)):
            return True
        self._release(cart, token)
        return False

    def check_out(self, cart: Cart, token: str) -> bool:
        """Whether the cart is sold. Each section queues its own payment job, with this token."""
        self._run(OPEN, token, token, json.dumps(cart), self._checkout_ms)
        is_pinned = all(self._pin(section, seats, token) for section, seats in cart.items())
        outcome = self._run(DECIDE, token, "sold" if is_pinned else "cancelled")
        self._finish(cart, token, outcome)
        return outcome == "sold"

    def sweep(self) -> None:
        """Finishes the carts that are decided, or out of time. Any number may run at once."""
        listed: Any = until_answered(lambda: self._client.hgetall(self._listing))
        for token, cart in listed.items():
            outcome = self._run(DECIDE, token, "open")
            if outcome != "open":
                self._finish(json.loads(cart), token, outcome)

    def _finish(self, cart: Cart, token: str, outcome: str) -> None:
        if outcome == "sold":
            for section, seats in cart.items():
                Seats(self._client, section).confirm(seats, token)
        else:
            self._release(cart, token)
        self._run(CLOSE, token, token, REMEMBER_MS)

    def _release(self, cart: Cart, token: str) -> None:
        for section, seats in cart.items():
            Seats(self._client, section).release(seats, token)

    def _pin(self, section: str, seats: Sequence[str], token: str) -> bool:
        keys = [seat_key(section, seat) for seat in seats]
        return bool(until_answered(lambda: self._client.eval(PIN, len(keys), *keys, token)))

    def _run(self, script: str, token: str, *words: int | str) -> str:
        keys = (f"{self._listing}:{token}", self._listing)
        return str(until_answered(lambda: self._client.eval(script, 2, *keys, *words)))
