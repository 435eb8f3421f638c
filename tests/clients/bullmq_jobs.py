"""With the manual's settings, BullMQ outlasts a large backlog, and a pause of the nodes."""

from pathlib import Path

from nodes import HOST, NODES, Nodes
from processes import run

PROGRAMS = Path(__file__).with_name("node")


def check_backlog(nodes: Nodes) -> None:
    run("node", PROGRAMS / "bullmq-backlog.js", HOST, nodes.port)


def check_pause(nodes: Nodes) -> None:
    run("node", PROGRAMS / "bullmq-reconnect.js", *map(nodes.pid, range(NODES)), HOST, nodes.port)
    nodes.wait_healthy()
