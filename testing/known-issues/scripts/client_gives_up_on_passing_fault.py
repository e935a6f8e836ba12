"""A remote `follow` and `tail` must wait through a fault of the path that passes.

how=prohibited: for 3 s of the node's restart, an IPv6 firewall rejects with "administratively
prohibited".
how=blackhole: for those 3 s, the route is a blackhole. how=alert: a TLS front answers
`internal_error`.
control=1: the same restart, with plain refusals.
"""

import asyncio
import signal
import subprocess

from rigs.basics import CONTROL, opt, sleep, within
from rigs.blocks import flat
from rigs.cluster import Node, light, main

HOW, ADDRESS = opt("how", "prohibited"), "fd00::7"


def sh(command):
    subprocess.run(command, shell=True, check=True, capture_output=True)


async def case(net):
    light(net)
    node = Node(net, "node", memory_limit="400MiB")
    net.schedule(lambda slot: node.key)
    sh(
        f"cd {net.folder}; ip -6 addr add {ADDRESS}/128 dev lo nodad; "
        "umask 077; openssl rand -hex 32 > token; "
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=k "
        f"-addext subjectAltName=IP:{ADDRESS} -keyout key -out pem"
    )
    token, pem = net.folder / "token", net.folder / "pem"
    node.flags |= dict(
        api_listen=f"[{ADDRESS}]:8010",
        api_cert_file=pem,
        api_key_file=net.folder / "key",
        api_read_token_file=token,
    )
    await net.start([node])
    clients = {
        name: subprocess.Popen(
            [net.binary, name, "--json", "--api", f"https://[{ADDRESS}]:8010"]
            + ["--token-file", token, "--ca-file", pem, "--from-slot", str(net.tip())],
            stdout=(net.folder / name).open("w"),
            stderr=(net.folder / f"{name}.err").open("w"),
        )
        for name in ("follow", "tail")
    }

    async def all_get_a_block():
        block = net.block(net.tip() + 1)
        await node.submit(flat(block))
        return await within(
            lambda: all(block.id in (net.folder / n).read_text() for n in clients), 15
        )

    async def alert(reader, writer):
        await reader.read(4096)
        writer.write(bytes([21, 3, 3, 0, 2, 2, 80]))
        writer.close()

    assert await all_get_a_block()
    await node.stop(signal.SIGTERM)
    await sleep(0.5)
    if CONTROL:
        await sleep(3)
    elif HOW == "prohibited":
        sh(
            "nft 'table ip6 wall { chain in { type filter hook input priority 0; "
            "tcp dport 8010 reject with icmpv6 admin-prohibited; }; }'"
        )
        await sleep(3)
        sh("nft delete table ip6 wall")
    elif HOW == "blackhole":
        sh(f"ip -6 addr del {ADDRESS}/128 dev lo; ip -6 route add blackhole {ADDRESS}/128")
        await sleep(3)
        sh(f"ip -6 route del blackhole {ADDRESS}/128; ip -6 addr add {ADDRESS}/128 dev lo nodad")
    else:
        front = await asyncio.start_server(alert, ADDRESS, 8010)
        await sleep(3)
        front.close()
    await net.start([node])
    went_on = await all_get_a_block()
    for name, client in clients.items():
        said = (net.folder / f"{name}.err").read_text().splitlines()[-1:]
        net.say(name, "exit code:", client.poll(), said)
    return not went_on


main(case)
