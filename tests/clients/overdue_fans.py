"""The example's waiting room goes on after an outage."""

import sys
from pathlib import Path

from driver import connect
from nodes import Nodes
from processes import require

sys.path.append(str(Path(__file__).resolve().parent / "../../examples/seat-hold"))
from waiting_room import WaitingRoom

FANS, BATCH = 100_000, 5_000


def check_waiting_room(nodes: Nodes) -> None:
    """After an outage, all who shopped are overdue, and as many wait."""
    with connect(nodes.port) as client:
        for first in range(0, FANS, BATCH):
            numbers = range(first, first + BATCH)
            client.zadd("{outage}:inside", {f"shopper{it}": it for it in numbers})
            client.zadd("{outage}:line", {f"fan{it}": it for it in numbers})
        client.set("{outage}:tickets", FANS)
        room = WaitingRoom(client, "outage", FANS)
        first_fan, overdue = (next(room.wait(it), None) for it in ("fan0", f"shopper{FANS - 1}"))
        require([] if first_fan is None else ["the first in line was not let in"])
        require([] if overdue else ["an overdue shopper did not go to the end of the line"])
