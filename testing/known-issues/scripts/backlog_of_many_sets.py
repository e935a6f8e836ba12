"""A member is down for blocks of many sets, and catches up while the chain is quiet. The lone node
behind its `forward-to` has a link with no limit. Exit 1 if that node lacks one of those blocks.

Options: blocks=30 sets=1300 k=2 window=50 upload=200Mbit. control=1: the upload is 10Gbit.
limit=1: the link is as fast as `upload` says.
"""

import signal
import subprocess

from rigs.basics import CONTROL, FIRST, SLOT_S, now, opt, sleep, until, within
from rigs.blocks import flat
from rigs.chains import chain, leaders, send
from rigs.cluster import Consumer, Node, listing, main

UPLOAD, WINDOW = "10Gbit" if CONTROL else opt("upload", "200Mbit"), opt("window", 50)


async def case(net):
    net.flags |= dict(owners=1, log_limit=opt("log", "512MiB"), window_behind=WINDOW)
    leaders(net)
    source, member = net.members(2)
    listing(net, [(source, "100 upload=10Gbit"), (member, f"100 upload={UPLOAD}")])
    lone = Node(net, "lone", peers=None, identity=None)
    lone.host, member.flags["forward_to"] = "10.9.0.1", "10.9.0.1:8002"
    subprocess.run(["ip", "address", "add", lone.host, "dev", "lo"], check=True)
    first, owed = net.block(FIRST + 5), range(FIRST + 10, FIRST + 10 + opt("blocks", 30))
    blocks = [net.block(slot, sets=opt("sets", 1300), k=opt("k", 2)) for slot in owed]
    net.genesis_ms = int(1000 * (now() - FIRST * SLOT_S))
    await net.start([source, member, lone])
    tail, own, behind = Consumer(source), Consumer(member), Consumer(lone)
    send(net, first, [source, member])
    await until(lambda: first.slot in behind.blocks, 30)
    await member.stop(signal.SIGTERM)
    for block in blocks:
        await net.at(block.slot)
        packets = flat(block)
        for at in range(0, len(packets), 200):
            net.send(packets[at : at + 200], [source])
            await sleep(0.002)
    assert await within(lambda: set(owed) <= set(tail.blocks), 30), tail.account(owed)
    chain(net, [source, member])
    if opt("limit", 0):
        net.throttle([lone], UPLOAD)
    await net.start([member])
    await until(lambda: set(owed) <= set(own.blocks), 60)
    megabits = sum(len(it) for block in blocks for it in flat(block)) * 8 // 10**6
    net.say(f"the member has caught up on {megabits} Mbit;", behind.account(owed))
    await within(lambda: set(owed) <= set(behind.blocks) or net.tip() > owed[-1] + WINDOW + 25, 200)
    came = [it for it in owed if it in behind.blocks]
    net.say("ages in s:", *(f"{behind.blocks[it]['at'] - net.start_of(it):.1f}" for it in came))
    net.say(behind.account(owed))
    return len(came) < len(owed)


main(case)
