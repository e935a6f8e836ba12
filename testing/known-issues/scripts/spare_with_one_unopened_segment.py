"""Only a spare still holds some old blocks. One of its segments can't be opened (its mode is 000,
and the spare runs without root's override). A block of that segment is asked for once.

Exit 1 if a block of a sound segment is then denied (H8). control=1 leaves that one fetch out.
"""

import os

from rigs.basics import CONTROL, now, opt, sleep, until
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
    file.chmod(0)
    if not CONTROL:
        assert not await is_given(peer, "fetch", bad)
    await sleep(opt("wait", 15))
    net.say("now the sound block")
    given = [await is_given(peer, name, sound) for name in ("fetch", "history")]
    await is_given(spare, "fetch", sound)
    return not all(given)


main(case)
