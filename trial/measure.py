#!/usr/bin/env python3
"""Usage: measure.py BINARY SHAPES STEPS, such as `braidstream 2+0,3+1 on-sale:700000:5,lua::5`.

Each shape (shards + apply threads per shard) gets a fresh cluster, which takes the steps
(workload:rate:seconds, flat out without a rate) in order, each after a second of warm-up.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

PORT = "12000"
WARMUP = 1


def cpu_seconds(pids: list[int]) -> dict[tuple[str, str], float]:
    seconds = {}
    for pid in pids:
        for task in Path(f"/proc/{pid}/task").iterdir():
            try:
                name, rest = (task / "stat").read_text().split("(", 1)[1].rsplit(")", 1)
            except OSError:
                continue
            ticks = sum(map(int, rest.split()[11:13]))
            seconds[name.rstrip("-0123456789"), task.name] = ticks / os.sysconf("SC_CLK_TCK")
    return seconds


def machine_totals() -> tuple[int, int, int]:
    """Idle ticks, ticks spent waiting for the disk, and sectors written."""
    ticks = Path("/proc/stat").read_text().split()
    disks = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
    return int(ticks[4]), int(ticks[5]), max((int(disk[9]) for disk in disks), default=0)


def run_step(binary: str, pids: list[int], folder: str, step: str) -> str:
    workload, rate, duration = step.split(":")
    command = [binary, "bench", "--node", f"127.0.0.1:{PORT}", "--workload", workload]
    command += ["--duration", duration, "--warmup", str(WARMUP), "--read-back", "1"]
    command += ["--json", f"{folder}/report.json"] + (["--rate", rate] if rate else [])
    bench = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    window = int(duration) - 0.5
    time.sleep(WARMUP + 0.4)
    before, machine = cpu_seconds(pids), machine_totals()
    time.sleep(window)
    idle, waiting, sectors = ((b - a) / window for a, b in zip(machine, machine_totals()))
    cores = {key: (now - before.get(key, 0)) / window for key, now in cpu_seconds(pids).items()}
    failed = " FAILED" if bench.wait() else ""
    report = json.loads(Path(f"{folder}/report.json").read_text())
    writes, total = report["writes_per_s"], report["total"]
    latency = f"{total['p50_ms']:.2f}/{total['p99_ms']:.1f}ms"
    if workload == "idle":
        return f"idle {latency}{failed}"
    groups: Counter[str] = Counter()
    for (name, _), used in cores.items():
        groups[name] += round(used * 100)
    hottest = max(used for (name, _), used in cores.items() if name == "data")
    split = "".join(f"{name[0]}{groups[name] / 100:.1f}" for name in ("data", "apply", "link"))
    split += "".join(f"{name[0]}{groups[name] / 100:.1f}" for name in ("port",))
    split += f" free{(idle + waiting) / 100:.1f} {sectors / 2048:.0f}MiB/s gen{report['load_busy']:.2f}"
    cost = sum(cores.values()) * 1e6 / max(writes, 1)
    return f"{workload[:3]} {writes / 1e3:.0f}k {latency} {cost:.1f}us h{hottest:.2f} {split}{failed}"


def run_shape(binary: str, shape: str, steps: list[str]) -> None:
    shards, _, appliers = shape.partition("+")
    env = {**os.environ, "BRAIDSTREAM_SHARDS": shards, "BRAIDSTREAM_APPLY_THREADS": appliers}
    folder = tempfile.mkdtemp(dir="/var/tmp")
    command = [binary, "dev", "--dir", f"{folder}/c", "--base-port", PORT]
    dev = subprocess.Popen(command, env=env, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    assert dev.stdout and any(line.startswith(b"ready") for line in dev.stdout)
    pids = [int(path.read_text()) for path in Path(folder).glob("c/node*/pid")]
    try:
        print(shape, "|".join(run_step(binary, pids, folder, step) for step in steps), flush=True)
    finally:
        for pid in [dev.pid, *pids]:
            os.kill(pid, signal.SIGKILL)
        dev.wait()
        time.sleep(1)
        shutil.rmtree(folder)


for each in sys.argv[2].split(","):
    run_shape(sys.argv[1], each, sys.argv[3].split(","))
