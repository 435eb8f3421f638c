"""Runs five job queues through faults, on the manual's settings. No job or worker may be lost."""

import argparse
import signal
import subprocess
import sys
import time
from contextlib import ExitStack
from pathlib import Path

from redis.crc import key_slot

from driver import ports_by_slot
from nodes import HOST, RELAY_PORTS, Nodes, free_base_port
from plain_programs import HERE, PYTHON, add_jobs_user
from processes import PATIENCE_S, ask, process, require, wait_until

WORKERS = {
    "celery": "-m celery --quiet -A queue_apps worker --pool threads --loglevel critical",
    "rq": "-m rq.cli worker --quiet --worker-class rq.SimpleWorker --url {url}",
    "dramatiq": "-m dramatiq queue_apps --processes 1 --threads 2 --log-file /dev/null",
    "arq": "-m arq queue_apps.ArqWorker",
}
JOBS_PER_STAGE, PAUSE_S = 10, 4


class Queues:
    """Each has a producer and a worker."""

    def __init__(self, url: str, folder: Path, stack: ExitStack) -> None:
        self.folder, settings = folder, f"{url} {folder}"
        self.programs: dict[str, subprocess.Popen[str]] = {}
        for name, words in [*WORKERS.items(), ("producer", "-m queue_apps")]:
            log = stack.enter_context((folder / f"{name}.log").open("w"))
            command = [*PYTHON, *words.format(url=url).split()]
            self.programs[name] = stack.enter_context(process(command, settings, log.fileno()))
        # Killing it would leave its child process.
        stack.callback(self.programs["dramatiq"].wait, PATIENCE_S)
        stack.callback(self.programs["dramatiq"].terminate)
        bullmq = ["node", str(HERE / "node/bullmq-plain.js"), url]
        self.programs["bullmq"] = stack.enter_context(process(bullmq))

    def orders(self, name: str) -> set[str]:
        path = self.folder / name
        return set(path.read_text().split() if path.exists() else [])

    def check_programs(self) -> None:
        for name, program in self.programs.items():
            log = self.folder / f"{name}.log"
            if program.poll() is not None:
                require([f"{name} has exited", log.read_text()[-3000:] if log.exists() else ""])

    def done(self) -> dict[str, int]:
        self.check_programs()
        counts = {name: len(self.orders(f"{name}.done")) for name in WORKERS}
        return {**counts, "bullmq": int(ask(self.programs["bullmq"], "count").split()[1])}

    def work(self, when: str) -> None:
        def wait_for(name: str, goal: int) -> None:
            wait_until(f"jobs of {name} {when}", lambda: self.done()[name] >= goal)

        for name, count in self.done().items():
            wait_for(name, count + JOBS_PER_STAGE)

    def audit(self) -> None:
        def lost() -> list[str]:
            self.check_programs()
            left = {it: self.orders(f"{it}.accepted") - self.orders(f"{it}.done") for it in WORKERS}
            return [f"{name} has not run {orders}" for name, orders in left.items() if orders]

        producer, bullmq = self.programs.pop("producer"), self.programs["bullmq"]
        producer.communicate(timeout=PATIENCE_S)
        require([(self.folder / "producer.log").read_text()] if producer.returncode else [])
        wait_until("BullMQ's last jobs", lambda: len(set(ask(bullmq, "stop").split())) == 1)
        deadline = time.monotonic() + PATIENCE_S
        while lost() and time.monotonic() < deadline:
            time.sleep(0.1)
        require(lost())


def start_gateway(nodes: Nodes, port: int) -> "subprocess.Popen[str]":
    flags = f"gateway --threads 2 --listen {HOST}:{port} --node {HOST}:{nodes.port}"
    gateway = nodes.stack.enter_context(process([nodes.binary, *flags.split()]))
    require([] if gateway.stdout and gateway.stdout.readline() else ["no gateway has started"])
    return gateway


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", help="the braidstream binary")
    port = free_base_port()
    with ExitStack() as stack:
        nodes = Nodes(parser.parse_args().binary, port, stack)
        balancer, *ports = range(port + RELAY_PORTS, port + RELAY_PORTS + 3)
        route = ":".join(map(str, [balancer, *ports]))
        stack.enter_context(process([sys.executable, str(HERE / "relay.py"), route]))
        first, second = (start_gateway(nodes, it) for it in ports)
        queues = Queues(add_jobs_user(port, balancer), nodes.folder, stack)

        def owner() -> int:
            return ports_by_slot(port)[key_slot(b"{1}")] - port

        queues.work("at the start")
        first.terminate()
        require([] if first.wait(PATIENCE_S) == 0 else ["the gateway did not stop cleanly"])
        queues.work("after a gateway's stop")
        second.send_signal(signal.SIGSTOP)
        time.sleep(PAUSE_S)
        second.send_signal(signal.SIGCONT)
        queues.work("after a gateway's pause")
        drained = owner()
        nodes.admin("drain", drained)
        queues.work("after a drain")
        nodes.admin("drain", "--undo", drained)
        nodes.wait_healthy()
        nodes.signal(owner(), signal.SIGKILL)
        queues.work("after a kill")
        queues.audit()
        print(f"no job was lost, and no worker exited: {queues.done()}")


if __name__ == "__main__":
    main()
