"""A leader submits its block to an observer.

Exit 1 if the observer says Ok, and no member has the block 30 s later. The control submits to a
spare.
"""

from rigs.basics import CONTROL, within
from rigs.blocks import flat
from rigs.cluster import Consumer, Node, main
from rigs.observers import Observer, keyed


async def case(net):
    net.flags = dict(owners=1, log_limit="64MiB", observers=1)
    member, *_ = members = net.members(3)
    net.schedule(lambda slot: member.key)
    spare = Node(net, "spare", primary=member.key.text)
    member.flags["spares"] = spare.key.text
    observer = Observer(net, "observer", upstream=keyed(member), log_limit="64MiB")
    await net.start(members)
    await net.start([spare, observer])
    tail, block = Consumer(members[1]), net.block(net.tip())
    is_taken = await (spare if CONTROL else observer).submit(flat(block))
    assert is_taken or await member.submit(flat(block)), "the block itself is at fault"
    has_spread = await within(lambda: tail.blocks, 30)
    net.say("Ok:", is_taken, "| a member has it:", bool(has_spread))
    return not has_spread


main(case)
