"""Plots push latency around the first fault of a `chainps bench` report."""

import argparse
import json
from pathlib import Path

from matplotlib import pyplot

SECONDS_BEFORE_FAULT = 2
SECONDS_AFTER_FAULT = 4


def plot_latency(report_file: Path, output_file: Path) -> None:
    report = json.loads(report_file.read_text())
    timeline, fault = report["timeline"], report["faults"][0]
    pyplot.rcParams.update({"svg.fonttype": "none", "axes.spines.top": False, "axes.spines.right": False})
    figure, axes = pyplot.subplots(figsize=(7, 2.6), layout="constrained")
    for percentile in ("p99", "p50"):
        latencies_ms = timeline["push_ms"][percentile]
        times_s = [index * timeline["period_ms"] / 1000 - fault["at_s"] for index in range(len(latencies_ms))]
        axes.step(times_s, latencies_ms, where="post", label=percentile)
    axes.axvspan(0, fault["repair_s"], color="0.9", zorder=0, label="repair")
    axes.set_xlim(-SECONDS_BEFORE_FAULT, SECONDS_AFTER_FAULT)
    axes.set_ylim(bottom=0)
    axes.set_xlabel(f"Seconds since the fault ({fault['action']} of a chain's {fault['target']})")
    axes.set_ylabel("Push latency, ms")
    axes.legend(loc="upper right", frameon=False)
    figure.savefig(output_file)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("report_file", type=Path)
    parser.add_argument("output_file", type=Path)
    plot_latency(**vars(parser.parse_args()))
