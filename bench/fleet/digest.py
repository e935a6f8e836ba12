"""Reduces one machine's stamps, which are those of crates/stamps, to a few times for each block."""

import struct
from bisect import bisect_left
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import Any

SENT, READ, RECOVERED, SEQUENCED, SUBMITTED, DURABLE, HANDED, HELD = range(1, 9)
ARRIVED, RELAY_QUEUED, RELAY_BEGAN, RELAY_ENDED, LED = range(9, 14)
RECORD = struct.Struct("4Q")
INDEX = (1 << 32) - 1
FRAGMENT = (1 << 40) - 1
# Times are kept in steps of this many microseconds, since the machine's first slot began.
STEP = 100

# For each stage, the two keys and the time of each stamp.
Stamps = dict[int, list[tuple[int, int, int]]]


def round_of(chain: dict[str, Any], slot: int) -> int:
    """The number of the round that has `slot`, on the `chain` of a testnet's plan."""
    change, seats = int(chain["seats"].get("from", 0)), int(chain["seats"]["count"])
    return min(slot, change) + max(0, slot - change) // seats


def read_stamps(path: Path, start: int) -> Stamps:
    stamps: Stamps = defaultdict(list)
    for stage, key, index, nanos in RECORD.iter_unpack(path.read_bytes()):
        if stage == 0:
            break
        stamps[stage].append((key, index, (nanos // 1000 - start) // STEP))
    return stamps


def first_times(stamps: list[tuple[int, int, int]]) -> dict[tuple[int, int], int]:
    return {(key, index): time for key, index, time in reversed(stamps)}


def through_node(stamps: Stamps) -> dict[tuple[int, int], list[int]]:
    """For each set: when it was recovered, and when its commit was laid out and was durable."""
    recovered, durable = first_times(stamps[RECOVERED]), first_times(stamps[DURABLE])
    commits = [(time, position) for position, _, time in stamps[SUBMITTED]]
    times = {}
    for key, sequenced in first_times(stamps[SEQUENCED]).items():
        for submitted, position in commits[(at := bisect_left(commits, (sequenced,))) : at + 1]:
            if (position, 0) in durable:
                # A set that is fetched whole is not recovered.
                times[key] = [recovered.get(key, sequenced), submitted, durable[position, 0]]
    return times


def hops(stamps: Stamps, is_wanted: Callable[[int], bool]) -> list[list[int]]:
    """For each send of a fragment: slot, index, position, receivers, queued, began and ended."""
    queued = first_times(stamps[RELAY_QUEUED])
    ends = [time for _, _, time in stamps[RELAY_ENDED]]
    found = []
    for slot, key, began in stamps[RELAY_BEGAN]:
        if is_wanted(slot) and (at := bisect_left(ends, began)) < len(ends):
            times = [queued.get((slot, key & FRAGMENT), began), began, ends[at]]
            found.append([slot, key & INDEX, (key & FRAGMENT) >> 32, key >> 40, *times])
    return found


def digest(
    folder: Path, nodes: dict[int, int], start: int, is_wanted: Callable[[int], bool]
) -> dict[str, Any]:
    """`nodes` gives the node of each process. Any other process is the testnet."""
    in_node: dict[int, dict[tuple[int, int], list[int]]] = defaultdict(dict)
    testnet: Stamps = defaultdict(list)
    sends: dict[int, list[list[int]]] = defaultdict(list)
    for path in sorted(folder.iterdir(), key=lambda it: it.stat().st_mtime):
        stamps = read_stamps(path, start)
        if (node := nodes.get(int(path.name))) is not None:
            in_node[node] = through_node(stamps) | in_node[node]
            sends[node] += hops(stamps, is_wanted)
        else:
            for stage in (SENT, HELD, ARRIVED, LED):
                testnet[stage] += stamps[stage]

    # A block is past a stage once all its sets are.
    blocks: dict[tuple[int, int], list[int]] = {}
    arrived = first_times(testnet[ARRIVED])
    for (slot, key), held in first_times(testnet[HELD]).items():
        node, index = key >> 32, key & INDEX
        # Of a node without stamps, such as an older release, only the two ends are known.
        times = in_node[node].get((slot, index)) if in_node[node] else [arrived[slot, key]] * 3
        if is_wanted(slot) and times:
            own = [index, arrived[slot, key], *times, held]
            blocks[node, slot] = list(map(max, own, blocks.get((node, slot), own)))
    last_sets = {slot: [index, time] for slot, index, time in testnet[SENT] if is_wanted(slot)}
    rows = [[*key, index, *steps(times)] for key, (index, *times) in sorted(blocks.items())]
    last = {slot: index for _, slot, index, *_ in sorted(rows, key=lambda row: row[2])}
    return {
        # Slot, bytes and time of every block that was led from here.
        "sizes": testnet[LED],
        # Slot: the index of its last set, and when the host submitted that.
        "led": last_sets,
        # Node, slot, last set held; then arrived, recovered, laid out, durable and held, as steps.
        "blocks": columns(rows),
        # Node, slot, position, receivers; then queued, began and ended, as steps. Last sets only.
        "hops": columns(
            [
                [node, slot, position, receivers, *steps(times)]
                for node, found in sends.items()
                for slot, index, position, receivers, *times in found
                if index == last.get(slot)
            ]
        ),
    }


def steps(values: list[int]) -> list[int]:
    """Each value less the one before it, which compresses better. `accumulate` undoes it."""
    return [value - before for before, value in zip([0, *values], values, strict=False)]


def columns(rows: list[list[int]]) -> list[list[int]]:
    """Turns rows into columns. Those that mostly rise are kept as steps."""
    return [
        steps(list(column)) if at < 5 else list(column)
        for at, column in enumerate(zip(*rows, strict=True))
    ]
