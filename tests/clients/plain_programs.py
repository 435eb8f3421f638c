"""Runs programs that know one Redis server, with no settings for a cluster, through a gateway."""

import argparse
import signal
import sys
from contextlib import ExitStack
from pathlib import Path

import redis
import rq
from redis.crc import key_slot

from driver import connect, ports_by_slot
from nodes import HOST, Nodes, free_base_port
from processes import PATIENCE_S, ask, process, require, wait_until

HERE = Path(__file__).resolve().parent
PYTHON = ["env", "PYTHONWARNINGS=ignore", f"PYTHONPATH={HERE}", sys.executable]
CELERY = "-m celery --quiet -A plain_celery_app worker --concurrency 2 --loglevel critical"
# `dev` starts its gateway this far above its base port.
GATEWAY_OFFSET = 800
JOBS, PREFETCHED = 20, 8


def add_jobs_user(node: int, gateway: int) -> str:
    """Takes two ports, and returns the manual's URL."""
    rules = "on >secret ~* &* +@all db=1 watch=unguarded script-time=1000"
    connect(node).execute_command("ACL SETUSER", "jobs", *rules.split(), target_nodes="all")
    wait_until("the user", lambda: "jobs" in map(str, redis.Redis(HOST, gateway).acl_users()))
    return f"redis://jobs:secret@{HOST}:{gateway}/1"


def check_redis_py(port: int) -> None:
    client, prices = redis.Redis(HOST, port, db=2), {f"price:{n}": b"%d" % n for n in range(50)}
    assert client.mset(prices) and client.mget(prices) == list(prices.values())
    transaction = client.pipeline()
    transaction.incr("price:1")
    transaction.incr("price:2")
    assert transaction.execute() == [2, 3]
    assert {key.decode() for key in client.scan_iter("price:*")} == set(prices)
    assert client.flushdb() and client.dbsize() == 0


def check_rq(url: str) -> None:
    queue = rq.Queue("pay", connection=redis.Redis.from_url(url))
    jobs = [queue.enqueue("operator.mul", n, 2) for n in range(JOBS)]
    rq.SimpleWorker([queue], connection=queue.connection).work(burst=True, logging_level="ERROR")
    assert [job.return_value() for job in jobs] == [2 * n for n in range(JOBS)]


def check_queues_through_faults(nodes: Nodes, url: str, stack: ExitStack) -> None:
    """Each job of Celery's and of BullMQ's runs exactly once."""
    client, results, orders = redis.Redis.from_url(url), nodes.folder / "charged", list[str]()
    settings, worker = f"{url} {results}", [*PYTHON, *CELERY.split()]
    bullmq = stack.enter_context(process(["node", str(HERE / "node/bullmq-plain.js"), url]))
    producer = stack.enter_context(process([*PYTHON, "-m", "plain_celery_app"], settings))

    def add_jobs() -> None:
        for _ in range(JOBS):
            orders.append(ask(producer, str(len(orders))))

    def work_off_more() -> None:
        goal = int(ask(bullmq, "count").split()[1]) + JOBS
        add_jobs()
        wait_until("Celery's jobs", lambda: set(results.read_text().split()) == set(orders))
        wait_until("BullMQ's jobs", lambda: int(ask(bullmq, "count").split()[1]) >= goal)

    def owner() -> int:
        return ports_by_slot(nodes.port)[key_slot(b"{1}")] - nodes.port

    add_jobs()
    with process(worker, settings) as first:
        wait_until("prefetched jobs", lambda: client.hlen("unacked") == PREFETCHED)
        # It stops at once, and puts back all that it has not done.
        first.send_signal(signal.SIGQUIT)
        first.wait(PATIENCE_S)
    results.touch()
    with process(worker, settings) as second:
        work_off_more()
        nodes.admin("drain", owner())
        work_off_more()
        nodes.signal(owner(), signal.SIGKILL)
        work_off_more()
        second.terminate()
        second.wait(PATIENCE_S)
    wait_until("BullMQ's last jobs", lambda: len(set(ask(bullmq, "stop").split())) == 1)
    require([] if sorted(results.read_text().split()) == sorted(orders) else ["a job ran twice"])
    print(f"{len(orders)} Celery and {ask(bullmq, 'count').split()[0]} BullMQ jobs each ran once")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", help="the braidstream binary")
    port = free_base_port()
    with ExitStack() as stack:
        nodes, gateway = Nodes(parser.parse_args().binary, port, stack), port + GATEWAY_OFFSET
        url = add_jobs_user(port, gateway)
        check_redis_py(gateway)
        check_rq(url)
        check_queues_through_faults(nodes, url, stack)


if __name__ == "__main__":
    main()
