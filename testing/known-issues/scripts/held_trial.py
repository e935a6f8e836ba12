"""The first RPC gives the right leaders and stakes, and goes down. The second has the same stakes
but names a false key for every slot. Then true blocks come.

  judge=blocks   exit 1 if one is lost (RP5)
  judge=stakes   exit 1 if the staked keys that lead no slot have lost their stake (RP5, RE7)
  control=1      the second RPC is right
"""

from rigs.basics import CONTROL, opt, until, within
from rigs.blocks import Key, flat
from rigs.cluster import Consumer, Node, light, main
from rigs.commands import do_rpcs_disagree, report, said
from rigs.epochs import BY_RPC, AgaveRpc, LateLeader, stored


async def case(net):
    chain = LateLeader(net)
    staked = chain.keys + [Key(f"idle{n}") for n in range(5)]
    chain.staked = lambda epoch: staked
    first, second = await AgaveRpc(chain).start(), await AgaveRpc(chain).start()
    second.is_up = False
    if not CONTROL:
        second.leaders = lambda n: {staked[-1].text: list(range(chain.epoch))}
    light(net)
    node = Node(net, "node", rpc=[first.url, second.url], slot_ms=400, **BY_RPC)
    await net.start([node])
    await until(lambda: 6000 in stored(node), 30)

    async def stakes():
        epoch = next(it for it in (await report(node))["epochs"] if it["first_slot"] == 5000)
        return epoch["staked_validators"], epoch["total_stake"]

    async def are_stakes_right():
        return (await stakes())[0] == len(staked)

    await until(are_stakes_right, 30)
    first.is_up, second.is_up = False, True
    assert CONTROL or await within(lambda: do_rpcs_disagree(node), 60)
    start = chain.tip()
    consumer = Consumer(node, "--from-slot", start)

    for slot in range(start + 4, start + 14):
        await chain.at(slot)
        net.send(flat(net.block(slot, sets=2, k=4)), [node])
    has_all = await within(lambda: set(net.signed) <= set(consumer.blocks), 10)
    net.say(consumer.account(net.signed), net.crashes, *said(node, "an RPC's")[-1:])
    if opt("judge", "blocks") == "stakes":
        are_right = await within(are_stakes_right, 20)
        net.say(f"of {len(staked)} staked keys, the node knows (keys, stake):", await stakes())
        return not (has_all and are_right)
    return not has_all or net.crashes


main(case)
