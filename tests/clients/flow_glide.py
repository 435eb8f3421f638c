"""The seat-hold flow on valkey-glide. See README.md."""

import asyncio
import json
import os
import random
import sys
import time
import uuid
from pathlib import Path

import glide

WORKERS, SHOWS, SEATS, HOLD_MS, PAUSE_S = 4, 64, 32, 600_000, 0.01
# Its default of 250 ms is shorter than a request may wait for a move or an election.
TIMEOUT_MS = 2500
TAG = os.environ.get("TAG", "")
HOLD = glide.Script(Path(__file__).with_name("hold.lua").read_text())


def report(kind: str, **fields: str | int) -> None:
    print(json.dumps({"kind": kind, **fields}), flush=True)


async def hold(client: glide.GlideClusterClient, seats: list[str], token: str) -> bool:
    if len(seats) > 1:
        return bool(await client.invoke_script(HOLD, [*seats], [token, str(HOLD_MS)]))
    if_free = glide.ConditionalChange.ONLY_IF_DOES_NOT_EXIST
    expiry = glide.ExpirySet(glide.ExpiryType.MILLSEC, HOLD_MS)
    holder = await client.set(seats[0], token, if_free, expiry, return_old_value=True)
    return holder in (None, token.encode())


async def sell(client: glide.GlideClusterClient, worker: int) -> None:
    show = f"{TAG}{{show:{int(time.time())}:{random.randrange(SHOWS)}}}"
    first, token = random.randrange(SEATS), uuid.uuid4().hex
    seats = [f"{show}:seat:{first + offset}" for offset in range(random.choice([1, 2]))]
    if not await hold(client, seats, token):
        return
    order = f"{show}:order:{token}"
    confirm, read_back = glide.ClusterBatch(is_atomic=True), glide.ClusterBatch(is_atomic=False)
    for seat in seats:
        report("held", key=seat, token=token)
        confirm.persist(seat)
        read_back.get(seat)
    await client.exec(confirm.hset(order, {"buyer": token}), raise_on_error=True)
    replies = await client.exec(read_back.hget(order, "buyer").pttl(seats[0]), raise_on_error=True)
    if replies != [token.encode()] * (len(seats) + 1) + [-1]:
        report("wrong", detail=f"{order} reads back as {replies}")
    report("sold", key=order, worker=worker)


async def work(config: glide.GlideClusterClientConfiguration, worker: int) -> None:
    client = None
    while True:
        try:
            client = client or await glide.GlideClusterClient.create(config)
            await sell(client, worker)
        except glide.GlideError as error:
            report("error", detail=repr(error))
            # A timeout does not make it fetch the slot map, so only a new one leaves a frozen node.
            if client and isinstance(error, glide.TimeoutError):
                await client.close()
                client = None
        await asyncio.sleep(PAUSE_S)


async def main() -> None:
    # It logs to the standard output, which is for the reports.
    glide.Logger.set_logger_config(glide.LogLevel.OFF)
    seed = glide.NodeAddress(sys.argv[1], int(sys.argv[2]))
    config = glide.GlideClusterClientConfiguration([seed], request_timeout=TIMEOUT_MS)
    asyncio.get_running_loop().add_reader(sys.stdin, os._exit, 0)
    await asyncio.gather(*(work(config, worker) for worker in range(WORKERS)))


if __name__ == "__main__":
    asyncio.run(main())
