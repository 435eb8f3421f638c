"""Celery as examples/celery sets it up. TAG holds the base port, a tag and a file of results."""

import os
import time

from celery import Celery  # type: ignore[import-untyped]

from nodes import HOST, NODES

port, tag, results = os.environ["TAG"].split()
app = Celery("celery_app", broker="redis://celery:secret@cluster")
app.conf.update(
    broker_transport="braidstream_transport:Transport",
    broker_transport_options={
        "nodes": [(HOST, int(port) + node) for node in range(NODES)],
        "global_keyprefix": f"{{{tag}}}",
        "unacked_key": os.environ.get("UNACKED_KEY", "unacked"),
    },
    task_acks_late=True,
)


def charge(order: int) -> None:
    while not os.path.exists(results):
        time.sleep(0.05)
    with open(results, "a") as file:
        print(order, file=file)


task = app.task(charge)
