"""Some sets of the true leader are logged. `SetEpoch` names a wrong key, one fragment of that key
comes, and a reload brings the true leader back. Then the block's other sets come.

Exit 1 if fetch, History, a follower or a fill does not give the block, whose sets are all logged.
  fork=1      the chain goes on without that block      control=1   the leader is not changed
  node=lone|feeder|member      early=0 (the sets that come first)      restart=1      wrong=1
"""

import subprocess

from rigs.api import epoch_request
from rigs.basics import CONTROL, opt, until, within
from rigs.blocks import Block, Key, flat
from rigs.chains import chain, leaders
from rigs.cluster import Node, main, write_leaders
from rigs.outcomes import settle
from rigs.readers import Reader
from rigs.rpc import PlainRpc


async def case(net):
    keys, stranger, files = leaders(net, 4), Key("stranger"), net.folder / "schedules"
    files.mkdir()
    write_leaders(files / "old.json", {5: keys[0]})
    kind = opt("node", "lone")
    node = net.members(1)[0] if kind == "member" else Node(net, "n0")
    node.flags |= PlainRpc(net).flags() | dict(schedule=files, log_limit="64MiB", owners=1)
    if kind == "feeder":
        node.flags |= dict(observers=4, identity=node.key.write(node.folder / "key.json"))
    await net.start([node])
    slot = net.tip()
    tail, follower = (Reader(node, it, "--from-slot", slot) for it in ("tail", "follow"))
    fill = Reader(node, "tail", "--fill", "--from-slot", slot)
    await settle(node, flat(parent := net.block(slot - 1)))
    true, early = net.block(slot), [int(it) for it in opt("early", "0")]
    await settle(node, [f for n in early for f in true.sets[n].fragments])
    named = net.leader[slot] if CONTROL else stranger
    assert await node.call("SetEpoch", epoch_request(slot, {named: 1}, [named]), 8)
    await settle(node, flat(Block(stranger, slot, None))[: opt("wrong", 1)])
    await net.at(slot + 1)
    await settle(node, flat(child := net.block(slot + 1, parent if opt("fork", 0) else true)))
    await until(lambda: tail.has(child), 10)
    write_leaders(files / "true.json", {slot: net.leader[slot]})
    subprocess.run([net.binary, "reload", "--data-dir", node.data], check=True, capture_output=True)
    await settle(node, [f for n in {0, 1, 2} - set(early) for f in true.sets[n].fragments])
    await net.at(slot + 2)
    chain(net, [node])
    last = net.tip() + 8
    await until(lambda: tail.of(last, "block"), 60)
    if opt("restart", 0):
        await node.stop()
        await net.start([node])
    readers = follower, fill, Reader(node, "follow", "--from-slot", slot)
    is_given = await within(lambda: all(it.has(true) for it in readers), opt("wait", 10))
    for reader in tail, *readers:
        net.say(reader.story(slot))
    code, lines, said = await node.command("history", slot - 1, slot + 1)
    is_told = any(it["event"] == "block" and it["id"] == true.id for it in lines)
    net.say("history:", code, [(it["event"], it.get("slot")) for it in lines], said)
    code = (await node.command("fetch", slot, true.id))[0]
    net.say(f"fetch of slot {slot}: exit {code}")
    return not (is_given and is_told and code == 0)


main(case)
