"""The RPC names the true leader, whose fragments come. `SetEpoch` then names a wrong key, one
fragment of that key comes, and a schedule file and a reload bring the true leader back.

  judge=follow   the first set came before, and the other two come after. Exit 1 if History
                 or a follower does not give that block, though the log has all of its sets
  judge=late     the whole block came before, and comes again. Exit 1 if a subscriber gets it twice
  judge=forward  the same, with no fragment of the wrong key. Exit 1 if any is forwarded twice
  judge=join     as `follow`, with a clean restart. Exit 1 if a fragment is forwarded twice or never
  control=1      `SetEpoch` names the true leader
"""

import collections
import contextlib
import signal
import socket
import subprocess

from rigs.api import epoch_request
from rigs.basics import CONTROL, opt, until, within
from rigs.blocks import Block, Key, flat
from rigs.chains import chain, leaders
from rigs.cluster import Node, main, write_leaders
from rigs.outcomes import settle
from rigs.readers import Reader
from rigs.rpc import PlainRpc

JUDGE = opt("judge", "follow")
IS_SPLIT = JUDGE in ("follow", "join")


async def case(net):
    keys, stranger, files = leaders(net, 4), Key("stranger"), net.folder / "schedules"
    files.mkdir()
    write_leaders(files / "old.json", {5: keys[0]})
    sink, forwarded = socket.socket(type=socket.SOCK_DGRAM), collections.Counter()
    sink.setsockopt(socket.SOL_SOCKET, 33, 1 << 24)
    sink.bind(("127.0.0.2", 9000))
    sink.setblocking(False)
    node = Node(net, "n0", log_limit="64MiB", forward_to="127.0.0.2:9000")
    node.flags |= PlainRpc(net).flags() | dict(schedule=files)
    await net.start([node])
    slot = net.tip()
    tail, follower = (Reader(node, it, "--from-slot", slot) for it in ("tail", "follow"))
    true = net.block(slot)
    await settle(node, flat(true)[: 32 if IS_SPLIT else None])
    await until(lambda: tail.of(slot, "range" if IS_SPLIT else "block"), 10)
    named = net.leader[slot] if CONTROL else stranger
    assert await node.call("SetEpoch", epoch_request(slot, {named: 1}, [named]), 8)
    await settle(node, flat(Block(stranger, slot, None))[: JUDGE != "forward"])
    # Its block shows that the ledger has seen all of the above.
    await net.at(slot + 1)
    await settle(node, flat(child := net.block(slot + 1)))
    await until(lambda: tail.has(child), 10)
    if JUDGE == "join":
        await node.stop(signal.SIGTERM)
        await net.start([node])
    write_leaders(files / "true.json", {slot: net.leader[slot]})
    subprocess.run([net.binary, "reload", "--data-dir", node.data], check=True, capture_output=True)
    await settle(node, flat(true)[32 if IS_SPLIT else 0 :])
    await net.at(slot + 2)
    chain(net, [node])
    last, new = net.tip() + opt("slots", 25), Reader(node, "follow", "--from-slot", slot)
    await until(lambda: tail.of(last, "block"), 120)
    with contextlib.suppress(BlockingIOError):
        while True:
            forwarded[sink.recv(2000)[:1203]] += 1
    twice = sum(forwarded[it[:1203]] > 1 for it in flat(true))
    lines = (await node.command("history", slot, slot))[1]
    history = [it["id"] for it in lines if it["event"] == "block"]
    is_followed = await within(lambda: follower.has(true) and new.has(true), 20)
    for reader in (tail, follower, new):
        net.say(reader.story(slot), "| has the child:", reader.has(child))
    lates = [it for it in tail.of(slot, "late") if it["id"] == true.id]
    net.say(f"History has it: {true.id in history}; forwarded twice: {twice};")
    net.say("maybe_had of each late:", [it.get("maybe_had") for it in lates])
    lacks = not (true.id in history and is_followed)
    repeats = any(not it.get("maybe_had") for it in lates)
    never = any(it[:1203] not in forwarded for it in flat(true))
    return dict(follow=lacks, late=repeats, forward=twice, join=lacks or twice or never)[JUDGE]


main(case)
