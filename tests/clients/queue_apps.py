"""One job for each of Python's queues, with their own settings. TAG holds a URL and a folder.

As a program, it queues jobs until its input closes. The folder gets each queue's lists of the jobs
that were accepted, and of those that have run.
"""

import asyncio
import itertools
import os
import sys
import threading
from collections.abc import Callable
from contextlib import suppress

import arq
import dramatiq
import redis
import rq
from arq.connections import RedisSettings
from celery import Celery  # type: ignore[import-untyped]
from dramatiq.brokers.redis import RedisBroker
from kombu.exceptions import OperationalError

url, folder = os.environ["TAG"].split()


def note(name: str, order: int) -> None:
    with open(f"{folder}/{name}", "a") as file:
        print(order, file=file)


def charge(queue: str, order: int) -> None:
    note(f"{queue}.done", order)


async def charge_for_arq(_: object, order: int) -> None:
    charge("arq", order)


class ArqWorker:
    functions = (charge_for_arq,)
    redis_settings = RedisSettings.from_dsn(url)


app = Celery("queue_apps", broker=url)
app.conf.update(task_acks_late=True)
task = app.task(charge, name="charge")
dramatiq.set_broker(RedisBroker(url=url))  # type: ignore[no-untyped-call]
actor = dramatiq.actor(charge)


def produce(queue: str, send: Callable[[int], object], is_over: threading.Event) -> None:
    for order in itertools.count():
        # Some libraries raise if the gateway has closed their connection. Any other error counts.
        with suppress(redis.ConnectionError, OperationalError):
            send(order)
            note(f"{queue}.accepted", order)
        if is_over.wait(0.1 if queue == "rq" else 0.02):
            return


def main() -> None:
    loop, is_over = asyncio.new_event_loop(), threading.Event()
    pool = loop.run_until_complete(arq.create_pool(ArqWorker.redis_settings))
    queue = rq.Queue(connection=redis.Redis.from_url(url))
    senders: dict[str, Callable[[int], object]] = {
        "celery": lambda order: task.delay("celery", order),
        "rq": lambda order: queue.enqueue("queue_apps.charge", "rq", order),
        "dramatiq": lambda order: actor.send("dramatiq", order),
        "arq": lambda order: loop.run_until_complete(pool.enqueue_job("charge_for_arq", order)),
    }

    def fail(failure: threading.ExceptHookArgs) -> None:
        threading.__excepthook__(failure)
        os._exit(1)

    threading.excepthook = fail
    for name, send in senders.items():
        threading.Thread(target=produce, args=(name, send, is_over)).start()
    sys.stdin.read()
    is_over.set()


if __name__ == "__main__":
    main()
