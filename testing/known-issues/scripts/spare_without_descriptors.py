"""A spare lacks descriptors for a while. Exit 1 if its block is `not_found` (H8). control=1: no
fault.
"""

import os
import resource

from rigs.basics import CONTROL, now, sleep, until
from rigs.chains import chain, leaders
from rigs.cluster import Node, main
from rigs.log_files import mark_of, segments


async def case(net):
    leaders(net)
    net.flags = dict(window_behind=5, owners=1, log_limit="4MiB")
    primary, peer = members = net.members(2)
    spare = Node(net, "spare", primary=primary.key.text, log_limit="64MiB")
    primary.flags["spares"] = spare.key.text
    plain = net.folder / "without-override"
    plain.write_text(
        f'#!/bin/sh\nexec setpriv --bounding-set=-dac_override,-dac_read_search {net.binary} "$@"\n'
    )
    plain.chmod(0o755)
    await net.start(members)
    await spare.start(plain)
    await until(spare.ready, 30)
    feed = chain(net, net.nodes, sets=8, k=32)
    await until(lambda: len(net.signed) > 50, 60)
    feed.cancel()
    chain(net, net.nodes)
    bad, sound = (net.signed[sorted(net.signed)[it]] for it in (10, 26))

    def file_of(block):
        return next(it for it in segments(spare) if mark_of(block.sets[-1]) in it.read_bytes())

    async def is_given(node, name, block):
        began, last = now(), block.id if name == "fetch" else block.slot
        code, lines, said = await node.command(name, block.slot, last, patience=60)
        events = [(it.get("event"), it.get("reason")) for it in lines]
        net.say(node, name, block.slot, f"exits {code} after {now() - began:.1f} s", events, said)
        return any(it.get("sha256") == block.sha for it in lines)

    assert (file := file_of(bad)) != file_of(sound)
    assert await is_given(peer, "fetch", sound)
    folder = f"/proc/{spare.process.pid}/fd"
    assert str(file) not in [os.path.realpath(f"{folder}/{it}") for it in os.listdir(folder)]
    limits = resource.prlimit(spare.process.pid, resource.RLIMIT_NOFILE)
    if not CONTROL:
        resource.prlimit(spare.process.pid, resource.RLIMIT_NOFILE, (3, limits[1]))
    _, _, said = await peer.command("fetch", bad.slot, bad.id, patience=60)
    net.say("meanwhile:", said)
    resource.prlimit(spare.process.pid, resource.RLIMIT_NOFILE, limits)
    await sleep(3)
    assert await is_given(peer, "fetch", bad)
    return "was found" in said


main(case)
