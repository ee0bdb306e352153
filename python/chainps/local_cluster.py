"""A cluster on this machine, controlled through the `chainps` command."""

import concurrent.futures
import json
import os
import shutil
import signal
import subprocess
import tempfile
import threading
import time
import weakref
from pathlib import Path
from typing import Any, Self

from chainps._command import check_exit_code, make_command, run_command
from chainps.client import Client, connect
from chainps.errors import TimeoutError

_POLL_INTERVAL_S = 0.05


class LocalCluster:
    """Runs `chainps up`, and returns when the cluster serves. It ends with `stop`, or with this process.

    Args:
        data_dir: Receives the cluster file, the logs and the checkpoints; a later cluster there continues with the
            model. By default it is temporary, and `stop` deletes it.
        options: Other options of `chainps up`, such as `memory_limit="1GiB"`. Like `servers`, `spares` and
            `ranges`, an omitted one keeps its previous value in `data_dir`, or has the command's default.

    Nodes are named `server-N`, `manager-N` and `etcd-N`, from 0.
    """

    def __init__(
        self,
        data_dir: str | os.PathLike[str] | None = None,
        *,
        servers: int | None = None,
        spares: int | None = None,
        ranges: int | None = None,
        **options: object,
    ) -> None:
        self.data_dir = Path(tempfile.mkdtemp(prefix="chainps-") if data_dir is None else data_dir).absolute()
        self.cluster_file = self.data_dir / "cluster.toml"
        # The command gets the path as it was given, so that it can refuse a URL.
        options |= {"data_dir": data_dir or self.data_dir, "servers": servers, "spares": spares, "ranges": ranges}
        options.setdefault("temporary", data_dir is None)
        process = _start_process(make_command("up", stop_with_parent=True, json=True, **options))
        self._launcher = _Launcher(process, self.data_dir if data_dir is None else None)
        self._finalizer = weakref.finalize(process, self._launcher.stop_process)
        try:
            event, log = _read_event(process, "serving")
            if event is None:
                check_exit_code(process.wait() or 1, log)
        except BaseException:
            self._finalizer()
            raise

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.stop()

    def connect(self, worker_id: str | None = None, **options: Any) -> Client:
        """Calls `chainps.connect` with this cluster's file."""
        return connect(self.cluster_file, worker_id, **options)

    def get_status(self) -> dict[str, Any]:
        """Returns the output of `chainps status --json`."""
        return dict(json.loads(run_command("status", cluster=self.cluster_file, json=True)))

    def wait_until_healthy(self, timeout: float = 60.0) -> None:
        """Waits until every range has all its replicas."""
        deadline = time.monotonic() + timeout
        while not self.get_status()["healthy"]:
            if time.monotonic() > deadline:
                raise TimeoutError(f"the cluster is not healthy after {timeout} s")
            time.sleep(_POLL_INTERVAL_S)

    def verify_replicas(self) -> None:
        """Raises Error unless the replicas of every range are identical."""
        run_command("verify", cluster=self.cluster_file)

    def kill_node(self, name: str) -> None:
        run_command("local kill", name, data_dir=self.data_dir)

    def pause_node(self, name: str) -> None:
        run_command("local pause", name, data_dir=self.data_dir)

    def resume_node(self, name: str) -> None:
        run_command("local resume", name, data_dir=self.data_dir)

    def restart_node(self, name: str) -> None:
        run_command("local restart", name, data_dir=self.data_dir)

    def add_server(self, *, spare: bool = False) -> str:
        """Starts one more server, and returns its name."""
        return run_command("local add-server", data_dir=self.data_dir, spare=spare).strip()

    def stop(self) -> None:
        """Saves the model and stops every node. Does nothing once the cluster has stopped.

        Raises Error if the model is lost, or if saving fails; in that case the cluster keeps running, so call it again.
        """
        result = self._launcher.stop_process()
        if self._launcher.has_ended:
            self._finalizer.detach()
        if result:
            check_exit_code(*result)


def _start_process(command: list[str]) -> subprocess.Popen[str]:
    """Starts `command` from a thread that outlives it: Linux sends the parent-death signal when that thread exits."""
    started: concurrent.futures.Future[subprocess.Popen[str]] = concurrent.futures.Future()

    def run_process() -> None:
        try:
            # In its own session, the cluster survives a Ctrl-C that the caller handles.
            process = subprocess.Popen(
                command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, errors="replace", start_new_session=True
            )
        except Exception as error:
            started.set_exception(error)
        else:
            started.set_result(process)
            process.wait()

    threading.Thread(target=run_process, name="chainps up", daemon=True).start()
    return started.result()


def _read_event(process: subprocess.Popen[str], name: str) -> tuple[dict[str, Any] | None, str]:
    """Returns the next event of that name from `up --json`, or None after its exit, and the log lines before it."""
    assert process.stdout is not None
    log = ""
    for line in process.stdout:
        if not line.startswith("{"):
            log += line
        elif (event := json.loads(line))["event"] == name:
            return event, log
    return None, log


class _Launcher:
    """The process of `chainps up`."""

    def __init__(self, process: subprocess.Popen[str], temporary_directory: Path | None) -> None:
        self.has_ended = False
        self._process = process
        self._temporary_directory = temporary_directory
        self._owner_pid = os.getpid()
        self._lock = threading.RLock()

    def stop_process(self) -> tuple[int, str] | None:
        """Returns the exit code and the remaining output. Does nothing in a forked child, or after the exit."""
        if os.getpid() != self._owner_pid:
            return None
        with self._lock:
            if self.has_ended:
                return None
            self._process.send_signal(signal.SIGINT)  # SIGTERM would cut a long checkpoint short.
            event, log = _read_event(self._process, "stop_failed")
            if event is not None:
                return 1, event["error"]
            assert self._process.stdout is not None
            exit_code = self._process.wait()
            self.has_ended = True
            self._process.stdout.close()
            if self._temporary_directory:
                shutil.rmtree(self._temporary_directory)
            return exit_code, log
