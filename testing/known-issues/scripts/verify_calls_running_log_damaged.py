"""A node logs about 30 MB/s, into a full log of 128 MiB, on a drive that reads 50 MB/s. Nothing is
damaged. `keelway log verify` and `keelway slot` run beside it, up to five times each. Needs
root, FUSE and a loop device.

Exit 1 if either says that a segment is damaged, and `log verify` finds no damage once the node
has stopped. In the control, the node is paused while each command runs.
"""

import asyncio
import signal

from rigs.basics import now, opt, sleep, until
from rigs.big_blocks import Big
from rigs.cluster import Node, main
from rigs.commands import run, verify
from rigs.disks import Drive


async def case(net):
    node = Node(net, "node", log_limit="128MiB")
    net.schedule(lambda slot: node.key)
    sets, sent, wrong = 400, [], []

    async def lead(head=None, slot=0):
        while True:
            slot = max(slot + 1, net.tip())
            await net.at(slot)
            head = await asyncio.to_thread(Big, node.key, slot, head, sets)
            for first in range(0, sets, 16):
                await node.submit(
                    [it for one in head.sets[first : first + 16] for it in one.fragments[::2]]
                )
                await sleep(0.005)
            sent.append(slot)
            head.forget()

    with Drive(node, 300) as drive:
        await net.start([node])
        leader = asyncio.ensure_future(lead())
        await until(lambda: len(sent) > 14, 40)
        drive.tell("slow", 65536 // 50)
        end = now() + 60
        for words in [("log", "verify"), ("slot", sent[-2])] * 5:
            if opt("control", 0):
                node.pause()
            done = await asyncio.to_thread(run, net.binary, *words, "--data-dir", node.data)
            said = (done.stdout + done.stderr).replace(str(node.folder), "")
            if opt("control", 0):
                node.resume()
                await sleep(0.5)
            if "is damaged" in said:
                wrong.append(words[0])
                net.say(words, "exits", done.returncode, repr(said))
            if len(set(wrong)) == 2 or now() > end:
                break
        leader.cancel()
        drive.tell("slow", 0)
        await node.stop(signal.SIGTERM)
        done = verify(node)
        net.say("with the node stopped:", done.stdout.splitlines()[-1])
        assert done.returncode == 0
        return wrong


main(case)
