"""The disk of a node with `owners = 1` freezes while a call of Produce writes its note.

Exit 1 if MayLead then gives no answer within 8 s. control=1 gives the node four owners.
"""

from rigs.basics import CONTROL, now
from rigs.chains import leaders
from rigs.cluster import Node, main
from rigs.disks import FreezingDisk


async def case(net):
    (key,) = leaders(net, 1)
    node = Node(net, "node", owners=4 if CONTROL else 1, log_limit="16MiB")
    (block := net.folder / "block").write_text("bytes")
    submit = ("submit", block, "--identity", key.write(net.folder / "key.json"), "--slot")
    with FreezingDisk(node, 64) as disk:
        await net.start([node])
        assert (await node.command(*submit, net.tip()))[0] == 0
        disk.hang()
        await node.command(*submit, net.tip() + 4, patience=2)
        began = now()
        await node.call("MayLead", b"\x0a\x20" + key.public, 10)
        net.say(f"MayLead took {(took := now() - began):.1f} s")
    return took > 8


main(case)
