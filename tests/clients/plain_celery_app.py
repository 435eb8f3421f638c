"""Celery with its own transport. TAG holds a URL and a file of results.

As a program, it queues a job for each line of its input, and prints that line.
"""

import os
import sys
import time

from celery import Celery  # type: ignore[import-untyped]

url, results = os.environ["TAG"].split()
app = Celery("plain_celery_app", broker=url)
app.conf.update(task_acks_late=True)


def charge(order: str) -> None:
    while not os.path.exists(results):
        time.sleep(0.05)
    with open(results, "a") as file:
        print(order, file=file)


task = app.task(charge, name="charge")

if __name__ == "__main__":
    for line in sys.stdin:
        task.delay(line.strip())
        print(line, end="", flush=True)
