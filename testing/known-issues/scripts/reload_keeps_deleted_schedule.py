"""A node has a sound RPC. Its operator adds a schedule file with a wrong leader for the next epoch,
sees the slip well before that epoch, takes `schedule` out of the config, and reloads.

Exit 1 if the reload succeeds, names no restart, and the file's leaders still rule.
control=1 restarts in place of the reload.
"""

import signal

from rigs.basics import CONTROL, until, within
from rigs.blocks import Block, Key
from rigs.chains import send
from rigs.cluster import Consumer, main, write_leaders
from rigs.commands import Box, warnings
from rigs.epochs import BY_RPC, SMALL, AgaveRpc, Chain, stored

TURN = 6000


async def case(net):
    chain, wrong = Chain(net, [Key("true")], first=TURN - 75), Key("wrong")
    rpc = await AgaveRpc(chain).start()
    node = Box(net, "n", peers=None, rpc=rpc.url, slot_ms=400, **BY_RPC, **SMALL)
    await net.start([node])
    await until(lambda: TURN in stored(node), 10)
    file = write_leaders(net.folder / "next.json", dict.fromkeys(range(TURN, TURN + 1000), wrong))
    node.config["schedule"] = str(file)
    assert (await node.reload())[0] == 0
    node.config["schedule"] = None
    file.unlink()
    if CONTROL:
        await node.stop(signal.SIGTERM)
        await net.start([node])
    else:
        code, out, error = await node.reload()
        net.say("the reload exits", code, out.strip(), error.strip())
        if code or "restart" in out + error:
            return False
    chain.feed([node])
    user = Consumer(node)
    await until(lambda: user.blocks, 10)
    net.say("status warns of", [next(iter(it.values())) for it in await warnings(node)])
    await net.at(TURN + 20)
    send(net, forged := Block(wrong, TURN + 22, None, sets=1, k=4), [node])
    wanted = set(range(TURN, TURN + 20))
    await within(lambda: wanted | {forged.slot} <= set(user.blocks), 10)
    took = user.blocks.get(forged.slot, {}).get("id") == forged.id
    net.say(user.account(wanted), "| gave the wrong key's block:", took)
    return took or wanted - set(user.blocks)


main(case)
