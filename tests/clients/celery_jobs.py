"""Celery gets its jobs back from a worker that stops, and follows its queue to other nodes."""

import signal
import subprocess
import sys
from contextlib import AbstractContextManager
from pathlib import Path

from redis.crc import key_slot

from driver import connect, ports_by_slot, show_on_node
from nodes import HOST, Nodes
from processes import PATIENCE_S, process, require, wait_until

HERE = Path(__file__).resolve().parent
PYTHON = [
    "env",
    "PYTHONWARNINGS=ignore",
    f"PYTHONPATH={HERE}:{HERE}/../../examples/celery",
    sys.executable,
]
WORKER = "-m celery --quiet -A celery_app worker --concurrency 2 --loglevel critical"
NODE, JOBS, PREFETCHED = 1, 20, 8


def add_user(nodes: Nodes) -> None:
    rules = "on >secret ~* &* +@all -@dangerous watch=unguarded"
    connect(nodes.port).execute_command("ACL SETUSER", "celery", *rules.split(), target_nodes="all")


def check_celery(nodes: Nodes) -> None:
    tag, results = show_on_node(nodes.port, NODE, "celery"), nodes.folder / "charged"
    client, orders = connect(nodes.port), list[str]()
    add_user(nodes)

    def python(*words: str) -> AbstractContextManager["subprocess.Popen[str]"]:
        return process([*PYTHON, *words], f"{nodes.port} {tag} {results}")

    def add_jobs() -> None:
        new = [str(len(orders) + number) for number in range(JOBS)]
        orders.extend(new)
        with python("-c", f"from celery_app import task\nfor n in {new}: task.delay(n)") as child:
            require(["jobs were refused"] if child.wait(PATIENCE_S) else [])

    def work_off_more() -> None:
        add_jobs()
        wait_until("Celery's jobs", lambda: set(results.read_text().split()) == set(orders))

    def owner() -> int:
        return ports_by_slot(nodes.port + NODE)[key_slot(tag.encode())] - nodes.port

    add_jobs()
    with python(*WORKER.split()) as worker:
        wait_until("prefetched jobs", lambda: client.hlen(f"{{{tag}}}unacked") == PREFETCHED)
        # It stops at once, and puts back all that it has not done.
        worker.send_signal(signal.SIGQUIT)
        worker.wait(PATIENCE_S)
    results.touch()
    with python(*WORKER.split()) as worker:
        work_off_more()
        nodes.admin("drain", NODE)
        work_off_more()
        nodes.admin("drain", "--undo", NODE)
        nodes.wait_healthy()
        nodes.pause(paused := owner())
        work_off_more()
        nodes.signal(paused, signal.SIGCONT)
        nodes.wait_healthy()
        nodes.signal(killed := owner(), signal.SIGKILL)
        work_off_more()
        worker.terminate()
        worker.wait(PATIENCE_S)
    nodes.start(killed)
    nodes.wait_healthy()


def check_late_return_of_jobs(nodes: Nodes) -> None:
    """A kill can make a worker drop its settings before it puts its jobs back."""
    add_user(nodes)
    program = """if True:
        from celery_app import app, task
        task.delay(1)
        channel = app.connection().default_channel
        assert channel.basic_get("celery")
        channel._disconnect_pools()
        channel.connection.client = None
        channel.qos.restore_unacked()
    """
    with process([*PYTHON, "-c", program], f"{nodes.port} late {nodes.folder}/never") as child:
        require(["the worker would have ended"] if child.wait(PATIENCE_S) else [])
    require([] if connect(nodes.port).llen("{late}celery") == 1 else ["its job is stranded"])


def check_full_cluster(nodes: Nodes) -> None:
    """A worker keeps the job that it has popped, however long its record is refused."""
    add_user(nodes)
    program = """if True:
        import braidstream_transport, redis
        from celery_app import app, task
        braidstream_transport.RETRY.update_retries(1)
        task.delay(1)
        read, refusals = redis.Connection.read_response, iter(range(1, 6))
        def refuse(*args, **options):
            reply = read(*args, **options)
            if reply in ([1, 1], [0, 0]) and next(refusals, 0):
                raise redis.exceptions.ExecAbortError("OOM as used memory > 'maxmemory'.")
            return reply
        redis.Connection.read_response = refuse
        assert app.connection().default_channel.basic_get("celery")
        assert not list(refusals)
    """
    with process([*PYTHON, "-c", program], f"{nodes.port} full {nodes.folder}/never") as child:
        require(["the worker would have lost its job"] if child.wait(PATIENCE_S) else [])


def check_logins(nodes: Nodes) -> None:
    """A worker that could not put its jobs back takes none. One that can puts them back."""
    add_user(nodes)
    client, settings = connect(nodes.port), f"{nodes.port} logins {nodes.folder / 'never'}"
    add_job = "from celery_app import task\ntask.apply_async([1], countdown=600)"
    default = ["env", "CELERY_BROKER_URL=redis://cluster", *PYTHON]
    renamed = ["env", "UNACKED_KEY=taken", *default]
    with process([*default, "-c", add_job], settings) as child:
        require(["the job was refused"] if child.wait(PATIENCE_S) else [])
    log = nodes.folder / "celery.log"
    with log.open("w") as file, process([*renamed, *WORKER.split()], settings, file.fileno()) as it:
        require([] if it.wait(PATIENCE_S) else ["the worker reported no failure"])
    require([] if "watch=unguarded" in log.read_text() else [log.read_text()])
    require([] if client.llen("{logins}celery") == 1 else ["the default login took a job"])
    for login in (PYTHON, default):
        with process([*login, *WORKER.split()], settings) as worker:
            wait_until("a prefetched job", lambda: client.hlen("{logins}unacked") == 1)
            worker.terminate()
            worker.wait(PATIENCE_S)
        require([] if client.llen("{logins}celery") == 1 else ["the job is stranded"])


def check_own_transport(nodes: Nodes) -> None:
    """It sends its first `WATCH` only as it stops, or once a dead worker's job is overdue."""
    tag, client = show_on_node(nodes.port, NODE, "own"), connect(nodes.port)
    for queued, put_back in enumerate(("restore_unacked_once", "restore_visible"), 1):
        program = f"""if True:
            from celery import Celery
            app = Celery(broker="redis://{HOST}:{nodes.port + NODE}")
            options = dict(global_keyprefix="{{{tag}}}", visibility_timeout=-60)
            app.conf.broker_transport_options = options
            app.send_task("charge")
            channel = app.connection().default_channel
            assert channel.basic_get("celery")
            channel.qos.{put_back}()
            import os; os._exit(0)
        """
        with process([*PYTHON, "-c", program], tag) as child:
            require([f"{put_back} failed"] if child.wait(PATIENCE_S) else [])
        jobs = client.llen(f"{{{tag}}}celery"), client.hlen(f"{{{tag}}}unacked")
        require([] if jobs == (queued, 0) else [f"after {put_back}, {jobs} are queued and taken"])


def check_no_settings(nodes: Nodes) -> None:
    """With only a node's address, neither a producer nor a worker gets as far as a job."""
    broker, log = f"redis://{HOST}:{nodes.port}", nodes.folder / "celery.log"
    producer = ["-c", f"from celery import Celery\nCelery(broker='{broker}').send_task('charge')"]
    for words in (producer, f"-m celery -b {broker} worker --concurrency 1".split()):
        with log.open("w") as file, process([*PYTHON, *words], "", file.fileno()) as child:
            require([] if child.wait(PATIENCE_S) else ["it reported no failure"])
        said = log.read_text()
        require([] if "CrossSlot" in said or "MovedError" in said else [said])
