"""The link that `filter-link` names is deleted and made anew, as by a restart of the network.

Exit 1 if datagrams then pass the link's filter, while the node runs on and `status` has no warning.
With control=1, the link only goes down and up.
"""

import socket
import struct

from rigs.basics import CONTROL, sleep, within
from rigs.blocks import flat
from rigs.chains import leaders
from rigs.cluster import Node, main
from rigs.commands import has_ended, warnings
from rigs.network import run_ip
from rigs.udp import udp_counts

MAC, HOST = "02:00:00:00:00:01", "10.9.0.1"
MAKE_LINK = (
    f"link add near address {MAC} type veth peer name far",
    f"addr add {HOST}/24 dev near",
    "link set near up",
    "link set far up",
)


def frame(payload):
    ends = socket.inet_aton("10.9.0.2") + socket.inet_aton(HOST)
    head = struct.pack(">BBHIBB", 0x45, 0, 28 + len(payload), 0, 64, 17)
    checksum = struct.pack(">H", 0xFFFF - int.from_bytes(head + ends, "big") % 0xFFFF)
    ethernet = bytes.fromhex(MAC.replace(":", "") + "020000000002" + "0800")
    udp = struct.pack(">HHHH", 20000, 8002, 8 + len(payload), 0)
    return ethernet + head + checksum + ends + udp + payload


async def pass_the_link(net):
    """Whether a block's datagrams get as far as UDP, which those that the link takes don't."""

    def at_udp():
        counts = udp_counts()
        return counts["InDatagrams"] + counts["InErrors"]

    before, fragments = at_udp(), flat(net.block(net.tip(), sets=1))
    with socket.socket(socket.AF_PACKET, socket.SOCK_RAW) as far:
        far.bind(("far", 0))
        for fragment in fragments:
            far.send(frame(fragment))
    await sleep(0.5)
    return at_udp() - before >= len(fragments)


async def case(net):
    leaders(net)
    run_ip(*MAKE_LINK)
    node = Node(net, "n", owners=2, log_limit="128MiB", listen=f"{HOST}:8002", filter_link="near")
    await net.start([node])
    assert not await pass_the_link(net)
    run_ip(
        *(["link set near down", "link set near up"] if CONTROL else ["link del near", *MAKE_LINK])
    )

    async def is_mended_or_told():
        if has_ended(node) or not await pass_the_link(net):
            return True
        return any("filter" in str(it) for it in await warnings(node))

    return not await within(is_mended_or_told, 15)


main(case)
