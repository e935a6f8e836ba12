"""An RPC whose name the resolver does not answer must take nothing from the other RPC.

The good RPC closes its connection after each reply. control=1: the bad name gets NXDOMAIN.
"""

import socket
import subprocess
import threading

from rigs.basics import CONTROL, sleep
from rigs.cluster import Node, light, main
from rigs.rpc import MockRpc, tip_of


def resolve(server, is_hung):
    while True:
        query, caller = server.recvfrom(512)
        is_bad, has_answer = b"\x03bad" in query, query[-4:-2] == b"\0\1"
        if is_bad and is_hung.is_set() and not CONTROL:
            continue
        has_answer &= not is_bad
        head = query[:2] + bytes([0x81, 0x83 if is_bad else 0x80, 0, 1, 0, has_answer, 0, 0, 0, 0])
        answer = b"\xc0\x0c\0\1\0\1\0\0\0\0\0\4\x7f\0\0\1" * has_answer
        server.sendto(head + query[12:] + answer, caller)


async def case(net):
    light(net)
    is_hung, conf = threading.Event(), net.folder / "resolv.conf"
    conf.write_text("nameserver 127.0.0.53\nnameserver 127.0.0.54\n")
    subprocess.run(["mount", "--bind", conf, "/etc/resolv.conf"], check=True)
    for address in ("127.0.0.53", "127.0.0.54"):
        server = socket.socket(type=socket.SOCK_DGRAM)
        server.bind((address, 53))
        threading.Thread(target=resolve, args=(server, is_hung), daemon=True).start()
    port = MockRpc(net).server_port
    urls = [f"http://{name}.test:{port}" for name in ("good", "bad")]
    node = Node(net, "node", rpc=urls, schedule=None, chain_version=None, genesis_unix_ms=None)
    net.schedule(lambda slot: node.key)
    await net.start([node])
    await sleep(3)
    is_hung.set()
    lags = []
    for _ in range(50):
        await sleep(1)
        lags.append(net.tip() - await tip_of(node))
    net.say("the tip's lag, each second:", lags)
    net.say(
        [
            line[-130:]
            for line in (node.folder / "log").read_text().splitlines()
            if "good.test" in line
        ][:2]
    )
    return max(lags) > 8


main(case)
