"""A member with the least memory takes large blocks while its disk hangs or is full. Its early
followers are the command, the Python example, one that is paused, and one that may fail over.

  fault=hang|full log=64 (MiB) k=32 sets=100

Exit 1 if it passes `memory-limit` or `log-limit`, a `block` comes before its sync, a follower
does not fail over, or one lacks a block or gets a wrong one in the end. Needs root.
"""

import asyncio
import collections
import re
import signal
import subprocess
import sys
from pathlib import Path

from rigs.basics import now, opt, sleep, within
from rigs.big_blocks import Big
from rigs.chains import leaders
from rigs.cluster import main
from rigs.disks import Drive, fill_disk, free_disk
from rigs.records import Recorder

EXAMPLE = Path(__file__).resolve().parents[3] / "examples/python/follow.py"
LOG_MIB, MEMORY_MIB, K = opt("log", 64), opt("memory", 253), opt("k", 32)


async def lead(net, nodes, slots):
    for slot in slots:
        net.head = Big(net.leader[slot], slot, net.head, opt("sets", 100), k=K)
        net.versions[slot].append(net.head)
        await net.at(slot)
        net.head.made = now()
        for one in net.head.sets:
            net.send(one.fragments[K // 2 : K // 2 + K], nodes)
            await sleep(0)
        net.head.forget()


async def case(net):
    leaders(net)
    node, peer = net.members(2)
    node.flags = dict(log_limit=f"{LOG_MIB}MiB", memory_limit=f"{MEMORY_MIB}MiB")
    peer.flags = dict(log_limit="512MiB")
    net.versions, faults, is_hung = (
        collections.defaultdict(list),
        [],
        opt("fault", "hang") == "hang",
    )
    with Drive(node, 2 * LOG_MIB + 32) as drive:
        await net.start([node, peer])
        slots = range(net.tip() + 3, net.tip() + 3 + opt("slots", 50))
        words = "follow", "--early", "--from-slot", slots[0]
        early, paused = (Recorder(net, it, [node], *words) for it in ("early", "paused"))
        moving = Recorder(net, "moving", [node, peer], *words)
        printed = net.folder / "printed"
        example = [sys.executable, EXAMPLE, str(slots[0]), node.data]
        python = subprocess.Popen(example, stdout=printed.open("w"))
        leading, peak = asyncio.ensure_future(lead(net, [node, peer], slots)), 0

        async def watch():
            nonlocal peak
            while True:
                du = await asyncio.to_thread(
                    subprocess.run, ["du", "-sk", node.data / "log"], capture_output=True
                )
                peak = max(peak, int(du.stdout.split()[0]) / 1024)
                await sleep(0.05)

        watching = asyncio.ensure_future(watch())
        await net.at(slots[10])
        paused.process.send_signal(signal.SIGSTOP)
        drive.tell("hang 1") if is_hung else await asyncio.to_thread(fill_disk, node)
        began, ranges = now(), early.counts["range"]
        await net.at(slots[-10])
        new = [it for (it,) in net.versions.values() if it.made > began]
        faults += ["a block before its sync"] * (is_hung and any(map(early.has, new)))
        faults += ["no failover"] * (not any(map(moving.has, new)))
        net.say("ranges meanwhile:", early.counts["range"] - ranges)
        drive.tell("hang 0")
        await asyncio.to_thread(free_disk, node)
        await leading
        paused.process.send_signal(signal.SIGCONT)

        blocks, users = [it for (it,) in net.versions.values()], [early, paused, moving]
        lines = sorted(f"{it.slot} {it.sha}" for it in blocks)
        await within(lambda: all(user.has(it) for user in users for it in blocks), 60)
        if not await within(lambda: sorted(printed.read_text().splitlines()) == lines, 30):
            faults.append(f"the example printed {len(printed.read_text().splitlines())} blocks")
        watching.cancel()
        python.kill()
        status = Path(f"/proc/{node.process.pid}/status").read_text()
        memory = int(re.search(r"VmHWM:\s+(\d+)", status)[1]) / 1024
        for user in users:
            await user.stop()
            lacking = [it.slot for it in blocks if not user.has(it)]
            faults += user.faults[:2] + [f"{user.name} lacks {lacking}"] * bool(lacking)
        net.say(f"memory {memory:.0f} MiB, log {peak:.1f} MiB", dict(early.counts), faults)
    return faults or memory > MEMORY_MIB or peak > LOG_MIB


main(case)
