"""A fair line in front of a show, which lets a fixed number of fans shop at once.

A fan's pass is an entry in a stream of their own. Reading it takes nothing away, so a lost reply
loses no turn, as it could with a pop.
"""

from collections.abc import Iterator

from redis import RedisCluster

from seats import BLOCK_MS, HOLD_MS, until_answered

# Every visit also drops the fans whose time is up, and lets in as many as there is room for.
# It does at most 100 of each: a script that ran out of time would be undone, at every visit.
VISIT = """
local line, inside, tickets = unpack(KEYS)
local action, fan, pass, capacity, stay_ms = unpack(ARGV)
local time = redis.call('TIME')
local now = time[1] * 1000 + math.floor(time[2] / 1000)
local most = 100
redis.call('ZPOPMIN', inside, math.min(most, redis.call('ZCOUNT', inside, '-inf', now)))
local stays_until = redis.call('ZSCORE', inside, fan)
if stays_until and tonumber(stays_until) <= now then
  redis.call('ZREM', inside, fan)
end
if action == 'leave' then
  redis.call('ZREM', line, fan)
  redis.call('ZREM', inside, fan)
  redis.call('DEL', pass .. fan)
elseif not redis.call('ZSCORE', line, fan) and not redis.call('ZSCORE', inside, fan) then
  redis.call('ZADD', line, redis.call('INCR', tickets), fan)
end
local room = math.max(0, capacity - redis.call('ZCARD', inside))
local admitted = redis.call('ZPOPMIN', line, math.min(most, room))
for i = 1, #admitted, 2 do
  redis.call('ZADD', inside, now + stay_ms, admitted[i])
  redis.call('XADD', pass .. admitted[i], '*', 'until', now + stay_ms)
  redis.call('PEXPIRE', pass .. admitted[i], stay_ms)
end
return redis.call('ZRANK', line, fan)
"""


class WaitingRoom:
    def __init__(
        self, client: RedisCluster, show: str, capacity: int, stay_ms: int = HOLD_MS
    ) -> None:
        self._client, self._limits = client, (capacity, stay_ms)
        self._keys = [f"{{{show}}}:{name}" for name in ("line", "inside", "tickets")]
        self._pass_prefix = f"{{{show}}}:pass:"

    def wait(self, fan: str) -> Iterator[int]:
        """Yields how many are ahead, until the fan is let in. Joining twice keeps the place."""
        key = self._pass_prefix + fan
        while (ahead := self._visit("join", fan)) is not None:
            yield ahead
            until_answered(lambda: self._client.xread({key: 0}, block=BLOCK_MS))

    def leave(self, fan: str) -> None:
        self._visit("leave", fan)

    def _visit(self, action: str, fan: str) -> int | None:
        words = [*self._keys, action, fan, self._pass_prefix]
        ahead = until_answered(
            lambda: self._client.eval(VISIT, len(self._keys), *words, *self._limits)
        )
        return None if ahead is None else int(ahead)
