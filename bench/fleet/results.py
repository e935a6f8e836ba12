"""Reads what `machine.py` left, and puts all times on host 0's clock, in ms from the first slot."""

import json
import lzma
from collections import defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from itertools import accumulate
from math import inf
from pathlib import Path
from statistics import linear_regression
from typing import Any, NamedTuple

from digest import STEP
from echo import Ping


def quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[min(int(len(ordered) * share), len(ordered) - 1)] if ordered else inf


def read_json(path: Path) -> Any:  # noqa: ANN401
    return json.loads(lzma.decompress(path.read_bytes()))


class Machine:
    def __init__(self, path: Path) -> None:
        self.notes: dict[str, Any] = read_json(path)
        self.host: int = self.notes["host"]
        self.site: str = self.notes["site"]
        self.pings = [
            Ping(host, sent, *(sent + it for it in rest))
            for host, sent, *rest in self.notes["ping"]
        ]
        # Clocks drift, so the offset to host 0 is a line through the quickest round trips.
        trips = sorted((it for it in self.pings if it.host == 0), key=lambda it: it.round_trip)
        best = trips[: max(6, len(trips) // 5)]
        line = linear_regression([it.sent for it in best], [it.offset for it in best])
        self.drift, self.offset = line

    def time(self, micros: float) -> float:
        return (micros + self.offset + self.drift * micros) / 1000

    def rows(self, name: str, keys: int) -> Iterator[tuple[tuple[int, ...], list[float]]]:
        """Undoes `digest.columns`. Each row has so many keys, and then times."""
        columns = [accumulate(it) if at < 5 else it for at, it in enumerate(self.notes[name])]
        for row in zip(*columns, strict=True):
            yield row[:keys], [self.time(steps * STEP) for steps in accumulate(row[keys:])]

    def used(self, begin: float, end: float) -> dict[str, float]:
        """Each count of `usage.py` for one second, between these seconds."""
        samples = [used for second, used in self.notes["usage"] if begin < second <= end]
        sums: dict[str, float] = defaultdict(float)
        for used in samples:
            for name, value in used.items():
                sums[name] += value / (end - begin)
        return sums

    def stolen(self, begin: float, end: float) -> float:
        """The share of its cores' time that the hypervisor took."""
        return self.used(begin, end)["steal"] / 1000 / int(self.notes["cores"])

    def counted(self, begin: float, end: float) -> dict[str, float]:
        """How much the nodes' metrics rose between these seconds, if all nodes answered at both."""
        found = dict(self.notes["metrics"])
        before, after = found.get(begin, {}), found.get(end, {})
        if not before.get("nodes") or before["nodes"] != after.get("nodes"):
            return {}
        return {name: value - before.get(name, 0) for name, value in after.items()}


class Hop(NamedTuple):
    """One node's send of one fragment of a block's last set."""

    node: int
    position: int
    receivers: int
    queued: float
    began: float
    ended: float


@dataclass
class Block:
    slot: int
    host: int
    last_set: int
    submitted: float
    hops: list[Hop] = field(default_factory=list)
    # For each member: when the block had arrived, and was recovered, laid out, durable and held.
    members: dict[int, list[float]] = field(default_factory=dict)


class Fleet:
    def __init__(self, folder: Path) -> None:
        self.folder = folder
        found = map(Machine, folder.rglob("host*.json.xz"))
        self.machines = {machine.host: machine for machine in found}
        trips: dict[tuple[str, str], list[float]] = defaultdict(list)
        for machine, ping in self.pings(-inf, inf):
            trips[machine.site, self.machines[ping.host].site].append(ping.round_trip / 2000)
        # From one site to another, on an idle network.
        self.direct = defaultdict(float, {pair: quantile(it, 0.02) for pair, it in trips.items()})

    def pings(self, begin: float, end: float) -> Iterator[tuple[Machine, Ping]]:
        for machine in self.machines.values():
            for ping in machine.pings:
                is_other = ping.host != machine.host and ping.host in self.machines
                if is_other and begin <= ping.sent / 1e6 < end:
                    yield machine, ping

    def added_delays(self, begin: float, end: float) -> list[float]:
        """What small datagrams took in these seconds, less the direct delay."""
        return [
            to.time(ping.received) - at.time(ping.sent) - self.direct[at.site, to.site]
            for at, ping in self.pings(begin, end)
            if (to := self.machines[ping.host]).host != 0
        ]

    def blocks(self) -> list[Block]:
        blocks = {
            int(slot): Block(int(slot), machine.host, index, machine.time(steps * STEP))
            for machine in self.machines.values()
            for slot, (index, steps) in machine.notes["led"].items()
        }
        for machine in self.machines.values():
            for (node, slot, index), times in machine.rows("blocks", 3):
                if slot in blocks and index == blocks[slot].last_set:
                    blocks[slot].members[node] = times
            for (node, slot, position, receivers), times in machine.rows("hops", 4):
                if slot in blocks:
                    blocks[slot].hops.append(Hop(node, position, receivers, *times))
        return [blocks[slot] for slot in sorted(blocks)]
