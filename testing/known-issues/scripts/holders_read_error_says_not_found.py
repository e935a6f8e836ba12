"""Of two members only one still has a block. For a while its reads of the log fail: with EIO
(how=eio, by strace), or for lack of descriptors (how=files). The other is asked for the block.

Exit 1 if it says `not_found` within 20 s, or its History names a gap or passes over the slot (H8).
The control has no fault. Both calls must give the block once it is over.
"""

import asyncio
import resource
import subprocess
from pathlib import Path

from rigs.basics import CONTROL, now, opt, until
from rigs.chains import chain, leaders
from rigs.cluster import main
from rigs.log_files import segments


async def case(net):
    leaders(net)
    net.flags = dict(window_behind=5, owners=1, log_limit="4MiB")
    node, holder = nodes = net.members(2)
    holder.flags = dict(log_limit="64MiB")
    await net.start(nodes)
    feed = chain(net, nodes, sets=8, k=32)
    await until(lambda: len(net.signed) > 30, 60)
    feed.cancel()
    chain(net, nodes)
    block = net.signed[sorted(net.signed)[3]]

    async def ask(*words):
        began = now()
        code, lines, error = await node.command(*words, patience=15)
        events = [(it.get("event"), it.get("reason")) for it in lines if it.get("event") != "range"]
        net.say(words[0], f"exits {code} after {now() - began:.2f} s:", events, error[-200:])
        return code, [it[0] for it in events], error + str(lines)

    def both():
        slot = block.slot
        return asyncio.gather(ask("fetch", slot, block.id), ask("history", slot, slot))

    assert [it[0] for it in await both()] == [0, 0]
    # Another segment, which the holder has not opened yet.
    block = net.signed[sorted(net.signed)[13]]
    pid, how = holder.process.pid, "" if CONTROL else opt("how", "eio")
    limits = resource.prlimit(pid, resource.RLIMIT_NOFILE)
    if how == "eio":
        paths = [word for path in segments(holder)[:-1] for word in ("-P", path)]
        calls = "pread64,preadv,preadv2,read"
        fault = ["-e", f"trace={calls}", "-e", f"inject={calls}:error=EIO:when={opt('when', '1+')}"]
        strace = subprocess.Popen(["strace", "-fqq", "-o/dev/null", f"-p{pid}", *paths, *fault])
        tasks = list(Path(f"/proc/{pid}/task").glob("*/status"))
        await until(lambda: all("TracerPid:\t0" not in it.read_text() for it in tasks), 10)
    elif how == "files":
        resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, limits[1]))
    net.say("fault:", how or "none")
    fetch, history = await both()
    if how == "eio":
        strace.terminate()
        strace.wait()
    resource.prlimit(pid, resource.RLIMIT_NOFILE, limits)
    net.say("the fault is over")
    assert [it[0] for it in await both()] == [0, 0]
    is_passed_over = history[0] == 0 and "block" not in history[1]
    return "was found" in fetch[2] or "gap" in history[1] or is_passed_over


main(case)
