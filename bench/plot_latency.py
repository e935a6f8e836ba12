#!/usr/bin/env python3
"""Plots p99 latency against load, beside the floor. Needs matplotlib.

    bench/plot_latency.py bench/latency.csv docs/latency.svg

The table has a row for each run. A p99 of `inf` means that the run lost blocks.
"""

import argparse
import csv
import math
from dataclasses import dataclass
from pathlib import Path
from statistics import median

from matplotlib import pyplot
from matplotlib.axes import Axes
from matplotlib.ticker import LogLocator, NullFormatter, StrMethodFormatter

FLOOR = "floor"


@dataclass
class Run:
    build: str
    is_steady: bool
    kpackets: float
    p99_ms: float


def read(path: Path) -> list[Run]:
    with path.open() as file:
        return [
            Run(row["build"], row["shape"] == "steady", int(row["kpackets"]), float(row["p99_ms"]))
            for row in csv.DictReader(file)
        ]


def plot_build(axes: Axes, build: str, runs: list[Run]) -> None:
    """A dot for each run, and a line through the medians of the steady loads."""
    steady = [run for run in runs if run.is_steady]
    rates = sorted({run.kpackets for run in steady})
    medians = [median(run.p99_ms for run in steady if run.kpackets == rate) for rate in rates]
    color = axes.plot(rates, medians, label=build)[0].get_color()
    top = axes.get_xaxis_transform()
    for run in runs:
        if math.isinf(run.p99_ms):
            axes.plot(run.kpackets, 1, "x", color=color, transform=top, clip_on=False)
        else:
            fill = color if run.is_steady else "none"
            axes.plot(run.kpackets, run.p99_ms, "o", color=color, mfc=fill, markersize=4)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("table", type=Path, metavar="CSV")
    parser.add_argument("out", type=Path, metavar="FILE")
    args = parser.parse_args()
    runs = read(args.table)
    # A fixed salt and no date give the same file for the same table.
    pyplot.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "keelway"})
    figure, axes = pyplot.subplots(figsize=(7, 3.6), layout="constrained")
    for build in sorted({run.build for run in runs} - {FLOOR}, reverse=True):
        plot_build(axes, build, [run for run in runs if run.build == build])
    floor = median(run.p99_ms for run in runs if run.build == FLOOR)
    axes.axhline(floor, color="0.4", linestyle="--", label="the floor, at full load")
    axes.set(xlabel="Thousands of packets a second", ylabel="Delivery latency at p99, ms")
    axes.set(yscale="log", xlim=(0, None))
    axes.yaxis.set_major_locator(LogLocator(subs=(1, 2, 5)))
    axes.yaxis.set_major_formatter(StrMethodFormatter("{x:g}"))
    axes.yaxis.set_minor_formatter(NullFormatter())
    figure.legend(loc="outside upper center", ncols=3, frameon=False)
    figure.savefig(args.out, metadata={"Date": None})


if __name__ == "__main__":
    main()
