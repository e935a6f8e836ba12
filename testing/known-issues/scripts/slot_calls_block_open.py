"""A lone node fills a log of 16 MiB with whole blocks. It is stopped, `slots/` is deleted, as
docs/internals/storage.md allows, and it is started again.

Exit 1 if `keelway slot` then says `open` or `abandoned` of a slot whose block the consumer got.
The control keeps `slots/`.
"""

import collections
import shutil
import signal

from rigs.basics import opt, sleep, spans
from rigs.blocks import Key
from rigs.chains import broadcast
from rigs.cluster import Node, User, main
from rigs.commands import run_command


async def case(net):
    net.flags = dict(log_limit="16MiB", window_behind=20, owners=1)
    me = Node(net, "me")
    keys = [Key(f"leader{i}") for i in range(4)]
    net.schedule(lambda s: keys[s // 4 % 4])
    await net.start([me])
    mine = User(me)
    leading = broadcast(net, lambda: [me], sets=6, k=32)
    await sleep(42)
    leading.cancel()
    await sleep(1)
    await me.stop(signal.SIGTERM)
    if not opt("control", 0):
        shutil.rmtree(me.data / "slots")
    await net.start([me])
    await sleep(2)
    await me.stop(signal.SIGTERM)
    verdicts = collections.defaultdict(list)
    for slot in mine.blocks:
        verdicts[(await me.command("slot", slot))[1][0]["verdict"]].append(slot)
    net.say(
        "verdicts on slots whose block came:",
        {verdict: spans(slots) for verdict, slots in verdicts.items()},
    )
    for slot in verdicts["open"][:1]:
        print((await run_command(net.binary, "slot", slot, "--data-dir", me.data))[1])
    return verdicts["open"] or verdicts["abandoned"]


main(case)
