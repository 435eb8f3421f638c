"""A seat map that stays right by itself: python seat_map.py SHOW [HOST:PORT]

Events can be lost, and they come only from the node that has the show. So an event is only a
reason to read the seats. They are also read once a second, which finds the show's new node.
"""

import re
import sys
import time
from collections.abc import Iterator, Sequence

from redis import RedisCluster, exceptions

from seats import RETRY_PAUSE_S, is_passing, seat_key

SeatMap = dict[str, str]


def follow(
    client: RedisCluster, show: str, seats: Sequence[str], recheck_s: float = 1.0
) -> Iterator[SeatMap]:
    """Yields whether each seat is free, held or sold: now, and whenever that may have changed."""
    while True:
        try:
            yield from _follow_on_one_node(client, show, seats, recheck_s)
        except (exceptions.RedisError, exceptions.RedisClusterException) as error:
            if not is_passing(error):
                raise
            time.sleep(RETRY_PAUSE_S)


def _follow_on_one_node(
    client: RedisCluster, show: str, seats: Sequence[str], recheck_s: float
) -> Iterator[SeatMap]:
    keys = [seat_key(show, seat) for seat in seats]

    def read() -> SeatMap:
        states = (client.get_encoder().decode(it or "free", force=True) for it in client.mget(keys))
        return {seat: state.partition(":")[0] for seat, state in zip(seats, states, strict=True)}

    yield read()
    node = client.get_node_from_key(keys[0])
    with client.get_redis_connection(node).pubsub() as events:
        prefix = re.sub(r"[*?\[\\]", r"\\\g<0>", seat_key(show, ""))
        events.psubscribe(f"__keyspace@0__:{prefix}*")
        while client.get_node_from_key(keys[0]) == node:
            # The first message confirms the subscription. One read covers all that have come.
            events.get_message(timeout=recheck_s)
            for _ in keys:
                if not events.get_message():
                    break
            yield read()


def main() -> None:
    address = sys.argv[2] if len(sys.argv) > 2 else "127.0.0.1:7000"
    client = RedisCluster.from_url(f"redis://{address}", socket_timeout=2)
    marks = {"free": ".", "held": "o", "sold": "#"}
    for seat_map in follow(client, sys.argv[1], [f"A{number}" for number in range(1, 21)]):
        print("".join(marks[state] for state in seat_map.values()), end="\r", flush=True)


if __name__ == "__main__":
    main()
