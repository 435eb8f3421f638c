"""Starting programs, waiting for them, and failing the run."""

import os
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager

PATIENCE_S = 60


def require(problems: list[str]) -> None:
    if problems:
        sys.exit(f"FAILED with {len(problems)} problems:\n" + "\n".join(problems[:20]))


def wait_until(what: str, condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not condition():
        if time.monotonic() > deadline:
            sys.exit(f"FAILED: waited {PATIENCE_S} s for {what}")
        time.sleep(0.1)


def run(*command: object) -> str:
    words = [str(word) for word in command]
    done = subprocess.run(words, capture_output=True, text=True, timeout=PATIENCE_S)
    if done.returncode != 0:
        sys.exit(f"FAILED: {' '.join(words)}\n{done.stdout}{done.stderr}")
    return done.stdout + done.stderr


@contextmanager
def process(
    command: list[str], tag: str = "", stderr: int | None = None
) -> Iterator["subprocess.Popen[str]"]:
    pipe, env = subprocess.PIPE, {**os.environ, "TAG": tag}
    child = subprocess.Popen(command, stdin=pipe, stdout=pipe, stderr=stderr, text=True, env=env)
    try:
        yield child
    finally:
        child.kill()
        child.wait()


def ask(child: "subprocess.Popen[str]", line: str) -> str:
    assert child.stdin and child.stdout
    print(line, file=child.stdin, flush=True)
    return str(child.stdout.readline()).strip()
