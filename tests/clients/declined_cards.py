"""The example's payment worker reaches every job, however many others keep failing."""

import sys
from contextlib import suppress
from pathlib import Path

from redis import RedisCluster

from nodes import HOST, Nodes
from processes import require

sys.path.append(str(Path(__file__).resolve().parent / "../../examples/seat-hold"))
from payments import PaymentWorker
from seats import payments_key

JOBS = 13


def check_payments(nodes: Nodes) -> None:
    try_all(nodes, "declined", abandoned=JOBS, turns=JOBS)


def check_new_payments(nodes: Nodes) -> None:
    try_all(nodes, "waiting", abandoned=1, turns=2 * JOBS)


def try_all(nodes: Nodes, show: str, abandoned: int, turns: int) -> None:
    tried = set[str]()

    def decline(token: str, _seats: list[str]) -> None:
        tried.add(token)
        raise PermissionError

    with RedisCluster(HOST, nodes.port, decode_responses=True) as client:
        key, worker = payments_key(show), PaymentWorker(client, show, 0)
        for token in range(JOBS):
            client.xadd(key, {"token": token, "seats": "1"})
        client.xreadgroup("payers", "dead", {key: ">"}, count=abandoned)
        for _ in range(turns):
            with suppress(PermissionError):
                worker.pay_next(decline)
    require([] if len(tried) == JOBS else [f"only the jobs {tried} were tried"])
