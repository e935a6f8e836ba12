"""Only a member's spare holds some old blocks. A stock client has read the first part of a call
at the member, which is then cut off for some seconds. The client reads on when it is back.

Exit 1 if the call ends with `not_found`, or History lacks a block. A passing refusal is right.
  call=fetch|history  how=cut|pause|reject  secs=5  rounds=3  at=member|peer  holder=spare|member
  eager=1 (it never stops reading)  wait=0 (seconds before it reads on)  log=32MiB
  fork=1 (the live chain builds on the first block only)  control=1 (the member stays)
"""

import asyncio

from recording.stubs import OPTIONS, Connection, Failure, pb
from rigs.basics import CONTROL, now, opt, sleep
from rigs.chains import chain, leaders
from rigs.cluster import Node, main

OPTIONS.append(("grpc.http2.bdp_probe", 0))


async def case(net):
    primary, peer, _ = members = net.members(3)
    leaders(net, 4)
    call, how = opt("call", "fetch"), opt("how", "cut")
    net.flags = dict(owners=1, log_limit=opt("log", "32MiB"))
    if opt("holder", "spare") == "spare":
        spare = Node(net, "spare", primary=primary.key.text)
        primary.flags["spares"] = spare.key.text
    else:
        spare = members[2]
    spare.flags["log_limit"] = "512MiB"
    shape = dict(sets=600, k=32) if call == "fetch" else dict(sets=4, k=16)
    blocks = [net.block(s, **shape) for s in range(900, 901 if call == "fetch" else 1100)]
    net.genesis_ms = int(1000 * (now() - 1300 * 0.4))
    await spare.start(window_behind=450)
    for block in blocks:
        for one in block.sets:
            assert await spare.submit(one.fragments)
    await sleep(1)
    await spare.stop()
    await net.start(net.nodes)
    if opt("fork", 0):
        net.head = blocks[0]
    chain(net, members)
    await sleep(5)
    faults, others = 0, [n for n in net.nodes if n is not primary]

    async def go_away():
        if CONTROL:
            return
        if how == "pause":
            primary.pause()
        elif how == "cut":
            net.cut([primary], others)
        else:
            ways = net.way([primary], others), net.way(others, [primary])
            net.rules(
                "cut",
                *[
                    it + " ip protocol != icmp reject with icmp type host-unreachable"
                    for it in ways
                ],
            )
        await sleep(opt("secs", 5.0))
        primary.resume() if how == "pause" else net.heal()

    for _ in range(opt("rounds", 3)):
        got, gaps, size, end = set(), [], 0, "ok"
        async with Connection(peer if opt("at", "") == "peer" else primary) as api:
            if call == "fetch":
                stream = api.FetchBlock(
                    pb.FetchBlockRequest(slot=900, id=bytes.fromhex(blocks[0].id))
                )
            else:
                stream = api.History(pb.HistoryRequest(first_slot=900, last_slot=1099))
            try:
                is_first = True
                async for item in stream:
                    if call != "fetch" and item.HasField("gap"):
                        gaps.append((item.gap.first_slot, item.gap.last_slot, item.gap.reason))
                    part = item if call == "fetch" else item.part
                    size += len(part.data)
                    if part.HasField("block"):
                        got.add(part.block.slot)
                    if is_first:
                        is_first = False
                        assert got
                        away = asyncio.ensure_future(go_away())
                        await sleep(
                            0 if opt("eager", 0) else opt("secs", 5.0) + 0.05 + opt("wait", 0.0)
                        )
            except Failure as error:
                end = dict(tuple(error.trailing_metadata())).get("keelway-error"), error.details()
        net.say(f"{len(got)} of {len(blocks)} blocks, {size} bytes, gaps {gaps[:4]}, end {end}")
        faults += end[0] == "not_found" or bool(gaps) or end == "ok" and len(got) < len(blocks)
        await away
        await sleep(6)
    return faults


main(case)
