"""Runs BullMQ and the example's payment stream through moves and a kill. No job may be lost."""

import argparse
import itertools
import signal
import sys
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

from redis.crc import key_slot

from driver import connect, ports_by_slot, show_on_node
from nodes import HOST, PARTITIONS, Nodes, free_base_port
from processes import ask, process, require, wait_until

sys.path.append(str(Path(__file__).resolve().parent / "../../examples/seat-hold"))
from payments import PaymentWorker
from seats import OutcomeUnknownError, Seats, payments_key

JOBS_PER_STAGE, WORKERS, NODE = 30, 3, 1


class Outbox:
    """Sells one seat after another, while workers charge for them."""

    def __init__(self, port: int, show: str, stack: ExitStack) -> None:
        self.client, self.show = connect(port), show
        self.sold: set[str] = set()
        self.charged: set[str] = set()
        self.is_closed, self.has_ended = threading.Event(), threading.Event()
        pool = stack.enter_context(ThreadPoolExecutor(1 + WORKERS))
        stack.callback(self.has_ended.set)
        self.threads = [pool.submit(work) for work in [self.sell] + WORKERS * [self.pay]]

    def sell(self) -> None:
        seats = Seats(self.client, self.show)
        for token in map(str, itertools.count()):
            while token not in self.sold and not self.has_ended.is_set():
                with suppress(OutcomeUnknownError):
                    assert seats.hold([token], token) and seats.confirm([token], token)
                    self.sold.add(token)
            if self.is_closed.wait(0.01) or self.has_ended.is_set():
                return

    def pay(self) -> None:
        worker = PaymentWorker(self.client, self.show, abandoned_after_ms=1_000)
        while not self.has_ended.is_set():
            with suppress(OutcomeUnknownError):
                worker.pay_next(lambda token, _: self.charged.add(token))

    def done(self) -> int:
        for thread in self.threads:
            if thread.done():
                thread.result()
        return len(self.charged)

    def audit(self) -> None:
        self.is_closed.set()
        wait_until("the last sale", self.threads[0].done)
        wait_until("every sale's payment", lambda: self.done() >= len(self.sold))
        require(sorted(self.sold ^ self.charged))
        queued = self.client.xinfo_stream(payments_key(self.show))["entries-added"]
        require([] if queued == len(self.sold) else [f"{queued} jobs for {len(self.sold)} sales"])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", help="the braidstream binary")
    port = free_base_port()
    with ExitStack() as stack:
        nodes = Nodes(parser.parse_args().binary, port, stack)
        show = show_on_node(port, NODE, "jobs")
        command = ["node", str(Path(__file__).parent / "node/bullmq.js"), HOST, str(port)]
        bullmq = stack.enter_context(process(command, f"{{{show}}}"))
        outbox = Outbox(port, show, stack)

        def owner() -> int:
            return ports_by_slot(port)[key_slot(show.encode())] - port

        def wait_for_jobs(name: str, done: Callable[[], int]) -> None:
            goal = done() + JOBS_PER_STAGE
            wait_until(f"{name} to work off jobs", lambda: done() >= goal)

        def wait_for_both() -> None:
            wait_for_jobs("BullMQ", lambda: int(ask(bullmq, "count").split()[1]))
            wait_for_jobs("the outbox", outbox.done)

        wait_for_both()
        nodes.admin("drain", NODE)
        require(["the queues did not move"] if owner() == NODE else [])
        wait_for_both()
        nodes.admin("drain", "--undo", NODE)
        nodes.wait_healthy()
        nodes.admin("rebalance", "--shuffle", PARTITIONS)
        wait_for_both()
        nodes.signal(owner(), signal.SIGKILL)
        wait_for_both()
        wait_until("every job of BullMQ", lambda: len(set(ask(bullmq, "stop").split())) == 1)
        outbox.audit()
        jobs = ask(bullmq, "count").split()[0]
        print(f"{jobs} BullMQ jobs and {len(outbox.sold)} payments: none lost in moves or a kill")


if __name__ == "__main__":
    main()
