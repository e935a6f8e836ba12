#!/usr/bin/env python3
"""Prints where the time went in a run across machines, from the results of `machine.py`.

Times are in ms from the submit of a block's last set. docs/internals/fleet.md explains the rows.
"""

import argparse
import json
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Sequence
from itertools import accumulate, pairwise
from math import inf
from pathlib import Path
from statistics import fmean
from typing import NamedTuple

from digest import STEP, round_of
from results import Block, Fleet, Hop, quantile, read_json

DATA_FRAGMENTS = {"even": 32, "small": 4, "tiny": 2}
QUORUM = 0.8
QUIET = 0.1
MEMBER_PHASES = ["has k packets", "has recovered it", "has begun its commit", "has it durably"]
PARTS = [
    "direct delay",
    "detour by way of the relays",
    "leader's node",
    "first hop: tunnels, loss, and the relay's check",
    "wait in the relay's queue",
    "relay's send calls",
    "second hop: tunnels, loss and repair",
    "wait for a worker, check and recovery",
    "wait for the ledger and the commit before",
    "write and sync",
    "hand-over to the consumer",
]


class Delivery(NamedTuple):
    """One block at one member."""

    total: float
    slot: int
    node: int
    parts: list[float]


def print_table(head: Sequence[str], rows: Iterable[Sequence[str | float]]) -> None:
    def cell(value: str | float) -> str:
        if isinstance(value, str):
            return value
        digits = 0 if abs(value) >= 20 else 1 if abs(value) >= 2 else 2
        return "never" if value == inf else f"{value:,.{digits}f}"

    print()
    for row in [head, ["---"] * len(head), *rows]:
        print("| " + " | ".join(map(cell, row)) + " |")


def quantiles(values: Iterable[float], shares: Sequence[float] = (0.5, 0.9, 1)) -> list[float]:
    ordered = sorted(values)
    return [quantile(ordered, share) for share in shares]


class Run:
    def __init__(self, fleet: Fleet, left_out: list[str]) -> None:
        self.fleet, self.blocks = fleet, fleet.blocks()
        plan = read_json(next(fleet.folder.rglob("plan.json.xz")))
        self.chain, self.hosts = plan["chain"], len(plan["machines"]["hosts"])
        self.stakes = json.loads(next(fleet.folder.rglob("stakes.json")).read_text())
        self.machines = [it for it in fleet.machines.values() if it.site not in left_out]
        self.sites = {
            node: machine.site
            for machine in fleet.machines.values()
            for node in range(machine.host, plan["honest"], self.hosts)
        }
        self.timed = [node for node, site in self.sites.items() if site not in left_out]

    def leader(self, block: Block) -> int:
        return int(self.chain["leaders"][block.slot - self.chain["slots"]["start"]])

    def direct(self, sender: int, site: str) -> float:
        return self.fleet.direct[self.sites[sender], site]

    def relays(self, block: Block) -> list[Hop]:
        return [hop for hop in block.hops if hop.receivers > 1]

    def leader_sent(self, block: Block) -> float:
        own = (hop.ended for hop in block.hops if hop.node == self.leader(block))
        return min(own, default=block.submitted)

    def earliest(self, block: Block, site: str) -> list[float]:
        """For each of the first six parts: when k fragments would have reached `site`, if from
        then on only the delays between sites had taken time."""
        leader = self.leader(block)

        def kth(leaves: Callable[[Hop], float]) -> float:
            firsts: dict[int, float] = {}
            for hop in self.relays(block):
                if hop.receivers > 0.9 * len(self.sites) or self.sites[hop.node] == site:
                    came = leaves(hop) + self.direct(hop.node, site)
                    firsts[hop.position] = min(came, firsts.get(hop.position, inf))
            times = sorted(firsts.values())[: DATA_FRAGMENTS[self.chain["shapes"]]]
            return max(times, default=block.submitted)

        path = kth(lambda hop: self.direct(leader, self.sites[hop.node]))
        return [
            block.submitted + self.direct(leader, site),
            block.submitted + path,
            self.leader_sent(block) + path,
            kth(lambda hop: hop.queued),
            kth(lambda hop: hop.began),
            kth(lambda hop: (hop.began + hop.ended) / 2),
        ]

    def held(self, block: Block, node: int) -> float:
        return block.members.get(node, [inf])[-1]

    def quorum(self, times: dict[int, float]) -> float:
        order = sorted(times, key=times.__getitem__)
        needed = QUORUM * sum(self.stakes[node] for node in order)
        sums = accumulate(self.stakes[node] for node in order)
        return next(times[node] for node, has in zip(order, sums, strict=True) if has >= needed)

    def print_phases(self, blocks: list[Block]) -> None:
        rows: dict[str, list[list[float]]] = defaultdict(list)
        for block in blocks:
            relays, leader = self.relays(block), self.leader(block)
            members = [block.members.get(node, [inf] * 5) for node in self.timed]
            phases = {
                "The leader's node has sent it": [self.leader_sent(block)],
                "A relay has its fragment": [hop.queued for hop in relays],
                "A relay has begun to send": [hop.began for hop in relays],
                "A relay has sent to all": [hop.ended for hop in relays],
            }
            for at, name in enumerate(MEMBER_PHASES):
                phases[f"A member {name}"] = [times[at] for times in members]
            phases["Its consumer holds it"] = [times[-1] for times in members]
            direct = (self.direct(leader, self.sites[node]) for node in self.timed)
            phases["The direct delay"] = [block.submitted + delay for delay in direct]
            for name, times in phases.items():
                rows[name].append([time - block.submitted for time in quantiles(times)])
        head = ["Phase: median block; slowest 1%", "50%", "90%", "The last"]
        print_table(head, ([name, *map(pair, zip(*it, strict=True))] for name, it in rows.items()))

    def print_quorum(self, blocks: list[Block]) -> None:
        rounds: dict[int, list[Block]] = defaultdict(list)
        for block in blocks:
            rounds[round_of(self.chain, block.slot)].append(block)
        real, least = [], []
        for seats in rounds.values():
            submitted = max(it.submitted for it in seats)
            held = {node: max(self.held(it, node) for it in seats) for node in self.timed}
            direct = {
                site: max(it.submitted + self.direct(self.leader(it), site) for it in seats)
                for site in set(self.sites.values())
            }
            real.append(self.quorum(held) - submitted)
            least.append(self.quorum({it: direct[self.sites[it]] for it in held}) - submitted)
        excess = [a - b for a, b in zip(real, least, strict=True)]
        print(f"\nTime to quorum of {len(real)} rounds, p50; p99: {pair(real)}.", end=" ")
        print(f"With direct delays: {pair(least)}. Excess: {pair(excess)}.")

    def deliveries(self, blocks: list[Block]) -> list[Delivery]:
        found = []
        for block in blocks:
            earliest = {site: self.earliest(block, site) for site in set(self.sites.values())}
            for node in self.timed:
                if (times := block.members.get(node)) and node != self.leader(block):
                    # A member that came early in the relays' order did not wait for all of a part.
                    before = [min(time, times[0]) for time in earliest[self.sites[node]]]
                    parts = [b - a for a, b in pairwise([block.submitted, *before, *times])]
                    found.append(Delivery(times[-1] - block.submitted, block.slot, node, parts))
        return sorted(found, key=lambda it: it.total - it.parts[0])

    def print_parts(self, blocks: list[Block], quiet: set[int]) -> None:
        found = self.deliveries(blocks)
        owed = sum(node != self.leader(block) for block in blocks for node in self.timed)
        excess = (it.total - it.parts[0] for it in found)
        print(f"\n{len(found):,} of {owed:,} deliveries came as ranges.", end=" ")
        print(f"p50; p99: {pair(it.total for it in found)}. Excess: {pair(excess)}.")
        leaders = {block.slot: block.host for block in blocks}
        between = [it for it in found if {it.node % self.hosts, leaders[it.slot]} <= quiet]
        print(
            f"Among the {len(quiet)} machines with under {QUIET:.0%} of their time stolen:", end=" "
        )
        print(f"{pair(it.total - it.parts[0] for it in between)}.")
        cuts = [(0, 0.9), (0.45, 0.55), (0.9, 0.99), (0.99, 1)]
        groups = [found[int(len(found) * low) : int(len(found) * high)] for low, high in cuts]
        if not all(groups):
            return
        rows: list[list[str | float]] = [
            [name, *(fmean(it.parts[at] for it in group) for group in groups)]
            for at, name in enumerate(PARTS)
        ]
        rows.append(["in all", *(fmean(it.total for it in group) for group in groups)])
        head = ["Mean time, by excess", "Up to 90%", "Typical", "90 to 99%", "Slowest 1%"]
        print_table(head, rows)
        print("\nThe slowest 1%:")
        for name, key in {
            "largest part": lambda it: max(zip(it.parts[1:], PARTS[1:], strict=True))[1],
            "slot": lambda it: it.slot,
            "machine": lambda it: it.node % self.hosts,
            "site": lambda it: self.sites[it.node],
            "tenth by stake": lambda it: 1 + it.node * 10 // len(self.stakes),
        }.items():
            most = Counter(map(key, groups[-1])).most_common(5)
            print(f"- by {name}:", "; ".join(f"{it} {n / len(groups[-1]):.0%}" for it, n in most))

    def print_costs(self, begin: int, end: int, device: str) -> None:
        led = (it for machine in self.fleet.machines.values() for it in machine.notes["sizes"])
        sizes = [size for _, size, steps in led if begin <= steps * STEP / 1e6 < end]
        sent = sum(it.used(begin, end)[f"link {device} bytes out"] for it in self.machines)
        cost = sent * (end - begin) / max(1, sum(sizes) * (len(self.timed) - 1))
        print(f"\n{len(sizes)} blocks of {fmean(sizes or [0]):,.0f} bytes. Cost: {cost:.2f}.")
        counted = [found for it in self.machines if (found := it.counted(begin, end))]
        node_seconds = len(counted) * len(self.sites) / self.hosts * (end - begin)
        sums: dict[str, float] = defaultdict(float)
        for name, value in (it for found in counted for it in found.items()):
            sums[name] += value / node_seconds
        rates = [(name, it) for name, it in sorted(sums.items()) if "_total" in name and it > 0.005]
        print_table(["A member, each second", "Mean"], rates)


def pair(values: Iterable[float]) -> str:
    found = quantiles(values, (0.5, 0.99))
    return "; ".join("never" if it == inf else f"{it:,.{int(abs(it) < 20)}f}" for it in found)


def print_machines(fleet: Fleet, begin: int, end: int) -> None:
    used = [machine.used(begin, end) for machine in fleet.machines.values()]
    names = sorted({name for it in used for name in it})
    rows = {name: quantiles(it[name] for it in used) for name in names}
    head = ["A machine, each second; times in ms", "Median", "90%", "Most"]
    print_table(head, ([name, *it] for name, it in rows.items() if it[1] >= 5 or it[2] >= 100))
    print(f"\nA small datagram, less the direct delay: {pair(fleet.added_delays(begin, end))} ms.")


def print_links(fleet: Fleet, device: str) -> None:
    first, rows = fleet.machines[0].notes, []
    for sender in sorted(fleet.machines.values(), key=lambda it: it.host):
        for began, took in sender.notes.get("burst", []):
            delays = [
                to.time(start + after) - sender.time(start) - fleet.direct[sender.site, to.site]
                for to in fleet.machines.values()
                for start, after in to.notes["heard"]
                if abs(start - began) < 10_000
            ]
            came = f"{len(delays) / first['members']:.1%}"
            rows.append([str(sender.host), took / 1000, came, *quantiles(delays)])
    print_table(["Burst from host", "Its calls took", "Came", "50%", "90%", "The last"], rows)
    rows = []
    for begin, seconds, rate in first["load"]:
        used = [it.used(begin, begin + seconds) for it in fleet.machines.values()]
        names = [f"link {device} packets out", f"link {device} packets in", "idle"]
        medians = [quantile((it[name] for it in used), 0.5) for name in names]
        rows.append([rate, *medians, pair(fleet.added_delays(begin, begin + seconds))])
    print_table(["Packets a second", "Sent", "Received", "Idle, ms", "Added delay"], rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="holds the results of all machines")
    parser.add_argument("spans", nargs="*", metavar="FROM..TO", help="in seconds; none for `links`")
    parser.add_argument("--device", required=True, help="the link between the machines")
    parser.add_argument("--without", nargs="+", default=[], metavar="SITE", help="is not timed")
    args = parser.parse_args()
    fleet = Fleet(args.folder)
    offsets = [abs(it.offset) / 1000 for it in fleet.machines.values()]
    print(f"{len(offsets)} machines. Their clocks were corrected by up to {max(offsets):.1f} ms.")
    print_table(
        ["From", "To", "Direct delay"], [(*it, ms) for it, ms in sorted(fleet.direct.items())]
    )
    if not args.spans:
        return print_links(fleet, args.device)
    run = Run(fleet, args.without)
    for span in args.spans:
        begin, end = map(int, span.split(".."))
        blocks = [it for it in run.blocks if begin <= it.submitted / 1000 < end]
        print(f"\n## Seconds {begin} to {end}, with {len(blocks)} blocks timed")
        run.print_phases(blocks)
        run.print_quorum(blocks)
        quiet = {it.host for it in run.machines if it.stolen(begin, end) < QUIET}
        run.print_parts(blocks, quiet)
        print_machines(fleet, begin, end)
        run.print_costs(begin, end, args.device)


if __name__ == "__main__":
    main()
