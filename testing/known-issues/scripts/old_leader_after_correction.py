"""An RPC names the wrong key for one slot. A part of that key's block comes, then the host
corrects the schedule with `SetEpoch`, and then more comes.

  before=1     how many of the wrong key's fragments come before the correction (a set has 32)
  sets=1       sets in each block
  rest=1       whether the rest of the wrong key's block comes after the correction
  forged=0     forgeries before that rest, which call further workers to the checks
  nodes=1      with 3, the node is a member, and its peers have the right schedule and the true
               block
  control=1    the correction comes before any fragment

Exit 1 if after the correction the wrong key's bytes are given or forwarded, or the leader is
accused, or a consumer lacks the true block after `patience` (10) seconds.
"""

import socket

from rigs.api import epoch_request
from rigs.basics import CONTROL, FIRST, now, opt, sleep
from rigs.blocks import Block, Key, fragments_of
from rigs.chains import chain_to, leaders
from rigs.cluster import Node, main
from rigs.readers import Reader
from rigs.rpc import EPOCH, PlainRpc


async def correct(node):
    """Gives the node the true leaders of the present epoch."""
    keys = [node.net.leader[slot] for slot in range(FIRST, FIRST + EPOCH)]
    reply = await node.call("SetEpoch", epoch_request(FIRST, dict.fromkeys(keys, 100), keys), 8)
    return reply not in (None, False)


async def case(net):
    leaders(net, 4)
    net.flags |= dict(log_limit="64MiB")
    node, *peers = nodes = (
        net.members(opt("nodes", 1)) if opt("nodes", 1) > 1 else [Node(net, "n0")]
    )
    rpc, stranger, slot = PlainRpc(net), Key("stranger"), net.tip() + 16
    rpc.leaders[slot] = stranger
    sink = socket.socket(type=socket.SOCK_DGRAM)
    sink.setsockopt(socket.SOL_SOCKET, 33, 1 << 24)
    sink.bind(("127.0.0.2", 9000))
    sink.setblocking(False)
    node.flags = rpc.flags() | dict(forward_to="127.0.0.2:9000")
    await net.start(nodes)
    await sleep(1)
    first = net.tip()
    readers = [
        Reader(node, *words, "--from-slot", first)
        for words in (["tail"], ["follow"], ["follow", "--early"])
    ]
    signing = chain_to(net, lambda at: nodes if at < slot else None)
    assert net.tip() < slot - 1
    await net.at(slot)
    await sleep(0.05)
    signing.cancel()
    wrong = Block(stranger, slot, net.head, sets=opt("sets", 1))
    true = net.block(slot, sets=opt("sets", 1))
    before = opt("before", 1)
    if CONTROL:
        assert await correct(node)
    net.send(fragments_of(wrong.sets)[:before], [node])
    await sleep(0.3)
    assert await correct(node)
    corrected = now()
    await sleep(0.5)
    if opt("rest", 1):
        rest = fragments_of(wrong.sets)[before:]
        for at, fragment in enumerate(rest):
            numbers = range(at, opt("forged", 0), len(rest))
            net.send([*(it.to_bytes(8) + fragment[8:] for it in numbers), fragment], [node])
        await sleep(0.3)
    chain_to(net, lambda at: nodes)
    for _ in range(opt("patience", 10)):
        net.send(fragments_of(true.sets), nodes)
        await sleep(1)
        if all(r.has(true) for r in readers):
            break
    readers += [Reader(node, word, "--from-slot", first) for word in ("tail", "follow")]
    await sleep(3)
    fault = False
    for r in readers:
        bad = [
            e
            for e in r.of(slot)
            if e["at"] > corrected
            and (
                e["event"] == "conflict"
                or e.get("root") in [s.root for s in wrong.sets]
                or e.get("id") == wrong.id
            )
        ]
        net.say(r.story(slot), f"| wrong events: {len(bad)}, has the true block: {r.has(true)}")
        fault |= bool(bad) or not r.has(true)
    got = set()
    try:
        while True:
            got.add(sink.recv(2000)[:1203])
    except BlockingIOError:
        pass
    passed = sum(f[:1203] in got for f in fragments_of(wrong.sets)[before:])
    net.say(
        f"forwarded: {passed} of the wrong key's fragments that came after the correction, and",
        sum(f[:1203] in got for f in fragments_of(true.sets)),
        "of the leader's",
        len(fragments_of(true.sets)),
    )
    code, lines, error = await node.command("history", slot, slot, patience=15)
    net.say(
        "history:",
        code,
        [(line.get("event"), line.get("id") == true.id) for line in lines],
        error[-150:],
    )
    fate = (await node.command("slot", slot))[1][0]
    accused = [c["kind"] for c in fate["conflicts"]]
    net.say(
        "keelway slot:",
        fate["verdict"],
        fate["reason"],
        "; conflicts",
        accused,
        "; names the true leader:",
        fate["leader"] == net.leader[slot].text,
        "; has the wrong key's id:",
        fate["id"] == wrong.id,
    )
    return fault or passed or accused or fate["id"] == wrong.id


main(case)
