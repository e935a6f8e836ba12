"""An observer's upstream has slots of 800 ms. The operator sets `slot-ms = 400` and reloads.
With what=unset it had that setting from its start, and the operator takes it out.

Exit 1 if the reload succeeds, names no restart, and the length is not what a start would have.
control=1 restarts in place of the reload.
"""

import signal

from rigs.basics import CONTROL, opt, within
from rigs.chains import leaders
from rigs.cluster import main
from rigs.commands import Box, report
from rigs.epochs import BY_RPC, SMALL
from rigs.observers import keyed, lone_upstream


async def case(net):
    leaders(net)
    before, after, right = (400, None, 800) if opt("what", "") == "unset" else (None, 400, 400)
    upstream = lone_upstream(net, "upstream", slot_ms=800, **SMALL)
    node = Box(net, "o", peers=None, upstream=keyed(upstream), slot_ms=before, **BY_RPC, **SMALL)
    await net.start([upstream, node])
    node.config["slot_ms"] = after
    if CONTROL:
        await node.stop(signal.SIGTERM)
        await net.start([node])
    else:
        code, out, error = await node.reload()
        net.say("the reload exits", code, out.strip(), error.strip())
        if code or "restart" in out + error:
            return False

    async def length():
        return (await report(node))["window"]["slot_ms"]

    async def is_right():
        return await length() == right

    async def is_wrong():
        return not await is_right()

    is_faulty = not await within(is_right, 10) or await within(is_wrong, 5)
    net.say("slots last", await length(), "ms, and should last", right)
    return is_faulty


main(case)
