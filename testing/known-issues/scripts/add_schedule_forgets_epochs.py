"""A host embeds a node whose schedule file covers slots 0 to 100,999, at slot 100,000. A peer
keeps block 1000. The host calls `add_schedule` for a coming slot.

Exit 1 if History or fetch then no longer gives that block. In the control it does not call it.
"""

import collections
import json
import signal
import subprocess
from pathlib import Path

from rigs.basics import CHAIN, opt, sleep, until
from rigs.blocks import Key
from rigs.builds import program
from rigs.cluster import main

HOST = program(Path(__file__).with_suffix(".rs"))


async def case(net):
    net.flags = dict(log_limit="64MiB")
    node, keeper = net.members(2)
    key = Key("a")
    net.leader = collections.defaultdict(lambda: key)
    (net.folder / "schedule.json").write_text(
        json.dumps(
            {
                "epoch": 0,
                "leaderScheduleEntries": [{"slot": s, "leader": key.text} for s in range(101000)],
            }
        )
    )
    await keeper.start()
    block = net.block(1000)
    assert await keeper.submit([f for one in block.sets for f in one.fragments])
    await sleep(1)
    await keeper.stop(signal.SIGTERM)
    net.genesis_ms -= 99000 * 400
    await keeper.start()
    config = net.folder / "host.toml"
    config.write_text(
        f'listen="{node.host}:8002"\nschedule=["schedule.json"]\nchain-version={CHAIN}\n'
        f'genesis-unix-ms={net.genesis_ms}\ndata-dir="{node.data}"\npeers="peers.txt"\n'
        f'identity="{node.key.write(node.folder / "key.json")}"\nlog-limit="64MiB"\n'
    )
    host = subprocess.Popen([HOST, config, str(1 - opt("control", 0))], stdout=subprocess.PIPE)
    assert host.stdout.readline() == b"done\n"
    await until(node.ready, 40)
    history, fetch = (
        await node.command("history", 1000, 1000),
        await node.command("fetch", 1000, block.id),
    )
    net.say("history:", history)
    net.say("fetch:", fetch)
    assert await node.call("Reload")
    again = await node.command("fetch", 1000, block.id)
    net.say("fetch after a reload exits", again[0])
    assert again[0] == 0
    return history[0] != 0 or fetch[0] != 0


main(case)
