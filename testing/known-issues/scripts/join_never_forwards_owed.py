"""A member catches up on a backlog, whose last block lacks its last set so far. While that block is
still owed to `forward-to`, `SetEpoch` names a wrong key, and one fragment of that key comes.
A reload brings the true leader back, and the last set comes. Exit 1 if the member has the block
and the node behind it never does.

  resend=1   the whole block then reaches the member's port
  wrong=64   a whole set of the wrong key comes
  stop=TERM  the member restarts before the leader is back. So it does with stop=KILL
  stops=2    it does so twice. In between it has nobody to forward to, as before a spare is back
  early=1    the leader is back before the slot's turn
  hold=14    the chain goes on for so many seconds before the leader is back. Also window=150
  control=1  `SetEpoch` names the true leader
"""

import signal
import subprocess

from rigs.api import epoch_request
from rigs.basics import CONTROL, opt, sleep, until, within
from rigs.blocks import Block, Key, flat
from rigs.chains import chain, leaders, send_next
from rigs.cluster import Consumer, Node, light, listing, main, write_leaders
from rigs.readers import Reader
from rigs.rpc import PlainRpc


async def case(net):
    light(net)
    keys, stranger, files = leaders(net), Key("stranger"), net.folder / "schedules"
    files.mkdir()
    write_leaders(files / "old.json", {5: keys[0]})
    source, member = net.members(2)
    listing(net, [(source, "100 upload=10Gbit"), (member, "100 upload=5Mbit")])
    member.flags |= PlainRpc(net).flags() | dict(schedule=files, memory_limit="300MiB")
    member.flags["window_behind"] = opt("window", 150)
    lone = Node(net, "lone", peers=None, identity=None)
    lone.host, member.flags["forward_to"] = "10.9.0.1", "10.9.0.1:8002"
    subprocess.run(["ip", "address", "add", lone.host, "dev", "lo"], check=True)
    await net.start([source, member, lone])
    behind = Consumer(lone)
    await send_next(net, [source, member], 2)
    await until(lambda: net.head.slot in behind.blocks, 30)
    await member.stop(signal.SIGTERM)
    await send_next(net, [source], 3, sets=20)
    before, slot = net.head.slot, net.head.slot + 1
    await net.at(slot)
    true = net.block(slot, sets=(sets := opt("sets", 20)))
    net.send([f for one in true.sets[:-1] for f in one.fragments], [source])
    await net.start([member])
    tail = Reader(member, "tail", "--from-slot", slot)
    await until(lambda: len(tail.of(slot, "range")) == sets - 1, 20)
    assert before not in behind.blocks
    named = net.leader[slot] if CONTROL else stranger
    assert await member.call("SetEpoch", epoch_request(slot, {named: 1}, [named]), 8)
    net.send(flat(Block(stranger, slot, None))[: opt("wrong", 1)], [member])
    assert opt("early", 0) or await within(lambda: before in behind.blocks, 30)
    await sleep(1)
    if hold := opt("hold", 0):
        live = chain(net, [source, member])
        await sleep(hold)
        live.cancel()
    if stop := opt("stop", ""):
        for later in reversed(range(opt("stops", 1))):
            await member.stop(signal.Signals[f"SIG{stop}"])
            await member.start(**dict(forward_to=None) if later else {})
        tail = Reader(member, "tail", "--from-slot", slot)
    write_leaders(files / "true.json", {slot: net.leader[slot]})
    reload = [net.binary, "reload", "--data-dir", member.data]
    subprocess.run(reload, check=True, capture_output=True)
    await sleep(0.3)
    net.send(true.sets[-1].fragments, [source, member])
    if opt("resend", 0):
        await sleep(0.3)
        net.send(flat(true), [member])
    chain(net, [source, member])
    assert await within(lambda: tail.has(true), 20), tail.story(slot)
    await until(lambda: before in behind.blocks, 30)
    has_it = await within(lambda: slot in behind.blocks, 12)
    net.say("the member:", tail.story(slot), "| behind it:", behind.account([slot]))
    return not has_it


main(case)
