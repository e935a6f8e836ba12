"""What a machine and its nodes have used, from /proc and the nodes' metrics."""

import os
import re
import urllib.request
from collections import Counter
from contextlib import suppress
from pathlib import Path

PROC = Path("/proc")
CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
TICK_MS = 1000 // os.sysconf("SC_CLK_TCK")


class Usage:
    """Times are in milliseconds, summed over cores or threads."""

    def __init__(self) -> None:
        # The number of the node that each process runs.
        self.nodes: dict[int, int] = {}
        self.last: dict[tuple[str, int], int] = {}
        self.since_last()

    def since_last(self) -> dict[str, int]:
        totals = {(name, 0): value for name, value in machine_totals().items()}
        for pid in filter(str.isdigit, os.listdir(PROC)):
            # It may end at any moment.
            with suppress(OSError):
                totals |= self.thread_totals(int(pid))
        used: Counter[str] = Counter()
        for key, total in totals.items():
            used[key[0]] += total - self.last.get(key, 0)
        self.last = totals
        return {name: value for name, value in used.items() if value > 0}

    def thread_totals(self, pid: int) -> dict[tuple[str, int], int]:
        """Each thread's time on a core, and its wait for one, under the name of its group."""
        process = PROC / str(pid)
        command = (process / "cmdline").read_bytes()
        if node := re.search(rb"\0--data-dir\0[^\0]*/node-(\d+)\0", command):
            self.nodes[pid] = int(node[1])
        if b"\0testnet\0" in command and not node or pid == os.getpid():
            group = "rig"
        else:
            group = f"other {read(process / 'comm').strip()}" if command else "kernel"
        totals = {}
        for thread in (process / "task").iterdir():
            if node:
                group = "node " + re.sub(r"^kw-|-\d+$", "", read(thread / "comm").strip())
            running, waiting, _ = read(thread / "schedstat").split()
            totals[f"cpu {group}", int(thread.name)] = int(running) // 1_000_000
            totals[f"queued {group}", int(thread.name)] = int(waiting) // 1_000_000
        return totals


def read(path: Path) -> str:
    return path.read_bytes().decode(errors="replace")


def machine_totals() -> dict[str, int]:
    ticks = read(PROC / "stat").split()[1:]
    totals = Counter({state: int(ticks[at]) * TICK_MS for at, state in enumerate(CPU_STATES)})
    for line in read(PROC / "diskstats").splitlines():
        _, _, disk, *counts = line.split()
        if Path("/sys/block", disk).exists():
            totals[f"disk {disk} writes"] = int(counts[4])
            totals[f"disk {disk} bytes"] = int(counts[6]) * 512
            totals[f"disk {disk} busy"] = int(counts[9])
    for line in read(PROC / "net/dev").splitlines()[2:]:
        device, *counts = line.replace(":", " ").split()
        for name, at in [("packets in", 1), ("bytes out", 8), ("packets out", 9), ("drops", 11)]:
            totals[f"link {device} {name}"] = int(counts[at])
    lines = [line.split() for line in read(PROC / "net/snmp").splitlines()]
    for names, values in zip(lines[::2], lines[1::2], strict=True):
        for name in {"RcvbufErrors", "SndbufErrors", "RetransSegs", "OutSegs"} & set(names):
            totals[f"{names[0]} {name}"] += int(values[names.index(name)])
    return totals


def metrics(ports: range) -> dict[str, float]:
    """The sums over the nodes that answer, whose number is under `nodes`."""
    sums: dict[str, float] = {"nodes": 0}
    for port in ports:
        with (
            suppress(OSError),
            urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics", None, 2) as page,
        ):
            for name, value in re.findall(r"^keelway_(\S+) (\S+)$", page.read().decode(), re.M):
                if not re.search(r"_bucket|source=|identity=", name) and float(value):
                    sums[name] = sums.get(name, 0) + float(value)
            sums["nodes"] += 1
    return {name: round(value, 2) for name, value in sums.items()}
