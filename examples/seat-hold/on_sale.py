"""Fifty buyers race for twenty seats, in pairs: python on_sale.py [HOST:PORT [SHOW]]"""

import random
import sys
import uuid
from concurrent.futures import ThreadPoolExecutor

from redis import RedisCluster

from seats import Seats

BUYERS, SEATS = 50, 20


def buy(seats: Seats) -> list[str]:
    """The seats that one buyer ends up with."""
    token, first = uuid.uuid4().hex, random.randrange(1, SEATS)
    pair = [f"A{first}", f"A{first + 1}"]
    if not seats.hold(pair, token):
        return []
    payment_declined = random.random() < 0.2
    if payment_declined:
        seats.release(pair, token)
        return []
    return pair if seats.confirm(pair, token) else []


def main() -> None:
    address = sys.argv[1] if len(sys.argv) > 1 else "127.0.0.1:7000"
    show = sys.argv[2] if len(sys.argv) > 2 else f"show:{uuid.uuid4().hex}"
    seats = Seats(RedisCluster.from_url(f"redis://{address}"), show)
    with ThreadPoolExecutor(BUYERS) as pool:
        sold = [seat for pair in pool.map(buy, [seats] * BUYERS) for seat in pair]
    print(f"sold {len(sold)} of {SEATS} seats: {' '.join(sorted(sold))}")
    if len(set(sold)) != len(sold):
        sys.exit("a seat was sold twice")


if __name__ == "__main__":
    main()
