"""A member is held up while it answers a peer, and then runs well and is ready again. Only after
that is the peer asked for old blocks, which that member alone holds.

Exit 1 if History or fetch denies them, or has not given them within 25 s.
  how=pause (SIGSTOP) | read (one read of its drive is slow; needs root)    secs=15
  call=history|fetch    at=member|observer    control=1 (it is held up between two answers)
"""

import asyncio
import contextlib
import time
from pathlib import Path

from rigs.basics import CONTROL, now, opt, sleep, spans, within
from rigs.chains import chain, leaders
from rigs.cluster import main
from rigs.disks import Drive
from rigs.log_files import mark_of
from rigs.observers import Observer, keyed

SECS, HOW = opt("secs", 15), opt("how", "pause")
FUTEX = "202"


def is_answering(node):
    """Whether a thread of the paused node's pool has work in hand."""
    for task in Path(f"/proc/{node.process.pid}/task").iterdir():
        with contextlib.suppress(OSError):
            call = (task / "syscall").read_text().split()[0]
            if "pool" in (task / "comm").read_text() and call not in (FUTEX, "running"):
                return True
    return False


async def pause(holder):
    """A pause at a random time does the same, as often as the node is at work then."""

    def hits():
        holder.pause()
        time.sleep(0.02)
        return CONTROL or is_answering(holder) or holder.resume()

    assert await within(hits, 60), "no pause fell in an answer"
    await sleep(SECS)
    holder.resume()


async def run(net, holder, asker, third, drive):
    await holder.start()
    slots = range(net.tip() - 135, net.tip() - 129)
    for slot in slots:
        block = net.block(slot, sets=20, k=16)
        if drive and slot == slots[0]:
            drive.tell("mark", mark_of(block.sets[5]).hex())
        for one in block.sets:
            assert await holder.submit(one.fragments)
    await net.at(slots[-1] + 155)
    # So that its blocks are no longer in memory.
    await holder.stop()
    await net.start([holder, asker, third])
    chain(net, [holder, asker, third])
    if opt("at", "member") == "observer":
        asker = Observer(net, "observer", upstream=[keyed(holder), keyed(third)], **net.flags)
        await net.start([asker])

    async def read_history():
        while not is_over.is_set():
            await asker.command("history", slots[0], slots[-1], patience=3)
            await within(lambda: not holder.paused or is_over.is_set(), SECS + 5)

    is_over = asyncio.Event()
    if drive:
        before = drive.reads()
        drive.tell("late", 0 if CONTROL else 1000 * SECS, 1)
        await asker.command("history", slots[0], slots[-1], patience=3)
        assert drive.reads() > before, "the block was not read from the drive"
        await sleep(SECS - 2)
    else:
        reader = asyncio.ensure_future(sleep(0) if CONTROL else read_history())
        await pause(holder)
        is_over.set()
        await reader
    assert await within(holder.ready, 30) and await within(asker.ready, 30)
    net.say("both are ready")

    async def ask(patience):
        name = opt("call", "history")
        last = slots[-1] if name == "history" else net.signed[slots[0]].id
        return await asker.command(name, slots[0], last, patience=patience)

    began = now()
    code, lines, said = await ask(120)
    took, gaps = now() - began, [it for it in lines if it.get("event") == "gap"]
    given = spans(it["slot"] for it in lines if "slot" in it)
    net.say(f"exit {code} after {took:.1f} s; blocks: {given}", gaps, said)

    async def is_given():
        return (await ask(5))[0] == 0

    if await within(is_given, opt("wait", 60)):
        net.say(f"they come {now() - began:.0f} s after both were ready")
    return code != 0 or given == "none" or took > 25


async def case(net):
    members = net.members(3)
    leaders(net, 4)
    net.flags = dict(owners=1, log_limit="64MiB", observers=4)
    with Drive(members[0], 128) if HOW == "read" else contextlib.nullcontext() as drive:
        return await run(net, *members, drive)


main(case)
