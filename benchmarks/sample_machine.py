"""Prints a JSON line twice a second that says how this machine has spent its time. time_table.py reads the lines.

Run it on each machine of a cluster, for as long as the cluster runs. It needs only the standard library and `ss`.
"""

import json
import os
import re
import statistics
import subprocess
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path
from typing import Any

INTERVAL_S = 0.5
SAMPLES_PER_SOCKET_SURVEY = 10
# Printing 60,000 sockets takes a core for seconds. The filter selects about 3% of the ephemeral ports.
MAX_SURVEYED_SOCKET_COUNT = 10_000
SAMPLED_PORTS = "( sport gt :60000 or dport gt :60000 )"
MEASURED_PROGRAMS = {"chainps", "message_probe"}
TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]


def read_machine_counters() -> Counter[str]:
    ticks = map(int, Path("/proc/stat").read_text().split()[1:9])
    counters = Counter(
        {state: count * 1000 // TICKS_PER_SECOND for state, count in zip(CPU_STATES, ticks, strict=True)}
    )
    for name, *fields in map(str.split, Path("/proc/net/dev").read_text().splitlines()[2:]):
        if name != "lo:":
            for label, index in {"rx_bytes": 0, "rx_packets": 1, "tx_bytes": 8, "tx_packets": 9}.items():
                counters[f"{name}{label}"] = int(fields[index])
    for path in Path("/sys/block").glob("[nsvx]*/stat"):
        fields = path.read_text().split()
        counters.update(disk_written_bytes=int(fields[6]) * 512, disk_busy=int(fields[9]))
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line[:4] == "Tcp:")
    counters["retransmissions"] = int(values[names.index("RetransSegs")])
    return counters


def read_thread_counters() -> dict[str, tuple[str, list[int]]]:
    """Returns each thread's program, and its user, kernel, running and runnable milliseconds."""
    threads = {}
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):  # The process has exited.
            program = (process / "exe").readlink().name
            for directory in (process / "task").iterdir():
                ticks = (directory / "stat").read_text().rpartition(")")[2].split()[11:13]
                nanoseconds = (directory / "schedstat").read_text().split()[:2]
                times = [int(count) * 1000 // TICKS_PER_SECOND for count in ticks]
                threads[directory.name] = (program, times + [int(count) // 10**6 for count in nanoseconds])
    return threads


def survey_sockets() -> dict[str, Any]:
    """Returns the median round trip, and the peer, round trip and send queue of the connections that sent most."""
    socket_counts = "".join(path.read_text() for path in Path("/proc/net").glob("sockstat*"))
    connection_count = sum(map(int, re.findall(r"TCP6?: inuse (\d+)", socket_counts)))
    port_filter = SAMPLED_PORTS if connection_count > MAX_SURVEYED_SOCKET_COUNT else ""
    text = subprocess.check_output(["ss", "-tinHO", "state", "established", *port_filter.split()], text=True)
    pattern = r"^\d+ +(\d+) +\S+ +(\S+):\d+ .* rtt:([\d.]+).* bytes_sent:(\d+)"
    active_lines = [line for line in text.splitlines() if not re.search(r"lastsnd:\d{4}", line)]
    rows = re.findall(pattern, "\n".join(active_lines), re.MULTILINE)
    rows.sort(key=lambda row: -int(row[3]))
    return {
        "connection_count": connection_count,
        "round_trip_ms": statistics.median(float(row[2]) for row in rows) if rows else None,
        "links": [[peer, float(round_trip), int(queued)] for queued, peer, round_trip, _ in rows[:3]],
    }


def main() -> None:
    machine, threads = read_machine_counters(), read_thread_counters()
    for index in range(1, 2**63):
        time.sleep(INTERVAL_S - time.time() % INTERVAL_S)
        previous_machine, machine = machine, read_machine_counters()
        previous_threads, threads = threads, read_thread_counters()
        sample = machine - previous_machine  # Times are in milliseconds, and zeros are omitted.
        for thread, (program, times) in threads.items():
            previous_times = previous_threads.get(thread, (program, [0] * 4))[1]
            user, kernel, running, runnable = (new - old for new, old in zip(times, previous_times, strict=True))
            owner = "own" if program in MEASURED_PROGRAMS else "other"
            sample.update({f"{owner}_user": user, f"{owner}_kernel": kernel, f"{owner}_runnable": runnable})
            sample[f"{owner}_busiest"] = max(sample[f"{owner}_busiest"], running)
        sockets = survey_sockets() if index % SAMPLES_PER_SOCKET_SURVEY == 0 else {}
        print(json.dumps({"time_s": round(time.time(), 3), **+sample, **sockets}, separators=(",", ":")), flush=True)


if __name__ == "__main__":
    main()
