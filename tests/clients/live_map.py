"""Keeps the example's seat map of one show, to be compared with what its buyers did."""

import logging
import sys
import threading
import uuid
from collections.abc import Callable
from pathlib import Path

from redis import RedisCluster

sys.path.append(str(Path(__file__).resolve().parent / "../../examples/seat-hold"))
from seat_map import SeatMap, follow
from seats import Seats

# The maps go on asking for a moment after the cluster has stopped.
logging.getLogger("redis").setLevel(logging.CRITICAL)

SEATS = [f"A{number}" for number in range(40)]


class LiveMap:
    def __init__(self, connect: Callable[[], RedisCluster], show: str, recheck_s: float) -> None:
        self.show, self.seats = show, Seats(connect(), show)
        self.expected = dict.fromkeys(SEATS, "free")
        self.shown: SeatMap = {}
        maps = follow(connect(), show, SEATS, recheck_s)

        def watch() -> None:
            for seat_map in maps:
                self.shown = seat_map

        threading.Thread(target=watch, daemon=True).start()

    def exercise(self, wait_until: Callable[[str, Callable[[], bool]], None]) -> None:
        """Takes two free seats. One is sold, and the other's hold lapses."""

        def expect(seat: str, state: str) -> None:
            self.expected[seat] = state
            wait_until(f"the seat map to show {seat} {state}", lambda: self.shown == self.expected)

        sold, lapsed, *_ = (seat for seat, state in self.expected.items() if state == "free")
        token = uuid.uuid4().hex
        assert self.seats.hold([sold], token)
        expect(sold, "held")
        assert self.seats.confirm([sold], token)
        expect(sold, "sold")
        assert self.seats.hold([lapsed], token, hold_ms=1500)
        expect(lapsed, "held")
        expect(lapsed, "free")
