"""Runs the manual's recipes: a cart that spans sections, and TLS."""

import argparse
import itertools
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import uuid
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, chdir
from pathlib import Path
from typing import Any

from driver import connect, show_on_node
from nodes import HOST, Nodes, free_base_port
from processes import process, require, run, wait_until

sys.path.append(str(Path(__file__).resolve().parent / "../../examples/seat-hold"))
from cart import Cart, Carts
from seats import payments_key, seat_key

ROOT = Path(__file__).resolve().parents[2]
BRIEF_MS = 300
KILLED_NODE = 1


class BuyerDiedError(Exception):
    pass


class Shop:
    """Sells carts with a seat on each of three nodes, and notes what the buyers were told."""

    def __init__(self, port: int) -> None:
        self.port, self.client = port, connect(port)
        self.sections = [show_on_node(port, node, "section") for node in range(3)]
        self.event = show_on_node(port, KILLED_NODE, "event")
        self.carts: dict[str, Cart] = {}
        self.told: dict[str, bool] = {}

    def buy(self, seats: list[str], hold_ms: int, before_request: Callable[[], None]) -> None:
        token, client = uuid.uuid4().hex, self.client
        cart = {section: [seat] for section, seat in zip(self.sections, seats, strict=True)}
        self.carts[token] = cart

        class Interrupted:
            def eval(self, script: str, key_count: int, *words: int | str) -> object:
                before_request()
                return client.eval(script, key_count, *words)

        interrupted: Any = Interrupted()
        carts = Carts(interrupted, self.event, BRIEF_MS)
        try:
            self.told[token] = carts.hold(cart, token, hold_ms) and carts.check_out(cart, token)
        except BuyerDiedError:
            return
        if self.told[token]:
            assert Carts(client, self.event).check_out(cart, token), "a repeat says the same"

    def sweep(self) -> bool:
        """Whether no cart is left open."""
        Carts(self.client, self.event).sweep()
        return not self.client.exists(f"{{{self.event}}}:carts")

    def audit(self) -> Counter[bool]:
        """Counts the carts by whether they are sold."""
        wait_until("the sweep", self.sweep)
        queues: Any = [self.client.xrange(payments_key(it)) for it in self.sections]
        jobs = itertools.chain(*queues)
        payments, outcomes = Counter(fields["token"] for _, fields in jobs), Counter[bool]()
        for token, cart in self.carts.items():
            keys = [seat_key(section, seat) for section, (seat,) in cart.items()]
            states = [self.client.get(key) for key in keys]
            sold = states.count(f"sold:{token}")
            assert sold in (0, len(keys)) and payments[token] == sold, f"sold in part: {states}"
            assert self.told.get(token, bool(sold)) == bool(sold), f"misinformed: {states}"
            for key in (key for key, it in zip(keys, states, strict=True) if it == f"held:{token}"):
                assert self.client.pttl(key) != -1, f"{key} is held for ever"
            outcomes[bool(sold)] += 1
        return outcomes


def at_request(number: int, act: Callable[[], None]) -> Callable[[], None]:
    requests = itertools.count()
    return lambda: act() if next(requests) == number else None


def check_carts(nodes: Nodes) -> None:
    shop = Shop(nodes.port)

    def die() -> None:
        raise BuyerDiedError

    def stall() -> None:
        time.sleep(2 * BRIEF_MS / 1000)

    def stall_beside_a_sweep() -> None:
        stall()
        shop.sweep()

    # A purchase takes 12 requests. A stall outlasts both its holds and its checkout.
    for act, number in itertools.product([die, stall, stall_beside_a_sweep], range(13)):
        shop.buy([f"{act.__name__}{number}"] * 3, BRIEF_MS, at_request(number, act))
    outcomes = shop.audit()
    require([] if len(outcomes) == 2 else [f"every interrupted cart ended alike: {outcomes}"])

    def race(number: int) -> None:
        if number == 200:
            nodes.signal(KILLED_NODE, signal.SIGKILL)
        seats = [str(number // 2 + random.randrange(3)) for _ in shop.sections]
        shop.buy(seats, 60_000, at_request(random.randrange(40), die))

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(race, range(400)))
    outcomes = shop.audit()
    print(f"{outcomes[True]} carts were sold whole, and {outcomes[False]} not at all")


def check_tls(binary: str, programs: list[list[str]], stack: ExitStack) -> None:
    """Runs the manual's lines against a gateway, and then the programs."""
    port, binary = free_base_port(), os.path.abspath(shutil.which(binary) or binary)
    stack.enter_context(chdir(stack.enter_context(tempfile.TemporaryDirectory())))
    os.environ["BRAIDSTREAM_RUNTIME_DIR"] = str(Path("run").resolve())
    run(binary, *f"init --dir cluster --client-tls --partitions 8 --hosts localhost:{port}".split())
    log = subprocess.DEVNULL
    flags = f"--node localhost:{port} --ca cluster/ca.pem --password-file cluster/admin-password"
    stack.enter_context(
        process([binary, "node", "--config", "cluster/node0/config.toml"], stderr=log)
    )
    run(binary, "found", *flags.split())
    flags += f" --listen {HOST}:{port + 1} --tls-cert cluster/gateway/node.pem"
    flags += " --tls-key cluster/gateway/node.key"
    gateway = stack.enter_context(process([binary, "gateway", *flags.split()], stderr=log))
    assert gateway.stdout and gateway.stdout.readline().startswith("ready")
    section = (ROOT / "docs/clients.md").read_text().split("## TLS")[1]
    lines = re.findall("(?s)```python\n(.*?)```", section)[0]
    lines = lines.replace("gateway.example", "localhost").replace("6379", str(port + 1))
    manual = [sys.executable, "-c", f"import redis\n{lines}print(client.set('seat', 1) and 'OK')"]
    for program in [manual, *([*it, "localhost", str(port + 1)] for it in programs)]:
        require([] if "OK" in run(*program).split() else [f"{program} failed"])
    print(f"{1 + len(programs)} programs wrote through TLS")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", help="the braidstream binary")
    parser.add_argument("--java-and-go", action="store_true", help="needs what README.md says")
    arguments = parser.parse_args()
    programs = [
        ["java", str(ROOT / "examples/tls/Hold.java")],
        ["go", "run", str(ROOT / "examples/tls/hold.go")],
    ]
    with ExitStack() as stack:
        check_carts(Nodes(arguments.binary, free_base_port(), stack))
    with ExitStack() as stack:
        check_tls(arguments.binary, programs if arguments.java_and_go else [], stack)


if __name__ == "__main__":
    main()
