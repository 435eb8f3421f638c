"""A worker for the payment jobs that `Seats.confirm` queues with each sale.

A job stays pending until it is acknowledged. If its worker dies, or the reply that carried it is
lost, it is handed out again. So charge with the token as the idempotency key.
"""

import uuid
from collections.abc import Callable
from typing import Any

from redis import RedisCluster, ResponseError

from seats import BLOCK_MS, payments_key, until_answered

GROUP = "payers"
FINISH = "redis.call('XACK', KEYS[1], ARGV[1], ARGV[2]) redis.call('XDEL', KEYS[1], ARGV[2])"

Job = tuple[str, dict[str, str]]


class PaymentWorker:
    """Its client must have `decode_responses=True`."""

    def __init__(self, client: RedisCluster, show: str, abandoned_after_ms: int = 30_000) -> None:
        self._client, self._key, self._name = client, payments_key(show), uuid.uuid4().hex
        self._abandoned_after_ms = abandoned_after_ms
        # Each search goes on from the last, so that jobs which keep failing hide no later one.
        self._cursor = "0-0"
        self._new_goes_first = False
        try:
            until_answered(lambda: client.xgroup_create(self._key, GROUP, 0, mkstream=True))
        except ResponseError as error:
            if not str(error).startswith("BUSYGROUP"):
                raise

    def pay_next(self, charge: Callable[[str, list[str]], None]) -> None:
        """Waits briefly for a job, and gives its token and seats to `charge`."""
        for job_id, fields in until_answered(self._take):
            charge(fields["token"], fields["seats"].split())
            self._finish(job_id)

    def unpaid(self) -> int:
        return int(until_answered(lambda: self._client.xlen(self._key)))

    def _take(self) -> list[Job]:
        """New and abandoned jobs take turns, so that neither kind can keep the other waiting."""
        self._new_goes_first = not self._new_goes_first
        new = self._take_new(None) if self._new_goes_first else []
        return new or self._take_abandoned() or self._take_new(BLOCK_MS)

    def _take_abandoned(self) -> list[Job]:
        self._cursor, jobs, _ = self._client.xautoclaim(
            self._key, GROUP, self._name, self._abandoned_after_ms, self._cursor, count=1
        )
        return list(jobs)

    def _take_new(self, block_ms: int | None) -> list[Job]:
        client, key = self._client, self._key
        streams: Any = client.xreadgroup(GROUP, self._name, {key: ">"}, count=1, block=block_ms)
        return [job for _, jobs in streams for job in jobs]

    def _finish(self, job_id: str) -> None:
        until_answered(lambda: self._client.eval(FINISH, 1, self._key, GROUP, job_id))
