#!/usr/bin/env python3
"""Plots the tables that `keelway testnet --csv DIR` writes. Needs matplotlib.

bench/plot.py DIR spread.svg --fault 180..190:'Power cut'
"""

import argparse
import csv
import math
from pathlib import Path

from matplotlib import pyplot
from matplotlib.axes import Axes
from matplotlib.ticker import LogLocator, NullFormatter, ScalarFormatter

DELIVERY_TARGET_MS = 50


def read(path: Path) -> list[dict[str, float]]:
    with path.open() as file:
        rows = csv.DictReader(file)
        return [{name: float(cell or "nan") for name, cell in row.items()} for row in rows]


def fault(text: str) -> tuple[float, float, str]:
    span, name = text.split(":", 1)
    start, end = span.split("..")
    return float(start), float(end), name


def plot_spread(axes: Axes, tables: Path, faults: list[tuple[float, float, str]]) -> None:
    blocks = read(tables / "blocks.csv")
    seconds = [block["second"] for block in blocks]
    for column, label in [("to_all_ms", "all nodes"), ("to_half_ms", "half of the nodes")]:
        axes.plot(seconds, [block[column] for block in blocks], ".", markersize=2, label=label)
    never = [block["second"] for block in blocks if math.isinf(block["to_all_ms"])]
    if never:
        top = axes.get_xaxis_transform()
        axes.plot(never, [1] * len(never), "rx", transform=top, clip_on=False, label="never")
    for start, end, name in faults:
        axes.axvspan(start, end, color="0.9", zorder=0)
        place = axes.get_xaxis_transform()
        axes.text(start, 0.98, name, transform=place, rotation=90, va="top", fontsize=8)
    axes.set(title="Spread of each block among the nodes that are up", yscale="log")
    axes.set(xlabel="Second of the run", ylabel="ms from the leader's last send")
    axes.legend(loc="lower left", markerscale=4, ncols=3)


def plot_delivery(axes: Axes, tables: Path) -> None:
    nodes = read(tables / "nodes.csv")
    nodes = [node for node in nodes if node["faults"] == 0] or nodes
    for column, label in [("p99_ms", "delivery"), ("sync_p99_ms", "disk sync")]:
        values = sorted(node[column] for node in nodes if not math.isnan(node[column]))
        shares = [100 * (rank + 1) / len(values) for rank in range(len(values))]
        axes.step(shares, values, label=label)
    axes.axhline(DELIVERY_TARGET_MS, color="0.4", linestyle=":", label="target")
    axes.set(title="p99 of each undisturbed node", yscale="log")
    axes.set(xlabel="Percent of nodes", ylabel="ms")
    axes.legend(loc="lower right", frameon=False)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("tables", type=Path, metavar="DIR")
    parser.add_argument("out", type=Path, metavar="FILE")
    parser.add_argument("--fault", type=fault, action="append", default=[], metavar="FROM..TO:NAME")
    args = parser.parse_args()
    pyplot.rcParams["svg.fonttype"] = "none"
    figure, (left, right) = pyplot.subplots(
        1, 2, figsize=(10, 4), width_ratios=[2, 1], layout="constrained"
    )
    plot_spread(left, args.tables, args.fault)
    plot_delivery(right, args.tables)
    for axes in (left, right):
        axes.yaxis.set_major_locator(LogLocator(subs=(1, 3)))
        axes.yaxis.set_major_formatter(ScalarFormatter())
        axes.yaxis.set_minor_formatter(NullFormatter())
    figure.savefig(args.out)


if __name__ == "__main__":
    main()
