"""The seat-hold flow on valkey-py, with one worker. See README.md."""

import json
import os
import random
import select
import sys
import time
import uuid
from pathlib import Path

from valkey import ValkeyCluster
from valkey.exceptions import ValkeyClusterException, ValkeyError

SHOWS, SEATS, HOLD_MS, PAUSE_S, TIMEOUT_S = 64, 32, 600_000, 0.01, 1.5
TAG = os.environ.get("TAG", "")
HOLD, CONFIRM = (Path(__file__).with_name(it).read_text() for it in ("hold.lua", "confirm.lua"))


def report(kind: str, **fields: str) -> None:
    print(json.dumps({"kind": kind, **fields}), flush=True)


def sell(client: ValkeyCluster) -> None:
    show = f"{TAG}{{show:{int(time.time())}:{random.randrange(SHOWS)}}}"
    first, token = random.randrange(SEATS), uuid.uuid4().hex
    seats = [f"{show}:seat:{first + offset}" for offset in range(random.choice([1, 2]))]
    if not client.eval(HOLD, len(seats), *seats, token, str(HOLD_MS)):
        return
    order, read_back = f"{show}:order:{token}", client.pipeline()
    for seat in seats:
        report("held", key=seat, token=token)
        read_back.get(seat)
    client.eval(CONFIRM, len(seats) + 1, order, *seats, token)
    replies = read_back.hget(order, "buyer").pttl(seats[0]).execute()
    if replies != [token.encode()] * (len(seats) + 1) + [-1]:
        report("wrong", detail=f"{order} reads back as {replies}")
    report("sold", key=order)


def main() -> None:
    client = ValkeyCluster(host=sys.argv[1], port=int(sys.argv[2]), socket_timeout=TIMEOUT_S)
    while not select.select([sys.stdin], [], [], PAUSE_S)[0]:
        try:
            sell(client)
        except (ValkeyError, ValkeyClusterException) as error:
            report("error", detail=repr(error))


if __name__ == "__main__":
    main()
