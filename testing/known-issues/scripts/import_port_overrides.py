"""A list was imported with `--port 9000`, and one member's port was then set to 9100 by hand. The
next epoch's update repeats `--port`, as docs/joining.md says. That member must keep its port.
Control: the update has no `--port`.
"""

import json

from rigs.basics import opt
from rigs.blocks import Key
from rigs.cluster import main
from rigs.commands import cli


async def case(net):
    keys = [Key(f"n{n}") for n in range(3)]
    stakes, gossip, peers = (
        net.folder / name for name in ("validators.json", "gossip.json", "peers.txt")
    )
    stakes.write_text(
        json.dumps(
            {
                "validators": [
                    {
                        "identityPubkey": k.text,
                        "voteAccountPubkey": Key(k.text).text,
                        "activatedStake": 100,
                        "delinquent": False,
                    }
                    for k in keys
                ]
            }
        )
    )
    gossip.write_text(
        json.dumps(
            [
                {"identityPubkey": k.text, "ipAddress": f"192.0.2.{n + 1}"}
                for n, k in enumerate(keys)
            ]
        )
    )
    code, _, said = await cli(
        net, "peers", "import", stakes, gossip, "--port", 9000, "--out", peers
    )
    assert code == 0, said
    peers.write_text(peers.read_text().replace("192.0.2.2:9000", "192.0.2.2:9100"))
    assert ":9100" in peers.read_text()
    code, _, said = await cli(
        net,
        "peers",
        "import",
        stakes,
        gossip,
        *["--port", 9000] * (not opt("control", 0)),
        "--update",
        peers,
        "--from-slot",
        432000,
        "--out",
        peers,
    )
    net.say(f"the update exits {code} and says: {said}\n{peers.read_text()}")
    return code == 0 and "192.0.2.2:9100" not in peers.read_text()


main(case)
