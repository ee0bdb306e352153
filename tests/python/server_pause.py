"""Makes a timeout certain."""

import contextlib
import os
import signal
import time
from pathlib import Path


@contextlib.contextmanager
def pause_servers(cluster):
    pids = [server["pid"] for server in cluster.get_status()["servers"]]
    try:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        for pid in pids:
            while any("T (stopped)" not in file.read_text() for file in Path(f"/proc/{pid}/task").glob("*/status")):
                time.sleep(0.001)
        yield
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)
