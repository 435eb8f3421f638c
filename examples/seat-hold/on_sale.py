"""Fifty buyers queue for twenty seats, in pairs: python on_sale.py [HOST:PORT [SHOW]]"""

import random
import sys
import uuid
from concurrent.futures import ThreadPoolExecutor

from redis import RedisCluster

from payments import PaymentWorker
from seats import Seats
from waiting_room import WaitingRoom

BUYERS, SEATS, SHOPPING_AT_ONCE = 50, 20, 10


def visit(room: WaitingRoom, seats: Seats, token: str) -> list[str]:
    """The seats that one buyer ends up with."""
    for _ahead in room.wait(token):
        pass  # A web page would show this number.
    try:
        return buy(seats, token)
    finally:
        room.leave(token)


def buy(seats: Seats, token: str) -> list[str]:
    first = random.randrange(1, SEATS)
    pair = [f"A{first}", f"A{first + 1}"]
    if not seats.hold(pair, token):
        return []
    has_second_thoughts = random.random() < 0.2
    if has_second_thoughts:
        seats.release(pair, token)
        return []
    return pair if seats.confirm(pair, token) else []


def main() -> None:
    address = sys.argv[1] if len(sys.argv) > 1 else "127.0.0.1:7000"
    show = sys.argv[2] if len(sys.argv) > 2 else f"show:{uuid.uuid4().hex}"
    client = RedisCluster.from_url(f"redis://{address}", decode_responses=True)
    room, seats = WaitingRoom(client, show, SHOPPING_AT_ONCE), Seats(client, show)
    worker = PaymentWorker(client, show)
    charged: dict[str, list[str]] = {}
    with ThreadPoolExecutor(BUYERS) as pool:
        tokens = (uuid.uuid4().hex for _ in range(BUYERS))
        visits = {token: pool.submit(visit, room, seats, token) for token in tokens}
        while not all(it.done() for it in visits.values()) or worker.unpaid():
            worker.pay_next(charged.__setitem__)
    sales = {token: it.result() for token, it in visits.items() if it.result()}
    sold = sorted(seat for pair in sales.values() for seat in pair)
    print(f"sold {len(sold)} of {SEATS} seats, in {len(charged)} payments: {' '.join(sold)}")
    if len(set(sold)) != len(sold):
        sys.exit("a seat was sold twice")
    if charged != sales:
        sys.exit("the payments do not match the sales")


if __name__ == "__main__":
    main()
