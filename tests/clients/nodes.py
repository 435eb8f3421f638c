"""A cluster of node processes, and the faults that it can be given."""

import os
import signal
import socket
import subprocess
import sys
import tempfile
import time
import tomllib
from contextlib import ExitStack
from pathlib import Path

from processes import PATIENCE_S, process, run, wait_until

HOST = "127.0.0.1"
NODES, PARTITIONS = 4, 256
# `dev` takes ports below this, counted from its base.
RELAY_PORTS = 850
HEAD_START_S = 3


def free_base_port() -> int:
    """A base below the ephemeral ports, where none of the ports that `dev` takes is in use."""

    def is_free(port: int) -> bool:
        with socket.socket() as probe:
            try:
                probe.bind((HOST, port))
            except OSError:
                return False
        return True

    bases = range(22_000, 32_000, 1000)
    return next(base for base in bases if all(map(is_free, range(base, base + 1000))))


class Nodes:
    """They end with `stack`."""

    def __init__(self, binary: str, port: int, stack: ExitStack) -> None:
        self.binary, self.port, self.stack = binary, port, stack
        self.folder = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="braidstream-")))
        shape = f"--nodes {NODES} --partitions {PARTITIONS} --base-port {port}".split()
        self.dev = stack.enter_context(process([binary, "dev", "--dir", str(self.folder), *shape]))
        stack.callback(self.kill_all)
        if not any(line.startswith("ready") for line in self.dev.stdout or []):
            sys.exit("FAILED: the cluster did not start")

    def admin(self, *words: object) -> None:
        run(self.binary, *words, "--node", f"{HOST}:{self.port}")

    def wait_healthy(self) -> None:
        self.admin("status", "--wait-healthy", PATIENCE_S)

    def pid(self, node: int) -> int:
        return int((self.folder / f"node{node}/pid").read_text())

    def signal(self, node: int, blow: signal.Signals) -> None:
        os.kill(self.pid(node), blow)

    def pause(self, node: int) -> None:
        """Returns once every thread has stopped. On a busy machine they run on after the signal."""
        self.signal(node, signal.SIGSTOP)
        listing = ["ps", "-L", "-o", "state=", self.pid(node)]
        wait_until(f"node {node} to stop", lambda: set(run(*listing).split()) == {"T"})

    def kill_all(self) -> None:
        """`dev` does that as it ends."""
        self.dev.terminate()
        self.dev.wait()

    def start(self, node: int) -> None:
        log = self.stack.enter_context((self.folder / f"node{node}/log").open("a"))
        command = [self.binary, "node", "--config", str(self.config(node))]
        command = ["env", f"BRAIDSTREAM_RUNTIME_DIR={self.folder}/run/{node}", *command]
        self.stack.enter_context(process(command, stderr=log.fileno()))

    def start_all(self, early: int) -> None:
        """After `kill_all`. Returns when the last has been started."""
        for node in sorted(range(NODES), key=lambda node: node != early):
            self.start(node)
            time.sleep(HEAD_START_S if node == early else 0)

    def relay(self, node: int) -> "subprocess.Popen[str]":
        """From the next start, all that passes between `node` and its peers goes through it."""
        members = tomllib.loads(self.config(node).read_text())["members"]
        pairs: list[str] = []
        for dialer in range(NODES):
            with self.config(dialer).open("a") as config:
                for peer in (it for it in members if (it["id"] == node) != (dialer == node)):
                    config.write(f"\n[[routes]]\nnode = {peer['id']}\n")
                    for plane in ("link", "control"):
                        port = self.port + RELAY_PORTS + len(pairs)
                        config.write(f'{plane} = "{HOST}:{port}"\n')
                        pairs.append(f"{port}:{peer[plane].split(':')[1]}")
        script = Path(__file__).with_name("relay.py")
        return self.stack.enter_context(process([sys.executable, str(script), *pairs]))

    def config(self, node: int) -> Path:
        return self.folder / f"node{node}/config.toml"
