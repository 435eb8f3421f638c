"""phpredis throws at every refusal, runs no half transaction, and never falls a reply behind."""

import signal
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from driver import show_on_node
from nodes import HOST, NODES, Nodes
from processes import ask, process, require

CONSOLE = Path(__file__).with_name("console.php")
NODE = 1


@contextmanager
def phpredis(nodes: Nodes, user: str = "phpredis") -> Iterator[Callable[[str, str], None]]:
    """Gives a function that makes a call on one client, and demands a result."""
    with process(["php", str(CONSOLE), f"{HOST}:{nodes.port}", user]) as child:

        def expect(call: str, wanted: str) -> None:
            result = ask(child, call)
            require([] if result == wanted else [f"{call} gave {result}, not {wanted}"])

        yield expect


def check_refusals(nodes: Nodes) -> None:
    seat = show_on_node(nodes.port, NODE, "refused")
    calls = [
        f"rawCommand('{seat}', 'SET', '{seat}', 'bob', 'NX', 'GET')",
        f"eval('return redis.call([[GET]], KEYS[1])', ['{seat}'], 1)",
        f"get('{seat}')",
        f"mget(['{seat}'])",
    ]
    others = [node for node in range(NODES) if node != NODE]
    with ExitStack() as stack:
        clients = [stack.enter_context(phpredis(nodes)) for _ in calls]
        for expect in clients:
            expect(f"set('{seat}', 'ann')", "true")
        for node in others:
            nodes.pause(node)
            stack.callback(nodes.signal, node, signal.SIGCONT)
        for expect, call in zip(clients, calls, strict=True):
            expect(call, "threw")
    nodes.wait_healthy()


def check_error_codes(nodes: Nodes) -> None:
    with phpredis(nodes) as expect:
        expect("set('seat', 'ann')", "true")
        for code in (
            "TRYAGAIN",
            "UNAVAILABLE",
            "AMBIGUOUS",
            "CLUSTERDOWN",
            "LOADING",
            "OOM",
            "NOPERM",
        ):
            script = f"'return redis.error_reply([[{code} as the node would say]])'"
            expect(f"eval({script}, ['seat'], 1)", "threw")
            expect(f"rawCommand('seat', 'EVAL', {script}, 1, 'seat')", "threw")
            expect("get('seat')", '"ann"')
        expect("eval('while true do end', ['seat'], 1)", "threw")
        expect("watch('seat')", "threw")
        # Programs look for these as they do on Valkey.
        expect("evalSha(sha1('unknown'), ['seat'], 1)", "false")
        expect("incr('seat')", "false")


def check_transactions(nodes: Nodes) -> None:
    seat = show_on_node(nodes.port, NODE, "queued")
    with phpredis(nodes) as plain, phpredis(nodes, "phpredis:watch") as watcher:
        plain(f"multi()->set('{seat}', 'bob')->exec()", "threw")
        plain("discard()", "true")
        plain(f"exists('{seat}')", "0")
        watcher(f"set('{seat}', 'bob')", "threw")
        watcher(f"watch('{seat}')", "true")
        watcher(f"multi()->set('{seat}', 'ann')->exec()", "[true]")
        watcher(f"multi()->set('{seat}', 'unwatched')->exec()", "threw")
        watcher(f"get('{seat}')", '"ann"')
        watcher(f"strlen('{seat}')", "3")


def check_listings(nodes: Nodes) -> None:
    with phpredis(nodes) as expect:
        expect("set('listed', 'ann')", "true")
        expect("keys(str_repeat('*', 2000))", "threw")
        expect("get('listed')", '"ann"')
        nodes.admin("drain", NODE)
        expect("keys('listed')", "threw")
    with phpredis(nodes) as expect:
        node = f"['{HOST}', {nodes.port}]"
        for call in (
            "keys('listed')",
            f"scan($cursor, {node})",
            f"dbSize({node})",
            f"flushAll({node})",
        ):
            expect(call, "threw")
        expect("get('listed')", '"ann"')
    nodes.admin("drain", "--undo", NODE)
