"""The seat-hold flow on redis-py. See README.md."""

import json
import os
import random
import sys
import threading
import time
import uuid
from pathlib import Path

from redis import RedisCluster
from redis.backoff import ConstantBackoff
from redis.exceptions import RedisClusterException, RedisError
from redis.retry import Retry

WORKERS, SHOWS, SEATS, HOLD_MS, PAUSE_S = 4, 64, 32, 600_000, 0.01
TIMEOUT_S = 1.5
TAG = os.environ.get("TAG")
RETRY = Retry(ConstantBackoff(0.1), retries=20)
PRINTING = threading.Lock()


def report(kind: str, **fields: str | int) -> None:
    with PRINTING:
        print(json.dumps({"kind": kind, **fields}), flush=True)


class Flow:
    def __init__(self, host: str, port: int) -> None:
        self.client = RedisCluster(
            host=host,
            port=port,
            decode_responses=True,
            socket_timeout=TIMEOUT_S,
            socket_connect_timeout=TIMEOUT_S,
            reinitialize_steps=1,
            retry=RETRY,
            topology_refresh_min_interval=0.1,
        )
        self.script = self.client.register_script(Path(__file__).with_name("hold.lua").read_text())

    def work(self) -> None:
        while True:
            try:
                self.transaction_round() if TAG else self.round()
            except (RedisError, RedisClusterException) as error:
                report("error", detail=repr(error))
            time.sleep(PAUSE_S)

    def round(self) -> None:
        show = f"{{show:{int(time.time())}:{random.randrange(SHOWS)}}}"
        first, token = random.randrange(SEATS), uuid.uuid4().hex
        seats = [f"{show}:seat:{first + offset}" for offset in range(random.choice([1, 2]))]
        if not self.hold(seats, token):
            return
        for seat in seats:
            report("held", key=seat, token=token)
        order = f"{show}:order:{token}"
        self.confirm(seats, order, token)
        self.read_back(seats, order, token)
        self.number_ticket(show, token)
        report("sold", key=order, worker=threading.get_native_id())

    def transaction_round(self) -> None:
        """Sends nothing but a transaction, which fetches the slot map by rules of its own."""
        order = f"{TAG}:order:{uuid.uuid4().hex}"
        self.confirm([], order, order)
        report("sold", key=order, worker=threading.get_native_id())

    def hold(self, seats: list[str], token: str) -> bool:
        if len(seats) == 1:
            return self.client.set(seats[0], token, nx=True, get=True, px=HOLD_MS) in (None, token)
        return bool(self.script(keys=seats, args=[token, HOLD_MS]))

    def confirm(self, seats: list[str], order: str, token: str) -> None:
        with self.client.pipeline(transaction=True) as transaction:
            for seat in seats:
                transaction.persist(seat)
            transaction.hset(order, "buyer", token)
            transaction.execute()

    def read_back(self, seats: list[str], order: str, token: str) -> None:
        with self.client.pipeline() as pipeline:
            for seat in seats:
                pipeline.get(seat)
            pipeline.hget(order, "buyer")
            pipeline.pttl(seats[0])
            replies = pipeline.execute()
        if replies != [token] * (len(seats) + 1) + [-1]:
            report("wrong", detail=f"{order} reads back as {replies}")

    def number_ticket(self, show: str, token: str) -> None:
        """A read and a write that only the lock keeps from giving out a number twice."""
        lock = self.client.lock(f"{show}:lock", timeout=HOLD_MS / 1000, blocking=False)
        if lock.acquire():
            number = int(self.client.get(f"{show}:tickets") or 0) + 1
            self.client.set(f"{show}:tickets", number)
            self.client.set(f"{show}:ticket:{number}", token)
            report("held", key=f"{show}:ticket:{number}", token=token)
            lock.release()


def main() -> None:
    flow = Flow(sys.argv[1], int(sys.argv[2]))
    for _ in range(1 if TAG else WORKERS):
        threading.Thread(target=flow.work, daemon=True).start()
    sys.stdin.read()
    PRINTING.acquire()


if __name__ == "__main__":
    main()
