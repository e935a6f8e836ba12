"""A validator with some followers gives `submit_sets` a block of 8 MB, at a small `memory-limit`.

Exit 1 if the answer is `busy`, which says that nothing was taken, and the node has delivered a
part of the block. The control submits the same requests one at a time.
Options: followers=11 memory=176MiB
"""

from pathlib import Path

from rigs.basics import CONTROL, opt, within
from rigs.builds import program
from rigs.chains import leaders
from rigs.cluster import Consumer, Node, main
from rigs.readers import Program

HOST = program(Path(__file__).with_suffix(".rs"))


async def case(net):
    key = leaders(net, 1)[0].write(net.folder / "key")
    node = Node(net, "n", log_limit="256MiB", memory_limit=opt("memory", "176MiB"))
    await net.start([node])
    tail, how = Consumer(node), "each" if CONTROL else "sets"
    # A refusal may also cancel the request before it.
    for slot in range(net.tip(), net.tip() + 6):
        host = Program(net, "host", HOST, node.data, key, slot, opt("followers", 11), how)
        await host.task
        assert host.code == 0, host.errors()
        answer = " ".join(host.lines[0])
        is_begun = await within(lambda slot=slot: slot in [e.get("slot") for e in tail.events], 3)
        net.say(answer, "| ranges delivered:", is_begun)
        if "Busy" in answer and is_begun:
            return True
    return False


main(case)
